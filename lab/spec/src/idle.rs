//! Blocks without ticks in a pause, in a group of four with a liar and a lost disk.
//!
//! One step is a whole prevote, and a block with a polka is decided: `rejoin` and `height` check the locks.
//! The liar has cast every vote, proposes what it likes in its rounds, and asks to rejoin as often as it likes,
//! of any mates. Seat 0 has lost a disk on which it had backed two blocks beyond the pause. [`pace`] checks how many
//! blocks the liar gets.

pub mod pace;

use stateright::{Model, Property};

pub const ONE_VOTE: &str = "the lost disk votes at no height at which it may have voted before";
pub const OWNS_UP: &str = "it never rules out a tick that it has backed and forgotten";
pub const FAIR: &str = "its nonce is in one of the first two blocks";
pub const WANTED: &str = "no block is committed that no honest seat has wanted";
pub const ALL_JOIN: &str = "no seat spends a vote in the pause unless all will come to vote";
pub const LEAD_STAYS: &str = "the liar's requests depose nobody";
pub const RESUMES: &str = "no height without ticks begins once all see a tick near";

pub const REJOINED: &str = "the lost disk rejoins in the pause, though the liar led";

const LOST: usize = 0;
const LIAR: u8 = 3;
/// The open height when the disk was lost is 1, and it had prevoted the next ahead.
const FORGOTTEN_HEIGHT: u8 = 2;
/// In ticks beyond the pause, if a block holds one.
const FORGOTTEN_TICKS: u8 = 2;
/// Two for the nonce, one after it, and one that the liar asks of each mate.
const HEIGHTS_MAX: u8 = 3 + 3;

#[derive(Clone, Copy, Debug)]
pub struct Idle {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoBlockAfterTheNonce,
    EveryHeightHasATick,
    TakesAnyBlock,
    ProposerTakesTheLead,
    PrevotesUnasked,
    ActsAlone,
    IgnoresTheClock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Block {
    has_nonce: bool,
    has_liars_request: bool,
    heir: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Disk {
    #[default]
    Asking,
    NonceCommitted,
    /// It votes above this height, and owns up to so many ticks beyond the pause.
    Rejoined(u8, u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seat {
    is_asked_by_liar: bool,
    sees_a_tick: bool,
    wants: bool,
    /// Whether its prevote in this round is for the block.
    prevote: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed: u8,
    leader: u8,
    /// Rounds after the first differ only in their proposers.
    later_proposer: Option<u8>,
    proposal: Option<Block>,
    /// Whether all saw a tick near when this height began.
    has_begun_late: bool,
    seats: [Seat; 3],
    disk: Disk,
    has_liar_led: bool,
    has_unwanted_block: bool,
    has_lead_moved: bool,
    has_delayed_the_resume: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    LiarAsks(usize),
    SeeATick(usize),
    Want(usize),
    Propose(Block),
    Prevote(usize),
    TimeOut(usize),
    Commit,
    NextRound,
}

impl State {
    fn proposer(&self) -> u8 {
        self.later_proposer.unwrap_or(self.leader)
    }

    fn is_rejoined(&self) -> bool {
        matches!(self.disk, Disk::Rejoined(..))
    }

    fn may_vote(&self, seat: usize) -> bool {
        (seat != LOST || self.is_rejoined()) && self.seats[seat].prevote.is_none()
    }

    fn wants(&self) -> usize {
        self.seats.iter().filter(|it| it.wants).count()
    }

    fn count(&self, is_it: impl Fn(bool) -> bool) -> usize {
        self.seats.iter().filter(|it| it.prevote.is_some_and(&is_it)).count()
    }
}

impl Idle {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_reason(&self, state: &State, seat: usize) -> bool {
        let it = &state.seats[seat];
        (!it.sees_a_tick || self.has(Flaw::IgnoresTheClock))
            && (!state.is_rejoined() || it.is_asked_by_liar)
    }

    /// With the liar's word, that of one honest seat makes f+1, and that of two makes 2f+1.
    fn is_agreed(&self, state: &State, seat: usize) -> bool {
        state.seats[seat].wants && (state.wants() >= 2 || self.has(Flaw::ActsAlone))
    }

    fn commit(&self, state: &mut State, block: Block) {
        state.committed += 1;
        state.has_unwanted_block |= state.wants() == 0;
        let may_vote_now = block.has_nonce && self.has(Flaw::NoBlockAfterTheNonce);
        let owned = FORGOTTEN_TICKS - u8::from(self.has(Flaw::EveryHeightHasATick));
        state.disk = match state.disk {
            Disk::Asking if may_vote_now => Disk::Rejoined(state.committed, owned),
            Disk::Asking if block.has_nonce => Disk::NonceCommitted,
            Disk::NonceCommitted => Disk::Rejoined(state.committed, owned),
            same => same,
        };
        for seat in &mut state.seats {
            seat.is_asked_by_liar &= !block.has_liars_request;
            seat.wants = false;
        }
        state.has_liar_led |= state.proposer() == LIAR;
        state.has_lead_moved |= block.heir != state.leader;
        (state.leader, state.later_proposer) = (block.heir, None);
    }

    fn may_propose(&self, state: &State, block: Block) -> bool {
        let proposer = usize::from(state.proposer());
        let Some(seat) = state.seats.get(proposer) else { return true };
        let (has_nonce, has_liars_request) = (!state.is_rejoined(), seat.is_asked_by_liar);
        state.may_vote(proposer)
            && self.is_agreed(state, proposer)
            && block == Block { has_nonce, has_liars_request, heir: state.leader }
    }
}

impl Model for Idle {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        (0..4).map(|leader| State { leader, ..State::default() }).collect()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for step in [Step::LiarAsks, Step::SeeATick, Step::Want, Step::Prevote, Step::TimeOut] {
            steps.extend((0..3).map(step));
        }
        steps.extend((0..16).map(|bits| {
            let (has_nonce, has_liars_request) = (bits & 4 != 0, bits & 8 != 0);
            Step::Propose(Block { has_nonce, has_liars_request, heir: bits & 3 })
        }));
        steps.extend([Step::Commit, Step::NextRound]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::LiarAsks(seat) => next.seats[seat].is_asked_by_liar = true,
            Step::SeeATick(seat) => next.seats[seat].sees_a_tick = true,
            Step::Propose(block) if state.proposal.is_none() && self.may_propose(state, block) => {
                next.proposal = Some(block);
            }
            Step::Prevote(seat) if state.may_vote(seat) => {
                let block = state.proposal?;
                let is_overdue = state.disk == Disk::Asking && state.committed > 0;
                let is_fit = (block.heir == state.leader || self.has(Flaw::ProposerTakesTheLead))
                    && (block.has_nonce || !is_overdue || self.has(Flaw::TakesAnyBlock));
                let is_welcome = self.is_agreed(state, seat) || self.has(Flaw::PrevotesUnasked);
                (is_welcome || state.seats[seat].sees_a_tick).then_some(())?;
                next.seats[seat].prevote = Some(is_welcome && is_fit);
            }
            Step::TimeOut(seat) if state.may_vote(seat) && self.is_agreed(state, seat) => {
                next.seats[seat].prevote = Some(false);
            }
            Step::Want(seat) if self.has_reason(state, seat) || state.wants() > 0 => {
                next.seats[seat].wants = true;
            }
            Step::Commit if state.count(|is_for| is_for) >= 2 => {
                next.has_delayed_the_resume |= state.has_begun_late;
                next.has_begun_late = state.seats.iter().all(|it| it.sees_a_tick);
                self.commit(&mut next, state.proposal?);
            }
            Step::NextRound if state.count(|_| true) >= 2 => {
                next.later_proposer = Some((state.proposer() + 1) % 4);
            }
            _ => return None,
        }
        if matches!(step, Step::Commit | Step::NextRound) {
            next.proposal = None;
            next.seats.iter_mut().for_each(|it| it.prevote = None);
        }
        Some(next)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.committed <= HEIGHTS_MAX + 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_VOTE, |_, state| {
                state.seats[LOST].prevote.is_none() || state.committed >= FORGOTTEN_HEIGHT
            }),
            Property::<Self>::always(
                OWNS_UP,
                |_, state| !matches!(state.disk, Disk::Rejoined(_, ticks) if ticks < FORGOTTEN_TICKS),
            ),
            Property::<Self>::always(FAIR, |_, it| it.disk != Disk::Asking || it.committed < 2),
            Property::<Self>::always(WANTED, |_, state| !state.has_unwanted_block),
            Property::<Self>::always(ALL_JOIN, |_, state| {
                state.wants() >= 2
                    || state.seats.iter().all(|it| it.sees_a_tick || it.prevote.is_none())
            }),
            Property::<Self>::always(LEAD_STAYS, |_, state| !state.has_lead_moved),
            Property::<Self>::always(RESUMES, |_, state| !state.has_delayed_the_resume),
            Property::<Self>::sometimes(REJOINED, |_, it| it.is_rejoined() && it.has_liar_led),
        ]
    }
}
