//! The checkpoints that are wanted along the way. A client downloads a few at once, from the lowest
//! region up, so on a slow link these would keep the higher regions from ever beginning.

use std::collections::VecDeque;

use baton_protocol::{RegionId, Tick};

const UNDER_WAY_MAX: usize = 4;

#[derive(Default)]
pub struct CheckpointQueue {
    waiting: VecDeque<(RegionId, Tick)>,
    under_way: usize,
}

impl CheckpointQueue {
    /// It takes the place of any that the region is still waiting to ask for.
    pub fn push(&mut self, region: RegionId, tick: Tick) {
        match self.waiting.iter_mut().find(|(other, _)| *other == region) {
            Some(earlier) => *earlier = (region, tick),
            None => self.waiting.push_back((region, tick)),
        }
    }

    /// The next to ask for. They go one at a time while some region needs a checkpoint to begin from.
    pub fn pop(&mut self, is_any_seeking: bool) -> Option<(RegionId, Tick)> {
        let most = if is_any_seeking { 1 } else { UNDER_WAY_MAX };
        let next = self.waiting.pop_front_if(|_| self.under_way < most)?;
        self.under_way += 1;
        Some(next)
    }

    /// One has come, or failed.
    pub fn on_done(&mut self) {
        self.under_way = self.under_way.saturating_sub(1);
    }
}

#[test]
fn regions_take_turns_and_leave_the_link_to_those_that_have_not_begun() {
    let mut queue = CheckpointQueue::default();
    for (region, tick) in [(9, 1), (8, 1), (7, 1), (8, 2), (6, 1), (0, 1)] {
        queue.push(RegionId(region), Tick(tick));
    }
    let asked = |queue: &mut CheckpointQueue, is_any_seeking| {
        Vec::from_iter(std::iter::from_fn(|| queue.pop(is_any_seeking)).map(|it| (it.0.0, it.1.0)))
    };
    assert_eq!(asked(&mut queue, true), [(9, 1)]);
    assert_eq!(asked(&mut queue, false), [(8, 2), (7, 1), (6, 1)]);
    queue.on_done();
    assert_eq!(asked(&mut queue, false), [(0, 1)]);
}
