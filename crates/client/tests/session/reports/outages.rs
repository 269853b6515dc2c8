//! Rows from the present, when an outage has set the clock back.

use baton_protocol::{ClockChange, ClockState};

use super::*;
use crate::schedules::say;

fn begin_undated(bench: &mut Bench, timeout_ms: u64, row: impl FnOnce(Tick) -> KeyRow) -> Ticket {
    let (called, timeout) = (bench.tick(), Duration::from_millis(timeout_ms));
    let terms = bench.undated(called, timeout);
    bench.ask(|it, now| it.report_on(now, US, vec![row(called)], terms)).unwrap()
}

fn restart(bench: &mut Bench) {
    let clock = bench.servers[0].clock.clone();
    bench.restart();
    bench.servers.iter_mut().for_each(|server| server.clock = clock.clone());
    bench.report([]);
}

/// A report from 0.9 s into an outage is unknown. The west has kept any list with it, or lost that.
fn just_resumed(is_kept: bool) -> Bench {
    let mut bench =
        after_outage(900, is_kept, |bench| begin_undated(bench, 8_000, |now| parked("a", 20, now)));
    bench.run_ticks(1);
    bench
}

/// The clock has just gone back, and the client has had no warning.
fn after_outage(old_ms: u64, is_kept: bool, old: impl FnOnce(&mut Bench) -> Ticket) -> Bench {
    let (mut bench, stopped) = in_outage(old_ms);
    bench.group(WEST).drops_commands = !is_kept;
    let old = old(&mut bench);
    assert_eq!(bench.tally(old).failures, [(0, RowFailure::Unknown)]);
    resume(&mut bench, stopped);
    bench
}

/// With the tick at which the world has stopped.
fn in_outage(for_ms: u64) -> (Bench, Tick) {
    let mut bench = bench();
    bench.report([parked("a", 10, bench.tick())]);
    bench.run_ticks(1);
    bench.groups.iter_mut().for_each(|group| group.is_stalled = true);
    let stopped = bench.group(WEST).region.tip().tick;
    bench.run_ms(for_ms);
    (bench, stopped)
}

fn resume(bench: &mut Bench, stopped: Tick) {
    let interrupted = ClockState { certified: None, interrupted_at: Some(stopped) };
    let resumed =
        bench.fixture.clock_after(&interrupted, ClockChange::Resume(None), bench.now().unix_us);
    bench.go_back_to(stopped);
    say(bench, 0..4, &resumed);
    bench.groups.iter_mut().for_each(|it| (it.is_stalled, it.drops_commands) = (false, false));
    bench.run_ms(2);
}

#[test]
fn the_first_row_after_an_outage_supersedes_no_later_one() {
    for case in 0..8 {
        let [is_kept, restarts, removes] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut bench = just_resumed(is_kept);
        let first = begin_undated(&mut bench, 8_000, |now| parked("a", 30, now));
        assert_eq!(counts(bench.tally(first)), [1, 0, 0], "case {case}");
        restarts.then(|| restart(&mut bench));
        bench.run_ticks(1);
        let now = bench.tick();
        let later = if removes { removal("a", now) } else { parked("a", 150, now) };
        assert_eq!(counts(bench.report([later])), [1, 0, 0], "case {case}");
        bench.run_ticks(200);
        assert_eq!(bench.owners(), Vec::from_iter((!removes).then_some(MIDDLE)), "case {case}");
    }
}

#[test]
fn of_the_rows_after_an_outage_the_newest_wins() {
    for places in [[Some(30), Some(150)], [None, Some(150)], [Some(30), None]] {
        let mut bench = just_resumed(true);
        let tickets = places.map(|x_m| {
            bench.run_ticks(2);
            let row = |now| x_m.map_or(removal("a", now), |x_m| parked("a", x_m, now));
            begin_undated(&mut bench, 8_000, row)
        });
        assert_eq!(counts(bench.tally(tickets[1])), [1, 0, 0], "{places:?}");
        bench.run_ticks(200);
        assert_eq!(bench.owners(), Vec::from_iter(places[1].map(|_| MIDDLE)), "{places:?}");
    }
}

/// The old row is dated by its caller or by its client. That is restarted, or lives on unaware.
#[test]
fn a_row_from_an_outage_does_not_undo_another_clients_from_after_the_resume() {
    for case in 0..8 {
        let [is_dated, removes, restarts] = [1, 2, 4].map(|bit| case & bit > 0);
        let row = |now| if removes { removal("a", now) } else { parked("a", 20, now) };
        let mut bench = after_outage(900, true, |bench| {
            let (rows, timeout) = (vec![row(bench.tick())], Duration::from_secs(8));
            match is_dated {
                true => bench.ask(|it, now| it.report(now, US, rows, 0, timeout)).unwrap(),
                false => begin_undated(bench, 8_000, row),
            }
        });
        restarts.then(|| restart(&mut bench));
        bench.run_ticks(1);
        report_of_another_client(&mut bench, 150);
        bench.run_ticks(200);
        assert_eq!(bench.owners(), [MIDDLE], "case {case}");
    }
}

#[test]
fn a_row_in_the_first_moment_after_an_outage_beats_one_from_the_last_tick_before() {
    let mut bench =
        after_outage(0, true, |it| begin_undated(it, 8_000, |now| parked("a", 20, now)));
    assert_eq!(bench.tick(), bench.group(WEST).region.tip().tick);
    let first = begin_undated(&mut bench, 8_000, |now| parked("a", 150, now));
    assert_eq!((counts(bench.tally(first)), bench.owners()), ([1, 0, 0], vec![MIDDLE]));
}

fn report_of_another_client(bench: &mut Bench, x_m: i32) {
    let Statement::Position { report, .. } = parked("a", x_m, bench.tick()).statement else {
        unreachable!()
    };
    let bulletin = Bulletin { steps: Vec::new(), reports: vec![(FIRST, report)] };
    bench.interfere(WEST, Order::Bulletin(WEST, bulletin.into()));
}

#[test]
fn a_row_that_still_waits_at_the_resume_does_not_undo_a_later_one() {
    for case in 0..4 {
        let [removes, is_ours] = [1, 2].map(|bit| case & bit > 0);
        let (mut bench, stopped) = in_outage(900);
        let row = |now| if removes { removal("a", now) } else { parked("a", 20, now) };
        let old = begin_undated(&mut bench, 8_000, row);
        bench.run_ms(1_000);
        resume(&mut bench, stopped);
        bench.run_ticks(2);
        if is_ours {
            let new = begin_undated(&mut bench, 8_000, |now| parked("a", 150, now));
            assert_eq!(counts(bench.tally(new)), [1, 0, 0], "case {case}");
        } else {
            report_of_another_client(&mut bench, 150);
        }
        bench.run_ticks(200);
        assert_eq!(bench.owners(), [MIDDLE], "case {case}");
        assert_eq!(bench.tally(old).failures, [(0, RowFailure::Unknown)], "case {case}");
    }
}

#[test]
#[should_panic(expected = "known issue G1041")]
fn a_step_of_one_tick_takes_a_row_that_came_before_it() {
    let (mut bench, stopped) = in_outage(900);
    let interrupted = ClockState { certified: None, interrupted_at: Some(stopped) };
    let at_us = bench.now().unix_us + 300_000;
    let step = bench.fixture.clock_after(&interrupted, ClockChange::Step(1), at_us);
    bench.go_back_to(stopped);
    say(&mut bench, 0..4, &step);
    let row = begin_undated(&mut bench, 8_000, |now| parked("a", 20, now));
    bench.run_ms(298);
    bench.go_back_to(stopped);
    bench.groups.iter_mut().for_each(|it| it.is_stalled = false);
    let tally = bench.tally(row);
    assert_eq!(tally.failures, [], "known issue G1041: the row waits for the step's block");
    assert_eq!(counts(tally), [1, 0, 0]);
}

/// As when a table has waited for a gateway's memory, perhaps until its tick has come round again.
#[test]
fn a_row_that_is_dated_before_the_resume_and_handed_on_after_it_undoes_no_later_one() {
    for waits_ticks in [0, 30] {
        let (mut bench, stopped) = in_outage(900);
        let called = bench.tick();
        let terms = bench.undated(called, Duration::from_secs(8));
        resume(&mut bench, stopped);
        if waits_ticks > 0 {
            report_of_another_client(&mut bench, 150);
            bench.run_ticks(waits_ticks);
        }
        let old = bench.begin_on(terms, parked("a", 20, called));
        bench.run_ticks(2);
        if waits_ticks == 0 {
            report_of_another_client(&mut bench, 150);
        }
        bench.run_ticks(200);
        assert_eq!(bench.owners(), [MIDDLE], "after {waits_ticks} ticks");
        assert_eq!(bench.tally(old).failures, [(0, RowFailure::Unknown)]);
    }
}

#[test]
fn a_row_whose_date_is_yet_to_come_at_the_resume_undoes_no_later_one() {
    let (mut bench, stopped) = in_outage(900);
    let called = bench.tick().plus(4);
    let terms = bench.undated(called, Duration::from_secs(8));
    let old = bench.begin_on(terms, parked("a", 20, called));
    resume(&mut bench, stopped);
    bench.run_ticks(2);
    report_of_another_client(&mut bench, 150);
    bench.run_ticks(200);
    assert_eq!(bench.owners(), [MIDDLE]);
    assert_eq!(bench.tally(old).failures, [(0, RowFailure::Unknown)]);
}
