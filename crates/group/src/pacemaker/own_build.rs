//! What our own block at this height says of how long a later proposer needs for its own.
//!
//! A server sends nothing while it builds a block, not even heartbeats. Its mates are idle meanwhile, so no
//! measure of load shows that a tick is very heavy, and each proposer in turn would pass for gone. But each
//! learns the cost in its own round. Only that counts, and only until the height ends, so a liar cannot
//! lengthen the wait by what it proposes.

use std::time::Duration;

use baton_protocol::Moment;

use crate::tuning::{BUILD_WAIT_FIRST, BUILDS_AWAITED, LAG_MAX};

#[derive(Default)]
pub(super) struct OwnBuild {
    began: Option<Moment>,
    took: Duration,
}

impl OwnBuild {
    pub fn begin(&mut self, now: Moment) {
        self.began = Some(now);
    }

    /// The time stands still within one of the server's steps, so a build ends with the next.
    pub fn note_turn(&mut self, now: Moment) {
        if let Some(began) = self.began.take_if(|began| now > *began) {
            self.took = now - began;
        }
    }

    /// How much longer a proposer may be silent and late, after so many waits in vain. A shorter build
    /// than `LAG_MAX` is in the measure of load already.
    pub fn time_for_proposer(&self, waits: u32) -> Duration {
        let most = BUILD_WAIT_FIRST.saturating_mul(2_u32.saturating_pow(waits));
        match waits > 0 && self.took > LAG_MAX {
            true => most.min(BUILDS_AWAITED * self.took),
            false => Duration::ZERO,
        }
    }
}
