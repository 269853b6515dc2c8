//! A disk in memory that knows which writes have been synced.

use std::{
    io, mem,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use super::MemoryDisk;
use crate::Disk;

#[derive(Default)]
pub struct CachedDisk {
    /// What a reader sees.
    pub cache: MemoryDisk,
    /// What a power loss is sure to leave.
    pub durable: MemoryDisk,
    pub is_slow: AtomicBool,
    crashes: Mutex<Option<Vec<Arc<Self>>>>,
}

impl CachedDisk {
    fn holding(image: &MemoryDisk) -> Arc<Self> {
        let disk = Self::default();
        disk.cache.files().clone_from(&image.files());
        disk.durable.files().clone_from(&image.files());
        Arc::new(disk)
    }

    /// A copy without the writes that were not synced.
    pub fn after_power_loss(&self) -> Arc<Self> {
        Self::holding(&self.durable)
    }

    pub fn bytes(&self) -> usize {
        self.cache.files().values().map(Vec::len).sum()
    }

    /// What a power loss could have left after each operation since the last call. The first call
    /// starts the recording.
    pub fn take_crashes(&self) -> Vec<Arc<Self>> {
        mem::take(self.crashes.lock().expect("no holder panics").get_or_insert_default())
    }

    fn record_crash(&self, image: &MemoryDisk) {
        if let Some(crashes) = &mut *self.crashes.lock().expect("no holder panics") {
            crashes.push(Self::holding(image));
        }
    }
}

impl Disk for CachedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.cache.list()
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        self.cache.size(name)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.cache.read_at(name, offset, len)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // A power loss may tear the write.
        self.cache.write_at(name, offset, &bytes[..bytes.len().min(100)])?;
        self.record_crash(&self.cache);
        self.cache.write_at(name, offset, bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let file = self.cache.read_at(name, 0, usize::MAX)?;
        self.durable.files().insert(name.into(), file);
        self.record_crash(&self.durable);
        Ok(())
    }

    fn is_slow(&self) -> bool {
        self.is_slow.load(Ordering::Relaxed)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.cache.rename(from, to)?;
        let synced = self.durable.files().remove(from).unwrap_or_default();
        self.durable.files().insert(to.into(), synced);
        self.record_crash(&self.durable);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.cache.remove(name)?;
        self.durable.files().remove(name);
        self.record_crash(&self.durable);
        Ok(())
    }
}
