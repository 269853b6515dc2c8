use std::sync::Arc;

use baton_protocol::testing::Fixture;
use baton_region::StandardRules;

use super::*;
use crate::{Member, Peers};

/// It is due at 500 ms.
const TICK: Tick = Tick(10);

/// What the timetable of a group with this round trip says.
fn with_round_trip<T>(ms: u64, ask: impl FnOnce(Timetable) -> T) -> T {
    let world = Fixture::grid(1, 1, 1).world;
    let me = Member::new(world.clone(), Arc::new(StandardRules), RegionId(0), ServerId(0), 0);
    let start = Now { steady: Moment(0), unix_us: world.first_schedule().due_us(Tick(0)) };
    let mut timing = Peers::default().timing(&me.unwrap(), start);
    timing.round_trip = Duration::from_millis(ms);
    ask(Timetable::new(world.first_schedule(), timing))
}

#[test]
fn each_step_comes_earlier_in_a_group_whose_members_are_far_apart() {
    let steps = |it: Timetable| {
        [it.pooling_time(TICK), it.proposal_time(TICK, Weight::default()), it.prevote_time(TICK)]
            .map(|moment| moment.0 / 1_000)
    };
    assert_eq!(with_round_trip(0, steps), [380, 489, 492]);
    assert_eq!(with_round_trip(10, steps), [370, 479, 487]);
}

#[test]
fn distant_groups_whose_round_trips_differ_a_little_prevote_together() {
    let prevote = |it: Timetable| it.prevote_time(TICK).0 / 1_000;
    assert_eq!([30, 31, 34, 35].map(|ms| with_round_trip(ms, prevote)), [476, 474, 474, 472]);
}

#[test]
fn a_heavy_region_is_proposed_up_to_three_steps_earlier() {
    let proposal = |bytes| {
        with_round_trip(0, |it| {
            it.proposal_time(TICK, Weight { bytes, for_ticks: 0, ticks: 1 }).0 / 1_000
        })
    };
    assert_eq!([HEAVY_BYTES - 1, HEAVY_BYTES, 9 * HEAVY_BYTES].map(proposal), [489, 485, 477]);
}

#[test]
fn a_block_takes_in_every_tick_that_is_due_by_the_time_it_can_be_decided() {
    let last = |ms: u64| {
        with_round_trip(10, |it| {
            it.last_tick_to_propose(Moment(ms * 1_000), Tick(1), Weight::default())
        })
    };
    assert_eq!([481, 482].map(last), [TICK.minus(1), TICK]);
}

#[test]
fn a_block_that_catches_up_holds_as_many_ticks_as_make_two_megabytes() {
    let ticks_max = |bytes| Weight { bytes, for_ticks: bytes, ticks: 5 }.ticks_max();
    assert_eq!([0, 1 << 20, 1 << 30].map(ticks_max), [BLOCK_TICKS_MAX, 10, CATCH_UP_TICKS_LEAST]);
}

/// Simulator seed 5104162.
#[test]
fn a_leader_that_is_a_little_nearer_than_we_are_is_not_late() {
    let expected = |ms| with_round_trip(ms, |it| it.expected(Moment(0), TICK));
    for ours in 16..=30 {
        for theirs in u64::div_ceil(3 * ours, 4)..=ours {
            let sent = with_round_trip(theirs, |it| it.proposal_time(TICK, Weight::default()));
            let comes = sent + Duration::from_millis(theirs) / 2;
            // Most of the allowance for jitter must be left for jitter.
            let slack = crate::tuning::STEP_TIMEOUT_LEAST / 4;
            assert!(comes <= expected(ours) + slack, "we have {ours} ms, and the leader {theirs}");
        }
    }
    assert_eq!(expected(30), with_round_trip(30, |it| it.prevote_time(TICK)));
}
