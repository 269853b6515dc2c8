//! A run of blocks. Each header is mostly like the one before, whose hash is its parent.

use std::sync::Arc;

use bytes::Bytes;

use super::{Implied, Memory, Pack, Packer, Unpacked, Unpacker, pack_with, unpack};
use crate::*;

/// Nothing is decoded or hashed until it has all been unpacked.
const UNPACKED_BYTES_MAX: usize = 32 * RUN_BYTES_MAX;

fn write(to: &mut Packer, blocks: &[(Hashed<Header>, Bytes)], last: &Commit) {
    to.list(blocks, |to, (header, events)| {
        to.header_and_events(header, events, Implied::default())
    });
    to.certificate_of(last);
}

impl Run {
    /// Packs blocks whose events come from [`pack_changes`]. The commit is the last one's.
    pub fn pack_stored(world: &World, blocks: &[(Hashed<Header>, Bytes)], last: &Commit) -> Bytes {
        let mut packed = Vec::new();
        pack_with(world, &mut Memory::for_one_use(), &mut packed, |to| write(to, blocks, last));
        packed.into()
    }

    pub fn packed(&self, world: &World) -> Bytes {
        let mut packed = Vec::new();
        pack(world, &mut Memory::for_one_use(), self, &mut packed);
        packed.into()
    }

    /// Events that pack extremely well make an honest run [`UnpackError::TooLarge`].
    pub fn unpack(world: &World, packed: &[u8]) -> Unpacked<Self> {
        unpack(world, &mut Memory::default(), packed, UNPACKED_BYTES_MAX).0
    }
}

impl Pack for Run {
    fn pack(&self, to: &mut Packer) {
        let packed = self.blocks().map(|(header, changes)| {
            (
                header.clone(),
                pack_changes(to.world, header.region, header.first_tick, changes).into(),
            )
        });
        let blocks = Vec::from_iter(packed);
        write(to, &blocks, &self.last.commit);
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let mut ancestors = from.list(|from| {
            let (at, changes) = from.position_and_events(None)?;
            Ok((from.header_at(at, Implied::default())?, changes))
        })?;
        let (header, changes) = ancestors.pop().ok_or(UnpackError::Malformed)?;
        let commit = Arc::new(from.commit_of(header)?);
        Ok(Self { ancestors, last: CertifiedBlock { commit, changes } })
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        self.last.commit.each_seal(visit);
    }
}
