//! West halts, and East goes on filling the log that they share.

use super::*;

const HALT: u32 = 40;
const FENCE: Fence = Fence::Above(Height(3));

/// West has committed up to `HALT`, and has locked a block at the next height in round 0.
fn halted(block_bytes: usize) -> Rig {
    let mut rig = Rig { block_bytes, ..Rig::new() };
    rig.store.append(WEST, &LogRecord::Fence(FENCE));
    rig.run(HALT, &[WEST, EAST]);
    rig.block_bytes = 300;
    rig.vote_in(0);
    rig.flush();
    rig
}

/// It locks in round 0, and again in every round that is a multiple of 50.
fn lock_round(round: u32) -> u32 {
    round / 50 * 50
}

fn votes_in(round: u32) -> [LogRecord; 2] {
    [VoteKind::Prevote, VoteKind::Precommit]
        .map(|it| LogRecord::Vote(vote(WEST, HALT + 1, round, it)))
}

impl Rig {
    fn heard_before(&self, round: u32) -> LogRecord {
        let vote = vote(WEST, HALT + 1, round, VoteKind::Prevote);
        let seal = Seal { sequence: 1, signature: Signature([0; 64]), path: Vec::new() };
        LogRecord::Heard(vec![SignedVote { vote, seat: Seat(1), seal }])
    }

    fn vote_in(&mut self, round: u32) {
        let [prevote, precommit] = votes_in(round);
        let lock = (round == lock_round(round)).then(|| self.lock(WEST, HALT + 1, round));
        for record in [self.heard_before(round), prevote].iter().chain(&lock).chain([&precommit]) {
            self.store.append(WEST, record);
        }
    }

    fn rot_block(&self, height: u32) {
        let place = self.store.blocks.extent_of(WEST, Height(height)).unwrap().place;
        self.rot(&segment_name(place.segment), place.offset as usize + 8);
    }

    /// Whether the last start found West's votes as they were after this round.
    fn stands_after(&self, round: u32) -> bool {
        let rounds = BTreeSet::from([lock_round(round), round.saturating_sub(1), round]);
        let grounds = [self.lock(WEST, HALT + 1, lock_round(round)), self.heard_before(round)];
        let votes = rounds.into_iter().flat_map(votes_in);
        self.logged_votes[&WEST].records().eq(grounds.into_iter().chain(votes))
    }

    /// West has its fence, its newest checkpoint, and every block that a client may ask for.
    #[track_caller]
    fn assert_west_is_whole(&mut self) {
        assert_eq!(self.store.votes.fence(WEST), FENCE);
        assert_eq!(self.store.checkpoints.load(WEST), Some(checkpoint_bytes(36)));
        assert!(self.blocks(WEST).ends_with(&Vec::from_iter(25..=HALT)), "{:?}", self.blocks(WEST));
        assert!(self.store.history().decided(WEST, Height(HALT)).is_some());
        assert_eq!(
            self.store.history().find_checkpoint(WEST, Tick(28 * STEP_TICKS)).unwrap().id.height.0,
            24
        );
        assert!(self.store.history().gap(WEST).is_none());
    }
}

#[test]
fn three_hours_of_rounds_and_restarts_lose_nothing_and_do_not_grow_the_disk() {
    let mut rig = halted(300);
    let mut most = [0; 3];
    for round in 1..1_080 {
        rig.vote_in(round);
        rig.run(1, &[EAST]);
        most[round as usize / 360] = rig.disk.bytes().max(most[round as usize / 360]);
        if round % 97 == 0 {
            rig = rig.after_power_loss();
            assert!(rig.stands_after(round));
            rig.assert_west_is_whole();
        }
    }
    println!("the most bytes on the disk in each hour: {most:?}");
    // A step writes a page. A start takes every segment for new, which can double their lifetime.
    let bound = 2 * OVERDUE_STEPS as usize * PAGE + 6 * SEGMENT as usize;
    assert!(most.iter().all(|most| *most <= bound), "{most:?} against {bound}");

    rig.run(60, &[WEST, EAST]);
    assert!(rig.blocks(WEST)[0] > HALT + 24, "it is not trimmed after it has resumed");
}

#[test]
fn a_power_loss_at_any_moment_of_a_halt_loses_no_vote_lock_or_block() {
    let mut rig = halted(300);
    let segments_at_halt = rig.files("log-");
    rig.disk.take_crashes();
    let mut round = 0;
    for step in 0..3 * OVERDUE_STEPS {
        let before = round;
        // There are rounds at first, a second lock among them, and then none.
        for _ in 0..if step < 30 { 2 } else { 0 } {
            round += 1;
            rig.vote_in(round);
        }
        rig.run(1, &[EAST]);
        for disk in rig.disk.take_crashes() {
            let mut restarted = rig.on(disk);
            assert!(restarted.stands_after(before) || restarted.stands_after(round), "step {step}");
            restarted.assert_west_is_whole();
        }
    }
    assert!(rig.files("log-").iter().all(|name| !segments_at_halt.contains(name)));
}

#[test]
fn a_power_loss_at_any_moment_of_a_start_that_trims_loses_no_vote_lock_or_block() {
    let mut rig = halted(300);
    let segments_at_halt = rig.files("log-");
    for run in 0..400 {
        rig = rig.after_short_run(STEP / 10);
        rig.disk.take_crashes();
        rig.make_up_for_short_run();
        for disk in rig.disk.take_crashes() {
            let mut restarted = rig.on(disk);
            assert!(restarted.stands_after(0), "run {run}");
            restarted.assert_west_is_whole();
            assert_eq!(restarted.blocks(EAST).last(), Some(&rig.heights[EAST.index()]));
        }
    }
    assert!(rig.files("log-").iter().all(|name| !segments_at_halt.contains(name)));
}

#[test]
fn large_blocks_are_copied_a_little_with_each_flush() {
    let mut rig = halted(100 << 10);
    let last_at_halt = segment_name(rig.store.votes.logged_since(WEST));
    // East fills that segment, and then everything is overdue at once.
    rig.run(8, &[EAST]);
    rig.now = rig.now + OVERDUE_STEPS * STEP;
    rig.store.age(rig.now);
    rig.now = rig.now + OVERDUE_STEPS * STEP;
    let mut most = 0;
    for _ in 0..OVERDUE_STEPS {
        rig.run(1, &[EAST]);
        most = rig.store.log.unflushed_bytes().max(most);
    }
    assert!((256 << 10..360 << 10).contains(&most), "{most}");
    assert!(!rig.files("log-").contains(&last_at_halt));
    rig.after_power_loss().assert_west_is_whole();
}

#[test]
fn running_regions_are_never_copied_and_a_halted_one_once_in_a_while() {
    let is_copying =
        |rig: &Rig| rig.store.log.segments.range(..).any(|(_, it)| it.copied_at.is_some());
    let mut rig = Rig::new();
    for _ in 0..5 * OVERDUE_STEPS {
        rig.run(1, &[WEST, EAST]);
        assert!(!is_copying(&rig));
    }
    let mut rig = halted(300);
    let (mut blocks, mut logged_votes) = (BTreeSet::new(), BTreeSet::new());
    assert_eq!(rig.store.votes.logged_since(WEST), rig.store.log.end().segment);
    for round in 1..=5 * OVERDUE_STEPS {
        rig.vote_in(round);
        rig.run(1, &[EAST]);

        blocks.insert(rig.store.blocks.extent_of(WEST, Height(HALT)).unwrap().place);
        logged_votes.insert(rig.store.votes.logged_since(WEST));
    }
    let places = [blocks.len(), logged_votes.len()];
    assert!(places.iter().all(|places| (4..=6).contains(places)), "{places:?}");
}

#[test]
fn a_copy_that_rots_while_it_is_the_last_flush_still_has_its_original() {
    // Whether the copy is the flush that fills a segment depends on how the log happens to lie.
    for shift in 0..8 {
        let mut rig = halted(300);
        for step in 0..2 * OVERDUE_STEPS {
            (0..shift * u32::from(step == 12)).for_each(|_| rig.flush());
            let last = rig.store.log.end();
            rig.run(1, &[EAST]);
            let spoil = |file: &mut Vec<u8>| file[last.offset as usize] ^= 1;
            let mut restarted = rig.with_file(&segment_name(last.segment), spoil);
            assert!(restarted.stands_after(0));
            restarted.assert_west_is_whole();
        }
    }
}

#[test]
fn a_block_that_has_rotted_is_not_copied_and_holds_up_nothing() {
    let mut rig = halted(300);
    let extent = rig.store.blocks.chains()[&WEST].extents()[&Height(30)];
    let name = segment_name(extent.place.segment);
    rig.rot(&name, extent.place.offset as usize + extent.len as usize - 1);
    rig.run(2 * OVERDUE_STEPS, &[EAST]);
    assert!(!rig.files("log-").contains(&name));
    let restarted = rig.after_power_loss();
    assert_eq!(restarted.blocks(WEST), Vec::from_iter((25..=HALT).filter(|it| *it != 30)));
    assert!(restarted.stands_after(0) && restarted.store.votes.fence(WEST) == FENCE);
}

#[test]
fn rot_that_compaction_or_a_mate_meets_is_fetched_again() {
    let compaction: fn(&mut Rig) = |rig| rig.run(2 * OVERDUE_STEPS, &[EAST]);
    let mate: fn(&mut Rig) = |rig| assert_eq!(rig.store.history().decided(WEST, Height(30)), None);
    for meet in [compaction, mate] {
        let mut rig = halted(300);
        let extent = rig.store.blocks.chains()[&WEST].extents()[&Height(30)];
        rig.rot(&segment_name(extent.place.segment), extent.place.offset as usize + 8);
        meet(&mut rig);
        assert!(rig.store.history().lacks_history(WEST));
        assert_eq!(rig.store.history().missing_parent(WEST), Some(rig.header(WEST, 31).parent));
        let commit = rig.commit_of(WEST, 30);
        rig.store.append_past(CertifiedBlock { commit, changes: noise(300).into() });
        rig.assert_west_is_whole();
    }
}

/// Copying its child would show the gap too, but the child may lie in a segment that is not yet overdue.
#[test]
fn a_rotted_block_is_missed_as_soon_as_compaction_drops_it() {
    for height in (25..HALT).map(Height) {
        let mut rig = halted(300);
        let extent = rig.store.blocks.chains()[&WEST].extents()[&height];
        rig.rot(&segment_name(extent.place.segment), extent.place.offset as usize + 8);
        let is_dropped = (0..2 * OVERDUE_STEPS).any(|_| {
            rig.run(1, &[EAST]);
            rig.store.blocks.extent_of(WEST, height).is_none()
        });
        assert!(is_dropped && rig.store.history().lacks_history(WEST), "{height}");
    }
}

/// One bad sector holds many blocks, and a reader gives up on this server at the first.
#[test]
fn blocks_that_have_rotted_side_by_side_are_all_fetched_again() {
    let compaction: fn(&mut Rig) = |rig| rig.run(2 * OVERDUE_STEPS, &[EAST]);
    let mate: fn(&mut Rig) = |rig| assert_eq!(rig.store.history().decided(WEST, Height(29)), None);
    let client: fn(&mut Rig) = |rig| assert!(rig.store.history().block(WEST, Height(30)).is_none());
    for meet in [compaction, mate, client] {
        let mut rig = halted(300);
        for height in 29..=31 {
            let extent = rig.store.blocks.chains()[&WEST].extents()[&Height(height)];
            rig.rot(&segment_name(extent.place.segment), extent.place.offset as usize + 8);
        }
        meet(&mut rig);
        for height in (29..=31).rev() {
            assert!(rig.store.history().lacks_history(WEST), "{height}");
            assert_eq!(
                rig.store.history().missing_parent(WEST),
                Some(rig.header(WEST, height + 1).parent)
            );
            let commit = rig.commit_of(WEST, height);
            rig.store.append_past(CertifiedBlock { commit, changes: noise(300).into() });
        }
        rig.assert_west_is_whole();
    }
}

/// Gives the server each block that it asks for, as a mate would.
fn backfill(rig: &mut Rig) {
    for _ in 0..HALT {
        let Some(Gap::Below(below)) = rig.store.history().gap(WEST) else { break };
        assert_eq!(
            rig.store.history().missing_parent(WEST),
            Some(rig.header(WEST, below.0).parent)
        );
        let commit = rig.commit_of(WEST, below.0 - 1);
        rig.store.append_past(CertifiedBlock { commit, changes: noise(300).into() });
    }
}

/// The last of them may lie in a segment that is not yet overdue.
#[test]
fn rotted_blocks_are_all_fetched_again_as_soon_as_compaction_drops_the_first() {
    for (first, count) in (25..HALT).flat_map(|first| [2, 3, 10].map(|count| (first, count))) {
        let mut rig = halted(300);
        for height in first..HALT.min(first + count) {
            let extent = rig.store.blocks.chains()[&WEST].extents()[&Height(height)];
            rig.rot(&segment_name(extent.place.segment), extent.place.offset as usize + 8);
        }
        let is_dropped = (0..2 * OVERDUE_STEPS).any(|_| {
            rig.run(1, &[EAST]);
            rig.store.blocks.extent_of(WEST, Height(first)).is_none()
        });
        assert!(is_dropped && rig.store.history().lacks_history(WEST), "{count} from {first}");
        backfill(&mut rig);
        rig.assert_west_is_whole();
    }
}

/// Votes wait for the flush that compacts, and a real segment holds thousands of blocks.
#[test]
fn compaction_does_not_read_a_row_of_rotted_blocks_again_for_each_of_them() {
    const ROW: u32 = 400;
    let mut rig = halted(300);
    // These all go into one flush, and so into one segment.
    for height in HALT + 1..=HALT + ROW + 1 {
        let tick = Tick(HALT * STEP_TICKS + height - HALT);
        let (height, last) = (Height(height), rig.header(WEST, HALT));
        let header = Hashed::new(Header { height, first_tick: tick, last_tick: tick, ..*last });
        let commit = Arc::new(Commit { header, certificate: certificate(0) });
        let decided = Decided { commit, inputs: Inputs::default() };
        rig.store.append(WEST, &LogRecord::Commit { decided, changes: noise(10).into() });
    }
    rig.flush();
    let row = HALT + 1..=HALT + ROW;
    row.clone().for_each(|height| rig.rot_block(height));
    let before = rig.store.history().reads();
    rig.run(2 * OVERDUE_STEPS, &[EAST]);
    let reads = (rig.store.history().reads() - before) / crate::tuning::READ_OVERHEAD_BYTES;
    assert!(
        row.into_iter().all(|height| rig.store.blocks.extent_of(WEST, Height(height)).is_none())
    );
    assert!(
        matches!(rig.store.history().gap(WEST), Some(Gap::Below(it)) if it == Height(HALT + ROW + 1))
    );
    assert!(reads < 4 * ROW as usize, "{reads} reads");
}

#[test]
fn a_power_loss_at_any_moment_of_a_compaction_beside_rot_hides_no_missing_block() {
    for row in [26..=27, 29..=31, 27..=HALT - 1] {
        let mut rig = halted(300);
        row.clone().for_each(|height| rig.rot_block(height));
        rig.disk.take_crashes();
        for step in 0..2 * OVERDUE_STEPS {
            rig.run(1, &[EAST]);
            for disk in rig.disk.take_crashes() {
                let mut restarted = rig.on(disk);
                assert!(restarted.store.history().lacks_history(WEST), "{row:?}, step {step}");
                backfill(&mut restarted);
                let blocks = restarted.blocks(WEST);
                assert!(
                    blocks.ends_with(&Vec::from_iter(25..=HALT)),
                    "{row:?}, {step}: {blocks:?}"
                );
            }
        }
        assert!(rig.store.blocks.extent_of(WEST, Height(*row.end())).is_none());
    }
}

/// No child can tell their hashes until the region goes on.
#[test]
fn newest_blocks_that_compaction_has_dropped_are_fetched_again_when_the_halt_ends() {
    for first in 25..=HALT {
        let mut rig = halted(300);
        (first..=HALT).for_each(|height| rig.rot_block(height));
        let is_dropped = (0..2 * OVERDUE_STEPS).any(|_| {
            rig.run(1, &[EAST]);
            rig.store.blocks.extent_of(WEST, Height(first)).is_none()
        });
        rig.run(1, &[WEST, EAST]);
        assert!(is_dropped && rig.store.history().lacks_history(WEST), "from {first}");
        backfill(&mut rig);
        assert!(rig.blocks(WEST).ends_with(&Vec::from_iter(25..=HALT + 1)), "from {first}");
    }
}

/// A sector takes the heads and certificates of its flushes with it, and other regions' blocks.
#[test]
fn whatever_sectors_go_bad_the_blocks_that_readers_miss_come_back_and_stay() {
    for dice in noise(4 * 200).chunks(4) {
        let mut rig = halted(300);
        let [height, sectors, steps, restarts] = [0, 1, 2, 3].map(|n| u32::from(dice[n]));
        let extent = rig.store.blocks.chains()[&WEST].extents()[&Height(25 + height % 8)];
        let (name, start) = (segment_name(extent.place.segment), extent.place.offset / 512 * 512);
        let end = (start + 512 * u64::from(1 + sectors % 40)).min(SEGMENT);
        (start..end).for_each(|offset| rig.rot(&name, offset as usize));
        rig.run(steps % 30, &[EAST]);
        let missed = (25..HALT).find(|it| rig.store.history().block(WEST, Height(*it)).is_none());
        assert!(missed.is_some() && rig.store.history().lacks_history(WEST), "{dice:?}");
        if restarts % 2 == 0 {
            rig = rig.after_power_loss();
        }
        backfill(&mut rig);
        rig.run(2 * OVERDUE_STEPS, &[EAST]);
        let restarted = rig.after_power_loss();
        assert!(restarted.blocks(WEST).ends_with(&Vec::from_iter(25..=HALT)), "{dice:?}");
    }
}

#[test]
fn a_block_that_cannot_be_read_stops_the_server_and_is_not_dropped() {
    let mut rig = halted(300);
    let segment = rig.store.blocks.chains()[&WEST].extents()[&Height(HALT)].place.segment;
    rig.run(8, &[EAST]);
    rig.disk.cache.files().remove(&segment_name(segment));
    rig.store.age(rig.now + OVERDUE_STEPS * STEP);
    assert!(rig.store.flush(rig.store.log.sequence() + 1).is_err());
    rig.after_power_loss().assert_west_is_whole();
}

#[test]
fn a_prevote_that_was_cast_ahead_outlives_its_segment_and_so_does_the_lock() {
    for is_parent_committed in [false, true] {
        let mut rig = halted(300);
        let ahead = LogRecord::PrevoteAhead(vote(WEST, HALT + 2, 0, VoteKind::Prevote));
        rig.run(OVERDUE_STEPS / 2, &[EAST]);
        rig.store.append(WEST, &ahead);
        rig.run(u32::from(is_parent_committed), &[WEST]);
        let segments = rig.files("log-");
        rig.run(3 * OVERDUE_STEPS, &[EAST]);
        assert!(rig.files("log-").iter().all(|name| !segments.contains(name)));
        let records = Vec::from_iter(rig.after_power_loss().logged_votes[&WEST].records());
        assert!(records.contains(&ahead));
        assert!(is_parent_committed || records.contains(&rig.lock(WEST, HALT + 1, 0)));
    }
}

#[test]
fn whichever_blocks_rot_compaction_drops_no_other() {
    for dice in noise(2 * 100).chunks(2) {
        let mut rig = halted(300);
        let rotted = u16::from_le_bytes([dice[0], dice[1]]);
        let is_rotted = |height: &u32| rotted >> (height - 25) & 1 == 1;
        (25..=HALT).filter(is_rotted).for_each(|height| rig.rot_block(height));
        rig.run(2 * OVERDUE_STEPS, &[EAST]);
        for rig in [rig.after_power_loss(), rig] {
            for height in 25..=HALT {
                let is_kept = rig.store.history().decided(WEST, Height(height)).is_some();
                assert_eq!(is_kept, !is_rotted(&height), "block {height} of {rotted:016b}");
            }
        }
    }
}

#[test]
fn a_row_of_rot_that_ends_at_a_file_that_cannot_be_read_stops_the_server_and_is_not_dropped() {
    let mut rig = halted(300);
    let segment_of =
        |height| rig.store.blocks.extent_of(WEST, Height(height)).unwrap().place.segment;
    let unreadable = segment_of(HALT);
    let row = Vec::from_iter((25..HALT).filter(|height| segment_of(*height) < unreadable));
    assert!(!row.is_empty());
    row.iter().for_each(|height| rig.rot_block(*height));
    rig.run(8, &[EAST]);
    rig.disk.cache.files().remove(&segment_name(unreadable));
    rig.store.age(rig.now + OVERDUE_STEPS * STEP);
    assert!(rig.store.flush(rig.store.log.sequence() + 1).is_err());
    assert!((25..=HALT).all(|height| rig.store.blocks.extent_of(WEST, Height(height)).is_some()));
    assert!(rig.after_power_loss().store.history().decided(WEST, Height(HALT)).is_some());
}
