//! Crew slices, and stretches that travel alone.

use std::iter;

use super::{Pack, Packer, Unpacked, Unpacker};
use crate::{CrewSlice, Hashable, Seal, Seat, Stretch, UnpackError, Vote};

impl Packer<'_> {
    /// All of a stretch but its path.
    fn stretch(&mut self, Stretch { header, heads, to, start, batches, .. }: &Stretch) {
        self.stream((header, heads), *to, *start, (batches, &[]));
    }
}

impl Unpacker<'_> {
    fn stretch(&mut self) -> Unpacked<Stretch> {
        let (stretch, rest) = self.stream()?;
        rest.is_empty().then_some(stretch).ok_or(UnpackError::Malformed)
    }
}

impl Pack for Stretch {
    fn pack(&self, to: &mut Packer) {
        to.stretch(self);
        to.paths(iter::once((self.header.hash(), &self.path[..])));
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let mut stretch = from.stretch()?;
        from.paths(iter::once((stretch.header.hash(), &mut stretch.path)))?;
        Ok(stretch)
    }
}

impl Pack for CrewSlice {
    fn pack(&self, to: &mut Packer) {
        let Self { precommit, seals, stretches } = self;
        to.list(stretches, Packer::stretch);
        let root = to.paths(stretches.iter().map(|it| (it.header.hash(), &it.path[..])));
        let is_implied = to.flag(root == precommit.value);
        Vote { value: precommit.value.filter(|_| !is_implied), ..*precommit }.pack(to);
        let leaf = precommit.hash();
        to.list(seals, |to, (seat, seal)| {
            to.small(seat.0.into());
            to.forest.add(leaf, seal, true);
        });
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let mut stretches = from.list(Unpacker::stretch)?;
        let root = from.paths(stretches.iter_mut().map(|it| (it.header.hash(), &mut it.path)))?;
        let (is_implied, mut precommit) = (from.flag()?, Vote::unpack(from)?);
        if is_implied {
            precommit.value = root;
        }
        let leaf = precommit.hash();
        let seals = from.list(|from| Ok((Seat(from.small()? as u8), from.seal(leaf)?)))?;
        Ok(Self { precommit, seals, stretches })
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        self.seals.iter_mut().for_each(|(_, seal)| visit(seal));
    }
}
