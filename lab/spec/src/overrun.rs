//! Whose word lets the clock leap to a group that is ahead of it.
//!
//! The council has put some ticks off. Three honest servers hear of that at any time, or never, and until then
//! vote as far as their lease allows. Afterwards they go by the new schedule, and by clocks that are fast. The
//! fourth server has voted for every tick, and gives any word or none. [`crate::clock`] has the leap itself.

use stateright::{Model, Property};

pub const EARNED: &str =
    "the clock leaps no further than an honest server had voted before it heard of the change";
pub const LEVEL: &str =
    "the honest servers' words prove every tick that was certified by the old schedule";

pub const LEAPT: &str = "the clock leaps, though one honest server has voted for nothing";

type Tick = u8;

const HONEST: usize = 3;
const LEASED: Tick = 4;

#[derive(Clone, Copy, Debug)]
pub struct Overrun {
    /// How many ticks early the group's clocks make it.
    pub fast: Tick,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    OneWordIsEnough,
    /// A server gives its word whenever it is ahead, whatever the reason.
    WordFollowsVotes,
    /// It names the last tick that it has seen certified.
    WordOmitsVotes,
    WordsOfAQuorum,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    voted: Tick,
    committed: Tick,
    /// How far it had voted when it heard of the change, if it has.
    unaware: Option<Tick>,
    word: Tick,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    servers: [Server; HONEST],
    /// By the new schedule. No time passes, so only a leap moves it.
    due: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Vote(usize),
    Commit(usize),
    Hear(usize),
    Leap(Tick),
}

/// The highest that so many of these have reached.
fn reached_by(count: usize, mut ticks: [Tick; HONEST]) -> Tick {
    ticks.sort();
    if count == 0 { Tick::MAX } else { ticks[HONEST - count] }
}

impl State {
    fn certified(&self) -> Tick {
        reached_by(2, self.servers.map(|it| it.voted))
    }

    fn unaware(&self) -> [Tick; HONEST] {
        self.servers.map(|it| it.unaware.unwrap_or(it.voted))
    }
}

impl Overrun {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn proven(&self, state: &State, liars: usize) -> Tick {
        let needed = match self.flaw {
            Some(Flaw::OneWordIsEnough) => 1,
            Some(Flaw::WordsOfAQuorum) => 3,
            _ => 2,
        };
        reached_by(needed - liars, state.servers.map(|it| it.word))
    }
}

impl Model for Overrun {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..HONEST).flat_map(|it| [Step::Vote(it), Step::Commit(it), Step::Hear(it)]));
        steps
            .extend((state.due + 1..=state.certified().min(self.proven(state, 1))).map(Step::Leap));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Vote(me) => {
                let server = &mut next.servers[me];
                let last = server.unaware.map_or(LEASED, |_| LEASED.min(state.due + self.fast));
                server.voted = Some(server.committed + 1).filter(|it| *it <= last)?;
                if self.has(Flaw::WordFollowsVotes) {
                    server.word = server.voted;
                }
            }
            Step::Commit(me) => {
                let server = &mut next.servers[me];
                server.committed = Some(state.certified()).filter(|it| *it <= server.voted)?;
            }
            Step::Hear(me) => {
                let server = Some(&mut next.servers[me]).filter(|it| it.unaware.is_none())?;
                server.unaware = Some(server.voted);
                server.word =
                    if self.has(Flaw::WordOmitsVotes) { server.committed } else { server.voted };
            }
            Step::Leap(tick) => next.due = tick,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(EARNED, |_, state| {
                state.due <= reached_by(1, state.unaware())
            }),
            Property::<Self>::always(LEVEL, |model, state| {
                state.servers.iter().any(|it| it.unaware.is_none())
                    || model.proven(state, 0) >= reached_by(2, state.unaware())
            }),
            Property::<Self>::sometimes(LEAPT, |_, state| {
                state.due > 1 && state.servers.iter().any(|it| it.voted == 0)
            }),
        ]
    }
}
