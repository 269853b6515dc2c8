//! The clock keeps its promises through outages, colluders and wrong clocks, and each rule is needed.

use baton_spec::clock::{
    Clock, Flaw, INTERRUPTED, KEPT, LEVEL, LEVELLED, NEAR, OUTAGE, OVERRULED, PLAYED_ON, PLAYS,
    RACE, RACED, REFUSED, RENEWS,
};
use stateright::{Checker, Model};

use crate::search;

const PLAIN: Clock = Clock {
    steps: 4,
    lease: 2,
    motions: 2,
    plans: 0,
    delays: false,
    slow: false,
    colluders: false,
    has_order: false,
    crew_error: 0,
    council_errors: &[0],
    flaw: None,
};
const LONG: Clock = Clock { steps: 6, lease: 3, ..PLAIN };
const PLANNED: Clock = Clock { plans: 2, ..PLAIN };
const DELAYED: Clock = Clock { delays: true, ..PLAIN };
const SLOW: Clock = Clock { slow: true, steps: 5, lease: 4, motions: 1, ..PLAIN };
const COLLUDERS: Clock = Clock { colluders: true, steps: 3, ..PLAIN };
const FAST_CREW: Clock = Clock { crew_error: 1, ..PLAIN };
const UNSTEADY_COUNCIL: Clock = Clock { council_errors: &[-1, 0], steps: 3, ..PLAIN };

fn assert_sound(model: Clock) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    let invariants = [KEPT, REFUSED, NEAR, LEVEL, OUTAGE, RACE, PLAYS, RENEWS];
    search::assert_sound(&checker, &invariants, &[LEVELLED, PLAYED_ON, INTERRUPTED, OVERRULED]);
}

fn assert_breaks(flaw: Flaw, model: Clock, invariant: &'static str) {
    search::counter_example(Clock { flaw: Some(flaw), ..model }, invariant);
}

#[test]
fn the_rules_hold_through_outages_and_splits() {
    assert_sound(LONG);
    assert_sound(Clock { motions: 3, ..PLAIN });
}

#[test]
fn the_rules_hold_for_changes_that_are_planned() {
    assert_sound(PLANNED);
}

#[test]
fn the_rules_hold_when_entries_come_late() {
    assert_sound(DELAYED);
}

#[test]
fn the_rules_hold_when_a_crew_falls_behind() {
    assert_sound(Clock { steps: 6, ..SLOW });
    assert_sound(Clock { slow: true, ..PLAIN });
    assert_sound(Clock { colluders: true, steps: 4, lease: 2, ..SLOW });
}

#[test]
fn the_rules_hold_against_colluders() {
    assert_sound(COLLUDERS);
    assert_sound(Clock { steps: 7, motions: 1, ..COLLUDERS });
}

#[test]
fn the_rules_hold_when_a_crews_clock_is_wrong() {
    assert_sound(FAST_CREW);
    assert_sound(Clock { crew_error: -1, ..PLAIN });
}

#[test]
fn the_rules_hold_when_the_councils_clock_goes_back_and_forth() {
    assert_sound(UNSTEADY_COUNCIL);
    assert_sound(Clock { council_errors: &[0, 1], ..UNSTEADY_COUNCIL });
}

#[test]
fn each_rule_of_levelling_is_needed() {
    assert_breaks(Flaw::NoLevelling, PLAIN, LEVEL);
    assert_breaks(Flaw::MotionsLeaveMark, PLAIN, LEVEL);
    assert_breaks(Flaw::MarkMayFall, PLAIN, LEVEL);
    assert_breaks(Flaw::NoMark, COLLUDERS, RACE);
    assert_breaks(Flaw::RenewalsRaiseMark, COLLUDERS, RACE);
    assert_breaks(Flaw::AnyoneAsksForLeap, FAST_CREW, RACE);
    assert_breaks(Flaw::AnyoneAsksForLeap, UNSTEADY_COUNCIL, RACE);
    assert_breaks(Flaw::FrontierPastLease, Clock { steps: 9, motions: 0, ..COLLUDERS }, OUTAGE);
}

#[test]
fn each_rule_of_order_is_needed() {
    assert_breaks(Flaw::NoNumbers, PLAIN, KEPT);
    assert_breaks(Flaw::RefusalNotCounted, PLAIN, REFUSED);
    assert_breaks(Flaw::OutageNotSigned, PLANNED, KEPT);
    assert_breaks(Flaw::MissedTimeKept, PLAIN, KEPT);
    assert_breaks(Flaw::ServersTakeOlderEntries, DELAYED, KEPT);
}

#[test]
fn each_rule_of_a_lapse_is_needed() {
    let long = Clock { steps: 9, motions: 0, ..COLLUDERS };
    search::assert_sound(&long.checker().spawn_dfs().join(), &[OUTAGE], &[INTERRUPTED]);
    assert_breaks(Flaw::NoLapse, long, OUTAGE);
    assert_breaks(Flaw::ServersIgnoreLapse, PLAIN, OUTAGE);
    assert_breaks(Flaw::ServersIgnoreFrontiers, PLAIN, PLAYS);
    assert_breaks(Flaw::InterruptionStored, PLAIN, KEPT);
    assert_breaks(Flaw::CatchUpExcusesNothing, PLAIN, KEPT);
    assert_breaks(Flaw::CatchUpExcusesEarly, PLANNED, OUTAGE);
}

#[test]
fn each_rule_of_a_lease_is_needed() {
    assert_breaks(Flaw::NoLease, LONG, NEAR);
    assert_breaks(Flaw::RenewalsCountAsMovement, PLAIN, OUTAGE);
    assert_breaks(Flaw::FrontiersCountAsMovement, PLAIN, OUTAGE);
    assert_breaks(Flaw::LeaseMayFall, UNSTEADY_COUNCIL, LEVEL);
}

#[test]
fn each_rule_of_a_sighting_is_needed() {
    assert_breaks(Flaw::ServersIgnoreSightings, SLOW, PLAYS);
    assert_breaks(Flaw::CouncilIgnoresSightings, SLOW, RENEWS);
    assert_breaks(Flaw::SightingsWhileInterrupted, SLOW, OUTAGE);
}

#[test]
fn a_standing_order_overrides_no_pause_or_catch_up_and_each_of_its_rules_is_needed() {
    let ordered = |model| Clock { has_order: true, ..model };
    let with_one_motion = [PLANNED, DELAYED, COLLUDERS, SLOW].map(|it| Clock { motions: 1, ..it });
    for model in with_one_motion.into_iter().chain([PLAIN]).map(ordered) {
        let checker = model.checker().threads(2).spawn_dfs().join();
        let invariants = [KEPT, REFUSED, NEAR, LEVEL, OUTAGE, RACE, PLAYS, RENEWS];
        search::assert_sound(&checker, &invariants, &[RACED]);
    }
    assert_breaks(Flaw::OrderIgnoresPauses, ordered(PLAIN), KEPT);
    assert_breaks(Flaw::OrderIgnoresCatchUp, ordered(PLANNED), KEPT);
    assert_breaks(Flaw::CatchUpAfterOrder, ordered(PLAIN), KEPT);
    assert_breaks(Flaw::OrderLeavesMark, ordered(PLAIN), LEVEL);
}
