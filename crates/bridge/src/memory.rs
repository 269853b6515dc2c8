//! The file in which a TAK bridge keeps what it has heard, for the next bridge.
//!
//! It is a log of batches, each with its length and checksum, and a thing's last record counts. A
//! batch that a crash has cut short is left out, since nothing was done on account of it. Once half
//! of the records are outdated, a new file takes its place.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use baton_protocol::{EntityKey, decode, encode};
use baton_setup::{FileError, NewFile, Readers, make_folder};

use crate::order::Events;

const MAGIC: &[u8] = b"baton TAK memory 1\n";
/// A file with few things is not written anew for every few events.
const SPARE_RECORDS: usize = 10_000;

pub type Record = (EntityKey, Events);

pub struct Memory {
    path: PathBuf,
    /// `None` while its end may be a broken batch, which would hide any that followed.
    file: Option<File>,
    records: usize,
    _lock: File,
}

impl Memory {
    /// Also returns its records, from the oldest. It makes the file if there is none.
    pub fn open(path: &Path) -> Result<(Self, Vec<Record>), FileError> {
        let _lock = lock(path).map_err(|error| FileError::new(path, error))?;
        let records = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) => return Err(FileError::new(path, error)),
            Ok(bytes) if bytes.is_empty() => Vec::new(),
            Ok(bytes) => {
                let batches = bytes.strip_prefix(MAGIC);
                records_in(batches.ok_or(FileError::new(path, "is not a TAK bridge's memory"))?)
            }
        };
        let mut memory = Self { path: path.into(), file: None, records: 0, _lock };
        memory.replace(&records)?;
        Ok((memory, records))
    }

    /// Whether to append the next records, and not to replace them all. So many things are remembered.
    pub fn has_room(&self, things: usize) -> bool {
        self.file.is_some() && self.records <= 2 * things + SPARE_RECORDS
    }

    /// They are on the disk when it returns.
    pub fn append(&mut self, records: &[Record]) -> Result<(), FileError> {
        let append = |mut file: File| {
            file.write_all(&batch(records))?;
            file.sync_data().map(|()| file)
        };
        let file = self.file.take().ok_or(io::Error::other("an earlier write has failed"));
        self.file = Some(file.and_then(append).map_err(|it| FileError::new(&self.path, it))?);
        self.records += records.len();
        Ok(())
    }

    pub fn replace(&mut self, records: &[Record]) -> Result<(), FileError> {
        self.file = None;
        let new = NewFile::holding(&self.path, Readers::Owner, &[MAGIC, &batch(records)].concat())?;
        let file = new.file().try_clone().map_err(|error| FileError::new(&self.path, error))?;
        new.replace()?;
        (self.file, self.records) = (Some(file), records.len());
        Ok(())
    }
}

/// The lock is on a file of its own, since the memory's is replaced.
fn lock(path: &Path) -> io::Result<File> {
    make_folder(path.parent().unwrap_or(Path::new("")), Readers::Owner)?;
    let file = File::create(path.with_added_extension("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::other("another bridge is using it: give this one another --name"))
        }
    }
}

fn batch(records: &[Record]) -> Vec<u8> {
    let bytes = encode(&records);
    encode(&(crc32fast::hash(&bytes), bytes))
}

fn records_in(mut batches: &[u8]) -> Vec<Record> {
    let mut records = Vec::new();
    while !batches.is_empty() {
        let next = <(u32, Vec<u8>) as borsh::BorshDeserialize>::deserialize(&mut batches).ok();
        let sound = next.filter(|(checksum, bytes)| *checksum == crc32fast::hash(bytes));
        let Some(batch) = sound.and_then(|(_, bytes)| decode::<Vec<Record>>(&bytes).ok()) else {
            tracing::warn!(
                "the end of the bridge's memory is unfinished or damaged, and is left out"
            );
            break;
        };
        records.extend(batch);
    }
    records
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::{Memory, Record, SPARE_RECORDS};

    fn records(keys: &[&str]) -> Vec<Record> {
        keys.iter().map(|key| (key.parse().unwrap(), Default::default())).collect()
    }

    #[test]
    fn a_crash_at_any_byte_loses_only_the_batch_that_was_being_written() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("new/tak.memory");
        let (mut memory, _) = Memory::open(&path).unwrap();
        memory.append(&records(&["a"])).unwrap();
        let synced = fs::read(&path).unwrap().len();
        memory.append(&records(&["b"])).unwrap();
        drop(memory);
        let whole = fs::read(&path).unwrap();
        let cut = (synced..whole.len()).step_by(7).map(|end| whole[..end].to_vec());
        let zeroed = [&whole[..synced], &vec![0; whole.len() - synced]].concat();
        for left in cut.chain([zeroed]) {
            fs::write(&path, left).unwrap();
            Memory::open(&path).unwrap().0.append(&records(&["c"])).unwrap();
            assert_eq!(Memory::open(&path).unwrap().1, records(&["a", "c"]));
        }
    }

    #[test]
    fn it_asks_to_be_replaced_before_it_outgrows_its_things() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tak.memory");
        let (mut memory, _) = Memory::open(&path).unwrap();
        memory.append(&records(&["a"; SPARE_RECORDS + 3])).unwrap();
        assert_eq!([1, 2].map(|things| memory.has_room(things)), [false, true]);
        memory.replace(&records(&["a"])).unwrap();
        memory.append(&records(&["b"])).unwrap();
        drop(memory);
        assert_eq!(Memory::open(&path).unwrap().1, records(&["a", "b"]));
    }

    #[test]
    fn another_file_or_another_bridges_memory_is_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let [used, other] = ["tak.memory", "fire.key"].map(|name| folder.path().join(name));
        let _first = Memory::open(&used).unwrap();
        assert!(Memory::open(&used).err().unwrap().problem.contains("another bridge"));
        fs::write(&other, "secret").unwrap();
        assert!(Memory::open(&other).err().unwrap().problem.contains("is not"));
        assert_eq!(fs::read(&other).unwrap(), b"secret");
    }
}
