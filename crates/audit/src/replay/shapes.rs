//! The changes to the shapes that a region keeps.

use baton_protocol::*;

use super::{Events, Replay};
use crate::{Breach, effect::Effect};

/// A region's shapes, with a sum of their hashes.
pub struct KeptShapes {
    pub all: Shapes,
    pub digest: u64,
}

impl KeptShapes {
    pub fn new(all: Shapes) -> Self {
        let layers = all.layers().map(|(owner, it)| digest(&all, owner, it.records().keys()));
        Self { digest: layers.fold(0, u64::wrapping_add), all }
    }

    fn apply(&mut self, owner: AgencyId, change: &ShapeChange, now: Tick) {
        let keys = match change {
            ShapeChange::Drawn(drawings) => Vec::from_iter(drawings.keys()),
            ShapeChange::Erased(keys) => Vec::from_iter(keys),
        };
        self.digest = self.digest.wrapping_sub(digest(&self.all, owner, keys.iter().copied()));
        self.all.apply(owner, change, now);
        self.digest = self.digest.wrapping_add(digest(&self.all, owner, keys.into_iter()));
    }
}

fn digest<'a>(all: &Shapes, owner: AgencyId, keys: impl Iterator<Item = &'a ShapeKey>) -> u64 {
    let hashes = keys.filter_map(|key| Some((owner, key, all.get(owner, key)?)));
    let hashes = hashes.map(|record| Hash::of(Domain::Checkpoint, &record));
    let numbers = hashes.map(|Hash(bytes)| u64::from_le_bytes(std::array::from_fn(|n| bytes[n])));
    numbers.fold(0, u64::wrapping_add)
}

impl Replay {
    /// Takes the event of a command for shapes, if that comes next.
    pub(super) fn revision(&mut self, command: CommandId, rest: &mut Events) -> Option<Effect> {
        match rest.next_if(|it| matches!(it, Event::Uploaded(_) | Event::Revised(..)))? {
            Event::Revised(owner, change) => {
                self.check_agency(command, self.edition().commander_of(owner), None);
                self.revise(owner, &change);
                Some(Effect::Revised(owner, change))
            }
            Event::Uploaded(hash) => Some(Effect::Uploaded(hash)),
            _ => None,
        }
    }

    pub(super) fn revise(&mut self, owner: AgencyId, change: &ShapeChange) {
        if !self.edition().plays_format11() || self.world.home_of_shapes(owner) != self.region {
            let message = format_args!("it does not keep the shapes of agency {owner}");
            self.report(Breach::WrongEffect, None, message);
        }
        if let ShapeChange::Erased(keys) = change
            && keys.iter().any(|key| self.shapes.all.get(owner, key).is_none())
        {
            self.report(Breach::WrongEffect, None, "a shape was erased that was not there");
        }
        self.shapes.apply(owner, change, self.now);
        let layer = self.shapes.all.of(owner);
        if layer.is_some_and(|it| it.records().len() > SHAPES_MAX || it.bytes() > SHAPE_BYTES_MAX) {
            let message = format_args!("agency {owner} has more shapes than its quota");
            self.report(Breach::WrongAdmission, None, message);
        }
    }
}
