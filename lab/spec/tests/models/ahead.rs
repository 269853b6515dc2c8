//! Two heights in flight cost no safety and halt nothing, and each rule is needed for that.

use baton_spec::ahead::*;
use stateright::{Checker, Model};

use crate::search;

const fn group(rounds: &'static [u8], wipe: bool) -> Ahead {
    Ahead { rounds, wipe, reserves: 1, flaw: None }
}

fn assert_sound(model: Ahead, reached: &[&'static str]) {
    let checker = model.checker().threads(2).symmetry_fn(State::sorted).spawn_dfs().join();
    search::assert_sound(
        &checker,
        &[ONE_CHAIN, ONE_PROPOSAL, ONE_VOTE, MAY_VOTE, SOUND_POLKAS],
        reached,
    );
}

fn assert_breaks(flaw: Flaw, model: Ahead, invariant: &'static str) {
    search::counter_example(Ahead { flaw: Some(flaw), ..model }, invariant);
}

#[test]
fn a_leader_may_restart_or_lose_its_disk_between_any_two_steps() {
    let reached = [AHEAD_COMMITTED, PARENT_LOST, RESTARTED_AHEAD, ORPHAN_PREVOTED, REJOINED_AHEAD];
    assert_sound(group(&[2, 1], true), &reached);
}

#[test]
fn it_may_propose_ahead_on_a_block_that_it_proposed_ahead() {
    assert_sound(group(&[1, 1, 1], true), &[AHEAD_COMMITTED, RESTARTED_AHEAD]);
}

#[test]
fn one_record_may_reserve_several_heights_if_a_restart_doubts_them_all() {
    let model = Ahead { reserves: 2, ..group(&[1, 1, 1], false) };
    assert_sound(model, &[AHEAD_COMMITTED, RESTARTED_AHEAD]);
    assert_breaks(Flaw::DoubtsTooFew, model, ONE_PROPOSAL);
}

#[test]
fn logging_the_proposal_at_once_shuts_the_leader_out_of_the_open_height() {
    assert_breaks(Flaw::LoggedAtOnce, group(&[1, 1], false), MAY_VOTE);
}

#[test]
fn proposing_ahead_with_nothing_on_disk_proposes_twice() {
    assert_breaks(Flaw::NotReserved, group(&[1, 1, 1], false), ONE_PROPOSAL);
}

#[test]
fn proposing_again_on_another_parent_proposes_twice() {
    assert_breaks(Flaw::AgainOnAnotherParent, group(&[2, 1], false), ONE_PROPOSAL);
}

#[test]
fn a_restart_without_doubt_proposes_twice() {
    assert_breaks(Flaw::AgainAfterRestart, group(&[1, 1], false), ONE_PROPOSAL);
}

#[test]
fn a_restart_that_doubts_one_height_proposes_twice() {
    assert_breaks(Flaw::DoubtsOneHeight, group(&[1, 1], false), ONE_PROPOSAL);
}

#[test]
fn voting_for_a_block_on_a_losing_parent_breaks_the_chain() {
    assert_breaks(Flaw::ParentUnchecked, group(&[2, 1], false), ONE_CHAIN);
}

#[test]
fn prevoting_ahead_without_a_lock_can_give_a_polka_to_an_orphan() {
    assert_breaks(Flaw::PrevotesUnlocked, group(&[2, 1], false), SOUND_POLKAS);
}

#[test]
fn logging_the_prevote_like_any_other_shuts_the_leader_out_of_the_open_height() {
    assert_breaks(Flaw::PrevoteEndsHeight, group(&[1, 1], false), MAY_VOTE);
}

#[test]
fn forgetting_the_prevote_votes_twice() {
    assert_breaks(Flaw::PrevoteForgotten, group(&[2, 1], false), ONE_VOTE);
}

#[test]
fn a_restart_that_does_not_count_the_prevote_proposes_twice() {
    assert_breaks(Flaw::DoubtIgnoresPrevote, group(&[1, 1, 1], false), ONE_PROPOSAL);
}

#[test]
fn rejoining_straight_above_the_nonce_votes_twice() {
    assert_breaks(Flaw::FenceAtNonce, group(&[2, 1], true), ONE_VOTE);
}
