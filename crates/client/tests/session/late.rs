//! A client that is short of CPU does not blame its servers for that, and so adds nothing to its own work.

use baton_client::*;
use baton_protocol::*;

use crate::{
    commands::{TRUCK, parked},
    fake::*,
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
