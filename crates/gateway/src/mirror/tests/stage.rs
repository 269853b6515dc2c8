//! Sheets that a test feeds by hand, and a source that plays a history by the clock.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use baton_client::Error;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream};
use tokio::time::{Instant, sleep_until};

use super::*;
use crate::mirror::{
    Source,
    sheet::{Ledger, SharedSheet, forget_departures},
    source::Blocks,
};

impl History {
    pub fn genesis(&self, region: RegionId) -> VerifiedCheckpoint {
        let Fixture { world, genesis, .. } = &self.fixture;
        VerifiedCheckpoint::genesis(world, region, genesis[region.index()].clone()).unwrap()
    }

    pub fn sheet(&self, region: RegionId) -> SharedSheet {
        SharedSheet::new(Ledger::new(&self.fixture.world, self.genesis(region)))
    }

    /// The region's block for the tick, with other events.
    pub fn block_of(&self, region: RegionId, tick: u32, events: Vec<Event>) -> Arc<VerifiedBlock> {
        let certified = self.blocks[region.index()][tick as usize - 1].certified.clone();
        Arc::new(VerifiedBlock { certified, ticks: vec![(Tick(tick), events)] })
    }
}

/// What has come for one region. While it is loading, that is nothing.
pub struct Delivery {
    pub region: RegionId,
    /// The region's sheet, if it has just loaded.
    pub sheet: Option<SharedSheet>,
    pub blocks: Vec<Arc<VerifiedBlock>>,
}

/// Before each tick it forgets all that it may, which is far more than a mirror does.
#[derive(Default)]
pub struct Stage {
    sheets: BTreeMap<RegionId, Option<SharedSheet>>,
    /// The tick of its first picture, with which a watch would begin.
    first: Option<Tick>,
}

impl Stage {
    pub fn advance(&mut self, tick: u32, deliveries: Vec<Delivery>) -> Picture {
        forget_all(self.sheets.clone());
        for Delivery { region, sheet, blocks } in deliveries {
            let place = self.sheets.entry(region).or_default();
            if let Some(sheet) = sheet {
                forget_all([(region, Some(place.insert(sheet).clone()))].into());
            }
            for sheet in place.iter() {
                blocks.iter().for_each(|block| sheet.write().apply(block).unwrap());
            }
        }
        let sheets = self.sheets.values().flatten().cloned();
        let first = *self.first.get_or_insert(Tick(tick));
        Picture::new(Tick(tick), first, sheets.map(|it| View::new(it, Tick(tick)).unwrap()))
    }
}

fn forget_all(sheets: BTreeMap<RegionId, Option<SharedSheet>>) {
    let forget_pages = |sheet: &SharedSheet| {
        sheet.write().forget(Tick::NEVER..Tick::NEVER, 0);
        *sheet.read().pages.ticks().start()
    };
    forget_departures(
        sheets
            .into_iter()
            .map(|(region, it)| (region, it.as_ref().map_or(Tick(0), forget_pages), it)),
    );
}

/// Each block comes at the time that `comes_ms` gives for its region and tick.
pub struct Playback {
    history: Arc<History>,
    start: Instant,
    comes_ms: Box<dyn Fn(RegionId, Tick) -> u64 + Send + Sync>,
    loads: AtomicUsize,
}

impl Playback {
    pub fn new(
        history: &Arc<History>,
        comes_ms: impl Fn(RegionId, Tick) -> u64 + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (history, comes_ms) = (history.clone(), Box::new(comes_ms));
        Arc::new(Self { history, start: Instant::now(), comes_ms, loads: 0.into() })
    }

    pub fn at(&self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms)
    }

    pub fn now_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    pub fn loads(&self) -> usize {
        self.loads.load(Relaxed)
    }
}

impl Source for Playback {
    fn world(&self) -> &Arc<World> {
        &self.history.fixture.world
    }

    fn checkpoint(
        &self,
        region: RegionId,
        _: Option<Tick>,
        _: Tick,
        _: u64,
    ) -> BoxFuture<'static, Result<VerifiedCheckpoint, Error>> {
        self.loads.fetch_add(1, Relaxed);
        std::future::ready(Ok(self.history.genesis(region))).boxed()
    }

    fn blocks(&self, region: RegionId, from: Tick) -> Result<Blocks, Error> {
        let timed =
            self.history.blocks[region.index()][from.0 as usize - 1..].iter().map(|block| {
                (self.at((self.comes_ms)(region, block.header().last_tick)), block.clone())
            });
        let come = async |(at, block)| {
            sleep_until(at).await;
            Ok(block)
        };
        Ok(stream::iter(Vec::from_iter(timed)).then(come).boxed())
    }
}
