//! Which packets are late, and which can be vouched for. It remembers things that are gone too, since
//! a TAK server greets each new link with markers that have been deleted.

mod events;
mod recent;

use std::{collections::HashSet, mem, time::Duration};

use baton_protocol::{EntityKey, Tick};
use events::NEAR_US;
pub use events::{Arrival, Events, Lateness, RunBetween};
use recent::Recent;

use crate::{
    Sighting, Stamp,
    memory::Record,
    owed::{Owed, Sent},
};

const NEAR: Duration = Duration::from_micros(NEAR_US as u64);

const HOUR_US: i64 = 3_600_000_000;

pub struct Order {
    /// The stamp that each DIS thing was last taken with, and when that came.
    dis: Recent<(i64, Duration)>,
    tak: Recent<Events>,
    /// These are kept apart, so that no flood of positions brings one back.
    deleted: Recent<Events>,
    unsaved: HashSet<EntityKey>,
}

impl Order {
    /// A thing is remembered at least until `room` others have been heard since, or been deleted if it was.
    pub fn new(room: usize, saved: Vec<Record>) -> Self {
        let [tak, deleted] = [(); 2].map(|()| Recent::new(room));
        let mut order = Self { dis: Recent::new(room), tak, deleted, unsaved: HashSet::new() };
        for (key, events) in saved {
            order.change(&key, |known| *known = events);
        }
        order.unsaved = HashSet::new();
        order
    }

    pub fn events(&self, key: &EntityKey) -> Option<&Events> {
        self.tak.get(key).or_else(|| self.deleted.get(key))
    }

    /// Whether a thing that has no track is known to be gone. An earlier bridge may have heard it live.
    pub fn is_gone(&self, key: &EntityKey) -> bool {
        self.dis.get(key).is_some() || self.events(key).is_some_and(|it| !it.has_a_place())
    }

    pub fn lateness(&mut self, key: &EntityKey, stamp: Stamp, now: Duration) -> Option<Lateness> {
        match stamp {
            Stamp::Utc(event) => {
                let lateness = self.events(key)?.lateness(event)?;
                // An event that is late stays so, if it is repeated.
                self.change(key, |events| events.remember(event));
                Some(lateness)
            }
            Stamp::PastTheHour(us) => {
                let &(last_us, heard) = self.dis.get(key)?;
                let is_older = (1..NEAR_US).contains(&(last_us - us).rem_euclid(HOUR_US));
                (is_older && now < heard + NEAR).then_some(Lateness::Overtaken)
            }
        }
    }

    /// Puts a packet in force. With no sighting, its thing is not in the world.
    pub fn take(
        &mut self,
        key: &EntityKey,
        stamp: Stamp,
        seen: Option<&Sighting>,
        now: Duration,
    ) -> Arrival {
        match stamp {
            Stamp::Utc(event) => self.change(key, |events| events.take(event, seen)),
            Stamp::PastTheHour(us) => {
                self.dis.insert(key.clone(), (us, now));
                // Its place is soon sent again, so only these are worth saving.
                let known = self.events(key).and_then(Events::kind_and_label);
                if seen.is_some_and(|it| known != Some((it.kind, it.label.clone()))) {
                    self.change(key, |events| events.put(seen, 0));
                }
                Arrival::Live
            }
        }
    }

    pub fn owed(&self, key: &EntityKey) -> Owed {
        self.events(key).map(|it| it.owed).unwrap_or_default()
    }

    pub fn note_owed(&mut self, key: &EntityKey, change: impl FnOnce(&mut Owed)) {
        let Some(before) = self.events(key).map(|it| it.owed) else { return };
        let mut owed = before;
        change(&mut owed);
        if owed != before {
            self.change(key, |events| events.owed = owed);
        }
    }

    /// A bridge of format 11 is taken to have sent each place at the tick that this gives for its coming.
    pub fn date_unknown_rows(&mut self, tick_at: impl Fn(i64) -> Tick) {
        let unknown = self.tak.iter().filter(|(_, it)| it.owed.place == Sent::Unknown);
        let came = unknown.filter_map(|(key, it)| Some((key.clone(), it.came_us()?)));
        for (key, came_us) in Vec::from_iter(came) {
            self.note_owed(&key, |it| it.place = Sent::At(tick_at(came_us)));
        }
    }

    fn change<T>(&mut self, key: &EntityKey, change: impl FnOnce(&mut Events) -> T) -> T {
        let known = self.tak.remove(key).or_else(|| self.deleted.remove(key));
        let mut events = known.unwrap_or_default();
        let outcome = change(&mut events);
        let kept = if events.is_deleted() { &mut self.deleted } else { &mut self.tak };
        kept.insert(key.clone(), events);
        self.unsaved.insert(key.clone());
        outcome
    }

    /// The things that are still in the world by their last events, each standing where that put it, and
    /// when that came.
    pub fn recall_all(
        &self,
        now_us: i64,
        run_between: &RunBetween,
    ) -> impl Iterator<Item = (EntityKey, Sighting, i64)> {
        self.tak.iter().filter_map(move |(key, it)| {
            Some((key.clone(), it.recall(now_us, run_between)?, it.came_us()?))
        })
    }

    pub fn tak_things(&self) -> usize {
        self.tak.len() + self.deleted.len()
    }

    /// The records that have changed since this or [`Self::take_all`] was last called.
    pub fn take_unsaved(&mut self) -> Vec<Record> {
        let keys = mem::take(&mut self.unsaved).into_iter();
        keys.filter_map(|key| self.events(&key).map(|events| (key, events.clone()))).collect()
    }

    pub fn take_all(&mut self) -> Vec<Record> {
        self.unsaved.clear();
        let all = self.tak.iter().chain(self.deleted.iter());
        all.map(|(key, events)| (key.clone(), events.clone())).collect()
    }
}
