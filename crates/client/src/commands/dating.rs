//! The ticks in which a command is valid, which depend on what time it was issued.
//!
//! No command is signed by a time that the servers have not confirmed. Dated by a slow clock it
//! would have expired already. Dated by a fast one, a liar could keep it and have it applied hours
//! after its sender had given up.

use std::{mem, time::Duration};

use baton_protocol::*;

use super::{Commander, Target, Undated};
use crate::{Issued, News, clock::Clock, update::Updates};

impl Commander {
    /// The first and the last tick.
    pub(super) fn validity(&self, now: Now, target: Target) -> (Tick, Tick) {
        // A command is for an entity born before it is valid, and it was born by any tick at
        // which it was seen, whatever the clock says.
        let seen_at = self.places.of(target, &self.world).tick;
        let first = self.cadence.present(now, seen_at).next();
        (first, first.plus(self.validity_ticks - 1))
    }

    /// Call it once the time is confirmed. Commands whose dates were right are left as they are.
    pub(super) fn redate(&mut self, now: Now, clock: &Clock, updates: &mut Updates) {
        let tick_us = (Duration::from_secs(1) / self.world.tick_hz()).as_micros() as u64;
        for Undated { id, issued_at } in mem::take(&mut self.undated) {
            let truly = clock.correct(issued_at);
            let was_wrong = truly.unix_us.abs_diff(issued_at.unix_us) >= tick_us;
            let Some(key) = self.queued.get(&id).copied().filter(|_| was_wrong) else { continue };
            let validity = self.validity(truly, key.target);
            let queue = self.queues.get_mut(&key).expect("a queued command has its queue");
            let command = queue.command_mut(id.number);
            (command.valid_from, command.valid_until) = validity;
            updates.push(now, News::Redated(Issued { id, command: command.clone() }));
        }
    }
}
