//! A lost disk rejoins in a pause, and a liar can neither keep it out nor keep the group at work.

use baton_spec::idle::{
    ALL_JOIN, FAIR, Flaw, Idle, LEAD_STAYS, ONE_VOTE, OWNS_UP, REJOINED, RESUMES, WANTED,
    pace::{self, Pace},
};
use stateright::{Checker, Model};

use crate::search;

#[test]
fn a_lost_disk_rejoins_by_blocks_without_ticks_beside_a_liar() {
    let checker = Idle { flaw: None }.checker().spawn_dfs().join();
    let invariants = [ONE_VOTE, OWNS_UP, FAIR, WANTED, ALL_JOIN, LEAD_STAYS, RESUMES];
    search::assert_sound(&checker, &invariants, &[REJOINED]);
}

#[test]
fn each_rule_of_blocks_without_ticks_is_needed() {
    for (flaw, broken) in [
        (Flaw::NoBlockAfterTheNonce, ONE_VOTE),
        (Flaw::EveryHeightHasATick, OWNS_UP),
        (Flaw::TakesAnyBlock, FAIR),
        (Flaw::ProposerTakesTheLead, LEAD_STAYS),
        (Flaw::PrevotesUnasked, WANTED),
        (Flaw::ActsAlone, ALL_JOIN),
        (Flaw::IgnoresTheClock, RESUMES),
    ] {
        search::counter_example(Idle { flaw: Some(flaw) }, broken);
    }
}

#[test]
fn a_liar_gets_few_blocks_without_ticks_and_keeps_nothing_out_of_them() {
    let checker = Pace { flaw: None }.checker().spawn_dfs().join();
    let invariants = [pace::BOUNDED, pace::FAIR, pace::PROMPT];
    search::assert_sound(&checker, &invariants, &[pace::REJOINED_LATE]);
}

#[test]
fn each_rule_of_the_pace_of_blocks_without_ticks_is_needed() {
    for (flaw, broken) in [
        (pace::Flaw::ChargesOnlyStandingRequests, pace::BOUNDED),
        (pace::Flaw::RefillsForEveryRequest, pace::BOUNDED),
        (pace::Flaw::NeverRefills, pace::PROMPT),
        (pace::Flaw::RefillsOnceForAllRegions, pace::PROMPT),
        (pace::Flaw::TakesBlocksWithoutTheAdoption, pace::FAIR),
    ] {
        search::counter_example(Pace { flaw: Some(flaw) }, broken);
    }
}
