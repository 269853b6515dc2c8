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
    /// least a tick, and is no faster than the entity's speed.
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
