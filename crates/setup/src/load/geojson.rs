//! A GeoJSON file's features, each with the line on which it begins.

use std::path::Path;

use serde::Deserialize;
use serde_json::{Map, Value, value::RawValue};

use super::Feature;
use crate::{FileError, file::read_text};

#[derive(Deserialize)]
struct Collection<'a> {
    #[serde(borrow)]
    features: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct Written {
    geometry: Geometry,
    properties: Option<Map<String, Value>>,
}

/// A position may have a height after its longitude and latitude.
#[derive(Deserialize)]
#[serde(tag = "type", content = "coordinates")]
enum Geometry {
    Point(Vec<f64>),
    LineString(Vec<Vec<f64>>),
}

/// Gives each feature to `take`, and says on which line it was if `take` fails.
pub fn read_geojson(
    path: &Path,
    mut take: impl FnMut(Feature) -> Result<(), String>,
) -> Result<(), FileError> {
    let text = read_text(path)?;
    // Some Windows tools begin a file with a byte order mark.
    let text = text.trim_start_matches('\u{feff}');
    let wrong = |line, problem| FileError { line: Some(line), ..FileError::new(path, problem) };
    let Collection { features } = serde_json::from_str(text).map_err(|error| {
        wrong(error.line(), format!("is not a FeatureCollection: {}", without_place(&error)))
    })?;
    let (mut line, mut counted) = (1, 0);
    for raw in features {
        let start = raw.get().as_ptr().addr() - text.as_ptr().addr();
        line += text[counted..start].matches('\n').count();
        counted = start;
        parse(raw).and_then(&mut take).map_err(|problem| wrong(line, problem))?;
    }
    Ok(())
}

fn parse(raw: &RawValue) -> Result<Feature, String> {
    let Written { geometry, properties } =
        serde_json::from_str(raw.get()).map_err(|error| without_place(&error))?;
    let positions = match geometry {
        Geometry::Point(position) => vec![position],
        Geometry::LineString(positions) => positions,
    };
    let lon_lats = positions.iter().map(|position| position.first_chunk().copied());
    let lon_lats =
        Option::from_iter(lon_lats).ok_or("a position needs a longitude and a latitude")?;
    Ok(Feature { lon_lats, properties: properties.unwrap_or_default() })
}

/// The parser counts its lines from the start of the feature, which would mislead.
fn without_place(error: &serde_json::Error) -> String {
    let text = error.to_string();
    text.rsplit_once(" at line ").map_or(&*text, |(problem, _)| problem).into()
}
