//! Listing, drawing and erasing shapes.

mod reading;
mod version;
mod writing;
