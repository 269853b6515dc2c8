//! A command's five minutes are five minutes of the exercise, however few ticks those are.

use baton_protocol::*;

use crate::{fake::*, schedules::close};

/// Its time is confirmed.
fn bench(tick_hz: u32) -> Bench {
    let mut bench = Bench::new(row(1, Vec::new(), |charter| charter.tick_hz = tick_hz));
    let id = close(&mut bench).unwrap().id;
    assert_eq!(bench.answer_to(id), Ok(None));
    bench
}

#[test]
fn a_command_that_is_cut_off_takes_effect_within_five_minutes_or_never() {
    for tick_hz in [1, 5, 20] {
        for (cut_s, expected) in [(280, Ok(None)), (301, Err(Rejection::Expired))] {
            let mut bench = bench(tick_hz);
            (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Down));
            let id = close(&mut bench).unwrap().id;
            bench.run_ms(cut_s * 1_000);
            (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Honest));
            bench.run_ms(15_000);
            assert_eq!(bench.answer_to(id), expected, "{tick_hz} Hz, cut off for {cut_s} s");
        }
    }
}

/// The world might resume from where it stands, and a liar keep the list until its tick comes round.
#[test]
fn no_list_outlives_the_five_minutes_after_the_tick_at_which_the_world_stands() {
    for tick_hz in [1, 5, 20] {
        for stall_s in [90, 296] {
            let mut bench = bench(tick_hz);
            bench.group(WEST).is_stalled = true;
            bench.run_ms(stall_s * 1_000);
            bench.requests.clear();
            let id = close(&mut bench).unwrap().id;
            bench.run_ms(3_000);
            let lists = bench.count_requests(|it| matches!(it, Request::Commands(_)));
            assert_eq!(lists, 0, "{tick_hz} Hz, stalled for {stall_s} s");

            bench.group(WEST).is_stalled = false;
            assert_eq!(bench.answer_to(id), Ok(None));
        }
    }
}
