//! A region's blocks come over a long link, by a clock that only the test moves.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use baton_client::Error;

use super::*;
use crate::live::pump::{Arrears, Feed};

/// The ticks at which the region is behind. Each block takes `way_us` to come, and none comes during
/// a stall of a second that begins at tick 20.
fn stale_ticks(history: &History, speed: f64, way_us: i64) -> Vec<u32> {
    let first = history.fixture.world.first_schedule();
    let change = ClockChange::Speed(Speed::times(speed).unwrap());
    let schedule = first.changed(change, first.due_us(Tick(1))).unwrap();
    let stall_us = schedule.due_us(Tick(20))..schedule.due_us(Tick(20)) + 1_000_000;
    let timed = history.blocks[0].iter().map(|block| {
        let due_us = schedule.due_us(block.header().last_tick);
        let sent_us = if stall_us.contains(&due_us) { stall_us.end } else { due_us };
        (sent_us + way_us, block.clone())
    });
    let (mut coming, now_us) = (VecDeque::from_iter(timed), Arc::new(Mutex::new(0)));
    let clock = now_us.clone();
    let next_block = move |wait: Duration| {
        let mut now_us = clock.lock().unwrap();
        let until_us = *now_us + if wait.is_zero() { 0 } else { 500_000 };
        let next = coming.pop_front_if(|(at_us, _)| *at_us <= until_us);
        *now_us = next.as_ref().map_or(until_us, |(at_us, _)| *at_us.max(&now_us));
        next.map(|(_, block)| block).ok_or(Error::TimedOut(Vec::new()))
    };
    let mut feed = Feed::new(Box::new(next_block), Tick(0));
    let is_stale = |tick: &u32| {
        let due_us = schedule.due_us(Tick(*tick)).max(*now_us.lock().unwrap());
        *now_us.lock().unwrap() = due_us;
        let blocks = feed.read(&schedule, Tick(*tick), || Duration::from_millis(500)).unwrap();
        blocks.last().is_none_or(|block| block.header().last_tick < Tick(*tick))
    };
    (1..=TICKS).filter(is_stale).collect()
}

#[test]
fn a_region_that_has_stalled_once_is_waited_for_again_at_any_speed() {
    let history = play(&mut Dice::seed_from_u64(0));
    for (speed, way_ms) in [(10.0, 35), (5.0, 65), (1.0, 400), (1.0, 5), (0.1, 5)] {
        let stale = stale_ticks(&history, speed, way_ms * 1_000);
        let stall_ends = 20 + (20.0 * speed) as u32;
        let at = format!("at {speed}x and {way_ms} ms, it is stale at {stale:?}");
        assert!(stale.first() == Some(&20) && stale.last() < Some(&(stall_ends + 20)), "{at}");
    }
}

/// A watch of two regions, which begins at the first tick when the clock is `start_ms` past it.
/// `comes_ms` gives the time of each region's block for a tick that is due at a given time. Returns for
/// each tick how late the watch has it, and which regions are behind.
fn watch_two(start_ms: u64, comes_ms: impl Fn(usize, u64) -> u64) -> Vec<(u64, Vec<usize>)> {
    busy_watch_two(start_ms, 0, comes_ms)
}

/// The same for a watch that works for so long on each tick.
fn busy_watch_two(
    start_ms: u64,
    work_ms: u64,
    comes_ms: impl Fn(usize, u64) -> u64,
) -> Vec<(u64, Vec<usize>)> {
    let history = play(&mut Dice::seed_from_u64(0));
    let schedule = history.fixture.world.first_schedule();
    let due_ms = |tick| (schedule.due_us(tick) - schedule.due_us(Tick(1))) as u64 / 1_000;
    let (start, now_ms) = (Instant::now(), Arc::new(Mutex::new(start_ms)));
    let feed = |region: RegionId| {
        let timed = history.blocks[region.index()].iter().map(|block| {
            (comes_ms(region.index(), due_ms(block.header().last_tick)), block.clone())
        });
        let (mut coming, clock) = (VecDeque::from_iter(timed), now_ms.clone());
        let next_block = move |wait: Duration| {
            let mut now_ms = clock.lock().unwrap();
            let until_ms = *now_ms + wait.as_millis() as u64;
            let next = coming.pop_front_if(|(at_ms, _)| *at_ms <= until_ms);
            *now_ms = next.as_ref().map_or(until_ms, |(at_ms, _)| *at_ms.max(&now_ms));
            next.map(|(_, block)| block).ok_or(Error::TimedOut(Vec::new()))
        };
        (region, Feed::new(Box::new(next_block), Tick(0)))
    };
    let (mut feeds, mut arrears) = ([0, 1].map(RegionId).map(feed).into(), Arrears::default());
    let step = |tick| {
        let now = || *now_ms.lock().unwrap();
        let from_ms = due_ms(tick).max(now() + work_ms);
        *now_ms.lock().unwrap() = from_ms;
        let read =
            arrears.read(&mut feeds, schedule, tick, || start + Duration::from_millis(now()));
        let behind = read.into_iter().filter_map(|(region, blocks)| {
            let reached = blocks.unwrap().last().map(|block| block.header().last_tick);
            (reached < Some(tick)).then_some(region.index())
        });
        (now() - due_ms(tick), behind.collect())
    };
    (1..=TICKS).map(Tick).map(step).collect()
}

#[test]
fn a_region_whose_blocks_come_ever_later_is_left_behind() {
    for (slow, percent) in [(0, 110), (1, 110), (0, 200), (1, 200), (1, 900)] {
        let comes_ms = |region, due| if region == slow { due * percent / 100 } else { due + 30 };
        let ticks = watch_two(0, comes_ms);
        let at = format!("with region {slow} taking {percent}% of the time: {ticks:?}");
        assert!(ticks.iter().all(|(late_ms, _)| *late_ms <= 1_100), "{at}");
        assert!(ticks.iter().all(|(_, behind)| !behind.contains(&(1 - slow))), "{at}");
        assert_eq!(ticks[ticks.len() - 1], (30, vec![slow]), "{at}");
    }
}

#[test]
fn no_region_is_left_behind_for_a_long_link_or_history_or_for_being_as_slow_as_the_rest() {
    let far = watch_two(0, |region, due| due + [5, 450][region]);
    let resumed = watch_two(20_000, |region, due| 20_000 + [0, 400 + due / 2][region]);
    let slow_alike = watch_two(0, |region, due| 2 * due + [0, 200][region]);
    for ticks in [far, resumed, slow_alike] {
        assert!(ticks.iter().all(|(_, behind)| behind.is_empty()), "{ticks:?}");
    }
}

#[test]
fn a_busy_watch_leaves_a_slow_region_behind_too_and_no_other() {
    for work_ms in [10, 30, 45] {
        let ticks = busy_watch_two(0, work_ms, |region, due| [due + 30, due * 110 / 100][region]);
        assert!(ticks.iter().all(|(late_ms, _)| *late_ms <= 1_100), "{work_ms} ms: {ticks:?}");
        assert_eq!(ticks[ticks.len() - 1].1, [1], "{work_ms} ms: {ticks:?}");
    }
    for work_ms in [10, 45, 200] {
        let far = busy_watch_two(0, work_ms, |region, due| due + [5, 450][region]);
        assert!(far.iter().all(|(_, behind)| behind.is_empty()), "{work_ms} ms: {far:?}");
    }
}
