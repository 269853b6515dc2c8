//! A region's whole state after one block. Genesis is the checkpoint at height 0.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub region: RegionId,
    /// The block that it follows; `None` at genesis.
    pub header: Option<Hashed<Header>>,
    /// The serial number of the next entity to be born here.
    pub next_serial: u32,
    pub closed: Kinds,
    /// One for each agency. Genesis has none, since they follow from the world and its residents.
    pub accounts: Vec<Account>,
    /// What agencies claim of their `patch_bytes_per_s`, in order.
    pub claims: Vec<((AgencyId, Claimant), u64)>,
    /// In order of neighbour. A border on which nothing has happened may be left out.
    pub borders: Vec<BorderState>,
    /// Commands for this region alone that have had a final answer, retirements that have missed,
    /// and lists that have been played, in order of id. Each has the tick at which it is forgotten.
    pub answered: Vec<(CommandId, Tick)>,
    /// Entities retired here lately, in order, each with the tick at which it is forgotten.
    pub retired: Vec<(EntityId, Tick)>,
    /// Refused entities that wait for their ids, which others have taken. Only colluders cause any.
    pub set_aside: Vec<Resident>,
    /// The lists of commands that blocks have held and that have yet to expire, in the blocks' order.
    /// Each has its last tick. Execution does not use them, but a leader must not repeat one.
    pub included: Vec<(Hash, Tick)>,
    /// For each resident, the tick since which it has been live here without a break. Genesis has none.
    pub live_since: Vec<Tick>,
    /// The live entities, in order of id.
    pub residents: Vec<Resident>,
    pub appendix: Appendix,
}

/// What checkpoints have gained since format 8. Each part follows its own mark, and takes no bytes
/// if it is empty. So the checkpoints of format 8 keep their hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Appendix {
    pub waiting: WaitingCommands,
    pub keys: KeyRecords,
    pub shapes: Shapes,
    pub uploads: Uploads,
    pub marks: RegionMarks,
}

/// The [`Order::Awaiting`] commands that a region keeps, in order of agency, entity and id.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WaitingCommands(pub Vec<(CommandId, Command)>);

impl Appendix {
    const WAITING: u8 = 1;
    const KEYS: u8 = 2;
    const SHAPES: u8 = 3;
    const UPLOADS: u8 = 4;
    const MARKS: u8 = 5;
}

impl BorshSerialize for Appendix {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_part(Self::WAITING, &self.waiting, writer)?;
        write_part(Self::KEYS, &self.keys, writer)?;
        write_part(Self::SHAPES, &self.shapes, writer)?;
        write_part(Self::UPLOADS, &self.uploads, writer)?;
        write_part(Self::MARKS, &self.marks, writer)
    }
}

impl BorshDeserialize for Appendix {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let next = &mut read_mark(reader)?;
        let waiting = read_part(Self::WAITING, next, reader)?;
        let keys = read_part(Self::KEYS, next, reader)?;
        let shapes = read_part(Self::SHAPES, next, reader)?;
        let uploads = read_part(Self::UPLOADS, next, reader)?;
        let marks = read_part(Self::MARKS, next, reader)?;
        if next.is_some() {
            Err(left_over())
        } else {
            Ok(Self { waiting, keys, shapes, uploads, marks })
        }
    }
}

fn write_part<T: BorshSerialize + Default + PartialEq>(
    mark: u8,
    part: &T,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if *part == T::default() { Ok(()) } else { (mark, part).serialize(writer) }
}

/// Reads a part if its mark is `next`, and then the mark after it.
fn read_part<T: BorshDeserialize + Default + PartialEq>(
    mark: u8,
    next: &mut Option<u8>,
    reader: &mut impl io::Read,
) -> io::Result<T> {
    if *next != Some(mark) {
        return Ok(T::default());
    }
    let part = T::deserialize_reader(reader)?;
    *next = read_mark(reader)?;
    if part == T::default() { Err(left_over()) } else { Ok(part) }
}

fn read_mark(reader: &mut impl io::Read) -> io::Result<Option<u8>> {
    let mut mark = [0];
    Ok((reader.read(&mut mark)? == 1).then_some(mark[0]))
}

fn left_over() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "bytes are left over")
}

impl Checkpoint {
    /// A region's first state. Its entities take the ids that the region would have given them.
    pub fn genesis(region: RegionId, entities: impl IntoIterator<Item = Entity>) -> Self {
        let born_here = |(entity, serial)| {
            Resident::from(Entity { id: EntityId::new(region, serial), ..entity })
        };
        let residents: Vec<_> = entities.into_iter().zip(0..).map(born_here).collect();
        Self {
            region,
            header: None,
            next_serial: residents.len() as u32,
            closed: Kinds::default(),
            accounts: Vec::new(),
            claims: Vec::new(),
            borders: Vec::new(),
            answered: Vec::new(),
            retired: Vec::new(),
            set_aside: Vec::new(),
            included: Vec::new(),
            live_since: Vec::new(),
            residents,
            appendix: Appendix::default(),
        }
    }
}

/// Both streams between a region and one neighbour.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BorderState {
    pub neighbour: RegionId,
    pub severed: bool,
    /// How far the neighbour's stream has been consumed.
    pub consumed: Cursor,
    /// How many of the neighbour's releases have had their verdict.
    pub judged: u64,
    /// How many of our releases are settled.
    pub settled: u64,
    /// H5: what the verdicts have shown of the links. `None` until the first of them.
    pub pace: Option<Pace>,
    /// Where `outbox` starts in our stream, and the number of its first release.
    pub outbox_start: Cursor,
    pub outbox_first_release: u64,
    /// Our batches that the neighbour may still need. Every open release is in one of them.
    pub outbox: Vec<Hashed<Batch>>,
}

impl BorderState {
    /// Whether the neighbour, which must then have more than f liars, has stopped acknowledging our
    /// stream. Nothing more is consumed from it, since each release would add a verdict to keep.
    pub fn is_neglected(&self, limits: &Limits) -> bool {
        is_neglect(self.outbox.iter(), limits)
    }

    /// The frozen copies: each release that is not settled, with its number and its tick.
    pub fn open(&self) -> impl Iterator<Item = (u64, Tick, &Release)> {
        let releases =
            self.outbox.iter().flat_map(|batch| batch.releases.iter().map(|r| (batch.tick, r)));
        let numbered =
            releases.zip(self.outbox_first_release..).map(|((tick, r), number)| (number, tick, r));
        numbered.filter(|(number, ..)| *number >= self.settled)
    }
}
