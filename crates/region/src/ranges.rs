//! Checks that values are in range. Commands, releases and checkpoints all pass through here, so
//! the rest of the crate can do arithmetic on them without overflow.

use baton_protocol::*;

use crate::motion::{Offset, SPEED_SLACK};

/// The most clients that one entity remembers.
pub(crate) const DEDUP_COUNTERS_MAX: usize = 64;

/// Whether a spawn's values are in range, apart from its place.
pub fn spawn(world: &World, spawn: &Spawn) -> bool {
    course(world, spawn.speed, &spawn.plan) && attributes(&spawn.attributes)
}

/// Whether an action's values are in range.
pub fn action(world: &World, edition: &Edition, action: &Action) -> bool {
    match action {
        Action::Steer(direction) => heading(*direction),
        Action::Drive { speed, plan } => course(world, *speed, plan),
        Action::Set(bytes) => attributes(bytes),
        Action::Invite(agency) => invitation(edition, *agency),
        Action::Offer(agency) => invitation(edition, Some(*agency)),
        Action::Accept | Action::Recall | Action::SetDown => true,
        Action::RetireSeen { region, .. } => world.has_region(*region),
        Action::Retire | Action::Board { .. } | Action::Alight | Action::Label(_) => true,
    }
}

fn course(world: &World, speed: u32, plan: &Plan) -> bool {
    let point = |point: &Point| world.bounds().contains(*point);
    let plan = match plan {
        Plan::Stop => true,
        Plan::Coast(direction) => heading(*direction),
        Plan::Wander { turn_ticks } => *turn_ticks > 0,
        Plan::Goto(goal) => point(goal),
        Plan::Route(points) => {
            (1..=WAYPOINTS_MAX).contains(&points.len()) && points.iter().all(point)
        }
        Plan::Patrol(first, second) => point(first) && point(second),
        Plan::Orbit { centre, radius } => point(centre) && *radius <= WORLD_SIDE_MM_MAX as u32,
    };
    plan && speed <= SPEED_MAX
}

fn heading(heading: Velocity) -> bool {
    heading != Velocity::default()
}

fn attributes(attributes: &Attributes) -> bool {
    attributes.len() <= ATTRIBUTE_BYTES_MAX
}

fn invitation(edition: &Edition, agency: Option<AgencyId>) -> bool {
    agency.is_none_or(|agency| agency.index() < edition.agencies().len())
}

/// Checks all of a resident but its status, which depends on the other entities.
pub(crate) fn resident(
    world: &World,
    edition: &Edition,
    Resident { entity, dedup_counters, .. }: &Resident,
) -> bool {
    entity.agency.index() < edition.agencies().len()
        && invitation(edition, entity.invited)
        && invitation(edition, entity.extras.loan.map(Loan::to))
        && course(world, entity.speed, &entity.plan)
        && attributes(&entity.attributes)
        && entity.extras.is_in_range()
        && world.bounds().contains(entity.motion.from)
        && Offset::from(entity.motion.velocity).is_within(SPEED_MAX + SPEED_SLACK)
        && dedup_counters.len() <= DEDUP_COUNTERS_MAX
        && dedup_counters.is_sorted_by(|a, b| a.client < b.client)
}

pub(crate) fn takes_riders(entity: &Entity) -> bool {
    matches!(entity.kind, Kind::Vehicle | Kind::Aircraft)
}

pub(crate) fn can_ride(rider: &Entity, vehicle: &Entity) -> bool {
    rider.kind == Kind::Person && takes_riders(vehicle)
}

/// Checks a release. Riders must rise by id and differ from the traveller, so no id is repeated.
pub(crate) fn release(world: &World, edition: &Edition, release: &Release) -> bool {
    let traveller = &release.traveller.entity;
    let aboard = |Resident { entity, .. }: &Resident| {
        entity.status == Status::Aboard(traveller.id)
            && entity.id != traveller.id
            && can_ride(entity, traveller)
    };
    traveller.status == Status::Free
        && release.riders.len() <= RIDERS_MAX
        && release.riders.is_sorted_by(|a, b| a.entity.id < b.entity.id)
        && release.riders.iter().all(aboard)
        && release.residents().all(|member| resident(world, edition, member))
}
