//! Restarts, wipes and exposed rollbacks cost none of the f faults, and each rule is needed for that.

use baton_spec::rejoin::*;
use stateright::{Checker, Model};

use crate::search;

const fn group(rounds: &'static [u8], wipes: u8, rollbacks: u8) -> Rejoin {
    Rejoin { rounds, wipes, rollbacks, flaw: None }
}

fn assert_sound(model: Rejoin, reached: &[&'static str]) {
    let checker = model.checker().threads(2).symmetry_fn(State::sorted).spawn_dfs().join();
    search::assert_sound(&checker, &[AGREEMENT, ONE_VOTE], reached);
}

fn assert_breaks(flaw: Flaw, model: Rejoin, invariants: &[&'static str]) {
    for invariant in invariants {
        search::counter_example(Rejoin { flaw: Some(flaw), ..model }, invariant);
    }
}

#[test]
fn locks_hold_over_three_rounds() {
    assert_sound(group(&[3], 1, 0), &[FINISHED, RELOCKED]);
}

#[test]
fn wiped_replicas_rejoin_safely() {
    assert_sound(group(&[2, 1], 2, 0), &[FINISHED, REJOINED]);
    assert_sound(group(&[1, 2], 2, 0), &[FINISHED, REJOINED]);
}

#[test]
fn replicas_rejoin_safely_again_and_again() {
    assert_sound(group(&[1, 1, 1], 3, 0), &[FINISHED, REJOINED]);
}

#[test]
fn an_exposed_rollback_is_safe_before_or_after_a_wipe() {
    assert_sound(group(&[2], 1, 1), &[FINISHED, EXPOSED]);
    assert_sound(group(&[1, 1], 1, 1), &[FINISHED, REJOINED, EXPOSED]);
}

#[test]
fn voting_straight_after_a_wipe_forks() {
    assert_breaks(Flaw::VoteAfterWipe, group(&[1], 1, 0), &[ONE_VOTE, AGREEMENT]);
}

#[test]
fn voting_at_the_height_of_the_nonce_signs_twice() {
    assert_breaks(Flaw::VoteAtNonceHeight, group(&[1], 1, 0), &[ONE_VOTE]);
}

#[test]
fn a_reused_nonce_forks() {
    assert_breaks(Flaw::ReusedNonce, group(&[1, 1], 2, 0), &[ONE_VOTE, AGREEMENT]);
}

#[test]
fn sending_before_the_sync_forks() {
    assert_breaks(Flaw::SendBeforeSync, group(&[1], 0, 0), &[ONE_VOTE, AGREEMENT]);
}

#[test]
fn a_lost_lock_forks() {
    assert_breaks(Flaw::LockLost, group(&[2], 0, 0), &[AGREEMENT]);
}

#[test]
fn a_lost_round_forks() {
    assert_breaks(Flaw::RoundLost, group(&[2], 0, 0), &[AGREEMENT]);
}

#[test]
fn a_lost_height_forks() {
    assert_breaks(Flaw::HeightLost, group(&[1, 1], 0, 0), &[ONE_VOTE, AGREEMENT]);
}

#[test]
fn forgetting_that_it_forgot_forks() {
    assert_breaks(Flaw::ForgettingNotSynced, group(&[1], 0, 1), &[ONE_VOTE, AGREEMENT]);
}

#[test]
fn sequence_numbers_reused_after_a_wipe_hide_a_rollback() {
    assert_breaks(Flaw::ReusedSequence, group(&[1, 1], 1, 1), &[ONE_VOTE, AGREEMENT]);
}

/// Two faults in a group that tolerates one.
#[test]
fn the_limit_an_unshown_rollback_and_a_liar_fork() {
    assert_breaks(Flaw::UnshownRollback, group(&[1], 0, 1), &[ONE_VOTE, AGREEMENT]);
}
