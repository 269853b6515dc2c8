//! One height of a group of four, whose seat `r` proposes in round `r`.
//!
//! One block consumes a neighbour's batch, which may be certified at any moment, or never. The liar signs
//! everything, so it has no state. Any timeout may run out at any moment. Once in a run, an honest seat may
//! suffer a [`Mishap`].
//!
//! In an edition of format 11 the leader may *bet*: it proposes the batch in round 0 before it is certified.
//! Notices are no part of this model, since all of them may be lies. [`crate::notices`] asks when a bet wins.
//!
//! A height may have begun under format 10, whose seats could take *lone locks* in round 0. Those seats may
//! then follow that format's rules or today's at every step, which covers an upgrade at any moment. Only
//! today's rules, L1 to L3 of `agreement/lone_lock.rs`, count for progress.

mod calm;

use std::ops::Range;

use stateright::{Model, Property};

pub const AGREEMENT: &str = "at most one block has a certificate";
pub const PROVEN: &str = "no block with a certificate consumes a batch that has none";
pub const GOES_ON: &str = "calm rounds would end the height, even if the batch's proof is lost";
pub const CONSUMED: &str = "the block that consumes the batch is certified";
pub const BET_LOST: &str =
    "the leader has bet on a batch that has no certificate, and another block has one";
pub const OUTVOTED: &str = "a block is certified against a lock";

const SEATS: usize = 4;
const ROUNDS_MAX: usize = 3;
const LEADER: usize = 0;
const PREVOTE: usize = 0;
const PRECOMMIT: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Plain,
    Consuming,
    Other,
    NoBlock,
}

#[derive(Clone, Copy, Debug)]
pub struct Height {
    pub rounds: usize,
    pub liar: Option<usize>,
    pub mishap: Option<Mishap>,
    pub began_in_format10: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It loses only what is not synced, which is the leader's proposal.
    Restart,
    /// It comes back doubtful, with any prefix of its log.
    Doubtful,
    Wiped,
    /// It and the last seat lose their disks, and its operator has it vote all the same.
    Trusted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoLock,
    DoubtfulCountsInFull,
    InputsAreNotChecked,
    PolkaDoesNotVouch,
    LoneLockIsDropped,
    LoneLockIsNotProposed,
    LoneLockNeverEnds,
    LoneLockEndsThoughTheLeaderIsHonest,
    DoubtfulPrevoteEndsLoneLock,
    DissentOfAnyRoundsEndsLoneLock,
    DoubtfulLeaderProposes,
    OnePrecommitVouches,
    TwoSeatsDoNotVouch,
    ProposesAfterRestart,
    TrustedLeaderProposes,
    /// A wiped leader allows for the height that was open, and not for one that it had proposed ahead.
    OverlooksProposingAhead,
    BetsInAnOldEdition,
    LaterRoundsBet,
    /// The leader prevotes its bet, and f+1 prevotes stand for a proof.
    TwoPrevotesVouchForABet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seat {
    /// What its disk has, by round and step.
    log: [[Option<Value>; 2]; ROUNDS_MAX],
    /// Whether its precommit of round 0 had no polka.
    is_lone: bool,
    has_proposed: bool,
    is_doubtful: bool,
    is_wiped: bool,
}

impl Seat {
    /// How many steps it has left behind.
    fn place(&self) -> usize {
        self.log.as_flattened().iter().rposition(Option::is_some).map_or(0, |step| step + 1)
    }

    fn lock(&self) -> Option<(usize, Value)> {
        (0..ROUNDS_MAX).rev().find_map(|round| Some((round, self.log[round][PRECOMMIT]?)))
    }

    fn lone_lock(&self) -> Option<Value> {
        self.lock().filter(|(round, _)| *round == 0 && self.is_lone).map(|(_, value)| value)
    }
}

/// The values that a seat has signed in one step, in all its incarnations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Signed(u8);

impl Signed {
    fn add(&mut self, value: Value, is_doubtful: bool) {
        self.0 |= 1 << (value as u8 + 4 * u8::from(is_doubtful));
    }

    fn has_surely(self, value: Value) -> bool {
        self.0 & 1 << value as u8 != 0
    }

    fn has(self, value: Value) -> bool {
        self.0 & 0x11 << value as u8 != 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    seats: [Seat; SEATS],
    /// By round, step and seat.
    votes: [[[Signed; SEATS]; 2]; ROUNDS_MAX],
    proposals: [Signed; ROUNDS_MAX],
    is_batch_certified: bool,
    is_spoilt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    CertifyBatch,
    Propose { seat: usize, value: Value },
    Vote { seat: usize, round: usize, step: usize, value: Value },
    Spoil { seat: usize, steps_kept: usize },
}

impl Height {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn honest(&self) -> impl Iterator<Item = usize> {
        (0..SEATS).filter(|seat| Some(*seat) != self.liar)
    }

    /// The searches with a doubtful disk are the largest, and do with two.
    fn blocks(&self) -> impl Iterator<Item = Value> {
        let count = if self.mishap == Some(Mishap::Doubtful) { 2 } else { 3 };
        [Value::Plain, Value::Consuming, Value::Other].into_iter().take(count)
    }

    fn is_quorum(&self, sure: usize, all: usize) -> bool {
        sure >= 3 || all >= if self.has(Flaw::DoubtfulCountsInFull) { 3 } else { 4 }
    }

    fn has_quorum(&self, state: &State, round: usize, step: usize, value: Value) -> bool {
        let votes = state.votes[round][step];
        let count = |has: fn(Signed, Value) -> bool| {
            (0..SEATS).filter(|seat| Some(*seat) == self.liar || has(votes[*seat], value)).count()
        };
        self.is_quorum(count(Signed::has_surely), count(Signed::has))
    }

    fn is_certified(&self, state: &State, value: Value) -> bool {
        (0..self.rounds).any(|round| self.has_quorum(state, round, PRECOMMIT, value))
    }

    fn last_polka(&self, state: &State, before: usize, value: Value) -> Option<usize> {
        (0..before).rev().find(|round| self.has_quorum(state, *round, PREVOTE, value))
    }

    fn is_proposed(&self, state: &State, round: usize, value: Value) -> bool {
        Some(round) == self.liar || state.proposals[round].has(value)
    }

    /// The liar is one of the two seats that L2 asks for, and that format 10 did.
    fn is_vouched_for(&self, state: &State, round: usize, value: Value) -> bool {
        let has_signed = |seat: usize| state.votes[0].iter().any(|step| step[seat].has(value));
        let has_second = state.proposals[0].has(value) || self.honest().any(has_signed);
        self.last_polka(state, round + 1, value).is_some()
            || (self.began_in_format10 && (has_second || self.has(Flaw::OnePrecommitVouches)))
    }

    fn has_inputs(&self, state: &State, round: usize, value: Value) -> bool {
        value != Value::Consuming
            || state.is_batch_certified
            || self.has(Flaw::InputsAreNotChecked)
            || self.is_vouched_for(state, round, value)
            || (self.has(Flaw::TwoPrevotesVouchForABet) && state.proposals[0].has(value))
    }

    fn may_bet(&self, round: usize) -> bool {
        round == 0 && (!self.began_in_format10 || self.has(Flaw::BetsInAnOldEdition))
    }

    /// L3, or format 10's rule, which went by the prevotes of round 0.
    fn has_lone_lock_ended(&self, state: &State, holder: usize, locked: Value) -> bool {
        let rivals = || self.blocks().filter(move |it| *it != locked);
        let counts = |signed: Signed, value| match self.has(Flaw::DoubtfulPrevoteEndsLoneLock) {
            true => signed.has(value),
            false => signed.has_surely(value),
        };
        let dissents_in = |seat: usize, round: usize| {
            let prevotes = state.votes[round][PREVOTE][seat];
            Some(seat) == self.liar
                || rivals().chain([Value::NoBlock]).any(|it| counts(prevotes, it))
        };
        let all_dissent_in = |rounds: Range<usize>| {
            let mut others = (1..SEATS).filter(|seat| *seat != holder);
            others.all(|seat| rounds.clone().any(|round| dissents_in(seat, round)))
        };
        let first = usize::from(!self.has(Flaw::DissentOfAnyRoundsEndsLoneLock));
        let has_leader_lied = rivals().any(|rival| self.is_proposed(state, 0, rival))
            || self.has(Flaw::LoneLockEndsThoughTheLeaderIsHonest);
        rivals().any(|rival| self.last_polka(state, self.rounds, rival).is_some())
            || (has_leader_lied && (all_dissent_in(0..1) || all_dissent_in(first..self.rounds)))
    }

    fn may_prevote(&self, state: &State, seat: usize, round: usize, value: Value) -> bool {
        let is_free = match (state.seats[seat].lone_lock(), state.seats[seat].lock()) {
            (_, Some((_, locked))) if locked == value => true,
            (Some(locked), _) => {
                self.has(Flaw::LoneLockIsDropped) || self.has_lone_lock_ended(state, seat, locked)
            }
            (None, Some((locked_in, _))) => {
                self.has(Flaw::NoLock) || self.last_polka(state, round, value) >= Some(locked_in)
            }
            (None, None) => true,
        };
        is_free && self.has_inputs(state, round, value)
    }

    fn may_vote(&self, state: &State, seat: usize, place: usize, value: Value) -> bool {
        let (round, step) = (place / 2, place % 2);
        // Any step may be left at any time, so a vote for no block matters only where it ends a lock.
        if value == Value::NoBlock {
            return self.began_in_format10 && place == 0;
        }
        let is_at_once = self.began_in_format10
            && round == 0
            && state.seats[seat].log[0][PREVOTE] == Some(value);
        self.is_proposed(state, round, value)
            && match step {
                PREVOTE => self.may_prevote(state, seat, round, value),
                _ => is_at_once || self.has_quorum(state, round, PREVOTE, value),
            }
    }

    fn may_propose(&self, state: &State, seat: usize) -> bool {
        let it = &state.seats[seat];
        let is_banned = seat == LEADER
            && it.is_doubtful
            && self.began_in_format10
            && !self.has(Flaw::DoubtfulLeaderProposes);
        seat < self.rounds && it.place() <= 2 * seat && !it.has_proposed && !is_banned
    }

    fn spoil(&self, state: &mut State, seat: usize, steps_kept: usize) -> Option<()> {
        let has_begun = state.votes != State::default().votes;
        let is_overlooked = self.has(Flaw::OverlooksProposingAhead) && !has_begun;
        let it = &mut state.seats[seat];
        it.log.as_flattened_mut()[steps_kept..].fill(None);
        it.is_lone &= steps_kept >= 2;
        // Only the proposal of round 0 is sent before it is synced. A leader assumes that it has made one.
        match self.mishap? {
            Mishap::Restart if seat == LEADER => {
                it.has_proposed = !self.has(Flaw::ProposesAfterRestart)
            }
            Mishap::Restart => {}
            Mishap::Doubtful => {
                it.has_proposed &= steps_kept > 2 * seat;
                it.is_doubtful = true;
            }
            Mishap::Wiped => (it.is_wiped, it.has_proposed) = (!is_overlooked, false),
            Mishap::Trusted if seat == SEATS - 1 => return None,
            Mishap::Trusted => {
                it.has_proposed =
                    seat == LEADER && !is_overlooked && !self.has(Flaw::TrustedLeaderProposes);
                state.seats[SEATS - 1] = Seat { is_wiped: true, ..Seat::default() };
            }
        }
        state.is_spoilt = true;
        Some(())
    }
}

impl Model for Height {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((!state.is_batch_certified).then_some(Step::CertifyBatch));
        for seat in self.honest().filter(|seat| !state.seats[*seat].is_wiped) {
            if self.may_propose(state, seat) {
                let values = self
                    .blocks()
                    .filter(|value| self.may_bet(seat) || self.has_inputs(state, seat, *value));
                steps.extend(values.map(|value| Step::Propose { seat, value }));
            }
            let reached = state.seats[seat].place();
            for place in reached..2 * self.rounds {
                let (round, step) = (place / 2, place % 2);
                let values = self.blocks().chain([Value::NoBlock]);
                let values = values.filter(|value| self.may_vote(state, seat, place, *value));
                steps.extend(values.map(|value| Step::Vote { seat, round, step, value }));
            }
            if let Some(mishap) = self.mishap.filter(|_| !state.is_spoilt) {
                let kept = match mishap {
                    Mishap::Restart => reached..=reached,
                    Mishap::Doubtful => 0..=reached,
                    Mishap::Wiped | Mishap::Trusted => 0..=0,
                };
                steps.extend(kept.map(|steps_kept| Step::Spoil { seat, steps_kept }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::CertifyBatch => next.is_batch_certified = true,
            Step::Propose { seat, value } => {
                next.proposals[seat].add(value, false);
                next.seats[seat].has_proposed = true;
            }
            Step::Vote { seat, round, step, value } => {
                let it = &mut next.seats[seat];
                it.log[round][step] = Some(value);
                it.is_lone |= self.began_in_format10
                    && (round, step) == (0, PRECOMMIT)
                    && it.log[0][PREVOTE] == Some(value);
                next.votes[round][step][seat].add(value, it.is_doubtful);
            }
            Step::Spoil { seat, steps_kept } => self.spoil(&mut next, seat, steps_kept)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREEMENT, |model, state| {
                model.blocks().filter(|value| model.is_certified(state, *value)).count() <= 1
            }),
            Property::<Self>::always(PROVEN, |model, state| {
                state.is_batch_certified || !model.is_certified(state, Value::Consuming)
            }),
            Property::<Self>::always(GOES_ON, calm::ends_the_height),
            Property::<Self>::sometimes(CONSUMED, |model, state| {
                model.is_certified(state, Value::Consuming)
            }),
            Property::<Self>::sometimes(BET_LOST, |model, state| {
                state.proposals[LEADER].has(Value::Consuming)
                    && !state.is_batch_certified
                    && model.is_certified(state, Value::Plain)
            }),
            Property::<Self>::sometimes(OUTVOTED, |model, state| {
                let first_locks = state.seats.iter().filter_map(|seat| seat.log[0][PRECOMMIT]);
                first_locks.into_iter().any(|locked| {
                    model.blocks().any(|value| value != locked && model.is_certified(state, value))
                })
            }),
        ]
    }
}
