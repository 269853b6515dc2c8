//! Which packets a newer one has overtaken. It remembers things that are gone too, since a TAK
//! server greets each new link with markers that have been deleted.

use std::{collections::HashMap, mem, time::Duration};

use baton_protocol::EntityKey;

use crate::{Sighting, Stamp};

/// No network holds a packet back for this long.
const OVERTAKEN: Duration = Duration::from_secs(5);
const HOUR_US: i64 = 3_600_000_000;
/// A server repeats a thing's last event, and a few late ones may have followed that.
const DIGESTS: usize = 4;

pub struct Order {
    room: usize,
    recent: HashMap<EntityKey, Past>,
    earlier: HashMap<EntityKey, Past>,
}

/// The stamp that a thing was last taken with, when that came, and which events it has had lately.
struct Past {
    stamp: Stamp,
    heard: Duration,
    /// Those of deletions and stale events, and then those of live ones, which they must not push out.
    digests: [[Option<u64>; DIGESTS]; 2],
}

impl Order {
    /// A thing is remembered at least until `room` others have been heard since.
    pub fn new(room: usize) -> Self {
        Self { room, recent: HashMap::new(), earlier: HashMap::new() }
    }

    /// A packet that is late stays so, if it is repeated.
    pub fn is_late(
        &mut self,
        key: &EntityKey,
        stamp: Stamp,
        sighting: Option<&Sighting>,
        now: Duration,
    ) -> bool {
        let Some(past) = self.past(key) else { return false };
        let is_late = past.overtakes(stamp, sighting, now);
        if is_late {
            past.remember(stamp, sighting);
        }
        is_late
    }

    pub fn note(
        &mut self,
        key: EntityKey,
        stamp: Stamp,
        sighting: Option<&Sighting>,
        now: Duration,
    ) {
        let digests = self.past(&key).map(|past| past.digests).unwrap_or_default();
        let mut past = Past { stamp, heard: now, digests };
        past.remember(stamp, sighting);
        self.recent.insert(key, past);
        if self.recent.len() > self.room {
            self.earlier = mem::take(&mut self.recent);
        }
    }

    fn past(&mut self, key: &EntityKey) -> Option<&mut Past> {
        self.recent.get_mut(key).or_else(|| self.earlier.get_mut(key))
    }
}

impl Past {
    /// An earlier stamp may also come from another sender's clock, or one that has begun again.
    fn overtakes(&self, stamp: Stamp, sighting: Option<&Sighting>, now: Duration) -> bool {
        let overtaken_us = OVERTAKEN.as_micros() as i64;
        let is_close = |behind_us| (1..overtaken_us).contains(&behind_us);
        match (self.stamp, stamp) {
            (_, Stamp::Utc { digest, .. })
                if self.digests.as_flattened().contains(&Some(digest)) =>
            {
                true
            }
            (
                Stamp::Utc { sent_us: last_us, came_us: last_came_us, .. },
                Stamp::Utc { sent_us, came_us, .. },
            ) => {
                let is_older = sent_us < last_us.min(last_came_us);
                let is_soon = came_us - last_came_us < overtaken_us;
                sighting.is_some_and(|seen| {
                    is_close(last_us - sent_us) || is_older && (is_soon || seen.lifetime.is_zero())
                })
            }
            (Stamp::PastTheHour(last_us), Stamp::PastTheHour(us)) => {
                is_close((last_us - us).rem_euclid(HOUR_US)) && now < self.heard + OVERTAKEN
            }
            _ => false,
        }
    }

    fn remember(&mut self, stamp: Stamp, sighting: Option<&Sighting>) {
        let is_live = sighting.is_some_and(|seen| !seen.lifetime.is_zero());
        let digests = &mut self.digests[usize::from(is_live)];
        if let Stamp::Utc { digest, .. } = stamp
            && !digests.contains(&Some(digest))
        {
            digests.rotate_right(1);
            digests[0] = Some(digest);
        }
    }
}
