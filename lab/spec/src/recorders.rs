//! Named recorders, the ticks that servers keep for them, and the lease that ends when they fall behind.
//!
//! One region plays, and two recorders read it. Either may crash or stay away. The council's proposer
//! may leave a receipt out or bring an old one, and the agencies may drop the second recorder.
//! The region may fall behind the clock for good, and the first recorder may call it halted, truly or not.
//! A lying proposer brings an old header of the region, and an honest one the newest.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "every tick that the servers have dropped is on a recorder's disk";
pub const EACH_GOES_ON: &str = "a recorder that is within the hold finds its next tick";
pub const BOUNDED: &str = "the servers need keep no more than the hold";
pub const PLAYS_ON: &str = "a recorder that has every tick gets the world a lease";
pub const STAYS_HELD: &str = "only a recorder's progress lifts a hold";
pub const HALT_HOLDS_NOTHING: &str = "a region that has no more to give does not hold the clock";
pub const OUTRUNS_THE_HALTED: &str = "the clock has gone beyond the hold of a halted region";
pub const HELD_THOUGH_EXCUSED: &str = "the world is held for a region that is called halted";
pub const HELD: &str = "the world is held";
pub const OUTRUNS_THE_DEAD: &str = "the world has gone beyond the hold of a dead recorder";

const TICKS: u8 = 5;
const HOLD: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    SignsBeforeItSyncs,
    ProposerNeedsNoSignature,
    KeepsOnlyForTheFastest,
    LeaseIgnoresRecorders,
    SlowestHoldsTheWorld,
    OldReceiptReplacesNew,
    /// R1208.
    HaltIsTakenOnTrust,
    OldHeaderReplacesNew,
    HeaderNeedsNoCertificate,
    /// R1201.
    NoHaltIsExcused,
    /// R1202.
    KeepsByTheClock,
    /// R1200.
    CatchUpPassesHold,
}

#[derive(Debug)]
pub struct Recorders {
    pub flaw: Option<Flaw>,
    /// Whether the search has halts and catch-ups, in place of the recorders' crashes. Both at once take
    /// twelve million states.
    pub has_halts: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Recorder {
    written: u8,
    synced: u8,
    /// The furthest receipt that it has signed. Any earlier one may be shown too.
    signed: u8,
    /// What the council's entry says of it.
    entered: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The tick that the clock has reached.
    due: u8,
    played: u8,
    leased: u8,
    /// The servers have dropped the ticks up to this one.
    trimmed: u8,
    recorders: [Recorder; 2],
    is_second_dropped: bool,
    /// The clock's tick when the first recorder last called the region halted.
    excused: u8,
    /// What the entry knows the region to have played.
    proven: u8,
    /// Whether an honest proposer has seen the region a hold beyond what any recorder has now signed for.
    is_overdue: bool,
    has_caught_up: bool,
    was_hold_lifted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    CatchUp,
    Play,
    Trim,
    Read(usize),
    Sync(usize),
    Sign(usize),
    Crash(usize),
    /// An entry with this receipt of that recorder.
    Enter(usize, u8),
    /// An entry in which the first recorder calls the region halted.
    Excuse,
    /// An entry with the region's header of this tick.
    Prove(u8),
    DropSecond,
}

impl State {
    fn named(&self) -> &[Recorder] {
        &self.recorders[..2 - usize::from(self.is_second_dropped)]
    }

    /// The least and the most that the entry says of a named recorder.
    fn entered(&self) -> (u8, u8) {
        let ticks = self.named().iter().map(|it| it.entered);
        ticks.fold((u8::MAX, 0), |(least, most), it| (least.min(it), most.max(it)))
    }
}

impl Recorders {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The last tick that servers may drop.
    fn floor(&self, state: &State) -> u8 {
        let (slowest, fastest) = state.entered();
        let newest = if self.has(Flaw::KeepsByTheClock) { state.due } else { state.played };
        match self.has(Flaw::KeepsOnlyForTheFastest) {
            true => fastest,
            false => fastest.min(slowest.max(newest.saturating_sub(HOLD))),
        }
    }

    fn lease(&self, state: &State) -> u8 {
        let (slowest, fastest) = state.entered();
        match self.flaw {
            Some(Flaw::LeaseIgnoresRecorders) => TICKS,
            Some(Flaw::SlowestHoldsTheWorld) => slowest + HOLD,
            Some(Flaw::NoHaltIsExcused) => fastest + HOLD,
            Some(Flaw::HaltIsTakenOnTrust) => fastest.max(state.excused) + HOLD,
            _ => {
                let lacking = state.proven.saturating_sub(state.recorders[0].entered);
                fastest.max(state.excused.min(state.due.saturating_sub(lacking))) + HOLD
            }
        }
    }

    fn is_held(&self, state: &State) -> bool {
        self.lease(state).max(state.leased) <= state.due
    }

    /// What every entry does, once it has taken in its agenda.
    fn renew(&self, last: &State, state: &mut State) {
        state.is_overdue &= state.entered().1 <= last.entered().1;
        state.leased = last.leased.max(self.lease(state));
        state.was_hold_lifted |= state.is_overdue && state.leased > last.leased.max(state.due);
    }
}

impl Model for Recorders {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::Play, Step::Trim, Step::DropSecond]);
        if self.has_halts {
            steps.extend([Step::CatchUp, Step::Excuse]);
            let is_free = self.has(Flaw::HeaderNeedsNoCertificate);
            steps.extend((0..=if is_free { state.due } else { state.played }).map(Step::Prove));
        }
        for (n, recorder) in state.named().iter().enumerate() {
            steps.push(Step::Read(n));
            if !self.has_halts {
                steps.extend([Step::Sync(n), Step::Sign(n), Step::Crash(n)]);
            }
            let is_free = self.has(Flaw::ProposerNeedsNoSignature);
            let most = if is_free { state.played } else { recorder.signed };
            steps.extend((0..=most).map(|tick| Step::Enter(n, tick)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        let recorders = &mut state.recorders;
        match step {
            Step::Tick => state.due = (last.due + 1).min(last.leased).min(TICKS),
            Step::CatchUp if self.is_held(last) && !self.has(Flaw::CatchUpPassesHold) => {
                return None;
            }
            Step::CatchUp => {
                (state.due, state.leased) = (TICKS, last.leased.max(TICKS));
                state.has_caught_up = true;
                state.was_hold_lifted |= self.is_held(last) && state.leased > last.leased;
            }
            Step::Play => state.played = (last.played + 1).min(last.due),
            Step::Trim => state.trimmed = last.trimmed.max(self.floor(last)),
            // One whose next tick is gone marks a gap.
            Step::Read(n) => {
                recorders[n].written =
                    (recorders[n].written.max(last.trimmed) + 1).min(last.played);
                if self.has_halts {
                    recorders[n].synced = recorders[n].written;
                    recorders[n].signed = recorders[n].written;
                }
            }
            Step::Sync(n) => recorders[n].synced = recorders[n].written,
            Step::Sign(n) if self.has(Flaw::SignsBeforeItSyncs) => {
                recorders[n].signed = recorders[n].signed.max(recorders[n].written);
            }
            Step::Sign(n) => recorders[n].signed = recorders[n].synced,
            Step::Crash(n) => recorders[n].written = recorders[n].synced,
            Step::Enter(n, tick) => {
                let least =
                    if self.has(Flaw::OldReceiptReplacesNew) { 0 } else { recorders[n].entered };
                recorders[n].entered = tick.max(least);
                self.renew(last, &mut state);
            }
            Step::Excuse => {
                state.excused = last.due;
                self.renew(last, &mut state);
            }
            Step::Prove(tick) => {
                let least = if self.has(Flaw::OldHeaderReplacesNew) { 0 } else { last.proven };
                state.proven = tick.max(least);
                state.is_overdue |= tick == last.played && tick >= last.entered().1 + HOLD;
                self.renew(last, &mut state);
            }
            Step::DropSecond => state.is_second_dropped = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_LOST, |_, state| {
                state.recorders.iter().any(|it| it.synced >= state.trimmed)
            }),
            Property::<Self>::always(EACH_GOES_ON, |_, state| {
                let goes_on = |it: &Recorder| it.synced >= state.trimmed;
                state.named().iter().all(|it| goes_on(it) || it.synced + HOLD < state.played)
            }),
            // A lease is not taken back, whether a dropped recorder, a catch-up or a halt earned it.
            Property::<Self>::always(BOUNDED, |model, state| {
                let is_owed = state.is_second_dropped || state.has_caught_up || state.excused > 0;
                state.played <= model.floor(state) + HOLD || is_owed
            }),
            Property::<Self>::always(STAYS_HELD, |_, state| !state.was_hold_lifted),
            Property::<Self>::always(HALT_HOLDS_NOTHING, |model, state| {
                let has_all = state.recorders[0].entered == state.played;
                let is_excused = model.has_halts && state.excused == state.due;
                !has_all || !is_excused || model.lease(state) >= state.due + HOLD
            }),
            Property::<Self>::sometimes(OUTRUNS_THE_HALTED, |_, state| {
                state.due == TICKS && state.played == 0 && !state.has_caught_up
            }),
            Property::<Self>::sometimes(HELD_THOUGH_EXCUSED, |model, state| {
                model.is_held(state) && state.excused == state.due && state.due < TICKS
            }),
            Property::<Self>::always(PLAYS_ON, |model, state| {
                state.entered().1 < state.played || model.lease(state) > state.played
            }),
            Property::<Self>::sometimes(HELD, |model, state| model.lease(state) == state.played),
            Property::<Self>::sometimes(OUTRUNS_THE_DEAD, |_, state| {
                state.played == TICKS && state.named().iter().any(|it| it.written == 0)
            }),
        ]
    }
}
