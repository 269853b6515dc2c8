//! When a region was last seen to commit, in a world that is behind the clock.

use baton_protocol::{Sightings, World};

#[derive(Default)]
pub(crate) struct Movement {
    /// The newest word of each server that has been heard.
    heard: Sightings,
    /// The latest time that those prove, and its proof.
    pub proven: (i64, Sightings),
    /// Our own newest word, which may have no second yet.
    pub own: (i64, Sightings),
}

impl Movement {
    /// Those of these that could prove a later time. One that is dated ahead would excuse an outage
    /// which is still to come.
    pub fn news_in(&self, mut sightings: Sightings, now_us: i64) -> Sightings {
        sightings.0.retain(|server, (unix_us, _)| {
            let held_us = self.heard.0.get(server).map_or(0, |(held_us, _)| *held_us);
            held_us.max(self.proven.0) < *unix_us && *unix_us <= now_us
        });
        sightings
    }

    /// Takes news that has been checked. Returns whether a later time is proven now.
    pub fn add(&mut self, world: &World, news: Sightings) -> bool {
        let before_us = self.proven.0;
        self.heard.0.extend(news.0);
        self.proven = self.heard.proof(world);
        self.proven.0 > before_us
    }
}
