//! A watch of more regions than the mirror could follow, for entities that the regions' indexes list.
//!
//! A few times a second it takes a picture of the [poller's](super::poller) lists, and tells its reader how that differs
//! from the last. It follows only a region in which one of those is crowded, or whose verdict is in doubt. Servers keep no
//! old lists, so it leaves out the ticks in between.

use std::collections::BTreeSet;

use baton_client::{Present, RegionLists};
use baton_protocol::{RegionId, Tick};
use tokio::sync::watch;

use super::{
    REGIONS_MAX, Watch, beat::Timekeeper, poller::SharedPoller, run::End, updates::Updates,
    vigil::Vigil, wide_table::WideTable,
};
use crate::{
    error::Code,
    mirror::{PATIENCE, Patience, Picture},
    work::heavy,
    world_clock::Beat,
};

/// Each asking costs about 250 bytes a region, even if nothing has changed. All watches look at its multiples, so that
/// they share those.
const EVERY_TICKS_MIN: u32 = 4;
/// While the clock stands, so many regions that prove nothing are read whole. One that was restored from a
/// checkpoint of its last block has no index until its next.
const UNPROVEN_REGIONS_MAX: usize = 64;

pub struct WideRun<'a> {
    watch: &'a mut Watch,
    time: &'a Timekeeper,
    updates: &'a Updates,
    beats: watch::Receiver<Beat>,
    vigil: Vigil,
    /// The filter's, and their neighbours, whose lists mostly say who owns what is crossing into them.
    regions: BTreeSet<RegionId>,
    poller: SharedPoller,
    /// The tick of the last look, and when it was due by the schedule of that moment.
    last: (Tick, i64),
}

impl<'a> WideRun<'a> {
    pub fn new(
        watch: &'a mut Watch,
        (time, updates): (&'a Timekeeper, &'a Updates),
        now: Present,
    ) -> Self {
        let beats = time.subscribe();
        let last = (now.tick, beats.borrow().schedule.due_us(now.tick));
        let (poller, vigil) =
            (watch.all.pollers.of(watch.filter.classes()), Vigil::new(now.unheard));
        let (world, own) = (watch.all.mirror.world(), &watch.filter.regions);
        let regions = own.iter().flat_map(|it| world.neighbours(*it)).chain(own).copied().collect();
        Self { watch, time, updates, beats, vigil, regions, poller, last }
    }

    pub async fn follow(mut self) -> Result<(), End> {
        let tick_hz = self.watch.all.mirror.world().tick_hz();
        let mut table = WideTable::new(self.watch.filter.clone(), tick_hz);
        let (mut tick, mut told, mut share) = (self.last.0, None, self.watch.all.budget.share());
        loop {
            let picture = self.picture(tick).await?;
            tick = picture.tick();
            let stale = picture.stale(&self.watch.filter);
            if told.as_ref().is_none_or(|(at, was)| (*at, was) != (tick, &stale)) {
                let news;
                (news, table) = heavy(move || (table.news(&picture), table)).await;
                news.charge(&mut share, table.bytes()).map_err(End::Refused)?;
                self.updates.tell(news, &stale, told.is_none()).await?;
                share.settle();
            }
            let is_stale = !told.insert((tick, stale)).1.is_empty();
            tick = self.await_next(is_stale).await?;
        }
    }

    /// Of that tick, or of a later one.
    async fn picture(&mut self, tick: Tick) -> Result<Picture, End> {
        let (Watch { all, filter, .. }, mut poller) = (&*self.watch, self.poller.lock().await);
        let beat = self.beats.borrow().clone();
        let (tick, lists) =
            poller.lists(&**all.mirror.source(), &self.regions, (tick, &beat)).await;
        drop(poller);
        let RegionLists { classes, regions } = &lists;
        let is_crowded =
            |it: &RegionId| regions.get(it).is_some_and(|it| it.lists.is_crowded_for(classes));
        let mut whole = Vec::from_iter(filter.regions.iter().copied().filter(is_crowded));
        if whole.len() > REGIONS_MAX {
            return Err(End::Refused(Code::Exhausted.because(format!(
                "{} regions have too many of these to list, and the most is {REGIONS_MAX}: \
                 give fewer kinds or agencies, or a smaller area",
                whole.len()
            ))));
        }
        let unproven = filter.regions.iter().filter(|it| !regions.contains_key(it));
        if !beat.time.phase.is_running() && unproven.clone().count() <= UNPROVEN_REGIONS_MAX {
            whole.extend(unproven);
        }
        let now = Present { tick, unheard: self.vigil.unheard.clone() };
        let patience = Patience { schedule: &beat.schedule, load_time: PATIENCE };
        let picture = Picture::latest(&all.mirror, &whole, &now, patience).await;
        let picture = picture.listing(&all.mirror, lists).await;
        self.last = (tick, beat.schedule.due_us(tick));
        Ok(picture.judged(&all.mirror, filter, patience).await)
    }

    /// The tick of the next look. While the clock stands, that is the same again if there is cause to look.
    async fn await_next(&mut self, is_stale: bool) -> Result<Tick, End> {
        let (Watch { filter, every_ticks, .. }, (last, _)) = (&*self.watch, self.last);
        let mut has_waited = false;
        loop {
            let beat @ Beat { time, .. } = self.beats.borrow_and_update().clone();
            let has_news = self.vigil.keep(&self.time.roll_call, &filter.regions, time);
            if beat.has_stopped_short_of(self.last) {
                return Err(End::Broken);
            } else if time.phase.is_running() {
                // The tick that has just fallen due is yet to be committed.
                let next = Tick(time.tick.minus(1).0 / EVERY_TICKS_MIN * EVERY_TICKS_MIN);
                if next >= last.plus(EVERY_TICKS_MIN.max(*every_ticks)) {
                    return Ok(next);
                }
            } else if time.tick > last || has_news || (is_stale && has_waited) {
                return Ok(time.tick.max(last));
            }
            self.beats.changed().await.expect("the watch itself keeps the sender");
            has_waited = true;
        }
    }
}
