//! Leader changes and failed rounds, which count once for each chain, however many regions share it.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Commit, Height, RegionId, Round, ServerId};

use super::{
    Window,
    turns::{Decided, Turns},
};

/// A crew's anchor, or a region that has a chain of its own.
type ChainId = RegionId;

/// The vote that committed a region's block.
#[derive(Clone, Copy, Debug)]
pub struct ChainVote {
    pub chain: ChainId,
    /// The chain's height, and the round in which that was decided.
    pub height: Height,
    pub round: Round,
}

impl ChainVote {
    /// Nothing else in the figures knows which regions share a chain.
    pub fn of(commit: &Commit) -> Self {
        let Commit { header, certificate } = commit;
        let shared = certificate.crew.as_ref().map(|crew| (crew.anchor, crew.height));
        let (chain, height) = shared.unwrap_or((header.region, header.height));
        Self { chain, height, round: certificate.round }
    }
}

#[derive(Default)]
pub(super) struct Chains(BTreeMap<ChainId, Chain>);

struct Chain {
    regions: BTreeSet<RegionId>,
    first_leader: ServerId,
    heights: BTreeMap<Height, Decided>,
}

impl Chains {
    /// `leaders` are the region's, before this block and after it.
    pub fn enter(&mut self, region: RegionId, by: ChainVote, leaders: [ServerId; 2], at_us: i64) {
        let ([first_leader, leader], ChainVote { chain, height, round }) = (leaders, by);
        let (regions, heights) = Default::default();
        let chain = self.0.entry(chain).or_insert(Chain { regions, first_leader, heights });
        chain.regions.insert(region);
        chain.heights.entry(height).or_insert(Decided { round, leader, at_us });
    }

    /// Those that clients learnt of in the window, in the chains of the regions that `counts` picks.
    pub fn leader_changes(&self, window: Window, counts: impl Fn(RegionId) -> bool) -> u64 {
        let chains = self.0.values().filter(|chain| chain.regions.iter().any(|it| counts(*it)));
        let turns = chains.map(|it| Turns::of(it.first_leader, it.heights.values().copied()));
        turns.map(|it| it.changes_us().filter(|at_us| window.holds(*at_us)).count() as u64).sum()
    }

    /// Each chain's regions, of which it has at least one.
    pub fn regions(&self) -> impl Iterator<Item = Vec<RegionId>> {
        self.0.values().map(|chain| chain.regions.iter().copied().collect())
    }

    /// Rounds count from 0, so a height's round is how many failed before it.
    pub fn failed_rounds(&self) -> u64 {
        let heights = self.0.values().flat_map(|chain| chain.heights.values());
        heights.map(|decided| u64::from(decided.round.0)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regions_that_share_a_chain_count_once_even_if_one_sits_a_block_out() {
        let mut chains = Chains::default();
        // The region, the chain, its height and round, and the leaders before and after.
        let blocks = [
            (0, 0, 1, 0, [5, 5]),
            (0, 0, 2, 2, [5, 7]),
            (0, 0, 3, 1, [7, 7]),
            (1, 0, 1, 0, [5, 5]),
            (1, 0, 3, 1, [5, 7]),
            (2, 2, 1, 1, [5, 6]),
        ];
        for (region, chain, height, round, leaders) in blocks {
            let by =
                ChainVote { chain: RegionId(chain), height: Height(height), round: Round(round) };
            chains.enter(RegionId(region), by, leaders.map(ServerId), 10);
        }
        assert_eq!(chains.failed_rounds(), 4);
        assert_eq!(chains.leader_changes(Window::ALWAYS, |_| true), 2);
        assert_eq!(chains.leader_changes(Window::ALWAYS, |region| region.0 == 1), 1);
        assert_eq!(chains.leader_changes(Window { start_us: 10, end_us: 20 }, |_| true), 0);
    }
}
