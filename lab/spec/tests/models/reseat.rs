//! A seat changes hands safely with a liar, a laggard and a lost disk, and each rule is needed.

use baton_spec::reseat::*;
use stateright::{Checker, Model};

use crate::search;

const fn group(rounds: &'static [u8], wipes: u8, leak: Leak) -> Reseat {
    Reseat { rounds, wipes, leak, flaw: None }
}

fn assert_sound(model: Reseat, invariants: &[&'static str], reached: &[&'static str]) {
    let checker = model.checker().threads(2).symmetry_fn(State::sorted).spawn_dfs().join();
    search::assert_sound(&checker, invariants, reached);
}

fn assert_breaks(flaw: Flaw, model: Reseat, invariant: &'static str) {
    search::counter_example(Reseat { flaw: Some(flaw), ..model }, invariant);
}

const ALL: &[&str] = &[AGREEMENT, ONE_VOTE, READER, PAST];

#[test]
fn a_seat_changes_hands_with_a_liar_a_laggard_and_a_lost_disk() {
    assert_sound(group(&[1, 1], 1, Leak::WhenWhole), ALL, &[SEATED, LAGGED, REJOINED, LEAKED]);
}

#[test]
fn the_amendment_may_be_adopted_at_any_of_three_heights() {
    assert_sound(group(&[1, 1, 1], 0, Leak::WhenWhole), ALL, &[SEATED, LAGGED, LEAKED]);
}

#[test]
fn locks_hold_in_the_adopting_height_and_in_the_next() {
    assert_sound(group(&[2, 1], 0, Leak::WhenWhole), ALL, &[SEATED, LAGGED, LEAKED]);
    assert_sound(group(&[1, 2], 0, Leak::WhenWhole), ALL, &[SEATED, LAGGED, LEAKED]);
}

#[test]
fn a_key_that_leaks_while_a_member_lags_does_not_mislead_an_informed_reader() {
    assert_sound(group(&[1, 1], 0, Leak::WhenClosed), &[ONE_VOTE, READER], &[LAGGED, LEAKED]);
}

/// The documented limit. For a member that has not passed the change, the leaver's key and the liar
/// are two faults, whatever the new roster has committed.
#[test]
fn a_key_that_leaks_while_a_member_lags_misleads_that_member() {
    search::counter_example(group(&[1, 1], 0, Leak::WhenClosed), AGREEMENT);
}

/// The other limit. A precommit from a round that failed, the liar and the leaked key make a
/// certificate for a block that was never committed.
#[test]
fn a_leaked_key_can_forge_the_past_for_a_replica_that_replays_it() {
    search::counter_example(group(&[2], 1, Leak::WhenWhole), PAST);
    assert_sound(group(&[2], 1, Leak::WhenWhole), &[AGREEMENT, ONE_VOTE], &[LEAKED]);
}

#[test]
fn switching_a_height_early_forks() {
    assert_breaks(Flaw::SwitchEarly, group(&[1, 1], 0, Leak::WhenWhole), AGREEMENT);
}

#[test]
fn going_by_the_newest_edition_forks() {
    assert_breaks(Flaw::NewestEdition, group(&[1, 1], 0, Leak::WhenWhole), AGREEMENT);
}

#[test]
fn believing_a_closed_roster_misleads_a_reader() {
    assert_breaks(Flaw::ClosedRosterAccepted, group(&[1, 1], 0, Leak::WhenClosed), READER);
}

#[test]
fn counting_both_holders_of_a_seat_forks() {
    assert_breaks(Flaw::MixedRosters, group(&[1, 1], 0, Leak::WhenWhole), AGREEMENT);
}

#[test]
fn a_newcomer_that_votes_without_a_nonce_forks_when_it_loses_its_disk() {
    assert_breaks(Flaw::NewcomerNeedsNoNonce, group(&[1, 1], 1, Leak::WhenWhole), AGREEMENT);
}
