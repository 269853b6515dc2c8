//! Votes, and sets of them packed into one word so that states are cheap to copy and hash.

pub(crate) const ROUNDS_MAX: u8 = 3;

/// Two rival blocks at each height are enough to break either invariant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Block {
    A,
    B,
}

impl Block {
    pub(crate) const BOTH: [Self; 2] = [Self::A, Self::B];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Prevote,
    Precommit,
}

/// A vote's *slot* is its height, round and kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub height: u8,
    pub round: u8,
    pub kind: Kind,
    pub block: Block,
}

impl Vote {
    pub(crate) fn all(height: u8, rounds: u8) -> impl Iterator<Item = Self> {
        (0..rounds).flat_map(move |round| {
            [Kind::Prevote, Kind::Precommit]
                .into_iter()
                .flat_map(move |kind| Block::BOTH.map(|block| Self { height, round, kind, block }))
        })
    }

    /// A slot's two blocks are adjacent bits, with A in the even one.
    fn bit(self) -> u64 {
        let slot = (self.height * ROUNDS_MAX + self.round) * 2 + self.kind as u8;
        1 << (slot * 2 + self.block as u8)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Votes(u64);

impl Votes {
    pub fn insert(&mut self, vote: Vote) {
        self.0 |= vote.bit();
    }

    pub fn contains(self, vote: Vote) -> bool {
        self.0 & vote.bit() != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn fills_slot_of(self, vote: Vote) -> bool {
        Block::BOTH.into_iter().any(|block| self.contains(Vote { block, ..vote }))
    }

    pub fn equivocates(self) -> bool {
        const EVERY_A: u64 = 0x5555_5555_5555_5555;
        self.0 & (self.0 >> 1) & EVERY_A != 0
    }

    fn at(self, height: u8) -> impl Iterator<Item = Vote> {
        Vote::all(height, ROUNDS_MAX).filter(move |&vote| self.contains(vote))
    }

    pub fn highest_round(self, height: u8) -> Option<u8> {
        self.at(height).map(|vote| vote.round).max()
    }

    pub fn mentions(self, height: u8, block: Block) -> bool {
        self.at(height).any(|vote| vote.block == block)
    }

    /// The last precommit at this height, which is its signer's lock.
    pub fn lock(self, height: u8) -> Option<Vote> {
        self.at(height).filter(|vote| vote.kind == Kind::Precommit).last()
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn precommits_both(self, height: u8) -> bool {
        let precommits = || self.at(height).filter(|vote| vote.kind == Kind::Precommit);
        Block::BOTH.into_iter().all(|block| precommits().any(|vote| vote.block == block))
    }
}
