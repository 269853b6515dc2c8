//! Whether an entity still follows the report that this client gave it, by its region's blocks.
//!
//! A summary names each entity that takes a command, is removed or crosses. It does not name those
//! that another client reports. So while one of the same agency does, that region is read whole.

use std::collections::BTreeMap;

use baton_protocol::{
    AgencyId, ClientId, CommandId, Event, Notice, Outcome, RegionId, RowReply, Tick,
};

use super::{tracks::Tracks, tuning::LOOKOUT_SECONDS};
use crate::{
    Receipt,
    feed::{Feeds, Owner},
};

#[derive(Default)]
struct Reading {
    /// Whatever was done to an entity in these ticks has been seen.
    since: Tick,
    until: Tick,
    /// When another client last reported.
    rival: Option<Tick>,
    is_whole: bool,
}

pub(super) struct Lookout {
    client: ClientId,
    /// When each agency last gave a tolerance, if it has lately.
    tolerant: BTreeMap<AgencyId, Tick>,
    regions: BTreeMap<RegionId, Reading>,
}

impl Lookout {
    pub fn new(client: ClientId) -> Self {
        Self { client, tolerant: BTreeMap::new(), regions: BTreeMap::new() }
    }

    pub fn on_tolerance(&mut self, agency: AgencyId, now: Tick) {
        if self.tolerant.insert(agency, now).is_none() {
            self.regions.values_mut().for_each(|it| it.since = it.until.next());
        }
    }

    /// From this tick on, every track has been told of what was done to its entity in this region.
    pub fn since(&self, agency: AgencyId, region: RegionId) -> Tick {
        let reading = self.regions.get(&region).filter(|_| self.tolerant.contains_key(&agency));
        reading.map_or(Tick::NEVER, |it| it.since)
    }

    /// Call it for every block, before its answers are taken.
    pub fn on_block(&mut self, block: &Receipt, tracks: &mut Tracks) {
        if self.tolerant.is_empty() {
            return;
        }
        let header = &block.commit().header;
        let reading = self.regions.entry(header.region).or_default();
        if header.first_tick > reading.until.next() {
            reading.since = header.first_tick;
        }
        reading.until = reading.until.max(header.last_tick);
        let is_rivals =
            |it: CommandId| it.client != self.client && self.tolerant.contains_key(&it.agency);
        let mut disturb = |id, tick: Tick| {
            if let Some(track) = tracks.of_id(id).and_then(|slot| tracks.get(slot)) {
                track.disturbed = track.disturbed.max(tick);
            }
        };
        block.each_notice(|tick, notice| match notice {
            Notice::Answered { command, outcome: Outcome::Applied(None) } if is_rivals(command) => {
                reading.rival = reading.rival.max(Some(tick));
                if block.whole().is_none() {
                    reading.since = reading.since.max(tick.next());
                }
            }
            Notice::Answered { outcome: Outcome::Applied(Some(id)), .. }
            | Notice::Replied { reply: RowReply::Removed(id), .. }
            | Notice::Released { id, .. }
            | Notice::Here(id) => disturb(id, tick),
            _ => {}
        });
        let mut is_foreign = false;
        for (tick, event) in block.whole().into_iter().flat_map(|it| it.events()) {
            match event {
                Event::Answered { command, .. } => is_foreign = is_rivals(*command),
                Event::Reported(reported) if is_foreign => disturb(reported.id, tick),
                _ => {}
            }
        }
    }

    pub fn review(&mut self, now: Tick, tick_hz: u32, feeds: &mut Feeds) {
        let is_recent = |tick: Tick| now.since(tick) <= LOOKOUT_SECONDS * tick_hz;
        self.tolerant.retain(|_, tick| is_recent(*tick));
        for (region, reading) in &mut self.regions {
            let is_whole = !self.tolerant.is_empty() && reading.rival.is_some_and(is_recent);
            match (std::mem::replace(&mut reading.is_whole, is_whole), is_whole) {
                (false, true) => feeds.add(*region, Owner::Lookout, None),
                (true, false) => feeds.remove(*region, Owner::Lookout),
                _ => {}
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.tolerant.is_empty()
    }
}
