use std::sync::Arc;

use baton_protocol::testing::Fixture;
use baton_region::StandardRules;

use super::*;
use crate::{
    Heartbeat, Member, Peers,
    tuning::{HEAD_START_MAX, HEARTBEAT_EVERY},
};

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

/// The head start in ms of a server whose mates are so far away, and whose heartbeats wait so long in queues.
/// One in eight does not wait. A mate with no wait is silent.
fn head_start_ms(round_trip_ms: u64, waits_ms: [Option<u64>; 3]) -> u128 {
    let world = Fixture::grid(1, 1, 1).world;
    let me = Member::new(world, Arc::new(StandardRules), RegionId(0), ServerId(0), 0).unwrap();
    let (mut peers, mut now) = (Peers::new(me.mates.clone()), Moment(10_000_000));
    for number in 0..80 {
        now = now + HEARTBEAT_EVERY;
        for (mate, wait_ms) in me.mates.iter().zip(waits_ms) {
            let Some(wait_ms) = wait_ms else { continue };
            let took_ms = round_trip_ms + if number % 8 == 0 { 0 } else { wait_ms };
            let sent = Peers::default().heartbeat(me.server, Now { steady: now, unix_us: 0 }, None);
            let echo_us = Some(now.0 - 1_000 * took_ms);
            peers.on_frame(*mate, now);
            peers.on_heartbeat(*mate, now, &Heartbeat { echo_us, ..sent });
        }
    }
    peers.timing(&me, Now { steady: now, unix_us: 0 }).head_start.as_millis()
}

#[test]
fn a_liar_cannot_move_the_head_start_beyond_what_its_honest_mates_give() {
    let liars = [Some(0), Some(5_000), None];
    assert_eq!(liars.map(|liar| head_start_ms(30, [Some(2), Some(2), liar])), [0; 3]);
    let [least, most] = [14, 28].map(|ms| head_start_ms(30, [Some(ms); 3]));
    assert!(0 < least && least < most);
    let moved = liars.map(|liar| head_start_ms(30, [Some(14), liar, Some(28)]));
    assert_eq!(moved, [least, most, most]);
}

/// So no lock reaches further past a pause than that of a group which is that much further apart.
#[test]
fn the_head_start_is_bounded_and_is_only_for_distant_groups() {
    let head_starts = [30, 1].map(|ms| head_start_ms(ms, [Some(5_000); 3]));
    assert_eq!(head_starts, [HEAD_START_MAX.as_millis(), 0]);
}

#[test]
fn a_head_start_moves_the_proposal_and_not_the_time_by_which_it_is_expected() {
    let steps = |it: Timetable| {
        let mut timing = it.timing;
        timing.head_start = HEAD_START_MAX;
        let it = Timetable::new(it.schedule, timing);
        let proposed = it.with_head_start().proposal_time(TICK, Weight::default());
        [it.pooling_time(TICK), proposed, it.expected(Moment(0), TICK)].map(|it| it.0 / 1_000)
    };
    assert_eq!(with_round_trip(30, steps), [350, 357, 476]);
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
