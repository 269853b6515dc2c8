//! The rounds of one height among four honest seats, of which two may lose their disks and both be trusted.
//!
//! [`crate::trust`] says whom a trusted seat may follow, and this says in what. Votes for no block are left
//! out, since a seat may skip any step. Every vote stays known, whatever becomes of its disk.

use stateright::{Model, Property};

use crate::vote::Block;

pub const AGREEMENT: &str = "one block is certified";
pub const REVIVED: &str = "a trusted seat helps to certify a block";

const ROUNDS: usize = 2;
/// Seats 0 and 1, as bits.
const GUIDES: u8 = 0b11;

#[derive(Clone, Copy, Debug)]
pub struct TrustRounds {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    PrevotesAlone,
    PrecommitsAlone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// The first step in which it may still vote. Each round has two.
    next: u8,
    lock: Option<(u8, Block)>,
    is_trusted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; 4],
    /// The seats that have voted, as bits, by step and block.
    signers: [[u8; 2]; 2 * ROUNDS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Vote { step: u8, block: Block },
    WipeAndTrust,
}

impl State {
    fn signers(&self, step: u8, block: Block) -> u8 {
        self.signers[usize::from(step)][block as usize]
    }

    fn has_quorum(&self, step: u8, block: Block) -> bool {
        self.signers(step, block).count_ones() >= 3
    }

    fn is_certified(&self, block: Block) -> bool {
        (1..2 * ROUNDS as u8).step_by(2).any(|step| self.has_quorum(step, block))
    }

    /// Only a later polka ends a lock.
    fn may_prevote(&self, disk: Disk, step: u8, block: Block) -> bool {
        disk.lock.is_none_or(|(since, locked)| {
            locked == block || (since + 1..step).step_by(2).any(|it| self.has_quorum(it, block))
        })
    }
}

impl Model for TrustRounds {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (seat, disk) in state.disks.iter().enumerate() {
            for step in disk.next..2 * ROUNDS as u8 {
                actions.extend(Block::BOTH.map(|block| (seat, Action::Vote { step, block })));
            }
            if GUIDES & (1 << seat) == 0 && !disk.is_trusted {
                actions.push((seat, Action::WipeAndTrust));
            }
        }
    }

    fn next_state(&self, state: &State, (seat, action): Self::Action) -> Option<State> {
        let (mut next, disk) = (state.clone(), state.disks[seat]);
        let Action::Vote { step, block } = action else {
            next.disks[seat] = Disk { is_trusted: true, ..Disk::default() };
            return Some(next);
        };
        let (flaw, is_allowed) = match step % 2 {
            0 => (Flaw::PrevotesAlone, state.may_prevote(disk, step, block)),
            _ => (Flaw::PrecommitsAlone, state.has_quorum(step - 1, block)),
        };
        let is_led = state.signers(step, block) & GUIDES == GUIDES || self.flaw == Some(flaw);
        let lock = if step % 2 == 1 { Some((step, block)) } else { disk.lock };
        next.disks[seat] = Disk { next: step + 1, lock, ..disk };
        next.signers[usize::from(step)][block as usize] |= 1 << seat;
        (is_allowed && (is_led || !disk.is_trusted)).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |_, state| {
                !Block::BOTH.into_iter().all(|block| state.is_certified(block))
            }),
            Property::<Self>::sometimes(REVIVED, |_, state| {
                let Disk { is_trusted, lock, .. } = state.disks[2];
                is_trusted && lock.is_some_and(|(step, block)| state.has_quorum(step, block))
            }),
        ]
    }
}
