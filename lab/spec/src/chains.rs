//! Two regions merge their chains and split them again, at n = 4 with one liar and one lost disk.
//!
//! Each region has a block of its own, then two that it shares, and then one of its own again. Their heights
//! differ by one. A height has one round here, as [`rejoin`](crate::rejoin) has shown what later ones add.
//! The liar votes for everything, so two honest votes make a certificate. Each replica commits by itself and
//! may lose commits in a crash, so a server may hold any certified past of either region whenever it votes.

use std::collections::BTreeMap;

use stateright::{Model, Property};

pub const NO_FORK: &str = "each region has one certified block at each height";
pub const ONE_VOTE: &str = "no honest server signs two blocks for a slot";
pub const BACK_ON_THE_SHARED_CHAIN: &str = "a server rejoins before the merge, and votes after it";
pub const BACK_AFTER_THE_SPLIT: &str =
    "a server rejoins before the split, and votes for the new anchor";

const ANCHOR: usize = 0;
const SIBLING: usize = 1;
/// Each region's height at the start. The next three are counted from there.
const FIRST: [u8; 2] = [0, 1];
const MERGED: u8 = 1;
const SPLIT: u8 = 3;
const LAST: u8 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Chains {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A server votes though one replica has committed a shared block, and the other has not.
    VoteWhileUnlevel,
    /// A server votes for shared blocks once its anchor has adopted the merge.
    MergeWithTheAnchor,
    /// A region goes on by itself until its anchor has adopted the merge too.
    PlayOnUntilMerged,
    /// A lost disk puts a fence only on the anchor, since only that has votes.
    FenceOnlyTheAnchor,
    /// The new anchor takes over the old one's fence.
    InheritTheFence,
    /// A fence is held against the height of any part, though each region counts its own.
    MixTheHeights,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Content {
    Plain,
    /// Any other than the plain one.
    Rival,
    /// This region's part holds the nonce of the server that has lost its disk.
    Nonce(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Block {
    /// Of each region's part, if it has one.
    heights: [Option<u8>; 2],
    content: Content,
}

impl Block {
    fn parts(self) -> impl Iterator<Item = (usize, u8)> {
        [ANCHOR, SIBLING].into_iter().filter_map(move |it| Some((it, self.heights[it]?)))
    }

    /// The region and the height that its votes bear.
    fn slot(self) -> (usize, u8) {
        self.parts().next().expect("a block has a part")
    }
}

/// A block's honest votes. Two servers keep their disks, and are alike. The third may lose its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Votes {
    steady: u8,
    before_loss: bool,
    after_loss: bool,
}

impl Votes {
    fn has_third(self) -> bool {
        self.before_loss || self.after_loss
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    votes: BTreeMap<Block, Votes>,
    is_disk_lost: bool,
}

impl State {
    fn certified(&self) -> impl Iterator<Item = Block> + Clone {
        let has_quorum = |votes: &Votes| votes.steady + u8::from(votes.has_third()) >= 2;
        self.votes.iter().filter(move |(_, votes)| has_quorum(votes)).map(|(block, _)| *block)
    }

    fn height(&self, region: usize) -> u8 {
        self.certified().filter_map(|it| it.heights[region]).max().unwrap_or(FIRST[region])
    }

    fn in_slot_of(&self, block: Block) -> impl Iterator<Item = Votes> {
        self.votes.iter().filter(move |(it, _)| it.slot() == block.slot()).map(|(_, it)| *it)
    }

    /// The height of the region's first certified part that holds the nonce.
    fn fence(&self, region: usize) -> Option<u8> {
        let with_nonce = self.certified().filter(|it| it.content == Content::Nonce(region));
        with_nonce.filter_map(|it| it.heights[region]).min()
    }

    fn has_voted_since_loss(&self, slot: (usize, u8)) -> bool {
        self.votes.iter().any(|(block, votes)| block.slot() == slot && votes.after_loss)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    SteadyVote(Block),
    ThirdVote(Block),
    LoseDisk,
}

impl Chains {
    /// The heights of the parts that a server may vote for, when each replica has committed so many blocks.
    fn next_after(self, done: [u8; 2]) -> impl Iterator<Item = [Option<u8>; 2]> {
        let next = |region: usize| Some(FIRST[region] + done[region] + 1);
        let shares = done.map(|it| (MERGED..SPLIT).contains(&it));
        let is_alone = |region: usize| !shares[region] && done[region] < LAST;
        let is_level = match self.flaw {
            Some(Flaw::VoteWhileUnlevel) => shares[SIBLING],
            Some(Flaw::MergeWithTheAnchor) => done[ANCHOR] == done[SIBLING].max(MERGED),
            _ => done[ANCHOR] == done[SIBLING],
        };
        let plays_on = self.flaw == Some(Flaw::PlayOnUntilMerged) && done == [0, MERGED];
        [
            (shares[ANCHOR] && is_level).then(|| [next(ANCHOR), next(SIBLING)]),
            is_alone(ANCHOR).then(|| [next(ANCHOR), None]),
            (is_alone(SIBLING) || plays_on).then(|| [None, next(SIBLING)]),
        ]
        .into_iter()
        .flatten()
    }

    /// Whether the server that has lost its disk may vote for this block.
    fn is_above_fence(self, state: &State, block: Block) -> bool {
        let (region, height) = block.slot();
        let fence = match self.flaw {
            Some(Flaw::FenceOnlyTheAnchor)
                if region == SIBLING && height > FIRST[region] + SPLIT =>
            {
                Some(0)
            }
            Some(Flaw::InheritTheFence) if height > FIRST[region] + SPLIT => state.fence(ANCHOR),
            Some(Flaw::MixTheHeights) if block.parts().count() == 2 => {
                let is_above = |fence| block.parts().any(|(_, height)| height > fence);
                return [ANCHOR, SIBLING]
                    .into_iter()
                    .filter_map(|it| state.fence(it))
                    .any(is_above);
            }
            _ => state.fence(region),
        };
        fence.is_some_and(|fence| height > fence)
    }

    fn proposals(self, state: &State) -> Vec<Block> {
        let [anchor, sibling] = [ANCHOR, SIBLING].map(|it| state.height(it) - FIRST[it]);
        let pasts = (0..=anchor).flat_map(|a| (0..=sibling).map(move |b| [a, b]));
        let mut blocks = Vec::new();
        for heights in pasts.flat_map(|done| self.next_after(done)) {
            let plain = Block { heights, content: Content::Plain };
            let rival = state.votes.contains_key(&plain).then_some(Content::Rival);
            let nonces = plain.parts().filter(|_| state.is_disk_lost);
            let nonces = nonces.filter(|(it, _)| state.fence(*it).is_none());
            let others = nonces.map(|(region, _)| Content::Nonce(region)).chain(rival);
            blocks.extend(others.map(|content| Block { heights, content }).chain([plain]));
        }
        blocks.sort();
        blocks.dedup();
        blocks
    }
}

impl Model for Chains {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // A vote beyond the quorum only binds its server, so it is left out.
        let open =
            self.proposals(state).into_iter().filter(|it| !state.certified().any(|c| c == *it));
        for block in open {
            let steady: u8 = state.in_slot_of(block).map(|votes| votes.steady).sum();
            steps.extend((steady < 2).then_some(Step::SteadyVote(block)));
            let may_vote = match state.is_disk_lost {
                false => !state.in_slot_of(block).any(|votes| votes.before_loss),
                true => {
                    !state.has_voted_since_loss(block.slot()) && self.is_above_fence(state, block)
                }
            };
            steps.extend(may_vote.then_some(Step::ThirdVote(block)));
        }
        steps.extend((!state.is_disk_lost).then_some(Step::LoseDisk));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::SteadyVote(block) => next.votes.entry(block).or_default().steady += 1,
            Step::ThirdVote(block) if state.is_disk_lost => {
                next.votes.entry(block).or_default().after_loss = true
            }
            Step::ThirdVote(block) => next.votes.entry(block).or_default().before_loss = true,
            Step::LoseDisk => next.is_disk_lost = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_FORK, |_, state| {
                let parts = state.certified().flat_map(|it| Vec::from_iter(it.parts()));
                parts.clone().all(|part| parts.clone().filter(|it| *it == part).count() == 1)
            }),
            Property::<Self>::always(ONE_VOTE, |_, state| {
                let signed = |block| state.in_slot_of(block).filter(|it| it.has_third()).count();
                state.votes.keys().all(|block| signed(*block) <= 1)
            }),
            Property::<Self>::sometimes(BACK_ON_THE_SHARED_CHAIN, |_, state| {
                state.fence(ANCHOR) == Some(MERGED) && state.has_voted_since_loss((ANCHOR, SPLIT))
            }),
            Property::<Self>::sometimes(BACK_AFTER_THE_SPLIT, |_, state| {
                state.fence(SIBLING) == Some(FIRST[SIBLING] + SPLIT)
                    && state.has_voted_since_loss((SIBLING, FIRST[SIBLING] + LAST))
            }),
        ]
    }
}
