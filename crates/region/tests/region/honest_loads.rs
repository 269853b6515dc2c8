//! Heavy and uneven work that the default quotas must not hold back. Closures have their own file.

use baton_protocol::{Kind::*, *};

use crate::land::*;

fn town(people: i32, plan: impl Fn(Point) -> Plan) -> Vec<Entity> {
    let person = |n: i32| {
        let at = Point { x: 30_000 + n % 401 * 100, y: 30_000 + n % 397 * 100 };
        at_speed(Person, at, 1_400, plan(at))
    };
    (0..people).map(person).collect()
}

/// Offers so many commands to A in every tick, and checks that each is applied in that tick.
fn command(land: &mut Land, ticks: u32, per_tick: u32, order: impl Fn(u32) -> Order) {
    for tick in 0..ticks {
        let list = (0..per_tick).map(|n| land.command(order(tick * per_tick + n))).collect();
        let commands =
            Commands { region: A, agency: AgencyId(0), client: ClientId(1), tick: land.now, list };
        land.next[A.index()].commands.push(Hashed::new(commands));
        land.run_unchecked(1);
        let events = land.history[A.index()].last().unwrap().events.iter();
        let applied =
            events.filter(|it| matches!(it, Event::Answered { outcome: Outcome::Applied(_), .. }));
        assert_eq!(applied.count(), per_tick as usize, "in tick {}", land.now);
    }
}

#[test]
fn a_town_wanders_while_its_desk_commands_all_of_it() {
    let mut land = Land::with_default_quotas(&town(100_000, |_| Plan::Wander { turn_ticks: 200 }));
    let set = |n: u32| Order::Entity(EntityId(n.into()), Action::Set([7; 48][..].into()));
    command(&mut land, 10 * HZ, 400, set);
    assert_eq!(land.throttled(), []);
}

#[test]
fn a_region_takes_300_000_spawns_in_half_a_minute() {
    let mut land = Land::with_default_quotas(&[]);
    let (at, attributes) = (metres(10, 10), Attributes::default());
    let spawn = Spawn::unlabelled(Person, at, 0, Plan::Stop, attributes);
    command(&mut land, 30 * HZ, 500, |_| Order::Spawn(Box::new(spawn.clone())));
    assert_eq!((land.regions[A.index()].entity_count(), land.throttled()), (300_000, vec![]));
}

#[test]
fn one_entity_takes_10_000_commands_a_second() {
    let mut land = Land::with_default_quotas(&town(1, |_| Plan::Stop));
    command(&mut land, 10 * HZ, 500, |_| Order::Entity(FIRST, Action::Steer(EAST)));
    assert_eq!(land.throttled(), []);
}

#[test]
fn a_fleet_patrols_over_one_border_for_good() {
    let (west, east) = (metres(95, 50), metres(105, 50));
    let ferry = |n| entity(Person, metres(80 + n % 20, 50), Plan::Patrol(west, east));
    let mut land = Land::with_default_quotas(&Vec::from_iter((0..4_000).map(ferry)));
    land.run_unchecked(20 * HZ);
    assert_eq!(land.throttled(), []);
}

#[test]
fn one_agency_has_a_stampede_to_itself() {
    let runner = |n| eastbound(Person, 1 + n / 3_000);
    let mut land = Land::with(&Vec::from_iter((0..150_000).map(runner)), |charter| {
        (charter.agencies[0].quotas, charter.limits) = (Quotas::DEFAULT, Limits::default());
    });
    land.run_unchecked(60);
    let waits = land.seen(A, |event| match event {
        Event::Released { reached, .. } => Some(*reached),
        _ => None,
    });
    assert_eq!(waits.len(), 150_000);
    // The first tick takes the agency's regions by surprise.
    assert!(waits.iter().all(|(tick, reached)| *tick <= reached.0 + u32::from(reached.0 < 10)));
}

/// Each crosses 60,000 a second, and the two share their patch's peak.
#[test]
fn one_agency_has_two_stampedes_in_one_patch() {
    let runner = |n| {
        let at = metres(90 - n % 60_000 / 3_000, 50 + n / 60_000 * 100);
        entity(Person, at, Plan::Coast(EAST))
    };
    let ahead = [50, 150].map(|y| vec![entity(Person, metres(95, y), Plan::Coast(EAST)); 3_000]);
    let all = Vec::from_iter((0..120_000).map(runner).chain(ahead.concat()));
    let mut land = Land::with_default_quotas(&all);
    land.run_unchecked(32);
    for region in [A, C] {
        let waits = land.seen(region, |event| match event {
            Event::Released { reached, .. } => Some(*reached),
            _ => None,
        });
        assert_eq!(waits.len(), 63_000);
        assert!(waits.iter().all(|(tick, reached)| *tick <= reached.0 + u32::from(reached.0 < 10)));
    }
}
