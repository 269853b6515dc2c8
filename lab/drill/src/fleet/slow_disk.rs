//! `[disk]` and `slow_disk`, done from outside, so that a server can be the real `baton serve`.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::{self, File},
    io::{self, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    process::Command,
};

use baton_protocol::ServerId;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::scenario::{Harm, Scenario};

const NAME: &str = "slow-sync.so";
const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow-sync.so"));

/// The library is kept in memory, since a temporary folder may not allow code to be run from it.
pub(super) struct SlowDisk {
    library: File,
    usual_ms: f64,
    /// What the library reads at each sync.
    settings: BTreeMap<ServerId, File>,
}

impl SlowDisk {
    /// `None` if the scenario slows no disk.
    pub fn for_scenario(scenario: &Scenario) -> io::Result<Option<Self>> {
        let usual_ms = scenario.disk.unwrap_or_default().sync_ms;
        if usual_ms == 0.0 && scenario.faults.iter().all(|fault| fault.harm != Harm::SlowDisk) {
            return Ok(None);
        }
        let mut library = File::from(memfd_create(NAME, MemfdFlags::CLOEXEC)?);
        library.write_all(LIBRARY)?;
        Ok(Some(Self { library, usual_ms, settings: BTreeMap::new() }))
    }

    /// From now on the server's syncs take this long, or as long as usual if that is longer.
    pub fn set(&mut self, server: ServerId, sync_ms: f64) -> io::Result<()> {
        let setting = match self.settings.entry(server) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(memfd_create("sync-us", MemfdFlags::CLOEXEC)?.into()),
        };
        let micros = (sync_ms.max(self.usual_ms) * 1e3).round() as u64;
        setting.write_all_at(&micros.to_le_bytes(), 0)
    }

    /// The server must have been [`Self::set`].
    pub fn impose(&self, server: ServerId, command: &mut Command) {
        let path = |file: &File| format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
        command.env("LD_PRELOAD", path(&self.library));
        command.env("BATON_LAB_SYNC_FILE", path(&self.settings[&server]));
    }

    /// A program that is linked statically takes no notice, and says nothing.
    pub fn is_ignored_by(pid: u32) -> bool {
        // A process that has just died has no maps.
        let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
        maps.contains("[heap]") && !maps.contains(NAME)
    }
}
