//! A seat on the council changes hands safely with a liar and lost disks, and each rule is needed.

use baton_spec::council::{
    Council, Flaw, HANDED_OVER, ONE_LOG, ONE_VOTE, QUORUM, REJOINED, RETIRED, SEATED,
};
use stateright::{Checker, Model};

use crate::search;

const JOINING: Council = Council {
    heights: 3,
    is_newcomer_ready: false,
    is_overdue: false,
    has_dead_seat: false,
    wipes: 0,
    leaks: false,
    flaw: None,
};
const WIPED: Council = Council { heights: 2, is_newcomer_ready: true, wipes: 2, ..JOINING };
const LEAKED: Council = Council { leaks: true, ..JOINING };

fn assert_sound(model: Council, reached: &[&'static str]) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    search::assert_sound(&checker, &[ONE_LOG, ONE_VOTE, RETIRED, QUORUM], reached);
}

fn assert_breaks(flaw: Flaw, model: Council, invariant: &'static str) {
    search::counter_example(Council { flaw: Some(flaw), ..model }, invariant);
}

#[test]
fn a_seat_changes_hands_with_a_liar_and_two_lost_disks() {
    assert_sound(WIPED, &[SEATED, REJOINED]);
}

#[test]
fn the_keys_of_a_retired_council_do_not_outbid_its_successor() {
    assert_sound(LEAKED, &[SEATED]);
}

#[test]
fn retired_keys_make_an_empty_disk_vote_twice_only_if_it_is_not_held_to_the_new_edition() {
    let model = Council { leaks: true, wipes: 1, ..WIPED };
    assert_sound(model, &[REJOINED]);
    assert_breaks(Flaw::NotHeldToEdition, model, ONE_VOTE);
}

#[test]
fn a_lost_disk_needs_a_fresh_nonce() {
    assert_breaks(Flaw::NoNonce, WIPED, ONE_LOG);
    assert_breaks(Flaw::StaleNonce, WIPED, ONE_LOG);
}

#[test]
fn each_rule_of_the_handover_is_needed() {
    assert_breaks(Flaw::SwitchEarly, WIPED, ONE_LOG);
    assert_breaks(Flaw::NewcomerNotAwaited, JOINING, QUORUM);
    assert_breaks(Flaw::LeaverGoesEarly, JOINING, QUORUM);
    assert_breaks(Flaw::RankByHeight, LEAKED, RETIRED);
}

#[test]
fn an_overdue_newcomer_is_seated_only_if_the_rest_are_heard() {
    let overdue = Council { is_overdue: true, has_dead_seat: true, ..JOINING };
    assert_sound(overdue, &[HANDED_OVER]);
    assert_breaks(Flaw::SilenceIsReady, overdue, QUORUM);
}

/// The limit. A newcomer that does not come in its time is a fault, and a liar is a second.
#[test]
fn a_liar_that_is_heard_can_halt_a_council_whose_newcomer_is_overdue() {
    search::counter_example(Council { is_overdue: true, ..JOINING }, QUORUM);
}
