//! History beyond `keep_ticks`, and the recorders that need it.

use std::sync::Arc;

use baton_protocol::{testing::noise, *};

use super::{EAST, KEEP_STEPS, Rig, SEGMENT, STEP_TICKS, WEST, certificate, checkpoint_bytes};
use crate::store::Gap;

const BUDGET: u64 = 40 * SEGMENT;
const FIRE: AgencyId = AgencyId(1);

impl Rig {
    fn with_budget(mut self) -> Self {
        self.store.keep_history(BUDGET);
        self
    }

    fn disk_bytes(&self) -> u64 {
        self.disk.cache.files().values().map(|file| file.len() as u64).sum()
    }

    fn record(&mut self, recording: u64, step: Option<u32>) {
        let ticks = step.map(|step| (WEST, Tick(step * STEP_TICKS))).into_iter().collect();
        self.store.note_recorder(FIRE, RecorderPlace { recording, ticks });
    }

    fn is_lost(&self) -> Option<bool> {
        self.store.history().recorders_at_risk(WEST).first().map(|risk| risk.is_lost)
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
fn a_recorder_is_warned_of_for_half_of_the_time_that_its_ticks_are_kept_whatever_restarts() {
    let mut rig = Rig::new().with_budget();
    rig.run(20, &[WEST]);
    rig.record(7, Some(18));
    let (mut calm, mut warned) = (0, 0);
    while rig.blocks(WEST).contains(&19) {
        assert_ne!(rig.is_lost(), Some(true));
        *if rig.is_lost().is_some() { &mut warned } else { &mut calm } += 1;
        rig.run(1, &[WEST]);
        if (calm + warned) % 50 == 0 {
            rig = rig.after_power_loss().with_budget();
        }
    }
    assert!(calm > 8 * KEEP_STEPS && warned > 8 * KEEP_STEPS, "{calm} and {warned} steps");
    let lost = RecorderRisk { agency: FIRE, tick: Tick(18 * STEP_TICKS), is_lost: true };
    assert_eq!(rig.store.history().recorders_at_risk(WEST), [lost]);
    rig.record(9, None);
    assert_eq!(rig.is_lost(), Some(true), "a recorder of other regions changes nothing");
    rig.record(8, Some(rig.heights[0]));
    assert_eq!(rig.is_lost(), None, "the agency records again");
}

#[test]
#[should_panic(expected = "known issue K4")]
fn a_recorder_can_go_on_however_long_it_was_down() {
    let mut rig = Rig::new().with_budget();
    rig.run(20, &[WEST]);
    rig.record(7, Some(20));
    rig.run(500, &[WEST]);
    assert!(rig.blocks(WEST).contains(&21), "known issue K4: its next tick is gone");
}

#[test]
fn only_a_recorder_itself_ends_the_warning_that_it_is_behind() {
    let mut rig = Rig::new();
    rig.run(20, &[WEST]);
    rig.record(7, Some(10));
    rig.record(8, Some(20));
    rig.record(8, None);
    assert_eq!(rig.is_lost(), Some(false));
    rig.record(7, None);
    rig.run(1, &[]);
    assert_eq!(rig.after_power_loss().is_lost(), None);
}

#[test]
fn the_recorder_that_is_furthest_behind_is_warned_of_however_many_there_are() {
    let mut rig = Rig::new();
    rig.run(20, &[WEST]);
    rig.record(5_000, Some(10));
    (0..1_000).for_each(|recording| rig.record(recording, Some(20)));
    rig.store.age(rig.now);
    assert!(rig.store.log.unflushed_bytes() < 6_000, "their room is bounded");
    rig.flush();
    assert_eq!(rig.after_power_loss().is_lost(), Some(false));
}

#[test]
fn a_recorder_of_one_region_does_not_end_the_warning_that_another_is_lost() {
    let mut rig = Rig::new();
    let ticks = [WEST, EAST].map(|region| (region, Tick(STEP_TICKS))).into();
    rig.store.note_recorder(FIRE, RecorderPlace { recording: 7, ticks });
    rig.run(60, &[WEST, EAST]);
    rig.record(8, Some(60));
    assert_eq!(
        [WEST, EAST].map(|region| rig.store.history().recorders_at_risk(region).len()),
        [0, 1]
    );
}

#[test]
fn a_server_that_is_given_a_region_warns_of_a_recorder_that_was_down_by_then() {
    let mut rig = Rig::new();
    let ticks = [(RecorderPlace::ELSEWHERE, Tick(STEP_TICKS))].into();
    let place = RecorderPlace { recording: 7, ticks };
    rig.store.note_recorder(FIRE, place.clone());
    rig.run(1, &[]);
    rig = rig.after_power_loss();
    rig.store.take_up(WEST);
    rig.heights[0] = 60;
    rig.run(1, &[WEST]);
    assert_eq!(rig.after_power_loss().is_lost(), Some(true));
    rig.store.note_recorder(FIRE, place);
    assert_eq!(rig.is_lost(), None, "it has said that the region is none of its own");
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
    rig.record(7, Some(20));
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
    let mut halfway = Rig::new().with_budget();
    assert!(!backfill_for_a_recorder(&mut halfway, 30));
    assert_eq!(halfway.store.history().block_at(WEST, next).err(), Some(Unavailable::CatchingUp));

    let mut rig = Rig::new().with_budget();
    assert!(backfill_for_a_recorder(&mut rig, 60));
    rig.run(2 * KEEP_STEPS, &[WEST, EAST]);
    assert!(rig.after_power_loss().store.history().block_at(WEST, next).is_ok());
}

#[test]
fn a_running_recorder_does_not_make_a_new_disk_give_up_a_stopped_one() {
    let mut rig = Rig::new().with_budget();
    assert!(!backfill_for_a_recorder(&mut rig, 30));
    rig.record(8, Some(61));
    assert_eq!(rig.store.recorders.furthest_behind(WEST), Some(Tick(20 * STEP_TICKS)));
}

#[test]
fn no_recorder_makes_a_disk_fetch_more_than_its_budget_holds() {
    let mut rig = Rig::new();
    assert!(backfill_for_a_recorder(&mut rig, 30));
    assert_eq!(rig.is_lost(), Some(true));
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
