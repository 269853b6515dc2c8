//! Each replica commits its part by itself, and its server votes only while they are level.

use std::collections::{BTreeMap, BTreeSet};

use baton_group::{Envelope, Message, Path};
use baton_protocol::{Hash, Height, Round, Seat, VoteKind};

use super::town::{ANCHOR, REGIONS, Town, forgetful, vote_in};

fn is_precommit(envelope: &Envelope) -> bool {
    vote_in(envelope).is_some_and(|vote| vote.kind == VoteKind::Precommit)
}

impl Town {
    /// The block that was precommitted in round 0 of this height of the anchor's.
    fn precommitted(&self, height: u32) -> Option<Hash> {
        let slot = (ANCHOR, Height(height), Round(0), VoteKind::Precommit);
        let mut votes = self.witness.votes().map(|(_, vote)| vote);
        votes.find(|it| (it.region, it.height, it.round, it.kind) == slot)?.value
    }

    /// The block of the whole chain that each region's part at this height belongs to.
    fn committed(&self, height: u32) -> [Option<Hash>; 4] {
        REGIONS.map(|it| self.witness.blocks(it).nth(height as usize - 1)?.commit.vote().value)
    }
}

#[test]
fn a_crew_votes_once_for_all_its_regions() {
    let mut town = Town::new();
    town.assert_recovers();
    let voted_in = BTreeSet::from_iter(town.witness.votes().map(|(_, vote)| vote.region));
    assert_eq!(voted_in, [ANCHOR].into());
    assert_eq!(town.committed(30), [Some(town.precommitted(30).unwrap()); 4]);
}

#[test]
fn a_server_casts_no_vote_while_one_of_its_replicas_is_behind() {
    for starved in REGIONS {
        let mut town = Town::new();
        town.switch_off(3);
        town.run(300);
        town.switch_on(3);
        let votes = |town: &Town| town.witness.votes().filter(|it| it.0 == Seat(3)).count();
        let before = votes(&town);
        // It hears of nothing that is newer in that region, so only its siblings show that it is behind.
        town.run_losing(3_000, |_, to, it| match &it.message {
            Message::Fetched { .. } | Message::Block { .. } => (to, it.region) == (3, starved),
            Message::Head { .. } => (to, it.region) == (3, starved) && starved != ANCHOR,
            _ => false,
        });
        let heights = town.heights(3);
        assert_eq!(heights.iter().filter(|it| **it > heights[starved.index()] + 40).count(), 3);
        assert_eq!(votes(&town), before, "region {starved}");
        town.switch_off(1);
        town.assert_recovers();
    }
}

#[test]
fn a_block_that_only_the_locks_hold_is_committed_whole_after_a_power_cut() {
    let mut town = Town::new();
    town.run_losing(200, |_, _, it| is_precommit(it));
    let height = town.heights(0)[0] + 1;
    town.restart(0..4);
    town.switch_off(0);
    town.assert_recovers();
    assert!((1..4).all(|server| town.took(server, Path::LockRestored) > 0));
    assert_eq!(town.committed(height), [Some(town.precommitted(height).unwrap()); 4]);
}

/// Each part of the lock is copied to the end of the log by itself, as the old segments go.
#[test]
fn every_part_of_a_lock_outlasts_a_long_halt_beside_a_running_chain() {
    let mut town = Town::on(Town::fixture(forgetful));
    town.split();
    town.run(2_000);
    town.recover();
    let is_lost = |_, _, it: &Envelope| it.region == ANCHOR && is_precommit(it);
    town.run_losing(200, is_lost);
    let height = town.heights(0)[0] + 1;
    let logs = |town: &Town| {
        BTreeSet::from_iter(town.disk(0).files().keys().filter(|it| it.contains("log")).cloned())
    };
    let before = logs(&town);
    for _ in 0..3 {
        town.run_losing(8_000, is_lost);
        town.restart(0..5);
    }
    assert!(!before.is_empty() && before.is_disjoint(&logs(&town)), "{before:?}");
    town.assert_recovers();
    assert_eq!(town.committed(height)[..2], [Some(town.precommitted(height).unwrap()); 2]);
}

#[test]
fn a_server_that_needs_a_checkpoint_of_each_region_comes_level_and_votes() {
    let mut town = Town::on(Town::fixture(forgetful));
    town.switch_off(3);
    town.run(15_000);
    town.switch_on(3);
    town.switch_off(1);
    town.assert_recovers();
    assert_eq!(town.took(3, Path::CheckpointInstalled), 4);
}

#[test]
fn a_server_with_a_lost_or_an_old_disk_does_not_vote_again_where_it_has_voted() {
    for is_lost in [true, false] {
        let mut town = Town::new();
        let old = if is_lost { BTreeMap::new() } else { town.disk(0).files().clone() };
        town.run(500);
        // The leader has proposed and precommitted, and the height stays open while it comes back.
        town.run_losing(100, |_, _, it| is_precommit(it));
        town.restart_on(0, old);
        town.run_losing(3_000, |_, _, it| vote_in(it).is_some());
        assert_eq!(town.heights(0), town.heights(1));
        town.recover();
        assert_eq!(town.took(0, Path::Rejoined), 4);
        town.switch_off(1);
        town.assert_recovers();
    }
}

#[test]
fn a_replica_without_its_checkpoints_fetches_one_and_its_server_keeps_its_votes() {
    for bereft in [ANCHOR, REGIONS[2]] {
        let mut town = Town::on(Town::fixture(forgetful));
        town.run(3_000);
        let mut files = town.disk(3).files().clone();
        files.retain(|name, _| !name.starts_with(&format!("checkpoint-{bereft}-")));
        town.restart_on(3, files);
        town.switch_off(1);
        town.assert_recovers();
        let paths = [Path::CheckpointInstalled, Path::VotesForgotten];
        assert_eq!(paths.map(|path| town.took(3, path)), [1, 0]);
    }
}
