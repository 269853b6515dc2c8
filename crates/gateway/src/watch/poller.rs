//! The regions' lists, which are kept up to date once for all the wide watches of the same classes.
//!
//! Whichever watch first needs a tick asks for everybody's regions, and the others wait for that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use baton_client::RegionLists;
use baton_protocol::{ClassChoice, RegionId, Tick};
use futures_util::{FutureExt, future::BoxFuture};
use tokio::time::Instant;

use crate::{
    mirror::{PATIENCE, Source},
    world_clock::Beat,
};

/// A region is asked for so long after a watch last wanted it.
const IDLE: Duration = Duration::from_secs(15);

pub type SharedPoller = Arc<tokio::sync::Mutex<Poller>>;

/// Each lasts as long as a watch holds it.
#[derive(Default)]
pub struct Pollers(Mutex<Vec<(ClassChoice, Weak<tokio::sync::Mutex<Poller>>)>>);

impl Pollers {
    pub fn of(&self, classes: ClassChoice) -> SharedPoller {
        let mut all = self.0.lock().expect("no watch has panicked");
        all.retain(|(_, poller)| poller.strong_count() > 0);
        let known = all.iter().filter(|(it, _)| *it == classes).find_map(|(_, it)| it.upgrade());
        known.unwrap_or_else(|| {
            let poller = Arc::new(Poller::new(classes.clone()).into());
            all.push((classes, Arc::downgrade(&poller)));
            poller
        })
    }
}

pub struct Poller {
    lists: RegionLists,
    /// When each region was last wanted.
    wanted: BTreeMap<RegionId, Instant>,
    /// The regions that have kept the others waiting. None is waited for again until it has answered in time.
    late: BTreeSet<RegionId>,
    /// The tick for which those have been asked, and their answers.
    asking_late: Option<(Tick, BoxFuture<'static, RegionLists>)>,
    /// The last tick that was asked for, and when it was due by the schedule of that moment.
    last: (Tick, i64),
}

impl Poller {
    fn new(classes: ClassChoice) -> Self {
        let (wanted, late, asking_late) = Default::default();
        let (lists, last) = (RegionLists::none_of(classes), (Tick(0), i64::MAX));
        Self { lists, wanted, late, asking_late, last }
    }

    /// That tick, or a later one if another watch has got further, and the lists as far as their regions keep up.
    pub async fn lists(
        &mut self,
        source: &dyn Source,
        regions: &BTreeSet<RegionId>,
        (tick, now): (Tick, &Beat),
    ) -> (Tick, RegionLists) {
        if now.has_stopped_short_of(self.last) {
            *self = Self::new(self.lists.classes.clone());
        }
        let tick = tick.max(self.last.0);
        self.last = (tick, now.schedule.due_us(tick));
        // A new gateway has yet to reach its servers.
        let patience = if self.wanted.is_empty() { 3 * PATIENCE } else { PATIENCE };
        self.want(regions);
        self.ask_late(source, tick);
        let is_behind = |lists: &RegionLists, region: &RegionId| {
            lists.regions.get(region).is_none_or(|it| it.tick < tick)
        };
        let prompt = self.wanted.keys().copied().filter(|it| !self.late.contains(it));
        let prompt = Vec::from_iter(prompt.filter(|it| is_behind(&self.lists, it)));
        if !prompt.is_empty() {
            self.lists = source.lists(&prompt, tick, self.lists.clone(), patience).await;
            self.late.extend(prompt.into_iter().filter(|it| is_behind(&self.lists, it)));
        }
        let mut lists = self.lists.clone();
        lists.regions.retain(|region, _| regions.contains(region));
        (tick, lists)
    }

    fn want(&mut self, regions: &BTreeSet<RegionId>) {
        let now = Instant::now();
        self.wanted.extend(regions.iter().map(|region| (*region, now)));
        self.wanted.retain(|_, wanted| now - *wanted < IDLE);
        self.late.retain(|region| self.wanted.contains_key(region));
        self.lists.regions.retain(|region, _| self.wanted.contains_key(region));
    }

    /// Takes in what the late regions have said, and asks them again. It never waits.
    fn ask_late(&mut self, source: &dyn Source, tick: Tick) {
        if let Some((asked, answer)) = &mut self.asking_late
            && let Some(RegionLists { mut regions, .. }) = answer.now_or_never()
        {
            regions.retain(|region, _| self.late.contains(region));
            self.late.retain(|region| regions.get(region).is_none_or(|it| it.tick < *asked));
            self.lists.regions.extend(regions);
            self.asking_late = None;
        }
        if self.asking_late.is_none() && !self.late.is_empty() {
            let (late, mut known) = (Vec::from_iter(self.late.iter().copied()), self.lists.clone());
            known.regions.retain(|region, _| self.late.contains(region));
            self.asking_late = Some((tick, source.lists(&late, tick, known, PATIENCE)));
        }
    }
}
