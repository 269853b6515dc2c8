//! One watch, from one snapshot on: it takes a picture for each tick, and tells its reader what has changed.
//!
//! Nothing queues up for a slow reader. The sheets' pages are its buffer, and after them the servers' history.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc, time::Duration};

use baton_client::Present;
use baton_protocol::{RegionId, Tick};
use futures_util::future::{join_all, try_join_all};
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

use super::{
    Watch,
    beat::Timekeeper,
    pace::Pace,
    table::Table,
    updates::{News, Updates},
    vigil::Vigil,
};
use crate::{
    budget::Share,
    error::Error,
    mirror::{Feed, Picture, View},
    work::heavy,
    world_clock::Beat,
};

/// A watch that merges many ticks reads their changes this many at a time, before they are forgotten.
pub const STRIDE_TICKS: u32 = 10;
/// If a watch is resumed from no further back, a region that the mirror lacks is loaded as of that tick and
/// followed from there. So after a restart, one load serves all who come back.
const RECENT_TICKS: u32 = 400;
/// A table with more entities is brought up to date on a thread apart.
const LIGHT_ENTITIES_MAX: usize = 20_000;
/// How long a running watch waits for a judge to load, before it goes on and calls that stale.
const JUDGE_LOAD: Duration = Duration::from_secs(2);
/// A judge is followed for so long after something last crossed into it.
const JUDGE_TICKS: u32 = 1_200;

/// Why a run has ended.
pub enum End {
    ReaderLeft,
    /// It cannot go on without a new snapshot.
    Broken,
    Refused(Error),
}

pub struct Run<'a> {
    watch: &'a mut Watch,
    time: &'a Timekeeper,
    updates: &'a Updates,
    beats: watch::Receiver<Beat>,
    /// For each region, the feed that follows the present.
    present: Vec<Arc<Feed>>,
    /// For each region, the feed that is read: the same, unless that has forgotten our tick.
    feeds: Vec<Arc<Feed>>,
    /// The regions among those that are read for their verdicts alone, and when each was last wanted.
    judges: BTreeMap<RegionId, Tick>,
    /// It is away while a thread works on it.
    table: Option<(Table, Share)>,
    pace: Pace,
    vigil: Vigil,
    first: Tick,
    /// The tick of the last picture, and when it was due by the schedule of that moment.
    last: (Tick, i64),
}

impl<'a> Run<'a> {
    pub fn new(
        watch: &'a mut Watch,
        (time, updates): (&'a Timekeeper, &'a Updates),
        now: Present,
        resume: Option<Tick>,
    ) -> Self {
        let (all, filter, first) = (&watch.all, &watch.filter, resume.unwrap_or(now.tick));
        let from = start_for(first, now.tick);
        let present = Vec::from_iter(filter.regions.iter().map(|it| all.mirror.follow(*it, from)));
        let beats = time.subscribe();
        let due_us = beats.borrow().schedule.due_us(first);
        Self {
            beats,
            feeds: present.clone(),
            present,
            judges: BTreeMap::new(),
            table: Some((Table::new(all.mirror.world(), filter.clone()), watch.share())),
            pace: Pace::default(),
            vigil: Vigil::new(now.unheard),
            first,
            last: (first, due_us),
            watch,
            time,
            updates,
        }
    }

    pub async fn follow(mut self, is_resumed: bool) -> Result<(), End> {
        let held = self.await_first().await?;
        let picture = self.picture(self.first).await?;
        drop(held);
        let (mut stale, mut told) = (picture.stale(&self.watch.filter), self.first);
        let news = self.news(picture).await?;
        self.watch.room.take();
        match is_resumed {
            false => self.updates.tell(news, &stale, true).await?,
            // The reader already has the table as of that tick.
            true if stale.is_empty() => drop(news),
            true => return Err(End::Broken),
        }
        let (table, share) = self.table();
        share.settle_at(table.bytes());
        loop {
            let next = self.await_next(told, !stale.is_empty()).await?;
            let (ControlFlow::Continue(tick) | ControlFlow::Break(tick)) = next;
            let picture = self.picture(tick).await?;
            let now_stale = picture.stale(&self.watch.filter);
            if next.is_continue() || (tick == told && now_stale == stale) {
                self.on_table(picture, |_, _| ()).await?;
                continue;
            }
            (stale, told) = (now_stale, tick);
            let news = self.news(picture).await?;
            self.updates.tell(news, &stale, false).await?;
            self.table().1.settle();
        }
    }

    /// Waits for the regions to load or catch up. Their views keep the first tick from being forgotten
    /// meanwhile. A region that takes too long joins when it can.
    async fn await_first(&mut self) -> Result<Vec<Option<View>>, End> {
        let (first, deadline) = (self.first, Instant::now() + self.watch.all.timeout);
        loop {
            self.choose_feeds().await?;
            let views = join_all(self.feeds.iter().map(|feed| async move {
                _ = timeout_at(deadline, feed.catch_up(first)).await;
                feed.view(first)
            }));
            let views = views.await;
            if Instant::now() >= deadline || self.feeds.iter().all(|it| it.failure().is_none()) {
                return Ok(views);
            }
        }
    }

    /// Waits for the tick of the next picture, and breaks if the reader is to be told of it. A pause cuts an
    /// update short, so that the reader has the world as it stands. During one, this gives the same tick
    /// again if there is cause to look.
    async fn await_next(
        &mut self,
        told: Tick,
        is_stale: bool,
    ) -> Result<ControlFlow<Tick, Tick>, End> {
        let (Watch { filter, every_ticks, .. }, (last, _)) = (&*self.watch, self.last);
        let (update, stride) = (told.plus(*every_ticks), last.plus(STRIDE_TICKS));
        let towards = |tick: Tick| match tick <= stride {
            true => ControlFlow::Break(tick),
            false => ControlFlow::Continue(stride),
        };
        let mut has_waited = false;
        loop {
            let beat = self.beats.borrow_and_update().clone();
            let has_news = self.vigil.keep(&self.time.roll_call, &filter.regions, beat.time);
            if beat.has_stopped_short_of(self.last) {
                return Err(End::Broken);
            } else if beat.is_due(update.min(stride)) {
                return Ok(towards(update));
            }
            // "Now" is the pause's tick, or a later one if a region has run past that.
            let stands = !beat.time.phase.is_running();
            let now = if stands { beat.time.tick.max(last) } else { last };
            if (stands && (now > told || (is_stale && has_waited))) || (has_news && now == told) {
                return Ok(towards(now));
            }
            self.beats.changed().await.expect("the watch itself keeps the sender");
            has_waited = true;
        }
    }

    /// The filter's regions, and those that say who owns what is crossing out of them.
    async fn picture(&mut self, tick: Tick) -> Result<Picture, End> {
        let picture = self.read(tick).await?;
        let (Watch { all, filter, .. }, known) = (&*self.watch, self.present.len());
        for judge in picture.judges(filter) {
            if self.judges.insert(judge, tick).is_none() {
                let now = self.beats.borrow().time.tick;
                self.present.push(all.mirror.follow(judge, start_for(tick, now)));
            }
        }
        let new = &self.present[known..];
        self.feeds.extend_from_slice(new);
        let load_time = match tick == self.first {
            true => {
                let roll_call = |judges: &[RegionId]| self.time.clock.present(judges, all.timeout);
                let judges = new.iter().map(|feed| feed.region()).collect();
                all.mirror.load_time_of(judges, all.timeout, roll_call).await
            }
            false => JUDGE_LOAD,
        };
        join_all(new.iter().map(|it| timeout_at(it.began() + load_time, it.catch_up(tick)))).await;
        let is_whole = new.is_empty();
        for (judge, _) in self.judges.extract_if(.., |_, at| tick.since(*at) > JUDGE_TICKS) {
            self.present.retain(|feed| feed.region() != judge);
            self.feeds.retain(|feed| feed.region() != judge);
        }
        // The first picture has kept the other regions from forgetting the tick meanwhile.
        if is_whole { Ok(picture) } else { self.read(tick).await }
    }

    async fn read(&mut self, tick: Tick) -> Result<Picture, End> {
        let schedule = self.beats.borrow().schedule.clone();
        loop {
            self.choose_feeds().await?;
            self.pace.wait(&self.feeds, &schedule, tick).await;
            let loaded = self.feeds.iter().filter(|feed| feed.tick().is_some());
            // A sheet may have forgotten the tick while we waited for another.
            if let Some(views) = loaded.map(|feed| feed.view(tick)).collect::<Option<Vec<_>>>() {
                if tick != self.last.0 {
                    self.last = (tick, schedule.due_us(tick));
                }
                return Ok(Picture::new(tick, self.first, views).with_unheard(&self.vigil.unheard));
            }
        }
    }

    /// Gives each region a feed that still has the last tick: that of the present, if it will do.
    async fn choose_feeds(&mut self) -> Result<(), End> {
        let (all, last) = (&self.watch.all, self.last.0);
        let ((table, _), mut lost) = (self.table.as_ref().expect("the table is back"), Vec::new());
        for (feed, present) in self.feeds.iter_mut().zip(&mut self.present) {
            let (region, is_read) = (feed.region(), table.has_read(feed.region()));
            if is_read && feed.failure().is_some() {
                return Err(End::Broken);
            } else if present.failure().is_some() {
                *present = all.mirror.follow(region, self.beats.borrow().time.tick);
            }
            let will_do = |it: &Feed| {
                it.oldest() <= last && (it.tick() >= Some(last) || feed.failure().is_some())
            };
            if !Arc::ptr_eq(feed, present) && will_do(present) {
                *feed = present.clone();
            } else if feed.oldest() > last || feed.failure().is_some() {
                lost.push(async move {
                    all.mirror.load(region, last).await.map(|(loaded, _)| *feed = loaded)
                });
            }
        }
        if !lost.is_empty() && !matches!(timeout(all.timeout, try_join_all(lost)).await, Ok(Ok(_)))
        {
            return Err(End::Broken);
        }
        Ok(())
    }

    async fn news(&mut self, picture: Picture) -> Result<News, End> {
        let news = self.on_table(picture, Table::news).await?;
        let (table, share) = self.table();
        news.charge(share, table.bytes()).map_err(End::Refused)?;
        Ok(news)
    }

    fn table(&mut self) -> &mut (Table, Share) {
        self.table.as_mut().expect("the table is back")
    }

    /// Has the table note the picture, and then do the work.
    async fn on_table<T: Send + 'static>(
        &mut self,
        picture: Picture,
        work: impl FnOnce(&mut Table, &Picture) -> T + Send + 'static,
    ) -> Result<T, End> {
        let (mut table, mut share) = self.table.take().expect("the table is back");
        let is_joined = picture.views(&self.watch.filter).any(|it| !table.has_read(it.region()));
        let is_heavy = is_joined || table.len() > LIGHT_ENTITIES_MAX;
        let work = move || {
            table.note_within(&picture, &mut share)?;
            Ok((work(&mut table, &picture), (table, share)))
        };
        let (result, table) =
            if is_heavy { heavy(work).await } else { work() }.map_err(End::Refused)?;
        self.table = Some(table);
        Ok(result)
    }
}

/// The tick as of which a region is loaded that the mirror lacks, for a reader of this one.
fn start_for(tick: Tick, now: Tick) -> Tick {
    if now.since(tick) <= RECENT_TICKS { tick.min(now) } else { now }
}
