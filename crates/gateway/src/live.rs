//! Keeping up with regions as they tick.
//!
//! A [`Pump`](pump::Pump) brings certified blocks, and a [`Picture`] applies them to a
//! [`Sheet`](sheet::Sheet) for each region, all to the same tick. The [`Atlas`] is one picture of the
//! present that the map, GeoJSON and TAK share. Each watch has a picture of its own, so that it can
//! start in the past and fall behind.

mod atlas;
mod cursor;
mod density;
mod exits;
mod picture;
mod pump;
mod sample;
mod sheet;
mod table;
#[cfg(test)]
mod tests;
mod watch;

pub use atlas::Atlas;
pub use cursor::Cursors;
pub use density::{Census, Density};
pub use picture::Picture;
pub use watch::WatchStream;
