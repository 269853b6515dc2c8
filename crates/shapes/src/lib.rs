//! Shapes: named polygons and lines, such as a fire's perimeter, a zone or a closed road.
//!
//! A region keeps each as bytes that it does not read. This crate gives them their meaning.
//!
//! - `features` reads and writes a [`Shape`] as GeoJSON.
//! - A [`Revision`] draws or erases some shapes in one tick, and a [`Writer`] sends it.
//! - An [`Atlas`] has the shapes of one tick, and a [`ShapeSet`] says which of them hold a point.

mod atlas;
mod features;
mod geometry;
mod grid;
mod interior;
mod prepared;
mod raster;
mod revision;
mod shape;
mod shape_set;
#[cfg(test)]
mod tests;
mod writer;

pub use atlas::{Atlas, Choice, Drawn};
pub use features::{GEOJSON_BYTES_MAX, Naming, feature, read_geojson};
pub use geometry::{Geometry, Path};
pub use revision::{Revision, check_right, drawings};
pub use shape::{BadShape, Shape};
pub use shape_set::ShapeSet;
pub use writer::Writer;
