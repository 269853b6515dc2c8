//! What servers have said of one entity, and which of it counts.

use baton_protocol::*;

use crate::tuning::{RECENT_TICKS, SIGHTINGS_PER_ID_MAX};

/// A sighting that counts. It has the earliest tick that its first f+1 witnesses gave.
#[derive(Clone, Copy)]
struct Agreed {
    sighting: Sighting,
    /// An honest witness saw it at this tick or later, whatever ticks the liars give.
    at_least: Tick,
    /// And one saw it at this tick or earlier.
    at_most: Tick,
}

#[derive(Default)]
pub(super) struct Trail {
    pub sightings: Vec<(ServerId, Sighting)>,
    agreed: Vec<Agreed>,
}

impl Trail {
    pub fn add(&mut self, server: ServerId, sighting: Sighting, world: &World) {
        let agrees = |s: &Sighting| Sighting { tick: sighting.tick, ..*s } == sighting;
        if world.edition().seat_of(sighting.region, server).is_none()
            || self.sightings.iter().any(|(by, seen)| *by == server && agrees(seen))
            || !self.make_room(server, sighting)
        {
            return;
        }
        self.sightings.push((server, sighting));
        let ticks = self.sightings.iter().filter(|(_, seen)| agrees(seen)).map(|(_, s)| s.tick);
        let mut ticks = Vec::from_iter(ticks);
        ticks.sort();
        let Some(&at_most) = ticks.get(world.f()) else { return };
        let at_least = ticks[ticks.len() - 1 - world.f()];
        match self.agreed.iter_mut().find(|agreed| agrees(&agreed.sighting)) {
            Some(agreed) => (agreed.at_least, agreed.at_most) = (at_least, at_most),
            None => {
                let sighting = Sighting { tick: at_least, ..sighting };
                self.agreed.push(Agreed { sighting, at_least, at_most });
            }
        }
    }

    /// Says whether the server's next sighting is kept. Each region that a traveller has passed remembers
    /// its release, so the oldest of those gives way.
    fn make_room(&mut self, server: ServerId, next: Sighting) -> bool {
        let own = self.sightings.iter().enumerate().filter(|(_, (by, _))| *by == server);
        if own.clone().count() < SIGHTINGS_PER_ID_MAX {
            return true;
        }
        let hops = |it: Sighting| match it.presence {
            Presence::Released { hops, .. } => Some(hops),
            _ => None,
        };
        let releases = own.filter_map(|(index, (_, seen))| Some((hops(*seen)?, index)));
        let oldest = releases.min().filter(|(oldest, _)| hops(next).is_none_or(|it| *oldest < it));
        oldest.map(|(_, index)| self.sightings.remove(index)).is_some()
    }

    /// The newest sighting. But a retirement may be that of a forgery, so it gives way to a rival.
    pub fn best(&self) -> Option<Sighting> {
        let newest = self.newest()?.sighting;
        let survivors = self.rivals().filter(|_| newest.presence == Presence::Retired);
        survivors.max_by_key(|seen| age(seen.presence)).or(Some(newest))
    }

    fn newest(&self) -> Option<Agreed> {
        self.agreed.iter().rev().copied().max_by_key(|agreed| age(agreed.sighting.presence))
    }

    /// Two regions in which the id was live at one tick.
    pub fn clash(&self) -> Option<([RegionId; 2], Tick)> {
        let mut pairs = self.agreed.iter().flat_map(|a| self.agreed.iter().map(move |b| (a, b)));
        pairs.find_map(|(a, b)| {
            let (regions, tick) = ([a, b].map(|it| it.sighting.region), a.at_least.min(b.at_least));
            (regions[0] < regions[1] && a.sighting.since?.max(b.sighting.since?) <= tick)
                .then_some((regions, tick))
        })
    }

    /// Where the id is live in another region than the newest sighting's, and just as lately.
    pub fn rivals(&self) -> impl Iterator<Item = Sighting> {
        self.newest().into_iter().flat_map(|Agreed { sighting: newest, at_most, .. }| {
            let lately =
                self.agreed.iter().filter(move |it| it.at_least.plus(RECENT_TICKS) >= at_most);
            lately.map(|agreed| agreed.sighting).filter(move |seen| {
                matches!(seen.presence, Presence::Live { .. }) && seen.region != newest.region
            })
        })
    }
}

/// Orders an entity's presences, from the oldest to the newest.
fn age(presence: Presence) -> (u32, u8) {
    match presence {
        Presence::Unissued => (0, 0),
        Presence::Live { hops } => (hops, 1),
        Presence::Released { hops, .. } => (hops, 2),
        Presence::Retired => (u32::MAX, 3),
    }
}
