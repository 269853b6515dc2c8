//! A block is written once, and certificates share their paths. All must come back as it went in.

use super::*;

const BLOCK_BYTES: usize = 1_000;

/// West's next block, whose inputs and certificates are real and do not pack to nothing.
fn decided(rig: &Rig, height: u32, nonce: u8) -> Decided {
    let rejoin = |n| Rejoin { seat: Seat(n), nonce: Hash([nonce; 32]) };
    let rejoins = (0..(BLOCK_BYTES / 33) as u8).map(rejoin).collect();
    let inputs = Inputs { ticks: vec![TickInputs::default()], rejoins, amending: None };
    let header = Header { inputs: inputs.hash(), ..Header::clone(&rig.header(WEST, height)) };
    Decided { commit: Arc::new(rig.fixture.certify(header)), inputs }
}

impl Rig {
    fn lock_on(&mut self, Decided { commit, inputs }: &Decided) {
        let block = Arc::new(Block { header: commit.header.clone(), inputs: inputs.clone() });
        self.store
            .append(WEST, &LogRecord::Lock { block, polka: commit.certificate.clone().into() });
    }

    /// Returns what the commit took in the log.
    fn log_commit(&mut self, decided: &Decided) -> usize {
        let before = self.store.log.unflushed_bytes();
        let changes = noise(20).into();
        self.store.append(WEST, &LogRecord::Commit { decided: decided.clone(), changes });
        self.store.log.unflushed_bytes() - before
    }

    #[track_caller]
    fn assert_holds(&self, decided: &Decided) {
        let height = decided.commit.header.height;
        assert_eq!(self.store.history().decided(WEST, height).as_ref(), Some(decided));
        let block = CertifiedBlock { commit: decided.commit.clone(), changes: noise(20).into() };
        assert_eq!(self.store.history().block(WEST, height), Some(block));
    }

    /// Before the flush, after it, and after a restart.
    #[track_caller]
    fn assert_keeps(&mut self, decided: &Decided) {
        self.assert_holds(decided);
        self.flush();
        self.assert_holds(decided);
        self.after_power_loss().assert_holds(decided);
    }
}

/// Its log has moved on to a segment with room for a few flushes.
fn rig() -> Rig {
    let mut rig = Rig::new();
    (0..2).for_each(|_| rig.flush());
    assert_eq!(rig.store.log.end(), Place { segment: 1, offset: 0 });
    rig
}

#[test]
fn a_commit_of_the_locked_block_does_not_write_it_again_even_after_a_restart() {
    let mut rig = rig();
    let block = decided(&rig, 1, 1);
    rig.lock_on(&block);
    rig.flush();
    let mut rig = rig.after_power_loss();
    assert!(rig.log_commit(&block) < BLOCK_BYTES / 10);
    rig.assert_keeps(&block);
}

#[test]
fn a_commit_of_another_block_than_the_locked_one_is_written_whole() {
    let mut rig = rig();
    let [locked, committed] = [1, 2].map(|nonce| decided(&rig, 1, nonce));
    rig.lock_on(&locked);
    assert!(rig.log_commit(&committed) > BLOCK_BYTES);
    rig.assert_keeps(&committed);
}

#[test]
fn a_commit_never_depends_on_an_earlier_segment() {
    let mut rig = rig();
    let block = decided(&rig, 1, 1);
    rig.lock_on(&block);
    while rig.store.log.end().segment == 1 {
        rig.flush();
    }
    rig.log_commit(&block);
    rig.disk.remove(&segment_name(1)).unwrap();
    rig.assert_keeps(&block);
}

#[test]
fn a_commit_whose_lock_is_damaged_is_lost_and_not_given_an_older_locks_block() {
    let mut rig = rig();
    let [older, newer] = [1, 2].map(|nonce| decided(&rig, 1, nonce));
    for block in [&older, &newer] {
        rig.lock_on(block);
        rig.flush();
    }
    rig.log_commit(&newer);
    rig.flush();
    rig.rot(&segment_name(1), PAGE + 200);
    assert_eq!(rig.store.history().decided(WEST, Height(1)), None);
    let restarted = rig.after_power_loss();
    assert_eq!(restarted.store.history().logged_bytes(WEST, Height(1)), None);
    assert_eq!(restarted.store.votes.fence(WEST), Fence::Forgotten);
}

#[test]
fn a_block_is_not_served_if_any_byte_that_leads_to_its_certificate_has_rotted() {
    let mut rig = rig();
    let block = decided(&rig, 1, 1);
    rig.log_commit(&block);
    rig.flush();
    let extent = rig.store.blocks.chains()[&WEST].extents()[&Height(1)];
    let trailer = extent.place.offset as usize + extent.len as usize;
    // The flush's length, the trailer's length in the head, and the trailer's own length, CRC and
    // signatures.
    for offset in [24, 31, 48, 51, trailer, trailer + 4, trailer + 100] {
        rig.rot(&segment_name(1), offset);
        assert_eq!(rig.store.history().block(WEST, Height(1)), None, "at {offset}");
        rig.rot(&segment_name(1), offset);
    }
    rig.assert_holds(&block);
}

#[test]
fn a_flush_keeps_any_number_of_siblings_certificates_beside_lone_ones() {
    // Each has a tree of its own, or all share their seals and have more nodes than fit in one.
    for has_own_tree in [true, false] {
        let mut rig = rig();
        let seals = decided(&rig, 1, 1).commit.certificate.seals.clone();
        let sibling = |n: u32| {
            let Decided { commit, inputs } = decided(&rig, n, 1);
            let path =
                (0..n % 6).map(|level| Hash::of(Domain::Vote, &(level, n >> level))).collect();
            let height = Height(if has_own_tree { n } else { 7 });
            let crew = (!n.is_multiple_of(7)).then_some(CrewPath { anchor: EAST, height, path });
            let certificate = Certificate { round: Round(n % 2), seals: seals.clone(), crew };
            Decided { commit: Arc::new(Commit { certificate, ..Commit::clone(&commit) }), inputs }
        };
        let blocks = Vec::from_iter((1..=600).map(sibling));
        for block in &blocks {
            rig.lock_on(block);
            rig.log_commit(block);
        }
        blocks.iter().for_each(|block| rig.assert_holds(block));
        rig.flush();
        let restarted = rig.after_power_loss();
        blocks.iter().for_each(|block| restarted.assert_holds(block));
        let polka = restarted.logged_votes[&WEST].records().find_map(|record| match record {
            LogRecord::Lock { polka, .. } => Some(Arc::unwrap_or_clone(polka)),
            _ => None,
        });
        assert_eq!(polka.as_ref(), Some(&blocks[599].commit.certificate));
    }
}

#[test]
fn a_lock_of_format_10_still_binds_and_its_commit_finds_the_block_in_it() {
    use crate::store::log::certificates::{Held, pack_alone};
    let mut rig = rig();
    let decided @ Decided { commit, inputs } = &decided(&rig, 1, 1);
    let block = Block { header: commit.header.clone(), inputs: inputs.clone() };
    let block = pack_alone(&rig.fixture.world, &block).into();
    rig.store
        .log
        .append(&Entry::PackedLock { block, polka: Held::Whole(commit.certificate.clone()) });
    rig.flush();
    let mut rig = rig.after_power_loss();
    assert_eq!(rig.logged_votes[&WEST].height(), Height(1));
    assert!(rig.log_commit(decided) < BLOCK_BYTES / 10);
    rig.assert_keeps(decided);
}

#[test]
fn a_flush_keeps_any_number_of_certificates() {
    let mut rig = rig();
    let blocks = Vec::from_iter((1..=300).map(|height| decided(&rig, height, 1)));
    blocks.iter().for_each(|block| _ = rig.log_commit(block));
    rig.flush();
    let restarted = rig.after_power_loss();
    blocks.iter().for_each(|block| restarted.assert_holds(block));
}
