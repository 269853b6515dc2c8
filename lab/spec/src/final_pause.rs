//! When a director may call a pause final, in a group of four.
//!
//! The liar signs every block, keeps every signature, and says that it has backed nothing. So it has no
//! state, and it can level the clock once two honest replicas have ever backed a block beyond the pause.

use stateright::{Model, Property};

pub const STAYS: &str = "a pause that is called final cannot be moved";
pub const FINAL_AFTER_RESTARTS: &str =
    "a pause is called final by replicas that have all restarted";

#[derive(Clone, Copy, Debug)]
pub struct FinalPause {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    HalfAreEnough,
    AnswersBeforeThePauseIsOnDisk,
    TellsOnlyOfTheOpenHeight,
    TrustsItsLogAfterARestart,
    RestsThoughItHasBacked,
    RestsThoughItHasForgotten,
}

/// What a replica knows of its own votes beyond the pause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Memory {
    #[default]
    Clear,
    Backed,
    Forgotten,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Pause {
    #[default]
    Unheard,
    Heard,
    OnDisk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    pause: Pause,
    memory: Memory,
    /// Whether its log ends with a rest. Its next vote is then logged before it is signed.
    rests: bool,
    has_backed: bool,
    has_restarted: bool,
    /// Set once it has told the director that it is clear, to whether it had restarted by then.
    answered: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State([Replica; 3]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Back,
    EndHeight,
    Hear,
    Sync,
    Rest,
    Restart,
    Answer,
}

impl FinalPause {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_rest(&self, memory: Memory) -> bool {
        match memory {
            Memory::Clear => true,
            Memory::Backed => self.has(Flaw::RestsThoughItHasBacked),
            Memory::Forgotten => self.has(Flaw::RestsThoughItHasForgotten),
        }
    }

    fn after(&self, mut it: Replica, step: Step) -> Option<Replica> {
        let holds = it.pause == Pause::OnDisk
            || (it.pause == Pause::Heard && self.has(Flaw::AnswersBeforeThePauseIsOnDisk));
        match step {
            Step::Back if it.pause == Pause::Unheard => {
                (it.has_backed, it.memory, it.rests) = (true, Memory::Backed, false);
            }
            Step::EndHeight if self.has(Flaw::TellsOnlyOfTheOpenHeight) => {
                it.memory = Memory::Clear
            }
            Step::Hear if it.pause == Pause::Unheard => it.pause = Pause::Heard,
            Step::Sync if it.pause == Pause::Heard => it.pause = Pause::OnDisk,
            Step::Rest if it.pause != Pause::Unheard && self.may_rest(it.memory) => it.rests = true,
            Step::Restart => {
                let is_clear = it.rests || self.has(Flaw::TrustsItsLogAfterARestart);
                it.memory = if is_clear { Memory::Clear } else { Memory::Forgotten };
                it.pause = if it.pause == Pause::OnDisk { it.pause } else { Pause::Unheard };
                it.has_restarted = true;
            }
            Step::Answer if holds && it.memory == Memory::Clear => {
                it.answered = Some(it.has_restarted);
            }
            _ => return None,
        }
        Some(it)
    }
}

impl Model for FinalPause {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Self::Action>) {
        use Step::{Answer, Back, EndHeight, Hear, Rest, Restart, Sync};
        for step in [Back, EndHeight, Hear, Sync, Rest, Restart, Answer] {
            steps.extend((0..3).map(|replica| (replica, step)));
        }
    }

    fn next_state(&self, state: &State, (replica, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        next.0[replica] = self.after(state.0[replica], step)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(STAYS, |model, State(replicas)| {
                let needed = if model.has(Flaw::HalfAreEnough) { 1 } else { 2 };
                replicas.iter().filter(|it| it.answered.is_some()).count() < needed
                    || replicas.iter().filter(|it| it.has_backed).count() < 2
            }),
            Property::<Self>::sometimes(FINAL_AFTER_RESTARTS, |_, State(replicas)| {
                replicas.iter().all(|it| it.answered == Some(true))
            }),
        ]
    }
}
