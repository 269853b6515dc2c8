//! Subscribing to each region for as long as a copy of a command could turn up in it.

use std::collections::BTreeMap;

use baton_protocol::*;

use super::window::Window;
use crate::{
    feed::{Feeds, Owner},
    tuning::{OUT_OF_SIGHT_TICKS, PROBE_TICKS, SIGN_OF_LIFE_TICKS},
};

#[derive(Default)]
struct RegionWatch {
    /// No answer at or before this tick is still to come.
    seen: Tick,
    /// The newest tick that the region is known to have played. `seen` may only go by the clock.
    played: Tick,
    /// It was ahead of the clock and has not been read since, so nothing says how far it is by now.
    /// It may as well have stalled, so its next block is awaited only until this tick is due.
    out_of_sight_until: Option<Tick>,
    /// While the region is subscribed to, the tick at which to stop.
    until: Option<Tick>,
    reminders: Vec<(Tick, CommandId)>,
    /// They end with the subscription, by when all their lists are answered or have expired.
    windows: BTreeMap<AgencyId, Window>,
}

#[derive(Default)]
pub(super) struct RegionWatches(BTreeMap<RegionId, RegionWatch>);

impl RegionWatches {
    pub fn seen(&self, region: RegionId) -> Tick {
        self.0.get(&region).map_or(Tick(0), |watch| watch.seen)
    }

    pub fn played(&self, region: RegionId) -> Tick {
        self.0.get(&region).map_or(Tick(0), |watch| watch.played)
    }

    /// Whether the region has been read about as far as this tick. If not, it may have halted.
    pub fn keeps_up(&self, region: RegionId, present: Tick) -> bool {
        self.seen(region).plus(PROBE_TICKS) >= present
    }

    pub fn is_out_of_sight(&self, region: RegionId) -> bool {
        self.0.get(&region).is_some_and(|watch| watch.out_of_sight_until.is_some())
    }

    /// Notes if a region that is not subscribed to is ahead of the clock, by its own blocks or by the
    /// tick at which an entity was `sighted` there.
    pub fn note_lead(&mut self, region: RegionId, sighted: Tick, due: Tick) {
        let watch = self.0.entry(region).or_default();
        watch.out_of_sight_until.take_if(|until| *until < due);
        if watch.until.is_none() && sighted.max(watch.played) > due.plus(SIGN_OF_LIFE_TICKS) {
            watch.out_of_sight_until = Some(due.plus(OUT_OF_SIGHT_TICKS));
        }
    }

    /// [`RegionWatches::seen`], if the region is subscribed to.
    pub fn seen_if_watched(&self, region: RegionId) -> Option<Tick> {
        self.0.get(&region).and_then(|watch| watch.until.and(Some(watch.seen)))
    }

    pub fn window(&self, region: RegionId, agency: AgencyId) -> Option<&Window> {
        self.0.get(&region)?.windows.get(&agency)
    }

    pub fn window_mut(&mut self, region: RegionId, agency: AgencyId) -> Option<&mut Window> {
        self.0.get_mut(&region)?.windows.get_mut(&agency)
    }

    pub fn open_window(
        &mut self,
        world: &World,
        region: RegionId,
        agency: AgencyId,
    ) -> &mut Window {
        let windows = &mut self.0.entry(region).or_default().windows;
        windows.entry(agency).or_insert_with(|| Window::new(world, agency))
    }

    /// Every window, with the newest tick of its region.
    pub fn windows(&mut self) -> impl Iterator<Item = (Tick, &mut Window)> {
        self.0.values_mut().flat_map(|RegionWatch { seen, windows, .. }| {
            windows.values_mut().map(|window| (*seen, window))
        })
    }

    /// The tick to aim commands at: the clock's choice, or the region's next tick if that is later.
    pub fn aim(&self, region: RegionId, by_clock: Tick) -> Tick {
        by_clock.max(self.seen(region).next())
    }

    /// Subscribes to the region through the lifetime of commands that are aimed at `aim`.
    pub fn cover(&mut self, region: RegionId, aim: Tick, feeds: &mut Feeds) {
        let watch = self.0.entry(region).or_default();
        if watch.until.is_none() {
            watch.seen = watch.seen.max(aim.minus(1));
            feeds.add(region, Owner::Commands, Some(watch.seen.next()));
        }
        watch.until = watch.until.max(Some(aim.plus(COMMANDS_LIFETIME_TICKS)));
    }

    /// Has [`RegionWatches::on_block`] name a command once the region has been read to `tick`.
    pub fn remind(&mut self, region: RegionId, tick: Tick, id: CommandId) {
        self.0.entry(region).or_default().reminders.push((tick, id));
    }

    pub fn on_block(&mut self, header: &Header) -> Vec<CommandId> {
        let watch = self.0.entry(header.region).or_default();
        (watch.seen, watch.played) = (header.last_tick, header.last_tick);
        watch.out_of_sight_until = None;
        let due = watch.reminders.extract_if(.., |(tick, _)| *tick <= header.last_tick);
        due.map(|(_, id)| id).collect()
    }

    /// Call it once a block's answers have been taken. See [`Window::take_spent`].
    pub fn after_block(
        &mut self,
        region: RegionId,
        feeds: &mut Feeds,
        mut on_spent: impl FnMut(&Commands) -> usize,
    ) {
        let RegionWatch { seen, until, windows, .. } = self.0.entry(region).or_default();
        windows.values_mut().for_each(|window| window.take_spent(*seen, &mut on_spent));
        if until.take_if(|until| until <= seen).is_some() {
            feeds.remove(region, Owner::Commands);
            windows.clear();
        }
    }

    /// The last tick at which a list that has been sent could still be in a block.
    pub fn last_tick(&self) -> Tick {
        self.0.values().filter_map(|watch| watch.until).max().unwrap_or_default()
    }

    /// Forgets all that went by the clock. A region that has run ahead of the new one takes no list for
    /// a tick that it has played, and may no longer have that tick's block to show so.
    pub fn clear(&mut self, feeds: &mut Feeds) {
        for (region, watch) in &mut self.0 {
            if watch.until.is_some() {
                feeds.remove(*region, Owner::Commands);
            }
            *watch =
                RegionWatch { seen: watch.played, played: watch.played, ..RegionWatch::default() };
        }
    }

    pub fn on_trimmed(&mut self, region: RegionId, oldest: Tick) {
        let watch = self.0.entry(region).or_default();
        let (seen, played) = (watch.seen.max(oldest.minus(1)), watch.played.max(oldest.minus(1)));
        *watch = RegionWatch { seen, played, ..RegionWatch::default() };
    }
}
