//! What is confirmed has happened, in its client's order.

use baton_protocol::{ClockChange, ClockState, Reported, ServerId};

use super::*;
use crate::{
    fake::Conduct,
    schedules::{PAUSED, paused, say},
};

fn retire_first(bench: &mut Bench) {
    let order = Order::Entity(FIRST, Action::Retire);
    bench.ask(|session, now| session.send(now, US, order)).unwrap();
}

fn holder(bench: &mut Bench, ticket: Ticket) -> EntityId {
    bench.tally(ticket).spawned[0].1.id
}

#[test]
fn a_spawn_does_not_overtake_the_retirement_of_its_keys_entity() {
    let mut bench = bench();
    bench.report([spawn("a", 10)]);
    bench.group(WEST).holds_lists_ms = 1_500;
    retire_first(&mut bench);
    bench.run_until(|bench| bench.groups[WEST.index()].waiting() > 0);
    bench.group(WEST).holds_lists_ms = 0;
    let ticket = bench.begin_report(US, vec![spawn("a", 150)], 0);
    assert_ne!(holder(&mut bench, ticket), FIRST);
    assert_eq!(bench.owners(), [MIDDLE]);
}

#[test]
fn a_retirement_does_not_overtake_a_spawn_of_its_entitys_key() {
    let mut bench = bench();
    bench.report([spawn("a", 10)]);
    bench.restart();
    let before = bench.begin_report(US, vec![spawn("a", 150)], 0);
    retire_first(&mut bench);
    let after = bench.begin_report(US, vec![spawn("a", 250)], 0);
    assert_eq!([before, after].map(|it| holder(&mut bench, it)), [FIRST, EntityId::new(EAST, 0)]);
    assert_eq!(bench.owners(), [EAST]);
}

#[test]
fn a_spawn_is_not_answered_by_a_step_that_left_before_it_came() {
    let mut bench = bench();
    bench.report([spawn("a", 10)]);
    bench.group(WEST).is_hidden = true;
    let repeat = bench.begin_report(US, vec![spawn("a", 10)], 0);
    bench.run_ticks(4);
    bench.interfere(WEST, removal_of_first(bench.tick()));
    let fresh = bench.begin_report(US, vec![spawn("a", 150)], 0);
    bench.group(WEST).is_hidden = false;
    assert_eq!([repeat, fresh].map(|it| holder(&mut bench, it)), [FIRST, EntityId::new(MIDDLE, 0)]);
}

#[test]
fn a_spawn_that_has_timed_out_does_not_take_the_place_of_a_later_one() {
    let mut bench = bench();
    bench.groups.iter_mut().for_each(|group| group.is_stalled = true);
    let old = bench.begin_report(US, vec![spawn("a", 10)], 0);
    bench.run_ms(7_000);
    let new = bench.begin_report(US, vec![spawn("a", 250)], 0);
    bench.run_ms(5_000);
    assert!(bench.last_word(old).is_some(), "a stall is no progress");
    bench.groups.iter_mut().for_each(|group| group.is_stalled = false);
    assert_eq!((counts(bench.tally(new)), bench.owners()), ([1, 0, 0], vec![EAST]));
}

#[test]
fn an_entity_has_the_kind_of_its_first_report_and_the_place_of_its_newest() {
    let announced = |tick| {
        let mut row = parked("a", 10, Tick(tick));
        let Statement::Position { kind, .. } = &mut row.statement else { unreachable!() };
        *kind = Kind::Aircraft;
        row
    };
    for former_life in [vec![], vec![parked("a", 5, Tick(1)), removal("a", Tick(2))]] {
        let mut bench = bench();
        bench.report(former_life.into_iter().chain([announced(3), parked("a", 250, Tick(4))]));
        let born = Vec::from_iter(bench.births().iter().map(|it| (it.kind, it.motion.from)));
        assert_eq!(born, [(Kind::Aircraft, at(250))]);
    }
}

#[test]
fn a_removal_from_now_takes_an_entity_that_was_spawned_after_one_that_was_dated_ahead() {
    for restarts in [false, true] {
        let mut bench = bench();
        let ahead = bench.tick().plus(40);
        bench.report([removal("a", ahead), spawn("a", 10)]);
        restarts.then(|| bench.restart());
        assert_eq!(counts(bench.report([removal("a", bench.tick().next())])), [1, 0, 0]);
        assert!(bench.tick() < ahead);
        assert_eq!(counts(bench.report([parked("a", 10, ahead)])), [0, 0, 1]);
        assert_eq!(bench.owners(), []);
    }
}

#[test]
fn the_time_that_dates_a_report_goes_by_no_schedule_that_may_be_out_of_date() {
    let mut bench = bench();
    bench.report([]);
    (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Down));
    let pause = paused(&bench, 500);
    bench.servers.iter_mut().for_each(|server| server.clock = pause.clone());
    bench.run_ms(2_000);
    let ask = |bench: &mut Bench| bench.ask(|it, now| it.confirm_fresh_time(now, TIMEOUT)).unwrap();
    let in_vain = ask(&mut bench);
    assert!(matches!(bench.wait_for(in_vain), News::Failed(..)));
    let ticket = ask(&mut bench);
    (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Honest));
    bench.run_ms(2);
    // A real server greets a client so.
    say(&mut bench, 0..4, &pause);
    assert!(matches!(bench.wait_for(ticket), News::Time(_, time) if time.phase == PAUSED));
}

#[test]
fn an_undated_report_in_the_tick_of_a_confirmed_retirement_makes_an_entity() {
    for are_undated in [true, false] {
        let mut bench = bench();
        bench.report([spawn("a", 10)]);
        retire_first(&mut bench);
        bench.run_until(|bench| bench.answers().count() > 0);
        let called = bench.answers().next().unwrap().tick;
        let terms = Terms { are_undated, ..bench.undated(called, TIMEOUT) };
        let rows = vec![parked("a", 150, called)];
        let ticket = bench.ask(|session, now| session.report_on(now, US, rows, terms)).unwrap();
        let expected = usize::from(are_undated);
        assert_eq!((bench.tally(ticket).applied, bench.owners().len()), (expected, expected));
    }
}

fn owners_after_a_late_removal(restarts: bool) -> Vec<RegionId> {
    let mut bench = bench();
    let born =
        bench.report([removal("a", bench.tick().plus(40)), spawn("a", 10)]).spawned[0].1.tick;
    restarts.then(|| bench.restart());
    bench.run_ticks(4);
    assert_eq!(bench.report([removal("a", born.next())]).failures, []);
    bench.owners()
}

#[test]
fn a_removal_from_a_past_tick_takes_the_entity_that_its_client_had_spawned_by_then() {
    assert_eq!(owners_after_a_late_removal(false), []);
}

#[test]
fn a_removal_from_a_past_tick_takes_the_entity_that_another_client_had_spawned_by_then() {
    assert_eq!(owners_after_a_late_removal(true), []);
}

#[test]
fn a_retirement_does_not_overtake_a_spawn_though_another_client_frees_the_key() {
    let digest = |key: &str| spawn(key, 0).key.digest();
    let key = key_at_home_in(EAST);
    let mut bench = bench();
    bench.report([spawn(&key, 10)]);
    bench.restart();
    bench.group(EAST).holds_lists_ms = 2_000;
    let ticket = bench.begin_report(US, vec![spawn(&key, 10)], 0);
    retire_first(&mut bench);
    bench.run_until(|it| it.answers().count() > 0 && it.groups[EAST.index()].waiting() > 0);
    bench.group(EAST).holds_lists_ms = 0;
    let steps = vec![KeyStep::Unbind { key: digest(&key), id: Some(FIRST), revives_from: Tick(0) }];
    bench.interfere(EAST, Order::Bulletin(EAST, Bulletin { steps, reports: Vec::new() }.into()));
    assert_eq!(holder(&mut bench, ticket), FIRST);
}

#[test]
fn a_spawn_waits_for_a_later_retirement_that_may_have_freed_its_key_unseen() {
    let key = key_at_home_in(EAST);
    let mut bench = bench();
    bench.report([spawn(&key, 10)]);
    bench.restart();
    bench.group(EAST).holds_lists_ms = 2_000;
    let ticket = bench.begin_report(US, vec![spawn(&key, 150)], 0);
    retire_first(&mut bench);
    bench.run_until(|it| it.groups[WEST.index()].waiting() > 0);
    bench.group(WEST).is_hidden = true;
    bench.run_until(|it| it.lives()[0].1.is_some() && it.groups[EAST.index()].waiting() > 0);
    bench.group(EAST).holds_lists_ms = 0;
    let (key, revives_from) = (spawn(&key, 0).key.digest(), bench.lives()[0].1.unwrap().next());
    let steps = vec![KeyStep::Unbind { key, id: Some(FIRST), revives_from }];
    bench.interfere(EAST, Order::Bulletin(EAST, Bulletin { steps, reports: Vec::new() }.into()));
    bench.run_ms(4_000);
    bench.group(WEST).is_hidden = false;
    assert_eq!((holder(&mut bench, ticket), bench.owners()), (FIRST, vec![]));
}

#[test]
fn an_overtaken_removal_spares_an_entity_that_was_spawned_after_its_tick() {
    let mut bench = bench();
    bench.report([removal("a", Tick(9)), spawn("a", 10)]);
    bench.restart();
    for tick in [8, 9, 8] {
        assert_eq!(counts(bench.report([removal("a", Tick(tick))])), [0, 0, 1]);
    }
    assert_eq!(bench.owners(), [WEST]);
}

#[test]
fn an_abandoned_command_does_not_undo_a_later_report() {
    let drive = Action::Drive { speed: 9_000, plan: Plan::Goto(at(90)) };
    for (action, holds_lists_ms) in
        [(drive.clone(), 2_000), (drive, 9_000), (Action::Retire, 9_000)]
    {
        let mut bench = bench();
        bench.report([parked("a", 10, bench.tick())]);
        bench.group(WEST).holds_lists_ms = holds_lists_ms;
        let id = bench.send(Order::Entity(FIRST, action)).id;
        bench.run_until(|it| it.groups[WEST.index()].waiting() > 0);
        bench.ask(|session, _| session.abandon(id));
        bench.group(WEST).holds_lists_ms = 0;
        assert_eq!(counts(bench.report([parked("a", 20, bench.tick())])), [1, 0, 0]);
        bench.finish();
        let acts = |it: &(_, Event)| {
            matches!(it.1, Event::Reported(_) | Event::Changed(_) | Event::Retired(_))
        };
        let last = bench.group(WEST).events().filter(acts).last();
        assert!(matches!(last, Some((_, Event::Reported(_)))), "{last:?}");
    }
}

#[test]
fn a_person_boards_straight_after_either_has_been_reported_beside_the_other() {
    for (traveller, x_m) in [("bus", 10), ("person", 250)] {
        let mut bench = bench();
        bench.report([spawn("person", 10), parked("bus", 250, bench.tick())]);
        bench.group(MIDDLE).deaf_to.extend([WEST, EAST]);
        bench.report([parked(traveller, x_m, bench.tick())]);
        let id =
            bench.send(Order::Entity(FIRST, Action::Board { vehicle: EntityId::new(EAST, 0) })).id;
        bench.run_ticks(5);
        bench.group(MIDDLE).deaf_to.clear();
        assert_eq!(bench.answer_to(id), Ok(Some(FIRST)));
    }
}

/// The entity crosses a border and comes back, so its track stops waiting for the removal's step.
#[test]
fn a_removal_that_is_unknown_does_not_undo_a_later_spawn() {
    let mut bench = bench();
    bench.report([spawn("a", 99)]);
    bench.group(WEST).holds_lists_ms = 4_000;
    let (rows, timeout) = (vec![removal("a", bench.tick().next())], Duration::from_millis(200));
    let ticket = bench.ask(|session, now| session.report(now, US, rows, 0, timeout)).unwrap();
    assert_eq!(bench.tally(ticket).failures, [(0, RowFailure::Unknown)]);
    bench.run_ms(1_100);
    bench.group(WEST).holds_lists_ms = 0;
    let plan = Plan::Route(vec![at(101), at(98)].into());
    bench.interfere(WEST, Order::Entity(FIRST, Action::Drive { speed: 20_000, plan }));
    bench.run_ticks(10);
    assert_eq!(counts(bench.report([spawn("a", 250)])), [1, 0, 0]);
    bench.run_ticks(200);
    assert_eq!(bench.owners().len(), 1);
}

#[test]
fn a_spawn_after_its_clients_own_removal_waits_for_no_other_entitys_retirement() {
    let (mut bench, key) = (bench(), key_at_home_in(EAST));
    bench.report([spawn("another", 10)]);
    bench.report([removal(&key, bench.tick().plus(40))]);
    bench.run_ticks(25);
    bench.group(WEST).is_stalled = true;
    let ticket = bench.begin_report(US, vec![spawn(&key, 250)], 0);
    retire_first(&mut bench);
    assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
}

#[test]
fn a_report_ends_no_abandoned_command_but_a_move() {
    let mut bench = bench();
    bench.report([parked("a", 10, bench.tick())]);
    bench.group(WEST).drops_commands = true;
    let actions = [Action::Set(b"new"[..].into()), Action::Drive { speed: 0, plan: Plan::Stop }];
    let ids = actions.map(|action| bench.send(Order::Entity(FIRST, action)).id);
    bench.run_ticks(5);
    ids.into_iter().for_each(|id| bench.ask(|session, _| session.abandon(id)));
    bench.begin_report(US, vec![parked("a", 20, bench.tick())], 0);
    bench.run_ticks(150);
    bench.group(WEST).drops_commands = false;
    bench.finish();
    assert!(bench.answers().any(|it| it.id == ids[0] && it.result.is_ok()));
    assert!(bench.answers().all(|it| it.id != ids[1]));
}

#[test]
fn an_abandoned_move_holds_up_no_report_of_another_entity() {
    let mut bench = bench();
    bench.report([parked("a", 10, bench.tick())]);
    bench.report([parked("b", 30, bench.tick())]);
    bench.group(WEST).holds_lists_ms = 9_000;
    let id = bench.send(Order::Entity(FIRST, Action::Drive { speed: 0, plan: Plan::Stop })).id;
    bench.run_until(|it| it.groups[WEST.index()].waiting() > 0);
    bench.ask(|session, _| session.abandon(id));
    bench.group(WEST).holds_lists_ms = 0;
    bench.begin_report(US, vec![parked("a", 20, bench.tick())], 0);
    bench.run_ticks(2);
    let began = bench.tick();
    bench.report([parked("b", 40, began)]);
    assert!(bench.tick().since(began) < 20);
}

/// Hands in a row that soon ends as unknown.
fn give_up_row(bench: &mut Bench, row: KeyRow) {
    let timeout = Duration::from_millis(200);
    let ticket = bench.ask(|session, now| session.report(now, US, vec![row], 0, timeout)).unwrap();
    assert_eq!(bench.tally(ticket).failures, [(0, RowFailure::Unknown)]);
}

/// The row's bulletin is with the leader, or has yet to be signed, or has yet to be made.
#[test]
fn a_row_that_is_unknown_does_not_undo_a_later_command() {
    for (stage, removes) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = bench();
        bench.report([parked("a", 10, bench.tick())]);
        bench.report([parked("b", 30, bench.tick())]);
        bench.group(WEST).holds_lists_ms = 2_000;
        if stage > 0 {
            bench.group(WEST).is_hidden = true;
            bench.run_ticks(30);
        }
        if stage > 1 {
            bench.begin_report(US, vec![parked("b", 40, bench.tick())], 0);
            bench.run_ticks(2);
        }
        let tick = bench.tick();
        give_up_row(&mut bench, if removes { removal("a", tick) } else { parked("a", 20, tick) });
        (bench.group(WEST).holds_lists_ms, bench.group(WEST).is_hidden) = (0, false);
        let drive = Action::Drive { speed: 1_000, plan: Plan::Goto(at(90)) };
        bench.send(Order::Entity(FIRST, drive));
        bench.run_ticks(60);
        let answer = bench.answers().next().expect("it waits only for that bulletin");
        let acts = |it: &(_, Event)| {
            matches!(
                it.1,
                Event::Reported(Reported { id: FIRST, .. }) | Event::Changed(_) | Event::Retired(_)
            )
        };
        let last = bench.groups[WEST.index()].events().filter(acts).last().unwrap().1;
        match answer.result {
            Ok(_) => assert!(matches!(last, Event::Changed(_)), "stage {stage}: {last:?}"),
            Err(why) => assert_eq!((why, removes), (Rejection::Retired, true)),
        }
    }
}

#[test]
fn an_abandoned_retirement_that_applies_late_does_not_swallow_a_later_report() {
    for restarts in [false, true] {
        let mut bench = bench();
        bench.report([parked("a", 10, bench.tick())]);
        restarts.then(|| bench.restart());
        bench.group(WEST).holds_lists_ms = 500;
        let id = bench.send(Order::Entity(FIRST, Action::Retire)).id;
        bench.run_until(|it| it.groups[WEST.index()].waiting() > 0);
        bench.ask(|session, _| session.abandon(id));
        assert_eq!(counts(bench.report([parked("a", 150, bench.tick())])), [1, 0, 0]);
        assert_eq!((bench.answer_to(id), bench.owners()), (Ok(Some(FIRST)), vec![MIDDLE]));
    }
}

/// The ticks of the removal come round again, and it accounts for none of them.
#[test]
fn a_removal_from_an_outage_lets_no_abandoned_retirement_swallow_a_later_report() {
    let mut bench = resumed_after(4_000, |now| removal("a", now));
    bench.run_ticks(5);
    bench.group(WEST).holds_lists_ms = 500;
    let id = bench.send(Order::Entity(FIRST, Action::Retire)).id;
    bench.run_until(|it| it.groups[WEST.index()].waiting() > 0);
    bench.ask(|session, _| session.abandon(id));
    assert_eq!(counts(bench.report([parked("a", 150, bench.tick())])), [1, 0, 0]);
    assert_eq!((bench.answer_to(id), bench.owners()), (Ok(Some(FIRST)), vec![MIDDLE]));
}

/// The row is given so long into an outage, and the clock then goes back.
fn resumed_after(after_ms: u64, row: impl FnOnce(Tick) -> KeyRow) -> Bench {
    let mut bench = bench();
    bench.report([parked("a", 10, bench.tick())]);
    bench.groups.iter_mut().for_each(|group| group.is_stalled = true);
    let stopped = bench.group(WEST).region.tip().tick;
    bench.run_ms(after_ms);
    report_undated(&mut bench, row);
    let interrupted = ClockState { certified: None, interrupted_at: Some(stopped) };
    say(&mut bench, 0..4, &interrupted);
    bench.run_ms(2_000);
    let resumed =
        bench.fixture.clock_after(&interrupted, ClockChange::Resume(None), bench.now().unix_us);
    bench.go_back_to(stopped);
    say(&mut bench, 0..4, &resumed);
    bench.groups.iter_mut().for_each(|group| group.is_stalled = false);
    bench
}

fn report_undated(bench: &mut Bench, row: impl FnOnce(Tick) -> KeyRow) -> Tally {
    let (called, timeout) = (bench.tick(), Duration::from_secs(8));
    let terms = bench.undated(called, timeout);
    let ticket = bench.ask(|it, now| it.report_on(now, US, vec![row(called)], terms)).unwrap();
    bench.tally(ticket)
}

#[test]
fn an_undated_row_from_an_outage_does_not_undo_one_from_after_the_resume() {
    for (after_ms, removes) in
        [300, 900, 4_000].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut bench =
            resumed_after(
                after_ms,
                |now| if removes { removal("a", now) } else { parked("a", 20, now) },
            );
        for x_m in [30, 150] {
            bench.run_ticks(1);
            assert_eq!(counts(report_undated(&mut bench, |now| parked("a", x_m, now))), [1, 0, 0]);
        }
        bench.run_ticks(200);
        assert_eq!(bench.owners(), [MIDDLE]);
    }
}

#[test]
fn a_report_behind_an_abandoned_move_is_refused_in_a_pause() {
    let mut bench = bench();
    bench.report([parked("a", 10, bench.tick())]);
    bench.group(WEST).drops_commands = true;
    let id = bench.send(Order::Entity(FIRST, Action::Retire)).id;
    bench.run_ticks(5);
    let pause = paused(&bench, 0);
    bench.groups.iter_mut().for_each(|group| group.is_stalled = true);
    say(&mut bench, 0..4, &pause);
    bench.run_ms(500);
    let now = bench.ask(|session, now| {
        session.abandon(id);
        session.time(now).tick
    });
    let failures = bench.report([parked("a", 20, now)]).failures;
    assert!(matches!(failures[..], [(0, RowFailure::Unsent(_))]), "{failures:?}");
}
