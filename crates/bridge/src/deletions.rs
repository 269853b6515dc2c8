//! Deleted TAK markers, which the world remembers for the next bridge. It has no IO.
//!
//! A server may greet a new bridge with a marker that was deleted. So the marker's last event gets
//! a key of its own, which never has an entity, and that key is removed. Its home then keeps a
//! tombstone, which is renewed until the event is stale. A removal from tick 0 asks for it, since
//! only a tombstone supersedes that.

use std::{
    collections::{HashMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
    mem,
    time::Duration,
};

use baton_client::{KeyRow, Statement};
use baton_protocol::{COMMAND_LIFETIME_TICKS_MAX, EntityKey, Tick};

/// The most events that are kept, and that are asked about. Each counts against `records_max`.
const EVENTS_MAX: usize = 4_096;
const RENEWAL_TICKS: u32 = COMMAND_LIFETIME_TICKS_MAX / 12;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct EventId {
    pub key: EntityKey,
    pub digest: u64,
}

impl EventId {
    /// The row that is superseded if the event's marker was deleted.
    pub fn question(&self) -> KeyRow {
        self.removal(Tick(0))
    }

    fn removal(&self, tick: Tick) -> KeyRow {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        let bridge = self.key.split('/').next().unwrap_or_default();
        let key = format!("{bridge}/deleted/{:016x}", hasher.finish());
        let key = key.parse().expect("a bridge's name is short");
        KeyRow { key, statement: Statement::Removal(tick) }
    }
}

#[derive(Default)]
pub struct Deletions {
    kept: HashMap<EventId, Tombstone>,
    asked: HashSet<EventId>,
    to_ask: Vec<EventId>,
}

struct Tombstone {
    expires: Duration,
    renewed: Option<Tick>,
}

impl Deletions {
    pub fn keep(&mut self, event: EventId, expires: Duration) {
        if self.kept.len() < EVENTS_MAX {
            self.kept.insert(event, Tombstone { expires, renewed: None });
        }
    }

    /// Says whether it will be asked about. That is never done twice, since the client would
    /// call the second question superseded by the first.
    pub fn ask(&mut self, event: EventId) -> bool {
        let is_new = self.asked.len() < EVENTS_MAX && self.asked.insert(event.clone());
        self.to_ask.extend(is_new.then_some(event));
        is_new
    }

    pub fn take_questions(&mut self) -> Vec<EventId> {
        mem::take(&mut self.to_ask)
    }

    pub fn rows(&mut self, now: Duration, tick: Tick) -> Vec<KeyRow> {
        self.kept.retain(|_, it| now < it.expires);
        let row = |(event, it): (&EventId, &mut Tombstone)| {
            let is_due = it.renewed.is_none_or(|last| tick.since(last) >= RENEWAL_TICKS);
            is_due.then(|| event.removal(*it.renewed.insert(tick)))
        };
        self.kept.iter_mut().filter_map(row).collect()
    }
}
