//! One height among honest seats. Any number lose their disks, and one may be put back, at any time.
//!
//! Operators may trust any empty disk. A trusted seat signs a block only after mates that have said that they
//! remember their own votes, and are so many that every quorum has one of them. A disk signs one block, in
//! one step, so the model has no rounds.

use stateright::{Model, Property};

use crate::vote::Block;

pub const AGREEMENT: &str = "one block is certified";
pub const REVIVED: &str = "a trusted seat helps to certify a block";
pub const FOLLOWS_REJOINED: &str = "a trusted seat has a guide that has rejoined";

/// The most that a model may have.
const SEATS: usize = 6;

#[derive(Clone, Copy, Debug)]
pub struct Trust {
    /// Four are a group. Six are the fewest of which, as of a council of twelve, a quorum can leave out f+1.
    pub seats: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It hears f+1 survivors, and then signs what it likes.
    DoesNotFollow,
    OneSurvivorIsEnough,
    /// It follows f+1, however many seats there are.
    TwoSurvivorsAreEnough,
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
    /// It has rejoined at this height or above. So it answers, though it has forgotten its votes here.
    Fenced,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; SEATS],
    doubtful: Option<(usize, Block)>,
    locks: [Option<Block>; SEATS],
    /// The trusted seats whose nonces the block before this height holds.
    is_listed: [bool; SEATS],
    /// Of sure votes, by block.
    signers: [[bool; SEATS]; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Sign(Block),
    Wipe,
    RollBack,
    Trust,
    /// All who would answer now. To hear fewer allows nothing more.
    Hear,
    /// Its nonce turns out to be in an earlier block. A nonce is fresh, so no former disk has signed here.
    CommitNonce,
    RejoinAbove,
}

fn count(seats: [bool; SEATS]) -> usize {
    seats.into_iter().filter(|it| *it).count()
}

impl Trust {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn quorum(&self) -> usize {
        let faults = (self.seats - 1) / 3;
        (self.seats + faults) / 2 + 1
    }

    fn guides(&self) -> usize {
        match self.flaw {
            Some(Flaw::OneSurvivorIsEnough) => 1,
            Some(Flaw::TwoSurvivorsAreEnough) => 2,
            _ => self.seats - self.quorum() + 1,
        }
    }

    /// A quorum of sure seats. One with a doubtful seat includes that, since only one is ever in doubt.
    fn is_certified(&self, state: &State, block: Block) -> bool {
        count(state.signers[block as usize]) >= self.quorum()
    }

    /// Bounds the search. Two seats of four may rejoin. Six fail in order, and none is trusted in vain.
    fn is_searched(&self, state: &State, (seat, step): (usize, Step)) -> bool {
        let whole = state.disks[..self.seats].iter().filter(|it| **it == Disk::Whole).count();
        match step {
            Step::CommitNonce => self.seats < SEATS && (seat == 1 || seat == 2),
            Step::RejoinAbove => self.seats < SEATS && seat == 2,
            _ if self.seats < SEATS => true,
            Step::Sign(_) | Step::RollBack => true,
            Step::Wipe => !state.disks[..seat].contains(&Disk::Whole),
            Step::Trust | Step::Hear => whole >= self.guides(),
        }
    }

    fn is_led(&self, state: &State, heard: [bool; SEATS], block: Block) -> bool {
        let leads = |mate: &usize| {
            state.signers[block as usize][*mate]
                || self.has(Flaw::DoesNotFollow)
                || (self.has(Flaw::DoubtedSeatLeads) && state.doubtful == Some((*mate, block)))
        };
        (0..SEATS).filter(|mate| heard[*mate]).filter(leads).count() >= self.guides()
    }

    /// A seat that is not listed yet is taken to learn of this height's block from a mate that is beyond it.
    fn answers(&self, disk: Disk, is_listed: bool) -> bool {
        match disk {
            Disk::Fenced => is_listed,
            Disk::Whole => true,
            Disk::Empty => false,
            Disk::Doubted => self.has(Flaw::DoubtedSeatLeads),
            Disk::Trusted(_) => self.has(Flaw::TrustedSeatAnswers),
        }
    }
}

impl Model for Trust {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let steps = Block::BOTH.map(Step::Sign).into_iter().chain([
            Step::Wipe,
            Step::RollBack,
            Step::Trust,
            Step::Hear,
            Step::CommitNonce,
            Step::RejoinAbove,
        ]);
        let all = steps.flat_map(|step| (0..self.seats).map(move |seat| (seat, step)));
        actions.extend(all.filter(|action| self.is_searched(state, *action)));
    }

    fn next_state(&self, state: &State, (seat, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let has_signed = state.signers.iter().any(|signers| signers[seat]);
        let is_decided = Block::BOTH.into_iter().any(|block| self.is_certified(state, block));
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
            (Step::Wipe, disk) => {
                (*disk, next.locks[seat], next.is_listed[seat]) = (Disk::Empty, None, false);
            }
            (Step::Trust, disk @ Disk::Empty) => *disk = Disk::Trusted([false; SEATS]),
            (Step::Hear, Disk::Trusted(heard)) => {
                for (heard, disk) in heard.iter_mut().zip(&state.disks[..self.seats]) {
                    *heard |= self.answers(*disk, state.is_listed[seat]);
                }
            }
            (Step::CommitNonce, Disk::Trusted(_)) if !has_signed => next.is_listed[seat] = true,
            (Step::CommitNonce, disk @ Disk::Empty) if !has_signed => *disk = Disk::Whole,
            (Step::RejoinAbove, disk @ Disk::Empty) if is_decided => *disk = Disk::Fenced,
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |model, state| {
                !Block::BOTH.into_iter().all(|block| model.is_certified(state, block))
            }),
            Property::<Self>::sometimes(REVIVED, |model, state| {
                matches!(state.disks[0], Disk::Trusted(_))
                    && count(state.locks.map(|it| it == Some(Block::A))) == model.quorum()
            }),
            Property::<Self>::sometimes(FOLLOWS_REJOINED, |_, state| {
                matches!(state.disks, [_, Disk::Trusted([_, _, true, ..]), Disk::Fenced, ..])
            }),
        ]
    }
}
