//! What a subscription may spend on second copies of blocks.
//!
//! When a link is full every block is late, and to ask more replicas for each would only fill it
//! further. So blocks earn a budget, and copies use it up.

use std::time::Duration;

use crate::tuning::{
    HEDGE_BLOCK_BYTES_LEAST, HEDGE_BURST_BYTES, HEDGE_DEBT_BLOCKS_MAX, HEDGE_SHARE, HEDGE_SILENCE,
    RENEWAL,
};

#[derive(Default)]
pub(super) struct HedgeBudget {
    spent_bytes: usize,
    /// The size of the largest recent block, and the longest recent wait for one.
    largest: usize,
    slowest: Duration,
}

impl HedgeBudget {
    /// Counts a block that was asked of this many more replicas than one. It is what we asked for
    /// that counts and not what came, so a liar cannot use up the budget by sending copies.
    pub fn on_block(&mut self, bytes: usize, copies: usize, waited: Duration) {
        self.slowest = waited.max(self.slowest - self.slowest / HEDGE_DEBT_BLOCKS_MAX as u32);
        let bytes = bytes.max(HEDGE_BLOCK_BYTES_LEAST);
        self.spent_bytes = (self.spent_bytes + copies * bytes).saturating_sub(bytes / HEDGE_SHARE);
        // Once a crowd has passed, its debt would take hours of small blocks to repay. But one small
        // block among its large ones does not show that it has.
        self.largest = bytes.max(self.largest - self.largest / HEDGE_DEBT_BLOCKS_MAX);
        self.spent_bytes =
            self.spent_bytes.min(HEDGE_BURST_BYTES + HEDGE_DEBT_BLOCKS_MAX * self.largest);
    }

    /// How long a replica is given for what the others have, when there is no race. A long block
    /// on a full link is slow to arrive, and is no silence. But a replica that dawdles can stretch
    /// this only to what the blocks' size explains.
    pub fn silence(&self) -> Duration {
        let by_size = HEDGE_SILENCE.mul_f32(self.largest as f32 / (HEDGE_BURST_BYTES / 2) as f32);
        by_size.min(2 * self.slowest).clamp(HEDGE_SILENCE, RENEWAL)
    }

    pub fn is_used_up(&self) -> bool {
        self.spent_bytes >= HEDGE_BURST_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowds_debt_outlasts_a_few_small_blocks_and_not_the_crowd() {
        let mut budget = HedgeBudget::default();
        budget.on_block(1 << 20, 3, Duration::ZERO);
        (0..4).for_each(|_| budget.on_block(0, 0, Duration::ZERO));
        (0..8).for_each(|_| budget.on_block(1 << 20, 0, Duration::ZERO));
        assert!(budget.is_used_up());
        (0..120).for_each(|_| budget.on_block(0, 0, Duration::ZERO));
        assert!(!budget.is_used_up());
    }

    #[test]
    fn only_blocks_that_are_both_long_and_slow_make_a_silence_longer() {
        let silence_ms = |bytes, waited_ms| {
            let mut budget = HedgeBudget::default();
            budget.on_block(bytes, 100, Duration::from_millis(waited_ms));
            budget.silence().as_millis()
        };
        let cases = [(1 << 20, 600), (1 << 20, 50), (10_000, 600), (16 << 20, 9_000)];
        assert_eq!(
            cases.map(|(bytes, waited)| silence_ms(bytes, waited)),
            [1_200, 400, 400, 2_000]
        );
    }
}
