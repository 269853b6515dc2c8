//! Takes schedules from clients and other servers, and has the replicas follow the one in force.

use std::sync::Arc;

use baton_group::{ClockNews, Envelope, Message};
use baton_protocol::*;

use super::Node;

impl Node {
    pub fn clock(&self) -> &ClockState {
        self.clock.state()
    }

    /// The one that the replicas go by.
    pub fn schedule(&self) -> &Arc<Schedule> {
        self.clock.in_force()
    }

    /// A client's schedule must leave the past alone.
    pub(super) fn on_submitted(
        &mut self,
        now: Moment,
        link: Link,
        signed: Arc<SignedSchedule>,
        out: &mut dyn Outlet,
    ) {
        let (new, id) = (&signed.schedule, signed.schedule.id());
        let Some(unix_us) = self.groups_time(now).filter(|_| id != self.clock.rank().id()) else {
            return;
        };
        let follows = self.clock().check_new(&self.world, new, unix_us);
        match self.verifier.schedule(&signed).and(follows) {
            Ok(()) => self.adopt(now, signed),
            Err(why) => out.send(link, &encode(&Response::ScheduleRefused { id, why })),
        }
    }

    pub(super) fn on_clock_news(
        &mut self,
        now: Moment,
        from: ServerId,
        news: ClockNews,
    ) -> Result<(), ProofError> {
        self.clock.on_news(from, &news);
        if let Some(frontier) = news.frontier.filter(|it| it.tick() > self.clock.reached()) {
            frontier.verify(&mut self.verifier)?;
            self.clock.move_frontier(frontier);
            self.watch_for_outage(now);
        }
        if let Some(signed) = news.schedule.filter(|it| it.schedule.rank() > self.clock.rank()) {
            self.verifier.held_schedule(&signed).map_err(|_| ProofError::BadSignature)?;
            if self.groups_time(now).is_some_and(|us| self.clock.is_credible(&signed.schedule, us))
            {
                self.adopt(now, signed);
            }
        }
        Ok(())
    }

    fn adopt(&mut self, now: Moment, signed: Arc<SignedSchedule>) {
        let (number, signers) = (signed.schedule.number(), Vec::from_iter(signed.signers()));
        tracing::info!(number, ?signers, last_tick = ?signed.schedule.last_tick(), "a new schedule is in force");
        let logged = self.store.keep_schedule(signed.clone());
        self.unsealed.must_flush = true;
        self.clock.adopt(signed, logged);
        self.watch_for_outage(now);
        self.follow_clock(now);
    }

    /// Call it before the replicas' turns whenever their clocks may have jumped, as at a start.
    pub(super) fn watch_for_outage(&mut self, now: Moment) {
        for hosted in self.replicas.values() {
            if let Some(frontier) = hosted.replica.frontier_beyond(self.clock.reached()) {
                self.clock.move_frontier(frontier);
            }
        }
        if self.groups_time(now).is_some_and(|unix_us| self.clock.review(unix_us)) {
            self.follow_clock(now);
        }
    }

    fn follow_clock(&mut self, now: Moment) {
        self.peers.note_new_schedule(now);
        self.postdated.release();
        for hosted in self.replicas.values_mut() {
            hosted.replica.follow(self.clock.in_force().clone(), now);
            hosted.alarm = Moment(0);
        }
    }

    pub(super) fn spread_clock(&mut self, now: Moment) {
        for (to, news) in self.clock.take_news(now) {
            // An envelope must name one of its receiver's regions, and any will do.
            if let Some(region) = self.world.edition().hosted_by(to).next() {
                self.sender.add([to], Envelope { region, message: Message::Clock(news) });
            }
        }
    }
}
