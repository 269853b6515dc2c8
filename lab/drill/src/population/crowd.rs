//! One member of a crowd: where it stands, and the plan that gives it the crowd's motion.

use std::f64::consts::TAU;

use baton_protocol::*;
use baton_region::StandardRules;
use rand::{Rng, RngExt, seq::IteratorRandom};

use crate::scenario::{Crowd, Gait, Map, Scenario, millimetres};

/// A member somewhere in this region, for genesis or for a spawn.
pub(crate) fn newcomer(
    crowd: &Crowd,
    region: RegionId,
    scenario: &Scenario,
    map: &Map,
    rng: &mut impl Rng,
) -> Spawn {
    let Rect { min, max } = map.rect(region);
    let mut at = Point { x: rng.random_range(min.x..max.x), y: rng.random_range(min.y..max.y) };
    let [slowest, fastest] = crowd.speed_mps.unwrap_or_default().map(millimetres);
    let [x, y] = crowd.point_m.unwrap_or_default().map(millimetres);
    let point = Point { x, y };
    let away = [f64::from(at.x) - f64::from(x), f64::from(at.y) - f64::from(y)];
    let plan = match crowd.motion {
        Gait::Still => Plan::Stop,
        Gait::Wander => {
            let turn_ticks = crowd.turn_s.unwrap_or_default() * f64::from(scenario.world.tick_hz);
            Plan::Wander { turn_ticks: (turn_ticks.round() as u32).max(1) }
        }
        Gait::Flee => Plan::Coast(towards(away[1].atan2(away[0]))),
        Gait::Converge => Plan::Goto(map.bounds().clamp(point)),
        Gait::Orbit => Plan::Orbit {
            centre: map.bounds().clamp(point),
            radius: away[0].hypot(away[1]).round() as u32,
        },
        Gait::Patrol => {
            patrol(&mut at, millimetres(crowd.leg_m.unwrap_or_default()), region, map, rng)
        }
    };
    let speed = rng.random_range(slowest..=fastest) as u32;
    Spawn::unlabelled(crowd.kind, at, speed, plan, attributes(crowd.attribute_bytes, rng))
}

/// A member that is there at genesis, already on its first leg or waiting for the crowd's start.
pub(crate) fn founder(
    Spawn { kind, at, speed, plan, attributes, .. }: Spawn,
    id: EntityId,
    agency: AgencyId,
    crowd: &Crowd,
    scenario: &Scenario,
) -> Entity {
    let entity = Entity { id, speed, plan, attributes, ..Entity::still(kind, agency, at) };
    let start = crowd.start_s.map_or(Tick(0), |start_s| scenario.tick_at(start_s));
    StandardRules::set_off(entity, start, scenario.world.tick_hz)
}

pub(crate) fn attributes(length: usize, rng: &mut impl Rng) -> Attributes {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes[..].into()
}

pub(crate) fn heading(rng: &mut impl Rng) -> Velocity {
    towards(rng.random_range(0.0..TAU))
}

fn towards(radians: f64) -> Velocity {
    const LENGTH: f64 = 100_000.0;
    Velocity {
        x: (LENGTH * radians.cos()).round() as i32,
        y: (LENGTH * radians.sin()).round() as i32,
    }
}

/// A leg across one of the region's inner borders. The walker is moved to the leg's near half, and
/// heads for either end, so a crowd crosses at a steady rate from the first tick.
fn patrol(at: &mut Point, leg: i32, region: RegionId, map: &Map, rng: &mut impl Rng) -> Plan {
    let (here, world) = (map.rect(region), map.bounds());
    let sides = [
        (here.min.x > world.min.x, Point { x: here.min.x, ..*at }, [-1, 0]),
        (here.max.x < world.max.x, Point { x: here.max.x, ..*at }, [1, 0]),
        (here.min.y > world.min.y, Point { y: here.min.y, ..*at }, [0, -1]),
        (here.max.y < world.max.y, Point { y: here.max.y, ..*at }, [0, 1]),
    ];
    let inner = sides.into_iter().filter(|(inner, ..)| *inner);
    let (_, middle, [east, north]) = inner.choose(rng).expect("the world has two regions");
    let out = |mm: i32| Point {
        x: middle.x.saturating_add(east * mm),
        y: middle.y.saturating_add(north * mm),
    };
    *at = here.clamp(out(-rng.random_range(0..=leg / 2)));
    let [near, far] = [-leg / 2, leg / 2].map(|mm| world.clamp(out(mm)));
    if rng.random() { Plan::Patrol(near, far) } else { Plan::Patrol(far, near) }
}
