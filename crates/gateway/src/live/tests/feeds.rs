//! A region's blocks come over a long link, by a clock that only the test moves.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use baton_client::Error;

use super::*;
use crate::live::pump::Feed;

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
    let far_off = Instant::now() + Duration::from_secs(3_600);
    let is_stale = |tick: &u32| {
        let due_us = schedule.due_us(Tick(*tick)).max(*now_us.lock().unwrap());
        *now_us.lock().unwrap() = due_us;
        let blocks = feed.read(&schedule, Tick(*tick), far_off).unwrap();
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
