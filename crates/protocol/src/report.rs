//! Position reports: "it was here, going this fast, at this tick". `lab/spec/region.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, Entity, EntityId, Hash, Motion, Plan, Point, Rect, SPEED_MAX, Status, Tick, Velocity,
    World,
};

/// An entity goes on at its reported velocity for this long after the report's tick, and then stands.
pub const COAST_SECONDS: u32 = 15;
/// A report may be for a tick this far ahead. It then takes effect at once, worked back to now.
pub const REPORT_AHEAD_SECONDS: u32 = 2;
/// Headings are in hundredths of a degree.
pub const FULL_TURN: u16 = 36_000;

/// What an entity keeps of its newest report, besides the motion that it gave it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fix {
    /// When it was true. Of two reports for one entity, that with the later tick wins.
    pub tick: Tick,
    /// Millimetres.
    pub altitude: Option<i32>,
    /// Where it faces, clockwise from north. Less than [`FULL_TURN`].
    pub heading: Option<u16>,
}

impl Fix {
    pub fn at(tick: Tick) -> Self {
        Self { tick, ..Self::default() }
    }

    pub fn heading_deg(self) -> Option<f64> {
        self.heading.map(|heading| f64::from(heading) / 100.0)
    }

    pub fn is_in_range(self) -> bool {
        self.heading < Some(FULL_TURN)
    }
}

/// Where an entity was, and how it moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionReport {
    pub at: Point,
    pub velocity: Velocity,
    pub fix: Fix,
}

impl PositionReport {
    pub fn is_in_range(&self, world: Rect) -> bool {
        world.contains(self.at)
            && speed_squared(self.velocity) <= u64::from(SPEED_MAX).pow(2)
            && self.fix.is_in_range()
    }

    /// The rest of the reported path, from `now` on. It begins in the world, but may leave it. If it
    /// has left already, it has run out where it did.
    pub fn motion_from(&self, now: Tick, world: &World) -> Motion {
        match self.stopped_at(world).filter(|last| *last < now) {
            Some(last) => Motion { since: now, until: now, ..self.line_from(last, world) },
            None => self.line_from(now, world),
        }
    }

    /// The last tick at which its line is in the world, if the edge stops it before it has grown old.
    pub fn stopped_at(&self, world: &World) -> Option<Tick> {
        let ticks = ticks_inside(self.at, self.velocity, world);
        (ticks < COAST_SECONDS * world.tick_hz()).then(|| self.fix.tick.plus(ticks))
    }

    /// The first tick at which its line is in the world.
    pub fn entered_at(&self, world: &World) -> Tick {
        let back = Velocity { x: -self.velocity.x, y: -self.velocity.y };
        self.fix.tick.minus(ticks_inside(self.at, back, world))
    }

    /// Its line from `now` on, or from the nearest place in the world if it is outside then. Before
    /// format 11, that was the rest of the path.
    pub fn line_from(&self, now: Tick, world: &World) -> Motion {
        let Self { at, velocity, fix } = *self;
        let (world, tick_hz) = (world.bounds(), world.tick_hz());
        let coast = COAST_SECONDS * tick_hz;
        let age = i64::from(now.since(fix.tick).min(coast)) - i64::from(fix.tick.since(now));
        let along = |at: i32, speed: i32| {
            at.saturating_add((i64::from(speed) * age / i64::from(tick_hz)) as i32)
        };
        let from = world.clamp(Point { x: along(at.x, velocity.x), y: along(at.y, velocity.y) });
        Motion { from, velocity, since: now, until: fix.tick.plus(coast), leg: 0 }
    }
}

/// For how many whole ticks a line from a place in the world stays inside.
fn ticks_inside(from: Point, velocity: Velocity, world: &World) -> u32 {
    let Rect { min, max } = world.bounds();
    let along = |at: i32, speed: i32, min: i32, max: i32| {
        let way_out = u64::from(at.abs_diff(if speed < 0 { min } else { max - 1 })) + 1;
        let ticks =
            (way_out * u64::from(world.tick_hz()) - 1).checked_div(speed.unsigned_abs().into());
        ticks.and_then(|it| u32::try_from(it).ok()).unwrap_or(u32::MAX)
    };
    along(from.x, velocity.x, min.x, max.x).min(along(from.y, velocity.y, min.y, max.y))
}

/// Stands for a report that is left out, since the entity's course foretells it well enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    pub id: EntityId,
    /// That of the report.
    pub tick: Tick,
    pub course: Course,
}

/// A checksum of where an entity is going, how high it is and where it faces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Course(pub u32);

impl Course {
    pub fn of(&Motion { from, velocity, since, .. }: &Motion, fix: Fix) -> Self {
        let bytes = crate::encode(&(from, velocity, since, fix));
        let hash = Hash::of_bytes(Domain::Changes, &bytes);
        Self(u32::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer")))
    }
}

/// What a report did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reported {
    pub id: EntityId,
    pub motion: Motion,
    pub fix: Fix,
    /// It was waiting at a border and is still reported beyond it, so it keeps its place in the queue.
    pub waits: bool,
}

impl Reported {
    pub fn apply_to(&self, entity: &mut Entity) {
        entity.speed = speed_squared(self.motion.velocity).isqrt() as u32;
        (entity.plan, entity.motion) = (Plan::Stop, self.motion);
        if !self.waits {
            entity.status = Status::Free;
        }
        entity.extras.edit(|parts| (parts.fix, parts.renewed) = (Some(self.fix), None));
    }
}

fn speed_squared(Velocity { x, y }: Velocity) -> u64 {
    u64::from(x.unsigned_abs()).pow(2) + u64::from(y.unsigned_abs()).pow(2)
}
