//! A standby's part in a takeover. It hears the council and its own agency's servers. When one of those has
//! long been silent, it gathers the word of that server's mates, and sends the council the bill. One that has been
//! promised seats does the same for those, at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_group::{AbsenceReport, CouncilMessage, Envelope, Message};
use baton_protocol::*;

use crate::{
    node::services::Services,
    tuning::standby::{DEATHS_AT_ONCE_MAX, REPORT_EVERY, REPORT_LASTS, SILENT_AFTER},
};

/// What the mates of one silent server have told us, in one edition.
#[derive(Default)]
struct Case {
    absences: BTreeMap<ServerId, (Absence, Moment)>,
    closings: BTreeMap<RegionId, Arc<Commit>>,
}

#[derive(Default)]
pub(super) struct Standby {
    /// When each server's last heartbeat came.
    heard: BTreeMap<ServerId, Moment>,
    /// Since when we have heard the council and nearly all of our agency.
    calm_since: Option<Moment>,
    hears_council: bool,
    /// The edition of the cases. There is one for each server whose seats we would take.
    edition: EditionId,
    cases: BTreeMap<ServerId, Case>,
    next_bill: Moment,
}

/// The standbys that a seated server sends its heartbeats to. A seat of the council keeps those that have
/// just been seated, until it has told them so.
pub(super) fn watchers(world: &World, me: ServerId, is_on_council: bool) -> BTreeSet<ServerId> {
    let edition = world.edition();
    if edition.is_standby(me) || edition.is_retired(me) {
        return BTreeSet::new();
    }
    if !is_on_council {
        return edition.standbys_of(edition.agency_of(me)).collect();
    }
    let before = edition.enacted().and_then(|it| world.edition_named(it.bill.amendment.amends));
    let all = edition.standbys().chain(before.into_iter().flat_map(Edition::standbys));
    all.filter(|it| *it != me && !edition.is_retired(*it)).collect()
}

fn seated_of_agency(edition: &Edition, me: ServerId) -> impl Iterator<Item = ServerId> {
    let is_ours = move |it: &ServerId| edition.agency_of(*it) == edition.agency_of(me);
    edition.active_servers().filter(is_ours).filter(|it| !edition.is_standby(*it))
}

impl Standby {
    pub fn hear(&mut self, now: Moment, from: ServerId) {
        self.heard.insert(from, now);
    }

    pub fn hears(&self, now: Moment, server: ServerId) -> bool {
        self.heard.get(&server).is_some_and(|at| now - *at < SILENT_AFTER)
    }

    /// `None` unless we are a standby that hears the council. One that does not may have missed amendments.
    pub fn contacts(&self, edition: &Edition, me: ServerId) -> Option<BTreeSet<ServerId>> {
        (self.hears_council && edition.is_standby(me)).then(|| {
            let witnesses = self.cases.keys().flat_map(|it| edition.witnesses_of(*it));
            let seats = edition.council().servers().iter().copied();
            seated_of_agency(edition, me).chain(seats).chain(witnesses).collect()
        })
    }

    /// Call it at each heartbeat. Returns whether our contacts have changed.
    pub fn review(&mut self, now: Moment, services: &mut Services) -> bool {
        let (world, me) = (services.world.clone(), services.me);
        let edition = world.edition();
        if !edition.is_standby(me) {
            *self = Self::default();
            return false;
        }
        let before = (self.hears_council, Vec::from_iter(self.cases.keys().copied()));
        if std::mem::replace(&mut self.edition, edition.id()) != edition.id() {
            self.cases.clear();
        }
        let dead = self.find_dead(now, &world, me);
        let dead = if edition.successors().contains(&me) { vec![me] } else { dead };
        self.cases.retain(|server, _| dead.contains(server));
        dead.iter().for_each(|server| _ = self.cases.entry(*server).or_default());
        if now >= self.next_bill
            && let Some(bill) = dead.iter().find_map(|it| self.bill(now, services, *it))
        {
            self.next_bill = now + REPORT_EVERY;
            for part in bill.parts().into_iter().map(CouncilMessage::Bill).map(Message::Council) {
                let seats = edition.council().servers().iter().copied();
                services.sender.add(seats, Envelope::for_server(part));
            }
        }
        before != (self.hears_council, dead)
    }

    /// When many of an agency's servers are silent, its site is dark and will be back. Our wait begins anew
    /// after that, since some boot later than others.
    fn find_dead(&mut self, now: Moment, world: &World, me: ServerId) -> Vec<ServerId> {
        let (edition, council) = (world.edition(), world.edition().council());
        let ours = Vec::from_iter(seated_of_agency(edition, me));
        let silent = Vec::from_iter(ours.iter().copied().filter(|it| !self.hears(now, *it)));
        let is_outage = silent.len() > (ours.len() / 4).clamp(1, DEATHS_AT_ONCE_MAX);
        self.hears_council =
            council.servers().iter().filter(|it| self.hears(now, **it)).count() >= council.quorum();
        self.calm_since =
            self.calm_since.or(Some(now)).filter(|_| self.hears_council && !is_outage);
        let is_dead = |server: &ServerId| {
            let since = self.calm_since.map(|it| it.max(*self.heard.get(server).unwrap_or(&it)));
            since.is_some_and(|since| now - since >= world.standby_wait())
        };
        silent.into_iter().filter(is_dead).collect()
    }

    fn bill(&self, now: Moment, services: &Services, leaver: ServerId) -> Option<Bill> {
        let (Services { world, me, signer, .. }, case) = (services, self.cases.get(&leaver)?);
        let edition = world.edition();
        let fresh = case.absences.iter().filter(|(_, (_, at))| now - *at < REPORT_LASTS);
        let absences = BTreeMap::from_iter(fresh.map(|(witness, (it, _))| (*witness, *it)));
        is_witnessed(world, edition, leaver, |it| absences.contains_key(&it)).then_some(())?;
        let takeover = Takeover::signed(edition, (leaver, *me), absences, signer.key());
        let amendment = Hashed::new(takeover.amendment(edition));
        let regions = amendment.closings_needed(edition);
        let closings = regions.iter().map(|it| case.closings.get(it).cloned());
        Some(Bill { closings: closings.collect::<Option<_>>()?, amendment, seals: Vec::new() })
    }

    /// An error means that the sender has misbehaved.
    pub fn on_report(
        &mut self,
        now: Moment,
        services: &mut Services,
        from: ServerId,
        AbsenceReport { edition: id, absent, absence, closings }: AbsenceReport,
    ) -> Result<(), ProofError> {
        let Services { world, verifier, .. } = services;
        let edition = world.edition();
        let is_current = id == edition.id() && id == self.edition;
        let Some(case) = self.cases.get_mut(&absent).filter(|_| is_current) else { return Ok(()) };
        if !edition.witnesses_of(absent).contains(&from) {
            return Ok(());
        }
        verifier.absence(edition, (from, absent), &absence)?;
        case.absences.insert(from, (absence, now));
        let seats = edition.seats_of(absent);
        for commit in closings {
            let Header { region, edition: by, .. } = *commit.header;
            if seats.iter().any(|(it, _)| *it == region)
                && (edition.roster_since(region)..=id).contains(&by)
                && !case.closings.contains_key(&region)
            {
                verifier.certificate(&commit)?;
                case.closings.insert(region, commit);
            }
        }
        Ok(())
    }
}
