//! A replica that sends only true blocks, but too few, must not keep a reader (P4, P7).

use baton_client::*;
use baton_protocol::*;

use crate::fake::*;

const HISTORY_TICKS: u64 = 400;
/// From only just too slow for a reader ever to catch up, to nearly all of its patience.
const GAPS_MS: [u64; 3] = [TICK_MS, 150, 300];

fn with_history() -> Bench {
    let mut bench = Bench::with(row(1, Vec::new(), |_| {}), |o| o.prefer = vec![ServerId(0)]);
    bench.run_ticks(HISTORY_TICKS);
    bench
}

/// For 3 s, the liar sends the reader's next block at each gap. By then it must have caught up.
fn assert_outruns(bench: &mut Bench, liar: ServerId, gap_ms: u64) {
    bench.set(liar, Conduct::Puppet);
    let reader: Ticket = bench.subscribe(WEST, 1);
    bench.run_ticks(2);
    assert!(bench.sources(WEST).contains(&liar), "the liar was never asked");
    for _ in 0..3_000 / gap_ms {
        let next = bench.blocks(reader).count();
        if let Some(block) = bench.group(WEST).blocks.get(next).cloned() {
            bench.inject(liar, &Response::Block(block));
        }
        bench.run_ms(gap_ms);
    }
    let held = bench.blocks(reader).last().map(|(block, _)| block.header().last_tick);
    assert!(held >= Some(bench.tick().minus(3)), "{gap_ms} ms: {held:?} at {}", bench.tick());
}

#[test]
fn a_reader_that_is_behind_another_leaves_a_replica_that_trickles() {
    for gap_ms in GAPS_MS {
        let mut bench = with_history();
        bench.subscribe(WEST, HISTORY_TICKS as u32);
        bench.run_ticks(10);
        assert_outruns(&mut bench, ServerId(1), gap_ms);
    }
}

#[test]
fn the_only_reader_leaves_a_replica_that_trickles() {
    for gap_ms in GAPS_MS {
        assert_outruns(&mut with_history(), ServerId(0), gap_ms);
    }
}
