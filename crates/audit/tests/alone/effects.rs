//! An applied command does what was ordered, for the agency that may order it, and nothing else.

use baton_audit::{Breach::*, *};
use baton_protocol::*;

use crate::story::*;

const DISOBEYED: Due = (WrongEffect, ", not ");

/// The owner's order to an entity is applied in the west at tick 10.
fn acting(
    cast: &[Entity],
    id: EntityId,
    action: Action,
    events: impl IntoIterator<Item = Event>,
) -> Story {
    Story::new(cast.to_vec()).obeying(command_id(1), Order::Entity(id, action), (WEST, 10), events)
}

fn becoming(entity: &Entity, change: impl FnOnce(&mut Entity)) -> [Event; 1] {
    [Event::Changed(changed(entity, change).into())]
}

fn naming(name: &str) -> LabelChange {
    LabelChange { name: Some(name.parse().ok()), ..LabelChange::default() }
}

/// One entity is ordered, and one is born at tick 4.
pub fn spawning(story: &Story, region: RegionId, ordered: &Entity, born: Entity) -> Story {
    let Entity { kind, speed, plan, motion, attributes, .. } = ordered.clone();
    let order = Order::Spawn(Spawn::unlabelled(kind, motion.from, speed, plan, attributes).into());
    story.obeying(command_id(50), order, (region, 4), [Event::Spawned(born.into())])
}

#[test]
fn a_spawn_is_new_free_and_just_as_ordered() {
    let story = Story::new([standing(Kind::Fire, 9, 9)]);
    let ordered = Entity { id: SECOND, born: Tick(4), ..standing(Kind::Person, 50, 50) };
    let spawn =
        |change: Change<Entity>| spawning(&story, WEST, &ordered, changed(&ordered, change));
    assert_eq!(spawn(|_| {}).passes().entities, 2);
    let not_new = (WrongEffect, "not spawned new, free and in the region");
    let changes: [(Change<Entity>, Due); 14] = [
        (|it| it.extras = it.extras.relabelled(&naming("Ann")), DISOBEYED),
        (|it| it.extras.edit(|parts| parts.key = "car".parse().ok()), DISOBEYED),
        (|it| it.kind = Kind::Fire, DISOBEYED),
        (|it| it.motion.from.y += 1, DISOBEYED),
        (|it| it.speed += 1, DISOBEYED),
        (|it| it.plan = Plan::Goto(Point::default()), DISOBEYED),
        (|it| it.attributes = Attributes::from(&b"x"[..]), DISOBEYED),
        (|it| it.agency = AgencyId(2), (WrongAgency, "only agency 2 may")),
        (|it| it.born = Tick(3), not_new),
        (|it| it.hops = 1, not_new),
        (|it| it.invited = Some(AgencyId(2)), not_new),
        (|it| it.status = Status::Aboard(EntityId(9)), not_new),
        (|it| it.id = EntityId::new(EAST, 1), (WrongId, "next id is 1")),
        (|it| it.motion.velocity.x = 100, (Teleport, "it jumps")),
    ];
    changes.into_iter().for_each(|(change, due)| _ = spawn(change).breaks(&[due]));
    spawn(|it| it.id = FIRST).breaks(&[(WrongId, ""), (Duplicate, "where it is live already")]);
    let outside = changed(&ordered, |it| it.motion.from.x = 100_000);
    spawning(&story, WEST, &outside, outside.clone()).breaks(&[not_new, (Astray, "tick 4")]);
    for (entities_max, due) in [(2, &[][..]), (1, &[(WrongAdmission, "quota")])] {
        let story = Story::with_quota([standing(Kind::Fire, 9, 9)], entities_max);
        spawning(&story, WEST, &ordered, ordered.clone()).breaks(due);
    }
}

#[test]
fn only_the_steward_closes_a_region_and_only_as_it_ordered() {
    let [kinds, other] = [Kind::Fire, Kind::Person].map(|kind| Kinds::from_iter([kind]));
    let closing = |agency, region, closed: Option<Kinds>| {
        let id = CommandId { agency: AgencyId(agency), ..command_id(1) };
        Story::new([]).obeying(
            id,
            Order::Close { region, kinds },
            (WEST, 10),
            closed.map(Event::Closed),
        )
    };
    closing(0, WEST, Some(kinds)).passes();
    closing(1, WEST, Some(kinds)).breaks(&[(WrongAgency, "only agency 0 may")]);
    closing(0, EAST, Some(kinds)).breaks(&[DISOBEYED]);
    closing(0, WEST, Some(other)).breaks(&[DISOBEYED]);
    closing(0, WEST, None).breaks(&[DISOBEYED, (WrongEffect, "did nothing")]);
}

#[test]
fn a_command_acts_on_the_live_entity_that_it_names_for_that_entitys_agency() {
    let cast = [standing(Kind::Fire, 9, 9), standing(Kind::Fire, 9, 9)];
    let retiring = |cast: &[Entity], id| acting(cast, FIRST, Action::Retire, [Event::Retired(id)]);
    assert_eq!(retiring(&cast, FIRST).passes().entities, 1);
    let idle = (WrongEffect, "did nothing");
    retiring(&cast, SECOND).breaks(&[DISOBEYED, idle, (Vanished, "entity 1")]);
    acting(&cast, EntityId(2), Action::Retire, []).breaks(&[
        DISOBEYED,
        idle,
        (Seizure, "not live there"),
    ]);
    let theirs = Entity { agency: AgencyId(2), ..cast[0].clone() };
    retiring(&[theirs], FIRST).breaks(&[(WrongAgency, "only agency 2 may")]);
    let mut misdirected = retiring(&cast, FIRST);
    misdirected.extra[0] =
        offer(command_id(1), Order::Entity(SECOND, Action::Retire), Intent::Good);
    misdirected.breaks(&[DISOBEYED]);
    let set = Action::Set(Attributes::default());
    let other = acting(&cast, FIRST, set, becoming(&cast[1], |it| it.id = SECOND));
    other.breaks(&[DISOBEYED, idle, (Seizure, "changed with no command")]);
}

/// The fire is born at tick 4, and retired at tick 10.
#[test]
fn a_retirement_that_names_its_entity_takes_only_the_one_that_was_seen() {
    let fire = Entity {
        born: Tick(4),
        motion: Motion::still(standing(Kind::Fire, 9, 9).motion.from, Tick(4)),
        ..standing(Kind::Fire, 9, 9)
    };
    let fire = Entity { id: SECOND, ..fire };
    let story = spawning(&Story::new([standing(Kind::Fire, 9, 9)]), WEST, &fire, fire.clone());
    let retiring = |id, region, tick, hops| {
        let order = Order::Entity(id, Action::RetireSeen { region, tick: Tick(tick), hops });
        story.obeying(command_id(51), order, (WEST, 10), [Event::Retired(id)])
    };
    for (id, tick) in [(FIRST, 0), (SECOND, 4), (SECOND, 9)] {
        retiring(id, WEST, tick, 0).passes();
    }
    for (region, tick, hops) in [(EAST, 4, 0), (WEST, 3, 0), (WEST, 10, 0), (WEST, 4, 1)] {
        retiring(SECOND, region, tick, hops).breaks(&[DISOBEYED]);
    }
}

#[test]
fn a_label_changes_only_as_ordered() {
    let (mut before, urgent) = (eastbound(1_000), Some(Priority::High));
    before.extras = before.extras.relabelled(&LabelChange { priority: urgent, ..naming("Bus 1") });
    let after = changed(&before, |it| it.extras = it.extras.relabelled(&naming("Bus 2")));
    let ordering = |action, change: Change<Entity>| {
        acting(std::slice::from_ref(&before), FIRST, action, becoming(&after, change))
    };
    let rename = |change| ordering(Action::Label(naming("Bus 2").into()), change);
    rename(|_| {}).passes();
    let others: [Change<Entity>; 3] = [
        |it| it.extras = it.extras.relabelled(&naming("Bus 3")),
        |it| it.extras = Extras::default().relabelled(&naming("Bus 2")),
        |it| it.speed += 1,
    ];
    others.into_iter().for_each(|change| _ = rename(change).breaks(&[DISOBEYED]));
    ordering(Action::Set(before.attributes.clone()), |_| {}).breaks(&[DISOBEYED]);
}

#[test]
fn setting_attributes_changes_nothing_else() {
    let (before, cargo) = (eastbound(1_000), Attributes::from(&b"cargo"[..]));
    let after = Entity { attributes: cargo.clone(), ..before.clone() };
    let set = |change: Change<Entity>| {
        acting(
            std::slice::from_ref(&before),
            FIRST,
            Action::Set(cargo.clone()),
            becoming(&after, change),
        )
    };
    set(|_| {}).passes();
    // A guest who is aboard need not be invited again.
    let bus = Entity { agency: AgencyId(2), ..before.clone() };
    let laden = becoming(&rider(), |it| it.attributes = cargo.clone());
    acting(&[bus, rider()], SECOND, Action::Set(cargo.clone()), laden).passes();
    let others: [Change<Entity>; 4] = [
        |it| it.attributes = Attributes::default(),
        |it| it.speed += 1,
        |it| it.plan = Plan::Stop,
        |it| it.motion = restarted(it.motion, 10),
    ];
    others.into_iter().for_each(|change| _ = set(change).breaks(&[DISOBEYED]));
    // One who only watches does not know the order, and still sees that no order can do these.
    let identity: [Change<Entity>; 4] = [
        |it| it.kind = Kind::Fire,
        |it| it.agency = AgencyId(2),
        |it| it.born.0 += 1,
        |it| it.hops += 1,
    ];
    for change in identity {
        let watched = Story { coverage: Coverage::Passive, extra: vec![], ..set(change) };
        watched.breaks(&[(Seizure, "which no command can do")]);
    }
}

#[test]
fn a_drive_starts_where_the_entity_is_with_the_speed_and_plan_ordered() {
    let (before, speed, plan) = (eastbound(1_000), 2_500, Plan::Wander { turn_ticks: 9 });
    let motion = restarted(before.motion, 10);
    let after = Entity { speed, plan: plan.clone(), motion, ..before.clone() };
    let order = Action::Drive { speed, plan };
    let drive = |change: Change<Entity>| {
        acting(std::slice::from_ref(&before), FIRST, order.clone(), becoming(&after, change))
    };
    drive(|_| {}).passes();
    drive(|it| it.speed += 1).breaks(&[DISOBEYED]);
    drive(|it| it.plan = Plan::Stop).breaks(&[DISOBEYED]);
    drive(|it| it.attributes = Attributes::from(&b"x"[..])).breaks(&[DISOBEYED]);
    drive(|it| it.motion.from.x += 1).breaks(&[(Teleport, "it jumps")]);
    drive(|it| it.motion.velocity.x = 2_504).breaks(&[(Teleport, "beyond its speed")]);
    let off = becoming(&after, |it| (it.id, it.kind) = (SECOND, Kind::Person));
    acting(&[before, rider()], SECOND, order, off).breaks(&[DISOBEYED]);
}

#[test]
fn steering_changes_only_the_heading() {
    let before = changed(&eastbound(1_000), |it| (it.motion.until, it.motion.leg) = (Tick(50), 3));
    let order = Action::Steer(Velocity { x: 3, y: 4 });
    let motion =
        Motion { velocity: Velocity { x: 1_200, y: 1_600 }, ..restarted(before.motion, 10) };
    let steer = |entity: &Entity, motion| {
        acting(
            std::slice::from_ref(entity),
            FIRST,
            order.clone(),
            [Event::Moved { id: FIRST, motion }],
        )
    };
    let more = (WrongEffect, "more than its heading");
    let changes: [(Change<Motion>, &[Due]); 7] = [
        (|it| it.velocity.x -= 3, &[]),
        (|it| it.velocity.x -= 4, &[DISOBEYED]),
        (|it| it.velocity.y -= 4, &[DISOBEYED]),
        (|it| it.velocity = Velocity { x: 600, y: 800 }, &[DISOBEYED]),
        (|it| it.leg += 1, &[more]),
        (|it| it.until.0 += 1, &[more]),
        (|it| it.from.x += 1, &[(Teleport, "it jumps")]),
    ];
    for (change, due) in changes {
        steer(&before, changed(&motion, change)).breaks(due);
    }
    let status = Status::Refused { to: EAST, retry: Tick(99) };
    acting(&[before], FIRST, order.clone(), [Event::Waiting { id: FIRST, motion, status }])
        .breaks(&[more]);

    let parked = standing(Kind::Vehicle, 700, 700);
    let still = restarted(parked.motion, 10);
    steer(&parked, still).passes();
    steer(&parked, Motion { velocity: motion.velocity, ..still }).breaks(&[DISOBEYED]);
    acting(&[parked, rider()], SECOND, order.clone(), [Event::Moved { id: SECOND, motion: still }])
        .breaks(&[more]);
}

#[test]
fn a_person_boards_a_vehicle_that_is_near_and_has_room() {
    let boarding = |cast: Vec<Entity>| {
        let aboard = becoming(&cast[1], |it| {
            (it.id, it.status, it.motion.since) = (SECOND, Status::Aboard(FIRST), Tick(10))
        });
        acting(&cast, SECOND, Action::Board { vehicle: FIRST }, aboard)
    };
    let pair = |vehicle, kind, x, y| vec![standing(vehicle, 1_000, 2_000), standing(kind, x, y)];
    let near = |vehicle, kind| pair(vehicle, kind, 61_000, 82_000);
    let with_riders = |count| [near(Kind::Vehicle, Kind::Person), vec![rider(); count]].concat();
    for cast in [near(Kind::Aircraft, Kind::Person), with_riders(RIDERS_MAX - 1)] {
        boarding(cast).passes();
    }
    for cast in [
        pair(Kind::Vehicle, Kind::Person, 61_001, 82_000),
        pair(Kind::Vehicle, Kind::Person, 61_000, 82_001),
        near(Kind::Vehicle, Kind::Vehicle),
        near(Kind::Person, Kind::Person),
        near(Kind::Fire, Kind::Person),
        with_riders(RIDERS_MAX),
    ] {
        boarding(cast).breaks(&[(RiderUnaccounted, "it cannot board 0")]);
    }
    let (bus, vehicle) = (standing(Kind::Vehicle, 9, 9), EntityId(2));
    let moved = || becoming(&rider(), |it| it.status = Status::Aboard(vehicle));
    let walker = Entity { status: Status::Free, ..rider() };
    acting(&[bus.clone(), walker], SECOND, Action::Board { vehicle }, moved())
        .breaks(&[(RiderUnaccounted, "")]);
    acting(&[bus.clone(), rider(), bus], SECOND, Action::Board { vehicle }, moved())
        .breaks(&[DISOBEYED]);
}

/// The rider, set down at tick 10 by a bus that began at x = 1,000.
fn set_down() -> Entity {
    let motion = Motion::still(Point { x: 2_000, y: 50_000 }, Tick(10));
    Entity { motion, status: Status::Free, ..rider() }
}

#[test]
fn a_rider_alights_still_where_its_vehicle_is() {
    let cast = [eastbound(1_000), Entity { plan: Plan::Wander { turn_ticks: 9 }, ..rider() }];
    let alight = |change: Change<Entity>| {
        acting(&cast, SECOND, Action::Alight, becoming(&set_down(), change))
    };
    alight(|_| {}).passes();
    alight(|it| it.motion.velocity.x = 5).breaks(&[DISOBEYED]);
    alight(|it| it.plan = Plan::Wander { turn_ticks: 9 }).breaks(&[DISOBEYED]);
    alight(|it| it.motion.from = rider().motion.from).breaks(&[(Teleport, "it jumps")]);
    let cast = [eastbound(1_000), set_down()];
    acting(&cast, SECOND, Action::Alight, becoming(&set_down(), |_| {})).breaks(&[DISOBEYED]);
}

#[test]
fn guests_are_set_down_only_by_that_order_and_then_all_of_them() {
    let as_guest = |entity: Entity| Entity { agency: AgencyId(2), ..entity };
    let cast = [eastbound(1_000), as_guest(rider())];
    let unloading = |action| {
        acting(&cast, FIRST, action, becoming(&as_guest(set_down()), |_| {})).at(
            WEST,
            10,
            becoming(&cast[0], |_| {}),
        )
    };
    unloading(Action::SetDown).passes();
    unloading(Action::Invite(None)).breaks(&[DISOBEYED]);
    acting(&cast, FIRST, Action::SetDown, becoming(&cast[0], |_| {})).breaks(&[DISOBEYED]);
}

#[test]
fn each_step_of_a_loan_is_for_one_side_or_both() {
    const BORROWER: AgencyId = AgencyId(2);
    let (offered, lent) = (Some(Loan::Offered(BORROWER)), Some(Loan::Accepted(BORROWER)));
    let step = |agency, action, before, after| {
        let [before, after] = [before, after].map(|loan| eastbound(1_000).with_loan(loan));
        let (id, order) = (CommandId { agency, ..command_id(1) }, Order::Entity(FIRST, action));
        Story::new(vec![before]).obeying(id, order, (WEST, 10), becoming(&after, |_| {}))
    };
    for (action, before, after, entitled) in [
        (Action::Offer(BORROWER), None, offered, &[OWNER][..]),
        (Action::Invite(None), offered, offered, &[OWNER]),
        (Action::Accept, offered, lent, &[BORROWER]),
        (Action::Invite(None), lent, lent, &[BORROWER]),
        (Action::Recall, lent, None, &[OWNER, BORROWER]),
    ] {
        for agency in [OWNER, BORROWER, AgencyId(3)] {
            let story = step(agency, action.clone(), before, after);
            if entitled.contains(&agency) {
                story.passes();
            } else {
                story.breaks(&[(WrongAgency, "only agency")]);
            }
        }
    }
    step(BORROWER, Action::Accept, None, lent).breaks(&[(Seizure, "without an offer"), DISOBEYED]);

    let inviting = Entity { invited: Some(BORROWER), ..eastbound(1_000) };
    let recall = |invited| {
        let events = becoming(&inviting, |it| it.invited = invited);
        let story = Story::new(vec![inviting.clone().with_loan(lent)]);
        story.obeying(command_id(1), Order::Entity(FIRST, Action::Recall), (WEST, 10), events)
    };
    recall(None).passes();
    recall(Some(BORROWER)).breaks(&[(WrongEffect, "wrong invitation")]);
}

#[test]
fn a_retired_vehicle_sets_its_riders_down_unharmed() {
    let cast = [eastbound(1_000), rider()];
    let retire = |change: Change<Entity>| {
        acting(&cast, FIRST, Action::Retire, becoming(&set_down(), change)).at(
            WEST,
            10,
            [Event::Retired(FIRST)],
        )
    };
    retire(|_| {}).passes();
    retire(|it| it.agency = AgencyId(2)).breaks(&[(Seizure, "altered as its vehicle was retired")]);
    retire(|it| it.motion.from.x += 1).breaks(&[(Teleport, "it jumps")]);
    let stranded = acting(&cast, FIRST, Action::Retire, [Event::Retired(FIRST)]);
    stranded.breaks(&[(RiderUnaccounted, "still aboard 0")]);
    let set =
        acting(&cast, FIRST, Action::Set(Attributes::default()), becoming(&set_down(), |_| {}));
    set.at(WEST, 10, becoming(&cast[0], |_| {})).breaks(&[(Seizure, "a vehicle that goes on")]);
}

#[test]
fn an_entity_that_waits_at_a_border_keeps_its_place_or_is_turned_away() {
    let (motion, status) =
        (restarted(truck().motion, 5), Status::Held { to: EAST, reached: Tick(5) });
    let held = Story::with([truck(), truck()], |charter| charter.limits.open_releases = 1).at(
        WEST,
        5,
        [release(&truck(), 0), Event::Waiting { id: SECOND, motion, status }],
    );
    let ordering = |action, event| {
        held.obeying(command_id(1), Order::Entity(SECOND, action), (WEST, 10), [event])
    };
    let counts = |story: Story| {
        let HandoffCounts { abandoned, held_at_end, .. } = story.passes().handoffs;
        (abandoned, held_at_end)
    };
    let outward = Event::Waiting { id: SECOND, motion, status };
    assert_eq!(counts(ordering(Action::Steer(motion.velocity), outward)), (0, 1));
    let (from, velocity) = (Point { x: 99_999, y: 50_000 }, Velocity { x: -2_000, y: 0 });
    let motion = Motion { from, velocity, since: Tick(10), until: Tick(99), ..motion };
    assert_eq!(
        counts(ordering(Action::Steer(velocity), Event::Moved { id: SECOND, motion })),
        (1, 0)
    );
    let (speed, plan) = (2_000, Plan::Coast(velocity));
    let driven = Entity { id: SECOND, plan: plan.clone(), motion, ..truck() };
    assert_eq!(
        counts(ordering(Action::Drive { speed, plan }, Event::Changed(driven.into()))),
        (1, 0)
    );
}
