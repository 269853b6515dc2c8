//! A block as clients see it: with its events, or summed up. Siblings' blocks that follow one another in
//! a frame have one certificate between them.

use std::sync::Arc;

use bytes::Bytes;

use super::{
    Field, Implied, Pack, Packer, Position, Unpacked, Unpacker,
    crews::are_one_vote,
    events::unpack_counted,
    notices::{pack_notices, unpack_notices},
};
use crate::{
    CertifiedBlock, Commit, Delivery, Domain, Hash, Hashed, Header, Notices, Seal, Summary, World,
    encoded_len, hash_changes, hash_with_notices, pack_changes,
};

/// A [`Delivery`] whose events or notices have been packed, once for all who are to get it.
#[derive(Clone, Debug)]
pub struct PackedBlock {
    commit: Arc<Commit>,
    events: Bytes,
    /// What follows from them for [`Header::changes`].
    hash: Hash,
    /// For a summary, [`Summary::events`].
    left_out: Option<Hash>,
}

impl PackedBlock {
    pub fn new(world: &World, block: &CertifiedBlock) -> Self {
        let Header { region, first_tick, .. } = **block.header();
        Self {
            commit: block.commit.clone(),
            events: pack_changes(world, region, first_tick, &block.changes).into(),
            hash: hash_changes(&block.changes),
            left_out: None,
        }
    }

    pub fn of_summary(world: &World, Summary { commit, events, notices }: &Summary) -> Self {
        Self {
            commit: commit.clone(),
            events: pack_notices(world, commit.header.region, notices).into(),
            hash: hash_with_notices(*events, notices),
            left_out: Some(*events),
        }
    }

    pub fn of(world: &World, delivery: &Delivery) -> Self {
        match delivery {
            Delivery::Block(block) => Self::new(world, block),
            Delivery::Summary(summary) => Self::of_summary(world, summary),
        }
    }

    /// For events from [`pack_changes`] that are known to be the header's.
    pub fn of_true_events(commit: Arc<Commit>, events: Bytes) -> Self {
        Self { hash: commit.header.changes, commit, events, left_out: None }
    }

    pub fn header(&self) -> &Hashed<Header> {
        &self.commit.header
    }

    /// The length of its packed events.
    pub fn event_bytes(&self) -> usize {
        self.events.len()
    }

    /// Writes what [`Deliveries`] unpacks from.
    pub(crate) fn deliver(all: &[Self], to: &mut Packer) {
        for run in all.chunk_by(|a, b| are_one_vote(&a.commit.certificate, &b.commit.certificate)) {
            to.list(run, |to, block| block.pack_uncertified(to));
            match run {
                [lone] => to.certificate_of(&lone.commit),
                _ => to.certificate_of_siblings(&Vec::from_iter(run.iter().map(|it| &*it.commit))),
            }
        }
        to.small(0);
    }

    fn pack_uncertified(&self, to: &mut Packer) {
        to.flag(self.left_out.is_some());
        self.left_out.iter().for_each(|hash| to.plain(hash));
        self.pack_header_and_events(to);
    }

    fn pack_header_and_events(&self, to: &mut Packer) {
        let implied = Implied { changes: Some(self.hash), ..Implied::default() };
        to.header_and_events(self.header(), &self.events, implied);
    }
}

impl Packer<'_> {
    /// The events are packed already.
    pub(super) fn header_and_events(
        &mut self,
        header: &Hashed<Header>,
        events: &[u8],
        implied: Implied,
    ) {
        self.position_of(header);
        self.out.number(Field::Length, events.len());
        self.out.bytes(events);
        self.rest_of(header, implied);
    }
}

/// What a [`Delivery`] has besides its commit.
enum Content {
    Changes(Bytes),
    Summary(Hash, Notices),
}

impl Content {
    fn with(self, commit: Commit) -> Delivery {
        let commit = Arc::new(commit);
        match self {
            Self::Changes(changes) => Delivery::Block(CertifiedBlock { commit, changes }),
            Self::Summary(events, notices) => {
                Delivery::Summary(Summary { commit, events, notices })
            }
        }
    }
}

impl Unpacker<'_> {
    pub(super) fn position_and_events(
        &mut self,
        notices: Option<&mut Notices>,
    ) -> Unpacked<(Position, Bytes)> {
        let at = self.position()?;
        let length = self.input.number(Field::Length)?;
        let (events, room) = (self.input.bytes(length)?, self.input.allowance());
        let (changes, effort) =
            unpack_counted(self.world, (at.region, at.first_tick), events, room, notices);
        let exerted = self.input.exert(effort);
        // Events that fail to unpack may have taken any amount of work.
        self.charge(changes.as_ref().map_or(room, Vec::len))?;
        Ok((at, exerted.and(changes)?.into()))
    }

    fn header_and_events(&mut self) -> Unpacked<(Hashed<Header>, Bytes)> {
        let mut notices = Notices::new();
        let (at, changes) = self.position_and_events(Some(&mut notices))?;
        let hash = hash_with_notices(Hash::of_bytes(Domain::Changes, &changes), &notices);
        let implied = Implied { changes: Some(hash), ..Implied::default() };
        Ok((self.header_at(at, implied)?, changes))
    }

    fn uncertified(&mut self) -> Unpacked<(Hashed<Header>, Content)> {
        if !self.flag()? {
            return self.header_and_events().map(|(header, it)| (header, Content::Changes(it)));
        }
        let (events, at) = (self.plain()?, self.position()?);
        let length = self.input.number(Field::Length)?;
        let (packed, room) = (self.input.bytes(length)?, self.input.allowance());
        let notices = unpack_notices(self.world, at.region, packed, room);
        self.charge(notices.as_ref().map_or(room, encoded_len))?;
        let notices = notices?;
        let changes = Some(hash_with_notices(events, &notices));
        let header = self.header_at(at, Implied { changes, ..Implied::default() })?;
        Ok((header, Content::Summary(events, notices)))
    }
}

impl Pack for CertifiedBlock {
    fn pack(&self, to: &mut Packer) {
        PackedBlock::new(to.world, self).pack_header_and_events(to);
        to.certificate_of(&self.commit);
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let (header, changes) = from.header_and_events()?;
        Ok(Self { commit: Arc::new(from.commit_of(header)?), changes })
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        self.commit.each_seal(visit);
    }
}

/// The contents of one frame for a client.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Deliveries(pub Vec<Delivery>);

impl Pack for Deliveries {
    fn pack(&self, to: &mut Packer) {
        let all = Vec::from_iter(self.0.iter().map(|it| PackedBlock::of(to.world, it)));
        PackedBlock::deliver(&all, to);
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let mut all = Vec::new();
        while let count @ 1.. = from.small()? {
            let run = (0..count).map(|_| from.uncertified());
            let (headers, contents) = run.collect::<Unpacked<(Vec<_>, Vec<_>)>>()?;
            let commits = match &headers[..] {
                [lone] => vec![from.commit_of(lone.clone())?],
                _ => from.commits_of_siblings(headers)?,
            };
            all.extend(contents.into_iter().zip(commits).map(|(it, commit)| it.with(commit)));
        }
        Ok(Self(all))
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        for Delivery::Block(CertifiedBlock { commit, .. })
        | Delivery::Summary(Summary { commit, .. }) in &mut self.0
        {
            commit.each_seal(visit);
        }
    }
}
