//! Malachite's driver for one height, in our own types. It decides how a seat votes, and locks on a polka.
//!
//! It knows nothing of what is being agreed on. A region's group and the council each give it a
//! [`Poll`], tell it what they have heard, and sign the votes that it asks for.

use baton_protocol::{Certificate, Hash, Moment, Round, Seat, Vote, VoteKind};
use malachite_driver::{Input, Output};
use malachite_types::{
    self as m, NilOrVal, SignedMessage, Timeout, TimeoutKind, Validity, VoteType,
};

use super::malachite::{Address, DriverVote, Proposal, Seats, Tendermint, ThisHeight, Value};

/// The height that a driver votes at.
pub(crate) trait Poll {
    fn now(&self) -> Moment;
    fn proposer(&self, round: Round) -> Seat;
    fn vote(&self, round: Round, kind: VoteKind, value: Option<Hash>) -> Vote;
    /// The last polka before this round whose value we have, and so can propose again.
    fn last_held_polka(&self, before: Round) -> Option<(Round, Hash)>;
}

pub(crate) struct Driver {
    inner: malachite_driver::Driver<Tendermint>,
    pub round: Round,
    skipping_to: Round,
    pub round_began: Moment,
    /// We are this round's proposer, and the driver waits for a value.
    pub wants_value: bool,
    /// The driver has been told whether this round's proposal is valid.
    pub judged: bool,
    /// The running timeouts, each with the time when it began. We do not store deadlines, because
    /// the step timeout shrinks when a spell of load ends, and running timeouts should shrink too.
    pub timeouts: Vec<(Timeout, Moment)>,
    /// What the driver has asked us to sign, and we have yet to log.
    pub asked: Vec<Vote>,
    /// A trusted disk's precommit, which waits for those of its guides.
    held: Option<Vote>,
}

/// What a trusted disk's guides have done in the step of one of its votes.
pub(crate) struct Guidance {
    /// Every quorum has one of any so many.
    pub needed: usize,
    /// Those that have cast the same vote, and were sure of their disks.
    pub agreeing: usize,
    /// Those that have cast any vote in that step, or gone beyond it.
    pub done: usize,
}

impl Driver {
    /// Enters round 0, as one of so many seats.
    pub fn start(poll: &impl Poll, seat: Seat, seats: usize) -> Self {
        let (seats, address) = (Seats(seats), Address(seat.0));
        let thresholds = Default::default();
        let mut driver = Self {
            inner: malachite_driver::Driver::new(
                Tendermint, ThisHeight, seats, address, thresholds,
            ),
            round: Round(0),
            skipping_to: Round(0),
            round_began: poll.now(),
            wants_value: false,
            judged: false,
            timeouts: Vec::new(),
            asked: Vec::new(),
            held: None,
        };
        driver.enter(poll, Round(0));
        driver
    }

    /// Restores the lock, round and step that these votes of ours show. The driver has no setters, so
    /// we feed it inputs that lead it there. The votes that it asks for on the way are dropped, since
    /// the logged ones stand.
    pub fn retrace(&mut self, poll: &impl Poll, lock: Option<(Hash, &Certificate)>, ours: &[Vote]) {
        if let Some((value, polka)) = lock {
            self.skip_to(poll, polka.round);
            let proposal = poll.vote(polka.round, VoteKind::Proposal { polka: None }, Some(value));
            self.judge(poll, &proposal, true);
            self.show_polka(poll, value, polka);
            let lock =
                self.inner.round_state().locked.as_ref().map(|lock| (lock.value.0, lock.round));
            assert_eq!(lock, Some((value, theirs(polka.round))), "the lock was not restored");
        }
        let round = ours.iter().map(|vote| vote.round).max().unwrap_or_default();
        self.skip_to(poll, round);
        for vote in ours.iter().filter(|vote| vote.round == round) {
            self.wants_value = false;
            match vote.kind {
                VoteKind::Prevote => self.give_up_on_proposal(poll),
                VoteKind::Precommit => self.give_up_on_polka(poll),
                VoteKind::Proposal { .. } | VoteKind::Accusation | VoteKind::Ready => {}
            }
        }
        self.asked.clear();
    }

    /// Lets a trusted disk precommit a value only after its guides have. It could otherwise complete a round
    /// that it had left before it forgot, and rival what a later one certified. If they split, it precommits
    /// nothing, which the round needs in order to end. Call this before taking what is `asked`.
    pub fn follow_guides(&mut self, guidance: impl Fn(&Vote) -> Guidance) {
        self.asked.splice(..0, self.held.take());
        self.asked.retain_mut(|vote| {
            if vote.kind == VoteKind::Precommit && vote.value.is_some() {
                let Guidance { needed, agreeing, done } = guidance(vote);
                if vote.round < self.round || (agreeing < needed && done >= needed) {
                    vote.value = None;
                } else if agreeing < needed {
                    self.held = Some(*vote);
                    return false;
                }
            }
            true
        });
    }

    /// The value that the driver is locked on, and the one that it would propose again.
    pub fn needed_values(&self) -> [Option<Hash>; 2] {
        let state = self.inner.round_state();
        [&state.locked, &state.valid].map(|it| it.as_ref().map(|it| it.value.0))
    }

    pub fn awaits_proposal(&self) -> bool {
        self.inner.step_is_propose()
    }

    pub fn has_precommitted(&self) -> bool {
        self.inner.step_is_precommit()
    }

    /// Prevotes for nothing, unless it has prevoted.
    pub fn give_up_on_proposal(&mut self, poll: &impl Poll) {
        self.wants_value = false;
        self.expire(poll, TimeoutKind::Propose);
    }

    /// Precommits nothing, if it has prevoted and has yet to precommit.
    pub fn give_up_on_polka(&mut self, poll: &impl Poll) {
        self.expire(poll, TimeoutKind::Prevote);
    }

    pub fn propose(&mut self, poll: &impl Poll, value: Hash) {
        self.wants_value = false;
        self.feed(poll, Input::ProposeValue(theirs(self.round), Value(value)));
    }

    /// Proposes a value that had a polka in an earlier round. The driver does so by itself only if
    /// it saw the polka during that round. Tendermint lets any proposer do this, so bypassing the
    /// driver here affects progress and not safety.
    pub fn propose_again(&mut self, poll: &impl Poll, polka: Round, value: Hash) {
        self.wants_value = false;
        let kind = VoteKind::Proposal { polka: Some(polka) };
        self.asked.push(poll.vote(self.round, kind, Some(value)));
    }

    pub fn judge(&mut self, poll: &impl Poll, vote: &Vote, valid: bool) {
        let (VoteKind::Proposal { polka }, Some(value)) = (vote.kind, vote.value) else {
            return;
        };
        let proposal = Proposal {
            round: theirs(vote.round),
            value: Value(value),
            polka: polka.map_or(m::Round::Nil, theirs),
            address: Address(poll.proposer(vote.round).0),
        };
        self.judged = true;
        let proposal = SignedMessage::new(proposal, ());
        self.feed(poll, Input::Proposal(proposal, Validity::from_bool(valid)));
    }

    /// Shows it a prevote or a precommit. It counts those to two thirds of the seats.
    pub fn show_vote(&mut self, poll: &impl Poll, seat: Seat, vote: Vote) {
        let kind = match vote.kind {
            VoteKind::Prevote => VoteType::Prevote,
            VoteKind::Precommit => VoteType::Precommit,
            VoteKind::Proposal { .. } | VoteKind::Accusation | VoteKind::Ready => return,
        };
        let value = vote.value.map_or(NilOrVal::Nil, NilOrVal::Val);
        let vote = DriverVote { kind, round: theirs(vote.round), value, address: Address(seat.0) };
        self.feed(poll, Input::Vote(SignedMessage::new(vote, ())));
    }

    /// Shows it a polka, which it takes without counting.
    pub fn show_polka(&mut self, poll: &impl Poll, value: Hash, polka: &Certificate) {
        let signature = |(seat, _): &(Seat, _)| m::PolkaSignature::new(Address(seat.0), ());
        let polka = m::PolkaCertificate {
            height: ThisHeight,
            round: theirs(polka.round),
            value_id: value,
            polka_signatures: polka.seals.iter().map(signature).collect(),
        };
        self.feed(poll, Input::PolkaCertificate(polka));
    }

    /// Moves to `round` in one step, without entering the rounds between. More than f liars could
    /// name any round, and walking there would starve the server's other groups.
    pub fn skip_to(&mut self, poll: &impl Poll, round: Round) {
        if round > self.round {
            self.skipping_to = round;
            self.expire(poll, TimeoutKind::Precommit);
        }
    }

    /// Ends one of the running timeouts.
    pub fn time_out(&mut self, poll: &impl Poll, index: usize) {
        let (timeout, _) = self.timeouts.swap_remove(index);
        self.feed(poll, Input::TimeoutElapsed(timeout));
    }

    fn expire(&mut self, poll: &impl Poll, kind: TimeoutKind) {
        self.feed(poll, Input::TimeoutElapsed(Timeout::new(theirs(self.round), kind)));
    }

    fn enter(&mut self, poll: &impl Poll, round: Round) {
        (self.round, self.round_began, self.wants_value, self.judged) =
            (round, poll.now(), false, false);
        self.timeouts.clear();
        let proposer = Address(poll.proposer(round).0);
        self.feed(poll, Input::NewRound(ThisHeight, theirs(round), proposer));
    }

    fn feed(&mut self, poll: &impl Poll, input: Input<Tendermint>) {
        for output in self.inner.process(input).expect("only members' votes are admitted") {
            let (round, kind, value) = match output {
                Output::Propose(Proposal { round, value, polka, .. }) => {
                    // The driver repeats the last value whose polka it saw in time. A mate that is
                    // locked on a later one would refuse that for ever.
                    let later = ours(polka).and_then(|_| poll.last_held_polka(self.round));
                    let (polka, value) =
                        later.map_or((ours(polka), value.0), |it| (Some(it.0), it.1));
                    (round, VoteKind::Proposal { polka }, Some(value))
                }
                Output::Vote(DriverVote { kind, round, value, .. }) => {
                    let kind = if kind == VoteType::Prevote {
                        VoteKind::Prevote
                    } else {
                        VoteKind::Precommit
                    };
                    (round, kind, value.map(Some).value_or_default())
                }
                Output::NewRound(_, round) => {
                    self.enter(poll, ours(round).unwrap_or_default().max(self.skipping_to));
                    continue;
                }
                Output::GetValue(..) => {
                    self.wants_value = true;
                    continue;
                }
                Output::ScheduleTimeout(timeout) if timeout.kind != TimeoutKind::Propose => {
                    self.timeouts.push((timeout, poll.now()));
                    continue;
                }
                // Both are handled outside the driver. Its host times the proposer, and a height
                // ends when we hold a certificate, even if this seat did not vote.
                Output::ScheduleTimeout(_) | Output::Decide(..) => continue,
            };
            self.asked.push(poll.vote(ours(round).unwrap_or_default(), kind, value));
        }
    }
}

/// A round as Malachite counts it.
fn theirs(round: Round) -> m::Round {
    m::Round::new(round.0)
}

pub(super) fn ours(round: m::Round) -> Option<Round> {
    round.as_u32().map(Round)
}
