//! Malachite's driver for one height. It alone decides how this replica votes and locks.
//! `docs/tendermint.md` lists the ways in which its host departs from Tendermint.

use baton_protocol::*;
use malachite_driver::{Driver, Input, Output};
use malachite_types::{
    self as m, NilOrVal, SignedMessage, Timeout, TimeoutKind, Validity, VoteType,
};

use super::{Ballot, Pledges, malachite::*};
use crate::{
    effect::{Effect, Path, Record},
    tuning::FIRST_PATIENT_ROUND,
    turn::Turn,
};

pub(crate) struct Voter {
    driver: Driver<Tendermint>,
    pub round: Round,
    skipping_to: Round,
    pub round_began: Moment,
    /// We are this round's proposer, and the driver waits for a block.
    pub wants_block: bool,
    /// The driver has been told whether this round's proposal is valid.
    pub judged: bool,
    /// Each with when it began. Its length follows the allowance, which falls after a hiccup.
    timeouts: Vec<(Timeout, Moment)>,
    /// How many of the ballot's claims and polkas the driver has seen.
    seen: (usize, usize),
    /// What the driver has asked us to sign, and we have yet to pledge.
    asked: Vec<Claim>,
}

impl Voter {
    /// Starts the height, or takes it up where the pledges show that we left it.
    pub fn start(turn: &mut Turn, ballot: &Ballot, pledges: &Pledges) -> Self {
        let (seats, address) = (Seats(turn.me.world.group_size()), Address(turn.me.seat.0));
        let mut voter = Self {
            driver: Driver::new(Tendermint, ThisHeight, seats, address, Default::default()),
            round: Round(0),
            skipping_to: Round(0),
            round_began: turn.now,
            wants_block: false,
            judged: false,
            timeouts: Vec::new(),
            seen: (0, 0),
            asked: Vec::new(),
        };
        voter.enter(turn, ballot, Round(0));
        if pledges.height == ballot.height {
            voter.retrace(turn, ballot, pledges);
        }
        voter
    }

    /// The driver has no setters, so it is walked to our old lock, round and step. What it asks to
    /// sign on the way is dropped: the votes that count are the pledged ones, which are sent again.
    fn retrace(&mut self, turn: &mut Turn, ballot: &Ballot, pledges: &Pledges) {
        if let Some((block, polka)) = &pledges.lock {
            let value = block.header.hash();
            self.skip_to(turn, ballot, polka.round);
            let proposal =
                ballot.claim(polka.round, ClaimKind::Proposal { polka: None }, Some(value));
            self.judge(turn, ballot, &proposal, true);
            self.feed(turn, ballot, polka_input(value, polka));
            let lock =
                self.driver.round_state().locked.as_ref().map(|lock| (lock.value.0, lock.round));
            assert_eq!(lock, Some((value, theirs(polka.round))), "the lock was not restored");
            turn.outbox.took(Path::LockRestored);
        }
        let round = pledges.claims.iter().map(|claim| claim.round).max().unwrap_or_default();
        self.skip_to(turn, ballot, round);
        for claim in pledges.claims.iter().filter(|claim| claim.round == round) {
            self.wants_block = false;
            match claim.kind {
                ClaimKind::Prevote => self.give_up_on_proposal(turn, ballot),
                ClaimKind::Precommit => self.expire(turn, ballot, TimeoutKind::Prevote),
                ClaimKind::Proposal { .. } | ClaimKind::Accusation => {}
            }
        }
        self.asked.clear();
        pledges.claims.iter().for_each(|claim| turn.outbox.emit(Effect::Sign(*claim)));
    }

    pub fn awaits_proposal(&self) -> bool {
        self.driver.step_is_propose()
    }

    pub fn give_up_on_proposal(&mut self, turn: &Turn, ballot: &Ballot) {
        self.wants_block = false;
        self.expire(turn, ballot, TimeoutKind::Propose);
    }

    pub fn propose(&mut self, turn: &Turn, ballot: &Ballot, value: Hash) {
        self.wants_block = false;
        self.feed(turn, ballot, Input::ProposeValue(theirs(self.round), Value(value)));
    }

    /// Proposes a block that had a polka in an earlier round. The driver does so by itself only if
    /// it saw the polka during that round. Any proposer may, so this bears on progress alone.
    pub fn propose_again(&mut self, ballot: &Ballot, polka: Round, value: Hash) {
        self.wants_block = false;
        let kind = ClaimKind::Proposal { polka: Some(polka) };
        self.asked.push(ballot.claim(self.round, kind, Some(value)));
    }

    pub fn judge(&mut self, turn: &Turn, ballot: &Ballot, claim: &Claim, valid: bool) {
        let (ClaimKind::Proposal { polka }, Some(value)) = (claim.kind, claim.value) else {
            return;
        };
        let proposal = Proposal {
            round: theirs(claim.round),
            value: Value(value),
            polka: polka.map_or(m::Round::Nil, theirs),
            address: Address(turn.me.proposer(ballot.leader, claim.round).0),
        };
        self.judged = true;
        self.feed(
            turn,
            ballot,
            Input::Proposal(SignedMessage::new(proposal, ()), Validity::from_bool(valid)),
        );
    }

    /// Shows the driver what is new in the ballot, and runs its timers.
    pub fn advance(&mut self, turn: &mut Turn, ballot: &Ballot) {
        for held in &ballot.claims[self.seen.0..] {
            let kind = match held.claim.kind {
                ClaimKind::Prevote => VoteType::Prevote,
                ClaimKind::Precommit => VoteType::Precommit,
                ClaimKind::Proposal { .. } | ClaimKind::Accusation => continue,
            };
            let value = held.claim.value.map_or(NilOrVal::Nil, NilOrVal::Val);
            let vote = Vote {
                kind,
                round: theirs(held.claim.round),
                value,
                address: Address(held.seat.0),
            };
            self.feed(turn, ballot, Input::Vote(SignedMessage::new(vote, ())));
        }
        for (value, polka) in &ballot.polkas[self.seen.1..] {
            self.feed(turn, ballot, polka_input(*value, polka));
        }
        self.seen = (ballot.claims.len(), ballot.polkas.len());
        if ballot.round > self.round {
            turn.outbox.took(Path::RoundsSkipped);
            self.skip_to(turn, ballot, ballot.round);
        }
        while let Some(index) = self.timeouts.iter().position(|(timeout, began)| {
            let length = turn.timeouts.step() * self.round.next().0;
            is_hopeless(turn, ballot, timeout) || turn.timer.wait_until(*began + length)
        }) {
            let (timeout, _) = self.timeouts.swap_remove(index);
            self.feed(turn, ballot, Input::TimeoutElapsed(timeout));
        }
    }

    /// Logs what the driver wants signed, and asks for the signatures. Returns whether there was any.
    pub fn pledge(&mut self, turn: &mut Turn, ballot: &Ballot, pledges: &mut Pledges) -> bool {
        let any = !self.asked.is_empty();
        for claim in self.asked.drain(..) {
            assert!(!pledges.cover(&claim), "the driver voted twice in one slot");
            assert!(claim.height >= pledges.height, "a vote below the newest logged height");
            let opens_round = pledges.height != claim.height
                || pledges.claims.iter().all(|ours| ours.round != claim.round);
            let mut log = |turn: &mut Turn, record: Record| {
                pledges.note(&record);
                turn.outbox.emit(Effect::Log(record));
            };
            if claim.round > Round(0) && opens_round {
                log(turn, Record::Heard(ballot.around(claim.round).cloned().collect()));
            }
            if let (ClaimKind::Precommit, Some(value)) = (claim.kind, claim.value) {
                let (block, _) =
                    ballot.block(value).expect("the driver locks only on a block that we judged");
                let polka =
                    ballot.polka(claim.round, value).expect("the driver locks only on a polka");
                log(turn, Record::Lock { block: block.clone(), polka });
            }
            log(turn, Record::Pledge(claim));
            let sign = if pledges.has_reserved(&claim) { Effect::SignAtOnce } else { Effect::Sign };
            turn.outbox.emit(sign(claim));
        }
        any
    }

    /// In one leap. More than f liars can name any round, and our server has other groups to serve.
    fn skip_to(&mut self, turn: &Turn, ballot: &Ballot, round: Round) {
        if round > self.round {
            self.skipping_to = round;
            self.expire(turn, ballot, TimeoutKind::Precommit);
        }
    }

    fn expire(&mut self, turn: &Turn, ballot: &Ballot, kind: TimeoutKind) {
        self.feed(turn, ballot, Input::TimeoutElapsed(Timeout::new(theirs(self.round), kind)));
    }

    fn enter(&mut self, turn: &Turn, ballot: &Ballot, round: Round) {
        (self.round, self.round_began, self.wants_block, self.judged) =
            (round, turn.now, false, false);
        self.timeouts.clear();
        let proposer = Address(turn.me.proposer(ballot.leader, round).0);
        self.feed(turn, ballot, Input::NewRound(ThisHeight, theirs(round), proposer));
    }

    fn feed(&mut self, turn: &Turn, ballot: &Ballot, input: Input<Tendermint>) {
        for output in self.driver.process(input).expect("the ballot admits only members' claims") {
            let (round, kind, value) = match output {
                Output::Propose(proposal) => (
                    proposal.round,
                    ClaimKind::Proposal { polka: ours(proposal.polka) },
                    Some(proposal.value.0),
                ),
                Output::Vote(Vote { kind, round, value, .. }) => {
                    let kind = if kind == VoteType::Prevote {
                        ClaimKind::Prevote
                    } else {
                        ClaimKind::Precommit
                    };
                    (round, kind, value.map(Some).value_or_default())
                }
                Output::NewRound(_, round) => {
                    self.enter(turn, ballot, ours(round).unwrap_or_default().max(self.skipping_to));
                    continue;
                }
                Output::GetValue(..) => {
                    self.wants_block = true;
                    continue;
                }
                Output::ScheduleTimeout(timeout) if timeout.kind != TimeoutKind::Propose => {
                    self.timeouts.push((timeout, turn.now));
                    continue;
                }
                // The watch times the proposer. A height ends on a certificate, from the ballot
                // or from a peer, whether or not this replica votes.
                Output::ScheduleTimeout(_) | Output::Decide(..) => continue,
            };
            self.asked.push(ballot.claim(ours(round).unwrap_or_default(), kind, value));
        }
    }
}

/// A round as Malachite counts it.
fn theirs(round: Round) -> m::Round {
    m::Round::new(round.0)
}

fn ours(round: m::Round) -> Option<Round> {
    round.as_u32().map(Round)
}

/// After f+1 votes for no block, waiting for the rest only delays the next leader. From round 2 we
/// wait all the same, since Tendermint's proof of progress needs late polkas to be seen.
fn is_hopeless(turn: &Turn, ballot: &Ballot, timeout: &Timeout) -> bool {
    let kind = if timeout.kind == TimeoutKind::Prevote {
        ClaimKind::Prevote
    } else {
        ClaimKind::Precommit
    };
    let early_round = ours(timeout.round).filter(|round| *round < FIRST_PATIENT_ROUND);
    early_round
        .is_some_and(|round| ballot.count(&ballot.claim(round, kind, None)) > turn.me.world.f())
}

fn polka_input(value: Hash, polka: &Certificate) -> Input<Tendermint> {
    Input::PolkaCertificate(m::PolkaCertificate {
        height: ThisHeight,
        round: theirs(polka.round),
        value_id: value,
        polka_signatures: polka
            .seals
            .iter()
            .map(|(seat, _)| m::PolkaSignature::new(Address(seat.0), ()))
            .collect(),
    })
}
