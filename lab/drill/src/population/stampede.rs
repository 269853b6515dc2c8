//! People who stand still until their turn, cross one border, and stop.

use std::{f64::consts::FRAC_1_SQRT_2, ops::RangeInclusive};

use baton_protocol::*;
use rand::{Rng, RngExt, seq::SliceRandom};

use super::attributes;
use crate::scenario::{Map, Scenario, Stampede};

/// Millimetres a second.
const WALKING_SPEEDS: RangeInclusive<i32> = 1_000..=2_000;
/// Each walks for this many ticks on either side of the border, if the regions are that large.
const WALK_TICKS: i32 = 10;

pub(super) fn people(
    stampede: &Stampede,
    scenario: &Scenario,
    map: &Map,
    mut rng: impl Rng,
) -> impl Iterator<Item = Entity> {
    let [from, to] = [stampede.from, stampede.to].map(|cell| map.rect(map.region(cell)));
    let tick_hz = scenario.world.tick_hz as i32;
    let sides = [from, to].map(|rect| (rect.max.x - rect.min.x).min(rect.max.y - rect.min.y));
    let room = sides[0].min(sides[1]) / 2;
    let before = scenario.tick_at(stampede.at_s);
    // Ids in the order of crossing would pack better than those of any real crowd.
    let mut turns = Vec::from_iter(0..stampede.count());
    turns.shuffle(&mut rng);
    turns.into_iter().zip(0..).map(move |(turn, n): (u32, u32)| {
        let (x, east) = gate(from.min.x..from.max.x, to.min.x..to.max.x, &mut rng);
        let (y, north) = gate(from.min.y..from.max.y, to.min.y..to.max.y, &mut rng);
        let slant = if east * north == 0 { 1.0 } else { FRAC_1_SQRT_2 };
        // Along each axis that it moves on. It must gain a millimetre in every tick.
        let pace = (f64::from(rng.random_range(WALKING_SPEEDS)) * slant) as i32;
        let pace = pace.clamp(tick_hz, room.saturating_mul(tick_hz));
        let walk_ticks = WALK_TICKS.min(room.saturating_mul(tick_hz) / pace) as u32;
        let wait = f64::from(turn) * f64::from(tick_hz) / stampede.per_s;
        let crosses = before.plus(1 + wait as u32);
        let since = crosses.minus(walk_ticks);
        // Any start from which it is still inside one tick before it crosses, and then outside.
        let walked = |ticks: u32| pace * ticks as i32 / tick_hz;
        let run_up =
            rng.random_range(walked(crosses.since(since) - 1)..walked(crosses.since(since)));
        let velocity = Velocity { x: east * pace, y: north * pace };
        let from = Point { x: x - east * run_up, y: y - north * run_up };
        let agency = AgencyId((n % u32::from(scenario.world.agencies)) as u16);
        Entity {
            speed: f64::from(velocity.x).hypot(velocity.y.into()).ceil() as u32,
            motion: Motion { from, velocity, since, until: crosses.plus(walk_ticks), leg: 0 },
            attributes: attributes(stampede.attribute_bytes, &mut rng),
            ..Entity::still(Kind::Person, agency, from)
        }
    })
}

/// Along one axis: the last place inside `from` on the way to `to`, and which way that is.
fn gate(from: std::ops::Range<i32>, to: std::ops::Range<i32>, rng: &mut impl Rng) -> (i32, i32) {
    if from.end <= to.start {
        (from.end - 1, 1)
    } else if to.end <= from.start {
        (from.start, -1)
    } else {
        (rng.random_range(from.start.max(to.start)..from.end.min(to.end)), 0)
    }
}
