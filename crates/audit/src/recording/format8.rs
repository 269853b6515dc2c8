//! Reads a recording of format 8 as if it were one part. Nothing writes to one.
//!
//! Its file has the first line, and then frames, each of which is a length, a CRC-32 and bytes. The
//! first is the preamble, the last is empty, and the others hold an entry each. It has no index, so one
//! is made by reading it through. A chunk is then a stretch of the file, less the entries in it that
//! are of another subject.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom, Take},
    path::Path,
};

use baton_protocol::{Hash, Header, OLDEST_FORMAT, RegionId, Tick, World, decode};
use borsh::BorshDeserialize;

use super::{
    RecordingProblem,
    chunk::{Chunk, Ending, Label, Scan, Subject, Window},
    frames::read_format,
};
use crate::{Coverage, Entry, Span, Spans};

pub const FILE_NAME: &str = "entries.bin";
/// A frame's length and CRC.
const HEAD_BYTES: u64 = 12;
const BUFFER_BYTES: usize = 64 << 10;
const CHUNK_BYTES: u64 = 1 << 20;

/// How much of the file a scan reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    All,
    /// What was synced after the last bookmark. That shows how far each region has got, and no more.
    End,
}

#[derive(BorshDeserialize)]
struct Preamble {
    world: Hash,
    coverage: Coverage,
    /// How much of the file has been synced. A power cut may leave anything after that.
    synced: u64,
    /// Where the last synced [`Entry::Bookmark`] is, or zero.
    bookmark: u64,
}

/// How the entries of each variant of [`Entry`] begin, as far as that is needed.
#[derive(BorshDeserialize)]
enum Opening {
    Genesis(RegionId),
    Block(Header),
    Checkpoint(Header),
    Snapshot,
    Offered,
    Told,
    Delivered,
    Trimmed,
}

/// `newest` is the window of the newest block so far.
fn label(mut entry: &[u8], genesis: Tick, newest: Window) -> Label {
    let mut blocks = Spans::new();
    let subject = match Opening::deserialize(&mut entry) {
        Ok(Opening::Genesis(region)) => Subject::State(region, genesis),
        Ok(Opening::Checkpoint(proof)) => Subject::State(proof.region, proof.checkpoint.tick),
        Ok(Opening::Block(header)) => {
            blocks.insert(header.region, Span::of(&header));
            Subject::Blocks(Window::of(Span::of(&header).end))
        }
        Ok(_) => Subject::Clients(newest),
        Err(_) => Subject::Notes,
    };
    Label { subject, blocks }
}

pub fn scan(
    world: &World,
    path: &Path,
    depth: Depth,
) -> Result<(Coverage, Scan, Ending), RecordingProblem> {
    let mut frames = Frames::open(path, u64::MAX)?;
    let Preamble { world: id, coverage, synced, bookmark } = frames.read_preamble()?;
    if id != world.id() {
        return Err(RecordingProblem::OtherWorld(id));
    }
    let mut indexer = Indexer { newest: Window::of(world.first_tick()), ..Indexer::default() };
    if depth == Depth::End && bookmark > 0 {
        indexer.begin_at(frames.skip_to_bookmark(bookmark)?);
    }
    let is_passive = coverage == Coverage::Passive;
    let ending = loop {
        let start = frames.offset();
        let is_unsynced = is_passive && start >= synced;
        match frames.read::<Entry>(0) {
            Ok(Some(_)) if is_unsynced && depth == Depth::End => {
                break Ending::Cut { unread_bytes: 0 };
            }
            Ok(Some(entry)) => {
                let label = label(&entry, world.first_tick(), indexer.newest);
                indexer.add(&label, start, frames.offset());
            }
            // A recorder that went on took the empty last frame away before it said so.
            Err(RecordingProblem::Truncated(_)) if is_passive && start + HEAD_BYTES >= synced => {
                break Ending::Cut { unread_bytes: 0 };
            }
            Err(RecordingProblem::Truncated(_)) if is_passive => break Ending::Damaged(start),
            // A few zeros look like the last frame.
            Err(RecordingProblem::Damaged(_)) | Ok(None) if is_unsynced => {
                break Ending::Cut { unread_bytes: frames.size - start };
            }
            Ok(None) => break Ending::Finished,
            Err(RecordingProblem::Damaged(offset)) => break Ending::Damaged(offset),
            Err(problem) => return Err(problem),
        }
    };
    Ok((coverage, indexer.scan, ending))
}

pub fn read(path: &Path, chunk: Chunk) -> Result<Vec<Entry>, RecordingProblem> {
    let (mut frames, mut entries) = (Frames::open(path, chunk.end)?, Vec::new());
    frames.skip_to(chunk.start)?;
    let genesis = if let Subject::State(_, tick) = chunk.subject { tick } else { Tick(0) };
    let newest = chunk.subject.window().unwrap_or_default();
    while frames.offset() < chunk.end {
        let start = frames.offset();
        let entry = frames.read::<Entry>(0)?.ok_or(RecordingProblem::Damaged(start))?;
        if label(&entry, genesis, newest).subject == chunk.subject {
            entries.push(decode(&entry).map_err(|_| RecordingProblem::Damaged(start))?);
        }
    }
    Ok(entries)
}

#[derive(Default)]
struct Indexer {
    scan: Scan,
    /// Which is the last chunk of each subject.
    last: BTreeMap<Subject, usize>,
    newest: Window,
}

impl Indexer {
    fn begin_at(&mut self, bookmark: BTreeMap<RegionId, [Tick; 2]>) {
        for (region, [start, end]) in bookmark {
            let blocks = Spans::from_iter((start < end).then_some((region, Span { start, end })));
            self.scan.contents.add(&Label { subject: Subject::State(region, start), blocks });
        }
    }

    fn add(&mut self, label: &Label, start: u64, end: u64) {
        if let Subject::Blocks(window) = label.subject {
            self.newest = self.newest.max(window);
        }
        let last = self.last.get(&label.subject).map(|last| &mut self.scan.chunks[*last]);
        if let Some(last) = last.filter(|last| end - last.start <= CHUNK_BYTES) {
            last.end = end;
            return self.scan.contents.add(label);
        }
        self.last.insert(label.subject, self.scan.chunks.len());
        self.scan.add(label, start, end);
    }
}

struct Frames {
    /// Limited to the file's size, so that a damaged length cannot ask for more memory than that.
    file: Take<BufReader<File>>,
    size: u64,
}

impl Frames {
    /// It takes the file to end at `end`, if that comes first.
    fn open(path: &Path, end: u64) -> io::Result<Self> {
        let file = File::open(path)?;
        let size = file.metadata()?.len().min(end);
        Ok(Self { file: BufReader::with_capacity(BUFFER_BYTES, file).take(size), size })
    }

    /// Where the next frame begins.
    fn offset(&self) -> u64 {
        self.size - self.file.limit()
    }

    fn skip_to(&mut self, offset: u64) -> io::Result<()> {
        self.file.get_mut().seek(SeekFrom::Start(offset))?;
        self.file.set_limit(self.size.saturating_sub(offset));
        Ok(())
    }

    /// Stays where it is if there is no bookmark, as in a copy that ends before it.
    fn skip_to_bookmark(&mut self, offset: u64) -> io::Result<BTreeMap<RegionId, [Tick; 2]>> {
        let before = self.offset();
        self.skip_to(offset.min(self.size))?;
        match self.read::<Entry>(0).ok().flatten().and_then(|bytes| decode(&bytes).ok()) {
            Some(Entry::Bookmark(spans)) => Ok(spans),
            _ => self.skip_to(before).map(|()| BTreeMap::new()),
        }
    }

    /// The format goes into the preamble's CRC, so that a damaged first line cannot name another.
    fn read_preamble(&mut self) -> Result<Preamble, RecordingProblem> {
        let salt = read_format(&mut self.file)?.0 - OLDEST_FORMAT.0;
        let bytes = self.read::<Preamble>(salt.into())?;
        bytes.and_then(|bytes| decode(&bytes).ok()).ok_or(RecordingProblem::NotARecording)
    }

    /// The bytes of a `T`, or `None` for the last frame.
    fn read<T: BorshDeserialize>(
        &mut self,
        salt: u32,
    ) -> Result<Option<Vec<u8>>, RecordingProblem> {
        let damaged = RecordingProblem::Damaged(self.offset());
        let head = self.read_bytes(HEAD_BYTES)?;
        let Ok((length, sum)) = decode::<(u64, u32)>(&head) else { return Err(damaged) };
        let sum = sum ^ salt;
        if length > self.file.limit() && !self.is_part_of::<T>(sum) {
            return Err(damaged);
        }
        let bytes = self.read_bytes(length)?;
        if crc32fast::hash(&bytes) != sum || (length == 0 && self.file.limit() > 0) {
            return Err(damaged);
        }
        Ok((length > 0).then_some(bytes))
    }

    /// Tells a cut from a damaged length, for a frame that claims to be longer than the rest of the
    /// file. The CRC does not cover the length. But after a real cut, the rest of the file is the
    /// start of one value, so decoding it fails only on reaching the end.
    fn is_part_of<T: BorshDeserialize>(&mut self, sum: u32) -> bool {
        let is_last_frame = self.file.limit() == 0 && sum == crc32fast::hash(&[]);
        !is_last_frame && T::deserialize_reader(&mut self.file).is_err() && self.file.limit() == 0
    }

    fn read_bytes(&mut self, length: u64) -> Result<Vec<u8>, RecordingProblem> {
        if length > self.file.limit() {
            return Err(RecordingProblem::Truncated(self.size));
        }
        let mut bytes = vec![0; length as usize];
        self.file.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}
