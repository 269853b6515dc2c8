//! What is kept for mates that fetch a checkpoint, and how little a liar can add to that.

use super::*;

const MATE: ServerId = ServerId(1);
const LIAR: ServerId = ServerId(2);
/// How long each claim lasts. It is more than `OVERDUE_STEPS`, so what it keeps is also compacted.
const CLAIM_STEPS: u32 = 60;

impl Rig {
    /// The checkpoint is first made to look as large as a slow link carries in a third of
    /// `CLAIM_STEPS`. The rest is for the blocks after it.
    fn claim(&mut self, mate: ServerId, height: u32) {
        let all = self.store.checkpoints.of_mut(WEST).vouched_mut();
        let truth = all.clone();
        if let Some(vouched) = all.get_mut(&Height(height)) {
            vouched.id.size = CATCH_UP_BYTES_PER_S * (CLAIM_STEPS * STEP).as_secs() / 3;
        }
        self.store.claim(Party::Server(mate), WEST, Height(height));
        *self.store.checkpoints.of_mut(WEST).vouched_mut() = truth;
    }

    fn has(&self, height: u32) -> bool {
        self.store
            .history()
            .chunk(ChunkRequest { region: WEST, height: Height(height), offset: 0 })
            .is_some()
    }

    fn checkpoint_files(&self) -> usize {
        self.files("checkpoint-0").len()
    }
}

#[test]
fn a_claim_keeps_its_checkpoint_and_the_blocks_after_it_until_it_lapses() {
    let mut rig = Rig::new();
    rig.run(14, &[WEST, EAST]);
    rig.claim(MATE, 12);
    for _ in 1..CLAIM_STEPS {
        rig.run(1, &[WEST, EAST]);
        let blocks = Vec::from_iter(13..=rig.heights[0]);
        for rig in [&rig, &rig.after_power_loss()] {
            assert!(rig.has(12) && rig.blocks(WEST).ends_with(&blocks));
        }
        assert!(rig.checkpoint_files() <= 6, "the checkpoints in between go as usual");
    }
    assert!(rig.blocks(EAST).len() as u32 <= OVERDUE_STEPS, "and so do other regions' blocks");
    rig.run(CHECKPOINT_STEPS, &[WEST, EAST]);
    assert!(!rig.has(12) && rig.blocks(WEST).len() as u32 <= OVERDUE_STEPS);
}

#[test]
fn a_liar_that_claims_the_oldest_checkpoints_keeps_little_and_takes_nothing_from_a_mate() {
    for (greed, restarts) in [(1, false), (1, true), (3, false), (100, false)] {
        let mut rig = Rig::new();
        for step in 1..4 * CLAIM_STEPS {
            rig.run(1, &[WEST]);
            if step == 14 {
                rig.claim(MATE, 12);
            }
            if restarts && step % 10 == 0 && step > 14 + CLAIM_STEPS {
                rig = rig.after_power_loss();
            }
            let oldest = Vec::from_iter((0..step).filter(|height| rig.has(*height)).take(greed));
            oldest.into_iter().for_each(|height| rig.claim(LIAR, height));
            assert!(rig.has(12) || !(14..14 + CLAIM_STEPS).contains(&step));
            assert!(rig.checkpoint_files() <= 5 + 1 + 3, "the usual, the mate's and the liar's");
            // A start gives clients their time again.
            let usual = OVERDUE_STEPS * (1 + u32::from(restarts));
            assert!(rig.blocks(WEST).len() as u32 <= usual + CLAIM_STEPS);
        }
    }
}
