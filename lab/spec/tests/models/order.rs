//! Regions keep the order of writes, and that starves nobody.

use baton_spec::order::{Deed::*, *};
use stateright::{Checker, Model};

use crate::search;

const fn call(caller: u8, deeds: &'static [Deed]) -> Call {
    Call { caller, thread: 0, gateway: caller, deeds, is_bare: false }
}

const fn bare(deeds: &'static [Deed]) -> Call {
    Call { is_bare: true, ..call(9, deeds) }
}

const fn among(regions: usize, ticks: u8, calls: &'static [Call]) -> Order {
    Order { calls, regions, ticks, kept_ticks: 2, gives_up_bare_calls: false, flaw: None }
}

const TWO_SETS: &[Call] = &[call(0, &[Set]), call(1, &[Set])];
const REVIVAL: &[Call] = &[call(0, &[Report]), call(1, &[Remove])];
const REBIRTH: &[Call] = &[call(0, &[Remove]), call(1, &[Remove, Report])];
const SUCCESSOR: &[Call] = &[call(0, &[Set]), Call { gateway: 0, ..call(1, &[Set]) }];
const GOES_ON: &[Call] = &[call(0, &[Remove]), call(0, &[Set]), call(1, &[Report])];
const THINKS_AGAIN: &[Call] = &[call(0, &[Report]), call(0, &[Remove])];
const UNMARKED: &[Call] = &[call(0, &[Set]), bare(&[Set])];
const RETURN: &[Call] = &[call(0, &[Report]), call(1, &[Remove, Report])];
const THREADS: &[Call] = &[call(0, &[Set]), Call { thread: 1, ..call(0, &[Set]) }, call(1, &[Set])];
const BATCH: &[Call] = &[call(0, &[Report, Set]), call(1, &[Report]), call(0, &[Remove])];
const BOARDING: &[Call] = &[call(0, &[Use, Remove]), call(1, &[Use])];
const BARE: &[Call] = &[call(0, &[Set, Remove]), bare(&[Set])];
const TAGS: &[Call] = &[call(0, &[Retag]), call(1, &[Set]), call(2, &[Retag])];

fn assert_sound(model: Order, reached: &[&'static str]) {
    let checker = model.checker().spawn_dfs().join();
    search::assert_sound(&checker, &[NEVER_UNDONE, NO_TAG_LOST], reached);
}

fn refute(model: Order, flaw: Flaw, invariant: &'static str) {
    search::counter_example(Order { flaw: Some(flaw), ..model }, invariant);
}

#[test]
fn a_late_write_undoes_nothing_across_borders_and_removals() {
    for calls in [TWO_SETS, REVIVAL, REBIRTH, RETURN, BOARDING, BARE, UNMARKED, THINKS_AGAIN] {
        assert_sound(among(2, 5, calls), &[LATE_REFUSED, ASKED_AGAIN]);
    }
    assert_sound(among(2, 7, REVIVAL), &[LATE_REFUSED]);
}

#[test]
fn nor_does_it_among_three_calls() {
    assert_sound(among(2, 4, GOES_ON), &[LATE_REFUSED, ASKED_AGAIN]);
    assert_sound(among(2, 4, BATCH), &[LATE_REFUSED, ASKED_AGAIN, OWN_MARK]);
    assert_sound(among(2, 4, TAGS), &[LATE_REFUSED]);
    assert_sound(among(1, 5, THREADS), &[LATE_REFUSED, ASKED_AGAIN, OWN_MARK]);
}

#[test]
fn only_a_tick_of_the_entitys_own_history_will_do_for_regions_are_not_level() {
    for flaw in [Flaw::TickOfAnyRegion, Flaw::TickBeforeArrival] {
        assert_sound(Order { flaw: Some(flaw), ..among(1, 5, TWO_SETS) }, &[LATE_REFUSED]);
        refute(among(2, 5, TWO_SETS), flaw, NEVER_UNDONE);
    }
}

#[test]
fn what_has_no_marks_must_count_as_written() {
    refute(among(2, 5, TWO_SETS), Flaw::ArrivalIsNoWrite, NEVER_UNDONE);
    refute(among(1, 5, UNMARKED), Flaw::UnmarkedIsUnwritten, NEVER_UNDONE);
    for flaw in [Flaw::BindsWhatWasFreed, Flaw::ForgottenIsUnwritten] {
        refute(among(1, 6, REVIVAL), flaw, NEVER_UNDONE);
    }
    refute(among(1, 5, RETURN), Flaw::AnyReportCreates, NEVER_UNDONE);
}

#[test]
fn every_write_leaves_a_mark_that_a_removal_heeds() {
    refute(among(1, 5, GOES_ON), Flaw::RemovalChecksOnePart, NEVER_UNDONE);
    refute(among(1, 5, BOARDING), Flaw::UseLeavesNoMark, NEVER_UNDONE);
    refute(among(1, 5, BARE), Flaw::BareLeavesNoMark, NEVER_UNDONE);
}

#[test]
fn only_a_checked_write_of_the_same_writer_is_exempt() {
    refute(among(1, 5, SUCCESSOR), Flaw::ExemptsGateway, NEVER_UNDONE);
    refute(among(1, 5, GOES_ON), Flaw::KeepsItsName, NEVER_UNDONE);
    refute(among(1, 5, THREADS), Flaw::AsksAgainUnderOldName, NEVER_UNDONE);
    refute(among(1, 5, BOARDING), Flaw::UseSignsItsMark, NEVER_UNDONE);
}

#[test]
fn a_write_is_asked_for_again_only_for_a_caller_that_has_been_heard_from() {
    refute(among(1, 5, TWO_SETS), Flaw::GatewayAsksUnheard, NEVER_UNDONE);
    refute(among(1, 5, TAGS), Flaw::RetagsUnread, NO_TAG_LOST);
}

#[test]
fn nothing_stops_a_bare_request_that_was_given_up() {
    search::counter_example(Order { gives_up_bare_calls: true, ..among(1, 5, BARE) }, NEVER_UNDONE);
}

mod starving {
    use baton_spec::order::turns::*;
    use stateright::{Checker, Model};

    use crate::search;

    const NEAR: Caller = Caller { round_trip: (1, 2), is_bare: false, may_die: false };
    const DISTANT: Caller = Caller { round_trip: (3, 6), ..NEAR };
    const ONE_FEED: &[Caller] = &[DISTANT, NEAR];
    const ERRATIC: &[Caller] = &[Caller { round_trip: (1, 8), ..NEAR }, NEAR];
    const TWO_FEEDS: &[Caller] = &[DISTANT, NEAR, NEAR];
    const BARE_FEED: &[Caller] = &[DISTANT, NEAR, Caller { is_bare: true, ..NEAR }];
    const ONE_DIES: &[Caller] = &[DISTANT, NEAR, Caller { may_die: true, ..DISTANT }];

    fn turns(callers: &'static [Caller], bound: u8, flaw: Option<Flaw>) -> Turns {
        Turns { callers, turn_ticks_max: 8, bound, flaw }
    }

    #[test]
    fn every_write_applies_within_a_few_of_the_slowest_round_trips() {
        for (callers, bound, reached) in [
            (ONE_FEED, 12, &[][..]),
            (ERRATIC, 22, &[]),
            (TWO_FEEDS, 18, &[TAKEN_OVER]),
            (BARE_FEED, 16, &[TAKEN_OVER]),
            (ONE_DIES, 27, &[TAKEN_OVER, OUTLIVED]),
        ] {
            let checker = turns(callers, bound, None).checker().spawn_dfs().join();
            search::assert_sound(&checker, &[NOBODY_STARVES], reached);
        }
    }

    #[test]
    fn without_any_part_of_the_turn_a_write_waits_for_ten_round_trips() {
        for (callers, flaw) in [
            (ONE_FEED, Flaw::NoTurn),
            (ONE_FEED, Flaw::FixedTurn),
            (ONE_FEED, Flaw::BorderDropsTurn),
            (TWO_FEEDS, Flaw::FirstComeFirstServed),
            (BARE_FEED, Flaw::BareIgnoresTurn),
            (ONE_DIES, Flaw::EndlessTurn),
        ] {
            search::counter_example(turns(callers, 60, Some(flaw)), NOBODY_STARVES);
        }
    }

    #[test]
    fn a_caller_whose_round_trip_is_longer_than_any_turn_can_starve() {
        let model = Turns { turn_ticks_max: 5, ..turns(ONE_FEED, 60, None) };
        search::counter_example(model, NOBODY_STARVES);
    }
}
