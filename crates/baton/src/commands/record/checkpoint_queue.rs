//! The checkpoints that are wanted along the way. A client downloads a few at once, from the lowest
//! region up, so on a slow link these would keep the higher regions from ever beginning.
//!
//! Each region has one a minute, and the recorder cannot sign for ticks beyond one that it still awaits.
//! A server sends a short download slowly, so a large world needs many at once, from different servers.

use std::collections::{BTreeSet, VecDeque};

use baton_audit::Crews;
use baton_protocol::{RegionId, Tick};

const UNDER_WAY_USUAL: usize = 4;
/// One more is downloaded for so many that wait. Each may then take over three seconds.
const WAITING_EACH: usize = 16;
const UNDER_WAY_MAX: usize = 64;

pub struct CheckpointQueue {
    crews: Crews,
    regions: usize,
    waiting: VecDeque<(RegionId, Tick)>,
    under_way: BTreeSet<(RegionId, Tick)>,
    failed: BTreeSet<(RegionId, Tick)>,
    is_last_try: bool,
}

/// What came of asking for a checkpoint.
#[derive(Clone, Copy)]
pub enum Download {
    Came,
    /// The servers have dropped it, have yet to write it, or were too busy ever to write it.
    NotKept,
    Unanswered,
}

impl CheckpointQueue {
    /// For so many of the world's regions.
    pub fn new(crews: Crews, regions: usize) -> Self {
        let (waiting, under_way, failed, is_last_try) = Default::default();
        Self { crews, regions, waiting, under_way, failed, is_last_try }
    }

    pub fn under_way_max(&self) -> usize {
        places_for(self.regions)
    }

    /// It takes the place of any of the same minute that the region is still waiting to ask for.
    pub fn push(&mut self, region: RegionId, tick: Tick, minute_ticks: u32) {
        let last = self.waiting.iter_mut().rfind(|(other, _)| *other == region);
        match last.filter(|(_, last)| last.0 / minute_ticks == tick.0 / minute_ticks) {
            Some(earlier) => *earlier = (region, tick),
            None => self.waiting.push_back((region, tick)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.under_way.is_empty()
    }

    pub fn drop_waiting(&mut self) {
        self.failed.extend(self.waiting.drain(..));
    }

    /// Asks for them for the last time. A checkpoint only saves a reader the replay of some blocks, so
    /// one that the servers still do not have is no longer wanted.
    pub fn retry_failed(&mut self) {
        self.is_last_try = true;
        self.waiting.extend(std::mem::take(&mut self.failed));
    }

    /// Those that may yet come, which the servers should keep meanwhile.
    pub fn awaited(&self) -> impl Iterator<Item = (RegionId, Tick)> {
        self.waiting.iter().chain(&self.under_way).copied()
    }

    pub fn lacking(&self) -> BTreeSet<(RegionId, Tick)> {
        self.awaited().chain(self.failed.iter().copied()).collect()
    }

    /// The next to ask for. The regions that are `seeking` one to begin from have all places but one.
    pub fn pop(&mut self, seeking: usize) -> Option<(RegionId, Tick)> {
        let places = places_for(self.waiting.len().min(self.regions));
        if self.under_way.len() >= places.saturating_sub(seeking).max(1) {
            return None;
        }
        let crew = |(region, _): &(RegionId, Tick)| self.crews.crew_of(*region);
        let busy = |wanted| self.under_way.iter().filter(|it| crew(it) == crew(wanted)).count();
        let (index, _) = self.waiting.iter().enumerate().min_by_key(|(_, it)| busy(it))?;
        let next = self.waiting.remove(index)?;
        self.under_way.insert(next);
        Some(next)
    }

    pub fn on_done(&mut self, asked: (RegionId, Tick), download: Download) {
        self.under_way.remove(&asked);
        let is_still_wanted = match download {
            Download::Came => false,
            Download::NotKept => !self.is_last_try,
            Download::Unanswered => true,
        };
        self.failed.extend(is_still_wanted.then_some(asked));
    }
}

fn places_for(waiting: usize) -> usize {
    (UNDER_WAY_USUAL + waiting / WAITING_EACH).min(UNDER_WAY_MAX)
}

#[cfg(test)]
fn queue_for(columns: u16, rows: u16) -> CheckpointQueue {
    let world = baton_protocol::testing::Fixture::grid(columns, rows, 1).world;
    CheckpointQueue::new(Crews::of(&world), world.regions().len())
}

#[test]
fn the_checkpoints_of_512_regions_are_kept_up_with_though_a_crew_is_silent_and_a_region_seeks() {
    let mut queue = queue_for(32, 16);
    let is_served = |queue: &CheckpointQueue, region| queue.crews.crew_of(region) > 0;
    // Each takes a second. The first crew never answers.
    for second in 0..600 {
        for region in (0..512).filter(|region| region * 60 / 512 == second % 60) {
            queue.push(RegionId(region as u16), Tick(20 * second), 1_200);
        }
        while queue.pop(1).is_some() {}
        assert!(queue.under_way.len() < queue.under_way_max());
        for asked in queue.under_way.clone() {
            if is_served(&queue, asked.0) {
                queue.on_done(asked, Download::Came);
            } else if second % 60 == 0 {
                queue.on_done(asked, Download::Unanswered);
            }
        }
        let oldest = queue.awaited().filter(|it| is_served(&queue, it.0)).map(|it| it.1).min();
        assert!(oldest.is_none_or(|it| Tick(20 * second).since(it) < 1_200), "at {second} s");
    }
}

#[test]
fn regions_take_turns_and_leave_the_link_to_those_that_have_not_begun() {
    let mut queue = queue_for(10, 1);
    for (region, tick) in [(9, 1), (8, 1), (7, 1), (8, 2), (6, 1), (0, 1)] {
        queue.push(RegionId(region), Tick(tick), 1_200);
    }
    let asked = |queue: &mut CheckpointQueue, seeking| {
        Vec::from_iter(std::iter::from_fn(|| queue.pop(seeking)).map(|it| (it.0.0, it.1.0)))
    };
    assert_eq!(asked(&mut queue, 3), [(9, 1)]);
    assert_eq!(asked(&mut queue, 0), [(8, 2), (7, 1), (6, 1)]);
    queue.on_done((RegionId(9), Tick(1)), Download::Came);
    assert_eq!(asked(&mut queue, 0), [(0, 1)]);
    queue.on_done((RegionId(8), Tick(2)), Download::NotKept);
    assert_eq!(queue.awaited().count(), 3);
    assert_eq!(Vec::from_iter(queue.lacking().iter().map(|it| it.0.0)), [0, 6, 7, 8]);
    queue.retry_failed();
    assert_eq!(asked(&mut queue, 0), [(8, 2)]);
}

#[test]
fn each_region_that_has_not_begun_takes_a_place_until_one_is_left() {
    let places = [0, 1, 2, 3, 4, 10].map(|seeking| {
        let mut queue = queue_for(10, 1);
        (0..10).for_each(|region| queue.push(RegionId(region), Tick(1), 1_200));
        std::iter::from_fn(|| queue.pop(seeking)).count()
    });
    assert_eq!(places, [4, 3, 2, 1, 1, 1]);
}

#[test]
fn after_the_last_try_only_a_checkpoint_that_nobody_answered_for_is_lacking() {
    let mut queue = queue_for(10, 1);
    let downloads = [Download::NotKept, Download::Unanswered];
    (0..2).for_each(|region| queue.push(RegionId(region), Tick(1), 1_200));
    for lacking in [&[0, 1][..], &[1]] {
        while let Some(asked) = queue.pop(0) {
            queue.on_done(asked, downloads[asked.0.index()]);
        }
        assert_eq!(Vec::from_iter(queue.lacking().iter().map(|it| it.0.0)), lacking);
        queue.retry_failed();
    }
}

#[test]
fn a_region_that_catches_up_faster_than_its_checkpoints_come_gets_one_of_each_minute() {
    let mut queue = queue_for(10, 1);
    for tick in [1_200, 1_800, 2_400, 3_600] {
        queue.push(RegionId(0), Tick(tick), 1_200);
    }
    let asked = std::iter::from_fn(|| queue.pop(0)).map(|(_, tick)| tick.0);
    assert_eq!(Vec::from_iter(asked), [1_800, 2_400, 3_600]);
}
