//! Checkpoint files that are sound except in one way.

use baton_region::{Region, StandardRules};

use super::*;
use crate::store::checkpoints::file::{self as checkpoint_file, checkpoint_name};

const LARGE: usize = 2 * CHUNK_BYTES_MAX + 9;

/// It has checkpoints at 0, 6 and 12.
fn written() -> Rig {
    let mut rig = Rig::new();
    rig.run(13, &[WEST]);
    rig
}

fn request(height: u32, offset: usize) -> ChunkRequest {
    ChunkRequest { region: WEST, height: Height(height), offset: offset as u64 }
}

/// A rig with a checkpoint of three chunks at height 6, and that checkpoint's id.
fn with_large() -> (Rig, CheckpointId) {
    let (mut rig, bytes) = (Rig::new(), noise(LARGE));
    let checkpoint = CheckpointId::of(Height(6), Tick(6), &bytes);
    let header = Hashed::new(Header { checkpoint, ..Header::default() });
    let proof = Arc::new(Commit { header, certificate: certificate(0) });
    rig.store.install(WEST, Some(proof), bytes);
    assert_eq!(rig.store.history().chunk(request(6, 0)), None, "it is not written yet");
    rig.run_jobs();
    (rig, checkpoint)
}

#[test]
fn a_captured_state_is_written_as_the_checkpoint_that_its_id_names() {
    let mut rig = Rig::new();
    let (world, genesis) = (rig.fixture.world.clone(), &rig.fixture.genesis[0]);
    let mut region = Region::restore(world, Arc::new(StandardRules), WEST, genesis).unwrap();
    let inputs = Inputs { ticks: vec![TickInputs::default()], ..Inputs::default() };
    let capture = (0..Limits::default().checkpoint_ticks).find_map(|_| {
        region.stage(Seat(0), &inputs).unwrap();
        region.commit().checkpoint
    });
    rig.store.capture(capture.clone().unwrap());
    rig.run_jobs();
    assert!(checkpoint_file::read(&rig.disk.durable, WEST, capture.unwrap().id()).is_some());
}

#[test]
fn a_damaged_checkpoint_is_deleted_and_the_one_before_it_is_loaded() {
    let (rig, name) = (written(), checkpoint_name(WEST, Height(12)));
    assert_eq!(rig.after_power_loss().store.checkpoints.load(WEST), Some(checkpoint_bytes(12)));
    let flaws: [fn(&mut Vec<u8>); 5] = [
        |file| *file.last_mut().unwrap() ^= 1,
        |file| file[20] ^= 1,
        |file| file.push(0),
        |file| _ = file.pop(),
        |file| file.clear(),
    ];
    for flaw in flaws {
        let mut rig = rig.with_file(&name, flaw);
        assert_eq!(rig.store.checkpoints.load(WEST), Some(checkpoint_bytes(6)));
        assert!(
            matches!(rig.store.history().gap(WEST), Some(Gap::Checkpoint(it)) if it.id.height.0 == 12)
        );
        rig.run_jobs();
        assert!(!rig.files("checkpoint-").contains(&name));
    }
}

#[test]
fn a_sound_file_is_loaded_only_if_a_logged_header_names_its_bytes() {
    let rig = written();
    let mut other = checkpoint_bytes(12);
    other[0] ^= 1;
    for (height, bytes) in [(12, other), (18, checkpoint_bytes(18))] {
        checkpoint_file::write(&*rig.disk, (WEST, Height(height)), &bytes, &mut || {}).unwrap();
        assert_eq!(rig.after_power_loss().store.checkpoints.load(WEST), Some(checkpoint_bytes(6)));
    }
}

#[test]
fn a_file_whose_name_is_nearly_a_checkpoints_is_left_alone() {
    let rig = written();
    rig.disk.rename(&checkpoint_name(WEST, Height(12)), "checkpoint-0-012").unwrap();
    let found =
        rig.after_power_loss().store.history().find_checkpoint(WEST, Tick::NEVER).unwrap().id;
    assert_eq!(found.height, Height(6));
}

#[test]
fn the_checkpoint_for_a_tick_is_the_newest_that_is_not_after_it() {
    let rig = written();
    let found = |tick| rig.store.history().find_checkpoint(WEST, Tick(tick)).unwrap().id.height.0;
    assert_eq!([0, 1_199, 1_200, 2_399, 2_400].map(found), [0, 0, 6, 6, 12]);
}

#[test]
fn every_chunk_is_served_with_its_proof_and_no_other_offset_is() {
    let (rig, id) = with_large();
    for offset in (0..LARGE).step_by(CHUNK_BYTES_MAX) {
        assert!(rig.store.history().chunk(request(6, offset)).unwrap().is_part_of(&id));
    }
    for offset in [1, LARGE, 3 * CHUNK_BYTES_MAX, usize::MAX] {
        assert_eq!(rig.store.history().chunk(request(6, offset)), None);
    }
}

#[test]
fn a_chunk_is_not_served_if_it_or_the_tree_has_rotted() {
    let ((rig, _), name) = (with_large(), checkpoint_name(WEST, Height(6)));
    let served =
        || [0, 1, 2].map(|n| rig.store.history().chunk(request(6, n * CHUNK_BYTES_MAX)).is_some());
    rig.rot(&name, CHUNK_BYTES_MAX + PAGE);
    assert_eq!(served(), [true, false, true]);
    // The hash of the second chunk, which is on the path of the other two.
    rig.rot(&name, 60);
    assert_eq!(served(), [false; 3]);
}

#[test]
fn a_checkpoint_has_its_name_only_when_it_is_whole_and_durable() {
    let (rig, bytes) = (Rig::new(), noise(crate::tuning::PIECE_BYTES + 9));
    let id = CheckpointId::of(Height(6), Tick(6), &bytes);
    rig.disk.write_at("unfinished", 0, &noise(LARGE)).unwrap();
    rig.disk.take_crashes();
    let mut rests = 0;
    checkpoint_file::write(&*rig.disk, (WEST, id.height), &bytes, &mut || rests += 1).unwrap();
    let mut crashes = rig.disk.take_crashes();
    assert!(checkpoint_file::read(&*crashes.pop().unwrap(), WEST, id) == Some(bytes));
    let name = checkpoint_name(WEST, id.height);
    assert!(crashes.iter().all(|disk| !disk.list().unwrap().contains(&name)));
    assert_eq!(rests, 2);
}

#[test]
fn an_older_checkpoint_that_has_rotted_is_no_longer_offered_and_is_fetched_again() {
    let mut rig = written();
    let offered =
        |rig: &Rig| rig.store.history().find_checkpoint(WEST, Tick(1_200)).unwrap().id.height.0;
    assert_eq!(
        [1, CHUNK_BYTES_MAX].map(|at| rig.store.history().chunk(request(6, at))),
        [None, None]
    );
    assert!(rig.store.history().gap(WEST).is_none(), "a wrong offset is no sign of rot");

    rig.rot(&checkpoint_name(WEST, Height(6)), 20);
    assert_eq!((rig.store.history().chunk(request(6, 0)), offered(&rig)), (None, 0));
    assert!(
        matches!(rig.store.history().gap(WEST), Some(Gap::Checkpoint(it)) if it.id.height.0 == 6)
    );
    rig.store.install(WEST, Some(rig.commit_of(WEST, 7)), checkpoint_bytes(6));
    assert!(rig.store.history().lacks_history(WEST), "it is not on the disk yet");
    rig.run_jobs();
    assert!(
        rig.store.history().chunk(request(6, 0)).is_some()
            && !rig.store.history().lacks_history(WEST)
    );
    assert_eq!(offered(&rig), 6);
}
