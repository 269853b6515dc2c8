//! The file in which a bridge keeps what it has heard, for the next bridge.
//!
//! It is a log of records, and a thing's last counts. What a crash has cut short is left out, since
//! nothing was done on account of it. Once half of the records are outdated, a new file takes its place.

mod frames;

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use baton_protocol::{EntityKey, Hash};
use baton_setup::{FileError, NewFile, Readers, make_folder, read_if_there, sync_names};
use frames::{MAGIC, batch};

use crate::order::Events;

/// A file with few things is not written anew for every few events.
const SPARE_RECORDS: usize = 10_000;

pub type Record = (EntityKey, Events);

pub struct Memory {
    path: PathBuf,
    world: Hash,
    /// `None` after a write has failed, which leaves it unknown what the disk has.
    file: Option<File>,
    records: usize,
    is_whole: bool,
    _lock: File,
}

impl Memory {
    /// Also returns its records, from the oldest. It makes the file if there is none.
    pub fn open(path: &Path, world: Hash) -> Result<(Self, Vec<Record>), FileError> {
        let _lock = lock(path).map_err(|error| FileError::new(path, error))?;
        let bytes = read_if_there(path)?.unwrap_or_default();
        let read = frames::read(&bytes, world);
        let (records, has_lost_some) =
            read.ok_or(FileError::new(path, "is not a TAK bridge's memory"))?;
        let aside = path.with_added_extension("damaged");
        if has_lost_some {
            NewFile::holding(&aside, Readers::Owner, &bytes)?.replace()?;
        }
        let is_whole = !fs::exists(&aside).map_err(|error| FileError::new(&aside, error))?;
        if !is_whole {
            tracing::error!(
                "the bridge's memory has lost records, so entities that earlier bridges left stay, as \
                 unconfirmed. Check them, delete {}, and restart the bridge",
                aside.display()
            );
        }
        let mut memory = Self { path: path.into(), world, file: None, records: 0, is_whole, _lock };
        memory.replace(&records)?;
        Ok((memory, records))
    }

    /// If not, an entity may be a live marker's though no record says so.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Whether to append the next records, and not to replace them all. So many things are remembered.
    pub fn has_room(&self, things: usize) -> bool {
        self.file.is_some() && self.records <= 2 * things + SPARE_RECORDS
    }

    /// They are on the disk when it returns.
    pub fn append(&mut self, records: &[Record]) -> Result<(), FileError> {
        let bytes = batch(self.world, self.records, records);
        let append = |mut file: File| {
            file.write_all(&bytes)?;
            file.sync_data().map(|()| file)
        };
        let file = self.file.take().ok_or(io::Error::other("an earlier write has failed"));
        self.file = Some(file.and_then(append).map_err(|it| FileError::new(&self.path, it))?);
        self.records += records.len();
        Ok(())
    }

    pub fn replace(&mut self, records: &[Record]) -> Result<(), FileError> {
        self.file = None;
        let bytes = [MAGIC, &batch(self.world, 0, records)].concat();
        let new = NewFile::holding(&self.path, Readers::Owner, &bytes)?;
        let file = new.file().try_clone().map_err(|error| FileError::new(&self.path, error))?;
        new.replace()?;
        (self.file, self.records) = (Some(file), records.len());
        Ok(())
    }
}

/// The lock is on a file of its own, since the memory's is replaced.
fn lock(path: &Path) -> io::Result<File> {
    let folder = path.parent().unwrap_or(Path::new(""));
    make_folder(folder, Readers::Owner)?;
    sync_names(folder)?;
    let file = File::create(path.with_added_extension("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::other("another bridge is using it: give this one another --name"))
        }
    }
}

#[cfg(test)]
mod tests;
