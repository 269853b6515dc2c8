//! Position reports: "it was here, going this fast, at this tick". `docs/reports.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Entity, EntityId, Motion, Plan, Point, Rect, SPEED_MAX, Status, Tick, Velocity};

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
        entity.extras.edit(|parts| parts.fix = Some(self.fix));
    }
}

fn speed_squared(Velocity { x, y }: Velocity) -> u64 {
    u64::from(x.unsigned_abs()).pow(2) + u64::from(y.unsigned_abs()).pow(2)
}
