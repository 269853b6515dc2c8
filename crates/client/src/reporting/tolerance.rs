//! Dead reckoning: whether a report says enough that the last one did not.

use baton_protocol::{COAST_SECONDS, FULL_TURN, PositionReport, Tick, World};

use super::{
    edges,
    tuning::{HEADING_TOLERANCE, REFRESH_SECONDS},
};

/// Whether going on from `last` is closer than `tolerance` millimetres to `new`, both now and
/// a second later. The second test keeps a stop or a turn from being left out.
pub(super) fn foretells(
    last: &PositionReport,
    new: &PositionReport,
    tolerance: u32,
    (now, world): (Tick, &World),
) -> bool {
    let tick_hz = world.tick_hz();
    let ticks = new.fix.tick.since(last.fix.tick);
    let gap_after = |seconds: u32| {
        let then = now.max(new.fix.tick).plus(seconds * tick_hz);
        let along = |PositionReport { at, velocity, fix }: &PositionReport| {
            let seconds =
                f64::from(then.since(fix.tick).min(COAST_SECONDS * tick_hz)) / f64::from(tick_hz);
            [(at.x, velocity.x), (at.y, velocity.y)]
                .map(|(at, speed)| f64::from(at) + f64::from(speed) * seconds)
        };
        let [x, y] = along(last);
        let [true_x, true_y] = along(new);
        (x - true_x).powi(2) + (y - true_y).powi(2)
    };
    let is_level = match (last.fix.altitude, new.fix.altitude) {
        (Some(last), Some(new)) => last.abs_diff(new) < tolerance,
        (last, new) => last == new,
    };
    let is_straight = match (last.fix.heading, new.fix.heading) {
        (Some(last), Some(new)) => {
            last.abs_diff(new).min(FULL_TURN - last.abs_diff(new)) <= HEADING_TOLERANCE
        }
        (last, new) => last == new,
    };
    // At the world's edge the entity stops, though its line goes on.
    let goes_on = !edges::is_stopped_by(last, now.max(new.fix.tick).plus(tick_hz), world);
    ticks < REFRESH_SECONDS * tick_hz
        && goes_on
        && is_level
        && is_straight
        && gap_after(0).max(gap_after(1)) < f64::from(tolerance).powi(2)
}
