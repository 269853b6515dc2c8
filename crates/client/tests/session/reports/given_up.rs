//! A write that its caller has given up undoes no later one, and none takes effect after its last tick.

use baton_client::{Error, Write};

use super::*;

fn drive() -> Order {
    Order::Entity(FIRST, Action::Drive { speed: 1_000, plan: Plan::Goto(at(90)) })
}

/// What was done to the first entity since it was made.
fn deeds(bench: &Bench) -> Vec<&'static str> {
    let deed = |(_, event)| match event {
        Event::Reported(it) if it.id == FIRST => Some("reported"),
        Event::Changed(_) => Some("driven"),
        Event::Retired(FIRST) => Some("retired"),
        _ => None,
    };
    bench.groups[WEST.index()].events().filter_map(deed).collect()
}

#[test]
fn a_row_that_is_given_up_at_any_moment_does_not_undo_the_next_command() {
    for (after_ms, case) in (0..500).step_by(25).flat_map(|ms| (0..4).map(move |it| (ms, it))) {
        let [removes, restarts] = [1, 2].map(|bit| case & bit > 0);
        let mut bench = bench();
        bench.report([spawn("a", 10)]);
        restarts.then(|| bench.restart());
        bench.group(WEST).holds_lists_ms = 150;
        let row = if removes { removal("a", bench.tick()) } else { parked("a", 20, bench.tick()) };
        let old = bench.begin_report(US, vec![row], 0);
        bench.run_ms(after_ms);
        bench.group(WEST).holds_lists_ms = 0;
        bench.ask(|session, now| session.abandon_rows(now, [old]));
        let id = bench.send(drive()).id;
        let answer = bench.answer_to(id);
        bench.run_ticks(120);
        let last = if answer.is_ok() { "driven" } else { "retired" };
        assert_eq!(deeds(&bench).last(), Some(&last), "case {case}, after {after_ms} ms");
    }
}

#[test]
fn a_row_that_is_given_up_while_its_home_is_halted_or_it_waits_to_enter_is_never_sent() {
    for is_halted in [true, false] {
        let (mut bench, key) = (bench(), key_at_home_in(EAST));
        bench.report([spawn(&key, 10)]);
        bench.restart();
        bench.group(EAST).is_stalled = is_halted;
        let ahead = if is_halted { 0 } else { 38 };
        let old = bench.begin_report(US, vec![moving(&key, 0, 1, bench.tick().plus(ahead))], 0);
        bench.run_ms(500);
        bench.ask(|session, now| session.abandon_rows(now, [old]));
        assert_eq!(bench.tally(old).failures, [(0, RowFailure::Unknown)]);
        bench.send(drive());
        bench.run_until(|it| it.answers().any(|answer| answer.result.is_ok()));
        bench.group(EAST).is_stalled = false;
        bench.run_ticks(200);
        assert_eq!(deeds(&bench), ["driven"]);
    }
}

#[test]
fn a_removal_that_is_given_up_is_not_sent_for_the_sake_of_an_older_row() {
    let (mut bench, key) = (bench(), key_at_home_in(EAST));
    bench.report([spawn(&key, 10)]);
    bench.restart();
    bench.group(EAST).holds_lists_ms = 900;
    let patient = bench.begin_report(US, vec![parked(&key, 20, bench.tick())], 0);
    let old = bench.begin_report(US, vec![removal(&key, bench.tick())], 0);
    bench.ask(|session, now| session.abandon_rows(now, [old]));
    let id = bench.send(drive()).id;
    assert_eq!(bench.answer_to(id), Ok(Some(FIRST)));
    assert_eq!(bench.tally(patient).failures, []);
    assert_eq!(bench.owners(), [WEST]);
}

#[test]
fn no_write_takes_effect_after_its_last_tick() {
    for (held_ms, kind) in [100, 900].into_iter().flat_map(|ms| (0..4).map(move |it| (ms, it))) {
        let mut bench = bench();
        bench.report([spawn("a", 10)]);
        bench.groups.iter_mut().for_each(|group| group.holds_lists_ms = held_ms);
        let (now, last_tick) = (bench.tick(), bench.tick().plus(if kind == 3 { 60 } else { 12 }));
        let terms = Terms { last_tick, ..bench.undated(now, TIMEOUT) };
        match [parked("a", 20, now), removal("a", now), spawn("a", 0), spawn("b", 20)].get(kind) {
            Some(row) if kind != 2 => _ = bench.begin_on(terms, row.clone()),
            _ => _ = bench.ask(|it, at| it.send_within(at, US, drive(), now..=last_tick)).unwrap(),
        }
        bench.run_ticks(200);
        let effects = deeds(&bench).len() + bench.births().len() - 1;
        assert_eq!(effects, usize::from(held_ms == 100), "kind {kind}, held for {held_ms} ms");
    }
}

#[test]
fn a_write_that_is_prolonged_outlives_the_copy_that_has_left() {
    for is_row in [false, true] {
        let mut bench = bench();
        bench.report([spawn("a", 10)]);
        bench.group(WEST).holds_lists_ms = 900;
        let (now, last_tick) = (bench.tick(), bench.tick().plus(12));
        let terms = Terms { last_tick, ..bench.undated(now, TIMEOUT) };
        let write = if is_row {
            Write::Rows(bench.begin_on(terms, parked("a", 20, now)))
        } else {
            let sent = bench.ask(|it, at| it.send_within(at, US, drive(), now..=last_tick));
            Write::Command(sent.unwrap().id)
        };
        bench.run_ticks(6);
        bench.ask(|session, _| session.prolong(write, now.plus(150)));
        bench.run_ticks(200);
        assert_eq!(deeds(&bench), [if is_row { "reported" } else { "driven" }]);
    }
}

#[test]
fn no_row_takes_effect_before_its_first_tick() {
    let mut bench = bench();
    bench.report([spawn("a", 10)]);
    let now = bench.tick();
    let terms = Terms { first_tick: now.plus(20), ..bench.undated(now, TIMEOUT) };
    bench.begin_on(terms, parked("a", 20, now));
    bench.run_ticks(18);
    assert_eq!(deeds(&bench), [""; 0]);
    bench.run_ticks(20);
    assert_eq!(deeds(&bench), ["reported"]);
}

#[test]
fn a_write_that_comes_after_its_last_tick_is_refused_even_before_the_time_is_known() {
    let mut bench = bench();
    bench.report([spawn("a", 10)]);
    let last = bench.tick();
    let send =
        |bench: &mut Bench| bench.ask(|it, now| it.send_within(now, US, drive(), Tick(0)..=last));
    assert!(matches!(send(&mut bench), Err(Error::TooLate { .. })));
    let terms = Terms { last_tick: last, ..bench.undated(last, TIMEOUT) };
    let rows = bench.ask(|session, now| session.report_on(now, US, vec![spawn("b", 5)], terms));
    assert!(matches!(rows, Err(Error::TooLate { .. })));
    bench.restart();
    bench.clock_error_ms = -600_000;
    let id = send(&mut bench).unwrap().id;
    assert_eq!((bench.answer_to(id), deeds(&bench)), (Err(Rejection::Expired), vec![]));
}

/// Of each pair, the first is given up while a slow leader has it, or before it has left.
#[test]
fn whatever_is_given_up_takes_effect_before_the_entitys_next_write_or_never() {
    let writes = ["reported", "ahead", "driven", "removal", "retire", "spawn", "set"];
    let pairs = writes[..5].iter().flat_map(|old| writes.map(|new| (*old, new)));
    for ((old, new), held_ms) in pairs.flat_map(|pair| [0, 2_000, 9_000].map(|ms| (pair, ms))) {
        let mut bench = bench();
        bench.report([spawn("a", 10)]);
        bench.group(WEST).holds_lists_ms = held_ms;
        let write = |bench: &mut Bench, name| {
            let (now, order) = (bench.tick(), |action| Order::Entity(FIRST, action));
            let row = match name {
                "driven" => return Write::Command(bench.send(drive()).id),
                "retire" => return Write::Command(bench.send(order(Action::Retire)).id),
                "set" => return Write::Command(bench.send(order(Action::Set(b"x"[..].into()))).id),
                "reported" => parked("a", 20, now),
                "ahead" => parked("a", 25, now.plus(30)),
                "removal" => removal("a", now),
                _ => spawn("a", 30),
            };
            Write::Rows(bench.begin_report(US, vec![row], 0))
        };
        let given_up = write(&mut bench, old);
        if held_ms > 0 {
            bench.run_until(|it| it.groups[WEST.index()].waiting() > 0);
            bench.run_ticks(1);
        }
        bench.group(WEST).holds_lists_ms = 0;
        bench.ask(|session, now| match given_up {
            Write::Command(id) => session.abandon(id),
            Write::Rows(batch) => session.abandon_rows(now, [batch]),
        });
        let is_confirmed = match write(&mut bench, new) {
            Write::Rows(batch) => bench.tally(batch).applied == 1,
            Write::Command(id) => {
                bench.run_until(|it| it.answers().any(|answer| answer.id == id));
                bench.answers().any(|it| it.id == id && it.result.is_ok())
            }
        };
        let (before, story) = (deeds(&bench).len(), format!("{old}, then {new}, {held_ms} ms"));
        bench.run_ticks(240);
        let late = deeds(&bench).split_off(before);
        let is_harmless = ["spawn", "set"].contains(&new) && !late.contains(&"retired");
        assert!(late.is_empty() || is_harmless, "{story}: {late:?} came after it");
        assert!(is_confirmed || !deeds(&bench).is_empty(), "{story}: neither took effect");
    }
}

/// Rows that wait for one region share bulletins, and a bulletin is taken back or expires as a whole.
#[test]
fn a_row_is_not_held_up_by_another_callers_that_is_given_up_or_soon_expires() {
    let ticks_beside = |other: Option<(u32, bool)>, wait_ticks| {
        let mut bench = bench();
        bench.report([spawn("a", 10), spawn("b", 10)]);
        bench.run_ticks(wait_ticks);
        bench.group(WEST).holds_lists_ms = 300;
        let (began, called) = (bench.tick(), bench.tick().plus(3));
        let terms = bench.undated(called, TIMEOUT);
        let patient = bench.begin_on(terms.clone(), parked("a", 20, called));
        if let Some((life, hangs_up)) = other {
            let terms = Terms { last_tick: called.plus(life), ..terms };
            let old = bench.begin_on(terms, parked("b", 20, called));
            bench.run_ticks(2);
            bench.ask(|session, now| session.abandon_rows(now, hangs_up.then_some(old)));
        }
        assert_eq!(counts(bench.tally(patient)), [1, 0, 0]);
        bench.tick().since(began)
    };
    for (other, wait_ticks) in
        [(2, false), (6_000, true)].into_iter().flat_map(|it| [(it, 0), (it, 10)])
    {
        let (alone, beside) =
            (ticks_beside(None, wait_ticks), ticks_beside(Some(other), wait_ticks));
        assert!(beside <= alone + 1, "beside {other:?} it took {beside} ticks, and not {alone}");
    }
}

/// Riders are left where their vehicle stood.
#[test]
fn the_end_of_a_vehicle_that_is_given_up_does_not_undo_a_later_boarding() {
    for is_by_key in [false, true] {
        let (mut bench, vehicle) = (bench(), EntityId(1));
        bench.report([spawn("rider", 10)]);
        bench.report([parked("bus", 10, bench.tick())]);
        bench.group(WEST).holds_lists_ms = 2_000;
        let batch =
            is_by_key.then(|| bench.begin_report(US, vec![removal("bus", bench.tick())], 0));
        let command = (!is_by_key).then(|| bench.send(Order::Entity(vehicle, Action::Retire)).id);
        bench.run_until(|it| it.groups[WEST.index()].waiting() > 0);
        bench.run_ticks(1);
        bench.group(WEST).holds_lists_ms = 0;
        bench.ask(|session, now| {
            command.into_iter().for_each(|id| session.abandon(id));
            session.abandon_rows(now, batch);
        });
        let id = bench.send(Order::Entity(FIRST, Action::Board { vehicle })).id;
        bench.run_until(|it| it.answers().any(|answer| answer.id == id));
        let has_boarded = bench.answers().any(|it| it.id == id && it.result.is_ok());
        bench.run_ticks(120);
        assert_eq!(bench.owners().len(), 1 + usize::from(has_boarded), "by key: {is_by_key}");
    }
}

/// Simulator seed 1000000000004050291. The newer report binds the key, and is then given up.
#[test]
fn a_report_from_before_another_clients_removal_makes_no_entity_in_the_place_of_a_newer_one() {
    for after_ms in (0..600).step_by(25) {
        let (mut bench, key) = (bench(), key_at_home_in(EAST));
        let (old, new) = (bench.tick().minus(10), bench.tick());
        bench.group(WEST).holds_lists_ms = 400;
        bench.begin_report(US, vec![parked(&key, 10, old)], 0);
        let newer = bench.begin_report(US, vec![parked(&key, 10, new)], 0);
        bench.run_ms(300);
        let (key, revives_from) = (spawn(&key, 0).key.digest(), old.plus(5));
        let steps = vec![KeyStep::Unbind { key, id: None, revives_from }];
        bench.interfere(EAST, Order::Bulletin(EAST, Bulletin { steps, reports: vec![] }.into()));
        bench.group(EAST).holds_lists_ms = 150;
        bench.run_ms(after_ms);
        bench.ask(|session, now| session.abandon_rows(now, [newer]));
        bench.run_ticks(100);
        let is_stale = |(_, event)| matches!(event, Event::Reported(it) if it.fix.tick == old);
        assert!(!bench.groups[WEST.index()].events().any(is_stale), "after {after_ms} ms");
    }
}
