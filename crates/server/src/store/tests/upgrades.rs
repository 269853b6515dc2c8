//! Upgrading a disk from format 8.

use super::*;
use crate::{
    store::log::entry::Entry,
    testing::{MemoryCounter, at},
};

/// A disk as format 8 left it: with no fence for the council, and its schedule in the log.
fn older(mut rig: Rig) -> Rig {
    let schedule = Schedule::clone(rig.fixture.world.first_schedule());
    rig.store
        .log
        .append(&Entry::Schedule(rig.fixture.agree_in_format8(schedule), Default::default()));
    rig.store.append(COUNCIL, &LogRecord::Fence(Fence::Forgotten));
    rig.flush();
    let mark = encode(&(rig.fixture.world.id(), ServerId(0), format8::FORMAT));
    let parts = [&mark[..], &crc32fast::hash(&mark).to_le_bytes()];
    files::write_whole(&*rig.disk, "identity", parts.into_iter(), &mut || {}).unwrap();
    rig
}

fn played() -> Rig {
    let mut rig = Rig { has_council: false, ..Rig::new() };
    rig.run(2, &[WEST]);
    rig
}

/// It opens a copy, since opening mends the log.
fn stopped(rig: &Rig, disk: &Arc<CachedDisk>) -> StoppedStore {
    StoppedStore::open(&rig.fixture.world, &rig.fixture.server_keys[0], disk.after_power_loss())
        .unwrap()
}

/// The store does not look into the entry, so any will do.
fn upgrade(rig: &Rig, disk: &Arc<CachedDisk>) -> Arc<CertifiedEntry> {
    let Fixture { world, server_keys, .. } = &*rig.fixture;
    let founded = rig.fixture.certify_entry(ClockEntry::clone(world.first_entry()));
    let stopped = StoppedStore::open(world, &server_keys[0], disk.clone()).unwrap();
    stopped.found(&founded, at(world, Moment(0))).unwrap();
    founded
}

#[test]
fn a_stopped_store_gives_the_schedule_and_a_tick_that_is_only_locked() {
    let mut rig = older(played());
    let committed = Frontier::Committed(rig.commit_of(WEST, 2));
    assert_eq!(stopped(&rig, &rig.disk).furthest().unwrap(), Some(committed));

    rig.store.append(WEST, &rig.lock(WEST, 3, 0));
    rig.flush();
    let mut found = stopped(&rig, &rig.disk);
    assert_eq!(
        found.furthest().unwrap(),
        Some(Frontier::Locked(rig.header(WEST, 3), certificate(0)))
    );
    assert_eq!(found.format8_schedule().unwrap().schedule, **rig.fixture.world.first_schedule());
    assert_eq!((found.format, found.newest_entry()), (Some(format8::FORMAT), None));
}

#[test]
fn an_upgrade_is_finished_after_a_power_loss_at_any_write_and_no_server_starts_before() {
    let rig = older(played());
    rig.disk.take_crashes();
    upgrade(&rig, &rig.disk);
    let crashes = rig.disk.take_crashes();
    let mut unfinished = 0;
    for disk in &crashes {
        assert_eq!(stopped(&rig, disk).furthest().unwrap().unwrap().tick(), Tick(2 * STEP_TICKS));
        match open(&rig.fixture, disk.clone()) {
            Ok((store, _)) => assert_eq!(store.votes.fence(COUNCIL), Fence::Above(Height(0))),
            Err(ServerError::NotUpgraded(format8::FORMAT)) => unfinished += 1,
            Err(other) => panic!("{other}"),
        }
        let founded = upgrade(&rig, disk);
        let upgraded = rig.on(disk.after_power_loss());
        assert_eq!(upgraded.store.clock.entry(&rig.fixture.world), Some(&founded));
        assert_eq!(upgraded.store.clock.overrun(), Tick(2 * STEP_TICKS));
        assert_eq!(
            [WEST, COUNCIL].map(|it| upgraded.store.votes.fence(it)),
            [Fence::Above(Height(0)); 2]
        );
        assert_eq!(upgraded.blocks(WEST), [1, 2]);
    }
    assert!((5..crashes.len()).contains(&unfinished), "{unfinished} of {}", crashes.len());
}

#[test]
fn an_upgrade_gives_no_vote_to_a_disk_that_may_have_lost_one() {
    let blank = older(Rig::new().on(Arc::default()));
    upgrade(&blank, &blank.disk);
    assert!(blank.after_power_loss().store.votes.is_blank());

    // It has our format, so it may have sat on the council before it lost those votes.
    let mut rejoining = played();
    rejoining.store.append(COUNCIL, &LogRecord::Fence(Fence::Forgotten));
    rejoining.flush();
    upgrade(&rejoining, &rejoining.disk);
    assert_eq!(rejoining.after_power_loss().store.votes.fence(COUNCIL), Fence::Forgotten);
}

#[test]
fn a_disk_is_blank_only_once_every_group_has_forgotten_its_votes() {
    for groups in [[COUNCIL, WEST, EAST], [WEST, EAST, COUNCIL]] {
        let mut rig = Rig::new();
        for group in groups {
            assert!(!rig.store.votes.is_blank(), "{group} still has its votes");
            rig.store.append(group, &LogRecord::Fence(Fence::Forgotten));
        }
        assert!(rig.store.votes.is_blank());
    }
}

#[test]
fn an_upgrade_does_not_hide_that_a_disk_is_an_old_one() {
    let rig = older(played());
    let lost = rig.store.log.sequence() + 1;
    upgrade(&rig, &rig.disk);
    assert!(rig.after_power_loss().store.votes.skipped().iter().any(|it| it.contains(&lost)));
}

#[test]
fn an_upgrade_does_not_hide_an_old_disk_from_its_counter() {
    for (lost, is_moved) in [(0, false), (0, true), (1, false), (1, true)] {
        let (rig, counter) = (older(played()), Arc::new(MemoryCounter::default()));
        counter.advance(rig.store.log.sequence() + lost).unwrap();
        upgrade(&rig, &rig.disk);
        if is_moved {
            let Fixture { world, server_keys, .. } = &*rig.fixture;
            trust_moved_disk(
                world,
                &server_keys[0],
                rig.disk.clone(),
                at(world, Moment(9_000_000)),
            )
            .unwrap();
        }
        let mut store = rig.after_power_loss().store;
        assert_eq!(store.judge(counter).unwrap().sequence, store.log.sequence());
        assert_eq!(store.votes.is_blank(), lost > 0);
    }
}
