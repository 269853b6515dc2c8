//! Sparing a full region the rest of a table.
//!
//! A region rejects an entity for its size only once it has been sent all of it. So a table that is far
//! over `held_bytes_max` would take its agency's whole budget for minutes, only to be rejected.

use std::collections::BTreeMap;

use baton_protocol::{Holding, World};

use super::{
    track::{Standing, Track},
    tracks::Lane,
};
use crate::Ticket;

/// For each batch, the smallest entity that a region has had no room for since the last review.
#[derive(Default)]
pub(super) struct Shortages(BTreeMap<(Lane, Ticket), u64>);

impl Shortages {
    /// The region has no room for the entity that this track has sent it.
    pub fn note(&mut self, track: &Track, world: &World) {
        if let Some((place, bytes)) = place_of(track, world).zip(bytes_of(track)) {
            self.0.entry(place).and_modify(|least| *least = bytes.min(*least)).or_insert(bytes);
        }
    }

    /// Whether the key is free, and there was no room for an entity that is no larger than its own.
    pub fn rule_out(&self, track: &Track, world: &World) -> bool {
        let least = place_of(track, world).and_then(|place| self.0.get(&place));
        track.standing == Standing::Free && least.is_some_and(|it| bytes_of(track) >= Some(*it))
    }
}

fn place_of(track: &Track, world: &World) -> Option<(Lane, Ticket)> {
    let wish = track.wishes.lead().filter(|it| track.last_left_for(it.row))?;
    Some(((track.agency, world.region_at(wish.statement.birthplace()?)?), wish.row.batch))
}

fn bytes_of(track: &Track) -> Option<u64> {
    let (spawn, _) = track.wishes.birth()?;
    let mut extras = spawn.extras();
    extras.edit(|parts| parts.key = track.key.clone());
    Some(Holding::of_one_with(&spawn.plan, &spawn.attributes, &extras).bytes)
}
