//! Which events are kept beside the log, and what becomes of those that are lost.
//! `tests/lost_events.rs` has the same with real blocks.

use super::{super::files::events_name, *};

const EVENT_BYTES: usize = 2_000;

/// West has been started from its genesis, so a start would replay it.
fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.block_bytes = EVENT_BYTES;
    assert!(rig.store.checkpoints.load(WEST).is_some());
    rig
}

impl Rig {
    fn are_next_events_logged(&mut self) -> bool {
        let before = self.store.log.unflushed_bytes();
        self.commit(WEST);
        self.store.log.unflushed_bytes() - before > EVENT_BYTES
    }

    /// The block that the backfill would fetch next.
    fn wanted(&self) -> Option<u32> {
        let Gap::Below(above) = self.store.history().gap(WEST)? else { return None };
        Some(above.0 - 1)
    }

    /// A mate gives that block, which is asked for by its own hash and keeps its inputs.
    #[track_caller]
    fn backfill(&mut self, height: u32) {
        let commit = self.commit_of(WEST, height);
        assert_eq!(self.wanted(), Some(height));
        assert_eq!(self.store.history().missing_parent(WEST), Some(commit.header.hash()));
        self.store.append_past(CertifiedBlock { commit, changes: noise(EVENT_BYTES).into() });
        self.flush();
        assert!(self.after_power_loss().store.history().decided(WEST, Height(height)).is_some());
    }

    #[track_caller]
    fn assert_whole(&self, heights: &[u32]) {
        for rig in [self, &self.after_power_loss()] {
            assert_eq!((rig.wanted(), &rig.blocks(WEST)[..]), (None, heights));
        }
    }
}

#[test]
fn events_are_read_back_before_and_after_they_are_written_and_never_if_they_have_rotted() {
    let mut rig = rig();
    assert!(!rig.are_next_events_logged() && rig.blocks(WEST) == [1]);
    rig.store.blocks.events.write(&rig.store.log);
    assert!(!rig.are_next_events_logged() && rig.blocks(WEST) == [1, 2]);
    rig.flush();
    assert_eq!((rig.blocks(WEST), rig.after_power_loss().blocks(WEST)), (vec![1, 2], vec![1]));
    rig.rot(&events_name(0), EVENT_BYTES / 2);
    assert_eq!(rig.blocks(WEST), [2]);
    assert!(rig.store.history().decided(WEST, Height(1)).is_some(), "a mate needs no events");
}

#[test]
fn a_start_never_puts_new_events_in_the_place_of_lost_ones() {
    let mut rig = rig();
    rig.run(1, &[WEST]);
    let mut rig = rig.after_power_loss();
    rig.store.checkpoints.load(WEST);
    rig.store.history().on_replayed(&rig.header(WEST, 1), &noise(EVENT_BYTES));
    rig.block_bytes += 1;
    rig.commit(WEST);
    rig.store.blocks.events.write(&rig.store.log);
    rig.flush();
    assert_eq!(rig.after_power_loss().blocks(WEST), [1, 2]);
}

#[test]
fn a_mates_checkpoint_is_written_after_the_events_before_it_and_later_ones_are_logged() {
    let mut rig = rig();
    rig.run(CHECKPOINT_STEPS, &[WEST]);
    rig.disk.take_crashes();
    assert!(rig.are_next_events_logged(), "the rig installs a checkpoint before this block");
    rig.flush();
    let restarts = rig.disk.take_crashes().into_iter().map(|disk| rig.on(disk));
    let past = Vec::from_iter(restarts.filter(|it| it.files("checkpoint-0").len() > 1));
    assert!(!past.is_empty() && past.iter().all(|it| it.blocks(WEST).len() == 7));
}

#[test]
fn the_events_of_a_block_that_a_checkpoint_covers_are_logged() {
    let mut rig = rig();
    rig.store.checkpoints.note_written(WEST, Height(1), 0);
    rig.store.checkpoints.of_mut(WEST).expect(Height(2));
    assert_eq!([(); 3].map(|()| rig.are_next_events_logged()), [true, true, false]);
}

#[test]
fn events_are_logged_while_the_jobs_lag_far_behind() {
    let mut rig = rig();
    rig.block_bytes = 100_000;
    let are_logged = |rig: &mut Rig| {
        rig.heights = [0; 2];
        rig.are_next_events_logged()
    };
    let kept = (0..100).position(|_| are_logged(&mut rig));
    assert!(kept.is_some_and(|kept| (40..46).contains(&kept)), "{kept:?}");
    rig.flush();
    assert!(!are_logged(&mut rig));
}

/// Three blocks in segment 0, whose events are written.
fn three_blocks() -> Rig {
    let mut rig = rig();
    (0..3).for_each(|_| rig.commit(WEST));
    rig.flush();
    rig.flush();
    rig.assert_whole(&[1, 2, 3]);
    rig
}

#[test]
fn events_that_rot_are_backfilled_once_a_read_or_a_start_finds_it() {
    for is_restarted in [false, true] {
        let mut rig = three_blocks();
        rig.rot(&events_name(0), EVENT_BYTES * 3 / 2);
        if is_restarted {
            rig = rig.after_power_loss();
        } else {
            let answer = rig.store.history().block_at(WEST, Tick(2 * STEP_TICKS));
            assert_eq!(answer.err(), Some(Unavailable::CatchingUp));
        }
        rig.backfill(2);
        rig.assert_whole(&[1, 2, 3]);
    }
}

#[test]
fn events_that_the_replay_does_not_reach_are_backfilled() {
    let rig = three_blocks();
    rig.disk.remove(&events_name(0)).unwrap();
    let mut rig = rig.after_power_loss();
    rig.store.history().on_replayed(&rig.header(WEST, 1), &noise(EVENT_BYTES));
    rig.store.end_replays().unwrap();
    rig.backfill(3);
    rig.backfill(2);
    rig.assert_whole(&[1, 2, 3]);
}

#[test]
fn events_that_are_packed_differently_when_made_again_are_logged_and_harm_no_others() {
    let rig = three_blocks();
    rig.rot(&events_name(0), EVENT_BYTES / 2);
    let (mut rig, longer) = (rig.after_power_loss(), noise(EVENT_BYTES + 100));
    rig.store.history().on_replayed(&rig.header(WEST, 1), &longer);
    rig.store.end_replays().unwrap();
    rig.flush();
    rig.assert_whole(&[1, 2, 3]);
    let store = rig.after_power_loss().store;
    assert_eq!(store.history().block(WEST, Height(1)).unwrap().changes, longer);
    assert!(store.history().decided(WEST, Height(1)).is_some());
}

#[test]
fn compaction_keeps_a_block_whose_events_are_lost_and_a_mate_or_a_replay_mends_it() {
    let mut rig = three_blocks();
    rig.rot(&events_name(0), EVENT_BYTES * 3 / 2);
    rig.run(3 * OVERDUE_STEPS, &[EAST]);
    assert!(!rig.files("log-").contains(&segment_name(0)));
    assert_eq!(rig.wanted(), Some(2));

    let mut fetched = rig.after_power_loss();
    assert!(fetched.store.history().decided(WEST, Height(2)).is_some());
    fetched.backfill(2);
    fetched.assert_whole(&[1, 2, 3]);

    let mut replayed = rig.after_power_loss();
    replayed.store.history().on_replayed(&rig.header(WEST, 2), &noise(EVENT_BYTES));
    replayed.store.end_replays().unwrap();
    replayed.flush();
    replayed.assert_whole(&[1, 2, 3]);
}

#[test]
fn lost_events_that_are_no_longer_owed_are_not_fetched_and_are_said_to_be_trimmed() {
    let mut rig = three_blocks();
    rig.rot(&events_name(0), EVENT_BYTES / 2);
    for _ in 0..KEEP_STEPS + CHECKPOINT_STEPS {
        rig.commit(WEST);
    }
    rig.renew(rig.heights[0]);
    let oldest = Tick(STEP_TICKS + 1);
    assert_eq!(
        rig.store.history().block_at(WEST, Tick(1)).err(),
        Some(Unavailable::Trimmed { oldest })
    );
    assert_eq!(rig.wanted(), None);
}

/// The log outlives a seat, so a server that is given the region again finds its old blocks.
#[test]
fn lost_events_from_an_earlier_time_in_a_seat_are_not_warned_of() {
    let mut rig = three_blocks();
    rig.rot(&events_name(0), EVENT_BYTES / 2);
    let lost = |rig: &Rig| {
        let keep_ticks = rig.fixture.world.limits().keep_ticks;
        rig.after_power_loss().store.history().holdings(WEST).unwrap().eventless_count(keep_ticks)
    };
    assert_eq!(lost(&rig), 1);
    rig.store.release(WEST);
    rig.heights[0] = 10 * KEEP_STEPS;
    for _ in 0..KEEP_STEPS + CHECKPOINT_STEPS {
        rig.commit(WEST);
    }
    rig.flush();
    assert_eq!(lost(&rig), 0);
}
