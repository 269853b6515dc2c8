//! A server that was started on an empty disk, which its operator then initialises.
//!
//! That is allowed if the council has let the disk rejoin, and its newest entry has leased no tick. The
//! entry is then no older than the disk, so no earlier disk can have voted in a region. A liar may show
//! the server any true entry, however old.

use stateright::{Model, Property};

pub const NO_VOTE_FORGOTTEN: &str =
    "a disk that may vote in a region has all of its server's votes";
pub const MENDED: &str = "a disk that was initialised late votes";

const ENTRIES_MAX: u8 = 4;

#[derive(Clone, Copy, Debug)]
pub struct LateInit {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The disk need not have rejoined the council.
    NoNonce,
    /// It is enough that the disk has no block.
    AnyEntry,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// Only later entries can list its nonce.
    made_after: u8,
    entry: u8,
    has_rejoined_council: bool,
    is_initialised: bool,
    has_voted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    entries: u8,
    /// The first entry that has leased a tick.
    first_lease: Option<u8>,
    disk: Disk,
    has_lost_vote: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    MakeEntry { leases: bool },
    Take(u8),
    Init,
    Vote,
    Wipe,
}

impl LateInit {
    fn may_init(&self, State { first_lease, disk, .. }: &State) -> bool {
        (disk.has_rejoined_council || self.flaw == Some(Flaw::NoNonce))
            && (first_lease.is_none_or(|it| it > disk.entry) || self.flaw == Some(Flaw::AnyEntry))
    }
}

impl Model for LateInit {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.entries < ENTRIES_MAX {
            steps.extend([false, true].map(|leases| Step::MakeEntry { leases }));
        }
        steps.extend((state.disk.entry + 1..=state.entries).map(Step::Take));
        steps.extend(self.may_init(state).then_some(Step::Init));
        let may_vote = state.disk.is_initialised && state.first_lease.is_some();
        steps.extend(may_vote.then_some(Step::Vote));
        steps.push(Step::Wipe);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::MakeEntry { leases } => {
                next.entries += 1;
                next.first_lease = state.first_lease.or(leases.then_some(next.entries));
            }
            Step::Take(entry) => {
                next.disk.entry = entry;
                next.disk.has_rejoined_council |= entry > state.disk.made_after;
            }
            Step::Init => next.disk.is_initialised = true,
            Step::Vote => next.disk.has_voted = true,
            Step::Wipe => {
                next.has_lost_vote |= state.disk.has_voted;
                next.disk = Disk { made_after: state.entries, ..Disk::default() };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_VOTE_FORGOTTEN, |_, state| {
                !(state.disk.is_initialised && state.has_lost_vote)
            }),
            Property::<Self>::sometimes(MENDED, |_, state| state.disk.has_voted),
        ]
    }
}
