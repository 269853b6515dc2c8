//! The integer geometry of straight legs: where one leads, and when it leaves a rectangle.

use baton_protocol::*;

/// How far rounding each axis may take a velocity above its entity's speed, in mm/s.
pub(crate) const SPEED_SLACK: u32 = 3;

/// From one point to another, or a direction. Wide enough for any two `i32`s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Offset {
    pub x: i64,
    pub y: i64,
}

impl From<Velocity> for Offset {
    fn from(velocity: Velocity) -> Self {
        Self { x: velocity.x.into(), y: velocity.y.into() }
    }
}

impl Offset {
    pub fn between(from: Point, to: Point) -> Self {
        Self { x: i64::from(to.x) - i64::from(from.x), y: i64::from(to.y) - i64::from(from.y) }
    }

    pub fn is_zero(self) -> bool {
        self == Self::default()
    }

    fn length_squared(self) -> u128 {
        u128::from(self.x.unsigned_abs()).pow(2) + u128::from(self.y.unsigned_abs()).pow(2)
    }

    pub fn is_within(self, length: u32) -> bool {
        self.length_squared() <= u128::from(length).pow(2)
    }

    /// Its length times `factor`, rounded down.
    pub fn length_times(self, factor: u32) -> u64 {
        let squared = self.length_squared() * u128::from(factor).pow(2);
        u64::try_from(squared).map_or_else(|_| squared.isqrt() as u64, square_root)
    }

    /// The same direction with another length, which must be below 2^31. Zero stays zero.
    pub fn resized(self, length: u32) -> Self {
        if self.is_zero() {
            return self;
        }
        // Scale the longer side to 30 bits, so that the integer square root is precise even for a
        // short offset.
        let spare = (self.x.unsigned_abs() | self.y.unsigned_abs()).leading_zeros();
        let [x, y] = [self.x, self.y].map(|side| (side << (spare - 1)) >> 33);
        let norm = square_root((x * x + y * y) as u64) as i64;
        let [x, y] = [x, y].map(|side| divide_rounding(side * i64::from(length), norm));
        Self { x, y }
    }

    pub fn at_speed(self, speed: u32) -> Velocity {
        let Self { x, y } = self.resized(speed.min(SPEED_MAX));
        Velocity { x: x as i32, y: y as i32 }
    }
}

/// To the nearest whole number. `divisor` is positive.
pub(crate) fn divide_rounding(dividend: i64, divisor: i64) -> i64 {
    (dividend + dividend.signum() * (divisor / 2)) / divisor
}

/// The first tick from `now` on at which the motion has run out or is outside `bounds`.
pub(crate) fn next_turn(motion: &Motion, bounds: Rect, now: Tick, tick_hz: u32) -> Tick {
    if motion.until <= now || !bounds.contains(motion.position(now, tick_hz)) {
        return now;
    }
    let leaves = |from: i32, speed: i32, min: i32, max: i32| {
        let way_out = match speed {
            0 => return Tick::NEVER,
            1.. => i64::from(max) - i64::from(from),
            _ => i64::from(from) - i64::from(min) + 1,
        };
        let ticks = (way_out as u64 * u64::from(tick_hz)).div_ceil(speed.unsigned_abs().into());
        motion.since.plus(ticks.try_into().unwrap_or(u32::MAX))
    };
    let Motion { from, velocity, until, .. } = *motion;
    until.min(leaves(from.x, velocity.x, bounds.min.x, bounds.max.x)).min(leaves(
        from.y,
        velocity.y,
        bounds.min.y,
        bounds.max.y,
    ))
}

/// The rest of the motion, starting from where it is at `tick`.
pub(crate) fn rest_from(motion: Motion, tick: Tick, tick_hz: u32) -> Motion {
    Motion { from: motion.position(tick, tick_hz), since: tick, ..motion }
}

/// Whether its motion is what is left of a report. No plan lies behind such a motion.
pub(crate) fn follows_report(entity: &Entity) -> bool {
    entity.plan == Plan::Stop && entity.extras.fix.is_some()
}

/// The part of the world for which an entity leaves `region` by its border with `neighbour`.
pub(crate) fn beyond_border(region: Rect, neighbour: Rect, world: Rect) -> Rect {
    let span = |axis: fn(Point) -> i32| {
        let [(min, max), (their_min, their_max), (first, end)] =
            [region, neighbour, world].map(|it| (axis(it.min), axis(it.max)));
        let from = if their_min < min { first } else { their_min };
        (from, if their_max > max { end } else { their_max })
    };
    let (x, y) = (span(|it| it.x), span(|it| it.y));
    Rect { min: Point { x: x.0, y: y.0 }, max: Point { x: x.1, y: y.1 } }
}

/// Whether `velocity` leads away from `bounds` across each side that `outside` lies beyond.
pub(crate) fn heads_out(velocity: Velocity, outside: Point, bounds: Rect) -> bool {
    let beyond = Offset::between(bounds.clamp(outside), outside);
    let along = |beyond: i64, speed: i32| beyond == 0 || beyond.signum() == speed.signum().into();
    along(beyond.x, velocity.x) && along(beyond.y, velocity.y)
}

/// The velocity after a bounce off each side of `bounds` that `outside` lies beyond.
pub(crate) fn bounced(velocity: Velocity, outside: Point, bounds: Rect) -> Velocity {
    let back = Offset::between(outside, bounds.clamp(outside));
    let along = |back: i64, speed: i32| match back {
        0 => speed,
        _ => speed.abs() * back.signum() as i32,
    };
    Velocity { x: along(back.x, velocity.x), y: along(back.y, velocity.y) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rest_of_a_motion_follows_the_same_path() {
        let (from, velocity) = (Point { x: 5, y: 7 }, Velocity { x: 2_000, y: -400 });
        let whole = Motion { velocity, ..Motion::still(from, Tick(10)) };
        let rest = rest_from(whole, Tick(30), 20);
        assert_eq!(rest.position(Tick(50), 20), whole.position(Tick(50), 20));
    }
}
