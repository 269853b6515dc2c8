//! Checkpoints and lists that take long on the client's link.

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

/// How long one who asks over and over, as a wide watch does, takes to have 5 MB of lists that are all of one tick.
fn seconds_to_have_all_lists(bytes_per_ms: u64, silent: Option<ServerId>) -> u32 {
    let noise = testing::noise(256 * 100 * 200);
    let mut attributes = noise.chunks(200);
    let populate = |_, bounds: Rect| {
        let plane = Entity::still(Kind::Aircraft, AgencyId(0), bounds.min);
        let plane = |bytes: &[u8]| Entity { attributes: bytes.into(), ..plane.clone() };
        attributes.by_ref().take(100).map(plane).collect()
    };
    let mut bench = Bench::new(testing::Fixture::with(16, 16, 1, populate, |_| {}));
    bench.excerpt_bytes_per_ms = bytes_per_ms;
    silent.into_iter().for_each(|server| bench.set(server, Conduct::Puppet));
    let regions = Vec::from_iter(bench.fixture.world.region_ids());
    let (mut known, patience) =
        (RegionLists::none_of(ClassChoice::all()), Duration::from_millis(500));
    while bench.tick() < Tick(400) {
        bench.run_ticks(4);
        let tick = bench.tick().minus(1);
        let ticket = bench.ask(|it, now| it.lists(now, &regions, tick, known, patience)).unwrap();
        let News::Lists(_, lists) = bench.wait_for(ticket) else { panic!("no lists") };
        known = lists.clone();
        if known.regions.values().filter(|it| it.tick == tick).count() == regions.len() {
            assert!(
                known.regions.values().all(|it| it.lists.members(&known.classes).count() == 100)
            );
            break;
        }
    }
    bench.tick().0 / 20
}

#[test]
fn lists_that_take_seconds_on_the_link_are_all_had_in_the_end_and_kept_current() {
    for (bytes_per_ms, silent) in [(1_500, None), (4_000, Some(ServerId(0)))] {
        assert!(seconds_to_have_all_lists(bytes_per_ms, silent) < 20, "{bytes_per_ms}, {silent:?}");
    }
}
