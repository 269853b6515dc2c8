//! An honest agency that is heavy and uneven, under the default quotas. It has a busy town in one
//! region, a desk that commands it, and cars whose road the neighbours keep closing.

use std::ops::Range;

use baton_protocol::*;
use baton_region::StandardRules;

use crate::{dice::Dice, stage};

/// The seeds from this one on, up to those with amendments, have a town. They take several times as
/// long as the others.
pub const FIRST_TOWN_SEED: u64 = 1_000_000_000_000;
/// It has no server in any world, so it never lies.
pub const AGENCY: AgencyId = AgencyId(0);
pub const REGION: RegionId = RegionId(0);
/// The serial numbers of its entities, which come first in their region's genesis.
pub const PEOPLE: Range<u32> = 0..800;
pub const CARS: Range<u32> = 800..1_400;
/// With the people's turns, that is several times what one region's own rates allow.
pub const COMMANDS_PER_S: u32 = 1_500;

pub fn founders(dice: &mut Dice, home: Rect, tick_hz: u32) -> Vec<Entity> {
    let found = |serial| {
        let at = stage::place(dice, home);
        let (kind, plan) = if PEOPLE.contains(&serial) {
            // It turns in every tick.
            (Kind::Person, Plan::Patrol(at, home.clamp(Point { x: at.x + 1, y: at.y - 1 })))
        } else {
            (Kind::Vehicle, Plan::Coast(stage::heading(dice)))
        };
        let entity = Entity { speed: stage::speed(dice), plan, ..Entity::still(kind, AGENCY, at) };
        StandardRules::set_off(entity, Tick(0), tick_hz)
    };
    PEOPLE.chain(CARS).map(found).collect()
}

pub fn is_car(id: EntityId) -> bool {
    id.birth() == Some(REGION) && CARS.contains(&id.serial())
}
