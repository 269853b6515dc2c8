//! Excerpts of regions' indexes. Siblings' that follow one another have one certificate between them.

use std::sync::Arc;

use bytes::Bytes;

use super::{Field, Memory, Pack, Packer, Unpacked, Unpacker, crews::are_one_vote, pack, unpack};
use crate::*;

/// One server's answer to an [`IndexLookup`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Excerpts(pub Vec<Excerpt>);

impl Excerpts {
    pub fn packed(&self, world: &World) -> Bytes {
        let mut packed = Vec::new();
        pack(world, &mut Memory::for_one_use(), self, &mut packed);
        packed.into()
    }

    pub fn unpacked(world: &World, packed: &[u8]) -> Unpacked<Self> {
        unpack(world, &mut Memory::default(), packed, 2 * Self::bytes_max(world)).0
    }

    /// The most that an answer's only part may take in Borsh. It is enough for a region whose lists are all full, as far
    /// as a server's queue for a client goes.
    pub fn bytes_max(world: &World) -> usize {
        let lists = world.edition().agencies().len() * Kind::ALL.len();
        (EXCERPT_BYTES_MAX + lists * LIST_BYTES_MAX).min(12 << 20)
    }
}

impl Pack for Excerpts {
    fn pack(&self, to: &mut Packer) {
        for run in
            self.0.chunk_by(|a, b| are_one_vote(&a.commit.certificate, &b.commit.certificate))
        {
            to.list(run, |to, Excerpt { commit, roots, part }| {
                commit.header.pack(to);
                to.list(roots, Packer::plain);
                part.pack(to);
            });
            match run {
                [lone] => to.certificate_of(&lone.commit),
                _ => to.certificate_of_siblings(&Vec::from_iter(run.iter().map(|it| &*it.commit))),
            }
        }
        to.small(0);
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let mut all = Vec::new();
        while let count @ 1.. = from.small()? {
            let run = (0..count).map(|_| {
                let header = Hashed::unpack(from)?;
                Ok((header, (from.list(Unpacker::plain)?, IndexPart::unpack(from)?)))
            });
            let (headers, parts) = run.collect::<Unpacked<(Vec<Hashed<Header>>, Vec<_>)>>()?;
            let commits = match &headers[..] {
                [lone] => vec![from.commit_of(lone.clone())?],
                _ => from.commits_of_siblings(headers)?,
            };
            let excerpt =
                |(commit, (roots, part))| Excerpt { commit: Arc::new(commit), roots, part };
            all.extend(commits.into_iter().zip(parts).map(excerpt));
        }
        Ok(Self(all))
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        self.0.iter_mut().for_each(|excerpt| excerpt.commit.each_seal(visit));
    }
}

/// Counts go kind by kind, since the next square usually has about as many of the same kind.
impl Pack for IndexPart {
    fn pack(&self, to: &mut Packer) {
        to.flag(matches!(self, Self::Counts(_)));
        let SquareCounts { tick, squares, borders } = match self {
            Self::Counts(counts) => &**counts,
            Self::Names(_) | Self::Lists(_) => return to.plain(self),
        };
        to.plain(tick);
        to.small(squares.len() as u64);
        for kind in Kind::ALL.map(|kind| kind as usize) {
            if to.flag(squares.iter().any(|square| square[kind] > 0)) {
                squares.iter().for_each(|square| to.out.number(Field::Count, square[kind]));
            }
        }
        to.list(borders, |to, BorderCounts { settled, open, judged, refused }| {
            to.out.number(Field::Serial, *settled);
            to.out.number(Field::Serial, *judged);
            to.list(open, Packer::plain);
            to.list(refused, Packer::plain);
        });
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        if !from.flag()? {
            return from.plain();
        }
        let tick = from.plain()?;
        let count = usize::from(from.input.number::<u16>(Field::Small)?);
        from.charge(count * size_of::<KindCounts>())?;
        let mut squares = vec![KindCounts::default(); count];
        for kind in Kind::ALL.map(|kind| kind as usize) {
            if from.flag()? {
                for square in &mut squares {
                    square[kind] = from.input.number(Field::Count)?;
                }
            }
        }
        let borders = from.list(|from| {
            from.charge(2 * size_of::<u64>())?;
            let (settled, judged) =
                (from.input.number(Field::Serial)?, from.input.number(Field::Serial)?);
            let (open, refused) = (from.list(Unpacker::plain)?, from.list(Unpacker::plain)?);
            Ok(BorderCounts { settled, open, judged, refused })
        })?;
        Ok(Self::Counts(Arc::new(SquareCounts { tick, squares, borders })))
    }
}
