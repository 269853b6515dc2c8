//! A distant caller gets its write in, however busy the near ones are.
//!
//! - **W5.** A write that is asked for again gives the tick at which it was first refused. One that is
//!   overtaken a second time gets the entity's *turn*, for twice as long as it has waited, up to a
//!   bound. Until it applies or that time is up, every write that has waited less is refused.
//!
//! All writers write one part of one entity, and begin their next write as soon as they may. Times
//! are counted from the present tick, so the search covers runs of any length.

use stateright::{Model, Property};

pub const NOBODY_STARVES: &str = "every live caller's write applies within the bound";

pub const TAKEN_OVER: &str = "a write that has waited longer takes the turn over";
pub const OUTLIVED: &str = "the turn of a dead caller runs out";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoTurn,
    /// A turn refuses all others, however long they have waited.
    FirstComeFirstServed,
    /// A turn lasts for two ticks, however long its write has waited.
    FixedTurn,
    EndlessTurn,
    BareIgnoresTurn,
    BorderDropsTurn,
}

#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The least and the most ticks from an answer to the arrival of its next request.
    pub round_trip: (u8, u8),
    /// No mark overtakes it, and its gateway asks again for it.
    pub is_bare: bool,
    pub may_die: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Turns {
    pub callers: &'static [Caller],
    pub turn_ticks_max: u8,
    /// The most ticks that a write may wait after its first refusal.
    pub bound: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Request {
    arrives_in: u8,
    /// Another caller has written since this request's `since`.
    is_overtaken: bool,
    /// The ticks since its write was first refused.
    waited: Option<u8>,
}

/// It names no caller, so writes that were first refused in one tick share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Turn {
    waited: u8,
    ends_in: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// A dead caller has none.
    requests: [Option<Request>; 3],
    turn: Option<Turn>,
    shown: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    Cross,
    /// The caller's next request takes so many ticks. With none, the caller has died.
    Judge(usize, Option<u8>),
}

impl Turns {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn tick(&self, state: &mut State) -> Option<()> {
        for request in state.requests.iter_mut().flatten() {
            request.arrives_in = request.arrives_in.checked_sub(1)?;
            request.waited = request.waited.map(|it| it + 1);
        }
        if let Some(Turn { waited, ends_in }) = state.turn {
            let ends_in = ends_in.checked_sub(u8::from(!self.has(Flaw::EndlessTurn)));
            state.turn = ends_in.map(|ends_in| Turn { waited: waited + 1, ends_in });
            let is_dead = state.requests.iter().flatten().all(|it| it.waited != Some(waited + 1));
            state.shown = (state.turn.is_none() && is_dead).then_some(OUTLIVED);
        }
        Some(())
    }

    /// Gives how long the caller's next request will have waited.
    fn judge(&self, state: &mut State, caller: usize, request: Request) -> Option<u8> {
        let is_bare = self.callers[caller].is_bare;
        let is_kept_out = state.turn.is_some_and(|turn| match self.flaw {
            Some(Flaw::BareIgnoresTurn) if is_bare => false,
            Some(Flaw::FirstComeFirstServed) => request.waited != Some(turn.waited),
            _ => request.waited < Some(turn.waited),
        });
        if !is_kept_out && (is_bare || !request.is_overtaken) {
            state.requests.iter_mut().flatten().for_each(|it| it.is_overtaken = true);
            state.turn = None;
            return None;
        }
        if let Some(waited) = request.waited.filter(|_| !is_kept_out && !self.has(Flaw::NoTurn)) {
            state.shown = state.turn.filter(|it| it.waited < waited).map(|_| TAKEN_OVER);
            let ends_in = if self.has(Flaw::FixedTurn) { 2 } else { 2 * waited };
            state.turn = Some(Turn { waited, ends_in: ends_in.min(self.turn_ticks_max) });
        }
        request.waited.or(Some(0))
    }
}

impl Model for Turns {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let requests = std::array::from_fn(|it| self.callers.get(it).map(|_| Request::default()));
        vec![State { requests, turn: None, shown: None }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::Cross]);
        for (caller, Caller { round_trip: (least, most), may_die, .. }) in
            self.callers.iter().enumerate()
        {
            if state.requests[caller].is_some_and(|it| it.arrives_in == 0) {
                steps.extend((*least..=*most).map(|ticks| Step::Judge(caller, Some(ticks))));
                steps.extend(may_die.then_some(Step::Judge(caller, None)));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = State { shown: None, ..*before };
        match step {
            Step::Tick => self.tick(&mut state)?,
            Step::Cross => state.turn = state.turn.filter(|_| !self.has(Flaw::BorderDropsTurn)),
            Step::Judge(caller, ticks) => {
                let waited = self.judge(&mut state, caller, before.requests[caller]?);
                state.requests[caller] =
                    ticks.map(|arrives_in| Request { arrives_in, is_overtaken: false, waited });
            }
        }
        Some(state)
    }

    /// A search of a flaw ends there.
    fn within_boundary(&self, state: &State) -> bool {
        state.requests.iter().flatten().all(|it| it.waited <= Some(self.bound + 1))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOBODY_STARVES, |model, state| {
                state.requests.iter().flatten().all(|it| it.waited <= Some(model.bound))
            }),
            Property::<Self>::sometimes(TAKEN_OVER, |_, state| state.shown == Some(TAKEN_OVER)),
            Property::<Self>::sometimes(OUTLIVED, |_, state| state.shown == Some(OUTLIVED)),
        ]
    }
}
