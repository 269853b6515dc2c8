//! The other way to find who is due: step every entity, in memory order, with no division and
//! no branch that is hard to predict.

use baton_protocol::*;

use super::slab::{Slab, Slot};

pub(super) fn due(slab: &Slab, bounds: Rect, now: Tick, tick_hz: u32) -> Vec<(EntityId, Slot)> {
    let tick_hz = i64::from(tick_hz);
    let outside = |from: i32, speed: i32, ticks: i64, min: i32, max: i32| {
        // Positions round towards `from`.
        let (moved, from) = (i64::from(speed) * ticks, i64::from(from));
        let moved = moved + ((moved >> 63) & (tick_hz - 1));
        (moved < (i64::from(min) - from) * tick_hz) | (moved >= (i64::from(max) - from) * tick_hz)
    };
    let mut waking = Vec::new();
    slab.for_each(|slot, record| {
        let Motion { from, velocity, since, until, .. } = record.entity.motion;
        let ticks = now.since(since).into();
        let due = match record.entity.status {
            Status::Free => {
                (until <= now)
                    | outside(from.x, velocity.x, ticks, bounds.min.x, bounds.max.x)
                    | outside(from.y, velocity.y, ticks, bounds.min.y, bounds.max.y)
            }
            Status::Refused { retry, .. } => retry <= now,
            Status::Held { .. } | Status::Aboard(_) => false,
        };
        if due {
            waking.push((record.entity.id, slot));
        }
    });
    waking.sort_unstable();
    waking
}
