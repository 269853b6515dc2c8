//! The business that waits for the council, and whether a proposer's agenda is sound.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::{
    Agenda, COUNCIL_SEATS_MAX, ClockChange, ClockEntry, EditionId, Hash, Moment, Party, Round,
    ServerId, SignedMotion,
};

use super::{Chamber, bills::Bills, charges, filings::Filings, requests::Requests};
use crate::tuning::council::{
    BETWEEN_ENTRIES, BETWEEN_REJOINS, NEWCOMERS_AWAITED, PROPOSAL_DELAY, TIME_TOLERANCE,
    TIME_TOLERANCE_ROUNDS, WORD_LASTS,
};

#[derive(Default)]
pub(super) struct Docket {
    /// The first well-signed one that we have seen with the next number.
    motion: Option<Arc<SignedMotion>>,
    pub bills: Bills,
    pub filings: Filings,
    pub requests: Requests,
    /// What each seat or newcomer last said of itself, and when: a nonce, or else that it is ready.
    words: BTreeMap<ServerId, (Option<Hash>, Moment)>,
    /// When each server's last heartbeat came.
    heard: BTreeMap<ServerId, Moment>,
    /// The newest edition that we know, and since when.
    newest: (EditionId, Moment),
}

impl Docket {
    pub fn motion(&self) -> Option<&Arc<SignedMotion>> {
        self.motion.as_ref()
    }

    /// Returns whether it is new business.
    pub fn add_motion(&mut self, chamber: &mut Chamber, signed: Arc<SignedMotion>) -> bool {
        self.review(chamber);
        let is_new = self.motion.is_none()
            && chamber.entry.awaits(&signed.motion)
            && chamber.verifier.motion(&signed).is_ok();
        if is_new {
            self.motion = Some(signed);
        }
        is_new
    }

    pub fn add_word(
        &mut self,
        Chamber { now, entry, .. }: &Chamber,
        from: ServerId,
        nonce: Option<Hash>,
    ) {
        self.words.insert(from, (nonce, *now));
        if nonce.is_some_and(|nonce| !entry.rejoins.contains(&(from, nonce))) {
            self.requests.add(*now, Party::Server(from), entry.rank());
        }
    }

    pub fn hear(&mut self, now: Moment, from: ServerId) {
        self.heard.insert(from, now);
    }

    fn hears(&self, now: Moment, server: &ServerId) -> bool {
        self.heard.get(server).is_some_and(|at| now - *at < WORD_LASTS)
    }

    pub fn hears_quorum(&self, chamber: &Chamber) -> bool {
        let council = chamber.council();
        council.servers().iter().filter(|it| self.hears(chamber.now, it)).count()
            >= council.quorum()
    }

    /// Drops what is done or out of date.
    pub fn review(&mut self, chamber: &Chamber) {
        let (entry, newest) = (chamber.entry, chamber.world.edition().id());
        if self.newest.0 != newest {
            self.newest = (newest, chamber.now);
            // A signer may have lost its seats.
            self.motion.take_if(|signed| signed.check(chamber.world).is_err());
        }
        self.motion.take_if(|signed| !entry.awaits(&signed.motion));
        self.bills.review(chamber);
        self.filings.review(chamber);
        self.words.retain(|server, (nonce, at)| {
            let is_listed = nonce.is_some_and(|nonce| entry.rejoins.contains(&(*server, nonce)));
            !is_listed && chamber.now - *at < WORD_LASTS
        });
    }

    /// How long after the last entry the next is due, if there is business that should not wait.
    pub fn urgency(&self, chamber: &Chamber) -> Option<Duration> {
        let (entry, unix_us) = (chamber.entry, chamber.unix_us);
        let is_interrupted = entry.interrupted_at(chamber.world).is_some();
        let (overrun, _) = chamber.overruns.proof_for(chamber.world, chamber.frontier);
        let counts = |tick: &_| entry.allows(*tick, overrun, unix_us);
        let frontier = chamber.frontier;
        let furthest = frontier.map(|it| it.tick()).filter(counts);
        let moves_clock =
            |tick| entry.is_behind(tick, unix_us) || (is_interrupted && tick > entry.reached);
        let (moved_us, _) = chamber.sightings.proof(chamber.world);
        let is_urgent = self.motion.is_some()
            || self.bills.to_enact(chamber).is_some()
            || furthest.is_some_and(moves_clock)
            || (is_interrupted && entry.reached_by(moved_us) > entry.reached)
            || (entry.time_us < entry.catch_up_us && entry.catch_up_us <= unix_us)
            || self.next_edition(chamber) != entry.next_edition;
        // Proofs come a few at a time, and the liars' mates have them already.
        let is_asked = self.requests.awaits_next(entry.rank())
            || !chamber.charges.is_empty()
            || entry.annex.recorders.awaits_header();
        is_urgent.then_some(BETWEEN_ENTRIES).or(is_asked.then_some(BETWEEN_REJOINS))
    }

    /// Each seat judges a handover, a bill and a charge by what it has heard itself, which a liar can make
    /// differ. So after a failed round every other agenda is without them, and they hold up no lease or motion.
    /// Which rounds those are changes with the height, since on slow links the first few always fail.
    pub fn agenda(&self, chamber: &Chamber, round: Round) -> Agenda {
        let proven = Agenda {
            time_us: chamber.unix_us,
            next_edition: chamber.entry.next_edition,
            frontier: chamber.frontier.cloned(),
            overruns: chamber.overruns.clone(),
            sightings: chamber.sightings.clone(),
            motion: self.motion.clone(),
            act: None,
            rejoins: self.rejoins().collect(),
            filings: self.filings.for_agenda(),
            unrecorded: chamber.unrecorded.cloned(),
            charges: Vec::new(),
        };
        if round > Round(0) && chamber.entry.height.0 % 2 != round.0 % 2 {
            return proven;
        }
        Agenda {
            next_edition: self.next_edition(chamber),
            act: self.bills.to_enact(chamber).filter(|_| !charges::come_first(chamber)).cloned(),
            charges: charges::to_bring(chamber),
            ..proven
        }
    }

    /// The entry that a proposer's agenda makes, if we may prevote it. Leaving business out is no
    /// fault: the next entry follows at once, and has another proposer.
    pub fn accept(
        &self,
        chamber: &mut Chamber,
        agenda: &Agenda,
        round: Round,
    ) -> Option<ClockEntry> {
        let tolerance = TIME_TOLERANCE * round.next().0.min(TIME_TOLERANCE_ROUNDS);
        // By a time that is a few seconds early, every region is ahead of the clock.
        let is_ahead = |unix_us| {
            agenda.frontier.as_ref().is_some_and(|it| chamber.entry.is_behind(it.tick(), unix_us))
        };
        // A late change is dated by the agenda. If that is early, the ticks since then all fall due at once.
        // A pause is only moved up.
        let allowed_us = (PROPOSAL_DELAY * round.next().0).as_micros() as i64;
        let is_backdated = |it: &Arc<SignedMotion>| {
            it.motion.change != ClockChange::Pause
                && ClockEntry::takes_effect_us(&it.motion, agenda.time_us)
                    .is_some_and(|at_us| at_us < chamber.unix_us - allowed_us)
        };
        let mut headers = agenda.frontier.iter().chain(&agenda.unrecorded);
        let is_sound = u128::from(agenda.time_us.abs_diff(chamber.unix_us))
            <= tolerance.as_micros()
            && (is_ahead(chamber.unix_us) || !is_ahead(agenda.time_us))
            && !agenda.motion.iter().any(is_backdated)
            && agenda.rejoins.len() <= 2 * COUNCIL_SEATS_MAX
            && (agenda.next_edition == chamber.entry.next_edition
                || self.may_hand_over(chamber, agenda.next_edition))
            && headers.all(|it| it.verify(chamber.verifier).is_ok())
            && chamber.verifier.testimony(&agenda.overruns).is_ok()
            && chamber.verifier.testimony(&agenda.sightings).is_ok()
            && Filings::are_sound(chamber, &agenda.filings)
            && charges::are_sound(chamber, &agenda.charges)
            && agenda
                .act
                .iter()
                .all(|it| self.bills.has_checked(it) && !charges::come_first(chamber))
            && agenda.motion.iter().all(|it| chamber.verifier.motion(it).is_ok());
        is_sound.then(|| chamber.entry.next(chamber.world, agenda))
    }

    fn rejoins(&self) -> impl Iterator<Item = (ServerId, Hash)> {
        self.words.iter().filter_map(|(server, (nonce, _))| Some((*server, (*nonce)?)))
    }

    fn next_edition(&self, chamber: &Chamber) -> EditionId {
        let (sitting, newest) = (chamber.entry.next_edition, self.newest.0);
        if self.may_hand_over(chamber, newest) { newest } else { sitting }
    }

    /// A newcomer that cannot vote is a fault, and with the liars it might leave the new council no
    /// quorum to let it rejoin. But one that never comes must not keep the others out for good, if they
    /// are known to make a quorum without it.
    fn may_hand_over(&self, chamber: &Chamber, to: EditionId) -> bool {
        let edition = chamber.world.edition_named(to).filter(|_| to > chamber.entry.next_edition);
        let Some(council) = edition.map(|it| it.council()) else { return false };
        let sits = |server: &ServerId| chamber.council().seat_of(*server).is_some();
        let can_vote = |server: &ServerId| match self.words.get(server) {
            Some((nonce, _)) => nonce.is_none(),
            None => sits(server) && self.hears(chamber.now, server),
        };
        // A bill that waits for the new council may be to retire a key that has leaked.
        let patience = match self.bills.first {
            Some(_) => NEWCOMERS_AWAITED,
            None => chamber.world.newcomer_time().max(NEWCOMERS_AWAITED),
        };
        let is_overdue = chamber.now - self.newest.1 >= patience;
        council.servers() == chamber.council().servers()
            || (council.servers().iter().filter(|it| can_vote(it)).count() >= council.quorum()
                && (is_overdue || council.servers().iter().all(|it| sits(it) || can_vote(it))))
    }
}
