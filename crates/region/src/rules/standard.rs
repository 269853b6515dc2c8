//! The motion of every [`Plan`]. Each leg is aimed from where the entity really is, so rounding,
//! steering and waiting at a border never add up to a drift.

use baton_protocol::*;

use crate::{
    Rules,
    dice::Dice,
    motion::{Offset, divide_rounding},
    rules::true_to_plan,
};

/// An orbit's chords are about this fraction of its radius, and so dip 0.2% inside the circle.
const CHORDS_PER_RADIUS: i64 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct StandardRules;

impl StandardRules {
    /// For a world's genesis: the entity stands where its motion starts until tick `start`, and
    /// then begins its plan. The rest of the motion that it has now is ignored.
    pub fn set_off(entity: Entity, start: Tick, tick_hz: u32) -> Entity {
        Self::set_off_in(FORMAT, entity, start, tick_hz)
    }

    /// The same for a world that was made in this format. Its id depends on its genesis.
    pub fn set_off_in(format: Format, entity: Entity, start: Tick, tick_hz: u32) -> Entity {
        let at = entity.motion.from;
        let walker = Walker { at, now: start, speed: entity.speed, tick_hz };
        let still = Entity { motion: Motion::still(at, start), ..entity };
        let leg = |it: &Entity| walker.follow(it, &it.motion);
        let motion =
            if format >= Format(12) { true_to_plan(&still, tick_hz, leg) } else { leg(&still) };
        Entity { motion, ..still }
    }
}

impl Rules for StandardRules {
    fn next_motion(&self, entity: &Entity, at: Point, now: Tick, tick_hz: u32) -> Motion {
        Walker { at, now, speed: entity.speed, tick_hz }.follow(entity, &entity.motion)
    }
}

/// An entity between two legs.
#[derive(Clone, Copy)]
struct Walker {
    at: Point,
    now: Tick,
    speed: u32,
    tick_hz: u32,
}

impl Walker {
    fn follow(self, entity: &Entity, last: &Motion) -> Motion {
        match &entity.plan {
            _ if self.speed == 0 => self.stand(),
            Plan::Stop => self.stand(),
            Plan::Coast(heading) => self.straight((*heading).into(), u32::MAX),
            Plan::Wander { turn_ticks } => {
                let mut dice = Dice::new(entity.id, self.at, self.now);
                self.straight(dice.heading(), dice.wait(*turn_ticks))
            }
            Plan::Goto(goal) => self.go_to(*goal),
            Plan::Route(waypoints) => self.route(waypoints, last.leg),
            Plan::Patrol(first, second) => {
                let ends = [*first, *second];
                let leg = last.leg % 2;
                let leg = leg ^ u16::from(self.has_passed(ends[usize::from(leg)]));
                Motion { leg, ..self.go_to(ends[usize::from(leg)]) }
            }
            Plan::Orbit { centre, radius: 0 } => self.go_to(*centre),
            Plan::Orbit { centre, radius } => self.orbit(*centre, *radius, last.velocity),
        }
    }

    fn stand(self) -> Motion {
        Motion::still(self.at, self.now)
    }

    fn moving(self, velocity: Velocity, ticks: u32) -> Motion {
        Motion { velocity, until: self.now.plus(ticks), ..self.stand() }
    }

    fn straight(self, heading: Offset, ticks: u32) -> Motion {
        self.moving(heading.at_speed(self.speed), ticks)
    }

    fn go_to(self, goal: Point) -> Motion {
        self.cover(Offset::between(self.at, goal))
    }

    /// A leg of a whole number of ticks. One of up to a second ends exactly at its goal. A longer
    /// one can miss by half a millimetre a second, which the next leg makes good.
    fn cover(self, way: Offset) -> Motion {
        if way.is_zero() {
            return self.stand();
        }
        let tick_hz = i64::from(self.tick_hz);
        let ticks = way.length_times(self.tick_hz).div_ceil(self.speed.into()) as i64;
        let along = |distance: i64| {
            // Positions round towards the start, so a short leg's speed must round away from it.
            let speed = if ticks <= tick_hz {
                (distance * tick_hz + distance.signum() * (ticks - 1)) / ticks
            } else {
                divide_rounding(distance * tick_hz, ticks)
            };
            speed as i32
        };
        let velocity = Velocity { x: along(way.x), y: along(way.y) };
        self.moving(velocity, ticks.try_into().unwrap_or(u32::MAX))
    }

    /// Whether the entity has reached a waypoint, which it has if it is within one tick's travel.
    fn has_passed(self, waypoint: Point) -> bool {
        Offset::between(self.at, waypoint).is_within(self.speed / self.tick_hz)
    }

    fn route(self, waypoints: &[Point], leg: u16) -> Motion {
        let Some(last) = waypoints.len().checked_sub(1) else { return self.stand() };
        let leg = (leg.into()..last).find(|leg| !self.has_passed(waypoints[*leg])).unwrap_or(last);
        Motion { leg: leg as u16, ..self.go_to(waypoints[leg]) }
    }

    /// One chord, anticlockwise unless the entity is already going the other way round. So an
    /// orbit that meets the world's edge goes back along its arc.
    fn orbit(self, centre: Point, radius: u32, velocity: Velocity) -> Motion {
        let radius = radius.min(WORLD_SIDE_MM_MAX as u32);
        let (speed, tick_hz) = (i64::from(self.speed), i64::from(self.tick_hz));
        let out = Offset::between(centre, self.at);
        let spoke = if out.is_zero() { Offset { x: 1, y: 0 } } else { out }.resized(radius);
        let clockwise = spoke.x * i64::from(velocity.y) < spoke.y * i64::from(velocity.x);

        // A chord takes a whole number of ticks at full speed, unless the circle is too small.
        let radius = i64::from(radius);
        let ticks = (radius * tick_hz / CHORDS_PER_RADIUS / speed).max(1);
        let chord = (speed * ticks / tick_hz).clamp(1, radius);
        let dip = chord * chord / (2 * radius);
        let ahead = (chord * chord - dip * dip).isqrt() * if clockwise { -1 } else { 1 };
        let way = Offset {
            x: divide_rounding(spoke.x * (radius - dip) - spoke.y * ahead, radius) - out.x,
            y: divide_rounding(spoke.y * (radius - dip) + spoke.x * ahead, radius) - out.y,
        };
        if chord == radius {
            return self.cover(way);
        }
        let ticks = divide_rounding(way.length_times(self.tick_hz) as i64, speed).max(1);
        self.straight(way, ticks.try_into().unwrap_or(u32::MAX))
    }
}
