//! A client that is short of CPU does not blame its servers for that, and so adds nothing to its own work.

use std::time::Duration;

use baton_client::*;
use baton_protocol::*;

use crate::{
    commands::{TRUCK, parked},
    fake::*,
    one_copy::lists,
};

fn reading() -> (Bench, Ticket) {
    let mut bench = parked();
    bench.reads_late_ms = Some(0);
    let reader = bench.subscribe(WEST, 1);
    bench.run_ticks(100);
    bench.requests.clear();
    (bench, reader)
}

#[test]
fn blocks_that_have_come_and_wait_to_be_read_are_not_asked_for_again() {
    for late_ms in [300, 1_500, 6_000] {
        let (mut bench, reader) = reading();
        bench.reads_late_ms = Some(late_ms);
        bench.run_ticks(200);
        let asks = |it: &Request| matches!(it, Request::Subscribe { .. } | Request::Await { .. });
        assert_eq!(bench.count_requests(asks), 0, "{late_ms} ms late");
        bench.reads_late_ms = Some(0);
        bench.run_ms(20);
        assert_eq!(bench.blocks(reader).count(), 300);
    }
}

#[test]
fn a_client_that_stays_late_still_leaves_a_replica_that_withholds() {
    for late_ms in [300, 3_000] {
        let (mut bench, reader) = reading();
        bench.reads_late_ms = Some(late_ms);
        bench.set(bench.sources(WEST)[0], Conduct::Withhold);
        bench.run_until(|bench| bench.blocks(reader).count() > 200);
    }
}

/// The lists that 40 ticks' commands take, so many in each, if the client is idle for this part of the time.
fn lists_when_idle(percent: u64, per_tick: usize) -> usize {
    let (mut bench, mut ids) = (parked(), Vec::new());
    for tick in 0..80 {
        if tick == 40 {
            bench.requests.clear();
        }
        let idle = Duration::from_micros(500 * percent);
        bench.ask(|session, now| session.note_idle(now.steady, idle));
        ids.extend(bench.pester(per_tick, 1));
    }
    let lists = lists(&bench).len();
    bench.finish();
    bench.assert_applied(&ids);
    lists
}

#[test]
fn a_strained_client_with_many_commands_sends_them_in_fewer_lists() {
    let lists = [(80, 260), (10, 260), (10, 1)].map(|it| lists_when_idle(it.0, it.1));
    assert_eq!(lists, [40, 13, 40]);
}

#[test]
fn a_strained_client_races_no_replicas_but_leaves_one_that_withholds() {
    let (mut bench, reader) = reading();
    let liar = bench.sources(WEST)[0];
    for tick in 0..200 {
        if tick == 20 {
            bench.set(liar, Conduct::Withhold);
        }
        bench.ask(|session, now| session.note_idle(now.steady, Duration::ZERO));
        bench.run_ticks(1);
        assert!(bench.sources(WEST).len() <= 1, "a race in tick {tick}");
    }
    assert!(bench.blocks(reader).count() > 290);
}

#[test]
fn previews_are_asked_for_only_while_they_can_be_read_in_time() {
    let (mut bench, _) = reading();
    bench.reads_late_ms = Some(200);
    bench.run_ticks(5);
    bench.asked_for_precommits.clear();
    bench.run_ticks(200);
    assert_eq!(bench.asked_for_precommits, []);
    bench.reads_late_ms = Some(0);
    bench.run_until(|bench| !bench.asked_for_precommits.is_empty());
}

#[test]
fn a_search_waits_for_the_answers_that_are_unread_but_not_for_ever() {
    for (late_ms, is_found) in [(3_000, true), (30_000, false)] {
        let (mut bench, _) = reading();
        bench.reads_late_ms = Some(late_ms);
        let search = bench.ask(|session, _| session.locate(TRUCK));
        assert_eq!(matches!(bench.wait_for(search), News::Located(..)), is_found);
    }
}
