//! A server's copy of the world's clock: which schedule is in force, and who has yet to hear of it.
//!
//! A schedule is no block's input, because a paused world commits nothing and could never resume.
//! Nor need it be, since it bears only on when ticks are played. Servers pass it on until all their
//! contacts hold it, and the one of the highest [`Rank`] wins.

pub(crate) mod drafts;
mod gossip;
mod outage;

use std::{collections::BTreeSet, sync::Arc};

use baton_group::{ClockNews, Frontier};
use baton_protocol::*;
use gossip::Gossip;
use outage::Outage;

use crate::tuning::SCHEDULE_LATE_MAX;

pub(crate) struct Clock {
    world: Arc<World>,
    state: ClockState,
    /// Of the agreed schedule.
    rank: Rank,
    in_force: Arc<Schedule>,
    outage: Outage,
    gossip: Gossip,
    /// The clients that have asked the time, and what they have been told.
    clients: BTreeSet<Link>,
    told: (ClockState, Option<Hash>),
    /// Clients are told of the present state once the log's sequence number is this. One that has
    /// put a schedule in force then knows that it will outlast a power cut.
    tell_at: Option<u64>,
}

impl Clock {
    pub fn new(
        world: Arc<World>,
        schedule: Option<Arc<SignedSchedule>>,
        contacts: &BTreeSet<ServerId>,
    ) -> Self {
        let state = ClockState { schedule, interrupted_at: None };
        Self {
            rank: state.agreed(&world).rank(),
            in_force: Arc::new(state.in_force(&world)),
            outage: Outage::default(),
            gossip: Gossip::new(contacts),
            clients: BTreeSet::new(),
            told: (state.clone(), state.digest()),
            tell_at: None,
            state,
            world,
        }
    }

    pub fn state(&self) -> &ClockState {
        &self.state
    }

    pub fn rank(&self) -> Rank {
        self.rank
    }

    pub fn in_force(&self) -> &Arc<Schedule> {
        &self.in_force
    }

    /// Whether to take a contact's schedule, which is well signed and outranks ours.
    ///
    /// We may be hearing of it late, so it may change the recent past. To change more, it must be
    /// what f+1 agencies are following. Otherwise an agency that was asked for the last signature
    /// could keep the schedule, and bring it out hours later.
    pub fn is_credible(&self, new: &Schedule, unix_us: i64) -> bool {
        let holders = self.gossip.holders(new.id()).map(|it| self.world.edition().agency_of(it));
        let lately_us = unix_us.saturating_sub(SCHEDULE_LATE_MAX.as_micros() as i64);
        self.state.check_new(&self.world, new, lately_us).is_ok()
            || BTreeSet::from_iter(holders).len() > self.world.f()
    }

    /// Takes a checked schedule that outranks ours. It is on disk once the log has passed `logged`.
    pub fn adopt(&mut self, signed: Arc<SignedSchedule>, logged: u64) {
        self.rank = signed.schedule.rank();
        self.tell_at = Some(logged + 1);
        self.outage.forget_progress();
        self.gossip.hurry();
        self.state.schedule = Some(signed);
        self.in_force = Arc::new(self.state.in_force(&self.world));
    }

    /// The latest tick that any region is known to have reached.
    pub fn reached(&self) -> Tick {
        self.outage.reached(&self.world)
    }

    /// It must be checked, and later than [`Clock::reached`].
    pub fn move_frontier(&mut self, frontier: Frontier) {
        self.outage.move_frontier(frontier);
    }

    /// Stops the clock if the whole world has been out, or lets it go again. Returns whether the
    /// schedule in force has changed.
    pub fn review(&mut self, unix_us: i64) -> bool {
        let stop = self.outage.review(&self.world, self.state.agreed(&self.world), unix_us);
        match (self.state.interrupted_at, stop) {
            (before, after) if before == after => return false,
            (None, Some(tick)) => {
                tracing::warn!(%tick, "no region is known to have committed for a long time, so the clock stands still until one has, or until `baton clock resume` or `baton clock catch-up`");
                self.gossip.hurry();
            }
            (_, None) => tracing::info!("the clock is no longer interrupted"),
            _ => {}
        }
        self.state.interrupted_at = stop;
        self.in_force = Arc::new(self.state.in_force(&self.world));
        self.tell_at.get_or_insert(0);
        true
    }

    pub fn regroup(&mut self, contacts: &BTreeSet<ServerId>) {
        self.gossip.regroup(contacts);
    }

    pub fn on_up(&mut self, server: ServerId) {
        self.gossip.on_up(server);
    }

    pub fn on_news(&mut self, from: ServerId, news: &ClockNews) {
        self.gossip.on_news(from, news);
    }

    /// What to tell other servers now. A world whose clock nobody has touched has nothing to tell.
    pub fn take_news(&mut self, now: Moment) -> Vec<(ServerId, ClockNews)> {
        self.gossip.take(now, (&self.state, self.rank.id()), self.outage.frontier())
    }

    /// When [`Clock::take_news`] may have more.
    pub fn alarm(&self) -> Moment {
        self.gossip.alarm()
    }

    /// A client has asked the time. Returns the digest of what it has been told.
    pub fn greet_client(&mut self, link: Link, out: &mut dyn Outlet) -> Option<Hash> {
        if self.clients.insert(link) && self.told.1.is_some() {
            out.send(link, &encode(&self.for_clients()));
        }
        self.told.1
    }

    pub fn for_clients(&self) -> Response {
        Response::Clock(self.told.0.clone())
    }

    pub fn forget_client(&mut self, link: Link) {
        self.clients.remove(&link);
    }

    pub fn tell_clients(&mut self, synced: u64, out: &mut dyn Outlet) {
        if self.tell_at.take_if(|needed| *needed <= synced).is_some() && self.told.0 != self.state {
            self.told = (self.state.clone(), self.state.digest());
            let frame = encode(&self.for_clients());
            self.clients.iter().for_each(|link| out.send(*link, &frame));
        }
    }
}
