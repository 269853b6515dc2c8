//! How fast a chain makes blocks without ticks, whoever asks for them. History is trimmed by ticks, so a liar
//! could otherwise fill the disks in a pause.
//!
//! It is a token bucket: a burst at once, and then one block for each wait. There is no last block, so a
//! liar can shut nobody out. Nor can it spend another's burst in advance, since a new reason refills the bucket.

use std::collections::BTreeSet;

use baton_protocol::{EditionId, Moment};

use crate::{
    member::Role,
    tuning::{IDLE_BLOCKS_FOR_A_REGION, IDLE_BLOCKS_SPARE, IDLE_WAIT},
};

/// Why a replica wants a block without ticks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    /// That server's own request. One that is passed on is none, or a liar could use up another's refill.
    Rejoin(Role),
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
    /// The reasons that have refilled it, each with the chain's edition then.
    served: BTreeSet<(EditionId, Reason)>,
}

fn burst(regions: usize) -> u32 {
    IDLE_BLOCKS_SPARE + IDLE_BLOCKS_FOR_A_REGION * regions as u32
}

impl Pace {
    pub fn on_reason(&mut self, edition: EditionId, reason: Reason) {
        if self.served.insert((edition, reason)) {
            self.full_at = Moment(0);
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
