//! A region's blocks come over a long link, by a clock that only the test moves.

use std::time::Duration;

use tokio::time::{sleep, sleep_until};

use super::*;
use crate::{mirror::Mirror, watch::Pace};

fn at_speed(speed: f64) -> Schedule {
    let world = Fixture::grid(1, 1, 1).world;
    let (first, change) =
        (world.first_schedule(), ClockChange::Speed(Speed::times(speed).unwrap()));
    first.changed(change, first.due_us(Tick(1))).unwrap()
}

fn due_ms(schedule: &Schedule, tick: Tick) -> u64 {
    (schedule.due_us(tick) - schedule.due_us(Tick(1))) as u64 / 1_000
}

/// A watch of the first `regions`, which begins at the first tick when the clock is `start_ms` past it, and
/// works for `work_ms` on each. `comes_ms` gives the time of each region's block for a tick that is due at a
/// given time. Returns for each tick how late the watch has it, and which regions are behind.
async fn paced(
    (regions, speed): (u16, f64),
    (start_ms, work_ms): (u64, u64),
    comes_ms: impl Fn(usize, u64) -> u64 + Send + Sync + 'static,
) -> Vec<(u64, Vec<usize>)> {
    let history = Arc::new(play(&mut Dice::seed_from_u64(0)));
    let schedule = Arc::new(at_speed(speed));
    let times = schedule.clone();
    let source =
        Playback::new(&history, move |it, tick| comes_ms(it.index(), due_ms(&times, tick)));
    let mirror = Mirror::new(source.clone());
    let feeds = Vec::from_iter((0..regions).map(|region| mirror.follow(RegionId(region), Tick(0))));
    for feed in &feeds {
        feed.reach(Tick(0)).await;
    }
    sleep_until(source.at(start_ms)).await;
    let (mut pace, mut ticks) = (Pace::default(), Vec::new());
    for tick in (1..=TICKS).map(Tick) {
        sleep(Duration::from_millis(work_ms)).await;
        sleep_until(source.at(due_ms(&schedule, tick))).await;
        pace.wait(&feeds, &schedule, tick).await;
        let behind = feeds.iter().filter(|feed| feed.tick() < Some(tick));
        let late_ms = source.now_ms() - due_ms(&schedule, tick);
        ticks.push((late_ms, behind.map(|feed| feed.region().index()).collect()));
    }
    ticks
}

/// The ticks at which the region is behind. Each block takes `way_ms` to come, and none comes during
/// a stall of a second that begins at tick 20.
async fn stale_ticks(speed: f64, way_ms: u64) -> Vec<u32> {
    let begins_ms = due_ms(&at_speed(speed), Tick(20));
    let stall_ms = begins_ms..begins_ms + 1_000;
    let comes_ms = move |_, due| way_ms + if stall_ms.contains(&due) { stall_ms.end } else { due };
    let ticks = paced((1, speed), (0, 0), comes_ms).await.into_iter().zip(1..);
    ticks.filter(|((_, behind), _)| !behind.is_empty()).map(|(_, tick)| tick).collect()
}

#[tokio::test(start_paused = true)]
async fn a_region_that_has_stalled_once_is_waited_for_again_at_any_speed() {
    for (speed, way_ms) in [(10.0, 35), (5.0, 65), (1.0, 400), (1.0, 5), (0.1, 5)] {
        let stale = stale_ticks(speed, way_ms).await;
        let stall_ends = 20 + (20.0 * speed) as u32;
        let at = format!("at {speed}x and {way_ms} ms, it is stale at {stale:?}");
        assert!(stale.first() == Some(&20) && stale.last() < Some(&(stall_ends + 20)), "{at}");
    }
}

const TWO: (u16, f64) = (2, 1.0);

#[tokio::test(start_paused = true)]
async fn a_region_whose_blocks_come_ever_later_is_left_behind() {
    for (slow, percent) in [(0, 110), (1, 110), (0, 200), (1, 200), (1, 900)] {
        let comes_ms =
            move |region, due| if region == slow { due * percent / 100 } else { due + 30 };
        let ticks = paced(TWO, (0, 0), comes_ms).await;
        let at = format!("with region {slow} taking {percent}% of the time: {ticks:?}");
        assert!(ticks.iter().all(|(late_ms, _)| *late_ms <= 1_100), "{at}");
        assert!(ticks.iter().all(|(_, behind)| !behind.contains(&(1 - slow))), "{at}");
        assert_eq!(ticks[ticks.len() - 1], (30, vec![slow]), "{at}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_region_is_left_behind_for_a_long_link_or_history_or_for_being_as_slow_as_the_rest() {
    let far = paced(TWO, (0, 0), |region, due| due + [5, 450][region]).await;
    let resumed = paced(TWO, (20_000, 0), |region, due| 20_000 + [0, 400 + due / 2][region]).await;
    let slow_alike = paced(TWO, (0, 0), |region, due| 2 * due + [0, 200][region]).await;
    for ticks in [far, resumed, slow_alike] {
        assert!(ticks.iter().all(|(_, behind)| behind.is_empty()), "{ticks:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_watch_leaves_a_slow_region_behind_too_and_no_other() {
    for work_ms in [10, 30, 45] {
        let ticks =
            paced(TWO, (0, work_ms), |region, due| [due + 30, due * 110 / 100][region]).await;
        assert!(ticks.iter().all(|(late_ms, _)| *late_ms <= 1_100), "{work_ms} ms: {ticks:?}");
        assert_eq!(ticks[ticks.len() - 1].1, [1], "{work_ms} ms: {ticks:?}");
    }
    for work_ms in [10, 45, 200] {
        let far = paced(TWO, (0, work_ms), |region, due| due + [5, 450][region]).await;
        assert!(far.iter().all(|(_, behind)| behind.is_empty()), "{work_ms} ms: {far:?}");
    }
}

/// As after a split: its blocks come again, and faster than they were made.
#[tokio::test(start_paused = true)]
async fn a_new_watch_waits_for_a_region_that_is_catching_up_until_it_falls_silent() {
    let history = Arc::new(play(&mut Dice::seed_from_u64(0)));
    let source = Playback::new(&history, |_, tick| 1_500 + 20 * u64::from(tick.0));
    let feed = Mirror::new(source.clone()).follow(RegionId(0), Tick(0));
    feed.catch_up(Tick(200)).await;
    assert_eq!(feed.tick(), Some(Tick(200)));
    feed.catch_up(Tick::NEVER).await;
    assert_eq!(feed.tick(), Some(Tick(TICKS)));
}

#[tokio::test(start_paused = true)]
async fn a_halted_region_does_not_hold_an_entity_that_its_neighbour_has_accepted() {
    let (history, halted) = (Arc::new(play(&mut Dice::seed_from_u64(0))), RegionId(0));
    let comes_ms =
        move |region, tick| if region == halted && tick > Tick(100) { 1 << 30 } else { 0 };
    let mirror = Mirror::new(Playback::new(&history, comes_ms));
    for region in history.fixture.world.region_ids() {
        let last = Tick(if region == halted { 100 } else { TICKS });
        mirror.follow(region, Tick(1)).reach(last).await;
    }
    let view = mirror.follow(halted, Tick(1)).view(Tick(100)).unwrap();
    let frozen =
        view.released(&Filter::new(&history.fixture.world, None).unwrap(), |_| Tick::NEVER);
    let mut accepted = 0;
    for it in frozen {
        let mut events = history.blocks[it.to.index()].iter().flat_map(|block| block.events());
        let is_accepted = events.any(|(_, event)| {
            matches!(*event, Event::Arrived { from, number, .. } if (from, number) == (halted, it.number))
        });
        let (id, is_back) = (it.seen.entity.id, view.get(it.seen.entity.id).is_some());
        assert_eq!(mirror.holders(id).unwrap().contains(&halted), is_back || !is_accepted, "{id}");
        accepted += usize::from(is_accepted);
    }
    assert!(accepted > 0, "none was crossing");
}

/// The reader's runtime has one thread, which never gets round to another task.
#[test]
fn a_mirror_with_threads_of_its_own_needs_none_of_its_readers() {
    let history = Arc::new(play(&mut Dice::seed_from_u64(0)));
    let readers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let (own, _inside) = (tokio::runtime::Runtime::new().unwrap(), readers.enter());
    let mirror = Mirror::new(Playback::new(&history, |_, _| 0));
    mirror.run_on(own.handle().clone());
    let feed = mirror.follow(RegionId(0), Tick(0));
    own.block_on(async {
        tokio::time::timeout(Duration::from_secs(60), feed.reach(Tick(TICKS))).await
    })
    .unwrap();
}
