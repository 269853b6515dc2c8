//! The rounds of one height of the council, in which a seat that holds no lock precommits `Unlocked` in
//! place of nothing. Three of those end the locks of that round and before.
//!
//! There are four seats or five, of which all but one are a quorum. Five stand for the councils of 8 and 11,
//! whose unlock is smaller than their quorum. One lies, or two may lose their disks and be trusted. A liar has
//! signed everything. Other votes for nothing are left out, since a seat may skip any step.

use stateright::{Model, Property};

pub const AGREEMENT: &str = "one entry is certified";
pub const TRUTHFUL: &str = "no entry is certified in the round of an unlock or before";
pub const FREED: &str = "an unlock ends a lock, and another entry is certified";

const STEPS: u8 = 6;

#[derive(Clone, Copy, Debug)]
pub struct Unlocking {
    pub seats: usize,
    /// At most three.
    pub rounds: u8,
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
    /// Every quorum of five seats has one of them, and some unlock has none.
    TwoGuides,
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
    disks: [Disk; 5],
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
}

impl Unlocking {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The seats that keep their disks, as bits.
    fn guides(&self) -> u8 {
        if self.has(Flaw::TwoGuides) { 0b11 } else { (1 << (self.seats - 2)) - 1 }
    }

    fn liar(&self) -> u8 {
        1 << (self.seats - 1)
    }

    fn has_enough(&self, state: &State, step: u8, value: Value) -> bool {
        let needed = match value {
            Value::Unlocked if self.has(Flaw::TwoSeatsUnlock) => 2,
            Value::Unlocked => 3,
            _ => self.seats - 1,
        };
        state.signers(step, value).count_ones() as usize >= needed
    }

    fn certified_at(&self, state: &State, value: Value) -> Option<u8> {
        precommits().find(|step| self.has_enough(state, *step, value))
    }

    fn may_vote(&self, state: &State, disk: Disk, step: u8, value: Value) -> bool {
        let is_led =
            !disk.is_trusted || state.signers(step, value) & self.guides() == self.guides();
        match (step % 2, value) {
            (0, Value::Unlocked) => false,
            (0, _) => is_led && disk.lock.is_none_or(|(_, locked)| locked == value),
            (_, Value::Unlocked) => {
                (disk.lock.is_none() || self.has(Flaw::LockedSeatSaysUnlocked))
                    && (!disk.is_trusted || self.has(Flaw::TrustedSeatSaysUnlocked))
            }
            _ => is_led && self.has_enough(state, step - 1, value),
        }
    }

    fn end_lock(&self, state: &State, seat: usize) -> Option<State> {
        let mut next = state.clone();
        let (since, locked) = next.disks[seat].lock.take()?;
        let is_unlocked = precommits().any(|step| {
            (step >= since || self.has(Flaw::EarlierUnlockEndsLock))
                && self.has_enough(state, step, Value::Unlocked)
        });
        let rival = if locked == Value::A { Value::B } else { Value::A };
        let is_outvoted =
            (since + 1..STEPS).step_by(2).any(|step| self.has_enough(state, step, rival));
        next.freed_from = if is_outvoted { next.freed_from } else { Some(locked) };
        (is_unlocked || is_outvoted).then_some(next)
    }
}

impl Model for Unlocking {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let lies = if self.faults == Faults::Liar { self.liar() } else { 0 };
        vec![State { signers: [[lies; 3]; STEPS as usize], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let (honest, steps) =
            (self.seats - usize::from(self.faults == Faults::Liar), 2 * self.rounds);
        for (seat, disk) in state.disks.iter().enumerate().take(honest) {
            for step in disk.next..steps {
                let values = [Value::A, Value::B, Value::Unlocked];
                actions.extend(values.map(|value| (seat, Action::Vote { step, value })));
            }
            actions.push((seat, Action::EndLock));
            if self.faults == Faults::TrustedDisks
                && self.guides() & (1 << seat) == 0
                && !disk.is_trusted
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
                    let honest = (state.signers(step, value) & !self.liar()) << 1 | 1;
                    *signers = self.liar() | (honest & (self.liar() / 2 - 1));
                    next.disks[..self.seats - 1].sort();
                }
            }
            Action::Vote { .. } => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |model, state| {
                [Value::A, Value::B].iter().any(|it| model.certified_at(state, *it).is_none())
            }),
            Property::<Self>::always(TRUTHFUL, |model, state| {
                let unlock =
                    precommits().filter(|it| model.has_enough(state, *it, Value::Unlocked)).last();
                let certified = [Value::A, Value::B].map(|it| model.certified_at(state, it));
                certified.into_iter().flatten().all(|step| Some(step) > unlock)
            }),
            Property::<Self>::sometimes(FREED, |model, state| {
                state.freed_from == Some(Value::A) && model.certified_at(state, Value::B).is_some()
            }),
        ]
    }
}
