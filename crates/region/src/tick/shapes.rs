//! Drawing and erasing an agency's shapes.

use std::sync::Arc;

use baton_protocol::*;

use super::{
    Execution,
    commands::{Attempt, defer_if, reject_if},
    marks::{Part, Subject, Write},
};

impl Execution<'_> {
    pub(super) fn revise_shapes(
        &mut self,
        id: CommandId,
        command: &Command,
        owner: AgencyId,
        order: &ShapeOrder,
    ) -> Attempt {
        let is_home = self.world.home_of_shapes(owner) == self.region;
        reject_if(!is_home || !self.edition.plays_format11(), Rejection::Malformed)?;
        reject_if(self.edition.commander_of(owner) != id.agency, Rejection::WrongAgency)?;
        defer_if(self.has_used_its_share(id.agency), Obstacle::Busy)?;
        let shapes = Subject::Furnishing(Furnishing::ShapesOf(owner));
        let write = Write::new(shapes, Part::Whole, command.order.guard());
        self.remember(
            id,
            command,
            Some(write).filter(|_| !matches!(order, ShapeOrder::Upload(_))),
        )?;
        let (event, own_bytes) = match order {
            ShapeOrder::Upload(bytes) => {
                reject_if(bytes.len() != UPLOAD_BYTES, Rejection::Malformed)?;
                let last_tick = self.now.plus(COMMAND_LIFETIME_TICKS_MAX);
                let hash = Upload::hash_of(bytes);
                self.with_uploads(owner, |kept| {
                    kept.drain(..(kept.len() + 1).saturating_sub(KEPT_UPLOADS_MAX));
                    kept.push(Upload { hash, last_tick, bytes: bytes.clone() });
                });
                (Event::Uploaded(hash), bytes.len())
            }
            ShapeOrder::Draw { uploads, rest } => {
                let drawings = self.assemble(owner, uploads, rest)?;
                let fits = fits(&self.state.registry.shapes, owner, &drawings);
                reject_if(!fits, Rejection::TooManyShapes)?;
                (Event::Revised(owner, ShapeChange::Drawn(drawings).into()), rest.len())
            }
            ShapeOrder::Erase(keys) => {
                reject_if(keys.is_empty(), Rejection::Malformed)?;
                let is_there = |key| self.state.registry.shapes.get(owner, key).is_some();
                reject_if(!keys.iter().all(is_there), Rejection::NoSuchShape)?;
                (Event::Revised(owner, ShapeChange::Erased(keys.clone()).into()), encoded_len(keys))
            }
        };
        if let Event::Revised(_, change) = &event {
            self.state.registry.shapes.apply(owner, change, self.now);
            self.leave_mark(write);
        }
        self.acknowledge(id, None);
        let before = self.events.bytes();
        self.events.push(&event);
        *self.events.commanded.at(id.agency) += self.events.bytes() - before;
        // Each upload pays for its part of the event to come. One debt for a whole file would hold up
        // the agency's other commands here for seconds.
        self.state.accounts.charge_commands(id.agency, weight(1, own_bytes));
        Ok(())
    }

    /// It uses the uploads up even if it fails, so each is paid for as often as it is read.
    fn assemble(&mut self, owner: AgencyId, uploads: &[Hash], rest: &[u8]) -> Attempt<Drawings> {
        reject_if(uploads.len() > DRAWN_UPLOADS_MAX, Rejection::Malformed)?;
        let parts = self.with_uploads(owner, |kept| {
            let take = |hash: &Hash| {
                let place = kept.iter().position(|upload| upload.hash == *hash)?;
                Some(kept.remove(place).bytes)
            };
            Vec::from_iter(uploads.iter().filter_map(take))
        });
        reject_if(parts.len() < uploads.len(), Rejection::Expired)?;
        let bytes = Vec::from_iter(parts.iter().map(|part| &part[..]).chain([rest])).concat();
        let count = bytes.first_chunk().map_or(0, |count| u32::from_le_bytes(*count) as usize);
        reject_if(!(1..=SHAPES_MAX).contains(&count), Rejection::Malformed)?;
        decode(&bytes).map_err(|_| Outcome::Rejected(Rejection::Malformed))
    }

    /// Gives it only the owner's uploads that have not expired.
    fn with_uploads<T>(&mut self, owner: AgencyId, act: impl FnOnce(&mut Vec<Upload>) -> T) -> T {
        let all = &mut self.state.registry.uploads;
        let mut kept = Arc::unwrap_or_clone(all.remove(&owner).unwrap_or_default());
        kept.retain(|upload| self.now <= upload.last_tick);
        let result = act(&mut kept);
        all.extend((!kept.is_empty()).then(|| (owner, kept.into())));
        result
    }
}

/// Whether the owner is within its quota once these have taken the place of its shapes with those keys.
fn fits(shapes: &Shapes, owner: AgencyId, drawings: &Drawings) -> bool {
    let (mut count, mut bytes) =
        shapes.of(owner).map_or((0, 0), |layer| (layer.records().len(), layer.bytes()));
    for (key, drawing) in drawings {
        let replaced = shapes.get(owner, key);
        count += usize::from(replaced.is_none());
        bytes = bytes + drawing.len() - replaced.map_or(0, |record| record.bytes.len());
    }
    count <= SHAPES_MAX && bytes <= SHAPE_BYTES_MAX
}
