//! Subscribing to each region for as long as a copy of a command could turn up in it.

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::{
    feed::{Feeds, Owner},
    tuning::WINDOW_TICKS,
};

#[derive(Default)]
struct RegionWatch {
    /// No answer at or before this tick is still to come.
    seen: Tick,
    /// While the region is subscribed to, the tick at which to stop.
    until: Option<Tick>,
    reminders: Vec<(Tick, CommandId)>,
    usage: BTreeMap<AgencyId, Usage>,
}

/// How much of one agency's quota in a region is being used, by any of its clients.
#[derive(Default)]
struct Usage {
    tick: Tick,
    commands: u32,
    /// The newest tick that may have had no room for more.
    crowded: Tick,
    /// The newest tick that answered one of our copies as soon as it was due.
    prompt: Tick,
    /// How many of our copies are aimed at each tick that has yet to be seen.
    ahead: Vec<(Tick, usize)>,
    /// Set while we send nothing so that the region can empty its queue. It is the tick when that
    /// began.
    draining: Option<Tick>,
}

#[derive(Default)]
pub(super) struct RegionWatches(BTreeMap<RegionId, RegionWatch>);

impl RegionWatches {
    pub fn seen(&self, region: RegionId) -> Tick {
        self.0.get(&region).map_or(Tick(0), |watch| watch.seen)
    }

    /// The newest tick in which the agency's quota may have kept its commands waiting.
    pub fn crowded(&self, region: RegionId, agency: AgencyId) -> Tick {
        let usage = self.0.get(&region).and_then(|watch| watch.usage.get(&agency));
        usage.map_or(Tick(0), |usage| usage.crowded)
    }

    /// The newest tick that is known to have taken our commands for this agency without a wait.
    pub fn prompt(&self, region: RegionId, agency: AgencyId) -> Tick {
        let usage = self.0.get(&region).and_then(|watch| watch.usage.get(&agency));
        usage.map_or(Tick(0), |usage| usage.prompt)
    }

    pub fn on_prompt(&mut self, region: RegionId, tick: Tick, agency: AgencyId) {
        self.usage(region, agency).prompt = tick;
    }

    /// Counts a command that the region has answered against its agency's quota for that tick.
    pub fn on_answered(&mut self, region: RegionId, tick: Tick, agency: AgencyId, quota: u32) {
        let usage = self.usage(region, agency);
        let before = if usage.tick == tick { usage.commands } else { 0 };
        (usage.tick, usage.commands) = (tick, before.saturating_add(1));
        // Commands are taken by the list, so a tick can be too full well short of the quota.
        if usage.commands > quota / 2 {
            usage.crowded = tick;
        }
    }

    pub fn on_sent(&mut self, commands: &Commands) {
        let ahead = &mut self.usage(commands.region, commands.agency).ahead;
        ahead.push((commands.tick, commands.list.len()));
    }

    /// Stops sending to the region for a while, because one of our copies waited there until it was
    /// useless. The region has a queue, which would never shrink if we sent a full quota in every
    /// tick.
    pub fn on_stale(&mut self, region: RegionId, tick: Tick, agency: AgencyId) {
        self.usage(region, agency).draining.get_or_insert(tick);
    }

    /// The agency has used up its command budget, so what we have sent may be waiting, and more
    /// would only expire in the queue.
    pub fn on_throttled(&mut self, region: RegionId, tick: Tick, agency: AgencyId) {
        self.usage(region, agency).crowded = tick;
        self.on_stale(region, tick, agency);
    }

    /// How many commands go out in the send that the clock aims at this tick.
    pub fn room(
        &mut self,
        region: RegionId,
        agency: AgencyId,
        quota: usize,
        by_clock: Tick,
    ) -> usize {
        // With no subscription we would see no ticks to make room again, and only sending starts
        // one. So allow a full quota.
        if self.0.get(&region).is_none_or(|watch| watch.until.is_none()) {
            return quota;
        }
        let (seen, present) = (self.seen(region), self.aim(region, by_clock));
        let Usage { crowded, ahead, draining, .. } = self.usage(region, agency);
        // Forget the copies whose tick has been seen. Forget those beyond the present too, which
        // were aimed by a clock that has since been set back.
        ahead.retain(|(aim, _)| seen < *aim && *aim <= present);
        // Stop draining once the region is no longer crowded, or after `WINDOW_TICKS`. The agency's
        // other clients could keep it crowded for ever.
        draining.take_if(|since| *crowded < seen || seen.since(*since) >= WINDOW_TICKS);
        let window = if draining.is_some() { 0 } else { WINDOW_TICKS as usize * quota };
        window.saturating_sub(ahead.iter().map(|(_, count)| count).sum()).min(quota)
    }

    fn usage(&mut self, region: RegionId, agency: AgencyId) -> &mut Usage {
        self.0.entry(region).or_default().usage.entry(agency).or_default()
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
