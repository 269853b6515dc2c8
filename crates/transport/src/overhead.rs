//! Bounds the bytes that a server makes a client read without ever giving it a frame: keepalives, tiny TLS
//! records, and frames that never end. The client's session sees only frames, and has a budget for those.

use crate::bounds::{FRAME_OVERHEAD_BYTES, OVERHEAD_BYTES_MAX, OVERHEAD_BYTES_PER_SWEEP};

/// It outlasts connections, since a liar could end each just before its frame does.
#[derive(Default)]
pub struct Overhead(usize);

impl Overhead {
    /// Notes a read, and the lengths of the frames that it completed. Says whether that is too much.
    pub fn is_exceeded_by(&mut self, wire: usize, frames: impl Iterator<Item = usize>) -> bool {
        let earned: usize = frames.map(|length| 2 * length + FRAME_OVERHEAD_BYTES).sum();
        let owed = (self.0 + wire).saturating_sub(earned);
        self.0 = owed.min(OVERHEAD_BYTES_MAX);
        owed > OVERHEAD_BYTES_MAX
    }

    pub fn sweep(&mut self) {
        self.0 = self.0.saturating_sub(OVERHEAD_BYTES_PER_SWEEP);
    }
}
