//! Lines and polygons in degrees. They are kept to the bit, so a GIS finds the same points in them as we do.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use geojson::{GeometryValue, Position};
use serde::{Serialize, Serializer};

use crate::BadShape;

const POINTS_MAX: usize = 200_000;

/// Longitudes and latitudes. A polygon's ring ends where it begins.
pub type Path = Vec<[f64; 2]>;

/// A value of this type is within its limits, whether it was parsed or decoded.
#[derive(Clone, Debug, PartialEq, BorshSerialize)]
pub struct Geometry(Parts);

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
enum Parts {
    Lines(Vec<Path>),
    /// Each is its outer ring, and then its holes.
    Polygons(Vec<Vec<Path>>),
}

impl Geometry {
    pub fn polygons(&self) -> &[Vec<Path>] {
        if let Parts::Polygons(polygons) = &self.0 { polygons } else { &[] }
    }

    /// Its lines, or all its rings.
    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        let lines = if let Parts::Lines(lines) = &self.0 { &lines[..] } else { &[] };
        lines.iter().chain(self.polygons().iter().flatten())
    }

    pub fn points(&self) -> usize {
        self.paths().map(Vec::len).sum()
    }

    pub(crate) fn from_geojson(given: GeometryValue) -> Result<Self, BadShape> {
        let (mut lines, mut polygons) = (Vec::new(), Vec::new());
        gather(given, &mut lines, &mut polygons)?;
        Self::checked(match (&lines[..], &polygons[..]) {
            (_, []) => Parts::Lines(lines),
            ([], _) => Parts::Polygons(polygons),
            _ => return Err(BadShape::new("it has both lines and polygons: make two shapes")),
        })
    }

    fn checked(parts: Parts) -> Result<Self, BadShape> {
        let geometry = Self(parts);
        let (points, polygons) = (geometry.points(), geometry.polygons());
        if points > POINTS_MAX {
            let problem = format!("it has {points} points, and the most is {POINTS_MAX}");
            return Err(BadShape::new(problem + ": simplify it"));
        } else if points == 0 || polygons.iter().any(Vec::is_empty) {
            return Err(BadShape::new("its geometry is empty"));
        } else if polygons.iter().flatten().any(|it| it.len() < 4 || it.first() != it.last()) {
            return Err(BadShape::new("a polygon's ring needs at least three corners"));
        }
        geometry.paths().try_for_each(check_path)?;
        Ok(geometry)
    }
}

fn check_path(path: &Path) -> Result<(), BadShape> {
    let is_on_earth = |[lon, lat]: &[f64; 2]| lon.abs() <= 180.0 && lat.abs() <= 90.0;
    let leaps = |[from, to]: &[[f64; 2]; 2]| {
        let degrees = (to[0] - from[0]).abs();
        180.0 < degrees && degrees < 360.0
    };
    if path.len() < 2 {
        Err(BadShape::new("a line needs at least two points"))
    } else if let Some([lon, lat]) = path.iter().find(|point| !is_on_earth(point)) {
        Err(BadShape::new(format!(
            "[{lon}, {lat}] is not on the globe: give longitude and then latitude, in degrees"
        )))
    } else if path.array_windows().any(leaps) {
        Err(BadShape::new("it crosses the date line: cut it in two there, as RFC 7946 asks"))
    } else {
        Ok(())
    }
}

fn gather(
    given: GeometryValue,
    lines: &mut Vec<Path>,
    polygons: &mut Vec<Vec<Path>>,
) -> Result<(), BadShape> {
    let mut line = |positions| path(positions).map(|it| lines.push(it));
    let mut polygon = |rings: Vec<_>| {
        rings.into_iter().map(ring).collect::<Result<_, _>>().map(|it| polygons.push(it))
    };
    match given {
        GeometryValue::Point { .. } | GeometryValue::MultiPoint { .. } => {
            Err(BadShape::new("it is a point, and a shape is a polygon or a line"))
        }
        GeometryValue::LineString { coordinates } => line(coordinates),
        GeometryValue::MultiLineString { coordinates } => {
            coordinates.into_iter().try_for_each(line)
        }
        GeometryValue::Polygon { coordinates } => polygon(coordinates),
        GeometryValue::MultiPolygon { coordinates } => {
            coordinates.into_iter().try_for_each(polygon)
        }
        GeometryValue::GeometryCollection { geometries } => {
            geometries.into_iter().try_for_each(|it| gather(it.value, lines, polygons))
        }
    }
}

/// Altitudes are dropped.
fn path(positions: Vec<Position>) -> Result<Path, BadShape> {
    let pairs = positions.iter().map(|position| position.as_slice().first_chunk().copied());
    pairs.collect::<Option<_>>().ok_or_else(|| BadShape::new("a position needs two numbers"))
}

fn ring(positions: Vec<Position>) -> Result<Path, BadShape> {
    let mut ring = path(positions)?;
    if ring.first() != ring.last() {
        ring.push(ring[0]);
    }
    Ok(ring)
}

impl BorshDeserialize for Geometry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::checked(Parts::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}

/// As GeoJSON.
impl Serialize for Geometry {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        #[serde(tag = "type", content = "coordinates")]
        enum Tagged<'a> {
            LineString(&'a Path),
            MultiLineString(&'a [Path]),
            Polygon(&'a [Path]),
            MultiPolygon(&'a [Vec<Path>]),
        }
        match &self.0 {
            Parts::Lines(lines) if lines.len() == 1 => Tagged::LineString(&lines[0]),
            Parts::Lines(lines) => Tagged::MultiLineString(lines),
            Parts::Polygons(polygons) if polygons.len() == 1 => Tagged::Polygon(&polygons[0]),
            Parts::Polygons(polygons) => Tagged::MultiPolygon(polygons),
        }
        .serialize(to)
    }
}
