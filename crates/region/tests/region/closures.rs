//! What a closure costs the agencies that it turns back, under the default quotas.

use baton_protocol::{Kind::*, *};

use crate::land::*;

const EVACUEES: usize = 10_000;

/// 500 of them reach B in each of the first 20 ticks.
fn evacuees() -> impl Iterator<Item = Entity> {
    (0..EVACUEES as i32).map(|n| eastbound(Person, 2 + n % 20))
}

/// It crosses between A and C, whose border stays open, every few ticks.
fn engine() -> Entity {
    entity(Vehicle, metres(10, 97), Plan::Patrol(metres(10, 97), metres(10, 103)))
}

fn releases(land: &Land, towards: RegionId, since: u32) -> Vec<(u32, EntityId)> {
    let mut seen = land.seen(A, |event| match event {
        Event::Released { to, id, .. } if *to == towards => Some(*id),
        _ => None,
    });
    seen.retain(|(tick, _)| *tick > since);
    seen
}

#[test]
fn a_closure_costs_next_to_nothing_slows_no_other_entity_and_is_soon_made_up_for() {
    let entities: Vec<_> = [engine()].into_iter().chain(evacuees()).collect();
    let mut land = Land::with_default_quotas(&entities);
    land.close(B, &[Person]);
    land.run(99);
    assert_eq!(releases(&land, B, 0).len() - releases(&land, B, 21).len(), EVACUEES);
    assert_eq!(releases(&land, B, 60).len(), 8, "four probes a second");

    land.close(B, &[]);
    land.run(2 * HZ);
    assert_eq!(land.views[B.index()].live.len(), EVACUEES);
    assert_eq!(land.throttled(), []);
    let mut alone = Land::with_default_quotas(&[engine()]);
    alone.run(land.now.0);
    assert_eq!(releases(&land, C, 0), releases(&alone, C, 0));
}

#[test]
fn those_who_are_let_in_do_not_stir_the_queue_of_another_kind_or_agency() {
    let theirs = |tick| Entity { agency: AgencyId(1), ..eastbound(Person, tick) };
    let mut entities = vec![eastbound(Person, 2); 50];
    entities.extend((30..60).flat_map(|tick| [eastbound(Vehicle, tick), theirs(tick)]));
    let resident = entity(Person, metres(150, 50), Plan::Stop);
    let retries = |land: &Land| releases(land, B, 29).iter().filter(|(_, id)| id.0 < 50).count();

    let mut closed = Land::new(&entities);
    closed.close(B, &[Person]);
    closed.run(63);
    assert_eq!(retries(&closed), 7);

    entities.push(resident);
    let mut full = Land::with(&entities, |charter| charter.agencies[0].quotas.entities_max = 1);
    full.run(64);
    assert_eq!(retries(&full), 7);
}

#[test]
fn a_long_queue_leaves_its_agency_budget_for_its_other_entities() {
    let heavy = Entity { attributes: vec![7; 500][..].into(), ..eastbound(Person, 2) };
    let entities: Vec<_> = [engine()].into_iter().chain(vec![heavy; 200]).collect();
    let slow = |charter: &mut Charter| charter.agencies[0].quotas.motion_bytes_per_s = 100_000;
    let mut land = Land::with(&entities, slow);
    land.close(B, &[Person]);
    land.run(9);
    land.close(B, &[]);
    land.run(200);
    assert_eq!(land.views[B.index()].live.len(), 200);
    assert_eq!(land.throttled(), []);
}

/// Regions of 100 m have ten times the crossings for each person that those of 1 km have, so this is
/// as busy as half a million people in the world that `baton init` makes.
#[test]
fn closing_a_region_of_a_busy_world_throttles_nobody() {
    let person = |n: i32| {
        let at = Point { x: n % 250 * 800 + 400, y: n / 250 * 1_000 + 500 };
        let wanderer = at_speed(Person, at, 1_400, Plan::Wander { turn_ticks: 600 });
        Entity { agency: AgencyId(n as u16 % 4), ..wanderer }
    };
    let mut land = Land::with_default_quotas(&Vec::from_iter((0..50_000).map(person)));
    land.close(B, &[Person]);
    land.run_unchecked(240 * HZ);
    let waits = |it: &&Entity| matches!(it.status, Status::Refused { .. });
    assert!(land.views[A.index()].live.values().filter(waits).count() > 4_000);
    assert_eq!(land.throttled(), []);
}
