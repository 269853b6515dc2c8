//! A point or a line, as GeoJSON, well-known binary, that in hex, or well-known text.

use geo_traits::{
    CoordTrait, GeometryTrait, GeometryType, LineStringTrait, MultiLineStringTrait,
    MultiPointTrait, PointTrait,
};
use serde::Deserialize;
use serde_json::Value;

use super::{Cell, crs};

const SHAPES: &str = "must be a point or a line";
/// PostGIS sets this bit of a geometry's type, and puts the system's code after the type.
const HAS_SRID: u32 = 0x2000_0000;
/// The libraries recurse into collections, which are no use here, and a deep one overflows the stack.
const COLLECTION: u32 = 7;

type Part = Vec<[f64; 2]>;

/// A position may have a height after its longitude and latitude.
#[derive(Deserialize)]
#[serde(tag = "type", content = "coordinates")]
enum Written {
    Point(Vec<f64>),
    LineString(Vec<Vec<f64>>),
    MultiPoint(Vec<Vec<f64>>),
    MultiLineString(Vec<Vec<Vec<f64>>>),
}

/// A geometry of several parts is taken if it has only one, as a GIS often writes.
pub fn lon_lats(cell: &Cell) -> Result<Part, String> {
    let mut parts = match cell {
        cell if cell.is_missing() => Vec::new(),
        Cell::Object(object) => from_json(object)?,
        // Well-known binary begins with its byte order.
        Cell::Bytes(bytes) if matches!(bytes[..], [0 | 1, ..]) => from_binary(bytes)?,
        cell => from_text(&cell.text().map_err(|what| format!("{SHAPES}, and is {what}"))?)?,
    };
    if parts.len() > 1 {
        return Err(format!("{SHAPES}, and has {} parts: give each a row", parts.len()));
    }
    let part = parts.pop().unwrap_or_default();
    match part.iter().find(|[lon, lat]| !(lon.abs() <= 360.0 && lat.abs() <= 90.0)) {
        Some([x, y]) => Err(format!(
            "{x}, {y} is not a longitude and a latitude. If the file is in another coordinate \
             system, convert it to WGS 84"
        )),
        None => Ok(part),
    }
}

fn from_text(text: &str) -> Result<Vec<Part>, String> {
    if let Ok(object @ Value::Object(_)) = serde_json::from_str(text) {
        return from_json(&object);
    }
    if let Ok(bytes) = hex::decode(text) {
        return from_binary(&bytes);
    }
    let text = text.to_ascii_uppercase();
    let (srid, shape) = text.split_once(';').unwrap_or(("", &text));
    crs::check_text(srid)?;
    let wrong = || format!("{SHAPES}, and is {shape:.40}");
    if shape.contains("COLLECTION") {
        return Err(wrong());
    }
    shape.parse::<wkt::Wkt<f64>>().ok().and_then(|it| parts_of(&it)).ok_or_else(wrong)
}

fn from_binary(bytes: &[u8]) -> Result<Vec<Part>, String> {
    let word = |at: usize| {
        let word = *bytes.get(at..)?.first_chunk()?;
        Some(if bytes[0] == 0 { u32::from_be_bytes(word) } else { u32::from_le_bytes(word) })
    };
    let kind = word(1).filter(|kind| kind & COLLECTION != COLLECTION).ok_or(SHAPES)?;
    if let Some(srid) = word(5).filter(|_| kind & HAS_SRID != 0) {
        crs::check_text(&format!("SRID={srid}"))?;
    }
    Ok(wkb::reader::read_wkb(bytes).ok().and_then(|it| parts_of(&it)).ok_or(SHAPES)?)
}

fn from_json(object: &Value) -> Result<Vec<Part>, String> {
    crs::check(&object["crs"])?;
    let wrong =
        |_| format!("{SHAPES} with coordinates in numbers, and is a {:.40}", object["type"]);
    let parts = match Written::deserialize(object).map_err(wrong)? {
        Written::Point(position) => vec![vec![position]],
        Written::LineString(positions) => vec![positions],
        Written::MultiPoint(positions) => positions.into_iter().map(|it| vec![it]).collect(),
        Written::MultiLineString(lines) => lines,
    };
    let part = |part: &Vec<Vec<f64>>| part.iter().map(|it| it.first_chunk().copied()).collect();
    let parts = Option::from_iter(parts.iter().map(part));
    Ok(parts.ok_or("a position needs a longitude and a latitude")?)
}

fn parts_of(geometry: &impl GeometryTrait<T = f64>) -> Option<Vec<Part>> {
    fn point(point: &impl PointTrait<T = f64>) -> Part {
        point.coord().iter().map(|at| at.x_y().into()).collect()
    }
    fn line(line: &impl LineStringTrait<T = f64>) -> Part {
        line.coords().map(|at| at.x_y().into()).collect()
    }
    Some(match geometry.as_type() {
        GeometryType::Point(it) => vec![point(it)],
        GeometryType::LineString(it) => vec![line(it)],
        GeometryType::MultiPoint(all) => all.points().map(|it| point(&it)).collect(),
        GeometryType::MultiLineString(all) => all.line_strings().map(|it| line(&it)).collect(),
        _ => return None,
    })
}
