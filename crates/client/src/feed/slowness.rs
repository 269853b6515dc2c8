//! How long a whole group takes to send a block, when its servers are overloaded.
//!
//! To turn from one such replica to the others gains nothing. Each then queues the same blocks, and
//! loses its place with each new request, until almost all that arrives is copies.
//!
//! Only blocks that were asked of several replicas count, so a liar cannot add to our patience. It
//! can use what an overload has left of it, and that fades with each block.

use std::time::Duration;

use crate::tuning::{SLOWNESS_FADE_PARTS, SLOWNESS_MAX};

#[derive(Default)]
pub(super) struct Slowness {
    /// The last two waits. One alone may have been a stall, which is over.
    waits: [Duration; 2],
}

impl Slowness {
    /// `awaited` is how long the block took after several replicas were asked for it, if they were.
    pub fn on_block(&mut self, awaited: Option<Duration>) {
        self.waits = match awaited {
            Some(wait) => [wait.min(SLOWNESS_MAX), self.waits[0]],
            None => self.waits.map(|wait| wait - wait / SLOWNESS_FADE_PARTS),
        };
    }

    /// How long one replica is given for a block, before the others are asked.
    pub fn patience(&self) -> Duration {
        2 * self.waits[0].min(self.waits[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: Option<Duration> = Some(Duration::from_secs(600));

    #[test]
    fn one_stall_earns_no_patience() {
        let mut slowness = Slowness::default();
        slowness.on_block(LONG);
        assert_eq!(slowness.patience(), Duration::ZERO);
    }

    #[test]
    fn a_liar_that_trickles_blocks_after_an_overload_gains_about_a_minute_in_all() {
        let (mut slowness, mut gained) = (Slowness::default(), Duration::ZERO);
        (0..10).for_each(|_| slowness.on_block(LONG));
        for _ in 0..10_000 {
            gained += slowness.patience();
            slowness.on_block(None);
        }
        assert_eq!(gained.as_secs(), 64);
    }
}
