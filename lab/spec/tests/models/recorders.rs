//! No tick is dropped before a recorder has it, and the servers' disks stay bounded.

use baton_spec::recorders::*;
use stateright::{Checker, Model};

use crate::search;

const INVARIANTS: [&str; 6] =
    [NOTHING_LOST, EACH_GOES_ON, BOUNDED, PLAYS_ON, STAYS_HELD, HALT_HOLDS_NOTHING];

#[test]
fn no_tick_is_lost_and_one_recorder_keeps_the_world_going() {
    let checker = Recorders { flaw: None, has_halts: false }.checker().spawn_dfs().join();
    search::assert_sound(&checker, &INVARIANTS, &[HELD, OUTRUNS_THE_DEAD]);
}

#[test]
fn a_region_that_is_called_halted_holds_the_world_only_if_it_has_played_on() {
    let checker = Recorders { flaw: None, has_halts: true }.checker().spawn_dfs().join();
    search::assert_sound(&checker, &INVARIANTS, &[HELD_THOUGH_EXCUSED, OUTRUNS_THE_HALTED]);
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
        search::counter_example(Recorders { flaw: Some(flaw), has_halts: false }, invariant);
    }
}

#[test]
fn each_rule_of_halts_is_needed() {
    for (flaw, invariant) in [
        (Flaw::HaltIsTakenOnTrust, STAYS_HELD),
        (Flaw::OldHeaderReplacesNew, STAYS_HELD),
        (Flaw::CatchUpPassesHold, STAYS_HELD),
        (Flaw::HeaderNeedsNoCertificate, HALT_HOLDS_NOTHING),
        (Flaw::NoHaltIsExcused, HALT_HOLDS_NOTHING),
        (Flaw::KeepsByTheClock, EACH_GOES_ON),
    ] {
        search::counter_example(Recorders { flaw: Some(flaw), has_halts: true }, invariant);
    }
}
