//! Follows the world's amendments: learns of them, passes them on, and works out whom to listen to.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
};

use baton_group::{Councillor, Envelope, Message};
use baton_protocol::*;

use super::{
    absences::Absences,
    farewells::Farewells,
    standby::{self, Standby},
};
use crate::{
    clock::Clock,
    node::{crews::Crews, services::Services},
};

/// What is new since the replicas and the links were last chosen.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::node) enum Change {
    None,
    /// A roster has been closed, the council has other seats, or a takeover needs other links.
    Rosters,
    Amendment,
}

#[derive(Default)]
pub(in crate::node) struct Members {
    offers: Offers,
    /// Our mates, and the servers of our regions' neighbours. We listen to no other server.
    contacts: BTreeSet<ServerId>,
    /// The newest edition, the count of closings and the council's edition that our replicas and links
    /// were chosen for.
    followed: (EditionId, u64, EditionId),
    /// The edition in which each contact was shown our closings, since its link came up.
    shown: BTreeMap<ServerId, EditionId>,
    absences: Absences,
    pub(super) standby: Standby,
    farewells: Farewells,
    /// Whether those three want other links.
    needs_links: bool,
    /// The standbys that hear our heartbeats.
    watchers: BTreeSet<ServerId>,
}

impl Members {
    pub fn contacts(&self) -> &BTreeSet<ServerId> {
        &self.contacts
    }

    /// Our contacts, and the retired servers that we have yet to tell so.
    pub fn links(&self) -> BTreeSet<ServerId> {
        self.contacts.iter().copied().chain(self.farewells.links()).collect()
    }

    pub fn is_only_told(&self, server: ServerId) -> bool {
        self.farewells.links().any(|it| it == server) && !self.contacts.contains(&server)
    }

    /// Whether we are a standby, by a quorum of the council that knows of no amendment which we lack.
    pub fn is_standing_by(&self, now: Moment, world: &World, me: ServerId) -> bool {
        let (edition, council) = (world.edition(), world.edition().council());
        let agrees = |it: &&ServerId| {
            self.standby.hears(now, **it) && !self.offers.is_ahead(world, Party::Server(**it))
        };
        edition.is_standby(me)
            && !edition.successors().contains(&me)
            && council.servers().iter().filter(agrees).count() >= council.quorum()
    }

    pub fn watchers(&self) -> &BTreeSet<ServerId> {
        &self.watchers
    }

    pub(super) fn on_heartbeat(&mut self, now: Moment, from: ServerId) {
        self.absences.hear(from);
        self.standby.hear(now, from);
    }

    pub(super) fn watch_for_deaths(
        &mut self,
        time: (Moment, i64),
        schedule: &Schedule,
        services: &mut Services,
        crews: &Crews,
    ) {
        self.needs_links |= self.absences.review(time, schedule, services, crews)
            | self.standby.review(time.0, services)
            | self.farewells.review(time.0, services);
    }

    pub fn alarm(&self) -> Moment {
        self.offers.alarm()
    }

    pub(super) fn on_up(&mut self, server: ServerId) {
        self.shown.remove(&server);
        self.farewells.on_up(server);
    }

    /// Makes durable any amendment or closing that is new since the last call.
    pub(super) fn save_news(
        &mut self,
        services: &mut Services,
        clock: &Clock,
    ) -> io::Result<Change> {
        let Services { world, verifier, store, .. } = services;
        let known = (world.edition().id(), verifier.closings_seen(), clock.entry().next_edition);
        let followed = mem::replace(&mut self.followed, known);
        if followed == known {
            return Ok(if self.needs_links { Change::Rosters } else { Change::None });
        }
        store.amendments.save()?;
        if followed.1 != known.1 {
            store.amendments.save_closings(&verifier.closings())?;
        }
        Ok(if followed.0 == known.0 { Change::Rosters } else { Change::Amendment })
    }

    /// Asks for the amendments that others have offered.
    pub fn ask(&mut self, now: Moment, services: &mut Services, out: &mut dyn Outlet) {
        while let Some((link, want)) = self.offers.next(&services.world, now) {
            services.tell(link, want, out);
        }
    }

    /// Returns the answer to a message about amendments, if it needs one.
    pub fn answer(
        &mut self,
        verifier: &mut Verifier,
        from: Link,
        message: Editions,
    ) -> Result<Option<Editions>, ProofError> {
        self.offers.on_message(verifier, from, message)
    }

    /// Works out our mates and contacts, and gives them their shares.
    pub(super) fn choose_contacts(&mut self, services: &mut Services, clock: &mut Clock) {
        let (world, verifier, seats) = (&services.world, &services.verifier, services.seats());
        let servers_of = |region: &RegionId| verifier.open_servers(*region);
        let mut mates = BTreeSet::from_iter(seats.iter().flat_map(servers_of));
        let neighbours = seats.iter().flat_map(|region| world.neighbours(*region));
        // A server that has left one of our groups may have missed the end of the change, and ask us.
        // One that has no seat left is not heard, since its key is retired.
        let leavers = seats.iter().flat_map(|region| world.edition().former_group(*region));
        let leavers = leavers.copied().filter(|server| !world.edition().is_retired(*server));
        let mut contacts = BTreeSet::from_iter(neighbours.flat_map(servers_of).chain(leavers));
        let colleagues = Councillor::colleagues(world, clock.entry(), services.me);
        contacts.extend(mates.iter().chain(&colleagues));
        contacts.extend(Councillor::correspondents(world, clock.entry(), services.me));
        contacts.remove(&services.me);
        mates.remove(&services.me);
        services.peers.regroup(&mates);
        clock.gossip.regroup(&contacts);
        if seats.is_empty() {
            // Any group may yet give us a seat. A link takes both ends' wish, so only servers that know of
            // such an amendment will have one with us, and their greeting tells us of it.
            let all = || &world.edition().seated_servers() | &colleagues;
            contacts = self.standby.contacts(world.edition(), services.me).unwrap_or_else(all);
        }
        self.watchers = standby::watchers(world, services.me, !colleagues.is_empty());
        contacts.extend(self.absences.contacts(world.edition()).chain(self.watchers.clone()));
        self.farewells.regroup(services);
        self.needs_links = false;
        services.shares.deal(world, &mates, &contacts);
        self.contacts = contacts;
    }

    pub fn on_editions(
        &mut self,
        services: &mut Services,
        crews: &Crews,
        from: Link,
        message: Editions,
        out: &mut dyn Outlet,
    ) -> Result<(), ProofError> {
        if let (Link::Server(server), Editions::Have(theirs)) = (from, &message)
            && *theirs >= services.world.edition().id()
        {
            self.show_closings(services, crews, server);
        }
        let answer = self.answer(&mut services.verifier, from, message)?;
        answer.into_iter().for_each(|answer| services.tell(from, answer, out));
        Ok(())
    }

    /// Shows a contact which of our regions' rosters are closed, if it hosts their neighbours. It may
    /// have been off when that happened, or have lost its disk since, and no head is shown in a pause.
    /// It must know the edition, or it could not check them.
    fn show_closings(&mut self, services: &mut Services, crews: &Crews, to: ServerId) {
        let edition = services.world.edition();
        if self.shown.insert(to, edition.id()) == Some(edition.id()) {
            return;
        }
        let ours = crews.regions().filter(|it| edition.seat_of(*it, services.me).is_some());
        for closing in ours.filter_map(|region| services.verifier.closing_commit(region)) {
            let mut neighbours = services.world.neighbours(closing.header.region).iter().copied();
            let hosts = |it: &RegionId| services.verifier.open_servers(*it).any(|it| it == to);
            if let Some(region) = neighbours.find(hosts) {
                let message = Message::Head { commit: Some(closing.clone()), ask: false };
                services.sender.add([to], Envelope { region, message });
            }
        }
    }

    /// Lets a refusal pass without a penalty if an honest server could have earned it by knowing of
    /// more amendments than we do, or of fewer. The sender still pays for the work.
    pub fn excuse(
        &mut self,
        world: &World,
        crews: &Crews,
        from: ServerId,
        why: ProofError,
    ) -> Result<(), ProofError> {
        let offers = &mut self.offers;
        let is_ahead = offers.is_ahead(world, Party::Server(from));
        let is_changing =
            world.edition().id() > EditionId::FIRST || crews.regions().len() == 0 || is_ahead;
        match why {
            ProofError::UnknownEdition(edition) => offers.add(Link::Server(from), edition),
            ProofError::Retired => {}
            ProofError::Stranger if is_changing => {}
            // An agency may have a new key.
            ProofError::BadSignature if is_ahead => {}
            _ => return Err(why),
        }
        Ok(())
    }
}
