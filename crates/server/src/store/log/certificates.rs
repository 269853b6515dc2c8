//! The certificates of one flush, packed together.
//!
//! A mate seals its votes for all our regions with one signature, so the certificates that are
//! logged together share their signatures and nearly all of their Merkle paths. Stored as one
//! multiproof they take a tenth of the room.

use std::collections::VecDeque;

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

use super::segment_files::Place;

/// Reading one certificate means unpacking all that it was packed with, so there are never many.
const SHARED_MAX: usize = 64;

/// How an entry holds a certificate.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Held {
    /// Its place among the flush's [`Certificates`].
    Shared(u8),
    Whole(Certificate),
}

#[derive(Default)]
pub(crate) struct Certificates(Vec<Certified>);

/// A certificate with its region's own vote, from which the paths are worked out again.
struct Certified(Vote, Certificate);

impl Certificates {
    pub fn hold(&mut self, vote: Vote, certificate: &Certificate) -> Held {
        if self.0.len() == SHARED_MAX {
            return Held::Whole(certificate.clone());
        }
        self.0.push(Certified(vote, certificate.clone()));
        Held::Shared(self.0.len() as u8 - 1)
    }

    pub fn get(&self, held: Held) -> Option<Certificate> {
        match held {
            Held::Shared(place) => Some(self.0.get(usize::from(place))?.1.clone()),
            Held::Whole(certificate) => Some(certificate),
        }
    }

    /// Packs them, and leaves none.
    pub fn take_packed(&mut self, world: &World) -> Vec<u8> {
        let bytes = pack_alone(world, &self.0);
        self.0.clear();
        bytes
    }

    pub fn unpack(world: &World, bytes: &[u8]) -> Option<Self> {
        unpack_alone(world, bytes).map(Self)
    }
}

/// The certificates of the flushes that were read lately. A mate that catches up asks for the same
/// heights of all the siblings, and each height's certificates are in one flush.
#[derive(Default)]
pub(crate) struct RecentlyRead(VecDeque<(Place, Certificates)>);

impl RecentlyRead {
    const FLUSHES_MAX: usize = 64;

    pub fn of(&self, flush: Place) -> Option<&Certificates> {
        self.0.iter().find(|(place, _)| *place == flush).map(|(_, certificates)| certificates)
    }

    pub fn keep(&mut self, flush: Place, certificates: Certificates) {
        if certificates.0.iter().any(|Certified(_, it)| it.crew.is_some()) {
            self.0.truncate(Self::FLUSHES_MAX - 1);
            self.0.push_front((flush, certificates));
        }
    }
}

impl Pack for Certified {
    fn pack(&self, to: &mut Packer) {
        self.0.pack(to);
        to.certificate(&self.1, |_| self.0);
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let vote = Vote::unpack(from)?;
        Ok(Self(vote, from.certificate(|_| vote)?))
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        self.1.each_seal(visit);
    }
}

/// Packs a value so that it can be read without anything that was logged before it.
pub(crate) fn pack_alone<T: Pack>(world: &World, value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    pack(world, &mut Memory::for_one_use(), value, &mut bytes);
    bytes
}

/// The bytes must have passed a checksum, since there is next to no limit on what they unpack to.
pub(crate) fn unpack_alone<T: Pack>(world: &World, bytes: &[u8]) -> Option<T> {
    unpack(world, &mut Memory::default(), bytes, u32::MAX as usize).0.ok()
}
