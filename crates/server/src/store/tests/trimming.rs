//! What is kept of running regions, and what the store says of the rest.

use std::ops::Bound;

use super::*;

fn tick_of(height: u32) -> Tick {
    Tick(height * STEP_TICKS)
}

impl Rig {
    fn add_past(&mut self, height: u32) {
        let commit = self.commit_of(WEST, height);
        self.store.append_past(CertifiedBlock { commit, changes: noise(10).into() });
    }

    fn gap(&self) -> Option<(&'static str, u32)> {
        Some(match self.store.history().gap(WEST)? {
            Gap::Below(height) => ("blocks below", height.0),
            Gap::Checkpoint(vouched) => ("checkpoint", vouched.id.height.0),
        })
    }

    fn install(&mut self, height: u32) {
        self.store.install(WEST, Some(self.commit_of(WEST, height + 1)), checkpoint_bytes(height));
    }
}

#[test]
fn every_owed_tick_can_be_rebuilt_after_any_power_loss_and_little_else_is_kept() {
    let mut rig = Rig::new();
    rig.run(KEEP_STEPS + 1, &[WEST, EAST]);
    rig.disk.take_crashes();
    for _ in 0..50 {
        let durable = rig.heights[0];
        rig.run(1, &[WEST, EAST]);
        for disk in rig.disk.take_crashes() {
            let restarted = rig.on(disk);
            let owed = tick_of(durable + 1 - KEEP_STEPS);
            let start = restarted.store.history().find_checkpoint(WEST, owed).unwrap().id.height.0;
            let blocks = restarted.blocks(WEST);
            assert!((start + 1..=durable).all(|height| blocks.contains(&height)));
            assert_eq!(restarted.store.votes.fence(WEST), Fence::Above(Height(0)));
        }
        assert!(rig.files("log-").len() <= 6 && rig.files("checkpoint-0").len() <= 5);
    }
}

#[test]
fn a_segment_is_filled_before_the_next_is_begun_and_old_ones_are_used_again() {
    let mut rig = Rig::new();
    rig.run(2, &[WEST]);
    assert_eq!(rig.store.log.end().segment, 1, "the first was not allocated ahead, so it is left");
    rig.run(80, &[WEST]);
    assert_eq!(rig.store.log.end().segment, 11);
    let files = rig.disk.cache.files();
    assert!(files[&segment_name(10)].len() as u64 == SEGMENT);
    assert!(files[&segment_name(11)].iter().any(|byte| *byte != 0));
}

#[test]
fn blocks_that_were_committed_in_a_rush_are_kept_by_the_clock() {
    let mut rig = Rig::new();
    for _ in 0..60 {
        rig.store.age(rig.now);
        rig.commit(WEST);
        rig.flush();
    }
    rig.run(KEEP_STEPS - 1, &[]);
    assert_eq!(rig.blocks(WEST), Vec::from_iter(1..=60));
    rig.run(9, &[]);
    assert_eq!(rig.blocks(WEST), Vec::from_iter(49..=60));
}

#[test]
fn nothing_is_trimmed_for_a_checkpoint_that_a_restart_could_not_use() {
    // One is not yet written, and the other is vouched for by no block in the log.
    let mut unwritten = Rig::new();
    unwritten.run(30, &[WEST]);
    unwritten.store.checkpoints.of_mut(WEST).forget_written();
    let mut unproven = Rig::new();
    unproven.run(30, &[WEST]);
    unproven.store.checkpoints.of_mut(WEST).forget_written();
    let header = Header { last_tick: tick_of(31), ..(*unproven.header(WEST, 17)).clone() };
    let checkpoint = CheckpointId::of(Height(17), tick_of(17), b"state");
    let header = Hashed::new(Header { checkpoint, ..header });
    let proof = Arc::new(Commit { header, certificate: certificate(0) });
    unproven.store.install(WEST, Some(proof), b"state".into());
    for mut rig in [unwritten, unproven] {
        let blocks = rig.blocks(WEST);
        rig.run(2 * KEEP_STEPS, &[]);
        assert!(blocks.contains(&17) && rig.blocks(WEST) == blocks);
    }
}

#[test]
fn an_idle_log_keeps_its_fences_even_if_it_loses_the_flush_that_restates_them() {
    let mut rig = Rig::new();
    for _ in 0..30 {
        let last = rig.store.log.end();
        rig.run(1, &[]);
        let torn = rig.with_file(&segment_name(last.segment), |it| it[last.offset as usize] ^= 1);
        assert_eq!(torn.store.votes.fence(WEST), Fence::Above(Height(0)));
    }
}

#[test]
fn evidence_outlives_every_segment_and_each_offence_is_kept_once() {
    let mut rig = Rig::new();
    let proofs = [Seat(1), Seat(2)].map(|seat| rig.fixture.equivocation(seat));
    for (proof, server, is_new) in [(0, 1, true), (0, 1, false), (1, 2, true)] {
        let (store, proof) = (&mut rig.store, proofs[proof].clone());
        let servers = vec![ServerId(server)];
        assert_eq!(store.proofs.add(&mut store.log, &rig.fixture.world, proof, servers), is_new);
    }
    for steps in [1, 60] {
        rig.run(steps, &[WEST, EAST]);
        let store = rig.after_power_loss().store;
        assert!(store.proofs.evidence().eq(&proofs));
        let against = |server| store.proofs.against(&rig.fixture.world, ServerId(server));
        assert!([1, 2].into_iter().flat_map(against).eq(&proofs));
    }
}

#[test]
fn a_tick_is_said_to_be_gone_only_if_no_mate_owes_it() {
    let mut rig = Rig::new();
    rig.renew(40);
    (35..=40).for_each(|height| rig.add_past(height));
    let why =
        |tick| rig.store.history().block_at(WEST, tick).map(|(block, _)| block.header().height.0);
    assert_eq!([tick_of(34).next(), tick_of(35), tick_of(40)].map(why), [Ok(35), Ok(35), Ok(40)]);
    assert_eq!([tick_of(28).next(), tick_of(34)].map(why), [Err(Unavailable::CatchingUp); 2]);
    assert_eq!(why(tick_of(28)), Err(Unavailable::Trimmed { oldest: tick_of(28).next() }));
    assert_eq!(rig.store.history().height_at(WEST, tick_of(36)), Some(Height(36)));
    assert_eq!(
        rig.store.history().block_at(RegionId(2), Tick(1)).err(),
        Some(Unavailable::NotHosted)
    );
    assert_eq!(
        rig.store.history().decided(WEST, Height(40)),
        None,
        "it has no inputs to give a mate"
    );
}

#[test]
fn the_gaps_are_the_owed_blocks_and_then_the_owed_checkpoints_newest_first() {
    let mut rig = Rig::new();
    rig.renew(40);
    rig.install(36);
    assert_eq!(rig.gap(), None, "without a block, it cannot know what is owed");
    for height in (25..=40).rev() {
        assert_eq!(rig.gap(), (height < 40).then_some(("blocks below", height + 1)));
        let parent = (height < 40).then(|| rig.header(WEST, height + 1).parent);
        assert_eq!(rig.store.history().missing_parent(WEST), parent);
        rig.add_past(height);
    }
    for height in [30, 24] {
        assert_eq!(rig.gap(), Some(("checkpoint", height)));
        assert_eq!(rig.store.history().gaps_after(Bound::Unbounded).count(), 1);
        assert_eq!(rig.store.history().gaps_after(Bound::Excluded(WEST)).count(), 0);
        rig.install(height);
    }
    assert_eq!(rig.gap(), None);
    rig.flush();
    assert_eq!((rig.gap(), rig.after_power_loss().gap()), (None, None));
}

#[test]
fn each_read_is_counted_with_its_bytes() {
    let mut rig = Rig::new();
    rig.run(1, &[WEST]);
    let logged = rig.store.history().logged_bytes(WEST, Height(1)).unwrap();
    assert!((300..700).contains(&logged));
    let cost = |rig: &Rig, height| {
        let before = rig.store.history().reads();
        assert!(rig.store.history().block(WEST, Height(height)).is_some());
        rig.store.history().reads() - before
    };
    // The commit, the certificates, the lock and the events each have the overhead of a read.
    let small = cost(&rig, 1);
    assert!((4 * 4_096 + 3 * 300..5 * 4_096).contains(&small), "{small}");
    assert_eq!(cost(&rig, 1), small);
    rig.block_bytes += 10_000;
    rig.run(1, &[WEST]);
    // Each byte of the events is read once, and counts twice more for being unpacked.
    assert_eq!((cost(&rig, 2) - small + 500) / 1_000, 30);
}

#[test]
fn jobs_that_a_flush_gives_rise_to_wait_for_its_sync() {
    let (mut rig, mut waited) = (Rig::new(), 0);
    for _ in 0..100 {
        rig.now = rig.now + STEP;
        rig.store.age(rig.now);
        [WEST, EAST].into_iter().for_each(|region| rig.commit(region));
        let (durable, older) = (rig.store.log.sequence(), rig.store.jobs.waiting());
        rig.store.begin_flush(durable + 1).unwrap();
        let jobs = Vec::from_iter(std::iter::from_fn(|| rig.store.log.take_job()));
        assert_eq!((jobs.len(), rig.store.log.sequence()), (1 + older, durable));
        assert!(jobs[0].is_urgent() && rig.store.log.is_syncing());
        waited += rig.store.jobs.removals_waiting();
        jobs.into_iter().for_each(|job| job.run(&mut || {}));
        assert!(!rig.store.log.is_syncing());
        rig.store.log.end_flush().unwrap();
        assert_eq!(rig.after_power_loss().store.log.sequence(), durable + 1);
        rig.run_jobs();
    }
    assert!(waited > 0);
}

#[test]
fn the_time_for_which_a_server_was_down_ages_no_block() {
    let mut rig = Rig::new();
    // Far more than `keep_ticks` in a moment, as after an outage.
    for _ in 0..3 * KEEP_STEPS {
        rig.commit(WEST);
        rig.flush();
    }
    for _ in 0..4 {
        rig = rig.after_power_loss();
        rig.now = rig.now + 100 * STEP;
        rig.run(2, &[WEST]);
    }
    assert_eq!(rig.blocks(WEST)[0], 1);
    for _ in 0..2 * KEEP_STEPS {
        rig = rig.after_power_loss();
        rig.run(2, &[WEST]);
    }
    assert!(rig.blocks(WEST)[0] > 3 * KEEP_STEPS, "the time for which it has run adds up");
}

/// Each start lets go of the lost seat again, so it has an entry to log.
#[test]
fn a_server_that_has_lost_a_seat_and_dies_before_any_job_is_done_still_trims_its_disk() {
    let mut rig = Rig::new();
    for _ in 0..400 {
        rig = rig.after_short_run(STEP / 2);
        rig.store.release(WEST);
        rig.make_up_for_short_run();
    }
    let size = |name: &String| rig.disk.cache.files()[name].len() as u64;
    let bytes: u64 = rig.files("log-").iter().map(size).sum();
    assert!(bytes < 20 * SEGMENT, "the log has {bytes} bytes");
    assert!(rig.after_power_loss().blocks(EAST).ends_with(&Vec::from_iter(390..=400)));
}
