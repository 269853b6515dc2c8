//! Parcels whose certificates are true, and whose contents are not what those vouch for.

use std::collections::VecDeque;

use baton_protocol::*;
use rand::seq::IteratorRandom;

use super::{forgery::Check, theft::Theft, trick::Scene};

const PARCELS_KEPT: usize = 64;

/// The true parcels that the node has sent lately, newest first.
#[derive(Default)]
pub(super) struct Parcels(VecDeque<Parcel>);

impl Parcels {
    pub fn note(&mut self, parcel: &Parcel) {
        if self.0.front() != Some(parcel) {
            self.0.truncate(PARCELS_KEPT - 1);
            self.0.push_front(parcel.clone());
        }
    }

    pub fn forge(&self, scene: &mut Scene, check: Check) -> Option<Parcel> {
        if check == Check::ParcelDestination {
            return self.readdressed(scene);
        }
        let mut parcel = self.0.iter().find(|parcel| parcel.rest.is_empty())?.clone();
        // Several, or a receiver that is a little ahead of the parcel would not look at them.
        let batch = Hashed::new(Theft::Duplicate.batch(scene, parcel.source(), parcel.to));
        parcel.batches.extend(vec![batch.into(); 4]);
        if check == Check::ParcelHeads {
            let end = parcel.batches.iter().map(Packed::hash).fold(parcel.start, Cursor::after);
            parcel.heads = Hashed::new(StreamHeads(vec![(parcel.to, end)]));
        }
        Some(parcel)
    }

    /// One neighbour's batches, for another whose own stream has reached the same count.
    fn readdressed(&self, scene: &mut Scene) -> Option<Parcel> {
        let (world, memory) = (&scene.pen.world, scene.memory);
        let choices = self.0.iter().flat_map(|parcel| {
            let from = parcel.source();
            let fits = move |to: &&RegionId| {
                let count = memory.stream_end(from, **to).count;
                **to != parcel.to && (parcel.start.count..parcel.end()).contains(&count)
            };
            world.neighbours(from).iter().filter(fits).map(move |to| (parcel, *to))
        });
        choices.choose(scene.rng).map(|(parcel, to)| Parcel { to, ..parcel.clone() })
    }
}
