//! Reports whose lines cross the world's edge.
//!
//! A region works a report back to the tick that plays it, and takes the nearest place in the world. From
//! there the entity would be off its line for good. So no report is played before its line has entered.

use baton_protocol::{COAST_SECONDS, Point, PositionReport, Tick, Velocity, World};

/// The first tick in which the line is in the world.
pub(super) fn entry(report: &PositionReport, world: &World) -> Tick {
    let back = Velocity { x: -report.velocity.x, y: -report.velocity.y };
    report.fix.tick.minus(ticks_inside(report.at, back, world))
}

/// Whether the edge has stopped its entity by this tick.
pub(super) fn is_stopped_by(report: &PositionReport, tick: Tick, world: &World) -> bool {
    let ticks = tick.since(report.fix.tick).min(COAST_SECONDS * world.tick_hz());
    ticks_inside(report.at, report.velocity, world) < ticks
}

/// For how many whole ticks a line from a place in the world stays inside.
fn ticks_inside(from: Point, velocity: Velocity, world: &World) -> u32 {
    let bounds = world.bounds();
    let along = |at: i32, speed: i32, min: i32, max: i32| {
        let room = u64::from(at.abs_diff(if speed < 0 { min } else { max - 1 }));
        let ticks = (room * u64::from(world.tick_hz())).checked_div(speed.unsigned_abs().into());
        ticks.and_then(|it| u32::try_from(it).ok()).unwrap_or(u32::MAX)
    };
    let east = along(from.x, velocity.x, bounds.min.x, bounds.max.x);
    east.min(along(from.y, velocity.y, bounds.min.y, bounds.max.y))
}
