//! Upgrading a stopped server's disk from format 8, which had no council.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
};

use baton_group::{LogRecord, LoggedVotes};
use baton_protocol::{
    AmendingStep, CertifiedEntry, FORMAT, Format, Frontier, Now, RegionId, SecretKey, World,
    format8,
};

use super::{
    Store,
    identity::{disk_format, mark_format, server_with},
};
use crate::{Disk, ServerError, tuning::SEGMENT_BYTES};

/// Where a disk says that the world stood.
pub struct Survey {
    /// `None` for a folder that is empty, or whose identity file is lost.
    pub format: Option<Format>,
    pub schedule: Option<Arc<format8::SignedSchedule>>,
    /// The furthest block of its regions.
    pub frontier: Option<Frontier>,
    /// A bill that the clerk was enacting.
    pub locked: Option<format8::LockedBill>,
    /// The council's newest entry, if the disk has been given one.
    pub entry: Option<Arc<CertifiedEntry>>,
}

/// Reads a disk's whole log, and adds its amendments to the world. It writes nothing.
pub fn survey_disk(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
) -> Result<Survey, ServerError> {
    let disk = Arc::new(Untouched { disk, writes: Mutex::default() });
    let (mut store, format) = open_any_format(world, key, disk)?;
    let frontier = furthest(&store);
    store.check()?;
    let locked = store.votes.logged(format8::CLERK).and_then(locked_bill);
    let (schedule, entry) =
        (store.clock.format8_schedule().cloned(), store.clock.newest().cloned());
    Ok(Survey { format, schedule, frontier, locked, entry })
}

fn locked_bill(clerk: &LoggedVotes) -> Option<format8::LockedBill> {
    clerk.records().find_map(|record| {
        let LogRecord::Lock { block, polka } = record else { return None };
        let AmendingStep::Enact(bill) = block.inputs.amending.clone()? else { return None };
        Some(format8::LockedBill { bill, header: block.header.clone(), polka })
    })
}

/// Logs the founding, and then marks the disk with our format. Until that last step no server starts on
/// it, so this can be repeated after a crash.
pub fn upgrade_disk(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
    founded: &Arc<CertifiedEntry>,
    now: Now,
) -> Result<(), ServerError> {
    let (mut store, format) = open_any_format(world, key, disk.clone())?;
    // A disk that has lost its votes must stay blank. It rejoins, and its mates send it the founding.
    if !store.votes.is_blank() && store.clock.newest().is_none() {
        // A disk that comes late may have missed a change that the founding knows of.
        let overrun = furthest(&store).map(|it| it.tick()).unwrap_or_default();
        store.clock.keep_overrun(&mut store.log, overrun);
        store.clock.keep_entry(&mut store.log, founded.clone());
        if format == Some(format8::FORMAT) {
            store.votes.trust_council(&mut store.log);
        }
        store.flush_by_hand(now)?;
    }
    if format != Some(FORMAT) {
        mark_format(&*disk, world, server_with(world, key)?)?;
    }
    Ok(())
}

fn open_any_format(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
) -> Result<(Store, Option<Format>), ServerError> {
    let mut format = None;
    let (store, _) = Store::open_if(world.clone(), key, disk, SEGMENT_BYTES, |disk, world, me| {
        format = disk_format(disk, world, me)?;
        Ok(())
    })?;
    Ok((store, format))
}

fn furthest(store: &Store) -> Option<Frontier> {
    store.votes.regions().flat_map(|region| frontiers(store, region)).max_by_key(Frontier::tick)
}

/// A region's last commit and its lock. A commit is logged after clients have heard of it, so the
/// last tick that they were served may be here only as a lock.
fn frontiers(Store { log, votes, blocks, .. }: &Store, region: RegionId) -> Vec<Frontier> {
    let mut heights = blocks.chains()[&region].extents().keys().rev();
    let head = heights.find_map(|height| blocks.logged(log, region, *height));
    let records = votes.logged(region).into_iter().flat_map(LoggedVotes::records);
    let locks = records.filter_map(|record| match record {
        LogRecord::Lock { block, polka } => Some(Frontier::Locked(block.header.clone(), polka)),
        _ => None,
    });
    locks.chain(head.map(|(logged, _)| Frontier::Committed(logged.commit))).collect()
}

/// A disk whose files stay as they are. Opening a log mends a flush that was torn, and reads it back,
/// so what is written over a file's bytes is kept in memory.
struct Untouched {
    disk: Arc<dyn Disk>,
    writes: Mutex<BTreeMap<(String, u64), Vec<u8>>>,
}

impl Disk for Untouched {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        self.disk.size(name)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = self.disk.read_at(name, offset, len)?;
        let writes = self.writes.lock().expect("nothing panics while holding the lock");
        for ((_, at), written) in writes.iter().filter(|((file, _), _)| file == name) {
            let old = bytes.iter_mut().skip(at.saturating_sub(offset) as usize);
            let new = written.iter().skip(offset.saturating_sub(*at) as usize);
            old.zip(new).for_each(|(old, new)| *old = *new);
        }
        Ok(bytes)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut writes = self.writes.lock().expect("nothing panics while holding the lock");
        writes.insert((name.into(), offset), bytes.into());
        Ok(())
    }

    fn sync(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    fn is_slow(&self) -> bool {
        false
    }

    fn rename(&self, _from: &str, _to: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }
}
