//! A disk that returns errors. Nothing may be deleted, or taken for absent, because of one.

use std::sync::Mutex;

use super::*;

/// A sound disk, some of whose files cannot be used for the moment.
struct Flaky {
    inner: Arc<CachedDisk>,
    /// How the names of the files that cannot be read begin.
    unreadable: Mutex<Option<&'static str>>,
    /// The power fails during a write to a file whose name begins so, and leaves noise in its pages.
    tears: Option<&'static str>,
}

impl Flaky {
    fn copy_of(rig: &Rig, tears: Option<&'static str>) -> Arc<Self> {
        Arc::new(Self { inner: rig.disk.after_power_loss(), unreadable: Mutex::default(), tears })
    }

    fn refuse(&self, prefix: &'static str) {
        *self.unreadable.lock().unwrap() = Some(prefix);
    }
}

impl Disk for Flaky {
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        self.inner.size(name)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        if self.unreadable.lock().unwrap().is_some_and(|prefix| name.starts_with(prefix)) {
            return Err(io::Error::other("Too many open files"));
        }
        self.inner.read_at(name, offset, len)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.tears.is_some_and(|prefix| name.starts_with(prefix)) {
            let before = offset as usize % PAGE;
            let pages = noise((before + bytes.len()).next_multiple_of(PAGE));
            self.inner.durable.write_at(name, offset - before as u64, &pages)?;
            return Err(io::Error::other("the power has failed"));
        }
        self.inner.write_at(name, offset, bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.inner.sync(name)
    }

    fn is_slow(&self) -> bool {
        false
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }
}

/// It has a checkpoint at 6, and the events of the last blocks are beside the log.
fn in_use() -> Rig {
    let mut rig = Rig::new();
    rig.run(7, &[WEST]);
    rig.store.checkpoints.load(WEST).unwrap();
    rig.run(2, &[WEST]);
    rig.store.blocks.events.write(&rig.store.log);
    rig.run_jobs();
    rig
}

#[test]
fn a_start_stops_at_any_file_that_it_cannot_read_and_names_it() {
    let rig = in_use();
    for prefix in ["identity", "amendment", "closings", "last-flush", "log", "events", "checkpoint"]
    {
        let disk = Flaky::copy_of(&rig, None);
        disk.refuse(prefix);
        let started = crate::testing::start(&rig.fixture, ServerId(0), disk.clone(), Moment(0));
        let error = started.err().unwrap_or_else(|| panic!("it started without {prefix}"));
        assert!(error.to_string().contains(prefix), "{error}");
        assert!(*disk.inner.cache.files() == *rig.disk.durable.files(), "{prefix}");
    }
}

#[test]
fn a_read_that_fails_later_stops_the_server_and_is_not_taken_for_rot() {
    let rig = in_use();
    let request = ChunkRequest { region: WEST, height: Height(6), offset: 0 };
    type Read<'a> = &'a dyn Fn(&Store) -> bool;
    let reads: [(_, Read); 4] = [
        ("log", &|store| store.history().decided(WEST, Height(9)).is_some()),
        ("log", &|store| store.history().block(WEST, Height(9)).is_some()),
        ("events", &|store| store.history().block(WEST, Height(9)).is_some()),
        ("checkpoint", &|store| store.history().chunk(request).is_some()),
    ];
    for (prefix, read) in reads {
        let disk = Flaky::copy_of(&rig, None);
        let (mut store, _) = open(&rig.fixture, disk.clone()).unwrap();
        assert!(read(&store) && store.check().is_ok());
        disk.refuse(prefix);
        assert!(!read(&store) && store.check().is_err(), "{prefix}");
        assert!(store.history().gap(WEST).is_none(), "{prefix}");
    }
}

#[test]
fn a_power_cut_while_a_start_writes_the_last_flush_again_loses_none_of_it() {
    let rig = in_use();
    let disk = Flaky::copy_of(&rig, Some("log-"));
    assert!(open(&rig.fixture, disk.clone()).is_err());
    let again = rig.on(disk.inner.after_power_loss());
    assert_eq!(
        (again.store.log.sequence(), again.blocks(WEST)),
        (rig.store.log.sequence(), rig.blocks(WEST))
    );
    assert_eq!(again.files("last-flush"), [""; 0]);
}

#[test]
fn a_block_that_has_rotted_in_the_log_is_fetched_again() {
    let mut rig = in_use();
    let block = rig.store.history().block(WEST, Height(8)).unwrap();
    let place = rig.store.blocks.extent_of(WEST, Height(8)).unwrap().place;
    rig.rot(&segment_name(place.segment), place.offset as usize + 9);
    assert_eq!(rig.store.history().block(WEST, Height(8)), None);
    assert_eq!(rig.store.history().missing_parent(WEST), Some(rig.header(WEST, 9).parent));
    rig.store.append_past(block.clone());
    assert_eq!(
        (rig.store.history().block(WEST, Height(8)), rig.store.history().lacks_history(WEST)),
        (Some(block), false)
    );
}

#[test]
fn rot_is_found_though_nobody_reads() {
    for is_in_block in [true, false] {
        let mut rig = in_use();
        let place = rig.store.blocks.extent_of(WEST, Height(8)).unwrap().place;
        match is_in_block {
            true => rig.rot(&segment_name(place.segment), place.offset as usize + 9),
            false => rig.rot(&checkpoint_name(WEST, Height(6)), 20),
        }
        assert!(!rig.store.history().lacks_history(WEST));
        rig.store.age(rig.now + crate::tuning::SCRUB_EVERY);
        (0..10).for_each(|_| rig.store.scrub());
        assert!(
            rig.store.history().lacks_history(WEST) && !rig.store.history().lacks_history(EAST)
        );
    }
}

#[test]
fn a_checkpoint_that_rotted_before_a_start_is_found_at_once() {
    let rig = in_use();
    rig.rot(&checkpoint_name(WEST, Height(6)), 20);
    let mut rig = rig.on(rig.disk.after_power_loss());
    assert!(!rig.store.history().lacks_history(WEST));
    (0..10).for_each(|_| rig.store.scrub());
    assert!(rig.store.history().lacks_history(WEST) && !rig.store.history().lacks_history(EAST));
}

/// Regions take their checkpoints at different ticks, so their events share pages.
#[test]
fn a_power_cut_during_a_replay_takes_no_events_that_a_checkpoint_covers() {
    let mut rig = Rig::new();
    assert!([WEST, EAST].iter().all(|region| rig.store.checkpoints.load(*region).is_some()));
    rig.run(CHECKPOINT_STEPS - 2, &[WEST]);
    rig.run(3, &[WEST, EAST]);
    let disk = Flaky::copy_of(&rig, Some("events"));
    let (store, _) = open(&rig.fixture, disk.clone()).unwrap();
    store.history().on_replayed(&rig.header(EAST, 1), &noise(rig.block_bytes));
    assert_eq!(rig.on(disk.inner.after_power_loss()).blocks(WEST), [1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn a_start_does_not_wait_for_history_that_only_the_budget_keeps() {
    let mut rig = Rig::new();
    rig.store.keep_history(100 * SEGMENT);
    rig.run(10 * KEEP_STEPS, &[WEST, EAST]);
    let disk = Flaky::copy_of(&rig, None);
    disk.refuse("log-00000002");
    let (mut store, _) = start(&rig.fixture, disk).unwrap();
    // It still stops the server, once its turn has come.
    let read_on = |_| {
        store.index_backlog();
        store.finish_jobs()
    };
    assert!((0..1_000).try_for_each(read_on).unwrap_err().to_string().contains("log-00000002"));
}
