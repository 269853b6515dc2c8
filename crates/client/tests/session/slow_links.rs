//! Checkpoints that take long on the client's link.

use std::time::Duration;

use baton_client::*;
use baton_protocol::*;

use crate::fake::*;

/// Fetches the newest checkpoint, which takes 14 s on the link. There is a new one every two seconds,
/// and the servers delete each once the next is `keep_ticks` old.
fn gets_a_slow_checkpoint(keep_ticks: u32) -> bool {
    let mut bench = Bench::new(row(1, vec![vehicle(50, 0, Plan::Stop); 60_000], |_| {}));
    bench.ms_per_chunk = 14_000 / bench.fixture.genesis[0].len().div_ceil(CHUNK_BYTES_MAX) as u64;
    let timeout = Duration::from_secs(90);
    let ticket = bench.ask(|it, now| it.checkpoint(now, WEST, Tick::NEVER, timeout)).unwrap();
    while bench.last_word(ticket).is_none() {
        bench.run_ticks(20);
        let kept_from = bench.tick().minus(keep_ticks);
        let Group { blocks, checkpoints, .. } = bench.group(WEST);
        let named = blocks.iter().map(|block| block.header().checkpoint);
        if let Some(oldest) = named.rev().find(|id| id.tick <= kept_from) {
            checkpoints.retain(|height, _| *height >= oldest.height);
        }
    }
    matches!(bench.last_word(ticket), Some(News::Checkpoint(..)))
}

#[test]
fn a_checkpoint_that_is_still_kept_is_fetched_though_newer_ones_are_made_meanwhile() {
    assert!(gets_a_slow_checkpoint(400));
}
