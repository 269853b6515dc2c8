//! What becomes of commands when a new schedule sets the present back, as when the agencies give up
//! the time that an outage has missed.
//!
//! Commands that were dated or aimed by the old schedule would take effect hours late, and hold up
//! all later ones until then. One that has been signed cannot be dated again, since both copies
//! might take effect. So the client gives them all up, and says that their outcome is unknown.

use std::{mem, sync::Arc};

use baton_protocol::*;

use super::{Births, Commander};
use crate::{Error, News, feed::Feeds, tuning::SET_BACK_SECONDS, update::Updates};

impl Commander {
    pub fn follow(
        &mut self,
        now: Now,
        schedule: &Arc<Schedule>,
        feeds: &mut Feeds,
        updates: &mut Updates,
    ) {
        if Arc::ptr_eq(&self.cadence.schedule, schedule) {
            return;
        }
        self.cadence.schedule = schedule.clone();
        let ahead = self.cadence.furthest.since(self.cadence.present(now, Tick(0)));
        if ahead <= SET_BACK_SECONDS * self.world.tick_hz() {
            return;
        }
        let mut lost = Vec::from_iter(mem::take(&mut self.queued).into_keys());
        lost.extend(mem::take(&mut self.doubts).into_keys());
        lost.extend(mem::take(&mut self.recalls).ids());
        lost.sort();
        lost.into_iter().for_each(|id| updates.push(now, News::Unknown(id, Error::ClockSetBack)));
        self.queues.clear();
        self.undated.clear();
        self.births = Births::default();
        self.given_up_until = self.given_up_until.max(self.watches.last_tick());
        self.watches.clear(feeds);
        self.cadence.furthest = Tick(0);
    }
}
