//! No tick is dropped before a recorder has it, and the servers' disks stay bounded.

use baton_spec::recorders::*;
use stateright::{Checker, Model};

use crate::search;

#[test]
fn no_tick_is_lost_and_one_recorder_keeps_the_world_going() {
    let checker = Recorders { flaw: None }.checker().spawn_dfs().join();
    let invariants = [NOTHING_LOST, EACH_GOES_ON, BOUNDED, PLAYS_ON];
    search::assert_sound(&checker, &invariants, &[HELD, OUTRUNS_THE_DEAD]);
}

#[test]
fn each_rule_of_recorders_is_needed() {
    for (flaw, invariant) in [
        (Flaw::SignsBeforeItSyncs, NOTHING_LOST),
        (Flaw::ProposerNeedsNoSignature, NOTHING_LOST),
        (Flaw::KeepsOnlyForTheFastest, EACH_GOES_ON),
        (Flaw::LeaseIgnoresRecorders, BOUNDED),
        (Flaw::OldReceiptReplacesNew, BOUNDED),
        (Flaw::SlowestHoldsTheWorld, PLAYS_ON),
    ] {
        search::counter_example(Recorders { flaw: Some(flaw) }, invariant);
    }
}
