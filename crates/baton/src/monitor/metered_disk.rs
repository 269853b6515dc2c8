//! A disk that counts what is written to it, and times its syncs.

use std::{io, sync::Arc};

use baton_server::{Disk, is_log_file};
use prometheus::{Histogram, IntCounter};

pub struct FileMeters {
    pub written_bytes: IntCounter,
    pub syncs: Histogram,
}

pub struct MeteredDisk {
    pub disk: Arc<dyn Disk>,
    pub log: FileMeters,
    pub other: FileMeters,
}

impl MeteredDisk {
    fn meters(&self, name: &str) -> &FileMeters {
        if is_log_file(name) { &self.log } else { &self.other }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the disk's own method")]
impl Disk for MeteredDisk {
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write_at(name, offset, bytes)?;
        self.meters(name).written_bytes.inc_by(bytes.len() as u64);
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.meters(name).syncs.observe_closure_duration(|| self.disk.sync(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        self.disk.size(name)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.disk.read_at(name, offset, len)
    }

    fn is_slow(&self) -> bool {
        self.disk.is_slow()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn birth(&self, name: &str) -> io::Result<Option<u128>> {
        self.disk.birth(name)
    }
}
