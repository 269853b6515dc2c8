//! What a region is closed to at a tick, for a replay that has not loaded the region.
//!
//! Its last checkpoint says what it was closed to then, and its blocks since have every change. So a jump
//! costs only those blocks, however long the recording is. They are read once for all viewers.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use baton_client::Error;
use baton_protocol::{Event, Kinds, RegionId, Tick};
use tokio::sync::Mutex as AsyncMutex;

use super::{
    Replay,
    survey::{COUNTS_MAX, Recent, recall},
};
use crate::{
    density::Count,
    work::{Threads, blocking_among},
};

/// A large world keeps them busy for as long as it plays, and its views must not suffer.
static READERS: Threads = Threads::at_most(2);
/// A viewer who plays will want these next, and finding a place in the recording costs more than reading on.
const READ_AHEAD_TICKS: u32 = 200;

/// A region's closures since one of its checkpoints.
struct History {
    read_to: Tick,
    /// From each of these ticks on it refused these kinds. The first is the checkpoint's.
    changes: Vec<(Tick, Kinds)>,
}

/// By the checkpoint's tick.
#[derive(Default)]
pub struct Closures(Mutex<BTreeMap<RegionId, Recent<Arc<AsyncMutex<History>>>>>);

impl Replay {
    /// `count` is from `tick` or before. If this is dropped, what it has read is kept for the next call.
    pub(super) async fn closed_at(
        self: Arc<Self>,
        region: RegionId,
        count: &Count,
        tick: Tick,
    ) -> Result<Kinds, Error> {
        let mut history = self.closures.since(region, count).lock_owned().await;
        if history.read_to >= tick {
            return Ok(history.closed_at(tick));
        }
        let read = move || match history.read_on(&self, region, tick.plus(READ_AHEAD_TICKS)) {
            Err(error) if history.read_to < tick => Err(error),
            _ => Ok(history.closed_at(tick)),
        };
        blocking_among(&READERS, read).await
    }
}

impl Closures {
    fn since(&self, region: RegionId, count: &Count) -> Arc<AsyncMutex<History>> {
        let mut all = self.0.lock().expect("reading does not panic");
        recall(all.entry(region).or_default(), count.tick, COUNTS_MAX, || {
            let history =
                History { read_to: count.tick, changes: vec![(count.tick, count.closed)] };
            Arc::new(history.into())
        })
    }
}

impl History {
    fn closed_at(&self, tick: Tick) -> Kinds {
        let last = self.changes.iter().rfind(|(at, _)| *at <= tick);
        last.expect("the checkpoint is from before the tick").1
    }

    fn read_on(&mut self, replay: &Replay, region: RegionId, until: Tick) -> Result<(), Error> {
        let mut blocks = replay.blocks_after(region, self.read_to)?;
        while self.read_to < until {
            let block = blocks.next().ok_or_else(|| replay.stops_at(self.read_to))??;
            let unread = block.events().filter(|(tick, _)| *tick > self.read_to);
            self.changes.extend(unread.filter_map(|(tick, event)| match event {
                Event::Closed(kinds) => Some((tick, *kinds)),
                _ => None,
            }));
            self.read_to = block.header().last_tick;
        }
        Ok(())
    }
}
