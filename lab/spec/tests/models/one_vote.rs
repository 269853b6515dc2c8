//! One vote in round 0 neither forks nor halts a group of four, and each of its rules is needed.

use baton_spec::one_vote::{
    AGREEMENT, CERTIFIED_AT_ONCE, Flaw, GOES_ON, LEVELLED, Mishap, OUTVOTED, OneVote, UNAIDED,
};
use stateright::{Checker, Model};

use crate::search;

const NOBODY_LIES: OneVote =
    OneVote { is_on: true, rounds: 2, blocks: 2, liar: None, mishap: None, flaw: None };
const LEADER_LIES: OneVote = OneVote { liar: Some(0), ..NOBODY_LIES };
const FOLLOWER_LIES: OneVote = OneVote { liar: Some(3), ..NOBODY_LIES };

fn with(model: OneVote, mishap: Mishap) -> OneVote {
    OneVote { mishap: Some(mishap), ..model }
}

fn assert_sound(model: OneVote, reached: &'static str) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    search::assert_sound(&checker, &[AGREEMENT, GOES_ON, LEVELLED], &[reached]);
}

fn assert_broken(invariant: &'static str, cases: &[(OneVote, Flaw)]) {
    for (model, flaw) in cases {
        search::counter_example(OneVote { flaw: Some(*flaw), ..*model }, invariant);
    }
}

#[test]
fn a_leader_that_proposes_three_blocks_neither_forks_nor_halts_its_group() {
    assert_sound(OneVote { blocks: 3, ..LEADER_LIES }, OUTVOTED);
}

#[test]
fn no_liar_does_so_in_three_rounds() {
    for model in [LEADER_LIES, FOLLOWER_LIES] {
        assert_sound(OneVote { rounds: 3, ..model }, CERTIFIED_AT_ONCE);
    }
}

#[test]
fn a_group_bears_a_restart_or_an_old_or_lost_disk_besides_a_liar() {
    for mishap in [Mishap::Restart, Mishap::Rollback, Mishap::LostDisk] {
        for (model, seat) in [(LEADER_LIES, 1), (FOLLOWER_LIES, 0), (FOLLOWER_LIES, 1)] {
            assert_sound(with(model, mishap(seat)), CERTIFIED_AT_ONCE);
        }
    }
}

#[test]
fn a_group_bears_a_retired_key_besides_a_liar() {
    assert_sound(with(FOLLOWER_LIES, Mishap::RetiredKey), CERTIFIED_AT_ONCE);
}

#[test]
fn a_trusted_disk_revives_a_group_in_which_nobody_lies() {
    for seat in [0, 1] {
        let model = OneVote { rounds: 1, ..NOBODY_LIES };
        assert_sound(with(model, Mishap::Trust(seat)), CERTIFIED_AT_ONCE);
    }
}

#[test]
fn each_of_these_flaws_forks_the_chain() {
    let cases = [
        (LEADER_LIES, Flaw::PrecommitsAfterAnotherPrevote),
        (LEADER_LIES, Flaw::EndsOnOneFollower),
        (LEADER_LIES, Flaw::PrecommitsAfterRefusing),
        (FOLLOWER_LIES, Flaw::PrecommitsAfterLeaving),
        (LEADER_LIES, Flaw::PairIsPolka),
        (FOLLOWER_LIES, Flaw::EndsWithoutRival),
        (with(FOLLOWER_LIES, Mishap::Restart(1)), Flaw::LoneLockIsNotLogged),
        (with(FOLLOWER_LIES, Mishap::Restart(0)), Flaw::ProposesAfterRestart),
        (with(FOLLOWER_LIES, Mishap::Rollback(0)), Flaw::DoubtfulProposes),
        (with(LEADER_LIES, Mishap::Rollback(1)), Flaw::EndsOnDoubtfulVotes),
        (with(FOLLOWER_LIES, Mishap::LostDisk(0)), Flaw::OverlooksProposingAhead),
        (with(FOLLOWER_LIES, Mishap::RetiredKey), Flaw::EndsOnAnyEdition),
    ];
    assert_broken(AGREEMENT, &cases);
}

#[test]
fn each_of_these_flaws_halts_the_group() {
    let cases = [
        (LEADER_LIES, Flaw::LoneLockNeverEnds),
        (LEADER_LIES, Flaw::LoneLockOutlastsPolkas),
        (LEADER_LIES, Flaw::LeapsWithoutPrevote),
        (LEADER_LIES, Flaw::ForgetsRoundZero),
        (NOBODY_LIES, Flaw::PrecommitsWithoutPrevote),
        (NOBODY_LIES, Flaw::LoneLockIsNotProposed),
        (NOBODY_LIES, Flaw::PairDoesNotVouch),
        (NOBODY_LIES, Flaw::LeaderPrecommitsAlone),
        (with(NOBODY_LIES, Mishap::Trust(0)), Flaw::TrustedProposes),
        (with(NOBODY_LIES, Mishap::Trust(0)), Flaw::OverlooksProposingAhead),
    ];
    assert_broken(GOES_ON, &cases);
}

#[test]
fn a_lock_that_the_council_does_not_believe_holds_up_reads_in_a_pause() {
    let flaws = [Flaw::PairIsNoFrontier, Flaw::LeaderPrecommitsAlone];
    assert_broken(LEVELLED, &flaws.map(|flaw| (NOBODY_LIES, flaw)));
}

#[test]
fn only_two_votes_spare_the_operator_when_a_leader_proposes_twice_beside_a_lost_disk() {
    let trusted = OneVote { rounds: 1, flaw: Some(Flaw::TrustedProposes), ..NOBODY_LIES };
    let cases = [
        with(LEADER_LIES, Mishap::Rollback(1)),
        with(LEADER_LIES, Mishap::LostDisk(1)),
        with(trusted, Mishap::Trust(0)),
    ];
    for model in cases {
        search::counter_example(model, UNAIDED);
        let checker = OneVote { is_on: false, ..model }.checker().threads(2).spawn_dfs().join();
        search::assert_sound(&checker, &[AGREEMENT, GOES_ON, LEVELLED, UNAIDED], &[]);
    }
}
