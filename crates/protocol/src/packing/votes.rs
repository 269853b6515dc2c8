//! Votes and certificates. A block's hash is spelt out once on a connection, or never if its header
//! has gone before.

use std::cell::LazyCell;

use super::{Field, Pack, Packer, Unpacked, Unpacker};
use crate::*;

/// A vote for no block, in Borsh.
const VOTE_BYTES: usize = 14;
/// The kinds that have a tag. A vote of any other kind, or of another edition than the last, stays in Borsh.
const KINDS: [VoteKind; 3] =
    [VoteKind::Prevote, VoteKind::Precommit, VoteKind::Proposal { polka: None }];

/// The height of the region's newest known block, or else the last height that was named.
fn usual_height(known: Option<(Height, Hash)>, last: Height) -> u32 {
    known.map_or(last, |(height, _)| height).0
}

impl Pack for Vote {
    fn pack(&self, to: &mut Packer) {
        let Vote { edition, region, height, round, kind, value } = *self;
        let tag = KINDS.iter().position(|it| *it == kind && edition == to.memory.edition);
        to.memory.edition = edition;
        let tag = tag.unwrap_or(KINDS.len()) as u64;
        if !to.flag(tag == to.guess.vote_tag) {
            to.out.bits(tag, 2);
        }
        to.guess.vote_tag = tag;
        if tag == KINDS.len() as u64 {
            return to.plain(self);
        }
        to.region(region);
        let known = to.memory.of(region);
        to.out.near(Field::Height, height.0, usual_height(known.values[0], to.guess.height));
        to.guess.height = height;
        to.out.number(Field::Small, round.0);
        if !to.out.flag(value == known.value_at(height)) {
            to.out.flag(value.is_some());
            if let Some(value) = value {
                to.out.bytes(&value.0);
                known.note_value(height, value);
            }
        }
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        if !from.flag()? {
            from.guess.vote_tag = from.input.bits(2)?;
        }
        let Some(&kind) = KINDS.get(from.guess.vote_tag as usize) else {
            return from.plain().inspect(|vote: &Self| from.memory.edition = vote.edition);
        };
        let region = from.region()?;
        let known = from.memory.of(region);
        let usual = usual_height(known.values[0], from.guess.height);
        let height = Height(from.input.near(Field::Height, usual)?);
        from.guess.height = height;
        let round = Round(from.input.number(Field::Small)?);
        let value = if from.input.flag()? {
            known.value_at(height)
        } else if from.input.flag()? {
            let value = Hash(from.input.array()?);
            known.note_value(height, value);
            Some(value)
        } else {
            None
        };
        from.charge(VOTE_BYTES + value.map_or(0, |_| size_of::<Hash>()))?;
        Ok(Vote { edition: from.memory.edition, region, height, round, kind, value })
    }
}

impl Pack for SignedVote {
    fn pack(&self, to: &mut Packer) {
        self.vote.pack(to);
        to.out.near(Field::Small, self.seat.0, to.guess.seat.0);
        to.guess.seat = self.seat;
        to.seal(self.vote.hash(), &self.seal);
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let vote = Vote::unpack(from)?;
        from.guess.seat.0 = from.input.near(Field::Small, from.guess.seat.0)?;
        Ok(Self { vote, seat: from.guess.seat, seal: from.seal(vote.hash())? })
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        visit(&mut self.seal);
    }
}

impl Packer<'_> {
    /// `vote_in` gives the vote that a certificate of some round is for, unless it is a crew's. If it
    /// is wrong, the seals still come back as they were, and only take more room.
    pub fn certificate(&mut self, certificate: &Certificate, vote_in: impl FnOnce(Round) -> Vote) {
        let Certificate { round, seals, crew } = certificate;
        // A crew's begins like one with no seals, of which format 8 stored none.
        let (round, seals) =
            if crew.is_some() { (&Round(0), &[][..]) } else { (round, &seals[..]) };
        self.small(round.0.into());
        let (vote, mut next) = (vote_in(*round), 0);
        let leaf = LazyCell::new(|| vote.hash());
        self.list(seals, |to, (seat, seal)| {
            to.small(seat.0.wrapping_sub(next).into());
            next = seat.0.wrapping_add(1);
            to.forest.add(*leaf, seal, true);
        });
        if seals.is_empty() {
            self.flag(crew.is_some());
            crew.iter().for_each(|crew| self.crew_certificate(certificate, crew, vote));
        }
    }
}

impl Unpacker<'_> {
    /// Its blank seals are visited by [`Certificate::each_seal`].
    pub fn certificate(&mut self, vote_in: impl FnOnce(Round) -> Vote) -> Unpacked<Certificate> {
        self.charge(size_of::<Round>())?;
        let round = Round(self.small()? as u32);
        let (vote, mut next) = (vote_in(round), 0_u8);
        let leaf = LazyCell::new(|| vote.hash());
        let seals = self.list(|from| {
            let seat = next.wrapping_add(from.small()? as u8);
            next = seat.wrapping_add(1);
            Ok((Seat(seat), from.seal(*leaf)?))
        })?;
        if seals.is_empty() && self.flag()? {
            return self.crew_certificate(vote);
        }
        Ok(Certificate::new(round, seals))
    }

    /// The certificate that commits this header.
    pub fn commit_of(&mut self, header: Hashed<Header>) -> Unpacked<Commit> {
        let certificate = self.certificate(|round| header.vote(round, VoteKind::Precommit))?;
        Ok(Commit { header, certificate })
    }
}

impl Packer<'_> {
    /// The certificate of a commit whose header has just been packed.
    pub fn certificate_of(&mut self, commit: &Commit) {
        self.certificate(&commit.certificate, |it| commit.header.vote(it, VoteKind::Precommit));
    }
}

impl Certificate {
    /// See [`Pack::each_seal`]. A crew's certificate is unpacked with no blanks.
    pub fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        if self.crew.is_none() {
            self.seals.iter_mut().for_each(|(_, seal)| visit(seal));
        }
    }
}

impl Pack for Commit {
    fn pack(&self, to: &mut Packer) {
        self.header.pack(to);
        to.certificate_of(self);
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let header = Hashed::<Header>::unpack(from)?;
        from.commit_of(header)
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        self.certificate.each_seal(visit);
    }
}
