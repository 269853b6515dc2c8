//! Reports whose lines cross the world's edge.
//!
//! A region works a report to the tick that plays it, and takes the nearest place in the world. From
//! there the entity would be off its line for good. So no report is played while its line is outside.

use baton_protocol::{COAST_SECONDS, Point, PositionReport, Tick, Velocity, World};

/// The first tick in which the line is in the world.
pub(super) fn entry(report: &PositionReport, world: &World) -> Tick {
    let back = Velocity { x: -report.velocity.x, y: -report.velocity.y };
    meets_edge(report.at, back, world).map_or(Tick(0), |(_, ticks)| report.fix.tick.minus(ticks))
}

/// If the line has left the world by `tick`: a report that stands where it left, and when that was.
pub(super) fn stopped_by(
    report: &PositionReport,
    tick: Tick,
    world: &World,
) -> Option<(PositionReport, Tick)> {
    let (at, ticks) = meets_edge(report.at, report.velocity, world)?;
    let stopped = PositionReport { at, velocity: Velocity::default(), ..*report };
    (ticks < tick.since(report.fix.tick).min(COAST_SECONDS * world.tick_hz()))
        .then(|| (stopped, report.fix.tick.plus(ticks)))
}

/// Where a line from a place in the world leaves it, and for how many whole ticks it stays inside.
fn meets_edge(from: Point, velocity: Velocity, world: &World) -> Option<(Point, u32)> {
    let bounds = world.bounds();
    let axes = [
        (from.x, velocity.x, bounds.min.x, bounds.max.x),
        (from.y, velocity.y, bounds.min.y, bounds.max.y),
    ];
    let moving = axes.into_iter().filter(|(_, speed, ..)| *speed != 0);
    let ways = moving.map(|(at, speed, min, max)| {
        let edge = if speed < 0 { min } else { max - 1 };
        (i64::from(edge.abs_diff(at)), i64::from(speed.unsigned_abs()))
    });
    let (room, speed) = ways.min_by(|a, b| (a.0 * b.1).cmp(&(b.0 * a.1)))?;
    let along = |at: i32, part: i32| (i64::from(at) + i64::from(part) * room / speed) as i32;
    let at = Point { x: along(from.x, velocity.x), y: along(from.y, velocity.y) };
    Some((at, u32::try_from(room * i64::from(world.tick_hz()) / speed).unwrap_or(u32::MAX)))
}
