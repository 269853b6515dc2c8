//! Rows with no tick, when an outage has set the clock back.

use baton_protocol::{ClockChange, ClockState};

use super::*;
use crate::schedules::say;

fn begin_undated(bench: &mut Bench, timeout_ms: u64, row: impl FnOnce(Tick) -> KeyRow) -> Ticket {
    let (called, timeout) = (bench.tick(), Duration::from_millis(timeout_ms));
    let terms = baton_client::Terms { tolerance_mm: 0, timeout, called, are_undated: true };
    bench.ask(|it, now| it.report_on(now, US, vec![row(called)], terms)).unwrap()
}

/// A report has left 0.9 s into an outage, and is unknown. The clock has just gone back, and the client
/// has had no warning. The west has kept that report's list, or lost it.
fn just_resumed(is_kept: bool) -> Bench {
    let mut bench = bench();
    bench.report([parked("a", 10, bench.tick())]);
    bench.groups.iter_mut().for_each(|group| group.is_stalled = true);
    let stopped = bench.group(WEST).region.tip().tick;
    bench.run_ms(900);
    bench.group(WEST).drops_commands = !is_kept;
    let old = begin_undated(&mut bench, 8_000, |now| parked("a", 20, now));
    assert_eq!(bench.tally(old).failures, [(0, RowFailure::Unknown)]);
    let interrupted = ClockState { certified: None, interrupted_at: Some(stopped) };
    let resumed =
        bench.fixture.clock_after(&interrupted, ClockChange::Resume(None), bench.now().unix_us);
    bench.go_back_to(stopped);
    say(&mut bench, 0..4, &resumed);
    bench.groups.iter_mut().for_each(|it| (it.is_stalled, it.drops_commands) = (false, false));
    bench.run_ticks(1);
    bench
}

#[test]
fn the_first_row_after_an_outage_supersedes_no_later_one() {
    for case in 0..8 {
        let [is_kept, restarts, removes] = [1, 2, 4].map(|bit| case & bit > 0);
        let mut bench = just_resumed(is_kept);
        let first = begin_undated(&mut bench, 8_000, |now| parked("a", 30, now));
        assert_eq!(counts(bench.tally(first)), [1, 0, 0], "case {case}");
        if restarts {
            let clock = bench.servers[0].clock.clone();
            bench.restart();
            bench.servers.iter_mut().for_each(|server| server.clock = clock.clone());
        }
        bench.run_ticks(1);
        let now = bench.tick();
        let later = if removes { removal("a", now) } else { parked("a", 150, now) };
        assert_eq!(counts(bench.report([later])), [1, 0, 0], "case {case}");
        bench.run_ticks(200);
        assert_eq!(bench.owners(), Vec::from_iter((!removes).then_some(MIDDLE)), "case {case}");
    }
}

#[test]
fn of_the_rows_that_wait_after_an_outage_the_newest_wins() {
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
