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
mod lists;
mod pages;
mod picture;
mod reading;
mod retention;
mod sample;
mod sheet;
mod source;
#[cfg(test)]
mod tests;
mod thinning;
mod touches;
mod uptake;
mod view;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use baton_client::{Behind, Crossing, Ownership};
use baton_protocol::{EntityId, RegionId, Tick, World};
pub use feed::Feed;
pub use gather::{At, PATIENCE, Patience, nearly, preload};
pub use index::Row;
pub use listing::Listing;
pub use pages::{Bookmark, Change};
pub use picture::Picture;
pub use reading::Reading;
pub use retention::Retention;
pub use sheet::Ledger;
pub use source::{Blocks, Source};
pub use thinning::Thinning;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};
use uptake::Uptake;
pub use view::View;

use crate::{
    error::{Code, Result},
    headroom::Headroom,
    work::blocking,
};

/// A region is let go this long after it was last read. To follow it for so long costs about as much as
/// to load it again.
const IDLE: Duration = Duration::from_secs(60);
const SWEEP: Duration = Duration::from_secs(1);

pub struct Mirror {
    source: Arc<dyn Source>,
    /// A region's feed of the present comes before any of its past.
    regions: Mutex<BTreeMap<RegionId, Vec<Entry>>>,
    headroom: Arc<Headroom>,
    retention: Retention,
    threads: OnceLock<Handle>,
    uptake: Uptake,
}

enum Opened {
    Feed(Arc<Feed>),
    /// Ask again once this one has loaded.
    After(Arc<Feed>),
}

impl Opened {
    fn feed(self) -> Option<Arc<Feed>> {
        let Self::Feed(feed) = self else { return None };
        Some(feed)
    }
}

struct Entry {
    feed: Arc<Feed>,
    wanted: Instant,
    /// See [`Mirror::visit`].
    is_visit: bool,
}

impl Entry {
    fn want(&mut self) -> Arc<Feed> {
        self.wanted = Instant::now();
        self.feed.clone()
    }

    fn is_of_the_past(&self) -> bool {
        !self.feed.follows() && !self.is_visit
    }

    fn is_held(&self) -> bool {
        Arc::strong_count(&self.feed) > 1
    }
}

/// How many of a region's feeds are of its past, and about how many entities each has or will have.
fn past_copies(entries: &[Entry]) -> (usize, usize) {
    let past = || entries.iter().filter(|it| it.is_of_the_past()).map(|entry| &entry.feed);
    (past().count(), past().filter_map(|feed| feed.population()).max().unwrap_or(0))
}

impl Mirror {
    pub fn new(source: Arc<dyn Source>) -> Arc<Self> {
        Self::retaining(source, Retention::LIVE)
    }

    pub fn retaining(source: Arc<dyn Source>, retention: Retention) -> Arc<Self> {
        let (regions, headroom, threads, uptake) = Default::default();
        Arc::new(Self { source, regions, headroom, retention, threads, uptake })
    }

    /// Has feeds run there, and not on their first readers' threads. A large mirror always has blocks waiting,
    /// and a feed holds up its thread while its sheet is being read.
    pub fn run_on(&self, threads: Handle) {
        self.threads.get_or_init(|| threads);
    }

    /// How many regions wait for memory that the gateway does not have.
    pub fn starved(&self) -> usize {
        self.headroom.starved()
    }

    pub fn source(&self) -> &Arc<dyn Source> {
        &self.source
    }

    pub fn world(&self) -> &Arc<World> {
        self.source.world()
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

    /// A feed that goes on to the tick `now`, and no further unless the region is followed anyway. All who ask
    /// meanwhile take the same one along, so it needs none of the room for the past.
    fn visit(&self, region: RegionId, now: Tick) -> Arc<Feed> {
        let mut regions = self.regions();
        let entries = regions.entry(region).or_default();
        entries.retain(|entry| entry.feed.failure().is_none());
        let place = entries.iter().position(|entry| !entry.is_of_the_past()).unwrap_or_else(|| {
            entries.push(Entry { is_visit: true, ..self.start(region, now, now) });
            entries.len() - 1
        });
        entries[place].feed.ask_for(now, now);
        entries[place].want()
    }

    /// Whether it can afford to follow those of these regions that it does not follow yet.
    pub fn may_follow(&self, wanted: &[RegionId]) -> bool {
        let regions = self.regions();
        let is_followed = |it| regions.get(it).into_iter().flatten().any(|it| it.feed.follows());
        self.uptake.allows(wanted.iter().filter(|it| !is_followed(it)).count())
    }

    /// A feed that has the region at `tick`, or is likely to get there.
    fn open(&self, region: RegionId, tick: Tick) -> Result<Opened> {
        let mut regions = self.regions();
        let entries = regions.get_mut(&region).into_iter().flatten();
        let near = entries.filter_map(|entry| Some((entry.feed.distance_to(tick)?, entry)));
        let near = near.filter(|(distance, entry)| {
            *distance <= self.retention.stride_ticks
                && self.source.is_unbroken(region, [entry.feed.first(), tick])
        });
        if let Some((_, entry)) = near.min_by_key(|(distance, _)| *distance) {
            return Ok(Opened::Feed(entry.want()));
        }
        let feeds = regions.get(&region).into_iter().flatten().map(|entry| &entry.feed);
        let mut loading = feeds.filter(|feed| feed.tick().is_none() && feed.failure().is_none());
        if let Some(earliest) = loading.nth_back(self.retention.loading - 1) {
            return Ok(Opened::After(earliest.clone()));
        }
        self.make_room(&mut regions, region)?;
        let mut entry = self.start(region, tick, tick);
        let feed = entry.want();
        regions.entry(region).or_default().push(entry);
        Ok(Opened::Feed(feed))
    }

    /// Makes room for one more feed of the region's past, by dropping those that were read longest ago.
    fn make_room(
        &self,
        regions: &mut BTreeMap<RegionId, Vec<Entry>>,
        region: RegionId,
    ) -> Result<()> {
        let Retention { copies, copies_of_a_region, spare_entities, .. } = self.retention;
        let copies = copies.max(self.source.world().regions().len());
        loop {
            let (here, each) = regions.get(&region).map_or((0, 0), |entries| past_copies(entries));
            let (mut all, mut spare) = (0, each);
            for (count, each) in regions.values().map(|entries| past_copies(entries)) {
                (all, spare) = (all + count, spare + count.saturating_sub(1) * each);
            }
            let is_crowded = here >= copies_of_a_region;
            if !is_crowded && all < copies && (here == 0 || spare <= spare_entities) {
                return Ok(());
            }
            let helps = |id: RegionId, entries: &[Entry]| {
                id == region || (!is_crowded && (all >= copies || entries.len() > 1))
            };
            let idle =
                regions.iter().filter(|(id, it)| helps(**id, it)).flat_map(|(id, entries)| {
                    let idle = entries
                        .iter()
                        .zip(0..)
                        .filter(|(it, _)| it.is_of_the_past() && !it.is_held());
                    idle.map(|(entry, place)| (entry.wanted, *id, place))
                });
            let Some((_, oldest, place)) = idle.min() else {
                let problem =
                    format!("{all} regions are being read at past ticks: try again later");
                return Err(Code::Exhausted.because(problem));
            };
            regions.entry(oldest).or_default().remove(place);
        }
    }

    /// Whether the region can be read at this tick without applying a block.
    pub fn has(&self, region: RegionId, tick: Tick) -> bool {
        let has_it = |it: &Entry| it.feed.oldest() <= tick && it.feed.tick() >= Some(tick);
        self.regions().get(&region).is_some_and(|entries| entries.iter().any(has_it))
    }

    /// See [`Pages::bookmark`](pages::Pages::bookmark). `None` unless the region is followed, and has loaded.
    pub fn bookmark(&self, region: RegionId, tick: Option<Tick>) -> Option<Bookmark> {
        let sheet =
            self.regions().get(&region)?.iter().find(|it| it.feed.follows())?.feed.sheet()?;
        Some(sheet.read().pages.bookmark(tick))
    }

    fn start(&self, region: RegionId, first: Tick, goal: Tick) -> Entry {
        let threads = self.threads.get().cloned().unwrap_or_else(Handle::current);
        let feed =
            Feed::start(&threads, self.source.clone(), self.headroom.clone(), region, first, goal);
        Entry { feed: feed.into(), wanted: Instant::now(), is_visit: false }
    }

    /// Waits for a feed that has loaded, and has not passed `tick` for good. It may be behind.
    pub async fn load(&self, region: RegionId, tick: Tick) -> Result<(Arc<Feed>, View)> {
        loop {
            let feed = match self.open(region, tick)? {
                Opened::Feed(feed) => feed,
                Opened::After(other) => {
                    other.reach(Tick(0)).await;
                    continue;
                }
            };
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

    /// The regions whose newest ticks have an entity with this id, but for those that a neighbour has
    /// taken it from. `None` unless the mirror has every region, since colluders may have given the id to
    /// an entity in any. They are only leads, which a snapshot must prove.
    pub fn holders(&self, id: EntityId) -> Option<Vec<RegionId>> {
        let sheets = Vec::from_iter(self.followed().iter().filter_map(|feed| feed.sheet()));
        let holds = |region: &RegionId| {
            let is_taken = |(to, number): (RegionId, u64)| {
                let there = sheets.get(to.index()).map(|it| it.read().ledger.verdicts.clone());
                let crossing = Crossing { source: *region, to, number };
                crossing.owner(there.as_ref(), Behind::default()) == Ownership::Destination
            };
            let releases = sheets[region.index()].read().releases_of(id);
            !releases.into_iter().all(is_taken) || sheets[region.index()].read().keeps(id)
        };
        let has_all = sheets.len() == self.world().regions().len();
        has_all.then(|| self.world().region_ids().filter(holds).collect())
    }

    /// The regions in which any feed has an entity with this id, at whatever tick it is.
    pub fn sightings(&self, id: EntityId) -> Vec<RegionId> {
        let holds = |feed: &Arc<Feed>| {
            feed.sheet().is_some_and(|sheet| {
                let sheet = sheet.read();
                sheet.keeps(id) || !sheet.releases_of(id).is_empty()
            })
        };
        self.feeds(|_| true).into_iter().filter(holds).map(|feed| feed.region()).collect()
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
            entry.wanted.elapsed() > if entry.feed.follows() { IDLE } else { self.retention.idle }
        };
        self.regions().values_mut().flat_map(|entries| entries.extract_if(.., is_idle)).collect()
    }

    fn regions(&self) -> MutexGuard<'_, BTreeMap<RegionId, Vec<Entry>>> {
        self.regions.lock().expect("the mirror has not panicked")
    }
}
