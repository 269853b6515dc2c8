//! `[disk] sync_ms`, done to a server from outside, so that it can be the real `baton serve`.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::fd::AsRawFd,
    process::Command,
};

use rustix::fs::{MemfdFlags, memfd_create};

const NAME: &str = "slow-sync.so";
const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow-sync.so"));

/// The library is kept in memory, since a temporary folder may not allow code to be run from it.
pub(super) struct SlowDisk {
    library: File,
    sync_us: u64,
}

impl SlowDisk {
    pub fn new(sync_ms: f64) -> io::Result<Self> {
        let mut library = File::from(memfd_create(NAME, MemfdFlags::CLOEXEC)?);
        library.write_all(LIBRARY)?;
        Ok(Self { library, sync_us: (sync_ms * 1e3).round() as u64 })
    }

    pub fn impose(&self, server: &mut Command) {
        let path = format!("/proc/{}/fd/{}", std::process::id(), self.library.as_raw_fd());
        server.env("LD_PRELOAD", path).env("BATON_LAB_SYNC_US", self.sync_us.to_string());
    }

    /// A program that is linked statically takes no notice, and says nothing.
    pub fn is_ignored_by(pid: u32) -> bool {
        // A process that has just died has no maps.
        let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
        maps.contains("[heap]") && !maps.contains(NAME)
    }
}
