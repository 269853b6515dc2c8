//! A starting population, so that a new world has something to watch.

use std::iter;

use baton_protocol::*;
use baton_region::StandardRules;
use baton_setup::Settlement;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const WALKING_MM_PER_S: u32 = 1_400;
const TURN_S: u32 = 30;

/// Three quarters live in three towns, and the rest anywhere.
pub fn invent(size: Point, count: u32) -> Vec<Settlement> {
    let mut dice = StdRng::seed_from_u64(0);
    let mut along = |length: i32, town: Option<f64>| {
        let share = match town {
            Some(centre) => centre + 0.15 * (dice.random::<f64>() - dice.random::<f64>()),
            None => dice.random(),
        };
        (share * f64::from(length)) as i32
    };
    let homes = [Some([0.3, 0.3]), Some([0.5, 0.75]), Some([0.8, 0.45]), None];
    let settle = |town: Option<[f64; 2]>| {
        let (x, y) = (along(size.x, town.map(|[x, _]| x)), along(size.y, town.map(|[_, y]| y)));
        Settlement { at: Point { x, y }, people: 1 }
    };
    homes.into_iter().cycle().take(count as usize).map(settle).collect()
}

/// People who wander from their homes, commanded by each agency in turn.
pub fn residents<'a>(
    region: RegionId,
    settlements: impl Iterator<Item = &'a Settlement>,
    agencies: usize,
    tick_hz: u32,
) -> impl Iterator<Item = Entity> {
    let homes = settlements.flat_map(|s| iter::repeat_n(s.at, s.people as usize));
    homes.zip(0..).map(move |(home, serial)| {
        let agency = AgencyId((serial as usize % agencies) as u16);
        let person = Entity {
            id: EntityId::new(region, serial),
            speed: WALKING_MM_PER_S,
            plan: Plan::Wander { turn_ticks: TURN_S * tick_hz },
            ..Entity::still(Kind::Person, agency, home)
        };
        StandardRules::set_off(person, Tick(0), tick_hz)
    })
}
