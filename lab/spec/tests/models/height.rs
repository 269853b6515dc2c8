//! A height neither forks, takes in an unproven batch nor halts, and each of its rules is needed.

use baton_spec::height::{
    AGREEMENT, BET_LOST, CONSUMED, Flaw, GOES_ON, Height,
    Mishap::{self, Doubtful, Restart, Trusted, Wiped},
    OUTVOTED, PROVEN,
};
use stateright::{Checker, Model};

use crate::search;

const LIARS: [usize; 3] = [0, 1, 3];

fn height(liar: usize, mishap: Option<Mishap>) -> Height {
    Height { rounds: 2, liar: Some(liar), mishap, began_in_format10: false, flaw: None }
}

fn upgraded(liar: usize, mishap: Option<Mishap>) -> Height {
    Height { began_in_format10: true, ..height(liar, mishap) }
}

/// A trusted disk is for a group in which nobody lies. [`baton_spec::trust_rounds`] has its later rounds.
fn trusted() -> Height {
    Height { rounds: 1, liar: None, ..upgraded(0, Some(Trusted)) }
}

fn assert_sound(model: Height, invariants: &[&'static str], reached: &[&'static str]) {
    search::assert_sound(&model.checker().spawn_dfs().join(), invariants, reached);
}

#[test]
fn two_votes_bear_a_liar_beside_a_lost_or_old_disk() {
    for mishap in [Some(Restart), Some(Wiped), Some(Doubtful)] {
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
fn a_lost_bet_costs_only_its_round() {
    for liar in [1, 2, 3] {
        let model = Height { rounds: 3, ..height(liar, None) };
        assert_sound(model, &[AGREEMENT, PROVEN, GOES_ON], &[CONSUMED, BET_LOST]);
    }
}

#[test]
fn a_height_with_lone_locks_is_finished_over_three_rounds() {
    for liar in [0, 1, 2, 3] {
        let model = Height { rounds: 3, ..upgraded(liar, None) };
        assert_sound(model, &[AGREEMENT, PROVEN, GOES_ON], &[CONSUMED]);
    }
}

#[test]
fn a_height_with_lone_locks_is_finished_after_a_restart_or_by_a_trusted_disk() {
    for model in LIARS.map(|liar| upgraded(liar, Some(Restart))).into_iter().chain([trusted()]) {
        assert_sound(model, &[AGREEMENT, PROVEN, GOES_ON], &[CONSUMED]);
    }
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
        for liar in [1, 3] {
            assert_sound(upgraded(liar, mishap), &[AGREEMENT, PROVEN, GOES_ON], &[CONSUMED]);
        }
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
        (upgraded(3, Some(Restart)), Flaw::ProposesAfterRestart, AGREEMENT),
        (upgraded(3, Some(Wiped)), Flaw::OverlooksProposingAhead, AGREEMENT),
        (trusted(), Flaw::TrustedLeaderProposes, GOES_ON),
        (trusted(), Flaw::OverlooksProposingAhead, GOES_ON),
        (upgraded(1, None), Flaw::BetsInAnOldEdition, PROVEN),
        (height(1, None), Flaw::TwoPrevotesVouchForABet, PROVEN),
        (height(1, None), Flaw::LaterRoundsBet, GOES_ON),
    ] {
        search::counter_example(Height { flaw: Some(flaw), ..model }, invariant);
    }
}
