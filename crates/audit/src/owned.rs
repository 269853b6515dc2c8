//! An entity as a reader of a recording is shown it.

use baton_protocol::{AgencyId, Entity, Motion, Point, RegionId, Tick, Velocity};

/// An entity at one tick, with the region that owns it.
#[derive(Clone, Copy, Debug)]
pub struct Owned<'a> {
    pub owner: RegionId,
    pub entity: &'a Entity,
    /// Its borrower, or else its own agency, or the heir of that one.
    pub commander: AgencyId,
    /// A rider is where its vehicle is, and a frozen entity goes no further than the border.
    pub position: Point,
    /// That with which it goes on from there, which is zero while it waits.
    pub velocity: Velocity,
    /// It waits for its id, which colluders have given to another entity.
    pub is_set_aside: bool,
}

pub fn velocity(motion: &Motion, now: Tick, is_free: bool) -> Velocity {
    let is_moving = is_free && (motion.since..motion.until).contains(&now);
    if is_moving { motion.velocity } else { Velocity::default() }
}
