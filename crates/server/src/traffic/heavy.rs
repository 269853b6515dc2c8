//! Heavy frames, which ordinary ones overtake on their way out. What must stay behind a heavy frame
//! waits until that has left.

use baton_protocol::*;

/// The heavy frames of one link.
#[derive(Default)]
pub(crate) struct HeavyLane {
    /// A running total of their bytes.
    handed: usize,
}

/// The end of a heavy frame in its lane. The default is before them all.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark(usize);

impl HeavyLane {
    /// The frame must stand alone, since it arrives out of turn for its connection's memory.
    pub fn send(&mut self, to: Link, frame: &[u8], out: &mut dyn Outlet) -> Mark {
        out.send_heavy(to, frame);
        self.handed += frame.len();
        Mark(self.handed)
    }

    /// Whether nothing can overtake that frame any more.
    pub fn has_left(&self, Mark(end): Mark, to: Link, out: &dyn Outlet) -> bool {
        end <= self.handed.saturating_sub(out.heavy_backlog(to))
    }
}
