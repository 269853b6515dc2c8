//! What entities do and whom a region admits, apart from who owns them.

mod standard;

use baton_protocol::*;
pub use standard::StandardRules;

use crate::motion::{Offset, SPEED_SLACK};

/// The motion and admission rules of a world. Every replica must run the same rules, and they must
/// be pure functions. They only look at entities, so they cannot create, copy or drop one.
pub trait Rules: Send + Sync {
    /// The motion of an entity that is at `at` at tick `now`, because `entity.motion` has run out
    /// or because its plan starts. When a plan starts, `entity.motion` is still, with `leg` 0.
    ///
    /// The region corrects the answer so that it starts at `at` no earlier than `now`, lasts at
    /// least a tick, and is no faster than the entity's speed. It also keeps rounding from taking
    /// the entity past its plan's next point.
    fn next_motion(&self, entity: &Entity, at: Point, now: Tick, tick_hz: u32) -> Motion;

    /// H2: the verdict on a release that is well formed and duplicates nothing.
    fn admit(&self, release: &Release, gate: Gate) -> Verdict {
        if gate.closed.contains(release.traveller.entity.kind) {
            Verdict::Refuse(Refusal::Closed)
        } else if gate.over_quota {
            Verdict::Refuse(Refusal::Full)
        } else {
            Verdict::Accept
        }
    }
}

/// What the destination knows when it judges a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gate {
    /// The kinds that its steward has closed it to.
    pub closed: Kinds,
    /// Whether the quotas have no room for the traveller and its riders.
    pub over_quota: bool,
}

/// [`Rules::next_motion`], corrected as it describes.
pub(crate) fn lawful_motion(
    rules: &dyn Rules,
    entity: &Entity,
    at: Point,
    now: Tick,
    tick_hz: u32,
) -> Motion {
    let Motion { velocity, since, until, leg, .. } = rules.next_motion(entity, at, now, tick_hz);
    let heading = Offset::from(velocity);
    let too_fast = !heading.is_within(entity.speed + SPEED_SLACK);
    let velocity = if too_fast { heading.at_speed(entity.speed) } else { velocity };
    Motion { from: at, velocity, since: since.max(now), until: until.max(now.next()), leg }
}

/// The motion that `next_leg` gives the entity, if that keeps to its plan. The rules cannot see to this
/// themselves, since they must still play the blocks of older formats as they did.
pub(crate) fn true_to_plan(
    entity: &Entity,
    tick_hz: u32,
    next_leg: impl Fn(&Entity) -> Motion,
) -> Motion {
    let mut motion = next_leg(entity);
    let goal = |motion: &Motion| goal_of(&entity.plan, motion.leg);
    // A patrol that has turned to the end on which it stands would never wake again.
    if matches!(entity.plan, Plan::Patrol(..)) && goal(&motion) == Some(motion.from) {
        motion = next_leg(&Entity { motion, ..entity.clone() });
    }
    goal(&motion).map_or(motion, |goal| short_of(goal, motion, tick_hz))
}

fn goal_of(plan: &Plan, leg: u16) -> Option<Point> {
    match plan {
        Plan::Goto(goal) | Plan::Orbit { centre: goal, radius: 0 } => Some(*goal),
        Plan::Route(waypoints) => waypoints.get(usize::from(leg)).copied(),
        Plan::Patrol(first, second) => Some(*[first, second][usize::from(leg % 2)]),
        Plan::Stop | Plan::Coast(_) | Plan::Wander { .. } | Plan::Orbit { .. } => None,
    }
}

/// Rounds a leg's velocity down if rounding it up would take it past its goal, which may lie on a border.
fn short_of(goal: Point, motion: Motion, tick_hz: u32) -> Motion {
    let ticks = i64::from(motion.until.since(motion.since));
    let along = |distance: i64, speed: i32| {
        let passes = |speed: i32| {
            let travel = i64::from(speed) * ticks / i64::from(tick_hz);
            travel.signum() == distance.signum() && travel.abs() > distance.abs()
        };
        let slower = speed - speed.signum();
        if passes(speed) && !passes(slower) { slower } else { speed }
    };
    let way = Offset::between(motion.from, goal);
    let Velocity { x, y } = motion.velocity;
    let velocity = Velocity { x: along(way.x, x), y: along(way.y, y) };
    if velocity == Velocity::default() && velocity != motion.velocity {
        // It cannot go slower, so it goes a millimetre at a time.
        return Motion { until: motion.until.min(motion.since.plus(tick_hz)), ..motion };
    }
    Motion { velocity, ..motion }
}
