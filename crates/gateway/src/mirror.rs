//! The mirror: the one copy of the regions in use, from which every read is answered.
//!
//! A [`Feed`] takes a region's certified blocks from a [`Source`], and applies them to its
//! [`Sheet`](sheet::Sheet) as soon as they come. A sheet remembers its last few seconds, so each reader
//! takes a [`View`] at the tick that it needs, and no region or reader waits for another. A [`Picture`]
//! puts views side by side, and says who owns what is crossing between them.
//!
//! A reader whose tick the sheet has forgotten gets a second feed of that region, which goes at that
//! reader's pace. Others who are about as far behind share it.

mod departures;
mod feed;
mod gather;
mod index;
mod listing;
mod pages;
mod picture;
mod sample;
mod sheet;
mod source;
#[cfg(test)]
mod tests;
mod touches;
mod view;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use baton_protocol::{EntityId, RegionId, Tick};
pub use feed::Feed;
pub use gather::{At, PATIENCE, nearly, preload};
pub use listing::Listing;
pub use pages::Change;
pub use picture::Picture;
pub use source::Source;
use tokio::time::{Instant, sleep};
pub use view::View;

use crate::{
    error::{Code, Result},
    headroom::Headroom,
    work::blocking,
};

/// A region is let go this long after it was last read. To follow it for so long costs about as much as
/// to load it again.
const IDLE: Duration = Duration::from_secs(60);
/// The same for a feed of the past.
const PAST_IDLE: Duration = Duration::from_secs(2);
/// The most feeds of the past, unless the world has more regions than this.
const PAST_FEEDS_MAX: usize = 512;
const SWEEP: Duration = Duration::from_secs(1);

pub struct Mirror {
    source: Arc<dyn Source>,
    /// A region's feed of the present comes before any of its past.
    regions: Mutex<BTreeMap<RegionId, Vec<Entry>>>,
    headroom: Arc<Headroom>,
}

struct Entry {
    feed: Arc<Feed>,
    wanted: Instant,
}

impl Entry {
    fn want(&mut self) -> Arc<Feed> {
        self.wanted = Instant::now();
        self.feed.clone()
    }

    fn is_held(&self) -> bool {
        Arc::strong_count(&self.feed) > 1
    }
}

impl Mirror {
    pub fn new(source: Arc<dyn Source>) -> Arc<Self> {
        Arc::new(Self { source, regions: Mutex::default(), headroom: Arc::default() })
    }

    /// The feed that keeps the region up to date. If there is none, one begins at the tick `now`.
    pub fn follow(&self, region: RegionId, now: Tick) -> Arc<Feed> {
        let mut regions = self.regions();
        let entries = regions.entry(region).or_default();
        entries.retain(|entry| entry.feed.failure().is_none());
        if !entries.first().is_some_and(|entry| entry.feed.follows()) {
            entries.insert(0, self.start(region, now, Tick::NEVER));
        }
        entries[0].want()
    }

    /// A feed that has the region at `tick`, or is likely to get there.
    fn open(&self, region: RegionId, tick: Tick) -> Result<Arc<Feed>> {
        let mut regions = self.regions();
        let mut entries = regions.get_mut(&region).into_iter().flatten();
        if let Some(entry) = entries.find(|entry| entry.feed.may_serve(tick)) {
            return Ok(entry.want());
        }
        let most = PAST_FEEDS_MAX.max(self.source.world().regions().len());
        let is_full = |regions: &BTreeMap<_, Vec<Entry>>| {
            regions.values().flatten().filter(|entry| !entry.feed.follows()).count() >= most
        };
        if is_full(&regions) {
            let stays = |entry: &Entry| entry.feed.follows() || entry.is_held();
            regions.values_mut().for_each(|entries| entries.retain(stays));
        }
        if is_full(&regions) {
            let problem = format!("{most} regions are being read at past ticks: try again later");
            return Err(Code::Exhausted.because(problem));
        }
        let mut entry = self.start(region, tick, tick);
        let feed = entry.want();
        regions.entry(region).or_default().push(entry);
        Ok(feed)
    }

    fn start(&self, region: RegionId, first: Tick, goal: Tick) -> Entry {
        let feed = Feed::start(self.source.clone(), self.headroom.clone(), region, first, goal);
        Entry { feed: feed.into(), wanted: Instant::now() }
    }

    /// Waits for a feed that has loaded, and has not passed `tick` for good. It may be behind.
    pub async fn load(&self, region: RegionId, tick: Tick) -> Result<(Arc<Feed>, View)> {
        loop {
            let feed = self.open(region, tick)?;
            feed.ask_for(tick, tick);
            feed.reach(Tick(0)).await;
            match (feed.view(tick), feed.failure()) {
                (Some(view), _) => return Ok((feed, view)),
                (None, Some(error)) if feed.first() == tick => return Err(error.into()),
                // It was begun for a reader of another tick, and is of no use to this one.
                (None, _) => {}
            }
        }
    }

    /// The feeds that keep regions up to date, in order of region.
    pub fn followed(&self) -> Vec<Arc<Feed>> {
        self.feeds(|feed| feed.follows() && feed.failure().is_none())
    }

    pub fn past_feeds(&self) -> usize {
        self.feeds(|feed| !feed.follows()).len()
    }

    fn feeds(&self, is_wanted: impl Fn(&Feed) -> bool) -> Vec<Arc<Feed>> {
        let regions = self.regions();
        let feeds = regions.values().flatten().map(|entry| &entry.feed);
        feeds.filter(|feed| is_wanted(feed)).cloned().collect()
    }

    /// The regions whose newest ticks have an entity with this id, live or not. `None` unless the
    /// mirror has every region, since colluders may have given the id to an entity in any.
    pub fn holders(&self, id: EntityId) -> Option<Vec<RegionId>> {
        let (feeds, mut holders) = (self.followed(), Vec::new());
        if feeds.len() < self.source.world().regions().len() {
            return None;
        }
        for feed in feeds {
            holders.extend(feed.sheet()?.read().holds(id).then_some(feed.region()));
        }
        Some(holders)
    }

    /// Lets go of what nobody needs any more, for ever.
    pub async fn keep_sweeping(self: Arc<Self>) {
        loop {
            sleep(SWEEP).await;
            let (mirror, idle) = (self.clone(), self.take_idle());
            blocking(move || {
                drop(idle);
                let feeds = mirror.feeds(|_| true).into_iter();
                sheet::forget_departures(feeds.map(|it| (it.region(), it.oldest(), it.sheet())));
            })
            .await;
        }
    }

    fn take_idle(&self) -> Vec<Entry> {
        let is_idle = |entry: &mut Entry| {
            if entry.is_held() {
                entry.wanted = Instant::now();
            }
            entry.wanted.elapsed() > if entry.feed.follows() { IDLE } else { PAST_IDLE }
        };
        self.regions().values_mut().flat_map(|entries| entries.extract_if(.., is_idle)).collect()
    }

    fn regions(&self) -> MutexGuard<'_, BTreeMap<RegionId, Vec<Entry>>> {
        self.regions.lock().expect("the mirror has not panicked")
    }
}
