//! The closures in a region's blocks, for a replay that knows the region only by a checkpoint.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use baton_audit::Span;
use baton_protocol::{Event, Kinds, RegionId, Tick};
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::{
    Replay,
    survey::{COUNTS_MAX, Recent, recall},
};
use crate::work::blocking_among;

/// A large world keeps them busy for as long as it plays, and its views must not suffer.
static READERS: Semaphore = Semaphore::const_new(2);

/// Each tick at which the region's closure changed, and the kinds that it then refused.
type Changes = Arc<[(Tick, Kinds)]>;
type Reading = Shared<BoxFuture<'static, Option<Changes>>>;

/// By the tick after which they are read.
#[derive(Default)]
pub struct Closures(Mutex<BTreeMap<RegionId, Recent<Reading>>>);

impl Replay {
    /// The first call begins to read them, and none waits for that.
    pub(super) fn closures(self: &Arc<Self>, region: RegionId, ticks: Span) -> Option<Changes> {
        let mut all = self.closures.0.lock().expect("reading does not panic");
        let mut is_new = false;
        let reading = recall(all.entry(region).or_default(), ticks.start, COUNTS_MAX, || {
            is_new = true;
            let replay = self.clone();
            let read = blocking_among(&READERS, move || replay.read_closures(region, ticks));
            AbortOnDropHandle::new(tokio::spawn(read)).map(|it| it.ok().flatten()).boxed().shared()
        });
        if is_new { None } else { reading.now_or_never()? }
    }

    fn read_closures(&self, region: RegionId, ticks: Span) -> Option<Changes> {
        let mut changes = Vec::new();
        for block in self.blocks_after(region, ticks.start).ok()? {
            let block = block.ok()?;
            for (tick, events) in &block.ticks {
                changes.extend(events.iter().filter_map(|event| match event {
                    Event::Closed(kinds) => Some((*tick, *kinds)),
                    _ => None,
                }));
            }
            if block.header().last_tick >= ticks.end {
                break;
            }
        }
        Some(changes.into())
    }
}
