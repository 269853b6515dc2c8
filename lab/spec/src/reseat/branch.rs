//! Chains of blocks, and votes for them. Which roster decides a block depends on the blocks before
//! it, so a vote names a whole chain, as a real header does by its parent's hash.

use crate::vote::{Block, Kind};

const ROUNDS_MAX: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Roster {
    Old,
    New,
}

/// A chain from genesis: a leading one, and then a bit for each block. The first `B` in a chain
/// adopts the amendment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Branch(u8);

impl Default for Branch {
    fn default() -> Self {
        Self(1)
    }
}

impl std::fmt::Debug for Branch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&format!("{:b}", self.0)[1..].replace('0', "A").replace('1', "B"))
    }
}

impl Branch {
    /// Every chain of one block or more, up to this height.
    pub(super) fn all(height: u8) -> impl Iterator<Item = Self> {
        (2..2 << height).map(Self)
    }

    pub(super) fn height(self) -> u8 {
        self.0.ilog2() as u8
    }

    pub(super) fn then(self, block: Block) -> Self {
        Self(2 * self.0 + block as u8)
    }

    /// The roster that decides the next block.
    pub(super) fn roster(self) -> Roster {
        if self.0.is_power_of_two() { Roster::Old } else { Roster::New }
    }

    pub(super) fn rivals(self, other: Self) -> bool {
        let shared = self.height().min(other.height());
        self.0 >> (self.height() - shared) != other.0 >> (other.height() - shared)
    }

    pub(super) fn bit(self) -> u16 {
        1 << self.0
    }
}

/// A vote for the last block of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ballot {
    pub roster: Roster,
    pub branch: Branch,
    pub round: u8,
    pub kind: Kind,
}

impl Ballot {
    pub(super) fn all(roster: Roster, branch: Branch, rounds: u8) -> impl Iterator<Item = Self> {
        let kinds = [Kind::Prevote, Kind::Precommit];
        (0..rounds).flat_map(move |round| kinds.map(|kind| Self { roster, branch, round, kind }))
    }

    /// Its place among the votes of one height.
    pub(super) fn slot(self) -> u8 {
        self.round * 2 + self.kind as u8
    }

    fn place(self) -> usize {
        usize::from(self.roster as u8 * 2 * ROUNDS_MAX + self.slot())
    }
}

/// For each roster, round and kind, the chains that were voted for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Ballots([u16; 4 * ROUNDS_MAX as usize]);

impl Ballots {
    pub fn insert(&mut self, ballot: Ballot) {
        self.0[ballot.place()] |= ballot.branch.bit();
    }

    pub fn contains(&self, ballot: Ballot) -> bool {
        self.0[ballot.place()] & ballot.branch.bit() != 0
    }

    pub fn mentions(&self, branch: Branch) -> bool {
        self.0.iter().any(|branches| branches & branch.bit() != 0)
    }

    /// Whether there is a vote for another block at this one's height, round and kind.
    pub fn contradict(&self, ballot: Ballot) -> bool {
        let height = ballot.branch.height();
        let others = Branch::all(height).filter(|it| it.height() == height && *it != ballot.branch);
        others.into_iter().any(|branch| self.contains(Ballot { branch, ..ballot }))
    }
}
