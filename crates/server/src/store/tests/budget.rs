//! History beyond `keep_ticks`, and the recorders that need it.

use std::sync::Arc;

use baton_protocol::{
    testing::{Fixture, noise},
    *,
};

use super::{EAST, KEEP_STEPS, Rig, SEGMENT, STEP_TICKS, WEST, certificate, checkpoint_bytes};
use crate::store::Gap;

const BUDGET: u64 = 40 * SEGMENT;

impl Rig {
    fn with_budget(mut self) -> Self {
        self.store.keep_history(BUDGET);
        self
    }

    fn disk_bytes(&self) -> u64 {
        self.disk.cache.files().values().map(|file| file.len() as u64).sum()
    }

    /// The council says how far each agency's recorder of the west has got, by steps.
    fn record(&mut self, steps: &[u32]) {
        self.record_at(steps, self.heights[0]);
    }

    /// The same, when the clock has reached this step.
    fn record_at(&mut self, steps: &[u32], reached: u32) {
        let world = &self.fixture.world;
        let filings = steps.iter().zip(0..).flat_map(|(step, agency)| {
            let terms = Fixture::recorder(agency, &[WEST], 3_600);
            let name = self.fixture.filed(Filing::Name(terms.clone()), &[0, 1, 2, 3]);
            [name, self.fixture.receipt(&terms, Tick(step * STEP_TICKS))]
        });
        let entry = world
            .first_entry()
            .next(world, &Agenda { filings: filings.collect(), ..Agenda::default() });
        let reached = Tick(reached * STEP_TICKS);
        self.store.clock.keep_entry(
            &mut self.store.log,
            self.fixture.certify_entry(ClockEntry { reached, ..entry }),
        );
    }
}

#[test]
fn history_is_kept_from_genesis_until_it_fills_the_budget_and_outlasts_restarts() {
    let mut rig = Rig::new().with_budget();
    for _ in 0..3 {
        rig.run(4 * KEEP_STEPS, &[WEST, EAST]);
        rig = rig.after_power_loss().with_budget();
    }
    assert_eq!(rig.blocks(WEST), Vec::from_iter(1..=12 * KEEP_STEPS));
    for _ in 0..60 {
        rig.run(11, &[WEST, EAST]);
        assert!(rig.disk_bytes() <= BUDGET + 2 * SEGMENT, "{} bytes", rig.disk_bytes());
    }
    assert!(rig.disk_bytes() >= BUDGET - 4 * SEGMENT, "{} bytes", rig.disk_bytes());
    let blocks = rig.blocks(WEST);
    assert!(blocks[0] > 1 && blocks.len() > 12 * KEEP_STEPS as usize);
    assert_eq!(blocks, Vec::from_iter(blocks[0]..=rig.heights[0]));
    let start = rig.store.history().find_checkpoint(WEST, Tick((blocks[0] - 1) * STEP_TICKS));
    assert_eq!(start.unwrap().id.height.0, blocks[0] - 1);
    assert!(rig.store.log.segments.range(..).all(|(_, it)| it.copied_at.is_none()));
}

#[test]
fn a_halted_region_keeps_its_last_ticks_and_does_not_push_the_disk_over_its_budget() {
    let mut rig = Rig::new().with_budget();
    rig.run(60, &[WEST, EAST]);
    rig.run(1_000, &[EAST]);
    assert!(rig.disk_bytes() <= BUDGET + 4 * SEGMENT, "{} bytes", rig.disk_bytes());
    assert!(rig.after_power_loss().blocks(WEST).ends_with(&Vec::from_iter(49..=60)));
}

#[test]
fn a_recorder_can_go_on_however_long_it_was_down() {
    let mut rig = Rig::new().with_budget();
    rig.run(20, &[WEST]);
    rig.record(&[20]);
    for _ in 0..10 {
        rig.run(50, &[WEST]);
        assert!(rig.store.log.segments.range(..).all(|(_, it)| it.copied_at.is_none()));
        rig = rig.after_power_loss().with_budget();
    }
    assert!(rig.blocks(WEST).ends_with(&Vec::from_iter(21..=520)));
    assert!(rig.store.history().find_checkpoint(WEST, Tick(20 * STEP_TICKS)).is_ok());
    assert!(rig.disk_bytes() > BUDGET + 4 * SEGMENT, "the budget would have sufficed");

    rig.record(&[520]);
    rig.run(3 * KEEP_STEPS, &[WEST]);
    assert!(rig.disk_bytes() <= BUDGET + 2 * SEGMENT, "{} bytes", rig.disk_bytes());
}

#[test]
fn a_recorder_that_another_has_overtaken_is_kept_for_until_its_hold_is_over() {
    let mut rig = Rig::new();
    // A hold is 360 steps.
    for (steps, is_kept) in [(380, true), (40, false)] {
        for _ in 0..steps / 20 {
            rig.run(20, &[WEST, EAST]);
            rig.record(&[20, rig.heights[0]]);
        }
        assert_eq!(rig.blocks(WEST).contains(&21), is_kept);
    }
}

#[test]
fn a_halted_region_that_is_recorded_whole_does_not_keep_the_log_from_being_trimmed() {
    let mut rig = Rig::new().with_budget();
    rig.run(60, &[WEST, EAST]);
    rig.record(&[60]);
    rig.run(1_000, &[EAST]);
    assert!(rig.disk_bytes() <= BUDGET + 4 * SEGMENT, "{} bytes", rig.disk_bytes());
}

#[test]
fn a_checkpoint_counts_for_what_its_file_takes() {
    let mut rig = Rig::new().with_budget();
    let plain = vec![0; 2 * BUDGET as usize];
    let checkpoint = CheckpointId::of(Height(1), Tick(STEP_TICKS), &plain);
    let header = Hashed::new(Header { checkpoint, ..(*rig.header(EAST, 2)).clone() });
    let commit = Arc::new(Commit { header, certificate: certificate(0) });
    rig.run(2 * KEEP_STEPS, &[WEST]);
    rig.store.install(EAST, Some(commit.clone()), plain);
    rig.store.append_past(CertifiedBlock { commit, changes: Default::default() });
    for _ in 0..2 {
        rig.run(3 * KEEP_STEPS, &[WEST]);
        assert_eq!(rig.blocks(WEST)[0], 1);
        rig = rig.after_power_loss().with_budget();
    }
}

#[test]
fn a_disk_that_has_filled_its_budget_goes_on_being_trimmed_after_a_restart() {
    let mut rig = Rig { block_bytes: 3_000, ..Rig::new().with_budget() };
    rig.run(20 * KEEP_STEPS, &[WEST, EAST]);
    let oldest = rig.blocks(WEST)[0];
    rig = rig.after_power_loss().with_budget();
    rig.run(KEEP_STEPS - 1, &[WEST, EAST]);
    assert!(1 < oldest && oldest < rig.blocks(WEST)[0]);
}

/// West is taken up at step 60, and its recorder stopped at step 20. Returns whether it had all that is
/// to be had within so many steps, in each of which it fetches one thing.
fn backfill_for_a_recorder(rig: &mut Rig, steps: u32) -> bool {
    rig.heights[0] = 60;
    rig.run(1, &[WEST]);
    rig.record(&[20]);
    for _ in 0..steps {
        match rig.store.history().gap(WEST) {
            Some(Gap::Below(below)) => {
                let (commit, changes) = (rig.commit_of(WEST, below.0 - 1), noise(300).into());
                rig.store.append_past(CertifiedBlock { commit, changes });
            }
            Some(Gap::Checkpoint(it)) => {
                rig.store.install(WEST, it.proof, checkpoint_bytes(it.id.height.0));
            }
            None => break,
        }
        rig.run(1, &[EAST]);
    }
    !rig.store.history().lacks_history(WEST)
}

#[test]
fn a_new_disk_fetches_what_a_recorder_lacks_however_slowly_and_keeps_it() {
    let next = Tick(20 * STEP_TICKS + 1);
    let mut halfway = Rig::new();
    assert!(!backfill_for_a_recorder(&mut halfway, 30));
    assert_eq!(halfway.store.history().block_at(WEST, next).err(), Some(Unavailable::CatchingUp));

    let mut rig = Rig::new();
    assert!(backfill_for_a_recorder(&mut rig, 60));
    rig.run(2 * KEEP_STEPS, &[WEST, EAST]);
    assert!(rig.after_power_loss().store.history().block_at(WEST, next).is_ok());
}

#[test]
fn a_running_recorder_does_not_make_a_new_disk_give_up_a_stopped_one() {
    let mut rig = Rig::new().with_budget();
    assert!(!backfill_for_a_recorder(&mut rig, 30));
    rig.record(&[20, 61]);
    assert!(rig.store.history().lacks_history(WEST));
}

#[test]
#[should_panic(expected = "known issue R707")]
fn a_restart_does_not_push_the_disk_over_its_budget() {
    let (mut rig, budget) = (Rig { block_bytes: 3_000, ..Rig::new() }, 9 * SEGMENT);
    for failure in ["with no restart", "known issue R707: after a restart"] {
        rig.store.keep_history(budget);
        for _ in 0..10 * KEEP_STEPS {
            rig.run(1, &[WEST, EAST]);
            assert!(
                rig.disk_bytes() <= budget + 2 * SEGMENT,
                "{failure}, {} bytes",
                rig.disk_bytes()
            );
        }
        rig = rig.after_power_loss();
    }
}

#[test]
fn a_slower_recorder_has_its_whole_hold_in_a_region_that_is_far_behind_the_clock() {
    let mut rig = Rig::new();
    for _ in 0..5 {
        rig.run(20, &[WEST, EAST]);
        rig.record_at(&[20, rig.heights[0]], 5_000);
    }
    assert!(rig.blocks(WEST).contains(&21));
}
