//! The files that describe a world, and where its regions and entities are put.

mod files;
mod loads;
mod placement;
