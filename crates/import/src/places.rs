//! The columns that say where something is.

use baton_setup::Projection;

use crate::{Column, Row};

pub const GEOMETRY: Column =
    Column::new("geometry").or(&["geom", "the_geom", "wkb_geometry", "wkt", "wkb"]);
/// GDAL and QGIS write `X` and `Y`, in the layer's own system. A projected one is out of range.
pub const LON: Column = Column::new("lon").or(&["longitude", "long", "lng"]).or_else("x").degrees();
pub const LAT: Column = Column::new("lat").or(&["latitude"]).or_else("y").degrees();

/// The columns of a place in degrees, and those of the same place in metres.
pub struct Place([&'static str; 2], [&'static str; 2]);

impl Place {
    pub const START: Self = Self(["lon", "lat"], ["x_m", "y_m"]);
    pub const GOAL: Self = Self(["to_lon", "to_lat"], ["to_x_m", "to_y_m"]);

    /// In metres east and north of the origin. Degrees come first, since metres may be from another
    /// world's origin, as an export's are.
    pub fn read(&self, row: &Row, projection: &Projection) -> Result<Option<[f64; 2]>, String> {
        let in_degrees = |problem| {
            format!("{problem}. Places are degrees on WGS 84, or {} and {}", self.1[0], self.1[1])
        };
        match row.pair(self.0, [360.0, 90.0]).map_err(in_degrees)? {
            Some(lon_lat) => Ok(Some(projection.east_north(lon_lat))),
            None => row.pair(self.1, [1e9; 2]),
        }
    }
}
