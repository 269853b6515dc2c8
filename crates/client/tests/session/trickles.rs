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

/// Whether the client has a request for blocks open at some other server.
fn has_rival(bench: &Bench, liar: ServerId) -> bool {
    let is_open = |server: ServerId| {
        let mut newest_first = bench.requests.iter().rev().filter(|(to, _)| *to == server);
        newest_first.find_map(|(_, request)| match request {
            Request::Subscribe { .. } | Request::Await { .. } => Some(true),
            Request::Unsubscribe { .. } => Some(false),
            _ => None,
        })
    };
    bench.servers.iter().any(|it| it.id != liar && is_open(it.id) == Some(true))
}

/// The liar is the nearest replica. It sends a block at once while others are asked too, and otherwise
/// after `gap_ms`. Returns the most ticks that the reader was behind in two minutes.
fn worst_lag_behind_a_sprinter(gap_ms: u64) -> u32 {
    let liar = ServerId(0);
    let mut bench = Bench::with(row(1, Vec::new(), |_| {}), |o| o.prefer = vec![liar]);
    for server in &mut bench.servers[1..] {
        (server.distance_ms, server.conduct) = (5, Conduct::Slow(5));
    }
    let reader = bench.subscribe(WEST, 1);
    bench.run_ticks(20);
    bench.set(liar, Conduct::Puppet);
    let (mut held, mut worst, mut quiet_ms) = (0, 0, 0);
    for _ in 0..120_000 {
        held += bench.blocks(reader).count();
        bench.updates.clear();
        worst = worst.max(bench.tick().since(Tick(held as u32)));
        quiet_ms += 1;
        if let Some(block) = bench.group(WEST).blocks.get(held).cloned()
            && bench.sources(WEST).contains(&liar)
            && (quiet_ms >= gap_ms || has_rival(&bench, liar))
        {
            bench.inject(liar, &Response::Block(block));
            quiet_ms = 0;
        }
        bench.run_ms(1);
    }
    worst
}

#[test]
fn a_replica_that_is_quick_only_in_races_cannot_keep_a_reader_behind() {
    let lags = [60, 100, 390, u64::MAX].map(worst_lag_behind_a_sprinter);
    assert!(lags.iter().all(|lag| *lag <= 60), "{lags:?} ticks behind");
}

/// A reader that has just been sent the block that ended the last of these stalls.
fn after_stalls(stalls: usize) -> (Bench, Ticket) {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    let reader = bench.subscribe(WEST, 1);
    bench.run_ticks(20);
    for _ in 0..stalls {
        bench.group(WEST).is_stalled = true;
        bench.run_ticks(100);
        bench.group(WEST).is_stalled = false;
        let before = bench.blocks(reader).count();
        bench.run_until(|bench| bench.blocks(reader).count() > before);
    }
    bench.run_ms(2);
    (bench, reader)
}

fn ticks_behind(bench: &Bench, reader: Ticket) -> u32 {
    bench.tick().since(bench.blocks(reader).last().unwrap().0.header().last_tick)
}

/// By time alone, two stalls in a row look like an overload.
#[test]
fn a_reader_soon_leaves_a_silent_replica_though_its_group_has_just_stalled_twice() {
    let [once, twice] = [1, 2].map(|stalls| {
        let (mut bench, reader) = after_stalls(stalls);
        bench.set(bench.sources(WEST)[0], Conduct::Puppet);
        bench.run_ticks(60);
        ticks_behind(&bench, reader)
    });
    assert!(once <= 3, "{once} ticks behind after one stall");
    assert!(twice <= 3, "the reader is {twice} ticks behind");
}

#[test]
fn a_reader_soon_asks_again_when_every_replica_was_catching_up_after_two_stalls() {
    let (mut bench, reader) = after_stalls(2);
    bench.group(WEST).is_hidden = true;
    let (topic, why) = (Topic::Blocks, Unavailable::CatchingUp);
    for server in 0..4 {
        bench.inject(ServerId(server), &Response::Unavailable { region: WEST, topic, why });
    }
    bench.run_ms(20);
    assert_eq!(bench.sources(WEST), []);
    bench.group(WEST).is_hidden = false;
    bench.run_ticks(40);
    let behind = ticks_behind(&bench, reader);
    assert!(behind <= 3, "the reader is {behind} ticks behind");
}

/// Has the liar send the reader's next block after each of so many gaps.
fn trickle(bench: &mut Bench, reader: Ticket, liar: ServerId, gap_ms: u64, gaps: usize) {
    for _ in 0..gaps {
        bench.run_ms(gap_ms);
        let next = bench.blocks(reader).count();
        if let Some(block) = bench.group(WEST).blocks.get(next).cloned() {
            bench.inject(liar, &Response::Block(block));
        }
    }
}

/// Races against replicas that fall silent by turns have used up the budget for copies.
#[test]
fn a_replica_that_trickles_is_left_without_waiting_for_a_race() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    let reader = bench.subscribe(WEST, 1);
    bench.run_ticks(20);
    for _ in 0..30 {
        let silent = bench.sources(WEST)[0];
        bench.set(silent, Conduct::Puppet);
        bench.run_ticks(2);
        bench.set(silent, Conduct::Honest);
        bench.run_ticks(8);
    }
    let (liar, since) = (bench.sources(WEST)[0], bench.blocks(reader).count());
    bench.set(liar, Conduct::Puppet);
    trickle(&mut bench, reader, liar, 350, 30);
    let worst_ms = bench.blocks(reader).skip(since).map(|(_, lag)| lag).max().unwrap();
    assert!(
        worst_ms <= 1_000 && ticks_behind(&bench, reader) <= 3,
        "a block was {worst_ms} ms late"
    );
}

/// Two minutes in which the servers run only every 3 s. Then they are well, and so is the reader's link.
#[test]
fn an_overload_leaves_no_patience_for_a_replica_that_then_trickles() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    let reader = bench.subscribe(WEST, 1);
    bench.run_ticks(20);
    (bench.servers_run_every_ms, bench.ms_per_block) = (3_000, 40);
    bench.run_ticks(2_400);
    (bench.servers_run_every_ms, bench.ms_per_block) = (1, 0);
    let liar = bench.sources(WEST)[0];
    bench.set(liar, Conduct::Puppet);
    trickle(&mut bench, reader, liar, 900, 4);
    let behind = ticks_behind(&bench, reader);
    assert!(behind <= 3, "the reader is {behind} ticks behind");
}

/// It answers the question how far it is at once, and the honest servers only when they next run.
#[test]
fn a_liar_that_says_it_is_far_ahead_cannot_part_a_reader_from_an_overloaded_replica() {
    let (source, liar) = (ServerId(0), ServerId(1));
    let mut bench = Bench::with(row(1, Vec::new(), |_| {}), |o| o.prefer = vec![source]);
    bench.run_ticks(100);
    (bench.servers_run_every_ms, bench.ms_per_block) = (2_500, 40);
    bench.set(liar, Conduct::Puppet);
    let reader = bench.subscribe(WEST, 1);
    let boast = Reach {
        region: WEST,
        tick: Tick(1_000_000),
        voted: Tick(1_000_000),
        forgotten: Tick(0),
        edition: EditionId::FIRST,
        is_doubtful: false,
    };
    for _ in 0..2_400 {
        bench.inject(liar, &Response::Reach { query: u64::MAX, motions: 0, regions: vec![boast] });
        bench.run_ticks(1);
    }
    let honest = bench.servers.iter().filter(|server| server.id != liar);
    let sent: usize = honest.map(|server| server.blocks_sent).sum();
    let behind = ticks_behind(&bench, reader);
    assert!(behind <= 110 && sent <= 2_600, "{behind} ticks behind, after {sent} blocks");
}

#[test]
fn a_reader_that_is_behind_goes_on_with_the_only_replica_that_answers() {
    let mut bench = with_history();
    (0..3).for_each(|server| bench.set(ServerId(server), Conduct::Puppet));
    let reader = bench.subscribe(WEST, 1);
    bench.run_ticks(40);
    let behind = ticks_behind(&bench, reader);
    assert!(behind <= 3, "the reader is {behind} ticks behind");
}

/// The replicas all say that they are ahead, and nothing of theirs gets through for 15 s.
#[test]
fn a_reader_soon_leaves_a_silent_replica_though_all_have_lately_been_too_slow() {
    let mut bench = with_history();
    bench.group(WEST).is_hidden = true;
    let reader = bench.subscribe(WEST, 1);
    bench.run_ticks(300);
    let before = bench.sources(WEST);
    bench.run_until(|bench| bench.sources(WEST) != before);
    bench.set(bench.sources(WEST)[0], Conduct::Puppet);
    bench.group(WEST).is_hidden = false;
    bench.run_ticks(40);
    let soon = bench.blocks(reader).count();
    bench.run_ticks(160);
    assert!(ticks_behind(&bench, reader) <= 3, "it is never left");
    assert!(soon > 0, "the reader has waited for over two seconds");
}
