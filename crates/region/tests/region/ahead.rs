//! H1: an entity is released in its last tick inside the region, and never sooner.

use baton_protocol::{Kind::*, Outcome::*, *};

use crate::land::*;

/// Each release of a region: its tick, and the tick at which the entity reaches the border.
fn releases(land: &Land, region: RegionId) -> Vec<(u32, u32)> {
    land.seen(region, |event| match event {
        Event::Released { reached, .. } => Some(reached.0),
        _ => None,
    })
}

#[test]
fn the_neighbour_owns_an_entity_and_its_riders_in_the_tick_in_which_it_crosses() {
    let mut land = Land::new(&[eastbound(Vehicle, 5), entity(Person, metres(90, 50), Plan::Stop)]);
    land.act(SECOND, Action::Board { vehicle: FIRST });
    land.run(4);
    assert_eq!(releases(&land, A), [(4, 5)]);
    assert_eq!([land.home(FIRST), land.home(SECOND)], [Some(B); 2]);
    assert_eq!(land.position(FIRST), metres(100, 50));
}

#[test]
fn an_entity_that_turns_just_short_of_the_border_is_not_released() {
    let mut land = Land::new(&[entity(Person, metres(95, 50), Plan::Goto(metres(99, 50)))]);
    land.run(10);
    assert_eq!((releases(&land, A), land.position(FIRST)), (vec![], metres(99, 50)));
}

#[test]
fn an_entity_that_turns_towards_the_border_is_released_in_the_tick_of_its_turn() {
    let route = Plan::Route(vec![metres(99, 50), metres(120, 50)].into());
    let mut land = Land::new(&[entity(Person, metres(99, 45), route)]);
    land.run(6);
    assert_eq!((releases(&land, A), land.home(FIRST)), (vec![(5, 6)], Some(B)));
}

#[test]
fn an_entity_whose_next_step_leaves_the_world_is_turned_back_and_not_released() {
    let start = Point { x: 98_900, y: 1_100 };
    let mut land = Land::new(&[entity(Person, start, Plan::Coast(Velocity { x: 1, y: -1 }))]);
    land.run(1);
    assert_eq!(releases(&land, A), []);
    land.run(2);
    assert_eq!((releases(&land, A), land.home(FIRST)), (vec![(2, 3)], Some(B)));
}

#[test]
fn a_command_in_the_last_tick_inside_comes_first_and_can_call_the_crossing_off() {
    let mut land = Land::new(&[eastbound(Person, 3)]);
    land.run(1);
    land.act(FIRST, Action::Steer(NORTH));
    land.run(5);
    assert_eq!((releases(&land, A), land.home(FIRST)), (vec![], Some(A)));
}

#[test]
fn a_command_sent_to_both_sides_in_every_tick_of_a_crossing_applies_once() {
    for first in 1..8 {
        let mut land = Land::new(&[eastbound(Person, 5)]);
        land.run(first - 1);
        let command = land.command(Order::Entity(FIRST, Action::Set([1][..].into())));
        for _ in first..10 {
            [A, B].into_iter().for_each(|region| land.queue(region, 0, 1, &command));
            land.run(1);
        }
        let applied = |event: &Event| {
            matches!(event, Event::Answered { outcome: Applied(_), .. }).then_some(())
        };
        let expected =
            if first < 5 { [vec![(first, ())], vec![]] } else { [vec![], vec![(first, ())]] };
        assert_eq!([A, B].map(|region| land.seen(region, applied)), expected);
    }
}

#[test]
fn a_late_verdict_keeps_the_path_or_resumes_it_at_the_border_and_never_short_of_it() {
    let prompt_ticks = Limits::default().prompt_ticks;
    for late in 0..prompt_ticks + 3 {
        let mut land = Land::new(&[eastbound(Person, 3)]);
        land.cut.insert((A, B));
        land.run(2 + late);
        land.cut.clear();
        land.run(1);
        let beyond = if late <= prompt_ticks { late as i32 } else { 0 };
        assert_eq!((land.home(FIRST), land.position(FIRST)), (Some(B), metres(100 + beyond, 50)));
    }
}

#[test]
fn a_refused_entity_waits_at_the_border_and_not_a_step_short_of_it() {
    let mut land = Land::new(&[eastbound(Person, 5)]);
    land.close(B, &[Person]);
    land.run(6);
    let Entity { motion, status, .. } = land.entity(FIRST);
    assert!(matches!(status, Status::Refused { to: B, .. }));
    assert_eq!((motion.from, motion.since), (metres(100, 50), Tick(5)));
}

#[test]
fn with_no_room_an_entity_goes_on_and_is_held_only_at_the_border() {
    let entities = [eastbound(Person, 1), eastbound(Person, 4)];
    let mut land = Land::with(&entities, |charter| charter.limits.open_releases = 1);
    land.cut.insert((A, B));
    land.run(3);
    assert_eq!((land.entity(SECOND).status, land.position(SECOND)), (Status::Free, metres(99, 50)));
    land.run(1);
    assert_eq!(land.entity(SECOND).status, Status::Held { to: B, reached: Tick(4) });
}

#[test]
fn an_entity_at_the_border_gets_the_last_room_before_one_that_is_a_tick_from_it() {
    let entities = [eastbound(Person, 2), eastbound(Person, 1)];
    let mut land = Land::with(&entities, |charter| charter.limits.open_releases = 1);
    land.run(1);
    assert_eq!([land.home(FIRST), land.home(SECOND)], [Some(A), None]);
}
