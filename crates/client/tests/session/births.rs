//! Commands for an entity that the client has never seen, in a region that is ahead of the clock.

use baton_client::*;
use baton_protocol::*;

use crate::{
    commands::{TRUCK, parked, set},
    fake::*,
    schedules::say,
};

/// The client follows a slower clock from now on, and the regions do not.
fn slow_down(bench: &mut Bench, speed: Speed) {
    let first = bench.fixture.world.first_schedule();
    let schedule = first.changed(ClockChange::Speed(speed), bench.now().unix_us).unwrap();
    let state = bench.fixture.clock(schedule);
    let servers = 0..bench.servers.len() as u16;
    say(bench, servers, &state);
}

/// Another client of ours spawns the first entity of the west, far ahead of the clock.
fn born_ahead() -> (Bench, EntityId) {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.run_ticks(4);
    slow_down(&mut bench, Speed::SLOWEST);
    bench.run_ticks(140);
    let born = spawn_by_another_client(&mut bench);
    bench.run_ticks(4);
    (bench, born)
}

fn spawn_by_another_client(bench: &mut Bench) -> EntityId {
    let (tick, attributes) = (bench.tick(), Attributes::default());
    let spawn = Spawn::unlabelled(Kind::Person, at(5), 0, Plan::Stop, attributes);
    let (valid_from, valid_until, order) = (tick, tick.plus(100), Order::Spawn(Box::new(spawn)));
    let list = vec![Command { number: 1, after: None, valid_from, valid_until, order }];
    let commands = Commands { region: WEST, agency: US, client: ClientId(9), tick, list };
    bench.group(WEST).offer(Hashed::new(commands), 0);
    EntityId::new(WEST, 0)
}

#[test]
fn an_unseen_entity_that_was_born_ahead_of_the_clock_is_obeyed() {
    let (mut bench, born) = born_ahead();
    let sent = [set(born), Order::Entity(born, Action::Retire)].map(|order| bench.send(order));
    for Issued { id, command } in sent {
        assert_eq!(bench.answer_to(id), Ok(Some(born)));
        let last = bench.updates.iter().rev().find_map(|update| match &update.news {
            News::Redated(issued) if issued.id == id => Some(issued.command.valid_until),
            _ => None,
        });
        assert!(last.is_none_or(|last| last <= command.valid_until), "it would outlive its time");
    }
}

#[test]
fn a_birth_region_that_is_heard_only_later_still_dates_the_command() {
    let (mut bench, born) = born_ahead();
    (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Slow(1_500)));
    let id = bench.send(set(born)).id;
    assert_eq!(bench.answer_to(id), Ok(Some(born)));
}

#[test]
fn a_liar_that_says_it_is_far_ahead_holds_up_no_command_for_an_unseen_entity() {
    let mut bench = Bench::new(parked().fixture).at_speed_10();
    bench.servers[0].reach = Some(Tick(1_000_000));
    bench.set(ServerId(1), Conduct::Silent);
    bench.run_ticks(40);
    let (id, sent_at) = (bench.send(set(TRUCK)).id, bench.tick());
    assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
    assert!(bench.tick().since(sent_at) < 1_000);
}

#[test]
fn an_id_that_was_never_issued_is_still_unknown_once_the_clock_has_been_changed() {
    let mut bench = Bench::new(parked().fixture).at_speed_10();
    let id = bench.send(set(EntityId::new(WEST, 9))).id;
    assert_eq!(bench.answer_to(id), Err(Rejection::UnknownEntity));
}

/// The servers' answers cannot show that the clock is slow, since they take longer than that.
#[test]
fn a_distant_client_with_a_slow_clock_commands_an_entity_that_has_just_been_born() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.servers.iter_mut().for_each(|server| server.conduct = Conduct::Slow(150));
    bench.clock_error_ms = -130;
    bench.confirm_time().unwrap();
    bench.run_ticks(40);
    let born = spawn_by_another_client(&mut bench);
    bench.run_until(|bench| bench.groups[0].events().any(|it| matches!(it.1, Event::Spawned(_))));
    let Issued { id, .. } = bench.send(set(born));
    assert_eq!(bench.answer_to(id), Ok(Some(born)));
}
