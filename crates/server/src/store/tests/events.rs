//! Which events are kept beside the log. `tests/lost_events.rs` has those that a crash loses.

use super::{super::events::events_name, *};

const EVENT_BYTES: usize = 2_000;

/// West has been started from its genesis, so a start would replay it.
fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.block_bytes = EVENT_BYTES;
    assert!(rig.store.load_checkpoint(WEST).is_some());
    rig
}

impl Rig {
    fn are_next_events_logged(&mut self) -> bool {
        let before = self.store.unflushed_bytes();
        self.commit(WEST);
        self.store.unflushed_bytes() - before > EVENT_BYTES
    }
}

#[test]
fn events_are_read_back_before_and_after_they_are_written_and_never_if_they_have_rotted() {
    let mut rig = rig();
    assert!(!rig.are_next_events_logged() && rig.blocks(WEST) == [1]);
    rig.store.write_events();
    assert!(!rig.are_next_events_logged() && rig.blocks(WEST) == [1, 2]);
    rig.flush();
    assert_eq!((rig.blocks(WEST), rig.after_power_loss().blocks(WEST)), (vec![1, 2], vec![1]));
    rig.rot(&events_name(0), EVENT_BYTES / 2);
    assert_eq!(rig.blocks(WEST), [2]);
    assert!(rig.store.decided(WEST, Height(1)).is_some(), "a mate needs no events");
}

#[test]
fn a_start_never_puts_new_events_in_the_place_of_lost_ones() {
    let mut rig = rig();
    rig.run(1, &[WEST]);
    let mut rig = rig.after_power_loss();
    rig.store.load_checkpoint(WEST);
    rig.store.on_replayed(&rig.header(WEST, 1), &noise(EVENT_BYTES));
    rig.block_bytes += 1;
    rig.commit(WEST);
    rig.store.write_events();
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
    rig.store.index.note_written(WEST, Height(1));
    rig.store.index.note_coming(WEST, Height(2));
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
