//! Each outcome in `lab/spec/region.md`, and that a command takes effect once.

use baton_protocol::{Kind::*, Obstacle::*, Outcome::*, Rejection::*, *};

use crate::land::*;

fn standing() -> Land {
    Land::new(&[Person, Vehicle, Fire].map(|kind| entity(kind, metres(10, 10), Plan::Stop)))
}

fn set(id: EntityId, byte: u8) -> Order {
    Order::Entity(id, Action::Set([byte][..].into()))
}

/// How a client of format 8 took back a retirement.
fn recall(retirement: Command) -> Command {
    Command { after: Some(retirement.number), ..retirement }
}

fn spawn(at: Point, plan: Plan) -> Order {
    let attributes = Attributes::default();
    Order::Spawn(Box::new(Spawn::unlabelled(Person, at, 20_000, plan, attributes)))
}

#[test]
fn a_command_applies_only_in_its_time() {
    let mut land = standing();
    let command =
        Command { valid_from: Tick(2), valid_until: Tick(3), ..land.command(set(FIRST, 1)) };
    let outcomes = [(); 4].map(|()| land.send(A, &command));
    assert_eq!(
        outcomes,
        [TryAgain(Early), Applied(Some(FIRST)), Rejected(Replayed), Rejected(Expired)]
    );
    let fresh = land.command(set(FIRST, 2));
    let valid_until = fresh.valid_from.plus(COMMAND_LIFETIME_TICKS_MAX + 1);
    assert_eq!(land.send(A, &Command { valid_until, ..fresh.clone() }), Rejected(Malformed));
    assert_eq!(land.send(A, &Command { after: Some(fresh.number), ..fresh }), Rejected(Malformed));
    assert_eq!(*land.entity(FIRST).attributes, [1]);
}

#[test]
fn an_absent_entity_is_explained() {
    let mut land = standing();
    assert_eq!(land.order(B, set(FIRST, 0)), TryAgain(NotHere));
    for id in [EntityId(3), EntityId::new(RegionId(4), 0), EntityId(u64::MAX)] {
        assert_eq!(land.order(A, set(id, 0)), Rejected(UnknownEntity));
    }
    land.act(FIRST, Action::Retire);
    land.run(COMMAND_LIFETIME_TICKS_MAX - 1);
    assert_eq!(land.order(A, set(FIRST, 0)), Rejected(Retired));
    assert_eq!(land.order(A, set(FIRST, 0)), TryAgain(NotHere));
}

#[test]
fn a_command_older_than_its_entity_never_applies() {
    let mut land = standing();
    let born = EntityId(3);
    let (birth, guess) = (spawn(metres(5, 5), Plan::Stop), land.command(set(born, 1)));
    assert_eq!(land.order(A, birth), Applied(Some(born)));
    assert_eq!(land.send(A, &guess), Rejected(UnknownEntity));
    assert_eq!(land.order(A, set(born, 1)), Applied(Some(born)));
}

#[test]
fn only_its_agency_commands_an_entity_and_only_the_steward_closes() {
    let mut land = standing();
    for order in [set(FIRST, 1), Order::Close { region: A, kinds: Kinds::default() }] {
        let command = land.command(order);
        assert_eq!(land.send_as(A, 1, 1, &command), Rejected(WrongAgency));
        assert!(matches!(land.send(A, &command), Applied(_)));
        assert_eq!(land.send(A, &command), Rejected(Replayed));
    }
    let elsewhere = Order::Close { region: B, kinds: Kinds::default() };
    assert_eq!(land.order(A, elsewhere), Rejected(Malformed));
}

#[test]
fn commands_apply_in_their_clients_order() {
    let mut land = standing();
    for order in [set(FIRST, 1), spawn(metres(5, 5), Plan::Stop)] {
        let first = land.command(order.clone());
        let second = Command { after: Some(first.number), ..land.command(order) };
        assert_eq!(land.send(A, &second), TryAgain(OutOfOrder));
        assert!(matches!(land.send(A, &first), Applied(_)));
        assert!(matches!(land.send(A, &second), Applied(_)));
        assert_eq!(land.send(A, &first), Rejected(Replayed));
    }
}

#[test]
fn a_command_applies_once_across_a_border() {
    let mut land = Land::new(&[eastbound(Person, 3)]);
    let first = land.command(set(FIRST, 1));
    let second = Command { after: Some(first.number), ..land.command(set(FIRST, 2)) };
    assert_eq!(land.send(A, &first), Applied(Some(FIRST)));
    land.run(1);
    assert_eq!(land.send(A, &second), TryAgain(Crossing(B)));
    assert_eq!(land.send(A, &second), TryAgain(NotHere));
    assert_eq!(land.send(B, &first), Rejected(Replayed));
    assert_eq!(land.send(B, &second), Applied(Some(FIRST)));
    assert_eq!(land.send(B, &second), Rejected(Replayed));
    assert_eq!(*land.entity(FIRST).attributes, [2]);
}

/// The copy that misses the entity must not shorten what the recall has voided.
#[test]
fn a_recalled_retirement_never_applies_in_that_region() {
    let mut land = Land::new(&[eastbound(Person, 3)]);
    let retirement = land.command(Order::Entity(FIRST, Action::Retire));
    assert_eq!(land.send(B, &recall(retirement.clone())), TryAgain(Recalled));
    assert_eq!(land.send(B, &retirement), TryAgain(NotHere));
    land.run(10);
    assert_eq!(land.send(B, &retirement), TryAgain(Busy));

    let other = land.command(Order::Entity(FIRST, Action::Retire));
    assert_eq!(land.send(B, &other), Applied(Some(FIRST)));
    assert_eq!(land.send(B, &recall(other)), Rejected(Retired));
}

#[test]
fn a_recall_pays_a_record_unless_its_note_lasts_as_long_already() {
    let mut land = standing();
    let first = recall(land.command(Order::Entity(FIRST, Action::Retire)));
    let longer = Command { valid_until: Tick(5_000), ..first.clone() };
    let paid = [&first, &first, &longer].map(|recall| {
        assert_eq!(land.send(A, recall), TryAgain(Recalled));
        let full = land.fixture.world.edition().agency(AgencyId(0)).quotas.records_max;
        i64::from(full) - land.regions[A.index()].accounts()[0].records
    });
    assert_eq!(paid, [1, 0, 1]);
}

#[test]
fn a_dedup_counter_lasts_as_long_as_any_command_that_it_covers() {
    let mut land = standing();
    let long = land.command(set(FIRST, 1));
    let short = Command { valid_until: Tick(2), ..land.command(set(FIRST, 2)) };
    assert_eq!([&long, &short].map(|it| land.send(A, it)), [Applied(Some(FIRST)); 2]);
    land.run(97);
    assert_eq!([(); 2].map(|()| land.send(A, &long)), [Rejected(Replayed), Rejected(Expired)]);
}

#[test]
fn an_entity_is_busy_until_some_of_its_64_clients_expire() {
    let mut land = standing();
    let command = Command { number: 2, ..land.command(set(FIRST, 1)) };
    (100..164).for_each(|client| land.queue(A, 0, client, &command));
    assert_eq!(land.send(A, &command), TryAgain(Busy));
    land.run(99);
    assert_eq!(land.order(A, set(FIRST, 2)), Applied(Some(FIRST)));
}

/// The only command of a client, such as one run of `baton send`.
fn only_command(land: &mut Land) -> Command {
    let command = land.command(set(FIRST, 1));
    Command { number: 1, valid_until: command.valid_from.plus(6_000), ..command }
}

#[test]
fn any_number_of_clients_with_one_command_each_are_obeyed_once_and_lock_nobody_out() {
    let mut land = standing();
    let (earlier, later) =
        (only_command(&mut land), Command { number: 2, ..only_command(&mut land) });
    assert_eq!(land.send_as(A, 0, 7, &later), Applied(Some(FIRST)));
    let sent = Vec::from_iter((100..300).map(|client| {
        let command = only_command(&mut land);
        assert_eq!(land.send_as(A, 0, client, &command), Applied(Some(FIRST)), "{client}");
        (client, command)
    }));
    // A gateway's command may have waited for all that time.
    assert_eq!(land.send_as(A, 0, 8, &later), Applied(Some(FIRST)));
    assert_eq!(land.send_as(A, 0, 7, &earlier), Rejected(Replayed));
    // The second time, the gateways' counters have expired and left room.
    for wait in [0, 5_600] {
        land.run(wait);
        for (client, command) in sent.iter().rev() {
            let outcome = land.send_as(A, 0, *client, command);
            assert!(matches!(outcome, TryAgain(Busy) | Rejected(Replayed | Expired)), "{client}");
        }
    }
}

#[test]
fn a_value_out_of_range_is_malformed_for_good() {
    let mut land = standing();
    let plans = [
        Plan::Coast(Velocity::default()),
        Plan::Wander { turn_ticks: 0 },
        Plan::Goto(metres(200, 0)),
        Plan::Route(Vec::new().into()),
        Plan::Route(vec![metres(1, 1); WAYPOINTS_MAX + 1].into()),
        Plan::Patrol(metres(1, 1), metres(-1, 1)),
        Plan::Orbit { centre: metres(1, 1), radius: u32::MAX },
    ];
    let mut orders = vec![
        Order::Entity(FIRST, Action::Steer(Velocity::default())),
        Order::Entity(FIRST, Action::Set([0; ATTRIBUTE_BYTES_MAX + 1][..].into())),
        Order::Entity(FIRST, Action::Drive { speed: SPEED_MAX + 1, plan: Plan::Stop }),
    ];
    for plan in plans {
        orders.push(spawn(metres(5, 5), plan.clone()));
        orders.push(Order::Entity(FIRST, Action::Drive { speed: 1, plan }));
    }
    for order in orders {
        let command = land.command(order);
        assert_eq!([(); 2].map(|()| land.send(A, &command)), [Malformed, Replayed].map(Rejected));
    }
    assert_eq!(land.order(B, spawn(metres(5, 5), Plan::Stop)), Rejected(Malformed));
}

#[test]
fn spawns_stop_at_the_quota() {
    let mut land = Land::with(&[], |charter| charter.agencies[0].quotas.entities_max = 1);
    let order = spawn(metres(5, 5), Plan::Coast(EAST));
    assert_eq!(land.order(A, order.clone()), Applied(Some(FIRST)));
    assert_eq!(land.order(A, order.clone()), Rejected(OverQuota));
    assert_eq!(land.position(FIRST), metres(6, 5));
    land.act(FIRST, Action::Retire);
    assert_eq!(land.order(A, order), Applied(Some(SECOND)));
}

#[test]
fn only_a_person_boards_and_a_rider_does_not_drive() {
    let (mut land, person, vehicle, fire) = (standing(), FIRST, SECOND, THIRD);
    for (who, vehicle) in [(person, fire), (person, person), (fire, vehicle), (person, EntityId(9))]
    {
        assert_eq!(land.attempt(who, Action::Board { vehicle }), Rejected(Impossible));
    }
    assert_eq!(land.attempt(person, Action::Alight), Rejected(Impossible));
    land.act(person, Action::Board { vehicle });
    let drive = Action::Drive { speed: 20_000, plan: Plan::Coast(NORTH) };
    for action in [Action::Steer(EAST), drive.clone(), Action::Board { vehicle }] {
        assert_eq!(land.attempt(person, action), Rejected(Impossible));
    }
    land.act(vehicle, drive);
    land.act(person, Action::Set([1][..].into()));
    land.act(vehicle, Action::Retire);
    assert_eq!(land.entity(person).status, Status::Free);
    assert_eq!(land.entity(person).motion, Motion::still(metres(10, 12), land.now));
}

#[test]
fn boarding_needs_a_seat_within_reach_but_not_the_same_agency() {
    let bus = Entity {
        agency: AgencyId(1),
        invited: Some(AgencyId(0)),
        ..entity(Vehicle, metres(1, 1), Plan::Stop)
    };
    let mut entities = vec![bus, entity(Person, metres(99, 99), Plan::Stop)];
    entities.resize(RIDERS_MAX + 3, entity(Person, metres(61, 81), Plan::Stop));
    let mut land = Land::new(&entities);
    let board = Action::Board { vehicle: FIRST };
    assert_eq!(land.attempt(SECOND, board.clone()), Rejected(Impossible));
    let last = RIDERS_MAX as u64 + 2;
    (2..last).for_each(|rider| land.act(EntityId(rider), board.clone()));
    assert_eq!(land.attempt(EntityId(last), board), Rejected(Impossible));
}

#[test]
fn steering_does_not_start_what_stands_still() {
    let mut later = eastbound(Person, 50);
    later.motion = later.motion.delayed(10);
    let mut land = Land::new(&[entity(Person, metres(10, 10), Plan::Stop), later]);
    land.act(FIRST, Action::Steer(NORTH));
    land.act(SECOND, Action::Steer(NORTH));
    land.run(10);
    assert_eq!([FIRST, SECOND].map(|id| land.position(id)), [metres(10, 10), metres(50, 52)]);
}

#[test]
fn small_commands_on_a_large_entity_use_up_only_their_agencys_share_of_one_block() {
    let route = Plan::Route(vec![metres(20, 20); WAYPOINTS_MAX].into());
    let large = at_speed(Vehicle, metres(10, 10), 1, route);
    let theirs = Entity { agency: AgencyId(1), ..large.clone() };
    let mut land = Land::new(&[large, theirs]);
    let commands = Vec::from_iter((0..1_000).map(|_| land.command(set(FIRST, 1))));
    commands.iter().for_each(|command| land.queue(A, 0, 1, command));
    let other = land.command(set(SECOND, 1));
    assert_eq!(land.send_as(A, 1, 1, &other), Applied(Some(SECOND)));

    let share = BLOCK_COMMANDED_BYTES_MAX / land.fixture.world.edition().agencies().len();
    let bytes = land.history[A.index()][0].staged.changes.len();
    assert!((share..share + (64 << 10)).contains(&bytes), "{bytes}");
    let outcomes = land.seen(A, |event| match event {
        Event::Answered { outcome, .. } => Some(*outcome),
        _ => None,
    });
    let applied = outcomes.iter().position(|(_, it)| *it == TryAgain(Busy)).unwrap();
    assert_eq!(land.send(A, &commands[applied]), Applied(Some(FIRST)));
}

#[test]
fn driving_sets_the_speed_and_alighting_drops_the_plan() {
    let mut land = standing();
    land.act(FIRST, Action::Drive { speed: 7, plan: Plan::Coast(NORTH) });
    assert_eq!(land.entity(FIRST).motion.velocity, Velocity { x: 0, y: 7 });
    land.act(FIRST, Action::Board { vehicle: SECOND });
    land.act(FIRST, Action::Alight);
    assert_eq!(land.entity(FIRST).plan, Plan::Stop);
}
