//! Reading where a stopped server's disk says that the world stood, without changing it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex},
};

use baton_protocol::{
    AmendingStep, CertifiedEntry, Format, Frontier, SecretKey, ServerId, World, format8,
};
use baton_server::{Disk, ServerError, StoppedStore};

#[derive(Default)]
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
    /// The servers that it has heard from.
    pub mates: BTreeSet<ServerId>,
}

impl Survey {
    pub fn is_empty(&self) -> bool {
        self.format.is_none() && self.schedule.is_none() && self.frontier.is_none()
    }
}

/// Reads a disk's whole log, and adds its amendments to the world. It writes nothing.
pub fn survey_disk(
    world: &Arc<World>,
    key: &SecretKey,
    disk: Arc<dyn Disk>,
) -> Result<Survey, ServerError> {
    let disk = Arc::new(Untouched { disk, writes: Mutex::default() });
    let mut store = StoppedStore::open(world, key, disk)?;
    let locked = store.locks(format8::CLERK).find_map(|(block, polka)| {
        let AmendingStep::Enact(bill) = block.inputs.amending.clone()? else { return None };
        Some(format8::LockedBill { bill, header: block.header.clone(), polka })
    });
    Ok(Survey {
        format: store.format,
        schedule: store.format8_schedule(),
        frontier: store.furthest()?,
        locked,
        entry: store.newest_entry(),
        mates: store.mates().collect(),
    })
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
