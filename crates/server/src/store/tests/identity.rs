//! Whose disk it is, and what an operator may do to it.

use super::*;
use crate::{Folder, testing::at};

#[test]
fn a_disk_of_another_server_or_world_is_refused_and_left_as_it_is() {
    let rig = Rig::new();
    let before = rig.disk.cache.files().clone();
    let start =
        |world: &Arc<World>, key| Store::open(world.clone(), key, rig.disk.clone(), SEGMENT).err();
    let Fixture { world, server_keys, agency_keys, .. } = &*rig.fixture;
    let other = Fixture::with(2, 1, 1, |_, _| Vec::new(), |it| it.name = "other".into()).world;
    assert!(matches!(start(world, &server_keys[1]), Some(ServerError::AnotherServer(ServerId(0)))));
    assert!(matches!(start(&other, &server_keys[0]), Some(ServerError::AnotherWorld(_))));
    assert!(matches!(start(world, &agency_keys[0]), Some(ServerError::WrongKey(_))));
    assert!(*rig.disk.cache.files() == before);
}

#[test]
fn a_damaged_identity_is_written_again_and_not_taken_for_anothers() {
    let rig = Rig::new();
    let sound = rig.disk.read_at("identity", 0, usize::MAX).unwrap();
    // The world, the server, the format and the CRC.
    for offset in [0, 32, 34, 36] {
        let mended = rig.with_file("identity", |file| file[offset] ^= 1);
        assert_eq!(mended.disk.durable.files()["identity"], sound);
        assert_eq!(mended.store.votes.fence(WEST), Fence::Above(Height(0)));
    }
}

#[test]
fn a_file_that_cannot_be_read_or_removed_is_not_taken_for_one_that_is_missing() {
    let fixture = Fixture::grid(2, 1, 1);
    // A link to itself cannot be opened, though a rename would replace it.
    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("identity", folder.path().join("identity")).unwrap();
    let disk = Arc::new(Folder::open(folder.path()).unwrap());
    assert!(matches!(open(&fixture, disk.clone()).err(), Some(ServerError::Disk(_))));

    std::fs::create_dir(folder.path().join("log-00000000")).unwrap();
    let jobs = Jobs::new(disk);
    jobs.out_of_turn(Task::Remove(segment_name(0))).run(&mut || {});
    assert!(jobs.collect().is_err());
}

#[test]
fn a_disk_is_initialised_once_and_only_with_the_worlds_genesis() {
    let rig = Rig::new();
    let Fixture { world, server_keys, genesis, .. } = &*rig.fixture;
    let again =
        init(world, &server_keys[0], rig.disk.clone(), |it| Ok(genesis[it.index()].clone()));
    assert!(matches!(again, Err(ServerError::Initialised)));

    let blank = Arc::new(CachedDisk::default());
    let swapped = init(world, &server_keys[0], blank.clone(), |_| Ok(genesis[0].clone()));
    assert!(matches!(swapped, Err(ServerError::WrongGenesis(EAST))));
    assert_eq!(rig.on(blank).store.votes.fence(WEST), Fence::Forgotten);
}

/// Two regions of the same servers may each trust another, and the council bears only one.
#[test]
fn a_disk_is_trusted_in_the_council_only_with_a_region_whose_group_sits_on_it() {
    for (region, fence) in [(WEST, Fence::Trusted(Height(0))), (EAST, Fence::Forgotten)] {
        let mut rig = Rig::new().on(Arc::default());
        rig.run(3, &[region]);
        let Fixture { world, server_keys, .. } = &*rig.fixture;
        assert_eq!(world.edition().council().regions(), [WEST]);
        trust_disk(
            world,
            &server_keys[0],
            rig.disk.clone(),
            &[region],
            Trust::WithoutLoss,
            at(world, Moment(0)),
        )
        .unwrap();
        assert_eq!(rig.after_power_loss().store.votes.fence(COUNCIL), fence);
    }
}

#[test]
fn a_disk_is_trusted_only_where_it_has_forgotten_and_only_above_its_blocks() {
    let mut rig = Rig::new().on(Arc::default());
    rig.run(3, &[WEST]);
    let now = at(&rig.fixture.world, Moment(0));
    let trust = |regions: &[RegionId], now| {
        trust_disk(
            &rig.fixture.world,
            &rig.fixture.server_keys[0],
            rig.disk.clone(),
            regions,
            Trust::WithoutLoss,
            now,
        )
    };
    assert!(matches!(
        trust(&[WEST, RegionId(2)], now),
        Err(ServerError::NotForgotten(RegionId(2)))
    ));
    assert_eq!(trust(&[WEST], now).unwrap(), [Height(3)]);
    assert!(matches!(trust(&[WEST], now), Err(ServerError::NotForgotten(WEST))));
    let store = rig.after_power_loss().store;
    assert_eq!(
        [WEST, EAST].map(|it| store.votes.fence(it)),
        [Fence::Trusted(Height(3)), Fence::Forgotten]
    );
    assert_eq!(
        store.log.sequence(),
        now.unix_us as u64 + 1,
        "a blank disk answers for earlier incarnations"
    );

    // It votes in West by now, so an old stamp must still be able to show that it has lost some.
    assert_eq!(trust(&[EAST], Now { unix_us: 2 * now.unix_us, ..now }).unwrap(), [Height(0)]);
    let later = rig.after_power_loss().store;
    assert_eq!(
        later.votes.skipped().last(),
        Some(&(store.log.sequence() + 1..later.log.sequence()))
    );
}

#[test]
fn a_disk_of_another_format_is_refused_with_both_numbers_and_left_as_it_is() {
    let rig = Rig::new();
    let Fixture { world, server_keys, .. } = &*rig.fixture;
    let owner = (world.id(), ServerId(0));
    let marks = [(1, encode(&owner)), (300, encode(&(owner, Format(300), "more to come")))];
    for (theirs, mark) in marks {
        let parts = [&mark[..], &crc32fast::hash(&mark).to_le_bytes()];
        files::write_whole(&*rig.disk, "identity", parts.into_iter(), &mut || {}).unwrap();
        let before = rig.disk.cache.files().clone();
        let error = Store::open(world.clone(), &server_keys[0], rig.disk.clone(), SEGMENT).err();
        let due = format!("uses format {theirs}, and this version of Baton uses format {FORMAT}");
        assert!(error.unwrap().to_string().ends_with(&due));
        assert!(*rig.disk.cache.files() == before);
    }
}

#[test]
fn an_older_disk_is_refused_until_it_is_marked_with_our_format() {
    let mut rig = Rig::new();
    rig.run(3, &[WEST]);
    let fixture = rig.fixture.clone();
    let Fixture { world, server_keys, .. } = &*fixture;
    let mark = encode(&(world.id(), ServerId(0), OLDEST_FORMAT));
    let parts = [&mark[..], &crc32fast::hash(&mark).to_le_bytes()];
    files::write_whole(&*rig.disk, "identity", parts.into_iter(), &mut || {}).unwrap();

    let before = rig.disk.cache.files().clone();
    let error = Store::open(world.clone(), &server_keys[0], rig.disk.clone(), SEGMENT).err();
    assert!(error.unwrap().to_string().contains("`baton upgrade`"));
    assert!(*rig.disk.cache.files() == before);

    crate::store::identity::mark_format(&*rig.disk, world, ServerId(0)).unwrap();
    assert_eq!(rig.after_power_loss().store.votes.fence(WEST), Fence::Above(Height(0)));
}

#[test]
fn a_disk_that_has_only_rejoined_the_council_is_initialised_unless_a_tick_has_been_leased() {
    let rejoined = Fence::Above(Height(2));
    for (council, leased, level_max, is_taken) in [
        (rejoined, 1, 0, false),
        (rejoined, 0, 1, false),
        (Fence::Doubted(Height(2)), 0, 0, false),
        (Fence::Forgotten, 1, 0, false),
        (Fence::Trusted(Height(0)), 0, 0, false),
        (Fence::Above(Height(0)), 0, 0, false),
        (rejoined, 0, 0, true),
    ] {
        let mut rig = Rig::new().on(Arc::default());
        let fixture = rig.fixture.clone();
        let Fixture { world, server_keys, genesis, .. } = &*fixture;
        let (leased, level_max) = (Tick(leased), Tick(level_max));
        let entry = ClockEntry { leased, level_max, ..ClockEntry::clone(world.first_entry()) };
        rig.store.clock.keep_entry(&mut rig.store.log, fixture.certify_entry(entry));
        rig.store.append(COUNCIL, &LogRecord::Fence(council));
        rig.flush();
        let init = || {
            init_late(
                world,
                &server_keys[0],
                rig.disk.clone(),
                |it| Ok(genesis[it.index()].clone()),
                at(world, Moment(0)),
            )
        };
        assert_eq!((init().is_ok(), init().is_ok()), (is_taken, false));
        let store = rig.after_power_loss().store;
        assert_eq!(
            (store.votes.fence(WEST) != Fence::Forgotten, store.votes.fence(COUNCIL)),
            (is_taken, council)
        );
    }
}

#[test]
fn a_disk_of_format_9_keeps_its_votes_and_is_marked_as_ours_when_it_is_opened() {
    let mut rig = Rig::new();
    rig.run(3, &[WEST]);
    let world = rig.fixture.world.clone();
    let mark = encode(&(world.id(), ServerId(0), Format(9)));
    let parts = [&mark[..], &crc32fast::hash(&mark).to_le_bytes()];
    files::write_whole(&*rig.disk, "identity", parts.into_iter(), &mut || {}).unwrap();

    let rig = rig.after_power_loss();
    assert_eq!(rig.store.votes.fence(WEST), Fence::Above(Height(0)));
    let format = crate::store::identity::disk_format(&*rig.disk, &world, ServerId(0));
    assert_eq!(format.unwrap(), Some(FORMAT));
}
