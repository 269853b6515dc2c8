//! One height of Tendermint at n = 4, in which a replica comes back on an old disk.
//!
//! The liar votes for everything, so it is in every quorum and has no state. Of the three honest
//! replicas, the last may be rolled back once, to before its first vote. Its votes are doubtful from
//! then on, and count only in a quorum of 2f+2. The model of [`rejoin`](crate::rejoin) shows when the
//! doubt may end.

use stateright::{Model, Property};

use crate::vote::{Block, Kind, Vote, Votes};

pub const AGREEMENT: &str = "one block is committed";
pub const COMMITTED_IN_DOUBT: &str = "a doubtful vote helps to commit a block";

/// The replica that is rolled back, and the signer that it is afterwards.
const OLD: usize = 2;
const DOUBTFUL: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct OldDisk {
    pub rounds: u8,
    pub flaw: Option<Flaw>,
}

/// In the first three, the replica votes in full, unless a mate that it hears can show that its disk is old.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It votes when the group cannot do without it, so one honest mate may be out of reach.
    VoteWhenNeeded,
    WaitForEveryMate,
    /// It waits for every mate, and takes their highest round and lock.
    TakeTheHighestLock,
    DoubtOnlyInPolkas,
    DoubtOnlyInCertificates,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    round: u8,
    has_prevoted: bool,
    has_precommitted: bool,
    lock: Option<(u8, Block)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    sent: [Votes; 4],
    is_rolled_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Sign(usize, Vote),
    NextRound(usize),
    RollBack,
}

fn vote(round: u8, kind: Kind, block: Block) -> Vote {
    Vote { height: 0, round, kind, block }
}

impl OldDisk {
    fn has_quorum(&self, state: &State, vote: Vote) -> bool {
        let [first, second, before, after] = state.sent.map(|sent| sent.contains(vote));
        let is_doubted = match self.flaw {
            None => true,
            Some(Flaw::DoubtOnlyInPolkas) => vote.kind == Kind::Prevote,
            Some(Flaw::DoubtOnlyInCertificates) => vote.kind == Kind::Precommit,
            Some(_) => false,
        };
        let sure = [first, second, before || (after && !is_doubted)];
        sure.into_iter().filter(|it| *it).count() >= 2 || (first && second && after)
    }

    fn may_sign(&self, state: &State, replica: Replica, Vote { kind, block, .. }: Vote) -> bool {
        let has_polka = |round| self.has_quorum(state, vote(round, Kind::Prevote, block));
        let unlocks = |(since, locked)| locked == block || (since..replica.round).any(has_polka);
        match kind {
            _ if replica.has_precommitted => false,
            Kind::Prevote => !replica.has_prevoted && replica.lock.is_none_or(unlocks),
            Kind::Precommit => has_polka(replica.round),
        }
    }

    /// The honest mates that the replica hears before it votes again. The sound rule relies on none.
    fn heard<'a>(&self, state: &'a State) -> &'a [Replica] {
        match self.flaw {
            Some(Flaw::VoteWhenNeeded) => &state.replicas[..1],
            Some(Flaw::WaitForEveryMate | Flaw::TakeTheHighestLock) => &state.replicas[..OLD],
            _ => &[],
        }
    }

    /// A mate is sure to hold a lost vote only if the polka of its lock needs that vote.
    fn is_exposed(&self, state: &State) -> bool {
        self.heard(state).iter().filter_map(|mate| mate.lock).any(|(round, block)| {
            state.sent[..OLD].iter().any(|sent| !sent.contains(vote(round, Kind::Prevote, block)))
        })
    }

    fn rolled_back(&self, state: &State) -> Replica {
        if self.flaw != Some(Flaw::TakeTheHighestLock) {
            return Replica::default();
        }
        let mates = self.heard(state).iter();
        Replica {
            round: mates.clone().map(|mate| mate.round).max().unwrap_or_default(),
            lock: mates.filter_map(|mate| mate.lock).max(),
            has_prevoted: true,
            has_precommitted: true,
        }
    }

    fn certificates(&self, state: &State) -> impl Iterator<Item = Vote> {
        Vote::all(0, self.rounds)
            .filter(|vote| vote.kind == Kind::Precommit && self.has_quorum(state, *vote))
    }
}

impl Model for OldDisk {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (index, replica) in state.replicas.into_iter().enumerate() {
            let votes = Vote::all(0, self.rounds).filter(|vote| vote.round == replica.round);
            let votes = votes.filter(|vote| self.may_sign(state, replica, *vote));
            steps.extend(votes.map(|vote| Step::Sign(index, vote)));
            steps.extend((replica.round + 1 < self.rounds).then_some(Step::NextRound(index)));
        }
        steps.extend((!state.is_rolled_back && !self.is_exposed(state)).then_some(Step::RollBack));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Sign(index, vote) => {
                let signer = if index == OLD && state.is_rolled_back { DOUBTFUL } else { index };
                next.sent[signer].insert(vote);
                let replica = &mut next.replicas[index];
                replica.has_prevoted = true;
                if vote.kind == Kind::Precommit {
                    (replica.has_precommitted, replica.lock) =
                        (true, Some((vote.round, vote.block)));
                }
            }
            Step::NextRound(index) => {
                let Replica { round, lock, .. } = state.replicas[index];
                next.replicas[index] = Replica { round: round + 1, lock, ..Replica::default() };
            }
            Step::RollBack => {
                (next.replicas[OLD], next.is_rolled_back) = (self.rolled_back(state), true)
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |model, state| {
                let is_committed = |block| model.certificates(state).any(|it| it.block == block);
                !Block::BOTH.into_iter().all(is_committed)
            }),
            Property::<Self>::sometimes(COMMITTED_IN_DOUBT, |model, state| {
                model.certificates(state).any(|vote| state.sent[DOUBTFUL].contains(vote))
            }),
        ]
    }
}
