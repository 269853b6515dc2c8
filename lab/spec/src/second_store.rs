//! A log and a second store that take each flush at the same time, and a power cut between any two writes.
//!
//! Each flush holds a vote, which is signed once both have it. The store keeps copies in two slots, and only
//! the number of a flush that is too long. Either write may be torn. The log may be put back from a snapshot,
//! and an operator may write to it while the server is down.

use stateright::{Model, Property};

pub const WHOLE: &str = "a server that votes has every vote that it has signed";
pub const NO_ALARM: &str = "a log that was never put back is never called old";
pub const COMPLETED: &str = "a copy has completed a log that lacked a signed vote";

const FLUSHES_MAX: u8 = 6;

#[derive(Clone, Copy, Debug)]
pub struct SecondStore {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    SignsOnceTheLogHasIt,
    /// A copy is put after a log that lacks more than that flush.
    CopyFollowsAnyFlush,
    OneSlot,
    /// A flush that has no copy is counted while the log is synced.
    LongFlushIsCountedAtOnce,
    OperatorIgnoresTheCopy,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Flush {
    number: u8,
    previous: u8,
}

/// The numbers of its flushes, as bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Log(u16);

impl Log {
    fn last(self) -> u8 {
        self.0.ilog2() as u8
    }

    fn has(self, number: u8) -> bool {
        self.0 & (1 << number) != 0
    }

    fn add(&mut self, number: u8) {
        self.0 |= 1 << number;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Flushing {
    flush: Flush,
    is_long: bool,
    is_in_store: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Server {
    Down,
    Idle,
    Flushing(Flushing),
    /// Its disk was found old, so it must rejoin.
    Suspect,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    server: Server,
    /// The highest number that any flush has had.
    used: u8,
    signed: Log,
    log: Log,
    snapshot: Log,
    reading: u8,
    slots: [Option<Flush>; 2],
    /// The one that the next copy goes to.
    slot: usize,
    was_put_back: bool,
    was_completed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin { is_long: bool },
    SyncLog,
    TearSlot,
    SyncStore,
    Sign,
    CutPower,
    Snapshot,
    PutBack,
    OperatorWrites,
    Start,
}

impl SecondStore {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn complete_log(&self, state: &mut State) {
        let Some(Flush { number, previous }) = state.slots[0].max(state.slots[1]) else { return };
        let last = state.log.last();
        if previous == last || (self.has(Flaw::CopyFollowsAnyFlush) && previous > last) {
            state.log.add(number);
            state.was_completed |= state.signed.has(number);
        }
    }

    fn start(&self, state: &mut State) {
        self.complete_log(state);
        let copied = state.slots.map(|slot| slot.map_or(0, |it| it.number));
        let (counted, last) = (state.reading.max(copied[0]).max(copied[1]), state.log.last());
        // The server also doubts a counter that is far behind, which only makes it stricter.
        let is_whole = state.log.has(counted);
        state.server = if is_whole { Server::Idle } else { Server::Suspect };
        state.reading = if is_whole { last } else { state.reading };
        state.slot = usize::from(copied[0] > copied[1] && !self.has(Flaw::OneSlot));
    }
}

impl Model for SecondStore {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (first, server, slots) = (Log(1), Server::Down, [None; 2]);
        let (used, reading, slot, was_put_back, was_completed) = Default::default();
        let (signed, log, snapshot) = (first, first, first);
        vec![State {
            server,
            used,
            signed,
            log,
            snapshot,
            reading,
            slots,
            slot,
            was_put_back,
            was_completed,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Snapshot);
        match state.server {
            Server::Down => steps.extend([Step::PutBack, Step::OperatorWrites, Step::Start]),
            Server::Idle => {
                steps.push(Step::CutPower);
                steps.extend([false, true].map(|is_long| Step::Begin { is_long }));
            }
            Server::Flushing(Flushing { flush, is_long, is_in_store }) => {
                let is_in_log = state.log.has(flush.number);
                let may_count = !is_long || is_in_log || self.has(Flaw::LongFlushIsCountedAtOnce);
                let may_sign = is_in_log && (is_in_store || self.has(Flaw::SignsOnceTheLogHasIt));
                steps.extend([Step::CutPower, Step::SyncLog]);
                steps.extend((!is_in_store && !is_long).then_some(Step::TearSlot));
                steps.extend((!is_in_store && may_count).then_some(Step::SyncStore));
                steps.extend(may_sign.then_some(Step::Sign));
            }
            Server::Suspect => {}
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match (step, state.server) {
            (Step::Begin { is_long }, _) => {
                next.used += 1;
                let flush = Flush { number: next.used, previous: state.log.last() };
                next.server = Server::Flushing(Flushing { flush, is_long, is_in_store: false });
            }
            (Step::SyncLog, Server::Flushing(it)) => next.log.add(it.flush.number),
            (Step::TearSlot, _) => next.slots[state.slot] = None,
            (Step::SyncStore, Server::Flushing(it)) => {
                if it.is_long {
                    next.reading = it.flush.number;
                } else {
                    next.slots[state.slot] = Some(it.flush);
                    next.slot = if self.has(Flaw::OneSlot) { 0 } else { 1 - state.slot };
                }
                next.server = Server::Flushing(Flushing { is_in_store: true, ..it });
            }
            (Step::Sign, Server::Flushing(it)) => {
                next.signed.add(it.flush.number);
                next.server = Server::Idle;
            }
            (Step::SyncLog | Step::SyncStore | Step::Sign, _) => return None,
            (Step::CutPower, _) => next.server = Server::Down,
            (Step::Snapshot, _) => next.snapshot = state.log,
            (Step::PutBack, _) => (next.log, next.was_put_back) = (state.snapshot, true),
            (Step::OperatorWrites, _) => {
                if !self.has(Flaw::OperatorIgnoresTheCopy) {
                    self.complete_log(&mut next);
                }
                next.used += 1;
                next.log.add(next.used);
            }
            (Step::Start, _) => self.start(&mut next),
        }
        (next.used <= FLUSHES_MAX).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WHOLE, |_, state| {
                state.server != Server::Idle || state.signed.0 & !state.log.0 == 0
            }),
            Property::<Self>::always(NO_ALARM, |_, state| {
                state.server != Server::Suspect || state.was_put_back
            }),
            Property::<Self>::sometimes(COMPLETED, |_, state| {
                state.server == Server::Idle && state.was_completed
            }),
        ]
    }
}
