//! The layout of a part's file.
//!
//! ```text
//! baton recording 10      the first line
//! preamble
//! label, packed entries   for each chunk
//! no label, contents, index   once the part is finished
//! ```
//!
//! All but the first line are frames: a length, a CRC-32 of the bytes, a CRC-32 of those two, and the
//! bytes. So damage to a length never passes for a cut.

use std::{fs::File, io::Read, os::unix::fs::FileExt};

use baton_protocol::{FORMAT, Format, Hash, decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};

use super::RecordingProblem;
use crate::Coverage;

/// The first line is this, the format and a newline, in every format.
const MAGIC: &[u8] = b"baton recording ";
const HEAD_BYTES: u64 = 16;

/// The first frame. It is written again after each sync, and lies within the file's first sector, so
/// a power cut leaves it either old or new.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Preamble {
    /// As in the first line, which has no CRC.
    pub format: Format,
    pub world: Hash,
    pub coverage: Coverage,
    /// How much of the file has been synced. A power cut may leave anything after that.
    pub synced: u64,
    /// Where the last chunk ends if the part is finished, and zero until then.
    pub chunks_end: u64,
}

impl Preamble {
    /// That of a file that has nothing else.
    pub fn new(world: Hash, coverage: Coverage) -> Self {
        let empty = Self { format: FORMAT, world, coverage, synced: 0, chunks_end: 0 };
        Self { synced: empty.to_bytes().len() as u64, ..empty }
    }

    /// With the first line.
    pub fn to_bytes(self) -> Vec<u8> {
        let mut bytes = [MAGIC, format!("{}\n", self.format).as_bytes()].concat();
        push_frame(&mut bytes, &encode(&self));
        bytes
    }
}

pub fn push_frame(file: &mut Vec<u8>, bytes: &[u8]) {
    let head = encode(&(bytes.len() as u64, crc32fast::hash(bytes)));
    file.extend([&head[..], &crc32fast::hash(&head).to_le_bytes()].concat());
    file.extend_from_slice(bytes);
}

/// Reads the first line, and refuses a format that this build does not know.
pub fn read_format(file: &mut impl Read) -> Result<Format, RecordingProblem> {
    let mut line = Vec::new();
    while line.last() != Some(&b'\n') {
        if file.take(1).read_to_end(&mut line)? == 0 {
            return Err(RecordingProblem::Truncated(line.len() as u64));
        }
        if !(MAGIC.starts_with(&line) || line.starts_with(MAGIC)) || line.len() > MAGIC.len() + 6 {
            return Err(RecordingProblem::NotARecording);
        }
    }
    let digits = str::from_utf8(&line[MAGIC.len()..line.len() - 1]).unwrap_or_default();
    let format: Format = digits.parse().map_err(|_| RecordingProblem::NotARecording)?;
    format.require_readable()?;
    Ok(format)
}

/// Reads the frames of a stretch of a file.
pub struct Frames<'a> {
    pub file: &'a File,
    /// Where the next frame begins.
    pub offset: u64,
    /// It is at most the file's size, so no length can ask for more memory than that.
    pub end: u64,
}

impl Frames<'_> {
    pub fn read<T: BorshDeserialize>(&mut self) -> Result<T, RecordingProblem> {
        let damaged = RecordingProblem::Damaged(self.offset);
        decode(&self.read_bytes()?).map_err(|_| damaged)
    }

    pub fn read_bytes(&mut self) -> Result<Vec<u8>, RecordingProblem> {
        let damaged = RecordingProblem::Damaged(self.offset);
        let (length, sum) = self.read_head()?;
        Some(self.take(length)?).filter(|bytes| crc32fast::hash(bytes) == sum).ok_or(damaged)
    }

    pub fn skip(&mut self) -> Result<(), RecordingProblem> {
        let (length, _) = self.read_head()?;
        self.pass(length).map(drop)
    }

    fn read_head(&mut self) -> Result<(u64, u32), RecordingProblem> {
        let damaged = RecordingProblem::Damaged(self.offset);
        let head = self.take(HEAD_BYTES)?;
        let is_sound = |(_, sum): &((u64, u32), u32)| crc32fast::hash(&head[..12]) == *sum;
        decode(&head).ok().filter(is_sound).map(|(head, _)| head).ok_or(damaged)
    }

    fn take(&mut self, length: u64) -> Result<Vec<u8>, RecordingProblem> {
        let offset = self.pass(length)?;
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    /// Returns where those bytes begin.
    fn pass(&mut self, length: u64) -> Result<u64, RecordingProblem> {
        if self.end.checked_sub(self.offset) < Some(length) {
            return Err(RecordingProblem::Truncated(self.end));
        }
        self.offset += length;
        Ok(self.offset - length)
    }
}
