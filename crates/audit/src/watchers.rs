//! P4, as each watcher saw it: every tick of a region once, in order, from the certified chain.

use baton_protocol::*;
use rustc_hash::FxHashMap;

use crate::{
    Breach, Tally, WatcherId,
    chain::Chain,
    log::{Log, Site},
};

pub struct Delivery {
    pub watcher: WatcherId,
    pub first_tick: Tick,
    pub last_tick: Tick,
    pub header: Hash,
}

#[derive(Clone, Copy)]
struct Place {
    last_tick: Tick,
    /// The watcher has been told that it will miss some ticks.
    may_skip: bool,
}

/// The watchers of one region.
#[derive(Default)]
pub struct Watchers {
    places: FxHashMap<WatcherId, Place>,
    /// Deliveries that wait for the audit's chain to reach their tick.
    waiting: Vec<Delivery>,
    tally: Tally,
}

impl Watchers {
    pub fn delivered(&mut self, region: RegionId, delivery: Delivery, log: &mut Log) {
        let Delivery { watcher, first_tick, last_tick, .. } = delivery;
        self.waiting.push(delivery);
        let Some(place) = self.places.insert(watcher, Place { last_tick, may_skip: false }) else {
            return;
        };
        let kind = if first_tick <= place.last_tick {
            Breach::Rewind
        } else if first_tick > place.last_tick.next() && !place.may_skip {
            Breach::TickGap
        } else {
            return;
        };
        let (watcher, before) = (watcher.0, place.last_tick);
        let message = format_args!("watcher {watcher} was given tick {first_tick} after {before}");
        log.report(kind, Site::at(region, first_tick), message);
    }

    pub fn trimmed(&mut self, watcher: WatcherId) {
        self.places.entry(watcher).and_modify(|place| place.may_skip = true);
    }

    pub fn check(&mut self, region: RegionId, chain: &Chain, log: &mut Log) {
        let known = chain.head().last_tick;
        for delivery in self.waiting.extract_if(.., |delivery| delivery.first_tick <= known) {
            let Delivery { watcher, first_tick, last_tick, header } = delivery;
            let Some(link) = chain.at_tick(first_tick) else {
                self.tally.unchecked += 1;
                continue;
            };
            self.tally.checked += 1;
            if link.hash != header || !(first_tick..=link.last_tick).contains(&last_tick) {
                let message = format_args!(
                    "watcher {} was given ticks to {last_tick} under {header:?}, where the chain \
                     has ticks to {} under {:?}",
                    watcher.0, link.last_tick, link.hash
                );
                log.report(Breach::FalseDelivery, Site::at(region, first_tick), message);
            }
        }
    }

    pub fn tally(&self) -> Tally {
        self.tally.with_unchecked(self.waiting.len())
    }
}
