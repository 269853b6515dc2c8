//! A world from format 8 puts its regions' chains together, though their heights and ticks differ.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use baton_group::{Message, Path};
use baton_protocol::{EditionId, RegionId};

use super::town::{ANCHOR, REGIONS, Town, forgetful};

/// The anchor's chain is the shortest, or another is.
const SHORTEST: [RegionId; 2] = [ANCHOR, REGIONS[2]];

impl Town {
    #[track_caller]
    fn assert_merged(&mut self) {
        self.assert_recovers();
        let newest = REGIONS.map(|it| self.witness.blocks(it).last().unwrap().commit.vote());
        assert_eq!(newest, [newest[0]; 4]);
        assert_eq!((newest[0].region, newest[0].edition), (ANCHOR, EditionId(1)));
    }
}

#[test]
fn chains_of_unequal_heights_merge() {
    for shortest in SHORTEST {
        let mut town = Town::solo(shortest, |_| {});
        town.merge();
        town.run(2_000);
        town.assert_merged();
    }
}

/// The late region's leader adopts in its first block, which it may, though an honest one would wait.
#[test]
fn regions_that_adopt_many_ticks_apart_come_level_and_depose_nobody() {
    let (mut town, late) = (Town::solo(ANCHOR, |_| {}), REGIONS[3]);
    let adoption = Arc::new(OnceLock::new());
    for node in town.testnet.machines.iter_mut().filter_map(|slot| slot.0.as_mut()) {
        let adoption = adoption.clone();
        node.build_blocks_with(Arc::new(move |region, seat, inputs| {
            if let Some(step) = &inputs.amending {
                adoption.get_or_init(|| step.clone());
            } else if region.id() == late && region.base().edition == EditionId::FIRST {
                inputs.amending = adoption.get().cloned();
            }
            region.stage(seat, inputs)
        }));
    }
    town.run_losing(6_000, |_, _, it| it.region == late);
    town.merge();
    town.run_losing(2_000, |_, _, it| it.region == late);
    town.run_until(|town| town.witness.adoption(late).is_some(), |_, _, _| false);
    let [first, last] = [late, ANCHOR].map(|it| town.witness.adoption(it).unwrap().last_tick);
    assert!(last.since(first) > 80, "more than two blocks can hold: {first} and {last}");
    let changes = town.replica(1, ANCHOR).leader_changes;
    town.assert_merged();
    assert_eq!(town.replica(1, ANCHOR).leader_changes, changes);
}

#[test]
fn a_server_that_was_off_fetches_blocks_from_both_sides_of_the_merge() {
    for shortest in SHORTEST {
        let mut town = Town::solo(shortest, |_| {});
        town.switch_off(3);
        town.merge();
        town.run(3_000);
        town.switch_on(3);
        town.switch_off(1);
        town.assert_merged();
    }
}

#[test]
fn a_server_that_was_off_for_long_leaps_over_the_merge_by_checkpoints() {
    for shortest in SHORTEST {
        let mut town = Town::solo(shortest, forgetful);
        town.switch_off(3);
        town.merge();
        town.run(15_000);
        town.switch_on(3);
        town.switch_off(1);
        town.assert_merged();
        assert_eq!(town.took(3, Path::CheckpointInstalled), 4);
    }
}

/// Calls `strike` at moments a few milliseconds apart, from the first adoption to the first shared blocks.
fn at_each_moment_of_a_merge(strike: impl Fn(&mut Town)) {
    for (moment, shortest) in (0..120).step_by(7).zip(SHORTEST.into_iter().cycle()) {
        let mut town = Town::solo(shortest, |_| {});
        town.merge();
        town.run_until(|town| town.took(0, Path::AmendmentAdopted) > 0, |_, _, _| false);
        town.run(moment);
        strike(&mut town);
        town.assert_merged();
    }
}

#[test]
fn a_power_cut_at_any_moment_of_a_merge_loses_nothing() {
    at_each_moment_of_a_merge(|town| town.restart(0..4));
}

#[test]
fn a_disk_that_is_lost_at_any_moment_of_a_merge_is_made_good() {
    at_each_moment_of_a_merge(|town| {
        town.restart_on(0, BTreeMap::new());
        town.recover();
        town.switch_off(1);
    });
}

#[test]
fn chains_that_have_yet_to_merge_need_not_ask_for_their_batches() {
    let mut town = Town::solo(ANCHOR, |_| {});
    town.run(2_000);
    for node in town.testnet.machines.iter_mut().filter_map(|slot| slot.0.as_mut()) {
        node.build_blocks_with(Arc::new(|region, seat, inputs| {
            inputs.amending = None;
            region.stage(seat, inputs)
        }));
    }
    town.merge();
    let (mut batches, resent) = (0, town.took(0, Path::StreamResent));
    town.run_losing(3_000, |_, _, it| {
        if let Message::Outline(outline) = &it.message {
            batches += outline.parts()[0].outline.batches().count();
        }
        false
    });
    assert_eq!(town.replica(0, REGIONS[3]).edition, EditionId::FIRST);
    assert!(batches > 0);
    assert_eq!(town.took(0, Path::StreamResent), resent);
}

/// The late region takes many blocks to reach the tick of the merge, and each leaves the amendment out. Its
/// leaders are charged for that lateness as ever, but none as a censor.
#[test]
fn an_honest_leader_that_puts_off_a_merge_is_not_taken_for_a_censor() {
    let (mut town, late) = (Town::solo(ANCHOR, |_| {}), REGIONS[3]);
    town.testnet.one_way = Duration::from_millis(15);
    town.run_losing(40_000, |_, _, it| it.region == late);
    town.merge();
    town.run_losing(1_000, |_, _, it| it.region == late);
    let blamed = |town: &Town| [0, 1, 2, 3].map(|it| town.took(it, Path::LeaderCensored));
    let (halted, before) = (town.replica(1, late), blamed(&town));
    town.run_until(|town| town.witness.adoption(late).is_some(), |_, _, _| false);
    let blocks = town.witness.adoption(late).unwrap().height.since(halted.height);
    assert!(blocks > 15, "it was put off for only {blocks} blocks");
    assert_eq!(blamed(&town), before);
}
