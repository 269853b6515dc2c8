//! Which disks may vote: trusted, vouched for, rotten, or initialised late. Each rule is needed.

use baton_spec::{
    counter::{self, Counter},
    late_init::{self, LateInit},
    rot::{self, Rot},
    second_store::{self, SecondStore},
    trust::{self, Trust},
    trust_rounds::{self, TrustRounds},
};
use stateright::{Checker, Model};

use crate::search::{assert_sound, counter_example};

#[test]
fn a_trusted_disk_loses_no_block_however_many_disks_are_lost() {
    use trust::Flaw::*;
    let checker = Trust { seats: 4, flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[trust::AGREEMENT], &[trust::REVIVED, trust::FOLLOWS_REJOINED]);
    for flaw in [DoesNotFollow, OneSurvivorIsEnough, TrustedSeatAnswers, DoubtedSeatLeads] {
        counter_example(Trust { seats: 4, flaw: Some(flaw) }, trust::AGREEMENT);
    }
}

#[test]
fn a_trusted_seat_of_a_wide_council_must_follow_a_part_of_every_quorum() {
    let checker = Trust { seats: 6, flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[trust::AGREEMENT], &[trust::REVIVED]);
    let flaw = Some(trust::Flaw::TwoSurvivorsAreEnough);
    counter_example(Trust { seats: 6, flaw }, trust::AGREEMENT);
}

#[test]
fn trusted_seats_must_follow_their_guides_in_both_votes_of_a_round() {
    use trust_rounds::{AGREEMENT, Flaw::*, REVIVED};
    let checker = TrustRounds { flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[AGREEMENT], &[REVIVED]);
    for flaw in [PrevotesAlone, PrecommitsAlone] {
        counter_example(TrustRounds { flaw: Some(flaw) }, AGREEMENT);
    }
}

#[test]
fn no_operators_word_or_rename_hides_an_old_disk_from_its_counter() {
    use counter::Flaw::*;
    let checker = Counter { flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[counter::WHOLE], &[counter::VOUCHED]);
    for flaw in [OperatorCountsOn, FollowsRename, FollowsRenameUnlessOvertaken] {
        counter_example(Counter { flaw: Some(flaw) }, counter::WHOLE);
    }
}

#[test]
fn a_second_store_that_is_synced_beside_the_log_exposes_an_old_disk_and_no_other() {
    use second_store::{COMPLETED, Flaw::*, NO_ALARM, WHOLE};
    let checker = SecondStore { flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[WHOLE, NO_ALARM], &[COMPLETED]);
    for flaw in [SignsOnceTheLogHasIt, CopyFollowsAnyFlush, OneSlot] {
        counter_example(SecondStore { flaw: Some(flaw) }, WHOLE);
    }
    for flaw in [LongFlushIsCountedAtOnce, OperatorIgnoresTheCopy] {
        counter_example(SecondStore { flaw: Some(flaw) }, NO_ALARM);
    }
}

#[test]
fn rot_in_old_history_loses_no_vote() {
    let checker = Rot { flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[rot::NOTHING_LOST], &[rot::KEPT]);
    for flaw in [rot::Flaw::TwoHeightsAreEnough, rot::Flaw::NoLaterSegment] {
        counter_example(Rot { flaw: Some(flaw) }, rot::NOTHING_LOST);
    }
}

#[test]
fn a_disk_that_is_initialised_late_has_forgotten_no_vote() {
    let checker = LateInit { flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[late_init::NO_VOTE_FORGOTTEN], &[late_init::MENDED]);
    for flaw in [late_init::Flaw::NoNonce, late_init::Flaw::AnyEntry] {
        counter_example(LateInit { flaw: Some(flaw) }, late_init::NO_VOTE_FORGOTTEN);
    }
}
