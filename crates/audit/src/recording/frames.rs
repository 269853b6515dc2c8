//! The frames of a recording's file: each is a length, a CRC-32 and bytes.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom, Take, Write},
};

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

use super::RecordingProblem;
use crate::Coverage;

/// The first line is this, the format and a newline, in every format.
const MAGIC: &[u8] = b"baton recording ";
// A recorder that goes on with an older recording writes its own first line over the old one.
const _: () = assert!(OLDEST_FORMAT.0.ilog10() == FORMAT.0.ilog10());
/// A frame's length and CRC.
const HEAD_BYTES: u64 = 12;
pub const BUFFER_BYTES: usize = 1 << 20;

/// The first frame. It is written again after each sync, and lies within the file's first sector, so
/// a power cut leaves it either old or new.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Preamble {
    pub world: Hash,
    pub coverage: Coverage,
    /// How much of the file has been synced. A power cut may leave anything after that.
    pub synced: u64,
    /// Where the last synced [`Entry::Bookmark`](crate::Entry::Bookmark) is, or zero.
    pub bookmark: u64,
}

impl Preamble {
    /// With the first line.
    pub fn to_bytes(self) -> io::Result<Vec<u8>> {
        let mut bytes = MAGIC.to_vec();
        writeln!(bytes, "{FORMAT}")?;
        write_salted(&mut bytes, &encode(&self), salt(FORMAT))?;
        Ok(bytes)
    }
}

/// Goes into the preamble's CRC, so that a damaged first line cannot name another format that we read.
fn salt(format: Format) -> u32 {
    (format.0 - OLDEST_FORMAT.0).into()
}

/// Returns how many bytes it has written.
pub fn write_frame(file: &mut impl Write, bytes: &[u8]) -> io::Result<u64> {
    write_salted(file, bytes, 0)
}

fn write_salted(file: &mut impl Write, bytes: &[u8], salt: u32) -> io::Result<u64> {
    borsh::to_writer(&mut *file, &(bytes.len() as u64, crc32fast::hash(bytes) ^ salt))?;
    file.write_all(bytes)?;
    Ok(HEAD_BYTES + bytes.len() as u64)
}

pub struct Frames {
    /// Limited to the file's size, so that a damaged length cannot ask for more memory than that.
    file: Take<BufReader<File>>,
    pub size: u64,
    pub entries_read: u64,
}

impl Frames {
    pub fn new(file: File) -> io::Result<Self> {
        let size = file.metadata()?.len();
        let file = BufReader::with_capacity(BUFFER_BYTES, file).take(size);
        Ok(Self { file, size, entries_read: 0 })
    }

    /// Where the next frame begins.
    pub fn offset(&self) -> u64 {
        self.size - self.file.limit()
    }

    pub fn skip_to(&mut self, offset: u64) -> io::Result<()> {
        self.file.get_mut().seek(SeekFrom::Start(offset))?;
        self.file.set_limit(self.size.saturating_sub(offset));
        Ok(())
    }

    /// Reads the file's first line and its first frame.
    pub fn read_preamble(&mut self) -> Result<Preamble, RecordingProblem> {
        let format = self.read_format()?;
        format.require_readable()?;
        self.read_salted(salt(format))?.ok_or(RecordingProblem::NotARecording)
    }

    fn read_format(&mut self) -> Result<Format, RecordingProblem> {
        if self.read_bytes(MAGIC.len() as u64)? != MAGIC {
            return Err(RecordingProblem::NotARecording);
        }
        let mut digits = String::new();
        loop {
            match self.read_bytes(1)?[0] {
                b'\n' => return digits.parse().map_err(|_| RecordingProblem::NotARecording),
                digit @ b'0'..=b'9' if digits.len() < 5 => digits.push(digit.into()),
                _ => return Err(RecordingProblem::NotARecording),
            }
        }
    }

    /// `None` for the last frame.
    pub fn read<T: BorshDeserialize>(&mut self) -> Result<Option<T>, RecordingProblem> {
        self.read_salted(0)
    }

    fn read_salted<T: BorshDeserialize>(
        &mut self,
        salt: u32,
    ) -> Result<Option<T>, RecordingProblem> {
        let head = self.read_bytes(HEAD_BYTES)?;
        let damaged = RecordingProblem::Damaged(self.entries_read);
        let Ok((length, sum)) = decode::<(u64, u32)>(&head) else { return Err(damaged) };
        let sum = sum ^ salt;
        if length > self.file.limit() && !self.is_part_of::<T>(sum) {
            return Err(damaged);
        }
        let bytes = self.read_bytes(length)?;
        if crc32fast::hash(&bytes) != sum {
            return Err(damaged);
        }
        if length == 0 && self.file.limit() == 0 {
            return Ok(None);
        }
        decode(&bytes).map(Some).map_err(|_| damaged)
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
            return Err(RecordingProblem::Truncated(self.entries_read));
        }
        let mut bytes = vec![0; length as usize];
        self.file.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}
