//! What the store itself can tell of a disk that may be old.

use std::{fs, path::Path, thread};

use baton_group::Fence;

use super::*;
use crate::{
    CounterFolders, FileCounter, Folder, note_second_store,
    testing::{MemoryCounter, at},
};

#[test]
fn numbers_that_a_start_left_out_stay_suspect_until_every_replica_has_forgotten() {
    let mut rig = Rig::new();
    let skipped = rig.store.log.sequence() + 1..100;
    let steps =
        [(100, WEST, vec![skipped.clone()]), (101, EAST, vec![skipped]), (102, COUNCIL, vec![])];
    for (sequence, region, expected) in steps {
        rig.store.append(region, &LogRecord::Fence(Fence::Forgotten));
        rig.store.flush(sequence).unwrap();
        assert_eq!(rig.after_power_loss().store.votes.skipped(), expected);
    }
}

/// Each flush has a vote at the next height, and the log moves through several segments.
#[test]
fn a_second_stores_copy_completes_a_log_that_lacks_its_last_flush_and_no_older_one() {
    let (mut rig, counter) = (Rig::new(), Arc::new(MemoryCounter::with_copies_up_to(PAGE * 2)));
    rig.store.judge(counter.clone()).unwrap();
    let start = |rig: &Rig, disk: &CachedDisk| {
        let (Fixture { world, server_keys, .. }, disk) = (&*rig.fixture, disk.after_power_loss());
        let stores = (disk.clone() as Arc<dyn Disk>, &counter.copy()[..]);
        let (mut store, _) =
            Store::open_with(world.clone(), &server_keys[0], stores, SEGMENT).unwrap();
        let is_old = store.judge(counter.clone()).unwrap().is_old;
        // The log itself must have it now.
        (
            is_old,
            store.votes.fence(WEST),
            rig.on(disk.after_power_loss()).logged_votes[&WEST].height(),
        )
    };
    let mut two_behind = None;
    for height in 1..30 {
        let one_behind = rig.disk.after_power_loss();
        rig.store.append(WEST, &LogRecord::Vote(vote(WEST, height, 0, VoteKind::Prevote)));
        rig.disk.take_crashes();
        rig.store.flush(rig.store.log.sequence() + 1).unwrap();
        for disk in rig.disk.take_crashes().iter().chain([&one_behind]) {
            assert_eq!(start(&rig, disk), (false, Fence::Above(Height(0)), Height(height)));
        }
        if let Some(disk) = two_behind.replace(one_behind) {
            assert_eq!(start(&rig, &disk), (true, Fence::Forgotten, Height(height - 2)));
        }
        rig.store.finish_jobs().unwrap();
    }
    assert!(rig.store.log.end().segment > 2);
}

#[test]
fn an_operators_command_keeps_the_flush_that_a_power_cut_left_in_the_second_store_alone() {
    for lost in [1, 2] {
        let (mut rig, folder) = (Rig::new(), tempfile::tempdir().unwrap());
        let fixture = rig.fixture.clone();
        let Fixture { world, server_keys, .. } = &*fixture;
        let boot = |name: &str| {
            // The data folder is only looked at, and this one is sure to be on another volume.
            let folders = CounterFolders::new("/proc", folder.path().join("store"));
            let volatile = Some(folder.path().join(name));
            let folders = CounterFolders { volatile, is_second_store: true, ..folders };
            Arc::new(FileCounter::open(world, ServerId(0), &folders).unwrap())
        };
        let counter = boot("first");
        note_second_store(&*rig.disk, counter.second_store().unwrap()).unwrap();
        rig.store.judge(counter).unwrap();
        let cut = rig.disk.after_power_loss();
        for height in 1..=lost {
            rig.store.append(WEST, &LogRecord::Vote(vote(WEST, height, 0, VoteKind::Prevote)));
            rig.store.flush(rig.store.log.sequence() + 1).unwrap();
        }
        trust_moved_disk(world, &server_keys[0], cut.clone(), at(world, Moment(0))).unwrap();
        let mut rig = rig.on(cut.after_power_loss());
        assert_eq!(rig.store.judge(boot("second")).unwrap().is_old, lost == 2);
        assert!(lost == 2 || rig.logged_votes[&WEST].height() == Height(1));
    }
}

fn copy(from: &Path, to: &Path) {
    // Times of birth are only as fine as the kernel's tick.
    thread::sleep(Duration::from_millis(20));
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[test]
fn a_real_folder_is_a_copy_if_its_files_were_copied_and_not_if_it_was_renamed() {
    let (fixture, temporary) = (Fixture::grid(2, 1, 1), tempfile::tempdir().unwrap());
    let [made, first, renamed, backup] = ["a", "b", "c", "d"].map(|it| temporary.path().join(it));
    let starts_as_copy = |path: &Path| {
        let (disk, key) = (Arc::new(Folder::open(path).unwrap()), &fixture.server_keys[0]);
        let (mut store, _) = Store::open(fixture.world.clone(), key, disk, SEGMENT).unwrap();
        let is_copy =
            doubt::doubt_if_copied(&mut store.votes, &mut store.log, &*store.disk).unwrap();
        assert_eq!(store.votes.fence(WEST) == Fence::Copied(Height(0)), is_copy);
        store.drop_anchor().unwrap();
        is_copy
    };
    let has_births = fs::metadata(temporary.path()).unwrap().created().is_ok();
    init_disk(&fixture, ServerId(0), Arc::new(Folder::open(&made).unwrap()));
    copy(&made, &first);
    assert!(!starts_as_copy(&first), "no server had started on it");
    fs::rename(&first, &renamed).unwrap();
    assert!(!starts_as_copy(&renamed));

    copy(&renamed, &backup);
    assert!(!starts_as_copy(&renamed));
    copy(&backup, &renamed);
    assert_eq!(starts_as_copy(&renamed), has_births, "written over the same files");
    assert_eq!(starts_as_copy(&backup), has_births);
}

#[test]
fn an_operators_word_does_not_hide_a_disk_that_is_old_by_a_few_flushes() {
    for (lost, is_ahead_of_clock) in (0..3).flat_map(|lost| [(lost, false), (lost, true)]) {
        let (mut rig, counter) = (Rig::new(), Arc::new(MemoryCounter::default()));
        rig.store.flush(if is_ahead_of_clock { 1 << 60 } else { 100 }).unwrap();
        counter.advance(rig.store.log.sequence() + lost).unwrap();
        let Fixture { world, server_keys, .. } = &*rig.fixture;
        trust_moved_disk(world, &server_keys[0], rig.disk.clone(), at(world, Moment(0))).unwrap();
        assert_eq!(rig.after_power_loss().store.judge(counter).unwrap().is_old, lost > 0);
    }
}

#[test]
fn a_trusted_disk_that_loses_its_counter_before_it_has_rejoined_is_trusted_no_more() {
    let rig = Rig::new().on(Arc::default());
    let Fixture { world, server_keys, .. } = &*rig.fixture;
    let now = at(world, Moment(0));
    trust_disk(world, &server_keys[0], rig.disk.clone(), &[WEST], Trust::WithoutLoss, now).unwrap();
    let mut rig = rig.after_power_loss();
    for fence in [Fence::Trusted(Height(0)), Fence::Forgotten] {
        rig.store.judge(Arc::new(MemoryCounter::default())).unwrap();
        assert_eq!(rig.store.votes.fence(WEST), fence);
        rig.flush();
        rig = rig.after_power_loss();
    }
}

#[test]
fn a_disk_that_has_run_without_any_seat_is_initialised_and_its_counter_still_judges_it() {
    for has_lost_a_disk in [false, true] {
        let (mut rig, counter) =
            (Rig::new().on(Arc::default()), Arc::new(MemoryCounter::default()));
        counter.advance(if has_lost_a_disk { 50 } else { 0 }).unwrap();
        rig.store.flush(100).unwrap();
        let Fixture { world, server_keys, genesis, .. } = &*rig.fixture;
        let genesis = |it: RegionId| Ok(genesis[it.index()].clone());
        init_late(world, &server_keys[0], rig.disk.clone(), genesis, at(world, Moment(0))).unwrap();
        let mut store = rig.after_power_loss().store;
        store.judge(counter).unwrap();
        assert_eq!(store.votes.fence(WEST) == Fence::Above(Height(0)), !has_lost_a_disk);
    }
}
