//! A seated server's part in a takeover: it tells an agency's standbys of a mate that has long been silent,
//! and a successor that its groups are ready for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_group::{AbsenceReport, CouncilMessage, Crew, Envelope, Message};
use baton_protocol::*;

use crate::{
    node::{crews::Crews, services::Services},
    tuning::standby::{CLOSINGS_PER_REPORT, REPORT_EVERY, SILENT_AFTER},
};

#[derive(Default)]
pub(super) struct Absences {
    silences: BTreeMap<ServerId, Silence>,
    /// The tick that each of our regions had last reached, and when.
    moved: BTreeMap<RegionId, (Tick, Moment)>,
    reviewed: Moment,
    next_report: Moment,
    /// The mates and the successors that we report.
    absent: BTreeSet<ServerId>,
}

/// The time since a mate's last heartbeat.
struct Silence {
    began_us: i64,
    /// How much of it counts.
    missed: Duration,
}

impl Silence {
    /// In a pause a server may be off on purpose, and operators may be a little early. So a silence counts
    /// there only if the clock ran on after it began. A step is no resume.
    fn counts_at(&self, schedule: &Schedule, unix_us: i64) -> bool {
        let runs = |unix_us| schedule.phase_at(unix_us).is_running();
        runs(unix_us)
            || (runs(self.began_us) && runs(self.began_us + SILENT_AFTER.as_micros() as i64))
    }
}

impl Absences {
    pub fn hear(&mut self, from: ServerId) {
        self.silences.remove(&from);
    }

    /// The standbys that we report to.
    pub fn contacts<'a>(&'a self, edition: &'a Edition) -> impl Iterator<Item = ServerId> + 'a {
        self.absent.iter().flat_map(|it| takers(edition, *it))
    }

    /// Call it at each heartbeat. Returns whether our contacts have changed.
    pub fn review(
        &mut self,
        (now, unix_us): (Moment, i64),
        schedule: &Schedule,
        services: &mut Services,
        crews: &Crews,
    ) -> bool {
        let world = services.world.clone();
        // Our own stall is no mate's silence.
        let passed = (now - std::mem::replace(&mut self.reviewed, now)).min(SILENT_AFTER);
        let stalled = self.stalled_mates(now, world.edition(), crews);
        self.silences.retain(|mate, _| services.peers.is_mate(*mate));
        let mut absent = BTreeSet::new();
        for mate in services.peers.mates() {
            let fresh = Silence { began_us: unix_us, missed: Duration::ZERO };
            let silence = self.silences.entry(mate).or_insert(fresh);
            if !stalled.contains(&mate) && silence.counts_at(schedule, unix_us) {
                silence.missed += passed;
                absent.extend((silence.missed >= world.standby_wait()).then_some(mate));
            }
        }
        absent.extend(self.successors(now, world.edition(), services.me, crews));
        if now >= self.next_report && !absent.is_empty() {
            self.next_report = now + REPORT_EVERY;
            absent.iter().for_each(|mate| report(services, *mate, unix_us));
        }
        std::mem::replace(&mut self.absent, absent) != self.absent
    }

    /// Those that have been promised another seat in our groups, if all of those could hand it over.
    fn successors(
        &self,
        now: Moment,
        edition: &Edition,
        me: ServerId,
        crews: &Crews,
    ) -> BTreeSet<ServerId> {
        let is_at_work = |crew| self.is_at_work(now, crew);
        let ours = edition
            .promises()
            .filter(|(region, seat, _)| edition.others_at(*region, *seat).any(|it| it == me));
        let (mut all, mut held_up) = (BTreeSet::new(), BTreeSet::new());
        for (region, _, successor) in ours {
            all.insert(successor);
            held_up.extend((!crews.of(region).is_some_and(is_at_work)).then_some(successor));
        }
        &all - &held_up
    }

    fn is_at_work(&self, now: Moment, crew: &Crew) -> bool {
        let has_moved = |it| self.moved.get(&it).is_some_and(|(_, at)| now - *at < SILENT_AFTER);
        let first = crew.replicas().next();
        first.is_some_and(|it| {
            it.standing().votes() && (has_moved(it.region()) || crew.can_idle(now))
        })
    }

    /// The members of those of our groups that have halted, and so cannot hand over a seat.
    fn stalled_mates(
        &mut self,
        now: Moment,
        edition: &Edition,
        crews: &Crews,
    ) -> BTreeSet<ServerId> {
        let mut stalled = BTreeSet::new();
        for (crew, replica) in crews.iter().filter_map(|it| Some((it, it.replicas().next()?))) {
            let (region, tick) = (replica.region(), replica.tip().map_or(Tick(0), |it| it.tick));
            let moved = self.moved.entry(region).or_insert((tick, now));
            if tick > moved.0 {
                *moved = (tick, now);
            }
            if !self.is_at_work(now, crew) {
                stalled.extend(edition.group(region));
            }
        }
        stalled
    }
}

/// The standbys that may take this server's seats.
fn takers(edition: &Edition, subject: ServerId) -> Vec<ServerId> {
    match edition.is_standby(subject) {
        true => vec![subject],
        false => edition.standbys_of(edition.agency_of(subject)).collect(),
    }
}

/// A leaver deletes its replicas, so only a mate that has their history speaks for a takeover.
fn report(services: &mut Services, absent: ServerId, unix_us: i64) {
    let Services { world, me, store, verifier, signer, sender, .. } = services;
    let edition = world.edition();
    let (standbys, seats) = (takers(edition, absent), edition.seats_of(absent).into_iter());
    let shared =
        Vec::from_iter(seats.map(|(it, _)| it).filter(|it| edition.seat_of(*it, *me).is_some()));
    if standbys.is_empty() || shared.iter().any(|it| store.history().lacks_history(*it)) {
        return;
    }
    let absence = Absence::signed(edition, absent, unix_us, signer.key());
    let closings =
        Vec::from_iter(shared.iter().filter_map(|it| verifier.closing_commit(*it)).cloned());
    let none = closings.is_empty().then_some(&closings[..]);
    for closings in closings.chunks(CLOSINGS_PER_REPORT).chain(none).map(<[_]>::to_vec) {
        let report = AbsenceReport { edition: edition.id(), absent, absence, closings };
        let message = Message::Council(CouncilMessage::Absent(report));
        sender.add(standbys.iter().copied(), Envelope::for_server(message));
    }
}
