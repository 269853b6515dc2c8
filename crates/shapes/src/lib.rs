//! Shapes: named polygons and lines, such as a fire's perimeter, a zone or a closed road.
//!
//! No server knows of them. They are kept in the attributes of still entities, their *pieces*, in one
//! region, their [`home`]. So they are certified, recorded, branched and charged for as entities are.
//!
//! - `features` reads and writes a [`Shape`] as GeoJSON.
//! - A [`Revision`] draws or erases some shapes. A [`Writer`] spawns its *parts*, which no reader heeds,
//!   and then one *commit*, by which all of it takes effect in one tick.
//! - The `ledger` says which pieces are in force, and which are [`Litter`] that their agency may retire.
//! - An [`Atlas`] has the shapes of one tick, and a [`ShapeSet`] says which of them hold a point.

mod atlas;
mod features;
mod geometry;
mod grid;
mod ledger;
mod piece;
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
pub use ledger::Litter;
pub use piece::{home, is_late_commit, is_piece};
pub use revision::Revision;
pub use shape::{BadShape, Shape};
pub use shape_set::ShapeSet;
pub use writer::{Committed, WriteError, Writer, read_pieces};
