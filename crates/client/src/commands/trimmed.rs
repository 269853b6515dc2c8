//! What becomes of commands when blocks that may have answered them are gone.
//!
//! Often those blocks answered nothing: a region that has run ahead of the clock made them before the
//! command was signed. The region's dedup counters can tell, so the command is sent again. If it now
//! applies, no earlier copy did. Its outcome is unknown only if the answer is one of the three that may
//! hide a success.

use baton_protocol::*;

use super::Commander;
use crate::{Error, News, update::Updates};

/// Ticks of a region that we have not read, and that its servers have deleted.
#[derive(Clone, Copy)]
pub(super) struct Gap {
    pub region: RegionId,
    /// The first tick after them.
    pub oldest: Tick,
}

impl Gap {
    pub fn unknown(self, id: CommandId) -> News {
        News::Unknown(id, Error::Trimmed { region: self.region, oldest: self.oldest })
    }
}

impl Commander {
    pub fn on_trimmed(&mut self, now: Now, region: RegionId, oldest: Tick, updates: &mut Updates) {
        let (gap, seen) = (Gap { region, oldest }, self.watches.seen(region));
        let mut lost = Vec::new();
        for (key, queue) in &mut self.queues {
            let (agency, client) = (key.agency, self.client);
            let numbers = queue.on_gap(gap, seen).into_iter();
            lost.extend(numbers.map(|number| CommandId { agency, client, number }));
        }
        let doubted = self.doubts.extract_if(.., |_, doubt| doubt.copies.outlast(region, seen));
        lost.extend(doubted.map(|(id, _)| id));
        for id in lost {
            self.withdraw(id, oldest);
            updates.push(now, gap.unknown(id));
        }
        self.recalls.on_trimmed(region);
        self.watches.on_trimmed(region, oldest);
    }
}
