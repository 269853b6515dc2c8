//! Following each region for as long as a copy of a command could turn up in it.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

use super::queue::SILENCE_TICKS;
use crate::feed::{Feeds, Owner};

/// The most that may be unanswered in a region, in ticks of the agency's quota: enough for a round
/// trip of half a second. A region that has stalled must later spend its quota on all that it was
/// sent meanwhile, though the entities have moved on, or the copies before them were lost.
const WINDOW_TICKS: usize = 12;

#[derive(Default)]
struct Watch {
    /// No answer at or before this tick is still to come.
    seen: Tick,
    /// While the region is followed, the tick at which to stop.
    until: Option<Tick>,
    reminders: Vec<(Tick, CommandId)>,
    usage: BTreeMap<AgencyId, Usage>,
}

/// Of one agency's quota, by any of its clients.
#[derive(Default)]
struct Usage {
    tick: Tick,
    commands: u32,
    /// The newest tick that may have had no room for more.
    crowded: Tick,
    /// Our copies that the region has yet to answer, oldest first: how many were aimed at each tick.
    unanswered: VecDeque<(Tick, usize)>,
    /// The newest tick in which one of them came to nothing.
    wasted: Option<Tick>,
}

#[derive(Default)]
pub(super) struct Watches(BTreeMap<RegionId, Watch>);

impl Watches {
    pub fn seen(&self, region: RegionId) -> Tick {
        self.0.get(&region).map_or(Tick(0), |watch| watch.seen)
    }

    /// The newest tick in which the agency's quota may have kept its commands waiting.
    pub fn crowded(&self, region: RegionId, agency: AgencyId) -> Tick {
        let usage = self.0.get(&region).and_then(|watch| watch.usage.get(&agency));
        usage.map_or(Tick(0), |usage| usage.crowded)
    }

    /// Counts a command that the region has answered against its agency's quota for that tick.
    pub fn on_answered(&mut self, region: RegionId, tick: Tick, agency: AgencyId, quota: u32) {
        let usage = self.0.entry(region).or_default().usage.entry(agency).or_default();
        let before = if usage.tick == tick { usage.commands } else { 0 };
        (usage.tick, usage.commands) = (tick, before.saturating_add(1));
        // Commands are taken by the list, so a tick can be too full well short of the quota.
        if usage.commands > quota / 2 {
            usage.crowded = tick;
        }
    }

    pub fn on_sent(&mut self, commands: &Commands) {
        let usage =
            self.0.entry(commands.region).or_default().usage.entry(commands.agency).or_default();
        usage.unanswered.push_back((commands.tick, commands.list.len()));
    }

    /// The region has answered one of our copies, whether or not we still wanted it to.
    pub fn on_copy_answered(
        &mut self,
        region: RegionId,
        tick: Tick,
        agency: AgencyId,
        outcome: Outcome,
    ) {
        let Usage { unanswered, wasted, .. } =
            self.0.entry(region).or_default().usage.entry(agency).or_default();
        if matches!(outcome, Outcome::TryAgain(_) | Outcome::Rejected(Rejection::Replayed)) {
            *wasted = Some(tick);
        }
        if let Some((_, count)) = unanswered.front_mut() {
            *count -= 1;
        }
        unanswered.pop_front_if(|(_, count)| *count == 0);
    }

    /// How many commands to send in this tick. Sending a full quota while the region has a queue
    /// of ours would keep the queue for ever, and what waits in it goes stale as entities move on.
    pub fn room(&mut self, region: RegionId, agency: AgencyId, quota: usize) -> usize {
        let Some(Watch { seen, usage, .. }) = self.0.get_mut(&region) else { return quota };
        let Some(Usage { crowded, unanswered, wasted, .. }) = usage.get_mut(&agency) else {
            return quota;
        };
        let is_lost = |(aim, _): &mut (Tick, usize)| {
            *seen >= (*aim).max(*crowded).plus(SILENCE_TICKS).min(aim.plus(COMMANDS_LIFE_TICKS))
        };
        while unanswered.pop_front_if(is_lost).is_some() {}
        let all = unanswered.iter().map(|(_, count)| count);
        let room = (WINDOW_TICKS * quota).saturating_sub(all.sum()).min(quota);
        // Copies that are late and do no harm may only be far away.
        if wasted.is_none_or(|wasted| seen.since(wasted) > 4 * SILENCE_TICKS) {
            return room;
        }
        let overdue = unanswered.iter().take_while(|(aim, _)| aim <= seen).map(|(_, count)| count);
        (2 * quota).saturating_sub(overdue.sum()).min(room)
    }

    /// The clock's aim, or the region's next tick if the clock is that far behind.
    pub fn aim(&self, region: RegionId, by_clock: Tick) -> Tick {
        by_clock.max(self.seen(region).next())
    }

    /// Follows the region through the life of commands that are aimed at `aim`.
    pub fn cover(&mut self, region: RegionId, aim: Tick, feeds: &mut Feeds) {
        let watch = self.0.entry(region).or_default();
        if watch.until.is_none() {
            watch.seen = watch.seen.max(aim.minus(1));
            feeds.add(region, Owner::Commands, Some(watch.seen.next()));
        }
        watch.until = watch.until.max(Some(aim.plus(COMMANDS_LIFE_TICKS)));
    }

    /// Has [`Watches::on_block`] name a command once the region has been read to `tick`.
    pub fn remind(&mut self, region: RegionId, tick: Tick, id: CommandId) {
        self.0.entry(region).or_default().reminders.push((tick, id));
    }

    pub fn on_block(&mut self, header: &Header, feeds: &mut Feeds) -> Vec<CommandId> {
        let watch = self.0.entry(header.region).or_default();
        watch.seen = header.last_tick;
        if watch.until.take_if(|until| *until <= header.last_tick).is_some() {
            feeds.remove(header.region, Owner::Commands);
        }
        let due = watch.reminders.extract_if(.., |(tick, _)| *tick <= header.last_tick);
        due.map(|(_, id)| id).collect()
    }

    pub fn on_trimmed(&mut self, region: RegionId, oldest: Tick) {
        let watch = self.0.entry(region).or_default();
        (watch.seen, watch.until) = (watch.seen.max(oldest.minus(1)), None);
        watch.reminders.clear();
    }
}
