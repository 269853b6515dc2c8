//! Finding the entities that are not where they were last seen.
//!
//! Servers are asked first, which is cheap and proves nothing. Only if they know nothing is a census taken.

use std::collections::BTreeSet;

use baton_protocol::{AgencyId, EntityId, Moment, RegionId, Tick, World};

use super::{
    census::Census,
    track::{Activity, Track},
    tracks::Tracks,
    tuning::{CENSUS_IDS_MAX, CENSUS_REST},
};
use crate::locate::{Lead, Locator, Reach, Seeker};

#[derive(Default)]
pub(super) struct Searches {
    unasked: Vec<EntityId>,
    uncounted: BTreeSet<(AgencyId, EntityId)>,
    pub census: Option<Census>,
    /// How many censuses have ended, which tells this one's answers from theirs.
    pub censuses: u64,
    rests_until: Moment,
}

impl Searches {
    pub fn begin(&mut self, track: &mut Track) {
        if let Some(id) = track.id() {
            self.unasked.push(id);
            track.activity = Activity::Seeking;
        }
    }

    pub fn on_lead(&mut self, id: EntityId, lead: Lead, track: &mut Track) {
        let region = match lead {
            Lead::Live(region, _) | Lead::Released { to: region, .. } | Lead::Retired(region) => {
                region
            }
            // A liar can give a rumour every time, so the second counts as nothing.
            Lead::Rumour(region) if !track.heard_rumour => region,
            Lead::Rumour(_) | Lead::Nothing | Lead::Unissued(_) => {
                track.heard_rumour = false;
                self.uncounted.insert((track.agency, id));
                return;
            }
            Lead::Silence => return track.activity = Activity::Resting,
        };
        track.heard_rumour = matches!(lead, Lead::Rumour(_));
        track.expect_in(region);
        track.activity = Activity::Idle;
    }

    /// A block of this region says that the entity is there, or on its way to another.
    pub fn on_sighting(
        &mut self,
        id: EntityId,
        (region, to, tick): (RegionId, Option<RegionId>, Tick),
        tracks: &mut Tracks,
        world: &World,
    ) {
        if let Some(census) = &mut self.census {
            census.missing.remove(&id);
        }
        let Some(slot) = tracks.of_id(id) else { return };
        tracks.change(slot, world, |track| {
            // A row that is on its way to the wrong region is harmless, so nothing waits for its reply.
            if track.on_sighting(region, to, tick) || track.activity == Activity::Seeking {
                track.activity = Activity::Idle;
            }
        });
    }

    pub fn step(&mut self, now: Moment, tracks: &mut Tracks, locator: &mut Locator, world: &World) {
        self.unasked.drain(..).for_each(|id| locator.ask(Seeker::Reports, id, Reach::Everywhere));
        if let Some(census) = self.census.take_if(|census| census.is_over(world)) {
            self.censuses += 1;
            if census.is_void || census.missing.is_empty() {
                self.rests_until = now + CENSUS_REST;
            }
            conclude(&census, tracks, world);
        }
        if let (None, Some(&(agency, _))) = (&self.census, self.uncounted.first())
            && now >= self.rests_until
        {
            let ids = self.uncounted.extract_if(.., |(of, _)| *of == agency).take(CENSUS_IDS_MAX);
            self.census = Some(Census::new(agency, ids.map(|(_, id)| id).collect(), world));
        }
    }
}

fn conclude(census: &Census, tracks: &mut Tracks, world: &World) {
    for id in &census.ids {
        let Some(slot) = tracks.of_id(*id) else { continue };
        tracks.change(slot, world, |track| {
            if track.activity == Activity::Seeking {
                track.activity = Activity::Idle;
                if !census.is_void && census.missing.contains(id) {
                    track.on_gone(*id, None, census.cut);
                }
            }
        });
    }
}
