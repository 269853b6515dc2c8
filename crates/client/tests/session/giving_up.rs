//! A command that is given up is said to have failed only when it can never take effect.

use baton_client::*;
use baton_protocol::*;

use crate::{commands::set, fake::*};

const TRUCK: EntityId = EntityId(0);

fn rename(bench: &mut Bench) -> CommandId {
    let order = Order::Entity(TRUCK, Action::Set(b"new"[..].into()));
    bench.ask(|session, now| session.send(now, US, order)).unwrap().id
}

fn failures(bench: &Bench) -> Vec<(CommandId, Error)> {
    let failure = |update: &Update| match &update.news {
        News::Unsent(id, error) => Some((*id, error.clone())),
        _ => None,
    };
    bench.updates.iter().filter_map(failure).collect()
}

#[test]
fn commands_for_an_entity_whose_retirement_is_forgotten_fail_once_they_are_given_up() {
    let mut bench = Bench::new(row(2, vec![vehicle(50, 0, Plan::Stop)], |_| {}));
    bench.ask(|session, now| session.send(now, US, Order::Entity(TRUCK, Action::Retire))).unwrap();
    bench.run_ticks(u64::from(COMMAND_LIFETIME_TICKS_MAX) + 100);
    let ids = [rename(&mut bench), rename(&mut bench)];
    bench.run_ticks(20);
    assert_eq!(bench.ask(|session, _| session.sought(ids[1])), Some(TRUCK));

    bench.ask(|session, _| session.give_up_on(TRUCK));
    bench.run_ticks(u64::from(COMMANDS_LIFETIME_TICKS) + 20);
    let mut failures = failures(&bench);
    failures.sort_by_key(|(id, _)| *id);
    assert_eq!(failures, ids.map(|id| (id, Error::NotFound(TRUCK))));
    assert_eq!(bench.ask(|session, _| session.unresolved()), 0);
}

#[test]
fn a_command_that_is_given_up_after_a_copy_was_applied_unseen_is_told_as_applied() {
    let mut bench = Bench::new(row(2, vec![vehicle(50, 0, Plan::Stop)], |_| {}));
    bench.group(WEST).is_hidden = true;
    let id = rename(&mut bench);
    bench.run_ticks(20);
    bench.ask(|session, _| session.give_up_on(TRUCK));
    bench.run_ticks(2 * u64::from(COMMANDS_LIFETIME_TICKS));
    bench.group(WEST).is_hidden = false;
    bench.run_ticks(100);
    let told = Vec::from_iter(bench.answers().map(|answer| (answer.id, answer.result)));
    assert_eq!((told, failures(&bench)), (vec![(id, Ok(Some(TRUCK)))], vec![]));
}

#[test]
fn a_session_has_signed_nothing_until_a_server_may_have_its_command() {
    let mut bench = Bench::new(row(1, vec![vehicle(50, 0, Plan::Stop)], |_| {}));
    (1..4).for_each(|server| bench.set(ServerId(server), Conduct::Down));
    let order = Order::Entity(EntityId(0), Action::Retire);
    bench.ask(|session, now| session.send(now, US, order)).unwrap();
    let has_sent =
        |bench: &Bench| bench.count_requests(|it| matches!(it, Request::Commands(_))) > 0;
    bench.run_ticks(40);
    assert!(!has_sent(&bench) && bench.ask(|session, _| session.signed_until()).is_none());

    bench.set(ServerId(1), Conduct::Honest);
    bench.run_until(has_sent);
    assert!(bench.ask(|session, _| session.signed_until()).is_some());
}

fn send_from(bench: &mut Bench, order: Order, tick: u32) -> CommandId {
    bench.ask(|session, now| session.send_from(now, US, order, Tick(tick))).unwrap().id
}

#[test]
fn a_command_that_waits_for_its_first_tick_holds_up_no_other_entitys() {
    let mut bench = Bench::new(row(1, vec![vehicle(50, 0, Plan::Stop); 2], |_| {}));
    let late = send_from(&mut bench, set(TRUCK), 500);
    let prompt = send_from(&mut bench, set(EntityId(1)), 0);
    bench.run_ticks(20);
    assert_eq!(Vec::from_iter(bench.answers().map(|it| it.id)), [prompt]);
    bench.run_ticks(500);
    assert!(bench.answers().any(|it| it.id == late && it.result.is_ok() && it.tick >= Tick(500)));
}

#[test]
fn commands_that_are_given_up_before_their_first_tick_hold_up_none_and_never_apply() {
    let close = Order::Close { region: WEST, kinds: Kinds::default() };
    for order in [set(TRUCK), close] {
        let mut bench = Bench::new(row(1, vec![vehicle(50, 0, Plan::Stop)], |_| {}));
        let old = [500, 400].map(|tick| send_from(&mut bench, order.clone(), tick));
        old.iter().for_each(|id| bench.ask(|session, _| session.abandon(*id)));
        let later = send_from(&mut bench, order, 0);
        bench.run_ticks(20);
        assert_eq!(failures(&bench), old.map(|id| (id, Error::Overtaken(WEST))));
        bench.run_ticks(600);
        assert_eq!(Vec::from_iter(bench.answers().map(|it| it.id)), [later]);
    }
}
