//! When a successor may claim a seat that it has been promised.
//!
//! Of the three members that stay, one is a liar that has signed everything, and one may lose its disk. The
//! successor's key may be a thief's. [`crate::reseat`] has the change of seat itself.

use stateright::{Model, Property};

pub const REACHED: &str =
    "a claim is enacted only if an honest member with the history has heard its server";
pub const MEANT: &str = "a successor takes only the place of the server that the agencies meant";

pub const CLAIMED: &str = "the successor is seated, though a member has lost its disk";

#[derive(Clone, Copy, Debug)]
pub struct Successor {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    OneWitnessIsEnough,
    EmptyDiskSpeaks,
    PromisesNeverLapse,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    edition: u8,
    /// How often the seat has changed hands.
    holder: u8,
    /// The holder whose place has been promised.
    promise: Option<u8>,
    /// Whether the successor has a link to each honest member.
    is_linked: [bool; 2],
    has_lost_disk: bool,
    /// The words that it holds: their editions, and whether their signers had the history.
    words: [Option<(u8, bool)>; 2],
    is_seated: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Promise,
    /// Another amendment, or a standby, gives the seat to a third server.
    Reseat,
    Link(usize),
    Speak(usize),
    LoseDisk,
    Claim,
}

impl Model for Successor {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::{Claim, Link, LoseDisk, Promise, Reseat, Speak};
        let all = [Promise, Reseat, Link(0), Link(1), Speak(0), Speak(1), LoseDisk, Claim];
        actions.extend(all.into_iter().filter(|_| !state.is_seated));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, has) = (state.clone(), |flaw| self.flaw == Some(flaw));
        match action {
            Action::Promise if state.edition < 4 => {
                (next.edition, next.promise) = (state.edition + 1, Some(state.holder));
            }
            Action::Reseat if state.edition < 4 => {
                (next.edition, next.holder) = (state.edition + 1, state.holder + 1);
                next.promise = state.promise.filter(|_| has(Flaw::PromisesNeverLapse));
            }
            Action::Link(member) => next.is_linked[member] ^= true,
            Action::Speak(member) if state.promise.is_some() && state.is_linked[member] => {
                let has_history = member != 0 || !state.has_lost_disk;
                (has_history || has(Flaw::EmptyDiskSpeaks)).then_some(())?;
                next.words[member] = Some((state.edition, has_history));
            }
            Action::LoseDisk => next.has_lost_disk = true,
            Action::Claim => {
                let words = || state.words.iter().flatten().filter(|it| it.0 == state.edition);
                (words().count() > 0 || has(Flaw::OneWitnessIsEnough)).then_some(())?;
                let faults =
                    [(MEANT, state.promise? != state.holder), (REACHED, words().all(|it| !it.1))];
                next.broken = faults.into_iter().find(|it| it.1).map(|it| it.0);
                next.is_seated = true;
            }
            Action::Promise | Action::Reseat | Action::Speak(_) => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(REACHED, |_, state| state.broken != Some(REACHED)),
            Property::<Self>::always(MEANT, |_, state| state.broken != Some(MEANT)),
            Property::<Self>::sometimes(CLAIMED, |_, state| state.is_seated && state.has_lost_disk),
        ]
    }
}
