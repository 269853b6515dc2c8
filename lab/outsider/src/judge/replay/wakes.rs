//! What a tick may not leave undone. A missing event is as much a lie as a false one.

use baton_protocol::Status;

use super::Replay;
use crate::promise::{Promise, Verdict};

impl Replay<'_> {
    /// Four times a second, one from each queue of refused entities must ask again.
    fn is_probe_tick(&self) -> bool {
        self.tick.0.is_multiple_of(self.world.tick_hz().div_ceil(4))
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
