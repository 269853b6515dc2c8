//! Listing, drawing and erasing shapes.

mod reading;
mod writing;
