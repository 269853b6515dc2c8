//! A file that holds a counter's reading. A damaged one says nothing.
//!
//! A second store's also has two slots, which take copies of the log's flushes in turn. A slot counts
//! as a reading only if its copy is whole. So a power cut that tears one leaves the flush before.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use baton_protocol::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rustix::fs::{Advice, fadvise};

use super::Reading;
use crate::disk::{PAGE, timed};

/// Enough for a flush of a stampede. A longer one is counted after the log's sync.
pub(super) const SLOT_BYTES: usize = 512 << 10;

/// The reading and the slots' labels are in the first sector, each at a multiple of this.
const RECORD_BYTES: usize = 32;

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Label {
    sequence: u64,
    len: u32,
    crc: u32,
}

impl Label {
    fn of(sequence: u64, copy: &[u8]) -> Self {
        Self { sequence, len: copy.len() as u32, crc: crc32fast::hash(copy) }
    }
}

pub(super) struct Cell {
    pub path: PathBuf,
    file: File,
    pub at_start: Reading,
    /// The newest whole copy at the start, and the slot that holds it.
    pub copy: Bytes,
    pub slot: usize,
}

impl Cell {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let mut options = File::options();
        let file =
            options.read(true).write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        let (mut at_start, labels) = read_records(&file)?;
        let (mut copy, mut slot) = (Bytes::new(), 0);
        for (index, label) in labels.into_iter().enumerate().filter(|(_, it)| it.len > 0) {
            let Some(bytes) = read_copy(&file, index, label)? else {
                // Nothing was signed for it, so it must not seem to be ahead of the next run.
                file.write_all_at(&record(&Label::default()), label_offset_of(index))?;
                continue;
            };
            if label.sequence >= at_start.sequence {
                at_start = Reading { sequence: label.sequence, is_last: true };
                (copy, slot) = (bytes, index);
            }
        }
        // This takes the file's room now, when a full volume can still be done without.
        file.write_all_at(&record(&at_start), 0)?;
        Ok(Self { path, file, at_start, copy, slot })
    }

    /// Gives the slots their disk blocks, which makes syncing them far cheaper.
    pub fn make_slots(&self) -> io::Result<()> {
        let length = self.file.metadata()?.len();
        let zeros = vec![0; offset_of(2).saturating_sub(length) as usize];
        self.file.write_all_at(&zeros, length)?;
        // The slots are not to be read back with every look at the labels.
        fadvise(&self.file, 0, None, Advice::Random)?;
        self.file.sync_data()
    }

    /// The highest number in the file. It goes past the kernel's cache, which is part of a snapshot of
    /// the memory.
    pub fn read_from_device(&self) -> io::Result<u64> {
        let read = || {
            fadvise(&self.file, 0, None, Advice::DontNeed)?;
            let (reading, [first, second]) = read_records(&self.file)?;
            Ok(reading.sequence.max(first.sequence).max(second.sequence))
        };
        read().map_err(|error| naming(&self.path, error))
    }

    pub fn write(&self, reading: Reading) -> io::Result<()> {
        self.file.write_all_at(&record(&reading), 0).map_err(|it| naming(&self.path, it))
    }

    pub fn save(&self, reading: Reading) -> io::Result<()> {
        self.write(reading)?;
        self.file.sync_data().map_err(|error| naming(&self.path, error))
    }

    pub fn save_copy(&self, slot: usize, sequence: u64, copy: &[u8]) -> io::Result<()> {
        assert!(copy.len() <= SLOT_BYTES, "a copy stays within its slot");
        let save = || {
            self.file.write_all_at(copy, offset_of(slot))?;
            self.file.write_all_at(&record(&Label::of(sequence, copy)), label_offset_of(slot))?;
            self.file.sync_data()
        };
        timed("sync", "the second store", save).map_err(|error| naming(&self.path, error))
    }
}

/// The newest whole copy in a file, which is left as it is.
pub(super) fn peek_at_copy(path: &Path) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let (_, labels) = read_records(&file)?;
    let newer = usize::from(labels[1].sequence > labels[0].sequence);
    let older = read_copy(&file, 1 - newer, labels[1 - newer])?;
    Ok(read_copy(&file, newer, labels[newer])?.or(older).unwrap_or_default())
}

/// `None` if it is torn.
fn read_copy(file: &File, slot: usize, label: Label) -> io::Result<Option<Bytes>> {
    let mut bytes = vec![0; SLOT_BYTES.min(label.len as usize)];
    file.read_at(&mut bytes, offset_of(slot))?;
    Ok((Label::of(label.sequence, &bytes) == label).then(|| bytes.into()))
}

pub(super) fn offset_of(slot: usize) -> u64 {
    (PAGE + slot * SLOT_BYTES) as u64
}

fn label_offset_of(slot: usize) -> u64 {
    ((1 + slot) * RECORD_BYTES) as u64
}

/// A value and its CRC.
fn record(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(value, crc32fast::hash(&encode(value))))
}

fn read_records(file: &File) -> io::Result<(Reading, [Label; 2])> {
    fn parse<T: BorshSerialize + BorshDeserialize + Default>(bytes: &[u8]) -> T {
        let bytes = &bytes[..record(&T::default()).len()];
        let value = decode::<(T, u32)>(bytes).ok().map(|(value, _)| value);
        value.filter(|it| record(it) == bytes).unwrap_or_default()
    }
    let mut records = [[0; RECORD_BYTES]; 3];
    file.read_at(records.as_flattened_mut(), 0)?;
    Ok((parse(&records[0]), [parse(&records[1]), parse(&records[2])]))
}

pub(super) fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
