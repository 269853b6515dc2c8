//! A start that leaves old segments unread must come to the same as one that reads them all.

use super::*;

const BUDGET: u64 = 100 * SEGMENT;
const BOTH: [RegionId; 2] = [WEST, EAST];

impl Rig {
    /// Started as a server is, with its backlog unread.
    fn started_on(&self, disk: Arc<CachedDisk>) -> Self {
        let (mut store, logged_votes) = start(&self.fixture, disk.clone()).unwrap();
        store.keep_history(BUDGET);
        Self { fixture: self.fixture.clone(), disk, store, logged_votes, ..*self }
    }

    fn restarted(&self) -> Self {
        self.started_on(self.disk.after_power_loss())
    }

    fn read_whole(&self, disk: Arc<CachedDisk>) -> Self {
        let Fixture { world, server_keys, .. } = &*self.fixture;
        let (store, logged_votes) =
            Store::open(world.clone(), &server_keys[0], disk.clone(), SEGMENT).unwrap();
        Self { fixture: self.fixture.clone(), disk, store, logged_votes, ..*self }
    }

    fn is_partial(&self) -> bool {
        !self.store.backlog.is_empty()
    }

    fn index_a_segment(&mut self) {
        self.store.index_backlog();
        self.run_jobs();
        while self.store.index_backlog() {}
    }

    fn index_all(&mut self) {
        (0..200).for_each(|_| self.index_a_segment());
        assert!(!self.is_partial());
    }

    fn voting_state(&self) -> impl PartialEq + std::fmt::Debug + use<> {
        let Store { votes, log, .. } = &self.store;
        let records = BOTH.map(|it| encode(&Vec::from_iter(self.logged_votes[&it].records())));
        (records, [WEST, EAST, COUNCIL].map(|it| votes.fence(it)), votes.skipped(), log.sequence())
    }

    fn holdings(&self) -> impl PartialEq + std::fmt::Debug + use<> {
        BOTH.map(|region| {
            let Holdings { chain, checkpoints } = self.store.history().holdings(region).unwrap();
            let places = Vec::from_iter(chain.extents().iter().map(|(at, it)| (*at, it.place)));
            let sound = Vec::from_iter(checkpoints.sound().map(|it| it.id));
            (places, sound, chain.newest_run(), chain.eventless_above(Height(0)))
        })
    }

    /// Returns whether the start left a backlog.
    fn assert_starts_agree(&self, disk: &CachedDisk) -> bool {
        let whole = self.read_whole(disk.after_power_loss());
        let mut quick = self.started_on(disk.after_power_loss());
        let was_partial = quick.is_partial();
        assert_eq!(quick.voting_state(), whole.voting_state());
        quick.store.finish_backlog().unwrap();
        assert_eq!(quick.holdings(), whole.holdings());
        was_partial
    }
}

/// Sixty steps, with events beside the log.
fn with_history() -> Rig {
    let mut rig = Rig::new();
    rig.store.keep_history(BUDGET);
    assert!(BOTH.iter().all(|region| rig.store.load_checkpoint(*region).is_some()));
    for _ in 0..60 {
        rig.run(1, &BOTH);
        BOTH.iter().for_each(|region| _ = rig.store.load_checkpoint(*region));
    }
    rig.store.blocks.events.write(&rig.store.log);
    rig.run_jobs();
    rig
}

#[test]
fn a_power_loss_at_any_moment_leaves_the_same_votes_and_blocks_as_a_whole_reading() {
    let (mut rig, mut quick) = (with_history(), 0);
    for step in 0..40 {
        if step % 9 == 0 {
            rig = rig.restarted();
            rig.store.flush(rig.store.log.sequence() + 100).unwrap();
        }
        rig.disk.take_crashes();
        // The west halts for a while, on a lock and a prevote that is a height ahead.
        if step == 20 {
            let height = rig.heights[0] + 1;
            rig.store.append(WEST, &rig.lock(WEST, height, 0));
            let ahead = vote(WEST, height + 1, 0, VoteKind::Prevote);
            rig.store.append(WEST, &LogRecord::PrevoteAhead(ahead));
        }
        rig.run(1, if (20..32).contains(&step) { &[EAST] } else { &BOTH });
        rig.index_a_segment();
        quick += rig.disk.take_crashes().iter().filter(|it| rig.assert_starts_agree(it)).count();
    }
    assert!(quick > 40, "only {quick} starts left a backlog");
}

#[test]
fn a_vote_that_is_older_than_the_checkpoint_is_not_left_unread() {
    let mut rig = with_history();
    // The west only follows its group from here on.
    for _ in 0..30 {
        rig.heights[0] += 1;
        let commit = rig.commit_of(WEST, rig.heights[0]);
        rig.store.append_past(CertifiedBlock { commit, changes: Default::default() });
        rig.replay_checkpoint(WEST);
        rig.run(1, &[EAST]);
    }
    assert!(rig.assert_starts_agree(&rig.disk));
    assert_eq!(rig.restarted().logged_votes[&WEST].height(), Height(60));
}

#[test]
fn numbers_that_were_left_out_long_ago_still_expose_an_old_disk() {
    let mut rig = with_history();
    let skipped = rig.store.log.sequence() + 1..1_000;
    rig.store.flush(skipped.end).unwrap();
    rig.run(40, &BOTH);
    let rig = rig.restarted();
    assert!(rig.is_partial());
    assert_eq!(rig.store.votes.skipped(), [skipped]);
}

#[test]
fn rot_in_any_flush_or_file_of_events_comes_to_the_same_as_with_a_whole_reading() {
    let (rig, mut quick) = (with_history(), 0);
    for name in [rig.files("log-"), rig.files("events-")].concat() {
        for offset in (0..rig.disk.size(&name).unwrap() as usize).step_by(PAGE) {
            let disk = rig.disk.after_power_loss();
            disk.durable.files().get_mut(&name).unwrap()[offset] ^= 1;
            quick += usize::from(rig.assert_starts_agree(&disk));
        }
    }
    assert!(quick > 40, "only {quick} starts left a backlog");
}

#[test]
fn until_its_backlog_is_read_a_server_trims_nothing_fetches_nothing_and_calls_no_tick_gone() {
    let mut rig = with_history().restarted();
    let (segments, tick) = (rig.files("log-"), Tick(8 * STEP_TICKS));
    rig.store.keep_history(0);
    assert!(rig.store.history().gap(WEST).is_none());
    rig.run(40, &BOTH);
    let history = rig.store.history();
    assert_eq!(history.block_at(WEST, tick).err(), Some(Unavailable::CatchingUp));
    assert_eq!(history.find_checkpoint(WEST, tick).err(), Some(Unavailable::CatchingUp));
    assert!(history.gap(WEST).is_none() && rig.files("log-").starts_with(&segments));

    rig.index_all();
    assert_eq!(rig.blocks(WEST), Vec::from_iter(1..=100));
    rig.run(30, &BOTH);
    assert!(!rig.files("log-").contains(&segments[3]));
    assert!(rig.files("events-").len() <= rig.files("log-").len());
}

#[test]
fn a_gap_after_the_backlog_is_filled_without_waiting_for_it() {
    let mut rig = with_history().restarted();
    rig.heights[0] = 72;
    rig.run(1, &BOTH);
    assert!(rig.is_partial());
    assert!(matches!(rig.store.history().gap(WEST), Some(Gap::Below(Height(73)))));
}

#[test]
fn a_damaged_checkpoint_makes_the_start_read_the_blocks_after_the_one_before() {
    let rig = with_history();
    for height in [54, 48, 42] {
        rig.rot(&checkpoint_name(WEST, Height(height)), 20);
    }
    let mut rig = rig.restarted();
    assert!(rig.is_partial());
    assert_eq!(rig.store.load_checkpoint(WEST), Some(checkpoint_bytes(36)));
    assert_eq!(rig.blocks(WEST), Vec::from_iter(1..=60));
}

#[test]
fn a_past_that_was_disowned_or_given_up_does_not_come_back_with_the_backlog() {
    for steps in [0, 8, 30] {
        let mut rig = with_history();
        rig.store.blocks.disown(WEST);
        rig.store.log.append(&Entry::Disowned(WEST, Height(60)));
        rig.run(steps + 1, &BOTH);
        rig.assert_starts_agree(&rig.disk);
    }
    let mut rig = with_history().restarted();
    rig.store.release(WEST);
    rig.index_all();
    assert_eq!((rig.blocks(WEST).len(), rig.blocks(EAST).len()), (0, 60));
}

#[test]
fn a_server_that_always_stops_before_its_backlog_is_read_does_not_fill_its_disk() {
    let mut rig = with_history();
    for _ in 0..60 {
        rig = rig.restarted();
        rig.store.keep_history(20 * SEGMENT);
        rig.run(8, &BOTH);
        assert!(rig.files("log-").len() <= 20 + 7, "{:?}", rig.files("log-"));
    }
}
