//! The rounds of one height of the council, in which a seat that holds no lock precommits `Unlocked` in
//! place of nothing. A quorum of those ends the locks of that round and before.
//!
//! There are four seats, with one liar or with two that may lose their disks and be trusted. A liar has
//! signed everything. Other votes for nothing are left out, since a seat may skip any step.

use stateright::{Model, Property};

pub const AGREEMENT: &str = "one entry is certified";
pub const TRUTHFUL: &str = "no entry is certified in the round of an unlock or before";
pub const FREED: &str = "an unlock ends a lock, and another entry is certified";

const STEPS: u8 = 6;
/// Seats 0 and 1, as bits. They keep their disks.
const GUIDES: u8 = 0b11;
const LIAR: u8 = 0b1000;

#[derive(Clone, Copy, Debug)]
pub struct Unlocking {
    pub faults: Faults,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    Liar,
    TrustedDisks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    LockedSeatSaysUnlocked,
    TrustedSeatSaysUnlocked,
    EarlierUnlockEndsLock,
    TwoSeatsUnlock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    A,
    B,
    Unlocked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    /// The first step in which it may still vote. Each round has a prevote and a precommit.
    next: u8,
    lock: Option<(u8, Value)>,
    is_trusted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; 4],
    /// The seats that have voted, as bits, by step and value.
    signers: [[u8; 3]; STEPS as usize],
    /// The entry whose lock an unlock has last ended.
    freed_from: Option<Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Vote { step: u8, value: Value },
    EndLock,
    WipeAndTrust,
}

fn precommits() -> impl Iterator<Item = u8> {
    (1..STEPS).step_by(2)
}

impl State {
    fn signers(&self, step: u8, value: Value) -> u8 {
        self.signers[usize::from(step)][value as usize]
    }

    fn has_quorum(&self, step: u8, value: Value) -> bool {
        self.signers(step, value).count_ones() >= 3
    }

    fn certified_at(&self, value: Value) -> Option<u8> {
        precommits().find(|step| self.has_quorum(*step, value))
    }
}

impl Unlocking {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_vote(&self, state: &State, disk: Disk, step: u8, value: Value) -> bool {
        let is_led = !disk.is_trusted || state.signers(step, value) & GUIDES == GUIDES;
        match (step % 2, value) {
            (0, Value::Unlocked) => false,
            (0, _) => is_led && disk.lock.is_none_or(|(_, locked)| locked == value),
            (_, Value::Unlocked) => {
                (disk.lock.is_none() || self.has(Flaw::LockedSeatSaysUnlocked))
                    && (!disk.is_trusted || self.has(Flaw::TrustedSeatSaysUnlocked))
            }
            _ => is_led && state.has_quorum(step - 1, value),
        }
    }

    fn end_lock(&self, state: &State, seat: usize) -> Option<State> {
        let mut next = state.clone();
        let (since, locked) = next.disks[seat].lock.take()?;
        let needed = if self.has(Flaw::TwoSeatsUnlock) { 2 } else { 3 };
        let is_unlocked = precommits().any(|step| {
            (step >= since || self.has(Flaw::EarlierUnlockEndsLock))
                && state.signers(step, Value::Unlocked).count_ones() >= needed
        });
        let rival = if locked == Value::A { Value::B } else { Value::A };
        let is_outvoted = (since + 1..STEPS).step_by(2).any(|step| state.has_quorum(step, rival));
        next.freed_from = if is_outvoted { next.freed_from } else { Some(locked) };
        (is_unlocked || is_outvoted).then_some(next)
    }
}

impl Model for Unlocking {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let lies = if self.faults == Faults::Liar { LIAR } else { 0 };
        vec![State { signers: [[lies; 3]; STEPS as usize], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let (honest, steps) = if self.faults == Faults::Liar { (3, STEPS) } else { (4, 4) };
        for (seat, disk) in state.disks.iter().enumerate().take(honest) {
            for step in disk.next..steps {
                let values = [Value::A, Value::B, Value::Unlocked];
                actions.extend(values.map(|value| (seat, Action::Vote { step, value })));
            }
            actions.push((seat, Action::EndLock));
            if self.faults == Faults::TrustedDisks && GUIDES & (1 << seat) == 0 && !disk.is_trusted
            {
                actions.push((seat, Action::WipeAndTrust));
            }
        }
    }

    fn next_state(&self, state: &State, (seat, action): Self::Action) -> Option<State> {
        let (mut next, disk) = (state.clone(), state.disks[seat]);
        match action {
            Action::EndLock => return self.end_lock(state, seat),
            Action::WipeAndTrust => next.disks[seat] = Disk { is_trusted: true, ..Disk::default() },
            Action::Vote { step, value } if self.may_vote(state, disk, step, value) => {
                let locks = step % 2 == 1 && value != Value::Unlocked;
                let lock = if locks { Some((step, value)) } else { disk.lock };
                next.disks[seat] = Disk { next: step + 1, lock, ..disk };
                let signers = &mut next.signers[usize::from(step)][value as usize];
                *signers |= 1 << seat;
                // Beside a liar the honest seats are alike, so only their number matters.
                if self.faults == Faults::Liar {
                    let honest = (state.signers(step, value) & 0b111) << 1 | 1;
                    *signers = LIAR | (honest & 0b11);
                    next.disks[..3].sort();
                }
            }
            Action::Vote { .. } => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |_, state| {
                state.certified_at(Value::A).is_none() || state.certified_at(Value::B).is_none()
            }),
            Property::<Self>::always(TRUTHFUL, |_, state| {
                let unlock =
                    precommits().filter(|it| state.has_quorum(*it, Value::Unlocked)).last();
                let certified = [Value::A, Value::B].map(|it| state.certified_at(it));
                certified.into_iter().flatten().all(|step| Some(step) > unlock)
            }),
            Property::<Self>::sometimes(FREED, |_, state| {
                state.freed_from == Some(Value::A) && state.certified_at(Value::B).is_some()
            }),
        ]
    }
}
