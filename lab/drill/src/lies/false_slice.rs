//! Stream slices whose certificates are true, and whose contents are not what those vouch for, and
//! crew slices that are false in one way.

use std::collections::VecDeque;

use baton_group::Message;
use baton_protocol::*;
use rand::seq::IteratorRandom;

use super::{
    forgery::{Check, Defect, Forgery},
    strategy::Scene,
    theft::Theft,
};

const SLICES_KEPT: usize = 64;

/// The true stream slices that the node has sent lately, newest first.
#[derive(Default)]
pub(super) struct Slices(VecDeque<StreamSlice>);

impl Slices {
    pub fn note(&mut self, slice: &StreamSlice) {
        if self.0.front() != Some(slice) {
            self.0.truncate(SLICES_KEPT - 1);
            self.0.push_front(slice.clone());
        }
    }

    pub fn forge(&self, scene: &mut Scene, check: Check) -> Option<StreamSlice> {
        if check == Check::SliceDestination {
            return self.readdressed(scene);
        }
        let mut slice = self.0.iter().find(|slice| slice.rest.is_empty())?.clone();
        // Add several batches. A receiver ignores a slice that ends before what it has already, and
        // it may be a little ahead of this one.
        let batch = Hashed::new(Theft::Duplicate.batch(scene, slice.source(), slice.to));
        slice.batches.extend(vec![batch.into(); 4]);
        if check == Check::SliceHeads {
            let end = slice.batches.iter().map(Packed::hash).fold(slice.start, Cursor::after);
            slice.heads = Hashed::new(StreamHeads(vec![(slice.to, end)]));
        }
        Some(slice)
    }

    /// One neighbour's batches, for another whose own stream has reached the same count.
    fn readdressed(&self, scene: &mut Scene) -> Option<StreamSlice> {
        let (world, memory) = (&scene.signer.world, scene.memory);
        let choices = self.0.iter().flat_map(|slice| {
            let from = slice.source();
            let fits = move |to: &&RegionId| {
                let count = memory.stream_end(from, **to).count;
                **to != slice.to && (slice.start.count..slice.end()).contains(&count)
            };
            world.neighbours(from).iter().filter(fits).map(move |to| (slice, *to))
        });
        choices.choose(scene.rng).map(|(slice, to)| StreamSlice { to, ..slice.clone() })
    }
}

/// For the block after the model's.
pub(super) fn of_crew(
    scene: &mut Scene,
    check: Check,
    model: &Commit,
    to: RegionId,
) -> (Forgery, Message) {
    let count = if check == Check::CrewSliceLength { 600 } else { 4 };
    let mut slice = Theft::Duplicate.early_slice(scene, model, to, count);
    let Stretch { header, batches, .. } = &mut slice.stretches[0];
    match check {
        Check::CrewSliceCertificate => {
            let defect =
                scene.choose([Defect::RepeatedSigner, Defect::Impersonated, Defect::Borrowed]);
            slice.seals =
                scene.signer.certificate(slice.precommit, &model.certificate, defect).seals;
            return (check.with(defect), Message::CrewSlice(slice));
        }
        Check::EarlySliceSeal => slice.seals[0].1.signature.0[0] ^= 1,
        Check::EarlySliceBatches => drop(batches.pop()),
        Check::EarlySliceBlock => {
            *header = Hashed::new(Header {
                changes: Hash::ZERO,
                inputs: Hash::ZERO,
                ..Header::clone(header)
            })
        }
        _ => {}
    }
    // The same faults may come in a notice, and false batches also by themselves.
    match (check, scene.roll(3)) {
        (Check::EarlySliceBatches, 0) => {
            return (check.into(), Message::Stretch(slice.stretches.remove(0)));
        }
        (Check::EarlySliceBatches | Check::EarlySliceBlock, 1) => slice.seals.clear(),
        _ => {}
    }
    (check.into(), Message::CrewSlice(slice))
}
