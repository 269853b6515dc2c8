//! Named recorders, the ticks that servers keep for them, and the lease that ends when they fall behind.
//!
//! One region plays, and two recorders read it. Either may crash or stay away. The council's proposer
//! may leave a receipt out or bring an old one, and the agencies may drop the second recorder.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "every tick that the servers have dropped is on a recorder's disk";
pub const EACH_GOES_ON: &str = "a recorder that is within the hold finds its next tick";
pub const BOUNDED: &str = "the servers need keep no more than the hold";
pub const PLAYS_ON: &str = "a recorder that has every tick gets the world a lease";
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
}

#[derive(Debug)]
pub struct Recorders {
    pub flaw: Option<Flaw>,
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
    played: u8,
    leased: u8,
    /// The servers have dropped the ticks up to this one.
    trimmed: u8,
    recorders: [Recorder; 2],
    is_second_dropped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Play,
    Trim,
    Read(usize),
    Sync(usize),
    Sign(usize),
    Crash(usize),
    /// An entry with this receipt of that recorder.
    Enter(usize, u8),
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
        match self.has(Flaw::KeepsOnlyForTheFastest) {
            true => fastest,
            false => fastest.min(slowest.max(state.played.saturating_sub(HOLD))),
        }
    }

    fn lease(&self, state: &State) -> u8 {
        let (slowest, fastest) = state.entered();
        match self.flaw {
            Some(Flaw::LeaseIgnoresRecorders) => TICKS,
            Some(Flaw::SlowestHoldsTheWorld) => slowest + HOLD,
            _ => fastest + HOLD,
        }
    }
}

impl Model for Recorders {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Play, Step::Trim, Step::DropSecond]);
        for (n, recorder) in state.named().iter().enumerate() {
            steps.extend([Step::Read(n), Step::Sync(n), Step::Sign(n), Step::Crash(n)]);
            let is_free = self.has(Flaw::ProposerNeedsNoSignature);
            let most = if is_free { state.played } else { recorder.signed };
            steps.extend((0..=most).map(|tick| Step::Enter(n, tick)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        let recorders = &mut state.recorders;
        match step {
            Step::Play => state.played = (last.played + 1).min(last.leased).min(TICKS),
            Step::Trim => state.trimmed = last.trimmed.max(self.floor(last)),
            // One whose next tick is gone marks a gap.
            Step::Read(n) => {
                recorders[n].written =
                    (recorders[n].written.max(last.trimmed) + 1).min(last.played);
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
                state.leased = last.leased.max(self.lease(&state));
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
            // A lease is not taken back when the recorder that earned it is dropped.
            Property::<Self>::always(BOUNDED, |model, state| {
                state.played <= model.floor(state) + HOLD || state.is_second_dropped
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
