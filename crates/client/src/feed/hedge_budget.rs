//! What a subscription may spend on second copies of blocks.
//!
//! When a link is full every block is late, and to ask more replicas for each would only fill it
//! further. So blocks earn a budget, and copies use it up.

use crate::tuning::{
    HEDGE_BLOCK_BYTES_LEAST, HEDGE_BURST_BYTES, HEDGE_DEBT_BLOCKS_MAX, HEDGE_SHARE,
};

#[derive(Default)]
pub(super) struct HedgeBudget {
    spent_bytes: usize,
    /// The size of the largest recent block.
    largest: usize,
}

impl HedgeBudget {
    /// Counts a block that was asked of this many more replicas than one. It is what we asked for
    /// that counts and not what came, so a liar cannot use up the budget by sending copies.
    pub fn on_block(&mut self, bytes: usize, copies: usize) {
        let bytes = bytes.max(HEDGE_BLOCK_BYTES_LEAST);
        self.spent_bytes = (self.spent_bytes + copies * bytes).saturating_sub(bytes / HEDGE_SHARE);
        // Once a crowd has passed, its debt would take hours of small blocks to repay. But one small
        // block among its large ones does not show that it has.
        self.largest = bytes.max(self.largest - self.largest / HEDGE_DEBT_BLOCKS_MAX);
        self.spent_bytes =
            self.spent_bytes.min(HEDGE_BURST_BYTES + HEDGE_DEBT_BLOCKS_MAX * self.largest);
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
        budget.on_block(1 << 20, 3);
        (0..4).for_each(|_| budget.on_block(0, 0));
        (0..8).for_each(|_| budget.on_block(1 << 20, 0));
        assert!(budget.is_used_up());
        (0..120).for_each(|_| budget.on_block(0, 0));
        assert!(!budget.is_used_up());
    }
}
