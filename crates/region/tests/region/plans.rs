//! An applied steer or plan does what it says, beside a border too.

use baton_protocol::{Kind::*, *};
use baton_region::StandardRules;
use proptest::prelude::*;

use crate::land::*;

fn land_in(format: Format, entity: Entity) -> Land {
    Land::with(&[entity], |charter| charter.format = format)
}

/// Its leg has a second left when it stops at the border.
fn steered_away_after(format: Format, wait_ticks: u32, is_closed: bool) -> Point {
    let mut land = land_in(format, entity(Vehicle, metres(90, 50), Plan::Goto(metres(120, 50))));
    if is_closed {
        land.close(B, &[Vehicle]);
    } else {
        land =
            Land::with(&[(); 2].map(|()| entity(Vehicle, metres(99, 50), Plan::Stop)), |charter| {
                (charter.format, charter.limits.open_releases) = (format, 1);
            });
        land.cut.insert((A, B));
        let drive = Action::Drive { speed: 20_000, plan: Plan::Goto(metres(120, 50)) };
        [SECOND, FIRST].into_iter().for_each(|id| land.act(id, drive.clone()));
    }
    land.run(wait_ticks);
    assert_ne!(land.entity(FIRST).status, Status::Free);
    land.act(FIRST, Action::Steer(WEST));
    land.run(15);
    land.position(FIRST)
}

#[test]
fn a_steer_lasts_for_the_rest_of_the_leg_however_long_its_entity_has_waited() {
    for is_closed in [true, false] {
        for wait_ticks in [18, 25, 200] {
            let at = steered_away_after(FORMAT, wait_ticks, is_closed);
            assert!((84_000..86_000).contains(&at.x), "{at:?} after {wait_ticks} ticks");
        }
    }
    assert!(steered_away_after(Format(11), 200, false).x > 99_000, "stored blocks must not change");
}

/// How many of these routes, which only touch the border of a closed region, come to their end.
fn arrivals_beside_a_closure(format: Format, is_loaded: bool) -> usize {
    let arrives = |speed: &u32| {
        let end = metres(150, 60);
        let plan = Plan::Route([metres(100, 10), metres(100, 60), end].to_vec().into());
        let first = if is_loaded { plan.clone() } else { Plan::Stop };
        let mut land = land_in(format, at_speed(Vehicle, metres(190, 10), *speed, first));
        land.close(A, &[Vehicle]);
        let id = EntityId::new(B, 0);
        if !is_loaded {
            land.act(id, Action::Drive { speed: *speed, plan });
        }
        land.run(500);
        land.home(id) == Some(B) && land.position(id) == end
    };
    (0..16).map(|n| 10_000 + 337 * n).filter(arrives).count()
}

#[test]
fn rounding_takes_no_route_over_a_border_that_it_only_touches() {
    assert_eq!([false, true].map(|it| arrivals_beside_a_closure(FORMAT, it)), [16, 16]);
    assert!(arrivals_beside_a_closure(Format(11), false) < 16, "stored blocks must not change");
}

#[test]
fn a_short_patrol_that_starts_on_its_second_end_sets_off() {
    let ends = [metres(50, 50), metres(60, 50)];
    let moves = |format, is_loaded| {
        let plan = Plan::Patrol(ends[0], ends[1]);
        let first = if is_loaded { plan.clone() } else { Plan::Stop };
        let mut land = land_in(format, at_speed(Aircraft, ends[1], 250_000, first));
        if !is_loaded {
            land.act(FIRST, Action::Drive { speed: 250_000, plan });
        }
        (0..4).any(|_| {
            land.run(1);
            land.position(FIRST) == ends[0]
        })
    };
    assert!(moves(FORMAT, false) && moves(FORMAT, true));
    assert!(!moves(Format(11), false), "stored blocks must not change");
}

proptest! {
    #[test]
    fn no_leg_passes_its_goal_along_either_axis_and_each_gets_nearer(
        (x, y) in (-3_000_000..3_000_000, -3_000_000..3_000_000),
        shorter in 0..22,
        speed in prop_oneof![1..4_u32, 4..50_000_u32],
        tick_hz in prop_oneof![Just(1), Just(HZ), Just(500)],
    ) {
        let goal = Point { x: x >> shorter, y: y >> shorter };
        let walker = at_speed(Person, metres(0, 0), speed, Plan::Goto(goal));
        let leg = StandardRules::set_off(walker, Tick(0), tick_hz).motion;
        let end = leg.position(leg.until, tick_hz);
        prop_assert!(end.x.abs() <= goal.x.abs() && end.y.abs() <= goal.y.abs(), "{end:?}");
        prop_assert!(end == goal || distance(end, goal) < distance(leg.from, goal), "{end:?}");
    }
}
