//! Shapes, which are read from the mirror's copy of their home region. `baton_shapes` says how.

mod choosing;
mod reading;
mod writing;

pub use choosing::{choice, chosen};
pub use reading::AtlasCache;
