//! When entities will cross the edge of a watch's area. No event says so, and to look at every entity in
//! every tick would cost far more than all the events do.

use std::collections::BTreeSet;

use baton_client::Reckoning;
use baton_protocol::{Entity, EntityId, Motion, Rect, Status, Tick};

/// An entity is looked at again by the next multiple of this, so that the alarms of legs which were cut
/// short do not pile up.
const HORIZON_TICKS: u32 = 1_024;

/// For one region that the edge runs through.
#[derive(Default)]
pub struct Edges {
    alarms: BTreeSet<(Tick, EntityId)>,
}

impl Edges {
    /// Sets an alarm for the next tick at which the entity may enter or leave the area.
    pub fn expect(&mut self, id: EntityId, carrier: &Entity, area: Rect, now: Reckoning) {
        let horizon = now.tick.plus(HORIZON_TICKS - now.tick.0 % HORIZON_TICKS);
        let is_free = carrier.status == Status::Free;
        let next = is_free.then(|| next_crossing(&carrier.motion, area, now)).flatten();
        self.alarms.extend(next.map(|tick| (tick.min(horizon), id)));
    }

    /// A tree's nodes are at least half full.
    pub fn bytes(&self) -> usize {
        2 * self.alarms.len() * size_of::<(Tick, EntityId)>()
    }

    pub fn take_due(&mut self, tick: Tick) -> impl Iterator<Item = EntityId> {
        self.alarms.extract_if(..(tick.next(), EntityId(0)), |_| true).map(|(_, id)| id)
    }
}

/// The next tick of this leg at which it is on the other side of one of the area's four lines.
fn next_crossing(motion: &Motion, Rect { min, max }: Rect, now: Reckoning) -> Option<Tick> {
    let along = |from: i32, at: i32, speed: i32, lines: [i32; 2]| {
        let mut lines = lines.into_iter();
        let beyond = match speed {
            0 => None,
            1.. => lines.find(|line| at < *line),
            _ => lines.rfind(|line| at >= *line).map(|line| line - 1),
        };
        let distance = u64::from(beyond?.abs_diff(from));
        let ticks = (distance * u64::from(now.tick_hz)).div_ceil(speed.unsigned_abs().into());
        Some(motion.since.plus(ticks.try_into().ok()?))
    };
    let (Motion { from, velocity, until, .. }, at) =
        (motion, motion.position(now.tick, now.tick_hz));
    let x = along(from.x, at.x, velocity.x, [min.x, max.x]);
    let y = along(from.y, at.y, velocity.y, [min.y, max.y]);
    x.into_iter().chain(y).min().filter(|tick| tick <= until)
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AgencyId, Kind, Point, Velocity};
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn an_alarm_goes_off_at_every_tick_in_which_an_entity_enters_or_leaves() {
        let dice = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let area = Rect { min: Point { x: 300, y: 300 }, max: Point { x: 700, y: 700 } };
        let (mut crossings, mut alarms) = (0, 0);
        for _ in 0..2_000 {
            let mut pair = |most: i32| [(); 2].map(|()| dice.random_range(-most..=most));
            let ([x, y], [east, north], [since, ticks]) = (pair(500), pair(40), pair(1_500));
            let since = Tick(since.unsigned_abs() / 10);
            let motion = Motion {
                velocity: Velocity { x: east, y: north },
                until: since.plus(ticks.unsigned_abs()),
                ..Motion::still(Point { x: x + 500, y: y + 500 }, since)
            };
            let entity = Entity { motion, ..Entity::still(Kind::Person, AgencyId(0), motion.from) };
            let (mut edges, mut is_inside) = (Edges::default(), false);
            for tick in (0..1_700).map(Tick) {
                let now = Reckoning { bounds: area, tick_hz: 20, tick };
                let truth = area.contains(now.position(&entity));
                if edges.take_due(tick).count() > 0 || tick == Tick(0) {
                    (crossings, alarms) = (crossings + u32::from(truth != is_inside), alarms + 1);
                    is_inside = truth;
                    edges.expect(entity.id, &entity, area, now);
                }
                assert_eq!(is_inside, truth, "{motion:?} at tick {tick}");
            }
        }
        assert!(crossings > 1_000 && alarms < 7_000, "{alarms} alarms for {crossings} crossings");
    }
}
