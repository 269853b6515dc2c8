//! A reported entity keeps to its line where that crosses the world's edge.

use baton_protocol::{Motion, Point, Speed};

use super::*;
use crate::fake::TICK_MS;

/// A vehicle at `x_m` and `y_m`, with this velocity in m/s.
fn flying(key: &str, (x_m, y_m): (i32, i32), (east, north): (i32, i32), tick: Tick) -> KeyRow {
    let mut row = parked(key, 0, tick);
    if let Statement::Position { report, .. } = &mut row.statement {
        report.at = Point { x: 1_000 * x_m, y: 1_000 * y_m };
        report.velocity = Velocity { x: 1_000 * east, y: 1_000 * north };
    }
    row
}

/// Where the last report that the west has played puts its entity at this tick.
fn place(bench: &Bench, tick: Tick) -> Point {
    let motion = |(_, event)| match event {
        Event::Reported(it) => Some(it.motion),
        _ => None,
    };
    let last: Motion = bench.groups[WEST.index()].events().filter_map(motion).last().unwrap();
    last.position(tick, bench.fixture.world.tick_hz())
}

#[test]
fn an_entity_that_is_reported_ahead_as_it_enters_the_world_is_where_its_report_puts_it() {
    let ways = [((1, 50), (20, 0)), ((30, 2), (20, 20)), ((30, 99), (-5, -20)), ((0, 50), (1, 0))];
    for ((at, velocity), is_new) in ways.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut bench = bench();
        (!is_new).then(|| bench.report([parked("a", 10, bench.tick())]));
        let tick = bench.tick().plus(35);
        assert_eq!(counts(bench.report([flying("a", at, velocity, tick)])), [1, 0, 0]);
        assert_eq!(place(&bench, tick), Point { x: 1_000 * at.0, y: 1_000 * at.1 });
    }
}

#[test]
fn a_report_that_waits_to_enter_the_world_holds_up_no_other() {
    let mut bench = bench();
    bench.report([parked("a", 10, bench.tick()), parked("b", 10, bench.tick())]);
    let entry = bench.tick().plus(38);
    let waiting = bench.begin_report(US, vec![moving("a", 0, 20, entry)], 0);
    for _ in 0..2 {
        assert_eq!(counts(bench.report([parked("b", 20, bench.tick().plus(5))])), [1, 0, 0]);
    }
    assert!(bench.tick().plus(20) < entry && bench.last_word(waiting).is_none());
    assert_eq!(counts(bench.tally(waiting)), [1, 0, 0]);
}

#[test]
fn a_report_that_waits_to_enter_the_world_gets_on_meanwhile() {
    for start in [0, 5, 10, 15] {
        let mut bench = bench();
        bench.report([parked("a", 10, bench.tick())]);
        bench.run_ticks(start);
        let rows = vec![moving("a", 0, 20, bench.tick().plus(40))];
        let timeout = Duration::from_millis(1_100);
        let ticket = bench.ask(|session, now| session.report(now, US, rows, 0, timeout)).unwrap();
        assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
    }
}

/// Twice a second for 30 s, reports a key at the edge and 38 ticks ahead, so that each row's line enters later
/// than the last one's. Returns the tallies of the calls of the first `seconds`, which must have ended by then.
fn stream_at_the_edge(bench: &mut Bench, timeout: Duration, seconds: u64) -> Vec<Tally> {
    let tickets = Vec::from_iter((0..60).map(|_| {
        let rows = vec![moving("a", 0, 20, bench.tick().plus(38))];
        let ticket = bench.ask(|session, now| session.report(now, US, rows, 0, timeout)).unwrap();
        bench.run_ms(500);
        ticket
    }));
    let early = &tickets[..2 * seconds as usize];
    assert!(early.iter().all(|it| bench.last_word(*it).is_some()), "a call still waits");
    early.iter().map(|it| bench.tally(*it)).collect()
}

#[test]
fn a_stream_of_reports_that_wait_to_enter_the_world_is_applied_at_a_slow_speed() {
    let mut bench =
        Bench::new(row(3, Vec::new(), |_| {})).at_speed(Speed::times(0.25).unwrap(), 4 * TICK_MS);
    bench.run_ticks(20);
    bench.report([parked("a", 10, bench.tick())]);
    let tallies = stream_at_the_edge(&mut bench, TIMEOUT, 12);
    assert!(tallies.into_iter().map(|it| counts(it)[0]).sum::<usize>() >= 2);
}

#[test]
fn a_stream_of_reports_that_wait_to_enter_the_world_ends_as_unknown_in_a_halt() {
    for timeout_s in [3, 12] {
        let mut bench = bench();
        bench.report([parked("a", 10, bench.tick())]);
        bench.group(WEST).is_stalled = true;
        for tally in stream_at_the_edge(&mut bench, Duration::from_secs(timeout_s), 27 - timeout_s)
        {
            assert_eq!(tally.failures, [(0, RowFailure::Unknown)]);
        }
    }
}

#[test]
fn a_late_report_stops_its_entity_where_its_line_has_met_the_edge() {
    let mut bench = bench();
    bench.run_ticks(200);
    assert_eq!(counts(bench.report([flying("a", (80, 10), (-5, -5), Tick(40))])), [1, 0, 0]);
    let stop = place(&bench, bench.tick());
    assert!(stop.x.abs_diff(70_000) <= 250, "it has slid along the edge");
}

#[test]
fn a_report_is_not_left_out_for_a_line_that_its_entity_will_leave_at_the_edge() {
    let mut bench = bench();
    bench.report([parked("a", 10, Tick(1))]);
    let first = bench.tick();
    bench.report([flying("a", (10, 1), (10, -1), first)]);
    let ticket = bench.begin_report(US, vec![flying("a", (30, 0), (10, 0), first.plus(40))], 5_000);
    assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
}
