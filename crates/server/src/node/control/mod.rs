//! The control plane, as one server takes part in it: the clock, the council that decides it, the world's
//! amendments, and the proofs that servers have lied.

mod absences;
mod convictions;
mod council;
mod farewells;
pub(super) mod members;
mod standby;

use std::{collections::BTreeSet, io, sync::Arc};

use baton_group::{AbsenceReport, Chamber, ClockNews, Councillor, Envelope, Message, Replica};
use baton_protocol::*;
use convictions::ProofGossip;
use council::Seat;
use members::{Change, Members};

use super::{crews::Crews, services::Services};
use crate::{
    clock::{Audience, Clock},
    tuning::SIGHTING_HEARD_WITHIN,
};

pub(super) struct Control {
    clock: Clock,
    /// This machine's wall clock when its steady clock was at zero, as of the last heartbeat.
    own_epoch_us: i64,
    council: Seat,
    pub members: Members,
    proofs: ProofGossip,
}

impl Control {
    /// Takes up what the disk holds. `nonce` is for rejoining the council.
    pub fn start(now: Now, services: &mut Services, nonce: Hash) -> io::Result<Self> {
        let Services { world, me, store, .. } = services;
        let councillor = Councillor::new(
            *me,
            store.votes.fence(COUNCIL),
            store.votes.in_council().clone(),
            nonce,
        );
        let mut control = Self {
            clock: Clock::new(world.clone(), *me, store.clock.entry(world).cloned()),
            own_epoch_us: now.unix_us.saturating_sub_unsigned(now.steady.0),
            council: Seat::new(councillor),
            members: Members::default(),
            proofs: ProofGossip::default(),
        };
        control.learn_from_entry(&mut services.verifier);
        let Services { world, store, verifier, .. } = services;
        store.amendments.closings()?.iter().for_each(|closing| _ = verifier.commit(closing));
        control.clock.movement.add(world, None, store.clock.sightings().clone());
        control.vouch_for_overrun(services);
        control.review_convictions(services);
        control.members.choose_contacts(services, &mut control.clock);
        Ok(control)
    }

    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    pub fn audience(&mut self) -> &mut Audience {
        &mut self.clock.audience
    }

    pub fn council_standing(&self, world: &World) -> Option<Standing> {
        self.council.councillor.standing(world, self.clock.entry())
    }

    /// When the councillor next needs a turn.
    pub fn council_alarm(&self) -> Moment {
        self.council.alarm
    }

    pub fn on_up(&mut self, services: &mut Services, server: ServerId) {
        if self.members.contacts().contains(&server) {
            convictions::remind_of_liars(services, server);
        }
        self.clock.gossip.on_up(server);
        self.members.on_up(server);
    }

    pub fn on_heartbeat(&mut self, now: Moment, from: ServerId) {
        self.council.councillor.on_heartbeat(now, from);
        self.members.on_heartbeat(now, from);
    }

    /// Call it at each heartbeat.
    pub fn watch_for_deaths(&mut self, now: Moment, services: &mut Services, crews: &Crews) {
        let time = (now, self.unix_us(now, crews));
        self.members.watch_for_deaths(time, self.clock.in_force(), services, crews);
    }

    pub fn on_absence(
        &mut self,
        now: Moment,
        services: &mut Services,
        from: ServerId,
        report: AbsenceReport,
    ) -> Result<(), ProofError> {
        self.members.standby.on_report(now, services, from, report)
    }

    /// See [`Councillor::hold_to`].
    pub fn hold_to(&mut self, edition: EditionId) {
        self.council.councillor.hold_to(edition);
    }

    pub fn convict(&mut self, services: &mut Services, evidence: Evidence, servers: Vec<ServerId>) {
        if self.proofs.take(services, self.members.contacts(), evidence, servers) {
            self.review_convictions(services);
        }
    }

    /// Call it whenever the proofs, the entry or the edition change.
    fn review_convictions(&mut self, services: &mut Services) {
        self.council.bring(convictions::review(services, self.clock.entry()));
    }

    pub fn spread_proofs(&mut self, now: Moment, services: &mut Services) {
        self.proofs.spread(now, services, self.members.contacts(), self.clock.entry());
    }

    /// Makes durable any amendment or closing that is new since the last call. Unless there is none, the
    /// caller must choose its replicas anew, and then call [`Control::regroup`].
    pub fn save_news(&mut self, services: &mut Services) -> io::Result<Change> {
        let change = self.members.save_news(services, &self.clock)?;
        if change != Change::None {
            self.review_convictions(services);
        }
        Ok(change)
    }

    /// Chooses the contacts anew, and returns the servers that are none any more.
    pub fn regroup(&mut self, services: &mut Services) -> BTreeSet<ServerId> {
        let before = self.members.contacts().clone();
        self.members.choose_contacts(services, &mut self.clock);
        self.clock.forget_headers();
        for server in self.members.contacts() - &before {
            convictions::remind_of_liars(services, server);
        }
        &before - self.members.contacts()
    }

    pub fn advance_council(&mut self, now: Moment, services: &mut Services, crews: &mut Crews) {
        while self.council.alarm <= now {
            self.council.alarm = Moment::NEVER;
            let alarm = self.without_council_turn(now, services, crews, Councillor::advance);
            self.council.alarm = self.council.alarm.min(alarm);
        }
    }

    /// Calls the councillor, gives it a turn in the next step, and carries out its effects.
    pub fn with_councillor<T>(
        &mut self,
        now: Moment,
        services: &mut Services,
        crews: &mut Crews,
        call: impl FnOnce(&mut Councillor, &mut Chamber) -> T,
    ) -> T {
        self.council.alarm = Moment(0);
        self.without_council_turn(now, services, crews, call)
    }

    fn without_council_turn<T>(
        &mut self,
        now: Moment,
        services: &mut Services,
        crews: &mut Crews,
        call: impl FnOnce(&mut Councillor, &mut Chamber) -> T,
    ) -> T {
        let time = (now, self.unix_us(now, crews));
        let (result, effects) = self.council.call(time, services, &self.clock, call);
        for effect in effects {
            if let Some(certified) = council::carry_out(services, effect) {
                self.adopt(now, services, crews, certified);
            }
        }
        result
    }

    /// Has the replicas take in what is known of their peers, which may move their clocks.
    pub fn observe_peers(&mut self, now: Now, services: &mut Services, crews: &mut Crews) {
        crews.wake_each(|crew| crew.observe(&services.peers, now));
        self.own_epoch_us = now.unix_us.saturating_sub_unsigned(now.steady.0);
        if let Some(certified) = self.missed_change(&services.world) {
            self.adopt(now.steady, services, crews, certified);
        }
        self.review_clock(now.steady, services, crews);
    }

    /// The entry of the newest amendment, if it has a change of the clock that ours lacks. A pause that was
    /// called final must bind a roster that is seated later, whoever has told its members of their seats.
    fn missed_change(&self, world: &World) -> Option<Arc<CertifiedEntry>> {
        let (enacting, ours) = (world.edition().enacted()?.entry()?, self.clock.entry());
        (enacting.entry.motions > ours.motions && enacting.entry.rank() > ours.rank())
            .then(|| enacting.clone())
    }

    pub fn on_clock_news(
        &mut self,
        now: Moment,
        services: &mut Services,
        crews: &mut Crews,
        from: ServerId,
        news: ClockNews,
    ) -> Result<(), ProofError> {
        self.clock.on_news(from, &news);
        // The entry comes first, since it says whether the frontier counts.
        if let Some(certified) = news.entry.filter(|it| it.entry.rank() > self.clock.entry().rank())
        {
            services.verifier.clock_entry(&certified)?;
            if self.clock.is_undone_by(&certified) {
                self.clock.stop_for_rollback(self.last_tick_played(crews));
                self.review_clock(now, services, crews);
                return Ok(());
            }
            self.adopt(now, services, crews, certified);
        }
        // So do the overruns.
        let overruns = self.clock.overruns.news_in(news.overruns, Tick::NEVER);
        if !overruns.0.is_empty() {
            services.verifier.testimony(&overruns)?;
            if self.clock.add_overruns(overruns) {
                self.review_clock(now, services, crews);
            }
        }
        let unix_us = self.unix_us(now, crews);
        if let Some(frontier) = news.frontier.filter(|it| self.clock.wants(it, unix_us)) {
            frontier.verify(&mut services.verifier)?;
            self.clock.move_frontier(frontier);
            self.review_clock(now, services, crews);
        }
        if let Some(header) = news.unrecorded.filter(|it| self.clock.wants_unrecorded(it.played()))
        {
            header.verify(&mut services.verifier)?;
            self.clock.note_unrecorded(header);
            self.review_clock(now, services, crews);
        }
        // One that is dated ahead would excuse an outage which is still to come.
        let sightings = self.clock.movement.news_in(news.sightings, unix_us);
        if !sightings.0.is_empty() {
            services.verifier.testimony(&sightings)?;
            self.add_sightings(services, sightings);
            self.review_clock(now, services, crews);
        }
        Ok(())
    }

    fn add_sightings(&mut self, services: &mut Services, news: Sightings) {
        if self.clock.movement.add(&services.world, None, news) {
            services
                .store
                .clock
                .keep_sightings(&mut services.store.log, self.clock.movement.proven.1.clone());
        }
    }

    /// Takes a checked entry that outranks ours.
    fn adopt(
        &mut self,
        now: Moment,
        services: &mut Services,
        crews: &mut Crews,
        certified: Arc<CertifiedEntry>,
    ) {
        let played = self.last_tick_played(crews);
        if played > services.store.clock.overrun()
            && certified.entry.is_overrun(self.clock.entry(), played)
        {
            services.store.clock.keep_overrun(&mut services.store.log, played);
            self.vouch_for_overrun(services);
        }
        services.store.clock.keep_entry(&mut services.store.log, certified.clone());
        services.signer.flush_soon();
        self.clock.adopt(certified, services.store.log.written(), self.unix_us(now, crews));
        self.learn_from_entry(&mut services.verifier);
        self.review_convictions(services);
        self.review_clock(now, services, crews);
    }

    /// Signs the last tick that our disk says we have overrun, if there is one.
    fn vouch_for_overrun(&mut self, Services { world, me, store, signer, .. }: &Services) {
        let tick = store.clock.overrun();
        if tick > Tick(0) {
            let own = Overruns::signed(world, *me, signer.key(), tick);
            self.clock.overruns.own = (tick, own.clone());
            self.clock.add_overruns(own);
        }
    }

    fn last_tick_played(&self, crews: &Crews) -> Tick {
        crews.last_tick().unwrap_or_default().max(self.clock.furthest())
    }

    /// Adds to the world any amendment that our entry enacts.
    fn learn_from_entry(&mut self, verifier: &mut Verifier) {
        let enacted = self.clock.state().certified.as_ref().and_then(Enacted::by_council);
        if let Some(Err(why)) = enacted.map(|enacted| verifier.learn(enacted)) {
            tracing::error!(%why, "the control plane has enacted an unsound reconfiguration");
        }
    }

    /// Call it before the replicas' turns whenever their clocks may have jumped, as at a start.
    pub fn review_clock(&mut self, now: Moment, services: &mut Services, crews: &mut Crews) {
        let unix_us = self.unix_us(now, crews);
        let has_moved = self.have_regions_moved(now, services, crews);
        for crew in crews.iter() {
            let frontiers = crew.frontiers_beyond(self.clock.furthest());
            let clock = &self.clock;
            let counts = |it: &Frontier| clock.wants(it, unix_us);
            if let Some(frontier) = frontiers.filter(counts).max_by_key(Frontier::tick) {
                self.clock.move_frontier(frontier);
            }
        }
        for replica in crews.replicas() {
            let played = replica.tip().map(|tip| (replica.region(), tip.tick));
            let is_wanted = |played| self.clock.wants_unrecorded(played);
            if played.is_some_and(is_wanted)
                && let Some(header) =
                    replica.frontiers_beyond(Tick(0)).find(|it| is_wanted(it.played()))
            {
                self.clock.note_unrecorded(header);
            }
        }
        self.council.alarm = Moment(0);
        let locked = crews.replicas().filter_map(Replica::locked_tick).max();
        if self.clock.review(unix_us, locked.unwrap_or_default()) {
            crews.follow(self.clock.in_force(), now);
        }
        if let Some(unix_us) = self.clock.time_to_vouch_for().filter(|_| has_moved) {
            let own =
                Sightings::signed(&services.world, services.me, services.signer.key(), unix_us);
            self.clock.movement.own = (unix_us, own.clone());
            self.add_sightings(services, own);
        }
    }

    /// Whether our own regions have got further since the last call. Without a quorum they do not count,
    /// since a liar may be doling out old blocks to us.
    fn have_regions_moved(&mut self, now: Moment, services: &Services, crews: &Crews) -> bool {
        let (played, mut has_moved) = (self.clock.played, false);
        let (since, f) = (now - SIGHTING_HEARD_WITHIN, services.world.f());
        for crew in crews.iter() {
            let ticks = crew.replicas().filter_map(|replica| Some(replica.tip()?.tick));
            if let Some(tick) = ticks.max().filter(|tick| *tick > played) {
                self.clock.played = self.clock.played.max(tick);
                has_moved |= crew.has_heard_quorum_since(since, &services.peers, f);
            }
        }
        has_moved
    }

    /// The time by our groups, or by our own clock if we are in none.
    fn unix_us(&self, now: Moment, crews: &Crews) -> i64 {
        crews.unix_us(now).unwrap_or(self.own_epoch_us.saturating_add_unsigned(now.0))
    }

    /// Tells other servers and clients what is new. Returns when to call it again.
    pub fn spread_clock(
        &mut self,
        now: Moment,
        services: &mut Services,
        out: &mut dyn Outlet,
    ) -> Moment {
        let (all, alarm) = self.clock.take_news(now);
        for (to, news) in all {
            services.sender.add([to], Envelope::for_server(Message::Clock(news)));
        }
        self.clock.tell_clients(services.store.log.sequence(), out);
        alarm
    }
}
