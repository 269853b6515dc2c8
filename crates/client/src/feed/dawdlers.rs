//! The replicas that have let a stream fall behind while it relied on them alone.
//!
//! A stream that is behind keeps whichever replica is first when several are asked. The nearest one
//! can always be first, and then dawdle until it is raced again. So the last f that have dawdled cannot
//! win that way, and an honest replica soon gets its turn.

use std::{collections::VecDeque, time::Duration};

use baton_protocol::ServerId;

use crate::tuning::DAWDLING;

#[derive(Default)]
pub(super) struct Dawdlers {
    /// The newest first.
    servers: VecDeque<ServerId>,
    /// The least that the stream has been behind the clock since the last was noted.
    least_behind: Option<Duration>,
}

impl Dawdlers {
    /// The stream is this far `behind` after a block.
    pub fn on_block(&mut self, behind: Duration) {
        self.least_behind = Some(self.least_behind.map_or(behind, |least| least.min(behind)));
    }

    /// The stream is this far `behind`, and turns from `server` alone to several replicas.
    pub fn on_hedge(&mut self, server: ServerId, behind: Duration, f: usize) {
        if self.least_behind.is_some_and(|least| behind >= least + DAWDLING) {
            self.servers.retain(|other| *other != server);
            self.servers.push_front(server);
            self.servers.truncate(f);
            self.least_behind = Some(behind);
        }
    }

    /// The stream has caught up, or several replicas have together been as slow as one.
    pub fn forgive(&mut self) {
        self.servers.clear();
    }

    pub fn contains(&self, server: ServerId) -> bool {
        self.servers.contains(&server)
    }
}
