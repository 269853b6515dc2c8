//! How many blocks without ticks a liar gets in a pause, and what it can keep out of them.
//!
//! One step is a whole height, whose rounds `idle` checks. The liar leads, and has committed any block that the
//! honest seats accept. It asks any of them to let it rejoin, takes its requests back, and joins in every wish
//! for a block, so one honest seat's is enough. A disk is lost, and its two regions ask one after the other. Then
//! one asks for a second loss. An adoption may come due. The liar asks in one region: another would only add its bursts.

use stateright::{Model, Property};

pub const BOUNDED: &str = "there is a burst of blocks for each reason, and one more for each wait";
pub const FAIR: &str = "a nonce or an adoption that is due is in one of the next two blocks";
pub const PROMPT: &str = "neither an adoption nor a disk's first rejoin has to wait";

pub const REJOINED_LATE: &str = "a disk rejoins again, though the liar had used up every block";

/// Two for a nonce or an adoption, and the one that must follow it.
const BURST: u8 = 3;
const REGIONS: u8 = 2;
const WAITS_MAX: u8 = 3;
/// The bucket is full at first, and is refilled for the liar at each seat, for each region and for the adoption.
const BURSTS_MAX: u8 = 1 + 3 + REGIONS + 1;

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ChargesOnlyStandingRequests,
    RefillsForEveryRequest,
    NeverRefills,
    RefillsOnceForAllRegions,
    TakesBlocksWithoutTheAdoption,
}

/// A nonce or an adoption.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Input {
    #[default]
    None,
    /// So many blocks have left it out.
    Due(u8),
    /// One more block must follow.
    Committed,
}

impl Input {
    fn after(self, is_held: bool) -> Self {
        match self {
            Self::Due(_) if is_held => Self::Committed,
            Self::Due(left_out) => Self::Due(left_out + 1),
            Self::None | Self::Committed => Self::None,
        }
    }

    fn is_overdue(self) -> bool {
        matches!(self, Self::Due(1..))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seat {
    spent: u8,
    is_asked_by_liar: bool,
    has_served_liar: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    seats: [Seat; 3],
    /// It lasts for the height, whatever becomes of its reason.
    is_wanted: bool,
    nonce: Input,
    asks: u8,
    adoption: Input,
    is_amended: bool,
    blocks: u8,
    waits: u8,
    was_lost_with_none_left: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    LiarAsks(usize),
    LiarTakesBack(usize),
    Want(usize),
    DiskAsks,
    Amend,
    Wait,
    Commit { has_nonce: bool, adopts: bool },
}

impl State {
    fn has_honest_reason(&self) -> bool {
        self.nonce != Input::None || self.adoption != Input::None
    }

    fn has_reason(&self, seat: usize) -> bool {
        self.has_honest_reason() || self.seats[seat].is_asked_by_liar
    }

    fn is_spent(&self) -> bool {
        self.seats.iter().all(|it| it.spent == BURST)
    }
}

impl Pace {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn refill(&self, seats: &mut [Seat]) {
        if !self.has(Flaw::NeverRefills) {
            seats.iter_mut().for_each(|it| it.spent = 0);
        }
    }

    fn commit(&self, state: &State, has_nonce: bool, adopts: bool) -> Option<State> {
        let may_lack_adoption = self.has(Flaw::TakesBlocksWithoutTheAdoption);
        let is_fit = (has_nonce || !state.nonce.is_overdue())
            && (adopts || !state.adoption.is_overdue() || may_lack_adoption);
        let mut next = (state.is_wanted && is_fit).then(|| state.clone())?;
        for (index, seat) in next.seats.iter_mut().enumerate() {
            let is_charged =
                state.has_reason(index) || !self.has(Flaw::ChargesOnlyStandingRequests);
            seat.spent = BURST.min(seat.spent + u8::from(is_charged));
        }
        (next.nonce, next.adoption) = (state.nonce.after(has_nonce), state.adoption.after(adopts));
        Some(State { is_wanted: false, blocks: state.blocks + 1, ..next })
    }
}

impl Model for Pace {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for step in [Step::LiarAsks, Step::LiarTakesBack, Step::Want] {
            steps.extend((0..3).map(step));
        }
        steps.extend([Step::DiskAsks, Step::Amend, Step::Wait]);
        steps.extend((0..4).map(|it| Step::Commit { has_nonce: it & 1 != 0, adopts: it & 2 != 0 }));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::LiarAsks(seat) => {
                if !state.seats[seat].has_served_liar || self.has(Flaw::RefillsForEveryRequest) {
                    self.refill(&mut next.seats[seat..=seat]);
                }
                (next.seats[seat].is_asked_by_liar, next.seats[seat].has_served_liar) =
                    (true, true);
            }
            Step::LiarTakesBack(seat) => next.seats[seat].is_asked_by_liar = false,
            Step::Want(seat) if state.has_reason(seat) && state.seats[seat].spent < BURST => {
                next.is_wanted = true;
            }
            Step::DiskAsks if state.nonce == Input::None && state.asks <= REGIONS => {
                (next.nonce, next.asks) = (Input::Due(0), state.asks + 1);
                match state.asks {
                    REGIONS => next.was_lost_with_none_left = state.is_spent(),
                    1.. if self.has(Flaw::RefillsOnceForAllRegions) => {}
                    _ => self.refill(&mut next.seats),
                }
            }
            Step::Amend if !state.is_amended => {
                (next.adoption, next.is_amended) = (Input::Due(0), true);
                self.refill(&mut next.seats);
            }
            Step::Wait if state.waits < WAITS_MAX => {
                next.waits += 1;
                next.seats.iter_mut().for_each(|it| it.spent = it.spent.saturating_sub(1));
            }
            Step::Commit { has_nonce, adopts } => return self.commit(state, has_nonce, adopts),
            _ => return None,
        }
        Some(next)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.blocks <= BURST * BURSTS_MAX + WAITS_MAX + 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(BOUNDED, |_, it| it.blocks <= BURST * BURSTS_MAX + it.waits),
            Property::<Self>::always(FAIR, |_, state| {
                [state.nonce, state.adoption].iter().all(|it| !matches!(it, Input::Due(2..)))
            }),
            Property::<Self>::always(PROMPT, |_, state| {
                let is_first = state.nonce != Input::None && state.asks <= REGIONS;
                !(is_first || state.adoption != Input::None)
                    || state.seats.iter().all(|it| it.spent < BURST)
            }),
            Property::<Self>::sometimes(REJOINED_LATE, |_, state| {
                let has_had_no_refill = !state.is_amended && state.waits == WAITS_MAX;
                state.was_lost_with_none_left && has_had_no_refill && state.nonce == Input::None
            }),
        ]
    }
}
