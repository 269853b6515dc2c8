//! Which packets are late, and for how long the others have waited. It remembers things that are
//! gone too, since a TAK server greets each new link with markers that have been deleted.

mod events;

use std::{collections::HashMap, mem, time::Duration};

use baton_protocol::EntityKey;
use events::{Events, NEAR_US};

use crate::Stamp;

const NEAR: Duration = Duration::from_micros(NEAR_US as u64);

const HOUR_US: i64 = 3_600_000_000;

pub struct Order {
    room: usize,
    recent: HashMap<EntityKey, Past>,
    earlier: HashMap<EntityKey, Past>,
}

enum Past {
    Tak(Events),
    /// The stamp that a thing was last taken with, and when that came.
    Dis(i64, Duration),
}

impl Order {
    /// A thing is remembered at least until `room` others have been heard since.
    pub fn new(room: usize) -> Self {
        Self { room, recent: HashMap::new(), earlier: HashMap::new() }
    }

    pub fn knows(&self, key: &EntityKey) -> bool {
        self.recent.contains_key(key) || self.earlier.contains_key(key)
    }

    pub fn expected_us(&self, key: &EntityKey) -> Option<i64> {
        match self.recent.get(key).or_else(|| self.earlier.get(key))? {
            Past::Tak(events) => events.expected_us(),
            Past::Dis(..) => None,
        }
    }

    pub fn is_late(&mut self, key: &EntityKey, stamp: Stamp, now: Duration) -> bool {
        match (self.recent.get_mut(key).or_else(|| self.earlier.get_mut(key)), stamp) {
            (Some(Past::Tak(events)), Stamp::Utc(event)) => events.is_late(event),
            (Some(Past::Dis(last_us, heard)), Stamp::PastTheHour(us)) => {
                (1..NEAR_US).contains(&(*last_us - us).rem_euclid(HOUR_US)) && now < *heard + NEAR
            }
            _ => false,
        }
    }

    /// Puts a packet in force, and says for how long it had waited at its server.
    pub fn take(&mut self, key: EntityKey, stamp: Stamp, now: Duration) -> Duration {
        let known = self.recent.remove(&key).or_else(|| self.earlier.remove(&key));
        let (past, waited) = match stamp {
            Stamp::PastTheHour(us) => (Past::Dis(us, now), Duration::ZERO),
            Stamp::Utc(event) => {
                let mut events =
                    if let Some(Past::Tak(it)) = known { it } else { Events::default() };
                let waited = events.take(event);
                (Past::Tak(events), waited)
            }
        };
        self.recent.insert(key, past);
        if self.recent.len() > self.room {
            self.earlier = mem::take(&mut self.recent);
        }
        waited
    }
}
