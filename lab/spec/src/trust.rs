//! One height among four honest seats. Any number lose their disks, and one may be put back, at any time.
//!
//! Operators may trust any empty disk. A trusted seat signs a block only after f+1 mates that have said
//! that they remember their own votes. A disk signs one block, in one step, so the model has no rounds.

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
    /// It hears f+1 survivors, and then signs what it likes.
    DoesNotFollow,
    OneSurvivorIsEnough,
    TrustedSeatAnswers,
    /// A seat that is in doubt answers, and its doubtful vote is followed.
    DoubtedSeatLeads,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Disk {
    #[default]
    Whole,
    Empty,
    Doubted,
    /// With the mates that have answered.
    Trusted([bool; SEATS]),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; SEATS],
    doubtful: Option<(usize, Block)>,
    locks: [Option<Block>; SEATS],
    /// Of sure votes, by block.
    signers: [[bool; SEATS]; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Sign(Block),
    Wipe,
    RollBack,
    Trust,
    Hear(usize),
}

fn count(seats: [bool; SEATS]) -> usize {
    seats.into_iter().filter(|it| *it).count()
}

impl Trust {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_led(&self, state: &State, heard: [bool; SEATS], block: Block) -> bool {
        let leads = |mate: &usize| {
            state.signers[block as usize][*mate]
                || self.has(Flaw::DoesNotFollow)
                || (self.has(Flaw::DoubtedSeatLeads) && state.doubtful == Some((*mate, block)))
        };
        let needed = if self.has(Flaw::OneSurvivorIsEnough) { 1 } else { 2 };
        (0..SEATS).filter(|mate| heard[*mate]).filter(leads).count() >= needed
    }

    fn answers(&self, disk: Disk) -> bool {
        match disk {
            Disk::Whole => true,
            Disk::Empty => false,
            Disk::Doubted => self.has(Flaw::DoubtedSeatLeads),
            Disk::Trusted(_) => self.has(Flaw::TrustedSeatAnswers),
        }
    }
}

impl State {
    /// Three sure seats, or all four. The second includes the first, since only one seat is ever in doubt.
    fn is_certified(&self, block: Block) -> bool {
        count(self.signers[block as usize]) >= QUORUM
    }
}

impl Model for Trust {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        let steps = Block::BOTH.map(Step::Sign).into_iter().chain([
            Step::Wipe,
            Step::RollBack,
            Step::Trust,
        ]);
        for step in steps.chain((0..SEATS).map(Step::Hear)) {
            actions.extend((0..SEATS).map(|seat| (seat, step)));
        }
    }

    fn next_state(&self, state: &State, (seat, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        match (step, &mut next.disks[seat]) {
            (Step::Sign(_), _) if state.locks[seat].is_some() => return None,
            (Step::Sign(block), Disk::Trusted(heard)) if !self.is_led(state, *heard, block) => {
                return None;
            }
            (Step::Sign(block), Disk::Whole | Disk::Trusted(_)) => {
                (next.locks[seat], next.signers[block as usize][seat]) = (Some(block), true);
            }
            (Step::Sign(block), Disk::Doubted) => {
                (next.locks[seat], next.doubtful) = (Some(block), Some((seat, block)));
            }
            (Step::RollBack, disk @ Disk::Whole) if seat == 0 => {
                (*disk, next.locks[seat]) = (Disk::Doubted, None);
            }
            (Step::Wipe, disk) => (*disk, next.locks[seat]) = (Disk::Empty, None),
            (Step::Trust, disk @ Disk::Empty) => *disk = Disk::Trusted([false; SEATS]),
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
                !Block::BOTH.into_iter().all(|block| state.is_certified(block))
            }),
            Property::<Self>::sometimes(REVIVED, |_, state| {
                matches!(state.disks[0], Disk::Trusted(_))
                    && count(state.locks.map(|it| it == Some(Block::A))) == QUORUM
            }),
        ]
    }
}
