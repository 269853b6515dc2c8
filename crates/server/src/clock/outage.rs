//! Tells an outage of the whole world from one of our own.
//!
//! The **frontier** is the latest tick that any region is known to have committed. If the tick after
//! it has long been due, either everything was out, or we were. In the second case some contact
//! soon shows a later commit. A commit has a certificate, so no liar can start the clock again, and
//! the frontier never goes back, so none can stop it.

use std::sync::Arc;

use baton_protocol::*;

#[derive(Default)]
pub(super) struct Outage {
    frontier: Option<Arc<Commit>>,
    /// The latest tick that one of our replicas has locked. A commit reaches the disk a moment after
    /// clients hear of it, so after a power cut the lock may be its only trace.
    pub locked: Tick,
    /// Whether the frontier has moved since the last review.
    has_moved: bool,
    /// When we last saw it move with the clock running. A world that is far behind and still
    /// committing is not interrupted.
    moved_us: i64,
}

impl Outage {
    pub fn frontier(&self) -> Option<&Arc<Commit>> {
        self.frontier.as_ref()
    }

    pub fn move_frontier(&mut self, commit: Arc<Commit>) {
        (self.frontier, self.has_moved) = (Some(commit), true);
    }

    /// A new schedule does not inherit the excuse that the world was moving. Otherwise one that was
    /// signed and held back for hours could make all those hours' ticks due at once.
    pub fn forget_progress(&mut self) {
        (self.has_moved, self.moved_us) = (false, 0);
    }

    /// The tick at which the clock must stand, if the world is interrupted.
    pub fn review(&mut self, world: &World, agreed: &Schedule, unix_us: i64) -> Option<Tick> {
        let first = world.first_schedule().base();
        let reached =
            self.frontier.as_ref().map_or(first, |commit| commit.header.last_tick).max(self.locked);
        let since_us = agreed.due_us(reached.next()).max(agreed.catch_up_us()).max(self.moved_us);
        let is_out =
            unix_us.saturating_sub(since_us) > i64::from(world.limits().outage_s) * 1_000_000;
        if std::mem::take(&mut self.has_moved) && !is_out {
            self.moved_us = unix_us;
        }
        is_out.then_some(reached)
    }
}
