//! The disk's jobs depend on their order, and the power may fail between any two.

use super::*;

/// Restarts on what a power loss could have left after each operation since the last call. The log
/// must have no hole, and all that was durable before must be there.
fn assert_survives_any_crash(rig: &Rig, durable: u32) {
    for disk in rig.disk.take_crashes() {
        let mut restarted = rig.on(disk);
        let numbers = restarted.files("log-").into_iter().filter_map(|it| segment_number(&it));
        let numbers = BTreeSet::from_iter(numbers);
        let span = numbers.last().unwrap() - numbers.first().unwrap() + 1;
        assert_eq!(numbers.len() as u64, span, "{numbers:?}");
        assert_eq!(restarted.store.votes.fence(WEST), Fence::Above(Height(0)));
        let (start, blocks) = (restarted.store.checkpoints.load(WEST), restarted.blocks(WEST));
        assert!(start.is_some() && blocks.contains(&durable));
    }
}

#[test]
fn many_segments_that_go_at_once_go_oldest_first() {
    let mut rig = Rig::new();
    for _ in 0..90 {
        rig.store.age(rig.now);
        rig.commit(WEST);
        rig.flush();
    }
    rig.disk.take_crashes();
    let mut most_removed = 0;
    for _ in 0..3 * KEEP_STEPS {
        let (durable, before) = (rig.heights[0], rig.files("log-").len());
        rig.run(1, &[WEST]);
        most_removed = most_removed.max(before.saturating_sub(rig.files("log-").len()));
        assert_survives_any_crash(&rig, durable);
    }
    assert!(most_removed >= 3, "only {most_removed} went at once");
}

#[test]
fn jobs_that_have_piled_up_behind_a_slow_disk_leave_it_sound_after_each() {
    let mut rig = Rig::new();
    rig.run(2 * KEEP_STEPS, &[WEST, EAST]);
    for late_steps in [3, 7, 13, 29] {
        for _ in 0..late_steps {
            rig.now = rig.now + STEP;
            rig.store.age(rig.now);
            [WEST, EAST].into_iter().for_each(|region| rig.commit(region));
            rig.store.flush(rig.store.log.sequence() + 1).unwrap();
        }
        rig.disk.take_crashes();
        rig.run_jobs();
        rig.run(2, &[WEST, EAST]);
        assert_survives_any_crash(&rig, rig.heights[0] - 2);
    }
}

#[test]
fn a_segment_that_was_prepared_before_a_restart_is_removed_before_it_is_prepared_again() {
    let mut rig = Rig::new();
    rig.run(4, &[WEST]);
    let next = segment_name(rig.store.log.end().segment + 1);
    assert!(rig.files("log-").contains(&next));
    let mut restarted = rig.after_power_loss();
    restarted.run(1, &[WEST]);
    assert_eq!(restarted.disk.cache.files().get(&next).map(Vec::len), Some(SEGMENT as usize));
}
