//! An amendment gives some regions another server, and so a chain of their own.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_group::{Envelope, Message, Path};
use baton_protocol::{EditionId, Height, Vote, VoteKind};

use super::town::{ANCHOR, LEAVER, NEWCOMER, NORTH, REGIONS, Town, forgetful, vote_in};

impl Town {
    #[track_caller]
    fn assert_split(&mut self) {
        self.assert_recovers();
        let anchor = |it| self.witness.blocks(it).last().unwrap().commit.vote().region;
        assert_eq!(REGIONS.map(anchor), [ANCHOR, ANCHOR, NORTH[0], NORTH[0]]);
    }

    /// Splits the chain, but only this server gets the precommits for the block that does so.
    fn split_for_one(&mut self, server: u16) {
        self.split();
        let adopting = Cell::new(Height(u32::MAX));
        let has_adopted = |town: &Self| town.took(server, Path::AmendmentAdopted) == 4;
        self.run_until(has_adopted, |from, to, it| {
            if let Message::Outline(block) = &it.message
                && block.parts()[0].outline.amending.is_some()
                && block.parts()[0].header.next_edition() > EditionId::FIRST
            {
                adopting.set(block.header().height);
            }
            match vote_in(it) {
                Some(vote) if vote.kind == VoteKind::Precommit => {
                    vote.height >= adopting.get() && to != server
                }
                _ => from == server && matches!(it.message, Message::Head { .. }),
            }
        });
    }
}

#[test]
fn a_chain_splits_and_cars_go_on_crossing_between_its_halves() {
    let mut town = Town::new();
    town.split();
    town.run(2_000);
    town.switch_off(1);
    town.assert_split();
    assert_eq!([LEAVER, NEWCOMER].map(|it| town.heights(it).len()), [2, 2]);
}

#[test]
fn a_chain_that_was_merged_splits_though_its_new_anchor_has_other_heights() {
    for shortest in [ANCHOR, NORTH[0], NORTH[1]] {
        let mut town = Town::solo(shortest, |_| {});
        town.merge();
        town.run(2_000);
        town.switch_off(2);
        town.split();
        town.run(3_000);
        town.switch_on(2);
        town.switch_off(1);
        town.assert_split();
    }
}

#[test]
fn a_server_that_was_off_for_long_leaps_over_the_split_by_checkpoints() {
    let mut town = Town::on(Town::fixture(forgetful));
    town.switch_off(2);
    town.split();
    town.run(15_000);
    town.switch_on(2);
    town.switch_off(1);
    town.assert_split();
    assert_eq!(town.took(2, Path::CheckpointInstalled), 4);
}

/// Its crew is disbanded as soon as one part is committed, so a server must take the rest from its lock.
#[test]
fn a_liar_that_gives_each_mate_another_part_of_the_last_block_and_falls_silent_halts_nothing() {
    let mut town = Town::new();
    town.split_for_one(1);
    town.switch_off(NEWCOMER);
    town.restart([0, 2, 3]);
    let (seat, vote) = town.witness.votes().find(|(seat, _)| seat.0 == 1).unwrap();
    for (mate, region) in [(0, REGIONS[0]), (2, REGIONS[2]), (3, REGIONS[1])] {
        // A rumour makes the mate ask for that part, and shows it no certificate.
        let height = Height(1_000);
        let rumour = Message::Vote(town.fixture.sign(seat, Vote { region, height, ..vote }));
        let has_its_part = (0..100).any(|_| {
            town.tell(1, mate, region, rumour.clone());
            town.run_losing(100, |from, to, it| match it.message {
                Message::Fetched { .. } => (from, to, it.region) != (1, mate, region),
                _ => to != 1,
            });
            town.replica(mate, region).edition > EditionId::FIRST
        });
        assert!(has_its_part);
    }
    town.switch_off(1);
    town.switch_on(NEWCOMER);
    town.assert_split();
}

#[test]
fn a_split_deposes_no_leader_that_needs_the_newcomers_vote_at_once() {
    let mut town = Town::new();
    town.switch_off(2);
    town.split();
    town.run(2_000);
    town.assert_split();
    assert!(town.witness.blocks(NORTH[0]).all(|block| block.header().leader.0 == 0));
}

/// The newcomer has no replica of the south, so it can vote for none of its batches without a proof.
#[test]
fn a_leader_can_prove_every_batch_that_it_takes_from_a_former_sibling() {
    let mut town = Town::new();
    town.switch_off(2);
    town.split();
    // The newcomer gets only the slices that it asks its leader for.
    let mut has_asked = [false; 4];
    let mut is_lost = |from, to, it: &Envelope| match it.message {
        Message::Want(_) if from == NEWCOMER => {
            has_asked[it.region.index()] = true;
            false
        }
        Message::StreamSlice(_) | Message::CrewSlice(_) => {
            to == NEWCOMER && !has_asked[it.region.index()]
        }
        Message::RetransmitRequest(_) => true,
        // The south halts, and so makes no later proof.
        _ => vote_in(it).is_some_and(|it| (it.region, it.edition) == (ANCHOR, EditionId(1))),
    };
    town.run_until(|town| town.took(0, Path::AmendmentAdopted) == 4, &mut is_lost);
    let adopted = town.replica(0, NORTH[0]).tick;
    town.run_losing(1_000, &mut is_lost);
    let north = town.replica(0, NORTH[0]);
    assert_eq!((north.tick.since(adopted), north.leader.0), (20, 0));
    town.assert_split();
}

#[test]
fn a_server_that_has_rejoined_only_the_old_anchor_casts_no_vote_for_the_new_one() {
    let mut town = Town::new();
    town.restart_on(2, BTreeMap::new());
    let is_lost = |from, _, it: &Envelope| {
        (from, it.region) == (2, NORTH[0]) && matches!(it.message, Message::Rejoin(_))
    };
    town.run_until(|town| town.took(2, Path::Rejoined) == 3, is_lost);
    town.split();
    town.run_losing(2_000, is_lost);
    town.restart([2]);
    town.run_losing(2_000, is_lost);
    let since = town.witness.votes().filter(|(seat, it)| (seat.0, it.edition) == (2, EditionId(1)));
    assert_eq!(BTreeSet::from_iter(since.map(|(_, vote)| vote.region)), [ANCHOR].into());
    town.recover();
    town.switch_off(1);
    town.assert_split();
}

#[test]
fn a_block_in_which_only_some_regions_adopt_the_split_is_false() {
    let mut town = Town::new();
    town.testnet.machines[0].0.as_mut().unwrap().build_blocks_with(Arc::new(|it, seat, inputs| {
        inputs.amending.take_if(|_| it.id() == NORTH[1]);
        it.stage(seat, inputs)
    }));
    town.split();
    town.run(2_000);
    town.recover();
    let adopted = REGIONS.map(|it| town.witness.adoption(it).map(|header| header.last_tick));
    assert_eq!((adopted, town.took(1, Path::FalseBlock)), ([adopted[0]; 4], 1));
}

/// It has missed the end of the change, and has been given its seats in the north again.
#[test]
fn a_leaver_that_keeps_only_some_of_its_siblings_finds_out_that_it_has_left_those_too() {
    let mut town = Town::new();
    town.switch_on(NEWCOMER);
    town.seat(NEWCOMER, &REGIONS);
    let is_lost = |_, to, it: &Envelope| {
        to == LEAVER && !matches!(it.message, Message::Clock(_) | Message::Council(_))
    };
    town.run_losing(3_000, is_lost);
    town.seat(LEAVER, &NORTH);
    town.run_until(|town| town.replica(LEAVER, NORTH[0]).edition == EditionId(2), |from, to, it| {
        let is_of_north = |region| NORTH.contains(&region);
        let shows_south = matches!(&it.message, Message::Head { commit: Some(head), .. } if !is_of_north(head.header.region));
        is_lost(from, to, it) && (shows_south || !is_of_north(it.region))
    });
    // In a larger world the south need not border any of its regions, which would be shown its heads.
    town.run_losing(5_000, |_, to, it| match &it.message {
        Message::Head { commit: Some(head), .. } => to == LEAVER && head.header.region != it.region,
        other => to == LEAVER && matches!(other, Message::StreamSlice(_) | Message::CrewSlice(_)),
    });
    assert_eq!(town.heights(LEAVER).len(), 2);
    town.assert_split();
}

#[test]
fn a_closing_whose_certificate_only_a_liar_holds_is_voted_for_again() {
    let mut town = Town::new();
    town.split();
    town.run(2_000);
    town.recover();
    let is_lost = |from, to, it: &Envelope| match vote_in(it) {
        Some(vote) => (vote.region, vote.kind) == (NORTH[0], VoteKind::Precommit) && to != 1,
        None => from == 1 && NORTH.contains(&it.region),
    };
    town.run_losing(200, is_lost);
    assert_eq!(town.heights(1)[2], town.heights(0)[2] + 1);
    town.switch_off(1);
    town.seat(LEAVER, &NORTH);
    town.run_until(|town| town.fixture.world.edition().id() == EditionId(2), is_lost);
    town.restart([0, 2, NEWCOMER]);
    town.assert_split();
}

/// Calls `strike` at moments a few milliseconds apart, from the split to the first blocks after it.
fn at_each_moment_of_a_split(strike: impl Fn(&mut Town)) {
    for moment in (0..120).step_by(7) {
        let mut town = Town::new();
        town.split_for_one(0);
        town.run(moment);
        strike(&mut town);
        town.assert_split();
    }
}

#[test]
fn a_power_cut_at_any_moment_of_a_split_loses_nothing() {
    at_each_moment_of_a_split(|town| town.restart(0..5));
}

#[test]
fn a_disk_that_is_lost_at_any_moment_of_a_split_is_made_good() {
    at_each_moment_of_a_split(|town| {
        town.restart_on(0, BTreeMap::new());
        town.recover();
        town.switch_off(1);
    });
}

/// It cannot follow the votes of a chain of which it has only some regions.
#[test]
fn a_newcomer_hears_of_the_split_within_a_tick() {
    let mut town = Town::new();
    town.switch_off(2);
    town.split();
    town.run_until(|town| town.took(0, Path::AmendmentAdopted) > 0, |_, _, _| false);
    let adopted = town.testnet.now;
    town.run_until(|town| town.took(NEWCOMER, Path::AmendmentAdopted) > 0, |_, _, _| false);
    let wait = town.testnet.now - adopted;
    assert!(wait.as_millis() < 50, "it has taken {wait:?}");
}

/// The other chain fills the log meanwhile, so that the segment with the lock is compacted.
#[test]
fn a_chain_that_is_halted_on_a_lock_commits_every_part_of_it_after_a_power_cut() {
    let mut town = Town::on(Town::fixture(forgetful));
    town.split();
    town.run(2_000);
    let mut locked = None;
    town.run_losing(20_000, |_, _, it| {
        let precommit =
            vote_in(it).filter(|it| (it.region, it.kind) == (ANCHOR, VoteKind::Precommit));
        locked = precommit.filter(|it| it.value.is_some()).or(locked);
        precommit.is_some()
    });
    town.restart(0..5);
    town.assert_split();
    let locked = locked.unwrap();
    let mut votes = town.witness.blocks(ANCHOR).map(|block| block.commit.vote());
    assert_eq!(votes.find(|it| it.height == locked.height).unwrap().value, locked.value);
}
