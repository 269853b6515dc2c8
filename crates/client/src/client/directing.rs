//! Reading and changing the world's clock: draft a schedule, have f+1 agencies sign it, submit it.

use std::{sync::Arc, time::Duration};

use baton_protocol::*;
use baton_transport::now;

use super::{Client, Reply, worker::lock};
use crate::{Error, News, tuning::CHANGE_LEAD_US};

/// How long silent servers are waited for, when it matters what each of them says.
const ROLL_CALL: Duration = Duration::from_secs(2);

impl Client {
    /// See [`Session::schedule`](crate::Session::schedule). It is a guess until the time is confirmed.
    pub fn schedule(&self) -> Arc<Schedule> {
        lock(&self.shared).session.schedule().clone()
    }

    /// See [`Session::clock`](crate::Session::clock).
    pub fn clock(&self) -> ClockState {
        lock(&self.shared).session.clock().clone()
    }

    /// `None` while the charter's own schedule is in force.
    pub fn signed_schedule(&self) -> Option<Arc<SignedSchedule>> {
        self.clock().schedule
    }

    /// See [`Session::clocks`](crate::Session::clocks).
    pub fn clocks(&self) -> Vec<(ServerId, ClockState)> {
        let shared = lock(&self.shared);
        shared.session.clocks().map(|(server, state)| (server, state.clone())).collect()
    }

    /// The schedule that makes this change at a Unix time, or else two seconds from now. After an
    /// outage, any change but [`ClockChange::CatchUp`] goes on from where the world stopped.
    pub fn draft(
        &self,
        change: ClockChange,
        at_us: Option<i64>,
        timeout: Duration,
    ) -> Result<Schedule, Error> {
        let regions = Vec::from_iter(self.world.region_ids());
        if self.confirm_time(&regions, timeout).wait()?.phase == Phase::Interrupted {
            // Hear from all who can be heard, since one may know of a later tick.
            let all = Vec::from_iter(self.world.edition().server_ids());
            self.status(&all, timeout.min(ROLL_CALL)).wait()?;
        }
        let at_us = at_us.unwrap_or(self.time().unix_us + CHANGE_LEAD_US);
        let draft = self.clock().draft(&self.world, change, at_us)?;
        self.check_draft(&draft).map(|()| draft)
    }

    /// What to check before signing a schedule, once the time is confirmed: that it is sound, takes
    /// the next number, and leaves the past alone. Whether it is wanted is for the caller to judge.
    pub fn check_draft(&self, draft: &Schedule) -> Result<(), Error> {
        let (clock, time) = (self.clock(), self.time());
        // A few servers that are cut off take themselves to be interrupted. To go on from where they
        // stopped would halt all the rest until the clock had caught up with them.
        let (heard, servers) = (self.clocks().len(), self.world.edition().servers().len());
        if time.phase == Phase::Interrupted && 2 * heard <= servers {
            return Err(Error::OutageUncertain { heard, servers });
        }
        Ok(clock.check_next(&self.world, draft, time.unix_us)?)
    }

    /// See [`Session::submit`](crate::Session::submit).
    pub fn submit(&self, signed: SignedSchedule, timeout: Duration) -> Reply<()> {
        self.ask(
            |session| session.submit(now(), Arc::new(signed), timeout),
            |news| matches!(news, News::Submitted(_)).then_some(()),
        )
    }
}
