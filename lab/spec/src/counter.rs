//! A server's counter, and the two data folders that it may be started on.
//!
//! Each flush holds a vote. One folder is at the usual path, and may be put back from a snapshot, or
//! renamed. The other is a copy of it, here or on another machine. The operator may call the first whole
//! at any time, even falsely. But it is renamed before the copy runs, since a folder that stays at its path
//! keeps its counter, which is the stated limit.

use stateright::{Model, Property};

pub const WHOLE: &str = "the counter never vouches for a folder that lacks a vote";
pub const VOUCHED: &str = "the counter vouches for a folder that an operator has written to";

const TIME_MAX: u8 = 8;

#[derive(Clone, Copy, Debug)]
pub struct Counter {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// An operator's flush takes the next number, and not the clock's.
    OperatorCountsOn,
    FollowsRename,
    /// The same, unless another folder on this machine has counted further.
    FollowsRenameUnlessOvertaken,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    /// The numbers of its flushes, as bits.
    flushes: u16,
    previous: u8,
    last: u8,
    votes: u8,
}

impl Log {
    fn flush(&mut self, number: u8) {
        (self.previous, self.last) = (self.last, number);
        self.flushes |= 1 << number;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    time: u8,
    votes: u8,
    log: Log,
    snapshot: Log,
    counter: u8,
    is_renamed: bool,
    /// What the copy has counted on this machine.
    copys_counter: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Vote,
    /// The first flush of a run is numbered by the clock.
    RestartAndVote,
    Snapshot,
    RollBack,
    SayWhole,
    Rename,
    CopyVotesHere,
    CopyVotesElsewhere,
}

impl Counter {
    fn vouches(&self, state: &State) -> bool {
        let State { log, counter, .. } = *state;
        let is_found = match self.flaw {
            Some(Flaw::FollowsRename) => true,
            Some(Flaw::FollowsRenameUnlessOvertaken) => state.copys_counter <= counter,
            _ => !state.is_renamed,
        };
        is_found && counter >= log.previous && (log.flushes | 1) & (1 << counter) != 0
    }
}

impl Model for Counter {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Snapshot, Step::RollBack, Step::SayWhole, Step::Rename]);
        if state.is_renamed {
            steps.extend([Step::CopyVotesHere, Step::CopyVotesElsewhere]);
        } else if self.vouches(state) {
            steps.extend([Step::Vote, Step::RestartAndVote]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = State { time: state.time + 1, ..state.clone() };
        let number = |counts_on| if counts_on { state.log.last + 1 } else { state.time + 1 };
        match step {
            Step::Vote | Step::RestartAndVote => {
                next.log.flush(number(step == Step::Vote));
                next.votes += 1;
                (next.log.votes, next.counter) = (next.votes, next.log.last);
            }
            Step::Snapshot => next.snapshot = state.log,
            Step::RollBack => next.log = state.snapshot,
            Step::SayWhole => next.log.flush(number(self.flaw == Some(Flaw::OperatorCountsOn))),
            Step::Rename => next.is_renamed = true,
            Step::CopyVotesHere => (next.votes, next.copys_counter) = (state.votes + 1, next.time),
            Step::CopyVotesElsewhere => next.votes += 1,
        }
        (next.time <= TIME_MAX).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WHOLE, |model, state| {
                !model.vouches(state) || state.log.votes == state.votes
            }),
            Property::<Self>::sometimes(VOUCHED, |model, state| {
                model.vouches(state) && state.votes > 0 && state.counter < state.log.last
            }),
        ]
    }
}
