//! The standard plans, and what the region does with rules that misbehave.

use std::{f64::consts::TAU, sync::Arc};

use baton_protocol::{Kind::*, *};
use baton_region::*;
use proptest::prelude::*;

use crate::land::*;

fn speed_of(motion: &Motion) -> f64 {
    f64::from(motion.velocity.x).hypot(motion.velocity.y.into())
}

/// Each leg in turn, in a world with no edges.
fn legs(mut entity: Entity, tick_hz: u32) -> impl Iterator<Item = Motion> {
    let first = StandardRules::set_off(entity.clone(), Tick(0), tick_hz).motion;
    std::iter::successors(Some(first), move |last| {
        entity.motion = *last;
        let at = last.position(last.until, tick_hz);
        (last.until != Tick::NEVER)
            .then(|| StandardRules.next_motion(&entity, at, last.until, tick_hz))
    })
}

/// Where FIRST is after each of the next ticks in which it is live.
fn track(land: &mut Land, ticks: u32) -> Vec<Point> {
    let step = |_| {
        land.run(1);
        land.home(FIRST).map(|_| land.position(FIRST))
    };
    (0..ticks).filter_map(step).collect()
}

#[test]
fn wandering_has_uniform_headings_the_stated_mean_and_a_steady_speed() {
    const LEGS: usize = 72_000;
    for turn_ticks in [1, 2, 600] {
        let walker = at_speed(Person, metres(0, 0), 1_400, Plan::Wander { turn_ticks });
        let (mut sectors, mut ticks) = ([0.0_f64; 36], 0.0);
        for leg in legs(walker, HZ).take(LEGS) {
            assert!((speed_of(&leg) - 1_400.0).abs() < 1.0);
            let angle = f64::from(leg.velocity.y).atan2(leg.velocity.x.into()).rem_euclid(TAU);
            sectors[(angle / TAU * 36.0) as usize] += 1.0;
            ticks += f64::from(leg.until.since(leg.since));
        }
        let expected = LEGS as f64 / 36.0;
        let chi_squared: f64 = sectors.iter().map(|n| (n - expected).powi(2) / expected).sum();
        assert!(chi_squared < 66.6, "{chi_squared} is past the 99.9th percentile");
        assert!((ticks / LEGS as f64 / f64::from(turn_ticks) - 1.0).abs() < 0.015);
    }
}

#[test]
fn a_crowd_that_starts_together_turns_at_its_steady_rate_from_the_start() {
    let walker = at_speed(Person, metres(0, 0), 1_400, Plan::Wander { turn_ticks: 600 });
    let first_turn = |id| {
        let walker = Entity { id: EntityId(id), ..walker.clone() };
        StandardRules::set_off(walker, Tick(0), HZ).motion.until
    };
    let early = (0..100_000).filter(|id| first_turn(*id) <= Tick(60)).count();
    assert!((9_100..9_900).contains(&early), "{early} of an expected 9,500");
}

proptest! {
    #[test]
    fn goto_ends_exactly_at_its_point_and_never_speeds(
        (x, y) in (0..3_000_000, 0..3_000_000),
        shorter in 0..22,
        speed in prop_oneof![1..30_u32, 30..50_000_u32, Just(SPEED_MAX)],
        tick_hz in prop_oneof![Just(1), Just(HZ), Just(1_000)],
    ) {
        let (start, goal) = (Point { x: x >> shorter, y: 0 }, Point { x: 0, y: y >> shorter });
        prop_assume!(distance(start, goal) * f64::from(tick_hz) / f64::from(speed) < 1e9);
        let walker = at_speed(Person, start, speed, Plan::Goto(goal));
        let legs: Vec<_> = legs(walker, tick_hz).take(40).collect();
        prop_assert!(legs.iter().all(|leg| speed_of(leg) <= f64::from(speed + 3)));
        let last = legs[legs.len() - 1];
        prop_assert_eq!(last, Motion::still(goal, last.since));
    }

    #[test]
    fn an_orbit_holds_its_radius_and_its_speed(
        radius in 50_000..5_000_000_u32,
        speed in 1_000..100_000_u32,
    ) {
        let centre = metres(9_000, 9_000);
        let start = Point { x: centre.x + radius as i32, ..centre };
        let plane = at_speed(Aircraft, start, speed, Plan::Orbit { centre, radius });
        let mut turned = 0.0;
        for leg in legs(plane, HZ).take(2_000) {
            let middle = leg.position(leg.since.plus(leg.until.since(leg.since) / 2), HZ);
            prop_assert!((distance(middle, centre) / f64::from(radius) - 1.0).abs() < 0.005);
            prop_assert!((speed_of(&leg) - f64::from(speed)).abs() < 1.0);
            let (x, y) = (f64::from(leg.from.x - centre.x), f64::from(leg.from.y - centre.y));
            prop_assert!(x * f64::from(leg.velocity.y) > y * f64::from(leg.velocity.x));
            turned += distance(leg.from, leg.position(leg.until, HZ)) / f64::from(radius);
        }
        prop_assert!(turned > 10.0 * TAU);
    }
}

#[test]
fn a_patrol_of_five_metres_crosses_on_every_leg() {
    let (west, east) = (Point { x: 97_500, y: 50_000 }, Point { x: 102_500, y: 50_000 });
    for speed in [1_100, 1_500, 13_000] {
        let mut land = Land::new(&[at_speed(Person, west, speed, Plan::Patrol(west, east))]);
        let track = track(&mut land, 4_000);
        assert!(track.iter().all(|at| at.y == 50_000 && (97_490..=102_510).contains(&at.x)));
        let legs = 4_000 / (5_000 * HZ).div_ceil(speed);
        let crossings = land.regions[0].border(B).map(|it| it.settled + it.judged).unwrap();
        assert!(crossings.abs_diff(legs.into()) <= 1, "{crossings} crossings in {legs} legs");
    }
}

#[test]
fn a_route_resumes_after_steering_and_ends_at_its_last_point() {
    let waypoints = [metres(60, 20), metres(60, 20), metres(130, 77), metres(31, 142)];
    let route = Plan::Route(waypoints.to_vec().into());
    let mut land = Land::new(&[at_speed(Vehicle, metres(20, 20), 13_337, route)]);
    land.run(10);
    land.act(FIRST, Action::Steer(NORTH));
    let track = track(&mut land, 600);
    assert!(track[40].y > 40_000);
    let passes = waypoints.map(|it| track.iter().position(|at| distance(*at, it) < 700.0).unwrap());
    assert!(passes.is_sorted());
    assert_eq!((land.position(FIRST), speed_of(&land.entity(FIRST).motion)), (waypoints[3], 0.0));
}

#[test]
fn the_worlds_edge_turns_a_coaster_back_for_good() {
    let mut land = Land::new(&[entity(Person, metres(3, 50), Plan::Coast(WEST))]);
    land.run(154);
    assert_eq!(land.position(FIRST), metres(150, 50));

    let corner = Plan::Coast(Velocity { x: -3, y: -4 });
    let mut land = Land::new(&[entity(Person, metres(3, 4), corner)]);
    land.run(56);
    assert_eq!(land.position(FIRST), metres(30, 40));
}

#[test]
fn the_worlds_edge_does_not_trap_an_orbit() {
    for centre in [metres(0, 0), metres(0, 90), metres(20, 90), metres(38, 90), metres(30, 30)] {
        let start = Point { x: centre.x + 40_000, ..centre };
        let orbit = Plan::Orbit { centre, radius: 40_000 };
        let mut land = Land::new(&[entity(Aircraft, start, orbit)]);
        land.run(1_000);
        let track = track(&mut land, 600);
        assert!(track.iter().any(|at| distance(*at, track[0]) > 25_000.0), "round {centre:?}");
    }
}

#[test]
fn rules_cannot_teleport_or_speed_an_entity_or_wake_it_twice() {
    struct Wild;
    impl Rules for Wild {
        fn next_motion(&self, _: &Entity, _: Point, _: Tick, _: u32) -> Motion {
            let velocity = Velocity { x: i32::MIN, y: 0 };
            Motion { from: metres(-5, 900), velocity, since: Tick(0), until: Tick(0), leg: 3 }
        }
    }
    let fixture = fixture(&[entity(Person, metres(49, 50), Plan::Goto(metres(50, 50)))], |_| {});
    let mut region =
        Region::restore(fixture.world, Arc::new(Wild), A, &fixture.genesis[0]).unwrap();
    let staged = region.stage(Seat(0), &block([TickInputs::default()])).unwrap();
    let velocity = Velocity { x: -20_000, y: 0 };
    let motion = Motion { from: metres(50, 50), velocity, since: Tick(1), until: Tick(2), leg: 3 };
    assert_eq!(decode::<Changes>(&staged.changes).unwrap(), [[Event::Moved { id: FIRST, motion }]]);
}

#[test]
fn rules_may_exceed_a_speed_only_by_what_rounding_needs() {
    struct Eastward(i32);
    impl Rules for Eastward {
        fn next_motion(&self, _: &Entity, at: Point, now: Tick, _: u32) -> Motion {
            Motion { velocity: Velocity { x: self.0, y: 0 }, ..Motion::still(at, now) }
        }
    }
    let walker = entity(Person, metres(49, 50), Plan::Goto(metres(50, 50)));
    for (wanted, allowed) in [(20_003, 20_003), (20_004, 20_000)] {
        let fixture = fixture(std::slice::from_ref(&walker), |_| {});
        let rules = Arc::new(Eastward(wanted));
        let mut region = Region::restore(fixture.world, rules, A, &fixture.genesis[0]).unwrap();
        let staged = region.stage(Seat(0), &block([TickInputs::default()])).unwrap();
        let changes = decode::<Changes>(&staged.changes).unwrap();
        assert!(
            matches!(changes[0][..], [Event::Moved { motion, .. }] if motion.velocity.x == allowed)
        );
    }
}

#[test]
fn a_coaster_that_meets_the_worlds_edge_at_a_slant_keeps_its_speed_along_it() {
    let slant = Plan::Coast(Velocity { x: -3, y: 4 });
    let mut land = Land::new(&[entity(Person, metres(3, 4), slant)]);
    land.run(10);
    assert_eq!(land.entity(FIRST).motion.velocity, Velocity { x: 12_000, y: 16_000 });
}

#[test]
fn a_waypoint_that_is_within_one_ticks_travel_counts_as_passed() {
    // 1,400 mm a second are 70 mm a tick.
    let first_leg = |x| {
        let route = Plan::Route(vec![Point { x, y: 0 }, metres(0, 50)].into());
        legs(at_speed(Person, metres(0, 0), 1_400, route), HZ).next().unwrap().leg
    };
    assert_eq!([70, 71].map(first_leg), [1, 0]);
}

#[test]
fn an_orbit_that_is_too_small_for_its_speed_still_turns_on_its_circle() {
    let (centre, radius) = (metres(50, 50), 1_000);
    let plane = at_speed(Aircraft, metres(51, 50), 100_000, Plan::Orbit { centre, radius });
    assert!(legs(plane, HZ).take(50).all(|leg| (distance(leg.from, centre) - 1_000.0).abs() < 3.0));
}
