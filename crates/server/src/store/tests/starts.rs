//! Starts that fail at each of their disk operations, one after another.

use std::sync::Mutex;

use super::*;
use crate::testing::MemoryDisk;

/// A disk behind a cache that hides a failed sync, as Linux's does.
#[derive(Default)]
struct Volume {
    cache: MemoryDisk,
    /// It has noise wherever a write has not been synced, which is the worst that may be there.
    durable: MemoryDisk,
    dirty: Mutex<Vec<(String, u64, Vec<u8>)>>,
    /// How many more changes succeed, if one is to fail.
    fuse: Mutex<Option<usize>>,
}

impl Volume {
    fn holding(image: &MemoryDisk) -> Arc<Self> {
        let volume = Self::default();
        volume.cache.files().clone_from(&image.files());
        volume.durable.files().clone_from(&image.files());
        Arc::new(volume)
    }

    fn fail_after(&self, changes: Option<usize>) {
        *self.fuse.lock().unwrap() = changes;
    }

    fn burn(&self) -> io::Result<()> {
        let Some(left) = &mut *self.fuse.lock().unwrap() else { return Ok(()) };
        *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        Ok(())
    }
}

impl Disk for Volume {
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
        let result = self.burn();
        let bytes = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        self.dirty.lock().unwrap().push((name.into(), offset, bytes.into()));
        self.durable.write_at(name, offset, &noise(bytes.len()))?;
        self.cache.write_at(name, offset, bytes).and(result)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let dirty = Vec::from_iter(self.dirty.lock().unwrap().extract_if(.., |it| it.0 == name));
        self.burn()?;
        dirty.iter().try_for_each(|(_, offset, bytes)| self.durable.write_at(name, *offset, bytes))
    }

    fn is_slow(&self) -> bool {
        false
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.burn()?;
        self.cache.rename(from, to).and(self.durable.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.burn()?;
        self.dirty.lock().unwrap().retain(|it| it.0 != name);
        self.cache.remove(name).and(self.durable.remove(name))
    }
}

/// More than the changes that any start makes here.
const CHANGES: usize = 12;

#[test]
fn two_starts_that_fail_anywhere_with_or_without_a_power_cut_leave_no_hole_in_the_log() {
    let mut rig = Rig::new();
    rig.run(3, &[WEST]);
    let cast = |store: &mut Store, round| {
        store.append(WEST, &LogRecord::Vote(vote(WEST, 4, round, VoteKind::Prevote)));
        store.flush(store.log.sequence() + 1)
    };
    let faults = Vec::from_iter((0..=CHANGES).flat_map(|after| [(after, false), (after, true)]));
    let pairs = faults.iter().flat_map(|first| faults.iter().map(|second| [*first, *second]));
    for (faults, is_synced) in pairs.flat_map(|faults| [(faults, false), (faults, true)]) {
        let mut volume = Volume::holding(&rig.disk.durable);
        let (mut store, _) = open(&rig.fixture, volume.clone()).unwrap();
        volume.fail_after((!is_synced).then_some(1));
        assert_eq!(cast(&mut store, 0).is_ok(), is_synced);
        // The store tells its mates of whatever it takes for durable.
        let mut promised = store.log.sequence();
        for (after, is_power_cut) in faults {
            volume.fail_after(Some(after));
            match open(&rig.fixture, volume.clone()) {
                Ok((store, _)) => promised = promised.max(store.log.sequence()),
                Err(_) => assert!(after < CHANGES),
            }
            if is_power_cut {
                volume = Volume::holding(&volume.durable);
            }
        }
        volume.fail_after(None);
        let (mut store, _) = open(&rig.fixture, volume.clone()).unwrap();
        assert!(store.log.sequence() >= promised, "{faults:?}, {is_synced}");
        cast(&mut store, 1).unwrap();
        let (last, _) = open(&rig.fixture, Volume::holding(&volume.durable)).unwrap();
        assert!(
            last.log.sequence() == store.log.sequence() && !last.votes.is_blank(),
            "{faults:?}, {is_synced}"
        );
    }
}
