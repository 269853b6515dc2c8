//! A disk that loses its power whenever the process is killed.
//!
//! The kernel keeps what a killed process wrote, synced or not. So here a write stays in the
//! process's own memory until it is synced, and goes with it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    sync::{Arc, Mutex, MutexGuard},
};

use baton_server::Disk;

/// One file's writes, oldest first, each with its offset.
type Writes = Vec<(u64, Vec<u8>)>;

pub(super) struct Volatile<D> {
    durable: D,
    /// A lock for each file, so that the log never waits for a checkpoint's sync.
    unsynced: Mutex<BTreeMap<String, Arc<Mutex<Writes>>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding the lock")
}

impl<D> Volatile<D> {
    pub fn new(durable: D) -> Self {
        Self { durable, unsynced: Mutex::default() }
    }

    fn writes(&self, name: &str) -> Option<Arc<Mutex<Writes>>> {
        lock(&self.unsynced).get(name).cloned()
    }
}

impl<D: Disk> Disk for Volatile<D> {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = BTreeSet::from_iter(self.durable.list()?);
        names.extend(lock(&self.unsynced).keys().cloned());
        Ok(names.into_iter().collect())
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        self.durable.size(name)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let Some(writes) = self.writes(name) else {
            return self.durable.read_at(name, offset, len);
        };
        let writes = lock(&writes);
        let mut bytes = or_absent(self.durable.read_at(name, offset, len))?;
        for (at, written) in writes.iter() {
            let end = (at + written.len() as u64).saturating_sub(offset).min(len as u64) as usize;
            bytes.resize(bytes.len().max(end), 0);
            let start = at.saturating_sub(offset) as usize;
            if start < end {
                let skipped = offset.saturating_sub(*at) as usize;
                bytes[start..end].copy_from_slice(&written[skipped..][..end - start]);
            }
        }
        Ok(bytes)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let writes = lock(&self.unsynced).entry(name.into()).or_default().clone();
        lock(&writes).push((offset, bytes.into()));
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        if let Some(writes) = self.writes(name) {
            let mut writes = lock(&writes);
            writes.drain(..).try_for_each(|(at, bytes)| self.durable.write_at(name, at, &bytes))?;
        }
        self.durable.sync(name)
    }

    fn is_slow(&self) -> bool {
        self.durable.is_slow()
    }

    /// The new name is durable. What was not synced under the old one still is not.
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let writes = self.writes(from);
        if writes.is_some() {
            self.durable.write_at(from, 0, &[])?;
        }
        self.durable.rename(from, to)?;
        let mut unsynced = lock(&self.unsynced);
        unsynced.retain(|name, _| name != from && name != to);
        unsynced.extend(writes.map(|writes| (to.to_owned(), writes)));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let was_written = lock(&self.unsynced).remove(name).is_some();
        let removed = self.durable.remove(name);
        if was_written { or_absent(removed) } else { removed }
    }
}

/// For a file that may never have been synced.
fn or_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use baton_server::Folder;

    use super::*;

    #[test]
    fn all_that_was_written_can_be_read_but_only_what_was_synced_survives() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Volatile::new(Folder::open(folder.path()).unwrap());
        disk.write_at("log", 0, b"synced").unwrap();
        disk.sync("log").unwrap();
        disk.write_at("log", 4, b"ING on").unwrap();
        disk.write_at("new", 0, b"never").unwrap();
        disk.write_at("draft", 0, b"hasty").unwrap();
        disk.rename("draft", "final").unwrap();
        assert_eq!(disk.read_at("log", 0, usize::MAX).unwrap(), b"syncING on");
        assert_eq!(disk.read_at("log", 5, 3).unwrap(), b"NG ");
        assert_eq!(disk.read_at("log", 0, 2).unwrap(), b"sy");
        assert_eq!(disk.read_at("final", 0, 9).unwrap(), b"hasty");
        assert_eq!(disk.list().unwrap(), ["final", "log", "new"]);

        drop(disk);
        let after = Folder::open(folder.path()).unwrap();
        assert_eq!(after.read_at("log", 0, 99).unwrap(), b"synced");
        assert_eq!(after.read_at("final", 0, 99).unwrap(), b"");
        assert!(after.read_at("new", 0, 99).is_err());
    }
}
