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
    let (clock, gives_up_bare_calls) = (Clock::Kept, false);
    Order { calls, regions, ticks, kept_ticks: 2, clock, gives_up_bare_calls, flaw: None }
}

const TWO_SETS: &[Call] = &[call(0, &[Set]), call(1, &[Set])];
const REVIVAL: &[Call] = &[call(0, &[Report]), call(1, &[Remove])];
const REBIRTH: &[Call] = &[call(0, &[Remove]), call(1, &[Remove, Report])];
const SUCCESSOR: &[Call] = &[call(0, &[Set]), Call { gateway: 0, ..call(1, &[Set]) }];
const GOES_ON: &[Call] = &[call(0, &[Remove]), call(0, &[Set]), call(1, &[Report])];
const THINKS_AGAIN: &[Call] = &[call(0, &[Report]), call(0, &[Remove])];
const THREADS: &[Call] = &[call(0, &[Set]), Call { thread: 1, ..call(0, &[Set]) }, call(1, &[Set])];
const BATCH: &[Call] = &[call(0, &[Report, Set]), call(1, &[Report]), call(0, &[Remove])];
const BOARDING: &[Call] = &[call(0, &[Use, Remove]), call(1, &[Use])];
const BARE: &[Call] = &[call(0, &[Set, Remove]), bare(&[Set])];
const TAGS: &[Call] = &[call(0, &[Retag]), call(1, &[Set]), call(2, &[Retag])];

fn assert_sound(model: Order, reached: &[&'static str]) {
    let checker = model.checker().spawn_dfs().join();
    search::assert_sound(&checker, &[NEVER_UNDONE, ONCE, IN_ORDER, NO_TAG_LOST], reached);
}

fn refute(model: Order, flaw: Flaw, invariant: &'static str) {
    search::counter_example(Order { flaw: Some(flaw), ..model }, invariant);
}

#[test]
fn a_late_write_undoes_nothing_across_borders_removals_and_outages() {
    for calls in [TWO_SETS, REVIVAL, REBIRTH, BOARDING, BARE] {
        let model = Order { clock: Clock::IsSetBack, ..among(2, 5, calls) };
        assert_sound(model, &[LATE_REFUSED, ASKED_AGAIN]);
    }
    assert_sound(among(2, 7, REVIVAL), &[FORGOTTEN]);
}

#[test]
fn nor_does_it_among_three_calls() {
    assert_sound(among(2, 4, GOES_ON), &[LATE_REFUSED, ASKED_AGAIN, UNREAD]);
    assert_sound(among(2, 4, BATCH), &[LATE_REFUSED, ASKED_AGAIN, UNREAD, FORGOTTEN]);
    assert_sound(among(2, 4, TAGS), &[LATE_REFUSED]);
    assert_sound(among(1, 5, THREADS), &[LATE_REFUSED, ASKED_AGAIN, UNREAD]);
}

#[test]
fn another_regions_tick_will_not_do_for_regions_are_not_level() {
    for flaw in [Flaw::SinceFromAnyRegion, Flaw::SinceFromSource] {
        assert_sound(Order { flaw: Some(flaw), ..among(1, 5, TWO_SETS) }, &[LATE_REFUSED]);
        refute(among(2, 5, TWO_SETS), flaw, NEVER_UNDONE);
    }
}

#[test]
fn the_clock_will_not_do_for_an_outage_takes_it_back() {
    for flaw in [Flaw::SinceFromClock, Flaw::AgeByClock] {
        let model = Order { clock: Clock::RunsAhead, ..among(2, 6, THINKS_AGAIN) };
        assert_sound(Order { flaw: Some(flaw), ..model }, &[LATE_REFUSED]);
        refute(Order { clock: Clock::IsSetBack, ..model }, flaw, NEVER_UNDONE);
    }
}

#[test]
fn marks_must_cross_ride_and_outlast_a_removal() {
    refute(among(2, 5, TWO_SETS), Flaw::BorderDropsMarks, NEVER_UNDONE);
    refute(among(2, 5, TWO_SETS), Flaw::RiderDropsMarks, NEVER_UNDONE);
    for flaw in [Flaw::RemovalDropsMarks, Flaw::KeyComesHomeEarly, Flaw::ForgottenIsUnwritten] {
        refute(among(2, 5, REVIVAL), flaw, NEVER_UNDONE);
    }
    refute(among(2, 5, REVIVAL), Flaw::BindingDropsMarks, NEVER_UNDONE);
    refute(among(2, 5, REVIVAL), Flaw::BornEarly, NEVER_UNDONE);
}

#[test]
fn every_write_leaves_a_mark_that_a_removal_heeds() {
    refute(among(1, 5, GOES_ON), Flaw::RemovalChecksOnePart, NEVER_UNDONE);
    refute(among(1, 5, BOARDING), Flaw::UseLeavesNoMark, NEVER_UNDONE);
    refute(among(1, 5, BARE), Flaw::BareLeavesNoMark, NEVER_UNDONE);
}

#[test]
fn only_a_checked_write_of_the_same_caller_and_no_later_generation_is_exempt() {
    refute(among(1, 5, SUCCESSOR), Flaw::ExemptsGateway, NEVER_UNDONE);
    refute(among(1, 5, GOES_ON), Flaw::KeepsGeneration, NEVER_UNDONE);
    refute(among(1, 5, THREADS), Flaw::AsksAgainInOldGeneration, NEVER_UNDONE);
    refute(among(1, 5, BOARDING), Flaw::UseSignsItsMark, NEVER_UNDONE);
}

#[test]
fn only_a_caller_that_was_refused_asks_again() {
    refute(among(1, 5, TWO_SETS), Flaw::GatewayAsksAgain, NEVER_UNDONE);
    refute(among(1, 5, TWO_SETS), Flaw::AsksAgainAfterUnknown, ONCE);
    refute(among(1, 5, BATCH), Flaw::BatchGoesOn, IN_ORDER);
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
