//! When a leader's term is one block.
//!
//! It takes several blocks to prove that a leader censors or is late, and a crowd piles up meanwhile. So while
//! one crosses, every block must name another leader. But an heir has to execute a block before it can build
//! the next, which a leader that stays does not. So a chain that is behind keeps its leader.
//!
//! All this follows from committed blocks, so the replicas agree on it without a message. Each region keeps
//! its own [`Recent`], which so covers the blocks that it replays or fetches too.

use baton_protocol::{Height, Inputs, Limits};

use crate::tuning::{CROWD_HEIGHTS, CROWDS_IN_A_WINDOW, PUNCTUAL_HEIGHTS};

/// The next block may have been built by the time that one is committed.
const TAKES_EFFECT_AFTER: u32 = 2;

/// Whether so many crossings of one region in so many ticks are a crowd.
pub(crate) fn is_crowd(limits: &Limits, crossings: usize, ticks: usize) -> bool {
    // A window that is too small for this to come to one entity lets no crowd through.
    let crowd = (limits.open_releases / CROWDS_IN_A_WINDOW) as usize;
    (1..=crossings / ticks.max(1)).contains(&crowd)
}

/// A bit for each of a region's last blocks. The lowest is its tip's.
#[derive(Clone, Copy, Default)]
pub(crate) struct Recent {
    crowded: u128,
    behind: u128,
}

impl Recent {
    pub fn on_commit(&mut self, limits: &Limits, inputs: &Inputs) {
        let batches = inputs.ticks.iter().flat_map(|tick| &tick.batches);
        self.push(limits, batches.map(|(_, batch)| batch.releases.len()).sum(), inputs.ticks.len());
    }

    fn push(&mut self, limits: &Limits, arrivals: usize, ticks: usize) {
        self.crowded = self.crowded << 1 | u128::from(is_crowd(limits, arrivals, ticks));
        self.behind = self.behind << 1 | u128::from(ticks > 1);
    }
}

/// What the blocks of a chain have shown, up to a height that all its regions have committed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Crowds {
    tip: Height,
    recent: Recent,
}

impl Crowds {
    /// Each region comes with its own height, which may be beyond `tip`.
    pub fn up_to(tip: Height, regions: impl Iterator<Item = (Height, Recent)>) -> Self {
        let mut recent = Recent::default();
        for (height, Recent { crowded, behind }) in regions {
            recent.crowded |= crowded.unbounded_shr(height.since(tip));
            recent.behind |= behind.unbounded_shr(height.since(tip));
        }
        Self { tip, recent }
    }

    /// Whether the block of round 0 at this height ends its leader's term. That is the tip's height, the open
    /// one or the next.
    pub fn ends_term(&self, height: Height) -> bool {
        let too_new = self.tip.plus(TAKES_EFFECT_AFTER).since(height);
        let has_any = |blocks: u128, count| blocks.unbounded_shr(too_new).trailing_zeros() < count;
        has_any(self.recent.crowded, CROWD_HEIGHTS)
            && !has_any(self.recent.behind, PUNCTUAL_HEIGHTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The heights whose blocks end a term, after these blocks among quiet ones. Each is its height, its
    /// arrivals and its ticks.
    fn one_block_terms(blocks: &[(u32, usize, usize)]) -> Vec<u32> {
        let region_at = |tip: u32| {
            let mut recent = Recent::default();
            for height in 1..=tip {
                let (_, arrivals, ticks) =
                    *blocks.iter().find(|it| it.0 == height).unwrap_or(&(0, 0, 1));
                recent.push(&Limits::default(), arrivals, ticks);
            }
            (Height(tip), recent)
        };
        let ends_term = |&height: &u32| {
            let answer = |(tip, lead): (u32, u32)| {
                Crowds::up_to(Height(tip), [region_at(tip + lead)].into_iter())
                    .ends_term(Height(height))
            };
            let views = [(height - 2, 0), (height - 1, 0), (height, 0), (height - 1, 32)];
            assert_eq!(views.map(answer), [answer(views[0]); 4], "views of {height} differ");
            answer(views[0])
        };
        (2..100).filter(ends_term).collect()
    }

    #[test]
    fn terms_are_one_block_for_a_while_after_a_crowd_unless_the_chain_is_behind() {
        let crowd = (Limits::default().open_releases / CROWDS_IN_A_WINDOW) as usize;
        assert_eq!(one_block_terms(&[(5, crowd - 1, 1)]), [0; 0]);
        assert_eq!(one_block_terms(&[(5, crowd, 1)]), Vec::from_iter(7..27));
        assert_eq!(one_block_terms(&[(5, crowd, 1), (25, crowd, 1)]), Vec::from_iter(7..47));
        assert_eq!(
            one_block_terms(&[(5, crowd, 1), (26, crowd, 1)]),
            Vec::from_iter((7..27).chain(28..48))
        );
        assert_eq!(
            one_block_terms(&[(5, crowd, 1), (8, 0, 2)]),
            Vec::from_iter((7..10).chain(20..27))
        );
    }
}
