//! Which rounds of the council may carry business that each seat judges by what it has heard itself.
//!
//! A handover stands for all such business. The faulty seats are silent, so an entry needs every other seat's
//! vote. A newcomer that lies tells each seat what it likes before each round, and so can have the handover
//! proposed and refused. On slow links the first rounds of every height fail, whatever is proposed.

use stateright::{Model, Property};

pub const DECIDES: &str = "a height ends within two rounds for each faulty seat and two more";
pub const HANDS_OVER: &str = "an honest newcomer is seated within a lap of heights";

pub const REFUSED: &str = "a handover is refused, and an entry is made all the same";

#[derive(Clone, Copy, Debug)]
pub struct Agendas {
    pub seats: u8,
    /// How many rounds of each height are too short.
    pub short_rounds: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    EveryRoundIsFull,
    OnlyFirstRoundIsFull,
    /// The same rounds are full at every height.
    EvenRoundsAreFull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// A bit for each seat.
    faulty: u16,
    newcomer_lies: bool,
    first_height: u8,
    height: u8,
    round: u8,
    was_refused: bool,
    has_handed_over: bool,
}

/// One round, with what the newcomer has told its proposer, and whether it has told every other seat so too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    proposer_heard_ready: bool,
    all_heard_ready: bool,
}

impl Agendas {
    fn faults(&self) -> u8 {
        (self.seats - 1) / 3
    }

    fn is_full(&self, State { height, round, .. }: State) -> bool {
        match self.flaw {
            None => round == 0 || (height + round).is_multiple_of(2),
            Some(Flaw::EveryRoundIsFull) => true,
            Some(Flaw::OnlyFirstRoundIsFull) => round == 0,
            Some(Flaw::EvenRoundsAreFull) => round.is_multiple_of(2),
        }
    }

    fn decides(&self, state: &State) -> bool {
        state.round <= self.short_rounds.max(1) + 2 * self.faults() + 1
    }

    fn is_in_first_lap(&self, state: &State) -> bool {
        state.height - state.first_height <= self.seats
    }
}

impl Model for Agendas {
    type State = State;
    type Action = Round;

    fn init_states(&self) -> Vec<State> {
        let sets = (0..1_u16 << self.seats).filter(|it| it.count_ones() <= self.faults().into());
        let begin = |(faulty, height)| {
            [false, true].map(|newcomer_lies| State {
                faulty,
                newcomer_lies,
                first_height: height,
                height,
                round: 0,
                was_refused: false,
                has_handed_over: false,
            })
        };
        sets.flat_map(|it| (0..2 * self.seats).map(move |at| (it, at))).flat_map(begin).collect()
    }

    fn actions(&self, state: &State, rounds: &mut Vec<Round>) {
        let words = [(true, true), (true, false), (false, false)];
        let told = words.into_iter().take(if state.newcomer_lies { 3 } else { 1 });
        if !state.has_handed_over && self.decides(state) && self.is_in_first_lap(state) {
            rounds.extend(told.map(|(proposer_heard_ready, all_heard_ready)| Round {
                proposer_heard_ready,
                all_heard_ready,
            }));
        }
    }

    fn next_state(&self, &state: &State, words: Round) -> Option<State> {
        let State { faulty, height, round, .. } = state;
        let is_proposed = faulty >> ((height + round) % self.seats) & 1 == 0;
        let has_handover = self.is_full(state) && words.proposer_heard_ready;
        Some(if !is_proposed || round < self.short_rounds {
            State { round: round + 1, ..state }
        } else if has_handover && !words.all_heard_ready {
            State { round: round + 1, was_refused: true, ..state }
        } else {
            State { height: height + 1, round: 0, has_handed_over: has_handover, ..state }
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DECIDES, Self::decides),
            Property::<Self>::always(HANDS_OVER, |model, state| {
                state.newcomer_lies || state.has_handed_over || model.is_in_first_lap(state)
            }),
            Property::<Self>::sometimes(REFUSED, |_, state| state.was_refused && state.round == 0),
        ]
    }
}
