//! Schedules that we have pledged for, and that are neither in force nor given up.
//!
//! Each has a **horizon**: the last tick that we vote for without it. Meanwhile we ask our mates for
//! their pledges. So either they give them, or the region passes the horizon without us, which frees us.
//!
//! Horizons lie in steps after the first tick that the schedule changes, and a server pledges for the step
//! after the one that its region is in. If the region moves into that step, mates can only pledge for the
//! next. Our pledge allows them to, and theirs allows us to do the same, so that a quorum names one step.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

use crate::tuning::{CLOCK_NEWS_EVERY, HORIZON_STEP_TICKS};

/// The last tick that a pledge lets us vote for without its schedule.
pub(crate) fn horizon(pledged: &Pledged) -> Tick {
    pledged.signed.schedule.first_change().plus(pledged.step.saturating_mul(HORIZON_STEP_TICKS))
}

/// The step of a new schedule that a tick is in. Step 1 takes in all earlier ticks too.
pub(crate) fn step_at(new: &Schedule, tick: Tick) -> u32 {
    tick.since(new.first_change()).div_ceil(HORIZON_STEP_TICKS).max(1)
}

struct Open {
    pledged: Pledged,
    next: Moment,
}

#[derive(Default)]
pub(super) struct OpenPledges(BTreeMap<(Rank, RegionId), Open>);

impl OpenPledges {
    pub fn get(&self, key: (Rank, RegionId)) -> Option<&Pledged> {
        self.0.get(&key).map(|open| &open.pledged)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Pledged> {
        self.0.values().map(|open| &open.pledged)
    }

    /// A new one is sent at once. Those who added to an old one have told our mates themselves.
    pub fn keep(&mut self, pledged: Pledged) {
        let next = self.0.get(&pledged.key()).map_or(Moment(0), |open| open.next);
        self.0.insert(pledged.key(), Open { pledged, next });
    }

    pub fn forget(&mut self, key: (Rank, RegionId)) {
        self.0.remove(&key);
    }

    /// Our mates are taking the same schedule, so they may now be able to follow the later ones.
    pub fn on_adopted(&mut self, held: Rank) {
        self.0.retain(|(rank, _), _| *rank > held);
        self.0.values_mut().for_each(|open| open.next = Moment(0));
    }

    /// Those to send to their regions' servers now, and when there will be more. Of a region's only
    /// the highest is sent, since that one settles the rest.
    pub fn take_due(&mut self, now: Moment) -> (Vec<Pledged>, Moment) {
        let (mut due, mut alarm, mut regions) = (Vec::new(), Moment::NEVER, BTreeSet::new());
        for (_, open) in self.0.iter_mut().rev().filter(|((_, region), _)| regions.insert(*region))
        {
            if open.next <= now {
                open.next = now + CLOCK_NEWS_EVERY;
                due.push(open.pledged.clone());
            }
            alarm = alarm.min(open.next);
        }
        (due, alarm)
    }
}
