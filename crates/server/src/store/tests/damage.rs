//! A log that is sound except in one way.

use super::*;

const SOUND: Fence = Fence::Above(Height(0));

/// Segment 1 holds six flushes of a page each, for heights 3 to 8. Segment 2 is still empty.
fn written() -> Rig {
    let mut rig = Rig::new();
    rig.run(8, &[WEST]);
    assert_eq!(rig.store.log.end(), Place { segment: 1, offset: 6 * PAGE as u64 });
    rig
}

fn fences(rig: &Rig) -> [Fence; 2] {
    [WEST, EAST].map(|region| rig.store.votes.fence(region))
}

#[test]
fn damage_to_any_part_of_a_flush_makes_every_replica_forget_its_votes() {
    let rig = written();
    assert_eq!(fences(&rig.after_power_loss()), [SOUND; 2]);
    // The check, the segment, the length, the two sequence numbers, and an entry's length, CRC and
    // body.
    for offset in [0, 15, 16, 24, 31, 32, 40, 48, 52, 56, 500] {
        let damaged = rig.with_file(&segment_name(1), |file| file[2 * PAGE + offset] ^= 0x80);
        assert_eq!(fences(&damaged), [Fence::Forgotten; 2], "at {offset}");
        assert_eq!(damaged.blocks(WEST), [1, 2, 3, 4, 6, 7, 8], "at {offset}");
    }
}

#[test]
fn damage_to_the_first_flush_or_a_lost_segment_is_not_taken_for_trimming() {
    let mut rig = written();
    assert_eq!(fences(&rig.with_file(&segment_name(0), |it| it[0] ^= 1)), [Fence::Forgotten; 2]);
    rig.run(4, &[WEST]);
    rig.disk.remove(&segment_name(1)).unwrap();
    assert_eq!(fences(&rig.after_power_loss()), [Fence::Forgotten; 2]);
}

#[test]
fn a_torn_last_flush_costs_only_itself_and_is_written_over() {
    let mut rig = written().with_file(&segment_name(1), |file| file[5 * PAGE + 500] ^= 1);
    assert_eq!((fences(&rig), rig.logged_votes[&WEST].height()), ([SOUND; 2], Height(7)));
    rig.heights[0] = 7;
    rig.run(2, &[WEST]);
    let rig = rig.after_power_loss();
    assert_eq!((fences(&rig), rig.blocks(WEST)), ([SOUND; 2], Vec::from_iter(1..=9)));
}

#[test]
fn old_damage_is_answered_for_once_and_new_damage_again() {
    let mut rig = written().with_file(&segment_name(1), |file| file[PAGE] ^= 1);
    let rejoined = [Fence::Above(Height(8)), Fence::Forgotten];
    rig.store.append(WEST, &LogRecord::Fence(rejoined[0]));
    for _ in 0..40 {
        rig.run(1, &[WEST]);
        assert_eq!(fences(&rig.after_power_loss()), rejoined);
    }
    let end = rig.store.log.end();
    rig.run(2, &[WEST]);
    let again = rig.with_file(&segment_name(end.segment), |file| file[end.offset as usize] ^= 1);
    assert_eq!(fences(&again), [Fence::Forgotten; 2]);
}

#[test]
fn a_true_flush_counts_only_in_its_own_segment() {
    let rig = written();
    let segment = rig.disk.read_at(&segment_name(1), 0, usize::MAX).unwrap();
    let mut recycled = rig.with_file(&segment_name(2), |file| *file = segment);
    assert_eq!((fences(&recycled), recycled.store.log.end()), ([SOUND; 2], rig.store.log.end()));
    recycled.run_jobs();
    assert_eq!(recycled.files("log-"), [0, 1].map(segment_name));
}

#[test]
fn a_true_flush_out_of_its_order_is_damage() {
    let misdirected =
        written().with_file(&segment_name(1), |file| file.copy_within(..PAGE, 6 * PAGE));
    assert_eq!(fences(&misdirected), [Fence::Forgotten; 2]);
}

#[test]
fn a_log_that_was_written_with_another_key_or_for_another_world_says_nothing() {
    let rig = Rig::new();
    let other_world = Fixture::with(2, 1, 1, |_, _| Vec::new(), |it| it.name = "other".into());
    for (fixture, server) in [(&*rig.fixture, 1), (&other_world, 0)] {
        let disk = Arc::new(CachedDisk::default());
        init_disk(fixture, ServerId(server), disk.clone());
        let log = disk.read_at(&segment_name(0), 0, usize::MAX).unwrap();
        let mixed_up = rig.with_file(&segment_name(0), |file| *file = log);
        assert_eq!((fences(&mixed_up), mixed_up.store.log.sequence()), ([Fence::Forgotten; 2], 0));
    }
}

#[test]
fn a_sound_entry_that_this_version_cannot_read_stops_the_start() {
    let mut rig = written();
    rig.store.log.append_junk(u8::MAX);
    rig.flush();
    let refusal = open(&rig.fixture, rig.disk.clone()).err();
    assert!(matches!(refusal, Some(ServerError::AnotherVersion)));
}

#[test]
fn a_flush_that_a_killed_process_never_synced_is_synced_before_it_is_believed() {
    let mut rig = written();
    let before = rig.disk.durable.files().clone();
    rig.run(1, &[WEST]);
    *rig.disk.durable.files() = before;
    let restarted = rig.on(rig.disk.clone());
    assert_eq!(restarted.after_power_loss().logged_votes[&WEST].height(), Height(9));
}

#[test]
fn a_block_that_rots_after_the_start_is_not_served() {
    let rig = written();
    let extent = rig.store.blocks.chains()[&WEST].extents()[&Height(5)];
    let start = extent.place.offset as usize;
    // Its length, its CRC, and a byte of its changes, with which it would still decode.
    for offset in [start, start + 4, start + extent.len as usize - 1] {
        rig.rot(&segment_name(1), offset);
        assert_eq!(rig.store.history().decided(WEST, Height(5)), None);
        assert_eq!(
            rig.store.history().block_at(WEST, Tick(1_000)).err(),
            Some(Unavailable::CatchingUp)
        );
        rig.rot(&segment_name(1), offset);
        assert!(rig.store.history().decided(WEST, Height(5)).is_some());
    }
}

#[test]
fn a_failed_job_stops_the_later_ones_and_then_the_server() {
    let mut rig = written();
    // The segment to be recycled is not there.
    let prepare = Task::Prepare { segment: 9, bytes: SEGMENT, recycle: Some(8) };
    rig.store.jobs.push(prepare);
    rig.store.jobs.remove_file(segment_name(0));
    while let Some(job) = rig.store.log.take_job() {
        job.run(&mut || {});
    }
    assert!(rig.store.collect_jobs().is_err() && rig.store.collect_jobs().is_err());
    assert!(rig.files("log-").contains(&segment_name(0)));
}

#[test]
fn damage_costs_no_vote_if_it_lies_before_all_that_any_region_needs() {
    let mut rig = Rig::new();
    rig.store.keep_history(100 * SEGMENT);
    rig.run(30, &[WEST, EAST]);
    let halt = rig.store.log.end();
    // West stays at one height, and its lock grows old.
    rig.store.append(WEST, &rig.lock(WEST, 31, 0));
    for round in 1..30 {
        rig.store.append(WEST, &LogRecord::Vote(vote(WEST, 31, round, VoteKind::Prevote)));
        rig.run(1, &[EAST]);
    }
    let votes = |rig: &Rig| {
        [WEST, EAST].map(|region| encode(&Vec::from_iter(rig.logged_votes[&region].records())))
    };
    let whole = votes(&rig.after_power_loss());
    for place in
        rig.store.blocks.chains()[&EAST].extents().iter().map(|(_, it)| it.flush()).take(58)
    {
        let name = segment_name(place.segment);
        let damaged = rig.with_file(&name, |file| file[place.offset as usize] ^= 1);
        if fences(&damaged) == [SOUND; 2] {
            assert!(place < halt && votes(&damaged) == whole, "{place:?}");
        } else {
            assert!(place.segment > 1, "rot in old history costs every vote");
            assert!(damaged.store.votes.is_blank(), "{place:?}");
        }
    }
}
