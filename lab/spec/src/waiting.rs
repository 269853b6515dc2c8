//! One copy that waits for its entity, and a sender whose reading of two regions lags and has gaps.
//!
//! The copy's region, its home, has just released the entity to a neighbour, and the sender has read
//! that. The copy takes effect if the entity comes home in time, by an arrival or from a refusal. Blocks
//! tell of releases and entries. They do not tell of refusals, nor of which release an entry answers.
//! No dedup counter helps, since the sender may be any time behind.

use stateright::{Model, Property};

pub const ONCE: &str = "the command takes effect at most once";

pub const SENT_AGAIN: &str = "a second copy takes effect";
pub const TOLD: &str = "the sender learns that the copy which waited took effect";
pub const UNKNOWN: &str = "a gap leaves the outcome unknown";

const HOME: usize = 0;
const NEIGHBOUR: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The copy is taken for ended if the neighbour shows an entry, and then no release or gap.
    NeighbourEndsCopy,
    /// The same, but only if neither region has had any gap.
    UnbrokenNeighbourEndsCopy,
    /// Blocks of its home that were not read are taken to hold no answer.
    GapIsSilence,
}

#[derive(Clone, Copy, Debug)]
pub struct Waiting {
    /// For how many ticks the copy waits, and the world runs.
    pub wait_ticks: usize,
    pub ticks: usize,
    pub has_refusals: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Place {
    In(usize),
    BoundFor(usize),
    /// It has been refused, and this source has yet to hear.
    Returning(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Notice {
    Released,
    Entered { has_applied: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Known {
    Outstanding,
    Ended,
    Applied,
    Unknown,
    SentAgain,
}

/// The last that the sender has read of the entity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Trail {
    #[default]
    LeftHome,
    /// It has left home, and then entered the neighbour, which has had no gap since.
    Away,
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    place: Place,
    /// By tick, and then by region.
    blocks: Vec<[Option<Notice>; 2]>,
    effects: u8,
    /// How many of each region's blocks the sender is past, and whether it has left any out.
    read: [usize; 2],
    has_gap: [bool; 2],
    trail: Trail,
    known: Known,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A tick in which nothing happens, the entity takes its next step, or it is refused.
    Rest,
    Move,
    Refuse,
    Read(usize),
    Skip(usize),
    End,
    SendAgain,
}

impl Waiting {
    fn play(&self, state: &mut State, step: Step) -> Option<()> {
        let mut block = [None; 2];
        state.place = match (step, state.place) {
            (Step::Rest, place) => place,
            (Step::Move, Place::In(region)) => {
                block[region] = Some(Notice::Released);
                Place::BoundFor(1 - region)
            }
            (Step::Move, Place::BoundFor(region) | Place::Returning(region)) => {
                let is_waiting = state.effects == 0 && state.blocks.len() < self.wait_ticks;
                let has_applied = region == HOME && is_waiting;
                state.effects += u8::from(has_applied);
                block[region] = Some(Notice::Entered { has_applied });
                Place::In(region)
            }
            (_, Place::BoundFor(region)) if self.has_refusals => Place::Returning(1 - region),
            _ => return None,
        };
        state.blocks.push(block);
        (state.blocks.len() <= self.ticks).then_some(())
    }

    fn end(&self, state: &State) -> Option<Known> {
        let is_read = |region: usize| state.read[region] >= self.wait_ticks;
        let trusts_neighbour = match self.flaw {
            Some(Flaw::NeighbourEndsCopy) => true,
            Some(Flaw::UnbrokenNeighbourEndsCopy) => state.has_gap == [false; 2],
            _ => false,
        };
        if trusts_neighbour && state.trail == Trail::Away && is_read(NEIGHBOUR) {
            return Some(Known::Ended);
        }
        let is_in_doubt = state.has_gap[HOME] && self.flaw != Some(Flaw::GapIsSilence);
        is_read(HOME).then_some(if is_in_doubt { Known::Unknown } else { Known::Ended })
    }
}

impl Model for Waiting {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (place, known) = (Place::BoundFor(NEIGHBOUR), Known::Outstanding);
        let (blocks, effects, read, has_gap, trail) = Default::default();
        vec![State { place, blocks, effects, read, has_gap, trail, known }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Rest, Step::Move, Step::Refuse]);
        if state.known == Known::Outstanding {
            steps.extend([HOME, NEIGHBOUR].map(Step::Read));
            steps.extend([Step::Skip(HOME), Step::Skip(NEIGHBOUR), Step::End]);
        } else if state.known == Known::Ended && matches!(state.place, Place::In(_)) {
            steps.push(Step::SendAgain);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Rest | Step::Move | Step::Refuse => self.play(&mut state, step)?,
            Step::Read(region) => {
                match state.blocks.get(state.read[region])?[region] {
                    Some(Notice::Entered { has_applied: true }) => state.known = Known::Applied,
                    Some(Notice::Released) if region == HOME => state.trail = Trail::LeftHome,
                    Some(Notice::Entered { .. })
                        if (region, state.trail) == (NEIGHBOUR, Trail::LeftHome) =>
                    {
                        state.trail = Trail::Away
                    }
                    Some(_) => state.trail = Trail::Other,
                    None => {}
                }
                state.read[region] += 1;
            }
            Step::Skip(region) => {
                state.blocks.get(state.read[region])?;
                (state.read[region], state.has_gap[region]) = (state.read[region] + 1, true);
                if (region, state.trail) == (NEIGHBOUR, Trail::Away) {
                    state.trail = Trail::Other;
                }
            }
            Step::End => state.known = self.end(before)?,
            Step::SendAgain => (state.effects, state.known) = (state.effects + 1, Known::SentAgain),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONCE, |_, state| state.effects <= 1),
            Property::<Self>::sometimes(SENT_AGAIN, |_, state| state.known == Known::SentAgain),
            Property::<Self>::sometimes(TOLD, |_, state| state.known == Known::Applied),
            Property::<Self>::sometimes(UNKNOWN, |_, state| state.known == Known::Unknown),
        ]
    }
}
