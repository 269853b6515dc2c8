//! A lost disk rejoins in a pause, and a liar can neither keep it out nor keep the group at work.

use baton_spec::idle::{
    ALL_JOIN, BOUNDED, FAIR, Flaw, Idle, LEAD_STAYS, ONE_VOTE, OWNS_UP, REJOINED, RESUMES,
};
use stateright::{Checker, Model};

use crate::search;

#[test]
fn a_lost_disk_rejoins_by_blocks_without_ticks_beside_a_liar() {
    let checker = Idle { flaw: None }.checker().spawn_dfs().join();
    let invariants = [ONE_VOTE, OWNS_UP, FAIR, BOUNDED, ALL_JOIN, LEAD_STAYS, RESUMES];
    search::assert_sound(&checker, &invariants, &[REJOINED]);
}

#[test]
fn each_rule_of_blocks_without_ticks_is_needed() {
    for (flaw, broken) in [
        (Flaw::NoBlockAfterTheNonce, ONE_VOTE),
        (Flaw::EveryHeightHasATick, OWNS_UP),
        (Flaw::TakesAnyBlock, FAIR),
        (Flaw::ProposerTakesTheLead, LEAD_STAYS),
        (Flaw::ChargesOnlyWhatABlockHolds, BOUNDED),
        (Flaw::PrevotesUnasked, BOUNDED),
        (Flaw::ActsAlone, ALL_JOIN),
        (Flaw::IgnoresTheClock, RESUMES),
    ] {
        search::counter_example(Idle { flaw: Some(flaw) }, broken);
    }
}
