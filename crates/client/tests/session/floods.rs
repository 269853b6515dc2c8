//! Replicas that send what was not asked for, and honest ones that only seem to.

use std::sync::Arc;

use baton_protocol::*;

use crate::fake::*;

#[test]
fn a_client_stops_listening_to_a_replica_that_floods_it_with_what_it_never_asked_for() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.subscribe(WEST, 1);
    bench.run_ticks(20);
    let request = ChunkRequest { region: WEST, height: Height(1), offset: 0 };
    let chunk = testing::chunk_of(&testing::noise(CHUNK_BYTES_MAX), request).unwrap();
    for _ in 0..(128 << 20) / CHUNK_BYTES_MAX {
        bench.inject(ServerId(3), &Response::Chunk(chunk.clone()));
        bench.run_ms(1);
    }
    let refusals = bench.ask(|session, _| session.refusals());
    assert!(refusals > 0, "it has decoded all 128 MiB");
}

/// A region whose blocks are long, and the server that has been asked for them.
fn busy_region() -> (Bench, baton_client::Ticket, ServerId) {
    let restless = vehicle(50, 20, Plan::Patrol(at(50), at(51)));
    let mut bench = Bench::new(row(1, vec![restless; 2_000], |_| {}));
    let ticket = bench.subscribe(WEST, 1);
    bench.run_ticks(20);
    let source = bench.sources(WEST)[0];
    (bench, ticket, source)
}

fn refusals(bench: &mut Bench) -> u64 {
    bench.ask(|session, _| session.refusals())
}

/// Has the source send these, and says whether it was dropped. The reader must miss nothing either way.
fn is_dropped_for(flood: impl Fn(&CertifiedBlock) -> Vec<CertifiedBlock>) -> bool {
    let (mut bench, ticket, liar) = busy_region();
    let largest =
        bench.group(WEST).blocks.iter().max_by_key(|it| it.changes.len()).unwrap().clone();
    flood(&largest).into_iter().for_each(|it| bench.inject(liar, &Response::Block(it)));
    bench.run_ticks(20);
    assert!(bench.blocks(ticket).count() >= 38);
    refusals(&mut bench) > 0 && !bench.sources(WEST).contains(&liar)
}

#[test]
fn a_source_that_repeats_a_true_block_is_dropped() {
    assert!(is_dropped_for(|block| vec![block.clone(); (80 << 20) / block.changes.len()]));
}

#[test]
fn a_source_that_makes_up_blocks_which_nobody_needs_is_dropped() {
    let changes = bytes::Bytes::from(testing::noise(1 << 20));
    let made_up = |block: &CertifiedBlock, n: u32| {
        let (tick, height) = (Tick(1_000 + n), Height(1_000 + n));
        let header = Header { height, first_tick: tick, last_tick: tick, ..**block.header() };
        let commit = Commit { header: Hashed::new(header), ..(*block.commit).clone() };
        CertifiedBlock { commit: Arc::new(commit), changes: changes.clone() }
    };
    assert!(is_dropped_for(|block| (0..80).map(|n| made_up(block, n)).collect()));
}

#[test]
fn a_flood_of_short_messages_counts_too() {
    let (mut bench, _, liar) = busy_region();
    let why = Unavailable::CatchingUp;
    let refusal = Response::Unavailable { region: WEST, topic: Topic::Checkpoint, why };
    (0..40_000).for_each(|_| bench.inject(liar, &refusal));
    bench.run_ms(1);
    assert_eq!(refusals(&mut bench), 1);
}

/// As when a server reads the request to stop only much later.
#[test]
fn true_blocks_that_come_after_a_stream_has_ended_cost_their_sender_nothing() {
    let (mut bench, ticket, source) = busy_region();
    bench.ask(|session, _| session.unsubscribe(ticket));
    bench.run_ticks(1);
    let tip = bench.group(WEST).blocks.last().unwrap().clone();
    let changes = bytes::Bytes::from(testing::noise(1 << 20));
    for n in 1..=80 {
        let (tick, height) = (tip.header().last_tick.plus(n), tip.header().height.plus(n));
        let (first_tick, last_tick, hash) = (tick, tick, hash_changes(&changes));
        let header = Header { height, first_tick, last_tick, changes: hash, ..**tip.header() };
        let late = CertifiedBlock {
            commit: Arc::new(bench.fixture.certify(header)),
            changes: changes.clone(),
        };
        bench.inject(source, &Response::Block(late));
    }
    bench.run_ms(1);
    assert_eq!(refusals(&mut bench), 0);
}
