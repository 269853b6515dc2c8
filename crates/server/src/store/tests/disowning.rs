//! A replica that was fed a forged past is set right by a checkpoint. It must not serve that past.

use super::*;

fn rig(is_amended: bool) -> Rig {
    let mut rig = Rig::new();
    if is_amended {
        let fixture = Arc::get_mut(&mut rig.fixture).unwrap();
        let amendment = fixture.replacement(ServerId(1), 50);
        let enacted = fixture.enact(fixture.bill(amendment, &[0, 1]));
        Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
    }
    rig
}

/// The west commits nine blocks, and then goes on from a mate's checkpoint, which is at height 12.
fn after_a_jump(is_amended: bool) -> Rig {
    let mut rig = rig(is_amended);
    rig.run(9, &[WEST, EAST]);
    rig.heights[WEST.index()] = 2 * CHECKPOINT_STEPS;
    rig.run(2, &[WEST, EAST]);
    rig
}

/// The blocks, and the height of the checkpoint that is offered for the time of the ninth.
fn served(rig: &Rig) -> (Vec<u32>, Height) {
    let offered = rig.store.history().find_checkpoint(WEST, Tick(9 * STEP_TICKS));
    (rig.blocks(WEST), offered.map_or(Height(0), |it| it.id.height))
}

#[test]
fn a_changed_rosters_blocks_that_no_later_block_vouches_for_are_never_served() {
    let rig = after_a_jump(true);
    for rig in [&rig, &rig.after_power_loss()] {
        assert_eq!(served(rig), (vec![13, 14], Height(0)));
        assert!(matches!(rig.store.history().gap(WEST), Some(Gap::Below(Height(13)))));
        assert_eq!(rig.blocks(EAST), Vec::from_iter(1..=11));
    }
}

#[test]
fn the_blocks_of_a_roster_that_has_not_changed_are_kept_across_a_gap() {
    let blocks = Vec::from_iter((1..=9).chain([13, 14]));
    assert_eq!(served(&after_a_jump(false)), (blocks, Height(CHECKPOINT_STEPS)));
}

/// An empty disk takes such a checkpoint from whoever is quickest, before it knows of the change.
#[test]
fn a_changed_rosters_checkpoint_that_no_block_has_followed_is_never_offered_after_a_jump() {
    let offered = |is_amended: bool, steps: u32| {
        let mut rig = rig(is_amended);
        rig.run(steps, &[WEST]);
        let proof = rig.commit_of(WEST, CHECKPOINT_STEPS + 1);
        rig.store.install(WEST, Some(proof), checkpoint_bytes(CHECKPOINT_STEPS));
        rig.flush();
        rig.heights[WEST.index()] = 2 * CHECKPOINT_STEPS;
        rig.run(2, &[WEST]);
        let newest = rig.store.history().find_checkpoint(WEST, Tick::NEVER).unwrap().id.height;
        assert_eq!(newest, Height(2 * CHECKPOINT_STEPS));
        served(&rig).1
    };
    assert_eq!([0, 3].map(|steps| offered(false, steps)), [Height(CHECKPOINT_STEPS); 2]);
    assert_eq!([0, 3].map(|steps| offered(true, steps)), [Height(0); 2]);
}

/// No proof of it outlasts the restart, so nothing says that the file is a changed roster's.
#[test]
fn a_forged_checkpoint_does_not_pass_for_the_true_one_of_its_height_after_a_restart() {
    let (mut rig, height) = (rig(true), Height(CHECKPOINT_STEPS));
    let (commit, forged) = (rig.commit_of(WEST, height.0 + 1), noise(50));
    let checkpoint = CheckpointId::of(height, commit.header.checkpoint.tick, &forged);
    let header = Hashed::new(Header { checkpoint, ..(*commit.header).clone() });
    rig.store.install(WEST, Some(Arc::new(Commit { header, certificate: certificate(0) })), forged);
    rig.flush();
    let mut rig = rig.after_power_loss();
    rig.store.append_past(CertifiedBlock { commit, changes: Default::default() });
    assert_eq!(rig.store.history().chunk(ChunkRequest { region: WEST, height, offset: 0 }), None);
    assert!(!rig.store.history().has_checkpoint(WEST, height), "the true one must be fetched");
}
