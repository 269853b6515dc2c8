//! Reports whose lines cross the world's edge.
//!
//! A region works a report back to the tick that plays it, and takes the nearest place in the world. From
//! there the entity would be off its line for good. So no report is played before its line has entered.

use baton_protocol::{PositionReport, Tick, World};

/// The first tick in which the line is in the world.
pub(super) fn entry(report: &PositionReport, world: &World) -> Tick {
    report.entered_at(world)
}

/// Whether the edge has stopped its entity by this tick.
pub(super) fn is_stopped_by(report: &PositionReport, tick: Tick, world: &World) -> bool {
    report.stopped_at(world).is_some_and(|last| last < tick)
}
