//! H1 to H6, as stories.

use baton_protocol::{Kind::*, *};

use crate::land::*;

fn released(event: &Event) -> Option<(EntityId, RegionId)> {
    if let Event::Released { id, to, .. } = event { Some((*id, *to)) } else { None }
}

fn arrived(event: &Event) -> Option<EntityId> {
    if let Event::Arrived { entity, .. } = event { Some(entity.id) } else { None }
}

fn refused(event: &Event) -> Option<(EntityId, Refusal)> {
    if let Event::Refused { id, reason, .. } = event { Some((*id, *reason)) } else { None }
}

fn settled(event: &Event) -> Option<(EntityId, Verdict)> {
    if let Event::Settled { id, verdict, .. } = event { Some((*id, *verdict)) } else { None }
}

/// SECOND is held at tick 2, because FIRST's release takes all the room and gets no answer.
fn jammed() -> Land {
    let entities = [eastbound(Person, 1), eastbound(Person, 2)];
    let mut land = Land::with(&entities, |charter| charter.limits.open_releases = 1);
    land.cut.insert((A, B));
    land.run(5);
    assert_eq!(land.entity(SECOND).status, Status::Held { to: B, reached: Tick(2) });
    land
}

#[test]
fn a_prompt_crossing_takes_three_ticks_and_leaves_the_path_unbroken() {
    let mut land = Land::new(&[eastbound(Vehicle, 4)]);
    land.run(4);
    assert_eq!(land.regions[0].oldest_open(B), Some(Tick(3)));
    assert_eq!(land.regions[0].locate(FIRST), Some(Presence::Released { hops: 0, to: B }));
    land.run(6);
    assert_eq!(land.seen(A, released), [(3, (FIRST, B))]);
    assert_eq!(land.seen(B, arrived), [(4, FIRST)]);
    assert_eq!(land.seen(A, settled), [(5, (FIRST, Verdict::Accept))]);
    assert_eq!(land.position(FIRST), metres(106, 50));
    assert_eq!(land.regions[1].locate(FIRST), Some(Presence::Live { hops: 1 }));
    assert_eq!((land.regions[0].locate(FIRST), land.regions[0].oldest_open(B)), (None, None));
    assert_eq!(land.regions[0].border(B).unwrap().outbox, []);
}

#[test]
fn a_corner_leads_straight_to_the_diagonal_neighbour() {
    let mut land = Land::new(&[entity(Person, metres(99, 99), Plan::Goto(metres(110, 110)))]);
    land.run(20);
    assert_eq!(land.seen(A, released), [(1, (FIRST, D))]);
    assert_eq!((land.home(FIRST), land.entity(FIRST).hops), (Some(D), 1));
}

#[test]
fn an_entity_that_clips_a_region_arrives_and_leaves_in_one_tick() {
    let start = Point { x: 99_500, y: 99_000 };
    let mut land = Land::new(&[entity(Person, start, Plan::Coast(Velocity { x: 1, y: 1 }))]);
    land.run(4);
    assert_eq!(land.seen(B, arrived), [(2, FIRST)]);
    assert_eq!(land.seen(B, released), [(2, (FIRST, D))]);
    assert_eq!(land.home(FIRST), Some(D));
}

#[test]
fn an_entity_steered_back_on_arrival_returns_at_once() {
    let mut land = Land::new(&[eastbound(Person, 1)]);
    land.run(1);
    let turn = Order::Entity(FIRST, Action::Steer(WEST));
    assert_eq!(land.order(B, turn), Outcome::Applied(Some(FIRST)));
    land.run(3);
    assert_eq!((land.home(FIRST), land.entity(FIRST).hops), (Some(A), 2));
    assert_eq!(land.position(FIRST), metres(98, 50));
}

#[test]
fn an_entity_comes_round_while_its_first_release_is_open() {
    let round = [metres(105, 95), metres(105, 105), metres(94, 94)];
    let mut land =
        Land::new(&[entity(Vehicle, metres(95, 95), Plan::Route(round.to_vec().into()))]);
    land.cut.insert((B, A));
    land.run(50);
    assert_eq!(land.regions[0].locate(FIRST), Some(Presence::Live { hops: 3 }));
    assert_eq!(land.regions[0].oldest_open(B), Some(Tick(4)));

    land.act(FIRST, Action::Drive { speed: 20_000, plan: Plan::Goto(metres(94, 101)) });
    land.run(10);
    assert_eq!(land.regions[0].locate(FIRST), Some(Presence::Released { hops: 0, to: B }));
    land.cut.clear();
    land.run(1);
    assert_eq!((land.home(FIRST), land.regions[0].locate(FIRST)), (Some(C), None));
}

#[test]
fn one_refusal_does_not_hold_up_its_batch_and_is_tried_again_each_second() {
    let mut land = Land::new(&[Person, Aircraft, Person].map(|kind| eastbound(kind, 4)));
    land.close(B, &[Aircraft]);
    land.run(29);
    assert_eq!(land.seen(B, arrived), [(4, FIRST), (4, THIRD)]);
    assert_eq!(land.seen(B, refused), [4, 26].map(|tick| (tick, (SECOND, Refusal::Closed))));
    assert_eq!(land.entity(SECOND).status, Status::Refused { to: B, retry: Tick(47) });

    land.close(B, &[]);
    // The first probe after tick 47 is at tick 50.
    land.run(20);
    assert_eq!((land.home(SECOND), land.position(SECOND)), (Some(B), metres(101, 50)));
}

#[test]
fn a_vehicle_is_refused_with_its_riders_if_they_do_not_all_fit() {
    let rider = entity(Person, metres(90, 50), Plan::Stop);
    let local = entity(Person, metres(150, 50), Plan::Stop);
    let entities = [eastbound(Vehicle, 4), rider, local];
    let mut land = Land::with(&entities, |charter| charter.agencies[0].quotas.entities_max = 2);
    land.act(SECOND, Action::Board { vehicle: FIRST });
    land.run(4);
    assert_eq!(land.seen(B, refused), [(4, (FIRST, Refusal::Full))]);
    assert_eq!((land.home(SECOND), land.entity(SECOND).status), (Some(A), Status::Aboard(FIRST)));

    land.act(EntityId::new(B, 0), Action::Retire);
    land.close(B, &[Person]);
    land.run(19);
    assert_eq!((land.home(SECOND), land.entity(SECOND).hops), (Some(B), 1));
    land.act(SECOND, Action::Alight);
    assert_eq!(land.position(SECOND), land.position(FIRST));
}

#[test]
fn no_timer_returns_an_entity_and_a_late_one_goes_on_from_where_it_froze() {
    let mut land = Land::new(&[eastbound(Person, 1)]);
    land.cut.insert((A, B));
    land.run(2_000);
    assert_eq!(land.home(FIRST), None);
    land.cut.clear();
    land.run(1);
    assert_eq!((land.home(FIRST), land.position(FIRST)), (Some(B), metres(100, 50)));
}

#[test]
fn a_border_is_overdue_even_with_nobody_held_behind_its_release() {
    let mut land = Land::with(&[eastbound(Person, 1)], |charter| charter.limits.open_ticks = 4);
    land.cut.insert((A, B));
    land.run(5);
    let status = BorderStatus { neighbour: B, open: 1, held: 0, overdue: true, severed: false };
    assert_eq!(land.regions[0].border_statuses()[0], status);
}

#[test]
fn a_held_entity_crosses_when_there_is_room_and_does_not_teleport() {
    let mut land = jammed();
    let status = BorderStatus { neighbour: B, open: 1, held: 1, overdue: false, severed: false };
    assert_eq!(land.regions[0].border_statuses()[0], status);
    land.cut.clear();
    land.run(3);
    let reached = |event: &Event| match event {
        Event::Released { id: SECOND, reached, .. } => Some(*reached),
        _ => None,
    };
    assert_eq!(land.seen(A, reached), [(7, Tick(2))]);
    assert_eq!(land.position(SECOND), metres(101, 50));
}

#[test]
fn an_old_release_holds_the_border_and_the_longest_held_goes_first() {
    let entities = [13, 12, 11, 1].map(|tick| eastbound(Person, tick));
    let mut land = Land::with(&entities, |charter| charter.limits.open_ticks = 10);
    land.cut.insert((B, A));
    land.run(20);
    assert_eq!(land.seen(A, released), [(1, (EntityId(3), B)), (10, (THIRD, B))]);
    land.cut.clear();
    land.run(1);
    assert_eq!(land.seen(A, released)[2..], [(21, (SECOND, B)), (21, (FIRST, B))]);
}

#[test]
fn a_full_batch_holds_the_rest_for_the_next_tick() {
    let heavy = Entity { attributes: [7; ATTRIBUTE_BYTES_MAX][..].into(), ..eastbound(Person, 1) };
    let size =
        encoded_len(&Release { traveller: Resident::from(heavy.clone()), riders: Vec::new() });
    let light = eastbound(Person, 1);
    // They are all one agency's, which may fill half of a batch.
    let (count, bytes) = (BATCH_RELEASES_MAX / 2, BATCH_BYTES_FULL / 2);
    for (entity, fit) in [(light, count), (heavy, bytes.div_ceil(size))] {
        let mut land = Land::with(&vec![entity; fit + 5], lift_window);
        land.run(1);
        assert_eq!(land.regions[0].border_statuses()[0].held, 5);
        land.run(2);
        assert_eq!(land.regions[1].entity_count(), fit as u64 + 5);
    }
}

#[test]
fn a_held_entity_keeps_its_place_until_it_turns_away() {
    let mut land = jammed();
    land.act(SECOND, Action::Steer(Velocity { x: 1, y: 1 }));
    assert_eq!(land.entity(SECOND).status, Status::Held { to: B, reached: Tick(2) });
    land.act(SECOND, Action::Steer(NORTH));
    assert_eq!(land.position(SECOND), Point { x: 99_999, y: 50_000 });
    land.cut.clear();
    land.run(10);
    assert_eq!(land.seen(A, released), [(1, (FIRST, B))]);
}

#[test]
fn verdicts_need_no_room() {
    let westbound = entity(Person, metres(104, 50), Plan::Coast(WEST));
    let entities = [eastbound(Person, 1), eastbound(Person, 2), westbound];
    let mut land = Land::with(&entities, |charter| charter.limits.open_releases = 1);
    land.cut.insert((A, B));
    land.run(6);
    let border = land.regions[0].border(B).unwrap();
    assert_eq!(land.regions[0].border_statuses()[0].held, 1);
    assert_eq!(border.outbox.last().unwrap().verdicts, [Verdict::Accept]);
}

#[test]
fn a_fork_severs_the_border() {
    let mut land = Land::new(&[eastbound(Person, 2)]);
    land.next[A.index()].forks.push(B);
    land.run(50);
    assert_eq!(land.history[A.index()][0].events, [Event::BorderSevered(B)]);
    assert_eq!(land.entity(FIRST).status, Status::Held { to: B, reached: Tick(2) });
}
