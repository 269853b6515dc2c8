//! Reading each region for as long as commands are bound for it, and dating them by what it has
//! certified. Nothing is signed for a region that has shown no block lately.
//!
//! A region is read for a list's life after its last command, since more are likely to follow. But a *visit*
//! has it read only until that visit has ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_protocol::{
    AgencyId, BLOCK_TICKS_MAX, COMMANDS_LIFETIME_TICKS, Commands, EditionId, Hashed, Header,
    Moment, RegionId, Tick, World,
};

use super::{queue::Dates, window::Window};
use crate::{
    feed::{Feeds, Owner},
    tuning::{
        LOOK_BACK_TICKS, POSTDATE_TICKS_LEAST, POSTDATE_TICKS_MAX, SIGN_OF_LIFE_TICKS,
        SILENCE_TICKS, STALL,
    },
};

/// The time, by the steady clock and by the schedule.
#[derive(Clone, Copy)]
pub(super) struct Present {
    pub steady: Moment,
    pub due: Tick,
}

#[derive(Default)]
struct RegionWatch {
    /// The notices of these ticks have all been taken in, through one feed or another.
    since: Tick,
    played: Tick,
    /// The newest tick that more than f of its replicas have said that they have played.
    vouched: Tick,
    /// When `played` last rose, or the subscription began.
    heard_at: Moment,
    /// Whether it has shown a tick since the subscription began.
    has_shown_life: bool,
    /// Whether it had stalled when its lists were last asked for.
    was_stalled: bool,
    /// No answer at or before this tick is still to come.
    read: Tick,
    /// While the region is subscribed to, the tick at which to stop, once it has no visits.
    until: Option<Tick>,
    visits: usize,
    /// What lists that expired have added to the ticks by which the next may be postdated.
    leeway: u32,
    /// The newest that its blocks have named.
    edition: EditionId,
    /// They end with the subscription, by when all their lists are answered or have expired.
    windows: BTreeMap<AgencyId, Window>,
}

impl RegionWatch {
    fn newest(&self) -> Tick {
        self.played.max(self.vouched)
    }

    fn is_kept(&self) -> bool {
        self.until > Some(self.read)
    }

    fn is_recent(&self, present: Present) -> bool {
        self.played.plus(SIGN_OF_LIFE_TICKS) >= present.due
    }

    fn is_stalled(&self, present: Present) -> bool {
        self.until.is_some() && !self.is_recent(present) && present.steady >= self.heard_at + STALL
    }

    fn is_current(&self, present: Present) -> bool {
        self.is_recent(present)
            || (self.until.is_some() && self.has_shown_life && !self.is_stalled(present))
    }
}

pub(super) struct RegionWatches {
    all: Vec<RegionWatch>,
    /// Those that are subscribed to. A send looks at no others, so it costs no more in a large world.
    open: BTreeSet<RegionId>,
}

impl RegionWatches {
    pub fn new(world: &World) -> Self {
        let at_genesis = |_| RegionWatch { played: world.first_tick(), ..RegionWatch::default() };
        Self { all: world.region_ids().map(at_genesis).collect(), open: BTreeSet::new() }
    }

    pub fn read(&self, region: RegionId) -> Tick {
        self.all[region.index()].read
    }

    /// The region's newest certified tick, as far as we know.
    pub fn played(&self, region: RegionId) -> Tick {
        self.all[region.index()].played
    }

    pub fn is_stalled(&self, region: RegionId, present: Present) -> bool {
        self.all[region.index()].is_stalled(present)
    }

    /// For how long a region that has stalled has shown no block.
    pub fn stalled_for(&self, region: RegionId, present: Present) -> Option<Duration> {
        self.is_stalled(region, present).then(|| present.steady - self.all[region.index()].heard_at)
    }

    /// Whether every notice of the region after this tick has been taken in, as far as it has played.
    pub fn has_followed(&self, region: RegionId, tick: Tick) -> bool {
        self.all[region.index()].since <= tick.next()
    }

    /// The same, and it has not stalled. One that has may have played more than it will show.
    pub fn will_show(&self, region: RegionId, tick: Tick) -> bool {
        self.has_followed(region, tick) && !self.all[region.index()].was_stalled
    }

    pub fn is_current(&self, region: RegionId, present: Present) -> bool {
        self.all[region.index()].is_current(present)
    }

    /// The dates of a list that is meant for tick `aim`, and to be valid until `last`, unless the region
    /// shows no sign of life. `reached` gives a tick that an honest replica has precommitted. Without it the
    /// lists of a client that reads five seconds late would all have expired before they left.
    pub fn dates(
        &self,
        region: RegionId,
        (aim, last): (Tick, Tick),
        present: Present,
        reached: impl FnOnce() -> Tick,
    ) -> Option<Dates> {
        let watch = &self.all[region.index()];
        let (played, leeway) = (watch.newest(), watch.leeway);
        let is_late = played.plus(BLOCK_TICKS_MAX) < aim;
        let certified = if is_late { played.max(reached().minus(BLOCK_TICKS_MAX)) } else { played };
        let list = aim.clamp(played.next(), certified.plus(POSTDATE_TICKS_LEAST + leeway));
        let last = last.max(list.plus(SILENCE_TICKS));
        // An answer before the first tick that is read would be missed.
        (watch.is_current(present) && played >= watch.read).then_some(Dates { played, list, last })
    }

    /// Subscribes to the region for another list's life. See [`Self::open`] for `after`.
    pub fn keep(&mut self, region: RegionId, after: Tick, present: Present, feeds: &mut Feeds) {
        self.open(region, after, present, feeds);
        let watch = &mut self.all[region.index()];
        if !watch.is_kept() {
            feeds.hurry(region, true);
        }
        let newest = watch.read.max(watch.played);
        watch.until = watch.until.max(Some(newest.plus(COMMANDS_LIFETIME_TICKS)));
    }

    /// Whether the region is being read for more than visits.
    pub fn is_kept(&self, region: RegionId) -> bool {
        self.all[region.index()].is_kept()
    }

    pub fn count_kept(&self) -> usize {
        self.open.iter().filter(|region| self.is_kept(**region)).count()
    }

    pub fn stalled(&self, present: Present) -> impl Iterator<Item = RegionId> {
        self.open.iter().copied().filter(move |region| self.is_stalled(*region, present))
    }

    pub fn begin_visit(&mut self, region: RegionId) {
        self.all[region.index()].visits += 1;
    }

    /// Call it only once the visit has no copy outstanding.
    pub fn end_visit(&mut self, region: RegionId, feeds: &mut Feeds) {
        self.all[region.index()].visits -= 1;
        self.stop_if_done(region, feeds);
    }

    fn stop_if_done(&mut self, region: RegionId, feeds: &mut Feeds) {
        let watch = &mut self.all[region.index()];
        if watch.visits == 0 && watch.until.take_if(|until| *until <= watch.read).is_some() {
            feeds.remove(region, Owner::Commands);
            self.open.remove(&region);
            (watch.leeway, watch.windows, watch.was_stalled) = Default::default();
        }
    }

    /// Subscribes to the region for as long as it has visits. If it is not being read, that starts after
    /// tick `after`, if that is recent.
    pub fn open(&mut self, region: RegionId, after: Tick, present: Present, feeds: &mut Feeds) {
        let watch = &mut self.all[region.index()];
        // The clock has been set back since the subscription began, and no list has been sent.
        if watch.read > watch.newest().max(present.due) && watch.until.take().is_some() {
            feeds.remove(region, Owner::Commands);
        }
        if watch.until.is_none() {
            let lately = present.due.minus(SIGN_OF_LIFE_TICKS / 2);
            let after =
                Some(after).filter(|it| it.plus(LOOK_BACK_TICKS) >= lately).unwrap_or(lately);
            let first = if watch.is_recent(present) { Tick(0) } else { after.min(lately) };
            (watch.read, watch.heard_at) = (watch.played.max(first), present.steady);
            watch.has_shown_life = false;
            watch.until = Some(watch.read);
            self.open.insert(region);
            feeds.add(region, Owner::Commands, Some(watch.read.next()));
            feeds.hurry(region, false);
        }
    }

    /// Keeps the subscription until no block can hold this list.
    pub fn cover(&mut self, list: &Commands) {
        let until = self.all[list.region.index()].until.as_mut().expect("its region is being read");
        *until = list.last_tick().next().max(*until);
    }

    pub fn window(&self, region: RegionId, agency: AgencyId) -> Option<&Window> {
        self.all[region.index()].windows.get(&agency)
    }

    pub fn window_mut(&mut self, region: RegionId, agency: AgencyId) -> Option<&mut Window> {
        self.all[region.index()].windows.get_mut(&agency)
    }

    /// The window, fitted to the least of the quotas that the region may go by.
    pub fn open_window(
        &mut self,
        world: &World,
        region: RegionId,
        agency: AgencyId,
    ) -> &mut Window {
        let RegionWatch { windows, edition, .. } = &mut self.all[region.index()];
        let editions = (edition.0..).map_while(|id| world.edition_named(EditionId(id)));
        let window = windows.entry(agency).or_insert_with(|| Window::new(world));
        window.fit(editions.filter_map(|it| Some(&it.agencies().get(agency.index())?.quotas)));
        window
    }

    /// Visits every window, with the tick to which its region has been read.
    pub fn each_window(&mut self, mut visit: impl FnMut(Tick, &mut Window)) {
        for region in &self.open {
            let RegionWatch { read, windows, .. } = &mut self.all[region.index()];
            windows.values_mut().for_each(|window| visit(*read, window));
        }
    }

    /// The lists that wait for the regions which have stalled since the last call.
    pub fn lists_newly_stalled(&mut self, present: Present) -> Vec<Hashed<Commands>> {
        let mut lists = Vec::new();
        for region in &self.open {
            let watch = &mut self.all[region.index()];
            let is_stalled = watch.is_stalled(present);
            if !std::mem::replace(&mut watch.was_stalled, is_stalled) && is_stalled {
                lists.extend(watch.windows.values().flat_map(Window::lists).cloned());
            }
        }
        lists
    }

    /// Notes the tick of a sighting, which saves a first command the wait for a block.
    pub fn on_sighting(&mut self, region: RegionId, tick: Tick) {
        let watch = &mut self.all[region.index()];
        watch.vouched = watch.vouched.max(tick);
        watch.has_shown_life |= tick >= watch.read;
    }

    pub fn on_block(&mut self, now: Moment, header: &Header, is_own: bool) {
        let watch = &mut self.all[header.region.index()];
        watch.edition = watch.edition.max(header.terms());
        if header.first_tick > watch.played.next() {
            watch.since = header.first_tick;
        }
        if header.last_tick > watch.played {
            (watch.played, watch.heard_at) = (header.last_tick, now);
        }
        if is_own {
            (watch.read, watch.has_shown_life) = (header.last_tick, true);
        }
    }

    /// Call it once a block's answers have been taken. See [`Window::take_spent`].
    pub fn after_block(
        &mut self,
        region: RegionId,
        feeds: &mut Feeds,
        mut on_spent: impl FnMut(&Commands) -> usize,
    ) {
        let RegionWatch { read, windows, leeway, .. } = &mut self.all[region.index()];
        for window in windows.values_mut() {
            // It may have been too old when it got there, as when a fast world is far away.
            if window.take_spent(*read, &mut on_spent) {
                *leeway = (*leeway + POSTDATE_TICKS_LEAST).min(POSTDATE_TICKS_MAX);
            }
        }
        self.stop_if_done(region, feeds);
    }

    /// Reads on from the oldest tick that the region's servers still have.
    pub fn on_trimmed(&mut self, region: RegionId, oldest: Tick, feeds: &mut Feeds) {
        let watch = &mut self.all[region.index()];
        watch.read = watch.read.max(oldest.minus(1));
        if watch.read > watch.played {
            (watch.since, watch.played) = (oldest, watch.read);
        }
        feeds.add(region, Owner::Commands, Some(watch.read.next()));
    }
}
