//! When a leader's term is one block.
//!
//! It takes several blocks to prove that a leader censors or is late, and a crowd piles up meanwhile. So while
//! one crosses, every block must name another leader. But an heir has to execute a block before it can build
//! the next, which a leader that stays does not. So a chain that is behind keeps its leader.
//!
//! All this follows from committed blocks, so the replicas agree on it without a message.

use std::ops::Range;

use baton_protocol::{Height, Limits};

use crate::{
    tuning::{CROWD_HEIGHTS, CROWDS_IN_A_WINDOW, PUNCTUAL_HEIGHTS},
    turn::Weight,
};

/// The next block may have been built by the time that one is committed.
const TAKES_EFFECT_AFTER: u32 = 2;

#[derive(Default)]
pub(super) struct Crowds {
    crowded: Spell,
    behind: Spell,
}

impl Crowds {
    pub fn on_commit(&mut self, limits: &Limits, height: Height, weight: Weight) {
        // A window that is too small for this to come to one entity lets no crowd through.
        let crowd = limits.open_releases / CROWDS_IN_A_WINDOW;
        if (1..=weight.arrivals / weight.ticks.max(1) as usize).contains(&(crowd as usize)) {
            self.crowded.prolong(height, CROWD_HEIGHTS);
        }
        if weight.ticks > 1 {
            self.behind.prolong(height, PUNCTUAL_HEIGHTS);
        }
    }

    /// Whether the block of round 0 at this height, which is the open one or the next, ends its leader's term.
    pub fn ends_term(&self, height: Height) -> bool {
        self.crowded.0.contains(&height) && !self.behind.0.contains(&height)
    }
}

/// The heights for which something that committed blocks have shown holds.
#[derive(Default)]
struct Spell(Range<Height>);

impl Spell {
    fn prolong(&mut self, shown_at: Height, heights: u32) {
        let from = shown_at.plus(TAKES_EFFECT_AFTER);
        self.0 = if from <= self.0.end { self.0.start } else { from }..from.plus(heights);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The heights whose blocks end a term, after these blocks among quiet ones. Each is its height, its
    /// arrivals and its ticks.
    fn one_block_terms(blocks: &[(u32, usize, u32)]) -> Vec<u32> {
        let mut crowds = Crowds::default();
        let ends_term = |height: &u32| {
            let (_, arrivals, ticks) =
                *blocks.iter().find(|it| it.0 + 1 == *height).unwrap_or(&(0, 0, 1));
            let ahead = crowds.ends_term(Height(*height));
            let weight = Weight { bytes: 0, ticks, arrivals };
            crowds.on_commit(&Limits::default(), Height(height - 1), weight);
            assert_eq!(
                crowds.ends_term(Height(*height)),
                ahead,
                "a block that is built ahead differs"
            );
            ahead
        };
        (1..100).filter(ends_term).collect()
    }

    #[test]
    fn terms_are_one_block_for_a_while_after_a_crowd_unless_the_chain_is_behind() {
        let crowd = (Limits::default().open_releases / CROWDS_IN_A_WINDOW) as usize;
        assert_eq!(one_block_terms(&[(5, crowd - 1, 1)]), [0; 0]);
        assert_eq!(one_block_terms(&[(5, crowd, 1)]), Vec::from_iter(7..27));
        assert_eq!(one_block_terms(&[(5, crowd, 1), (25, crowd, 1)]), Vec::from_iter(7..47));
        assert_eq!(
            one_block_terms(&[(5, crowd, 1), (8, 0, 2)]),
            Vec::from_iter((7..10).chain(20..27))
        );
    }
}
