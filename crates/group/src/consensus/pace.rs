//! How fast a chain makes blocks without ticks, whoever asks for them. History is trimmed by ticks, so a liar
//! could otherwise fill the disks in a pause.
//!
//! It is a token bucket: a burst at once, and then one block for each wait. There is no last block, so a
//! liar can shut nobody out. Nor can it spend another's blocks in advance, since a new reason earns its own.

use std::collections::BTreeSet;

use baton_protocol::{EditionId, Moment, RegionId};

use crate::{
    member::Role,
    tuning::{IDLE_BLOCKS_FOR_A_REGION, IDLE_BLOCKS_SPARE, IDLE_WAIT},
};

/// Why a replica wants a block without ticks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    /// That server's own request. One that is passed on is none, or a liar could use up what another earns.
    /// Each region counts by itself, since it asks only once it has caught up.
    Rejoin(Role, RegionId),
    /// The next edition is due.
    Adoption,
    /// A new roster has yet to close the old one. That is in the same edition as the next adoption, so it must
    /// not use up the refill of that.
    Closing,
}

#[derive(Default)]
pub(super) struct Pace {
    /// When the bucket will be full again.
    full_at: Moment,
    /// The reasons that have earned their blocks, each with the chain's edition then.
    served: BTreeSet<(EditionId, Reason)>,
}

fn burst(regions: usize) -> u32 {
    IDLE_BLOCKS_SPARE + IDLE_BLOCKS_FOR_A_REGION * regions as u32
}

impl Pace {
    /// A request may wait behind one of each liar's, so it earns `f` blocks more.
    pub fn on_reason(&mut self, edition: EditionId, reason: Reason, f: usize) {
        if self.served.insert((edition, reason)) {
            self.full_at = match reason {
                Reason::Rejoin(..) => {
                    self.full_at - IDLE_WAIT * (IDLE_BLOCKS_FOR_A_REGION + f as u32)
                }
                Reason::Adoption | Reason::Closing => Moment(0),
            };
        }
    }

    /// When a chain of so many regions may have its next block.
    pub fn next_block(&self, regions: usize) -> Moment {
        self.full_at - IDLE_WAIT * (burst(regions) - 1)
    }

    pub fn on_block_without_ticks(&mut self, now: Moment, regions: usize) {
        self.full_at = (self.full_at.max(now) + IDLE_WAIT).min(now + IDLE_WAIT * burst(regions));
    }

    /// It earns one token and no more, since a slow clock leaves time for a burst between any two ticks.
    pub fn on_block_with_ticks(&mut self, now: Moment) {
        self.full_at = self.full_at - IDLE_WAIT;
        if self.full_at <= now {
            self.served.clear();
        }
    }
}
