//! Readers of old blocks get them, and hold up nobody who wants new ones (P4, P7).

use std::time::Duration;

use baton_client::*;
use baton_protocol::{testing::Fixture, *};

use crate::{fake::*, members::with_outlived_history, schedules::say};

fn with_history(ticks: u64) -> Bench {
    let mut bench = Bench::with(row(1, Vec::new(), |_| {}), |o| o.prefer = vec![ServerId(0)]);
    bench.run_ticks(ticks);
    bench
}

fn subscribe_to_the_present(bench: &mut Bench) -> Ticket {
    let now = bench.tick();
    bench.subscribe(WEST, now.0)
}

fn worst_lag_ms(bench: &Bench, reader: Ticket) -> u64 {
    bench.blocks(reader).map(|(_, lag)| lag).max().unwrap_or(u64::MAX)
}

#[test]
fn a_stream_waits_at_its_last_tick_with_hardly_a_block_wasted_and_goes_on_from_there() {
    let mut bench = with_history(1_000);
    let reader = bench.subscribe(WEST, 1);
    for (last, round) in [100, 300, 301, 900].into_iter().zip(1..) {
        bench.ask(|session, _| session.read_until(reader, Tick(last)));
        bench.run_ms(5_000);
        let ticks = bench.blocks(reader).map(|(block, _)| block.header().last_tick.0);
        assert!(ticks.eq(1..=last));
        let sent: usize = bench.servers.iter().map(|it| it.blocks_sent).sum();
        assert!(sent <= last as usize + round, "{sent} blocks were sent for {last}");
    }
}

/// The liar says how far it is, and sends no block. Only one replica has the history and sends it.
#[test]
fn a_liar_and_a_replica_that_lacks_the_history_cannot_pass_a_reader_to_and_fro() {
    let seats = || (0..4).map(ServerId);
    for (liar, helper) in seats().flat_map(|a| seats().map(move |b| (a, b))) {
        for is_alone in [true, false].into_iter().filter(|_| liar != helper) {
            let mut bench = with_history(200);
            for server in seats().filter(|it| ![liar, helper].contains(it)) {
                bench.servers[server.index()].oldest = Tick(100);
            }
            if !is_alone {
                subscribe_to_the_present(&mut bench);
                bench.run_ticks(10);
            }
            bench.set(liar, Conduct::Withhold);
            let reader = bench.subscribe(WEST, 1);
            bench.run_ms(3_000);
            let read = bench.blocks(reader).count();
            assert!(read > 200, "{read} blocks, if {liar} lies and {helper} has them ({is_alone})");
        }
    }
}

/// The link carries 50 blocks a second, and the world makes 20.
#[test]
fn old_blocks_cross_a_slow_link_once_though_another_reader_is_at_the_present() {
    let mut bench = with_history(1_000);
    let live = subscribe_to_the_present(&mut bench);
    bench.run_ticks(10);
    bench.ms_per_block = 20;
    let old = bench.subscribe(WEST, 1);
    bench.run_ms(150_000);
    let behind = [live, old].map(|it| bench.blocks(it).last().unwrap().0.header().last_tick);
    assert!(behind.iter().all(|tick| tick.plus(20) >= bench.tick()), "{behind:?}");
}

/// The link carries 50 blocks a second, so it would take 40 s for all of the history.
#[test]
fn a_history_that_nobody_wants_any_more_soon_leaves_a_slow_link_free() {
    let mut bench = with_history(2_000);
    bench.ms_per_block = 20;
    let old = bench.subscribe(WEST, 1);
    bench.run_ms(5_000);
    bench.ask(|session, _| session.unsubscribe(old));
    bench.run_ms(3_000);
    let live = subscribe_to_the_present(&mut bench);
    bench.run_ms(5_000);
    let worst_ms = worst_lag_ms(&bench, live);
    assert!(worst_ms <= 1_000, "a new block was {worst_ms} ms late");
}

/// The history takes 20 s to come, and a server queues only a few blocks on the link.
fn reading_a_long_history() -> (Bench, Ticket) {
    let mut bench = with_history(4_000);
    (bench.ms_per_block, bench.window_blocks) = (5, 8);
    let old = bench.subscribe(WEST, 1);
    bench.run_ticks(10);
    (bench, old)
}

#[test]
fn a_command_is_answered_while_its_client_is_still_reading_a_long_history() {
    let (mut bench, old) = reading_a_long_history();
    let order = Order::Close { region: WEST, kinds: Kinds::default() };
    bench.ask(|session, now| session.send(now, US, order)).unwrap();
    bench.run_ms(1_000);
    assert_eq!(bench.answers().count(), 1);
    bench.run_ms(40_000);
    assert!(bench.blocks(old).count() > 4_800, "{} blocks", bench.blocks(old).count());
}

#[test]
fn a_snapshot_does_not_wait_for_another_readers_long_history() {
    for has_live_reader in [false, true] {
        let (mut bench, _) = reading_a_long_history();
        if has_live_reader {
            bench.ask(|session, _| session.subscribe(WEST, None)).unwrap();
            bench.run_ticks(5);
        }
        let ticket = bench.ask(|it, now| it.snapshot(now, &[WEST], None, TIMEOUT)).unwrap();
        let news = bench.wait_for(ticket);
        assert!(matches!(news, News::Snapshot(..)), "{news:?} ({has_live_reader})");
    }
}

/// Together they take 80% of the link.
#[test]
fn four_streams_that_are_behind_catch_up_on_one_link_that_has_little_to_spare() {
    let mut bench = Bench::new(row(4, Vec::new(), |_| {}));
    bench.run_ticks(100);
    let readers = [0, 1, 2, 3].map(|region| bench.subscribe(RegionId(region), 1));
    bench.ms_per_block = 10;
    bench.run_ms(120_000);
    bench.updates.clear();
    bench.run_ms(60_000);
    let worst_ms = readers.map(|reader| worst_lag_ms(&bench, reader));
    assert!(worst_ms.iter().all(|ms| *ms <= 1_000), "{worst_ms:?}");
}

/// Each round trip takes 3 s, so a window that stayed small would let the stream fall behind for good.
#[test]
fn a_backlog_is_read_from_servers_that_seldom_get_the_processor() {
    let mut bench = with_history(400);
    (bench.servers_run_every_ms, bench.ms_per_block) = (3_000, 20);
    let reader = bench.subscribe(WEST, 1);
    bench.run_ms(60_000);
    let behind = bench.tick().since(Tick(bench.blocks(reader).count() as u32));
    assert!(behind <= 100, "{behind} ticks behind");
}

/// Readers come, pause and go on while f servers misbehave, the group stalls and the link's speed
/// changes. Then all is well but for the liars, and every reader must have every block.
#[test]
fn every_reader_gets_every_block_whatever_has_happened() {
    use Conduct::*;
    for seed in 0..20u64 {
        let mut draws = 0u64;
        let mut roll = |below: u64| {
            draws += 1;
            let hash = Hash::of(Domain::Changes, &(seed, draws));
            u64::from(u32::from_le_bytes(encode(&hash)[..4].try_into().unwrap())) % below
        };
        let f = 1 + roll(2) as u8;
        let mut bench = match roll(2) {
            0 => with_outlived_history(f, 300),
            _ => Bench::new(Fixture::with(1, 1, f, |_, _| Vec::new(), |_| {})),
        };
        bench.run_ticks(200);
        let mut seats = bench.fixture.world.edition().group(WEST).to_vec();
        let liars = Vec::from_iter((0..f).map(|_| seats.remove(roll(seats.len() as u64) as usize)));
        let lies = [Withhold, Silent, Slow(300), Skip, Rewind, Forge, Mislead, Down, Honest];
        let mut readers = Vec::new();
        for _ in 0..30 {
            match roll(7) {
                0 | 1 => {
                    let from = 1 + roll(u64::from(bench.tick().0) + 20) as u32;
                    readers.push((bench.subscribe(WEST, from), from));
                }
                2 if !readers.is_empty() => {
                    let (reader, paused) =
                        (readers[roll(readers.len() as u64) as usize].0, roll(2));
                    bench.ask(|session, _| session.pause(reader, paused == 0));
                }
                3 => bench.set(liars[roll(f.into()) as usize], lies[roll(9) as usize]),
                4 => bench.group(WEST).is_stalled = roll(3) == 0,
                5 => bench.ms_per_block = roll(3) * 10,
                _ => bench.set(
                    seats[roll(seats.len() as u64) as usize],
                    [Down, Honest][roll(2) as usize],
                ),
            }
            bench.run_ms(roll(800));
        }
        seats.iter().for_each(|seat| bench.set(*seat, Honest));
        (bench.group(WEST).is_stalled, bench.ms_per_block) = (false, 0);
        readers.iter().for_each(|(it, _)| bench.ask(|session, _| session.pause(*it, false)));
        bench.run_ms(30_000);
        for (reader, from) in readers {
            let ticks = bench.blocks(reader).map(|(block, _)| block.ticks.iter().map(|it| it.0));
            let read = Vec::from_iter(ticks.flatten().map(|tick| tick.0).filter(|it| *it >= from));
            let end = from + read.len() as u32;
            assert!(read.into_iter().eq(from..end), "seed {seed}: a tick is skipped or repeated");
            assert!(Tick(end + 20) > bench.tick(), "seed {seed}: stuck at {end}");
        }
    }
}

/// The world has made 2,000 blocks and makes 200 a second, and a round trip takes 600 ms.
fn far_from_a_fast_world() -> (Bench, Ticket) {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {})).at_speed_10();
    bench.run_ticks(2_000);
    bench.uplink_ms = 600;
    let live = subscribe_to_the_present(&mut bench);
    bench.run_ms(3_000);
    (bench, live)
}

fn ticks_behind(bench: &Bench, reader: Ticket) -> u32 {
    bench.tick().since(bench.blocks(reader).last().unwrap().0.header().last_tick)
}

#[test]
fn a_distant_reader_of_a_fast_world_stays_ahead_of_the_trimming() {
    let (mut bench, _) = far_from_a_fast_world();
    let (began, reader) = (bench.tick(), bench.subscribe(WEST, 200));
    for _ in 0..100 {
        bench.run_ms(50);
        let (next, oldest) = (200 + bench.blocks(reader).count() as u32, bench.tick().since(began));
        assert!(next >= oldest, "it wants tick {next}, and those before {oldest} are gone");
    }
}

/// Its caller takes 400 blocks a second, and pauses the stream as a `Client` does.
#[test]
fn a_distant_recorder_that_keeps_pausing_catches_up_with_a_fast_world() {
    let (mut bench, _) = far_from_a_fast_world();
    let reader = bench.subscribe(WEST, 1);
    let (mut unread, mut is_paused, mut read) = (0, false, 0);
    for _ in 0..2_500 {
        bench.updates.clear();
        bench.run_ms(10);
        let new = bench.blocks(reader).count() as u32;
        (unread, read) = ((unread + new).saturating_sub(4), read + new);
        is_paused = if is_paused { unread > 128 } else { unread >= 256 };
        bench.ask(|session, _| session.pause(reader, is_paused));
    }
    assert!(Tick(read + 200) >= bench.tick(), "it has {read} of {} blocks", bench.tick());
}

#[test]
fn two_distant_readers_that_take_turns_catch_up_with_a_fast_world() {
    let (mut bench, _) = far_from_a_fast_world();
    let readers = [1, 1_000].map(|from| bench.subscribe(WEST, from));
    bench.run_ms(25_000);
    let behind = readers.map(|reader| ticks_behind(&bench, reader));
    assert!(behind.iter().all(|ticks| *ticks <= 200), "{behind:?}");
}

/// A round trip outlasts the longest rest that a replica is given when it has refused.
#[test]
fn replicas_that_refuse_cannot_pass_a_distant_reader_to_and_fro() {
    for keeper in [None, Some(0), Some(1), Some(2), Some(3)] {
        let mut bench = with_history(200);
        bench.uplink_ms = 600;
        bench.servers.iter_mut().for_each(|server| server.oldest = Tick(100));
        if let Some(keeper) = keeper {
            bench.servers[keeper].oldest = Tick(0);
            bench.servers[(keeper + 1) % 4].is_catching_up = true;
        }
        let reader = bench.subscribe(WEST, 1);
        bench.run_ms(10_000);
        let is_told =
            matches!(bench.last_word(reader), Some(News::Failed(_, Error::Trimmed { .. })));
        let has_blocks = bench.blocks(reader).count() > 0;
        assert_eq!((is_told, has_blocks), (keeper.is_none(), keeper.is_some()), "{keeper:?}");
    }
}

/// After each power cut they catch up for a while, and serve for only 150 ms. They keep 49 ticks.
#[test]
fn a_reader_keeps_its_place_while_its_servers_restart_several_times_a_second() {
    for catching_up_ms in (100..=400).step_by(30) {
        let mut bench = with_history(10);
        let reader = bench.subscribe(WEST, 1);
        for _ in 0..30 {
            let oldest = bench.tick().minus(49);
            for (conduct, is_catching_up, ms) in [
                (Conduct::Down, true, 20),
                (Conduct::Honest, true, catching_up_ms),
                (Conduct::Honest, false, 150),
            ] {
                for server in &mut bench.servers {
                    (server.conduct, server.is_catching_up) = (conduct, is_catching_up);
                    server.oldest = oldest;
                }
                bench.run_ms(ms);
            }
            let behind = bench.tick().since(Tick(bench.blocks(reader).count() as u32));
            assert!(behind < 49, "{behind} ticks behind, with {catching_up_ms} ms to catch up");
        }
    }
}

/// No new block comes to wake the stream. An idle region's blocks span many ticks.
#[test]
fn a_history_is_read_to_its_end_in_a_paused_world_and_across_a_step() {
    for (is_idle, trip_ms, before_step_ms) in
        [(false, 1, 9_000), (false, 600, 9_000), (false, 600, 900), (true, 600, 900), (true, 1, 5)]
    {
        let mut bench = with_history(0);
        for _ in 0..60 {
            bench.group(WEST).is_stalled = is_idle;
            bench.run_ticks(9);
            bench.group(WEST).is_stalled = false;
            bench.run_ticks(1);
        }
        let mut schedule = Schedule::clone(bench.fixture.world.first_schedule());
        let mut change = |bench: &mut Bench, change| {
            schedule = schedule.changed(change, bench.now().unix_us).unwrap();
            say(bench, 0..4, &bench.fixture.clock(schedule.clone()));
        };
        let has_all = |bench: &Bench, reader| {
            bench.blocks(reader).count() == bench.groups[WEST.index()].blocks.len()
        };
        change(&mut bench, ClockChange::Pause);
        (bench.group(WEST).is_stalled, bench.uplink_ms) = (true, trip_ms);
        let reader = bench.subscribe(WEST, 1);
        bench.run_ms(before_step_ms);
        assert!(before_step_ms < 9_000 || has_all(&bench, reader), "{trip_ms} ms");
        let ticks = bench.tick().since(Tick(600)) + 1;
        change(&mut bench, ClockChange::Step(ticks));
        bench.group(WEST).is_stalled = false;
        bench.run_ticks(1);
        bench.group(WEST).is_stalled = true;
        bench.run_ms(10_000);
        assert!(has_all(&bench, reader), "{is_idle}, {trip_ms} ms, {before_step_ms} ms");
    }
}

/// A liar refuses again and again, so that the turn passes to another, which sends nothing. Only one
/// replica has the history, and the others have trimmed it or are catching up.
#[test]
fn liars_that_refuse_cannot_keep_the_turn_from_the_one_replica_that_has_the_history() {
    for (trip_ms, keeper) in [1, 600].into_iter().flat_map(|ms| (2..7).map(move |it| (ms, it))) {
        for is_alone in [true, false] {
            let mut bench = Bench::new(Fixture::with(1, 1, 2, |_, _| Vec::new(), |_| {}));
            bench.run_ticks(200);
            bench.uplink_ms = trip_ms;
            if !is_alone {
                subscribe_to_the_present(&mut bench);
                bench.run_ms(2_000);
            }
            for (seat, server) in bench.servers.iter_mut().enumerate().skip(2) {
                server.oldest = Tick(if seat == keeper { 0 } else { 100 });
                server.is_catching_up = seat != keeper && seat % 2 == 0;
            }
            bench.set(ServerId(1), Conduct::Withhold);
            let reader = bench.subscribe(WEST, 1);
            let (topic, why) = (Topic::Blocks, Unavailable::CatchingUp);
            for _ in 0..400 {
                bench.inject(ServerId(0), &Response::Unavailable { region: WEST, topic, why });
                bench.servers[0].is_catching_up = true;
                bench.run_ms(50);
            }
            let read = bench.blocks(reader).count();
            assert!(read > 200, "{read} blocks from {keeper} at {trip_ms} ms ({is_alone})");
        }
    }
}

/// The second stream's replica is more than a tick further away than the first's, so that stream never
/// catches up. It gets its blocks only as fast as they are made.
#[test]
fn a_snapshot_does_not_wait_for_a_stream_that_trails_another() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.subscribe(WEST, 1);
    bench.run_ticks(100);
    let near = bench.sources(WEST);
    for server in bench.servers.iter_mut().filter(|server| !near.contains(&server.id)) {
        server.conduct = Conduct::Slow(TICK_MS + 20);
    }
    let trailing = bench.subscribe(WEST, 90);
    bench.run_ticks(10);
    assert_eq!(bench.sources(WEST).len(), 2, "the streams have merged");

    let ticket = bench.ask(|session, now| session.snapshot(now, &[WEST], None, TIMEOUT)).unwrap();
    let news = bench.wait_for(ticket);
    assert!(matches!(news, News::Snapshot(..)), "{news:?}");

    bench.run_ticks(20);
    let (newest, _) = bench.blocks(trailing).last().unwrap();
    assert!(bench.tick().since(newest.header().last_tick) <= 2, "the stream was left behind");
}

#[test]
fn a_stream_that_trails_another_holds_up_a_snapshot_no_longer_where_ticks_are_long() {
    let mut bench = Bench::new(row(1, Vec::new(), |charter| charter.tick_hz = 4));
    bench.subscribe(WEST, 1);
    bench.run_ms(27_500);
    let near = bench.sources(WEST);
    for server in bench.servers.iter_mut().filter(|server| !near.contains(&server.id)) {
        server.conduct = Conduct::Slow(270);
    }
    bench.subscribe(WEST, 105);
    bench.run_ms(500);
    assert_eq!(bench.sources(WEST).len(), 2, "the streams have merged");

    let timeout = Duration::from_secs(2);
    let ticket = bench.ask(|session, now| session.snapshot(now, &[WEST], None, timeout)).unwrap();
    let news = bench.wait_for(ticket);
    assert!(matches!(news, News::Snapshot(..)), "{news:?}");
}
