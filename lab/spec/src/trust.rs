//! One height among four honest seats, any number of which lose their disks, at any time.
//!
//! Operators trust as many empty disks as a quorum needs, and the same seat again if it loses another.
//! A trusted seat votes only once f+1 mates have said that they remember their own votes. A disk signs one
//! block, since [`rejoin`](crate::rejoin) covers rounds and locks.

use stateright::{Model, Property};

use crate::vote::Block;

pub const AGREEMENT: &str = "one block is certified";
pub const REVIVED: &str = "a trusted seat helps to certify a block";

const SEATS: usize = 4;
const QUORUM: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Trust {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    VotesAtOnce,
    OneSurvivorIsEnough,
    /// A trusted seat that votes says that it remembers.
    TrustedSeatAnswers,
    /// When a trusted seat loses its disk again, operators trust another in its place.
    TrustMovesOn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Disk {
    #[default]
    Whole,
    Empty,
    /// With the mates that have answered.
    Trusted([bool; SEATS]),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; SEATS],
    was_trusted: [bool; SEATS],
    locks: [Option<Block>; SEATS],
    /// By block.
    signers: [[bool; SEATS]; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Sign(Block),
    Wipe,
    Trust,
    Hear(usize),
}

fn count(seats: [bool; SEATS]) -> usize {
    seats.into_iter().filter(|it| *it).count()
}

impl Trust {
    fn votes(&self, disk: Disk) -> bool {
        match (disk, self.flaw) {
            (Disk::Whole, _) | (Disk::Trusted(_), Some(Flaw::VotesAtOnce)) => true,
            (Disk::Empty, _) => false,
            (Disk::Trusted(heard), Some(Flaw::OneSurvivorIsEnough)) => count(heard) > 0,
            (Disk::Trusted(heard), _) => count(heard) > 1,
        }
    }

    fn may_trust(&self, state: &State, seat: usize) -> bool {
        let counts = |it: &usize| {
            state.disks[*it] != Disk::Empty
                || (state.was_trusted[*it] && self.flaw != Some(Flaw::TrustMovesOn))
        };
        state.was_trusted[seat] || (0..SEATS).filter(counts).count() < QUORUM
    }

    fn answers(&self, disk: Disk) -> bool {
        disk == Disk::Whole || (self.flaw == Some(Flaw::TrustedSeatAnswers) && self.votes(disk))
    }
}

impl Model for Trust {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        let steps = Block::BOTH.map(Step::Sign).into_iter().chain([Step::Wipe, Step::Trust]);
        for step in steps.chain((0..SEATS).map(Step::Hear)) {
            actions.extend((0..SEATS).map(|seat| (seat, step)));
        }
    }

    fn next_state(&self, state: &State, (seat, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        match (step, &mut next.disks[seat]) {
            (Step::Sign(block), disk) if self.votes(*disk) && state.locks[seat].is_none() => {
                (next.locks[seat], next.signers[block as usize][seat]) = (Some(block), true);
            }
            (Step::Wipe, disk) => (*disk, next.locks[seat]) = (Disk::Empty, None),
            (Step::Trust, disk @ Disk::Empty) if self.may_trust(state, seat) => {
                (*disk, next.was_trusted[seat]) = (Disk::Trusted([false; SEATS]), true);
            }
            (Step::Hear(mate), Disk::Trusted(heard)) if self.answers(state.disks[mate]) => {
                heard[mate] = true;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |_, state| {
                state.signers.into_iter().any(|it| count(it) < QUORUM)
            }),
            Property::<Self>::sometimes(REVIVED, |_, state| {
                matches!(state.disks[0], Disk::Trusted(_))
                    && count(state.locks.map(|it| it == Some(Block::A))) == QUORUM
            }),
        ]
    }
}
