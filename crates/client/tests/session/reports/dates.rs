//! The ticks that rows are given, and those that they may bring.

use baton_protocol::BINDING_AGE_TICKS_MAX;

use super::*;
use crate::fake::Conduct;

fn terms(bench: &mut Bench) -> Terms {
    bench.ask(|session, now| session.terms_for_undated(now, Duration::ZERO, TIMEOUT))
}

fn move_servers(bench: &mut Bench, to_ms: u64, back_ms: u64) {
    for server in &mut bench.servers {
        (server.distance_ms, server.conduct) = (to_ms, Conduct::Slow(back_ms));
    }
}

#[test]
fn an_undated_row_beats_one_that_was_answered_before_whatever_the_clock_and_the_link() {
    for (clock_error_ms, to_ms, back_ms) in [(-290, 200, 200), (-390, 10, 390), (0, 390, 10)] {
        let mut bench = bench();
        bench.report([parked("a", 10, bench.tick())]);
        bench.restart();
        move_servers(&mut bench, to_ms, back_ms);
        bench.clock_error_ms = clock_error_ms;
        bench.confirm_time().unwrap();
        let Statement::Position { report, .. } = parked("a", 20, bench.tick()).statement else {
            unreachable!()
        };
        let bulletin = Bulletin { steps: Vec::new(), reports: vec![(FIRST, report)] };
        bench.interfere(WEST, Order::Bulletin(WEST, bulletin.into()));
        let terms = terms(&mut bench);
        let row = parked("a", 150, terms.called);
        let ticket = bench.begin_on(terms, row);
        assert_eq!((counts(bench.tally(ticket)), bench.owners()), ([1, 0, 0], vec![MIDDLE]));
    }
}

#[test]
fn dates_do_not_go_back_when_a_queue_on_the_link_clears() {
    let mut bench = bench();
    move_servers(&mut bench, 0, 1_500);
    bench.confirm_time().unwrap();
    bench.run_ms(1);
    move_servers(&mut bench, 0, 0);
    let mut dates = Vec::new();
    for _ in 0..200 {
        dates.push(terms(&mut bench).called);
        bench.run_ticks(1);
    }
    assert!(dates.is_sorted(), "{dates:?}");
    assert!(terms(&mut bench).called <= bench.tick().next(), "they must come back to the truth");
}

#[test]
fn an_undated_row_is_not_too_early_for_being_dated_through_a_slow_link() {
    let mut bench = Bench::new(row(3, Vec::new(), |_| {})).at_speed_10();
    move_servers(&mut bench, 0, 300);
    bench.clock_error_ms = -300;
    bench.confirm_time().unwrap();
    let (terms, now) = (terms(&mut bench), bench.ask(|session, now| session.time(now).tick));
    assert!(terms.called.since(now) > 40);
    move_servers(&mut bench, 0, 0);
    let row = parked("a", 10, terms.called);
    let ticket = bench.begin_on(terms, row);
    assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
}

#[test]
fn a_row_from_before_a_forgotten_removal_does_nothing_to_the_keys_new_entity() {
    let mut bench = bench();
    let old = bench.tick();
    bench.report([parked("a", 10, old.minus(1))]);
    bench.report([removal("a", bench.tick())]);
    bench.restart();
    bench.run_ticks(u64::from(2 * BINDING_AGE_TICKS_MAX) + 500);
    bench.report([spawn("a", 250)]);
    let expired = RowFailure::Rejected(Rejection::Expired);
    for row in [parked("a", 10, old), removal("a", old)] {
        assert_eq!(bench.report([row]).failures, [(0, expired.clone())]);
    }
    assert_eq!(bench.owners(), [EAST]);
}

#[test]
fn an_undated_report_that_is_given_up_at_any_moment_does_not_supersede_the_next() {
    for (before_ms, after_ms) in (0..50).step_by(10).flat_map(|it| (0..60).map(move |ms| (it, ms)))
    {
        let mut bench = bench();
        bench.report([parked("a", 10, bench.tick())]);
        move_servers(&mut bench, 10, 10);
        bench.run_ms(100 + before_ms);
        let begin = |bench: &mut Bench, x_m| {
            let mut terms = terms(bench);
            terms.called = terms.called.max(bench.ask(|session, _| session.earliest_date()));
            let row = parked("a", x_m, terms.called);
            bench.begin_on(terms, row)
        };
        let old = begin(&mut bench, 20);
        bench.run_ms(after_ms);
        bench.ask(|session, now| session.abandon_rows(now, [old]));
        let new = begin(&mut bench, 150);
        let seen = (counts(bench.tally(new)), bench.owners());
        assert_eq!(seen, ([1, 0, 0], vec![MIDDLE]), "at {before_ms} ms, and {after_ms} ms later");
    }
}
