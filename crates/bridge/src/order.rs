//! Which packets a newer one has overtaken. It remembers things that are gone too, since a TAK
//! server greets each new link with markers that have been deleted.

use std::{collections::HashMap, mem, time::Duration};

use baton_protocol::EntityKey;

use crate::Stamp;

/// No network holds a packet back for this long.
const OVERTAKEN: Duration = Duration::from_secs(5);
const HOUR_US: i64 = 3_600_000_000;

/// The newest stamp of each thing, and when it came.
pub struct Order {
    room: usize,
    recent: HashMap<EntityKey, (Stamp, Duration)>,
    earlier: HashMap<EntityKey, (Stamp, Duration)>,
}

impl Order {
    /// A thing is remembered at least until `room` others have been heard since.
    pub fn new(room: usize) -> Self {
        Self { room, recent: HashMap::new(), earlier: HashMap::new() }
    }

    /// An earlier stamp may also come from a clock that has been set back, or has begun again.
    pub fn is_overtaken(&self, key: &EntityKey, stamp: Stamp, now: Duration) -> bool {
        let Some(&(newest, heard)) = self.recent.get(key).or_else(|| self.earlier.get(key)) else {
            return false;
        };
        let is_close = |behind_us| {
            (1..OVERTAKEN.as_micros() as i64).contains(&behind_us) && now < heard + OVERTAKEN
        };
        match (newest, stamp) {
            (Stamp::Utc { sent_us: newest_us, came_us }, Stamp::Utc { sent_us, .. }) => {
                sent_us < newest_us.min(came_us) || is_close(newest_us - sent_us)
            }
            (Stamp::PastTheHour(newest_us), Stamp::PastTheHour(us)) => {
                is_close((newest_us - us).rem_euclid(HOUR_US))
            }
            _ => false,
        }
    }

    pub fn note(&mut self, key: EntityKey, stamp: Stamp, now: Duration) {
        self.recent.insert(key, (stamp, now));
        if self.recent.len() > self.room {
            self.earlier = mem::take(&mut self.recent);
        }
    }
}
