//! A pause stops every sibling at the same tick, though no block can be made for some of them alone.

use std::sync::{Arc, OnceLock};

use baton_group::Path;
use baton_protocol::{
    ClockChange::{Pause, Resume, Step},
    Tick, TickInputs,
};
use baton_region::InvalidBlock;

use super::town::{ANCHOR, REGIONS, Town, forgetful, vote_in};

impl Town {
    #[track_caller]
    fn assert_all_at_the_pause(&self) {
        let ticks = Vec::from_iter(self.ticks().into_iter().map(Some));
        assert_eq!(ticks, self.last_ticks(), "a region is short of the pause");
    }
}

/// Some of the ticks are those at which a region takes a checkpoint, or vouches for one.
#[test]
fn a_crew_that_is_switched_off_after_each_step_plays_the_next() {
    let mut town = Town::on(Town::fixture(forgetful));
    town.change(Pause);
    town.run(1_000);
    let paused = town.ticks()[0];
    for step in 1..=25 {
        town.restart(0..4);
        town.run(1_500);
        town.change(Step(1));
        town.run_until(|town| town.ticks() == [paused + step], |_, _, _| false);
        town.run(200);
        town.assert_all_at_the_pause();
    }
    town.change(Resume(None));
    town.run(1_000);
    town.assert_recovers();
}

/// Only the leader's blocks are reviewed for fairness, so it lies when it stands in for the leader.
#[test]
fn a_proposer_cannot_leave_one_region_short_of_a_pause() {
    let mut town = Town::new();
    town.change(Pause);
    town.run(110);
    let (pause, liar) = (Tick(town.last_ticks()[0].unwrap()), Arc::new(OnceLock::new()));
    assert!(pause > Tick(town.ticks()[0] + 1));
    // Whoever proposes first is the liar.
    for node in town.testnet.machines.iter_mut().filter_map(|slot| slot.0.as_mut()) {
        let liar = liar.clone();
        node.build_blocks_with(Arc::new(move |region, seat, inputs| {
            if *liar.get_or_init(|| seat) == seat {
                let left = pause.since(region.base().tick) as usize;
                let ticks = if region.id() == REGIONS[2] { 1 } else { left.max(1) };
                inputs.ticks.resize(ticks, TickInputs::default());
            }
            region.stage(seat, inputs)
        }));
    }
    town.switch_off(0);
    town.run(5_000);
    town.switch_on(0);
    town.run(5_000);
    town.assert_all_at_the_pause();
    assert!((1..4).all(|server| town.took(server, Path::FalseBlock) > 0));
}

/// The builder stands in for a region whose events fill a block after each second tick.
#[test]
fn a_region_whose_parts_are_full_reaches_a_pause_with_its_siblings() {
    let mut town = Town::new();
    for node in town.testnet.machines.iter_mut().filter_map(|slot| slot.0.as_mut()) {
        node.build_blocks_with(Arc::new(|region, seat, inputs| match inputs.ticks.len() {
            3.. if region.id() == REGIONS[2] => Err(InvalidBlock::FullAfter(2)),
            _ => region.stage(seat, inputs),
        }));
    }
    town.run_losing(500, |_, _, it| vote_in(it).is_some());
    town.change(Pause);
    town.run_losing(1_500, |_, _, it| vote_in(it).is_some());
    town.run(10_000);
    town.assert_all_at_the_pause();
    town.change(Resume(None));
    town.run(1_000);
    town.assert_recovers();
}

#[test]
fn a_pause_in_the_middle_of_a_merge_stops_every_region_at_the_same_tick() {
    let (mut town, late) = (Town::solo(ANCHOR, |_| {}), REGIONS[3]);
    town.merge();
    town.run_until(|it| it.witness.adoption(ANCHOR).is_some(), |_, _, it| it.region == late);
    town.change(Pause);
    town.run_losing(1_500, |_, _, it| it.region == late);
    town.run(10_000);
    let paused = town.ticks();
    town.change(Resume(None));
    town.run(1_000);
    town.assert_recovers();
    assert_eq!(paused.len(), 1, "the regions stood at {paused:?}");
}

/// The ticks at which the regions stand, if one has missed so long before a pause in which the merge is enacted.
fn after_a_merge_in_a_pause(missed_ms: u64) -> Vec<u32> {
    let mut town = Town::solo(ANCHOR, |_| {});
    town.run_losing(missed_ms, |_, _, it| it.region == REGIONS[3]);
    town.change(Pause);
    town.run_losing(1_000, |_, _, it| it.region == REGIONS[3]);
    town.merge();
    town.run_losing(1_000, |_, _, it| it.region == REGIONS[3]);
    town.run(10_000);
    town.ticks()
}

#[test]
fn a_region_that_merges_within_a_block_of_a_pause_gets_there() {
    assert_eq!(after_a_merge_in_a_pause(0).len(), 1);
}

#[test]
fn a_region_that_merges_far_short_of_a_pause_gets_there() {
    let ticks = after_a_merge_in_a_pause(10_000);
    assert_eq!(ticks.len(), 1, "the regions stood at {ticks:?}");
}

/// One region's leader leaves the merge out, and the next pause comes before it is replaced.
#[test]
#[should_panic(expected = "known issue L404")]
fn regions_that_have_merged_reach_a_pause_at_which_a_sibling_has_not() {
    let mut town = Town::solo(ANCHOR, |_| {});
    for node in town.testnet.machines.iter_mut().filter_map(|slot| slot.0.as_mut()) {
        node.build_blocks_with(Arc::new(|region, seat, inputs| {
            inputs.amending.take_if(|_| region.id() == REGIONS[3]);
            region.stage(seat, inputs)
        }));
    }
    town.change(Pause);
    town.run(1_000);
    town.merge();
    town.run(1_000);
    town.change(baton_protocol::ClockChange::Step(3));
    town.run(10_000);
    assert_eq!(town.ticks().len(), 1, "known issue L404: they stood at {:?}", town.ticks());
}
