//! People who stand still until their turn, cross one border, and stop.

use baton_protocol::*;
use rand::{Rng, RngExt};

use crate::scenario::{Map, Scenario, Stampede};

/// Millimetres a second.
const WALKING_SPEED: i32 = 1_500;
/// Each walks for this many ticks on either side of the border, if the regions are that large.
const WALK_TICKS: i32 = 10;
/// As much as a resident of the standard scenarios carries.
const ATTRIBUTES: [u8; 16] = *b"stampede entity.";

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
    // A whole number of millimetres a tick, so that the tick of the crossing is exact.
    let step = (WALKING_SPEED / tick_hz).clamp(1, room);
    let walk_ticks = WALK_TICKS.min(room / step) as u32;
    let before = scenario.tick_at(stampede.at_s);
    (0..stampede.count()).map(move |n| {
        let crosses = before.plus(1 + (f64::from(n) * f64::from(tick_hz) / stampede.per_s) as u32);
        let since = crosses.minus(walk_ticks);
        let run_up = step * (crosses.since(since) as i32 - 1);
        let (x, east) = gate(from.min.x..from.max.x, to.min.x..to.max.x, &mut rng);
        let (y, north) = gate(from.min.y..from.max.y, to.min.y..to.max.y, &mut rng);
        let velocity = Velocity { x: east * step * tick_hz, y: north * step * tick_hz };
        let from = Point { x: x - east * run_up, y: y - north * run_up };
        let agency = AgencyId((n % u32::from(scenario.world.agencies)) as u16);
        Entity {
            speed: f64::from(velocity.x).hypot(velocity.y.into()).ceil() as u32,
            motion: Motion { from, velocity, since, until: crosses.plus(walk_ticks), leg: 0 },
            attributes: ATTRIBUTES[..].into(),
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
