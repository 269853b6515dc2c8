//! One seat's part in one height of the council: Tendermint's rounds, on the driver that regions use.
//!
//! The driver would count votes to two thirds, and the council's quorum is another. So it is shown only
//! whole polkas, and we run its timeouts.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_protocol::{
    Agenda, CertifiedEntry, ClockEntry, EntryProof, Hash, Hashed, Moment, ProofError, Round, Seat,
    ServerId, SignedVote, Vote, VoteKind,
};

use super::{
    Chamber, CouncilEffect, CouncilMessage, CouncilVotes, Polka, UNLOCKED, Unlock,
    ballots::{Ballots, are_enough},
    docket::Docket,
    overdue::Overdue,
};
use crate::{
    agreement::{Driver, Guidance, Poll, is_proposal},
    tuning::{
        ROUND_MAX,
        council::{GROWING_ROUNDS, PROPOSAL_WAIT, REPEAT_EVERY, ROUNDS_PER_DRIVER, STEP_WAIT},
    },
};

/// The height after `last`, as the driver sees it.
struct NextEntry {
    now: Moment,
    last: Hashed<ClockEntry>,
    seats: usize,
    polkas: Vec<(Round, Hash)>,
}

impl NextEntry {
    fn of(chamber: &Chamber, ballots: &Ballots) -> Self {
        Self {
            now: chamber.now,
            last: chamber.entry.clone(),
            seats: chamber.council().servers().len(),
            polkas: Vec::from_iter(
                ballots.standing_polkas().map(|it| (it.certificate.round, it.entry.hash())),
            ),
        }
    }
}

impl Poll for NextEntry {
    fn now(&self) -> Moment {
        self.now
    }

    /// The seats take turns, so one that is dead or censors costs one round or one entry.
    fn proposer(&self, round: Round) -> Seat {
        Seat(((self.last.height.0 as usize + round.0 as usize) % self.seats) as u8)
    }

    fn vote(&self, round: Round, kind: VoteKind, value: Option<Hash>) -> Vote {
        self.last.vote_on_next(round, kind, value)
    }

    fn last_held_polka(&self, before: Round) -> Option<(Round, Hash)> {
        self.polkas.iter().rfind(|(round, _)| *round < before).copied()
    }
}

pub(super) struct Sitting {
    seat: Seat,
    driver: Driver,
    /// The round in which the driver was made, and the unlock that we had then.
    driver_since: (Round, Option<Round>),
    /// The rounds whose polkas it has been shown.
    shown: BTreeSet<Round>,
    ballots: Ballots,
    /// That of our own proposal, until it is sealed.
    agenda: Option<Arc<Agenda>>,
    /// When the next entry fell due.
    opened: Option<Moment>,
    /// The step that a quorum has taken and we wait out, and since when.
    waiting: Option<((Round, VoteKind), Moment)>,
    next_repeat: Moment,
    overdue: Overdue,
}

impl Sitting {
    /// Begins the height, or takes it up where our logged votes show that we left it.
    pub fn begin(chamber: &mut Chamber, seat: Seat, logged: &CouncilVotes) -> Self {
        let mut ballots = Ballots::default();
        ballots.polkas.extend(logged.lock.clone().map(|lock| (lock.certificate.round, lock)));
        let driver = Self::driver(&NextEntry::of(chamber, &ballots), seat, logged);
        chamber.effects.extend(logged.votes.iter().copied().map(CouncilEffect::Sign));
        Self {
            seat,
            driver_since: (driver.round, None),
            shown: BTreeSet::new(),
            driver,
            ballots,
            agenda: None,
            opened: None,
            waiting: None,
            next_repeat: Moment(0),
            overdue: Overdue::default(),
        }
    }

    fn driver(poll: &NextEntry, seat: Seat, logged: &CouncilVotes) -> Driver {
        let mut driver = Driver::start(poll, seat, poll.seats);
        let lock = logged.lock.as_ref().map(|it| (it.entry.hash(), &it.certificate));
        driver.retrace(poll, lock, &logged.votes);
        driver
    }

    pub fn on_vote(
        &mut self,
        chamber: &mut Chamber,
        signed: SignedVote,
        agenda: Option<Arc<Agenda>>,
    ) -> Result<(), ProofError> {
        let (vote, poll) = (signed.vote, NextEntry::of(chamber, &self.ballots));
        let is_in_order = match vote.kind {
            VoteKind::Proposal { polka } => {
                signed.seat == poll.proposer(vote.round)
                    && vote.value.is_some()
                    && polka.map_or(agenda.is_some(), |polka| polka < vote.round)
            }
            kind => matches!(kind, VoteKind::Prevote | VoteKind::Precommit),
        };
        let is_ours = vote == poll.vote(vote.round, vote.kind, vote.value);
        if is_in_order && is_ours && vote.round <= ROUND_MAX {
            chamber.verifier.council_vote(&signed)?;
            self.ballots.add(self.driver.round, signed, agenda.filter(|_| is_proposal(&vote)));
        }
        Ok(())
    }

    pub fn on_polka(&mut self, chamber: &mut Chamber, polka: Polka) -> Result<(), ProofError> {
        let (round, next) = (polka.certificate.round, chamber.next_rank());
        if polka.entry.rank() == next
            && round <= ROUND_MAX
            && !self.ballots.polkas.contains_key(&round)
        {
            chamber.verifier.council_quorum(&polka.entry, VoteKind::Prevote, &polka.certificate)?;
            self.ballots.polkas.insert(round, polka);
        }
        Ok(())
    }

    pub fn on_unlock(&mut self, chamber: &mut Chamber, unlock: Unlock) -> Result<(), ProofError> {
        let Unlock { vote, ref seals } = unlock;
        if vote != chamber.entry.vote_on_next(vote.round, VoteKind::Precommit, Some(UNLOCKED))
            || vote.round >= ROUND_MAX
            || Some(vote.round) <= self.ballots.unlocked_to()
        {
            return Ok(());
        }
        if !are_enough(chamber.council(), &vote, seals) || !seals.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(ProofError::WrongContent);
        }
        for (seat, seal) in seals.iter().cloned() {
            chamber.verifier.council_vote(&SignedVote { vote, seat, seal })?;
        }
        self.ballots.unlock = Some(unlock);
        Ok(())
    }

    /// Takes one of our own votes, now that it is on disk and sealed.
    pub fn on_sealed(&mut self, chamber: &mut Chamber, signed: SignedVote) {
        let agenda = self.agenda.take_if(|_| is_proposal(&signed.vote));
        // The agenda of a proposal from before a restart is gone, so that is no proposal.
        self.on_vote(chamber, signed.clone(), agenda.clone()).ok();
        self.send_last_quorum(chamber);
        chamber.tell_council(CouncilMessage::Vote(signed, agenda));
        self.next_repeat = chamber.now + REPEAT_EVERY;
    }

    /// Votes as far as it can now, and returns when to call again. The next entry is `due` then.
    /// A trusted disk has `guides`, and votes for an entry only after enough of them.
    pub fn advance(
        &mut self,
        chamber: &mut Chamber,
        (docket, due): (&Docket, Moment),
        guides: Option<&BTreeSet<ServerId>>,
        logged: &mut CouncilVotes,
    ) -> Moment {
        if let Some(decided) = self.ballots.quorums(chamber.council(), VoteKind::Precommit).pop() {
            let (entry, proof) = (decided.entry, EntryProof::Council(decided.certificate));
            chamber.effects.push(CouncilEffect::Commit(Arc::new(CertifiedEntry { entry, proof })));
            return chamber.now;
        }
        if chamber.now >= due {
            self.opened.get_or_insert(chamber.now);
        }
        let deadline = loop {
            let round = self.driver.round;
            self.ballots.gather(chamber.council());
            self.renew_driver(chamber, logged);
            self.follow_others(chamber);
            self.overdue.review(chamber, &self.ballots, self.driver.round);
            self.show_polkas(chamber, logged);
            self.propose(chamber, docket);
            if guides.is_none_or(|guides| self.is_prevoted_by(chamber, guides)) {
                self.examine(chamber, docket, logged);
            }
            let deadline = self.run_timeouts(chamber);
            if let Some(guides) = guides {
                self.driver.follow_guides(|ours| guidance(chamber, &self.ballots, guides, ours));
            }
            if !self.log_votes(chamber, logged, guides.is_none()) && self.driver.round == round {
                break deadline;
            }
        };
        self.ballots.forget_before(self.driver.round);
        deadline.min(self.repeat(chamber)).min(self.opened.map_or(due, |_| Moment::NEVER))
    }

    /// We vote in the round that we leave, since an unlock may need that precommit.
    fn follow_others(&mut self, chamber: &Chamber) {
        let reached = self.ballots.round_reached(chamber.council());
        if reached > self.driver.round {
            let poll = NextEntry::of(chamber, &self.ballots);
            self.driver.give_up_on_proposal(&poll);
            self.driver.give_up_on_polka(&poll);
            self.driver.skip_to(&poll, reached);
        }
    }

    fn sets_aside(&self, chamber: &Chamber, logged: &CouncilVotes, polka: &Polka) -> bool {
        logged.lock.as_ref().is_none_or(|lock| lock.entry != polka.entry)
            && self.overdue.sets_aside(chamber, &polka.entry)
    }

    fn show_polkas(&mut self, chamber: &Chamber, logged: &CouncilVotes) {
        let poll = NextEntry::of(chamber, &self.ballots);
        for (round, polka) in &self.ballots.polkas {
            if !self.sets_aside(chamber, logged, polka) && self.shown.insert(*round) {
                self.driver.show_polka(&poll, polka.entry.hash(), &polka.certificate);
            }
        }
    }

    fn propose(&mut self, chamber: &Chamber, docket: &Docket) {
        let (poll, round) = (NextEntry::of(chamber, &self.ballots), self.driver.round);
        if !self.driver.wants_value || self.round_began().is_none() {
            return;
        }
        // A seat that is locked refuses any other entry, and the quorum may need its vote.
        if let Some((polka, value)) = poll.last_held_polka(round) {
            return self.driver.propose_again(&poll, polka, value);
        }
        let agenda = docket.agenda(chamber, round);
        self.driver.propose(&poll, Hashed::new(chamber.entry.next(chamber.world, &agenda)).hash());
        self.agenda = Some(Arc::new(agenda));
    }

    /// Whether so many of these have prevoted this round's proposal that every quorum has one of them.
    fn is_prevoted_by(&self, chamber: &Chamber, servers: &BTreeSet<ServerId>) -> bool {
        let Some((proposal, _)) = self.ballots.proposal(self.driver.round) else { return false };
        let prevote = Vote { kind: VoteKind::Prevote, ..proposal };
        let Guidance { needed, agreeing, .. } = guidance(chamber, &self.ballots, servers, &prevote);
        agreeing >= needed
    }

    /// Tells the driver whether this round's proposal is valid, once we can say.
    fn examine(&mut self, chamber: &mut Chamber, docket: &Docket, logged: &CouncilVotes) {
        let round = self.driver.round;
        let Some((vote, agenda)) = self.ballots.proposal(round).filter(|_| !self.driver.judged)
        else {
            return;
        };
        let polka = self.ballots.polkas.values().find(|it| Some(it.entry.hash()) == vote.value);
        if polka.is_some_and(|it| self.sets_aside(chamber, logged, it)) {
            return self.driver.give_up_on_proposal(&NextEntry::of(chamber, &self.ballots));
        }
        let is_valid = match (vote.kind, agenda) {
            // Honest seats have checked an entry that has a polka, when its time was right.
            _ if polka.is_some() => true,
            (VoteKind::Proposal { polka: None }, Some(agenda)) => {
                let entry = docket.accept(chamber, &agenda, round).map(Hashed::new);
                let entry = entry.filter(|entry| Some(entry.hash()) == vote.value);
                entry.map(|entry| self.ballots.keep_entry(round, entry)).is_some()
            }
            _ => return,
        };
        self.driver.judge(&NextEntry::of(chamber, &self.ballots), &vote, is_valid);
    }

    /// From when a proposal is awaited. Round 0 has none until the entry is due.
    fn round_began(&self) -> Option<Moment> {
        if self.driver.round == Round(0) { self.opened } else { Some(self.driver.round_began) }
    }

    /// Ends the present step if its time is up. Otherwise returns when that will be.
    fn run_timeouts(&mut self, chamber: &Chamber) -> Moment {
        let (poll, council) = (NextEntry::of(chamber, &self.ballots), chamber.council());
        let round = self.driver.round;
        let grown = |wait: Duration| wait * round.next().0.min(GROWING_ROUNDS);
        if self.driver.awaits_proposal() {
            let deadline = self.round_began().map_or(Moment::NEVER, |at| at + grown(PROPOSAL_WAIT));
            if chamber.now >= deadline {
                self.driver.give_up_on_proposal(&poll);
            }
            return deadline;
        }
        let has_precommitted = self.driver.has_precommitted();
        let step = (round, if has_precommitted { VoteKind::Precommit } else { VoteKind::Prevote });
        if !self.ballots.has_quorum_at(council, step) {
            return Moment::NEVER;
        }
        self.waiting.take_if(|(waited, _)| *waited != step);
        let deadline = self.waiting.get_or_insert((step, chamber.now)).1 + grown(STEP_WAIT);
        if chamber.now >= deadline || self.ballots.is_hopeless(council, step) {
            match has_precommitted {
                true => self.driver.skip_to(&poll, round.next()),
                false => self.driver.give_up_on_polka(&poll),
            }
        }
        deadline
    }

    /// Logs what the driver wants signed, and asks for the signatures. Returns whether there was any.
    /// A seat can say that it is unlocked only if it `remembers` all its votes.
    fn log_votes(
        &mut self,
        chamber: &mut Chamber,
        logged: &mut CouncilVotes,
        remembers: bool,
    ) -> bool {
        let mut asked = std::mem::take(&mut self.driver.asked);
        for vote in &mut asked {
            let is_precommit = vote.kind == VoteKind::Precommit;
            let is_lock = is_precommit && vote.value.is_some();
            if is_precommit && !is_lock && remembers && logged.lock.is_none() {
                vote.value = Some(UNLOCKED);
            }
            let polka = || self.ballots.polkas[&vote.round].clone();
            logged.add(*vote, is_lock.then(polka));
        }
        if !asked.is_empty() {
            chamber.effects.push(CouncilEffect::LogVotes(logged.clone()));
        }
        chamber.effects.extend(asked.iter().copied().map(CouncilEffect::Sign));
        !asked.is_empty()
    }

    /// The driver forgets nothing. So a new one is brought to our lock, round and step, as after a restart,
    /// when the lock ends, an unlock comes or many rounds have passed. Every vote must be logged.
    fn renew_driver(&mut self, chamber: &Chamber, logged: &mut CouncilVotes) {
        let (round, unlocked_to) = (self.driver.round, self.ballots.unlocked_to());
        let has_lock_ended = logged.lock.take_if(|lock| self.ballots.ends_lock(lock)).is_some();
        if has_lock_ended
            || unlocked_to != self.driver_since.1
            || round.since(self.driver_since.0) >= ROUNDS_PER_DRIVER
        {
            let (poll, began) = (NextEntry::of(chamber, &self.ballots), self.driver.round_began);
            self.driver = Self::driver(&poll, self.seat, logged);
            self.driver.skip_to(&poll, round);
            (self.driver.round_began, self.driver_since) = (began, (round, unlocked_to));
            self.shown.clear();
        }
    }

    /// Any message may be lost, so our last votes are sent again until the height ends.
    fn repeat(&mut self, chamber: &mut Chamber) -> Moment {
        if self.ballots.cast_by(self.seat).next().is_none() {
            return Moment::NEVER;
        }
        if chamber.now >= self.next_repeat {
            self.next_repeat = chamber.now + REPEAT_EVERY;
            self.send_last_quorum(chamber);
            for (signed, agenda) in self.ballots.cast_by(self.seat) {
                chamber.tell_council(CouncilMessage::Vote(signed.clone(), agenda.clone()));
            }
        }
        self.next_repeat
    }

    /// After a failed round a liar could otherwise keep a polka or an unlock from each next proposer.
    fn send_last_quorum(&self, chamber: &mut Chamber) {
        let polka = self.ballots.standing_polkas().last().cloned().map(CouncilMessage::Polka);
        let last = polka.or_else(|| self.ballots.unlock.clone().map(CouncilMessage::Unlock));
        if let Some(message) = last.filter(|_| self.driver.round > Round(0)) {
            chamber.tell_council(message);
        }
    }
}

fn guidance(
    chamber: &Chamber,
    ballots: &Ballots,
    guides: &BTreeSet<ServerId>,
    ours: &Vote,
) -> Guidance {
    let council = chamber.council();
    let seats = guides.iter().filter_map(|it| council.seat_of(*it));
    let cast = seats.clone().flat_map(|seat| ballots.cast_by(seat));
    Guidance {
        needed: council.witnesses(),
        agreeing: cast.filter(|(it, _)| it.vote == *ours && !it.seal.is_doubtful()).count(),
        done: seats.filter(|seat| ballots.has_taken(*seat, (ours.round, ours.kind))).count(),
    }
}
