//! Headers. One is packed in two parts, with what it commits to between them: the first part gives
//! the region and the ticks that the contents are packed against, and the second leaves out the
//! hashes that follow from the contents.

use super::{Field, Pack, Packer, Unpacked, Unpacker};
use crate::{header::INDEX_MARK, *};

/// A header in Borsh, without its edition, its checkpoint, its index and what it amends.
const HEADER_BYTES: usize = 143;

/// Where a block is in its region's chain.
#[derive(Clone, Copy)]
pub struct Position {
    pub region: RegionId,
    pub height: Height,
    pub first_tick: Tick,
    pub last_tick: Tick,
}

/// The hashes in a header that the other end can work out from what it has been given.
#[derive(Clone, Copy, Default)]
pub struct Implied {
    pub inputs: Option<Hash>,
    pub changes: Option<Hash>,
    pub streams: Option<Hash>,
}

/// The height that is expected next, or with no header to go by, the last that was named.
fn usual_height(known: Option<&Hashed<Header>>, last: Height) -> u32 {
    known.map_or(last, |known| known.height.next()).0
}

/// Most blocks hold one tick.
fn usual_tick(known: Option<&Hashed<Header>>, height: Height, last: Tick) -> u32 {
    known.map_or(last.0, |it| it.last_tick.0.wrapping_add(height.0).wrapping_sub(it.height.0))
}

/// The header that is expected at this position: mostly like the last, which it may be again.
fn expected(memory: &mut Memory, at: Position, implied: Implied) -> Header {
    let known = memory.of(at.region);
    let last = known.header.as_deref().cloned().unwrap_or_default();
    let Position { region, height, first_tick, last_tick } = at;
    let parent = known.value_at(height.minus(1)).filter(|_| height != last.height);
    Header {
        region,
        height,
        first_tick,
        last_tick,
        parent: parent.unwrap_or(last.parent),
        inputs: implied.inputs.unwrap_or(last.inputs),
        changes: implied.changes.unwrap_or(last.changes),
        streams: implied.streams.unwrap_or(last.streams),
        ..last
    }
}

fn remember(memory: &mut Memory, header: &Hashed<Header>) {
    let known = memory.of(header.region);
    known.header = Some(header.clone());
    known.note_value(header.height, header.hash());
}

impl Packer<'_> {
    pub fn position_of(&mut self, header: &Header) {
        let Header { region, height, first_tick, last_tick, .. } = *header;
        self.region(region);
        let known = self.memory.of(region).header.as_ref();
        self.out.near(Field::Height, height.0, usual_height(known, self.guess.height));
        self.out.near(Field::Tick, first_tick.0, usual_tick(known, height, self.guess.tick));
        self.out.number(Field::Small, last_tick.0.wrapping_sub(first_tick.0));
        (self.guess.height, self.guess.tick) = (height, first_tick);
    }

    /// All of a header but its position.
    pub fn rest_of(&mut self, header: &Hashed<Header>, implied: Implied) {
        let Header {
            edition,
            region,
            height,
            parent,
            leader,
            first_tick,
            last_tick,
            inputs,
            changes,
            streams,
            checkpoint,
            amending,
            index,
        } = **header;
        let at = Position { region, height, first_tick, last_tick };
        let guess = expected(self.memory, at, implied);
        self.hash(parent, guess.parent);
        self.hash(inputs, guess.inputs);
        self.hash(changes, guess.changes);
        self.hash(streams, guess.streams);
        self.out.near(Field::Small, leader.0, guess.leader.0);
        // Logs keep packed headers, so one with no index must pack as it did in format 8.
        let rare = (edition, checkpoint, amending, index.is_some());
        if !self
            .flag(rare == (guess.edition, guess.checkpoint, guess.amending, guess.index.is_some()))
        {
            self.plain(&(edition, checkpoint));
            index.iter().for_each(|_| self.plain(&INDEX_MARK));
            self.plain(&amending);
        }
        if let Some(IndexRoots { ticks, counts }) = index {
            self.hash(ticks, guess.index.map_or(Hash::ZERO, |it| it.ticks));
            self.flag(counts.is_some());
            counts.iter().for_each(|hash| self.out.bytes(&hash.0));
        }
        remember(self.memory, header);
    }

    pub(super) fn hash(&mut self, hash: Hash, guess: Hash) {
        if !self.flag(hash == guess) {
            self.out.bytes(&hash.0);
        }
    }
}

impl Unpacker<'_> {
    pub fn position(&mut self) -> Unpacked<Position> {
        self.charge(HEADER_BYTES)?;
        let region = self.region()?;
        let known = self.memory.of(region).header.as_ref();
        let height =
            Height(self.input.near(Field::Height, usual_height(known, self.guess.height))?);
        let usual = usual_tick(known, height, self.guess.tick);
        let first_tick = Tick(self.input.near(Field::Tick, usual)?);
        let last_tick = Tick(first_tick.0.wrapping_add(self.input.number(Field::Small)?));
        (self.guess.height, self.guess.tick) = (height, first_tick);
        Ok(Position { region, height, first_tick, last_tick })
    }

    pub fn header_at(&mut self, at: Position, implied: Implied) -> Unpacked<Hashed<Header>> {
        let mut header = expected(self.memory, at, implied);
        for hash in
            [&mut header.parent, &mut header.inputs, &mut header.changes, &mut header.streams]
        {
            *hash = self.hash(*hash)?;
        }
        header.leader.0 = self.input.near(Field::Small, header.leader.0)?;
        let mut has_index = header.index.is_some();
        if !self.flag()? {
            (header.edition, header.checkpoint) = self.plain()?;
            has_index = self.input.next_byte() == Some(INDEX_MARK);
            has_index.then(|| self.plain::<u8>()).transpose()?;
            header.amending = self.plain()?;
        }
        header.index = has_index.then(|| self.index(header.index)).transpose()?;
        self.charge(header.index.map_or(0, |roots| encoded_len(&roots)))?;
        let again = self.memory.of(at.region).header.clone().filter(|known| **known == header);
        let header = again.unwrap_or_else(|| Hashed::new(header));
        remember(self.memory, &header);
        Ok(header)
    }

    fn index(&mut self, guess: Option<IndexRoots>) -> Unpacked<IndexRoots> {
        let ticks = self.hash(guess.map_or(Hash::ZERO, |it| it.ticks))?;
        let counts = self.flag()?.then(|| self.input.array().map(Hash)).transpose()?;
        Ok(IndexRoots { ticks, counts })
    }

    pub(super) fn hash(&mut self, guess: Hash) -> Unpacked<Hash> {
        if self.flag()? { Ok(guess) } else { self.input.array().map(Hash) }
    }
}

impl Pack for Hashed<Header> {
    fn pack(&self, to: &mut Packer) {
        to.position_of(self);
        to.rest_of(self, Implied::default());
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let at = from.position()?;
        from.header_at(at, Implied::default())
    }
}
