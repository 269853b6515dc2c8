//! The checkpoints that are wanted along the way. A client downloads a few at once, from the lowest
//! region up, so on a slow link these would keep the higher regions from ever beginning.

use std::collections::{BTreeSet, VecDeque};

use baton_protocol::{RegionId, Tick};

const UNDER_WAY_MAX: usize = 4;

#[derive(Default)]
pub struct CheckpointQueue {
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

    /// The next to ask for. They go one at a time while some region needs a checkpoint to begin from.
    pub fn pop(&mut self, is_any_seeking: bool) -> Option<(RegionId, Tick)> {
        let most = if is_any_seeking { 1 } else { UNDER_WAY_MAX };
        let next = self.waiting.pop_front_if(|_| self.under_way.len() < most)?;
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

#[test]
fn regions_take_turns_and_leave_the_link_to_those_that_have_not_begun() {
    let mut queue = CheckpointQueue::default();
    for (region, tick) in [(9, 1), (8, 1), (7, 1), (8, 2), (6, 1), (0, 1)] {
        queue.push(RegionId(region), Tick(tick), 1_200);
    }
    let asked = |queue: &mut CheckpointQueue, is_any_seeking| {
        Vec::from_iter(std::iter::from_fn(|| queue.pop(is_any_seeking)).map(|it| (it.0.0, it.1.0)))
    };
    assert_eq!(asked(&mut queue, true), [(9, 1)]);
    assert_eq!(asked(&mut queue, false), [(8, 2), (7, 1), (6, 1)]);
    queue.on_done((RegionId(9), Tick(1)), Download::Came);
    assert_eq!(asked(&mut queue, false), [(0, 1)]);
    queue.on_done((RegionId(8), Tick(2)), Download::NotKept);
    assert_eq!(queue.awaited().count(), 3);
    assert_eq!(Vec::from_iter(queue.lacking().iter().map(|it| it.0.0)), [0, 6, 7, 8]);
    queue.retry_failed();
    assert_eq!(asked(&mut queue, false), [(8, 2)]);
}

#[test]
fn after_the_last_try_only_a_checkpoint_that_nobody_answered_for_is_lacking() {
    let mut queue = CheckpointQueue::default();
    let downloads = [Download::NotKept, Download::Unanswered];
    (0..2).for_each(|region| queue.push(RegionId(region), Tick(1), 1_200));
    for lacking in [&[0, 1][..], &[1]] {
        while let Some(asked) = queue.pop(false) {
            queue.on_done(asked, downloads[asked.0.index()]);
        }
        assert_eq!(Vec::from_iter(queue.lacking().iter().map(|it| it.0.0)), lacking);
        queue.retry_failed();
    }
}

#[test]
fn a_region_that_catches_up_faster_than_its_checkpoints_come_gets_one_of_each_minute() {
    let mut queue = CheckpointQueue::default();
    for tick in [1_200, 1_800, 2_400, 3_600] {
        queue.push(RegionId(0), Tick(tick), 1_200);
    }
    let asked = std::iter::from_fn(|| queue.pop(false)).map(|(_, tick)| tick.0);
    assert_eq!(Vec::from_iter(asked), [1_800, 2_400, 3_600]);
}
