//! A height neither forks, takes in an unproven batch nor halts, and each of its rules is needed.

use baton_spec::height::{
    AGREEMENT, CONSUMED, Flaw, GOES_ON, Height,
    Mishap::{self, Doubtful, Wiped},
    OUTVOTED, PROVEN,
};
use stateright::{Checker, Model};

use crate::search;

const LIARS: [usize; 3] = [0, 1, 3];

fn height(liar: usize, mishap: Option<Mishap>) -> Height {
    Height { rounds: 2, liar, mishap, began_in_format10: false, flaw: None }
}

fn upgraded(liar: usize, mishap: Option<Mishap>) -> Height {
    Height { began_in_format10: true, ..height(liar, mishap) }
}

fn assert_sound(model: Height, invariants: &[&'static str], reached: &[&'static str]) {
    search::assert_sound(&model.checker().spawn_dfs().join(), invariants, reached);
}

#[test]
fn two_votes_bear_a_liar_beside_a_lost_or_old_disk() {
    for mishap in [Some(Wiped), Some(Doubtful)] {
        for liar in LIARS {
            assert_sound(height(liar, mishap), &[AGREEMENT, PROVEN, GOES_ON], &[CONSUMED]);
        }
    }
}

#[test]
fn two_votes_bear_a_liar_over_three_rounds() {
    let model = Height { rounds: 3, ..height(0, None) };
    assert_sound(model, &[AGREEMENT, PROVEN, GOES_ON], &[CONSUMED, OUTVOTED]);
}

#[test]
fn a_height_with_lone_locks_is_finished_over_three_rounds() {
    assert_sound(Height { rounds: 3, ..upgraded(0, None) }, &[AGREEMENT, PROVEN, GOES_ON], &[]);
}

#[test]
fn a_height_with_lone_locks_is_finished_beside_a_liar_that_stays_silent() {
    for liar in LIARS {
        assert_sound(upgraded(liar, None), &[AGREEMENT, PROVEN, GOES_ON], &[CONSUMED, OUTVOTED]);
    }
}

/// K41: the lost disk alone could say which of the leader's two blocks may have a certificate.
#[test]
fn lone_locks_beside_a_lost_or_old_disk_never_fork_and_halt_only_if_the_leader_lied() {
    for mishap in [Some(Wiped), Some(Doubtful)] {
        assert_sound(upgraded(0, mishap), &[AGREEMENT, PROVEN], &[CONSUMED]);
        search::counter_example(upgraded(0, mishap), GOES_ON);
        assert_sound(upgraded(1, mishap), &[AGREEMENT, PROVEN, GOES_ON], &[CONSUMED]);
    }
}

#[test]
fn each_rule_is_needed() {
    for (model, flaw, invariant) in [
        (height(0, None), Flaw::NoLock, AGREEMENT),
        (height(0, Some(Doubtful)), Flaw::DoubtfulCountsInFull, AGREEMENT),
        (height(0, None), Flaw::InputsAreNotChecked, PROVEN),
        (height(1, None), Flaw::PolkaDoesNotVouch, GOES_ON),
        (upgraded(1, None), Flaw::LoneLockIsDropped, AGREEMENT),
        (upgraded(1, None), Flaw::LoneLockEndsThoughTheLeaderIsHonest, AGREEMENT),
        (upgraded(0, Some(Doubtful)), Flaw::DoubtfulPrevoteEndsLoneLock, AGREEMENT),
        (upgraded(0, None), Flaw::DissentOfAnyRoundsEndsLoneLock, AGREEMENT),
        (upgraded(1, Some(Doubtful)), Flaw::DoubtfulLeaderProposes, AGREEMENT),
        (upgraded(1, None), Flaw::OnePrecommitVouches, PROVEN),
        (upgraded(1, None), Flaw::LoneLockIsNotProposed, GOES_ON),
        (upgraded(0, None), Flaw::LoneLockNeverEnds, GOES_ON),
        (upgraded(1, None), Flaw::TwoSeatsDoNotVouch, GOES_ON),
    ] {
        search::counter_example(Height { flaw: Some(flaw), ..model }, invariant);
    }
}
