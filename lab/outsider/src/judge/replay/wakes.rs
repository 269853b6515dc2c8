//! What a tick may not leave undone. A missing event is as much a lie as a false one.

use baton_protocol::Status;

use super::{Queue, Replay};
use crate::promise::{Promise, Verdict};

/// How many refused entities follow each of their agency and kind that is accepted.
const FOLLOWERS: usize = 16;

impl Replay<'_> {
    /// Four times a second, one from each queue of refused entities must ask again.
    fn is_probe_tick(&self) -> bool {
        self.tick.0.is_multiple_of(self.world.tick_hz().div_ceil(4))
    }

    /// A closed border is asked only by probes, and an open one is not left to them.
    pub(super) fn judge_queues(&self, verdict: &mut Verdict) {
        let tick = self.tick;
        for (here, region) in self.world.region_ids().zip(&self.regions) {
            let count = |all: &[Queue], queue| all.iter().filter(|it| **it == queue).count();
            let asked = |queue| count(&region.retried, queue);
            let turns = |queue| {
                usize::from(self.is_probe_tick()) + FOLLOWERS * count(&region.let_in, queue)
            };
            let what = |queue| {
                let (asked, turns) = (asked(queue), turns(queue));
                format!(
                    "region {here}, tick {tick}: {asked} of {queue:?} asked, with {turns} turns"
                )
            };
            for &queue in &region.retried {
                verdict.case(Promise::Probes, asked(queue) <= turns(queue), || what(queue));
            }
            for &queue @ (to, agency, kind) in &region.let_in {
                // Under this load only an attacker has no budget to spare.
                let may_go = self.has_room(here, to, agency) && !self.has_bloated(agency);
                let is_left = region.live.values().any(|it| {
                    matches!(it.status, Status::Refused { to: there, retry } if there == to && retry <= tick)
                        && (it.agency, it.kind) == (agency, kind)
                });
                let followed = !(may_go && is_left) || asked(queue) >= turns(queue);
                verdict.require(Promise::Reopens, followed, || what(queue));
                verdict.cases(Promise::Reopens, (asked(queue) > 0).into());
            }
        }
    }

    pub(super) fn judge_sleepers(&self, verdict: &mut Verdict) {
        let tick = self.tick;
        for (here, region) in self.world.region_ids().zip(&self.regions) {
            for entity in region.live.values() {
                let throttled = region.throttled.contains(&entity.agency);
                let (promise, may_sleep) = match entity.status {
                    Status::Free => {
                        let at = self.along(&entity.motion, tick);
                        let inside = self.world.region(here).bounds.contains(at);
                        let ahead = self.beyond(here, entity, tick.next());
                        let due = entity.motion.until <= tick
                            || ahead.is_some_and(|to| self.has_room(here, to, entity.agency));
                        (Promise::Wakes, inside && (throttled || !due))
                    }
                    Status::Held { to, .. } => {
                        (Promise::Hold, throttled || !self.has_room(here, to, entity.agency))
                    }
                    Status::Refused { to, retry } => {
                        let in_turn = tick < retry
                            || !self.is_probe_tick()
                            || region.retried.contains(&(to, entity.agency, entity.kind));
                        (Promise::Wakes, in_turn && retry <= tick.plus(self.world.tick_hz()))
                    }
                    Status::Aboard(vehicle) => (Promise::Wakes, region.live.contains_key(&vehicle)),
                };
                verdict.case(promise, may_sleep, || {
                    format!("region {here}, tick {tick}: nothing was done about {entity:?}")
                });
            }
        }
    }
}
