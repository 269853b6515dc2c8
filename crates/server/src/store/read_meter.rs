//! Counting what is read back from the disk, so that whoever asked for it can be charged.

use std::cell::Cell;

use crate::tuning::READ_OVERHEAD_BYTES;

/// A running total in bytes, which take about a nanosecond each, with an overhead for each read.
#[derive(Default)]
pub(crate) struct ReadMeter(Cell<usize>);

impl ReadMeter {
    pub fn count(&self, bytes: usize) {
        self.0.update(|total| total + bytes + READ_OVERHEAD_BYTES);
    }

    /// For further work on what has been read and counted.
    pub fn count_more(&self, bytes: usize) {
        self.0.update(|total| total + bytes);
    }

    pub fn total(&self) -> usize {
        self.0.get()
    }
}
