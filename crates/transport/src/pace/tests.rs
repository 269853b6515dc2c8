//! The law, on a made-up link: one queue, whose length each flow learns a round trip late.

use std::collections::VecDeque;

use super::*;
use crate::delay::Delay;

const MS: Duration = Duration::from_millis(1);
/// 100 Mbit/s.
const LINK: f64 = 12.5e6;

#[derive(Default, Debug)]
struct Outcome {
    /// For each millisecond, the queue in milliseconds.
    queues: Vec<f64>,
    /// For each flow: the bytes sent, and the longest that it had something waiting, in milliseconds.
    sent: Vec<f64>,
    longest_wait: Vec<u64>,
}

impl Outcome {
    fn queue_p99(&self) -> f64 {
        let mut queues = self.queues.clone();
        queues.sort_by(f64::total_cmp);
        queues[queues.len() * 99 / 100]
    }

    fn share(&self, link: f64) -> f64 {
        self.sent.iter().sum::<f64>() / (link * self.queues.len() as f64 / 1e3)
    }
}

/// Each flow is offered its bytes once a tick. Only what happens from `from_ms` on is counted.
fn run(
    per_tick: &[usize],
    round_trip_ms: usize,
    link: impl Fn(u64) -> f64,
    counted: (u64, u64),
) -> Outcome {
    run_with_news(per_tick, round_trip_ms, link, counted, |_| 15)
}

/// News of a queue of some milliseconds takes a round trip, and `late_ms` more.
fn run_with_news(
    per_tick: &[usize],
    round_trip_ms: usize,
    link: impl Fn(u64) -> f64,
    (from_ms, until_ms): (u64, u64),
    late_ms: fn(u64) -> u64,
) -> Outcome {
    let mut flows = Vec::from_iter(per_tick.iter().map(|_| (Pace::new(crate::bounds::PATH), 0, 0)));
    let (sent, longest_wait) = (vec![0.0; flows.len()], vec![0; flows.len()]);
    let mut outcome = Outcome { queues: Vec::new(), sent, longest_wait };
    let (mut queued, mut news, mut queue) = (0.0, VecDeque::new(), Duration::ZERO);
    for ms in 0..until_ms {
        let now = Now { steady: Moment(1_000 * ms), unix_us: 1_000 * ms as i64 + 1_000_000 };
        while let Some((_, seen)) = news.pop_front_if(|(arrives, _)| *arrives <= ms) {
            queue = seen;
        }
        let counts = ms >= from_ms;
        for (n, (pace, waiting, waited)) in flows.iter_mut().enumerate() {
            *waiting += if ms % 50 == 0 { per_tick[n] } else { 0 };
            pace.update(now, Sighting { queue, round: (round_trip_ms as u32 + 20) * MS });
            while *waiting > 0 && pace.allowance() > 0 {
                let bytes = pace.piece().min(*waiting);
                pace.spend(bytes);
                (*waiting, queued) = (*waiting - bytes, queued + bytes as f64);
                outcome.sent[n] += if counts { bytes as f64 } else { 0.0 };
            }
            *waited = if *waiting > 0 && counts { *waited + 1 } else { 0 };
            outcome.longest_wait[n] = outcome.longest_wait[n].max(*waited);
        }
        // The link drops what it cannot queue.
        queued = (queued - link(ms) / 1e3).clamp(0.0, LINK / 10.0);
        let seen = Duration::from_secs_f64(queued / link(ms));
        news.push_back((ms + round_trip_ms as u64 + late_ms(seen.as_millis() as u64), seen));
        outcome.queues.extend(counts.then_some(1e3 * queued / link(ms)));
    }
    println!(
        "queue p99 {:.0} ms, share {:.2}, waits {:?} ms",
        outcome.queue_p99(),
        outcome.share(link(until_ms)),
        &outcome.longest_wait[..per_tick.len().min(4)]
    );
    outcome
}

#[test]
fn ordinary_traffic_never_waits() {
    assert_eq!(run(&[65_000; 3], 30, |_| LINK, (0, 10_000)).longest_wait, [0; 3]);
}

#[test]
fn a_sudden_flow_that_the_link_can_carry_has_caught_up_within_two_ticks() {
    assert!(run(&[600_000], 30, |_| 3.0 * LINK, (0, 5_000)).longest_wait[0] < 100);
}

#[test]
fn overload_fills_the_link_and_not_its_queue() {
    for (flows, round_trip_ms, most_ms) in
        [(1, 30, 15.0), (4, 30, 15.0), (30, 30, 35.0), (4, 150, 40.0)]
    {
        let outcome = run(&vec![1_000_000; flows], round_trip_ms, |_| LINK, (4_000, 20_000));
        assert!(outcome.queue_p99() < most_ms && outcome.share(LINK) > 0.9, "{flows} flows");
    }
}

#[test]
fn a_small_flow_does_not_wait_beside_a_large_one() {
    let outcome = run(&[2_000_000, 30_000], 30, |_| LINK, (3_000, 20_000));
    assert_eq!(outcome.longest_wait[1], 0);
}

#[test]
fn a_link_that_shrinks_is_followed_down_and_then_up_again() {
    let link = |ms| if (3_000..10_000).contains(&ms) { LINK / 10.0 } else { LINK };
    assert!(run(&[1_000_000; 3], 30, link, (6_000, 9_999)).queue_p99() < 50.0);
    assert!(run(&[1_000_000; 3], 30, link, (11_500, 14_000)).share(LINK) > 0.8);
}

#[test]
fn the_flows_settle_though_news_of_the_queue_waits_in_it() {
    let link = |ms| if ms < 3_000 { LINK } else { LINK / 10.0 };
    let outcome = run_with_news(&[1_000_000; 3], 30, link, (6_000, 9_999), |queue| queue + 40);
    assert!(outcome.queue_p99() < 50.0 && outcome.share(LINK / 10.0) > 0.9);
}

#[test]
fn after_a_queue_the_rate_grows_only_while_it_holds_something_back() {
    let rate_after = |offered_per_ms: usize| {
        let mut pace = Pace::new(crate::bounds::PATH);
        for ms in 0..3_000 {
            let now = Now { steady: Moment(1_000 * ms), unix_us: 1_000_000 };
            let queue = if ms == 1_000 { 60 * MS } else { Duration::ZERO };
            pace.update(now, Sighting { queue, round: 50 * MS });
            let offered = if ms <= 1_000 { 2_000 } else { offered_per_ms };
            pace.spend(offered.min(pace.allowance() + 1));
        }
        pace.rate
    };
    assert!(rate_after(1_500) < 2.5e6 && rate_after(100_000) > 8e6);
}

#[test]
fn f_liars_can_neither_hide_a_queue_nor_invent_one() {
    let of = |queues: &[u32], f| {
        let sightings = queues.iter().map(|ms| Sighting { queue: *ms * MS, round: 50 * MS });
        shared(sightings.collect(), f).map(|it| it.queue.as_millis())
    };
    assert_eq!([of(&[0, 20, 25], 1), of(&[900, 1, 2], 1)], [Some(20), Some(2)]);
    assert_eq!([of(&[0, 0, 20, 25, 30], 2), of(&[900], 1)], [Some(20), None]);
}

#[test]
fn a_flow_that_waits_for_the_processor_and_not_for_the_link_makes_up_for_some_of_the_wait() {
    let mut pace = Pace::new(crate::bounds::DOWNLOADS);
    let no_queue = Sighting { queue: Duration::ZERO, round: Duration::from_millis(30) };
    let mut after_a_second = |second: u64, has_more: bool| {
        pace.update(Now { steady: Moment(0) + Duration::from_secs(second), unix_us: 0 }, no_queue);
        let allowance = pace.allowance();
        pace.spend(allowance);
        if has_more {
            pace.note_waiting();
        }
        allowance
    };
    after_a_second(1, true);
    assert!((250_000..1_000_000).contains(&after_a_second(2, false)));
    assert!(after_a_second(3, false) < 50_000, "an idle flow has nothing to make up for");
}

#[test]
fn a_download_speeds_up_though_its_server_waits_for_the_processor() {
    let rate_after_5_s = |run_every_ms: usize| {
        let mut pace = Pace::new(crate::bounds::DOWNLOADS);
        for ms in (0..5_000).step_by(run_every_ms) {
            let now = Now { steady: Moment(1_000 * ms), unix_us: 1_000_000 };
            pace.update(now, Sighting { queue: Duration::ZERO, round: 50 * MS });
            pace.spend(pace.allowance());
            pace.note_waiting();
        }
        pace.rate
    };
    let rates = [2, 10, 30, 60].map(rate_after_5_s);
    assert!(rates.iter().all(|rate| *rate > 8e6), "{rates:?}");
}

/// The longest that bulk of 1 MB/s waits, on an idle link whose route grows by so much after a second.
fn longest_wait_ms_on_a_longer_route(extra_ms: u32) -> u64 {
    let (mut sender, mut receiver) = (Delay::default(), Delay::default());
    let (mut pace, mut waiting, mut longest) = (Pace::new(crate::bounds::PATH), 0, 0);
    for ms in 1_000..31_000 {
        let now = Now { steady: Moment(1_000 * ms), unix_us: 1_000 * ms as i64 };
        if let Some(stamp) = sender.stamp(now.steady, true, false) {
            let arrived = now.steady + (15 + if ms < 2_000 { 0 } else { extra_ms }) * MS;
            receiver.on_stamp(arrived, stamp, Some(arrived));
        }
        pace.update(now, receiver.inward().unwrap());
        waiting += 1_000;
        while waiting > 0 && pace.allowance() > 0 {
            let bytes = pace.piece().min(waiting);
            pace.spend(bytes);
            waiting -= bytes;
        }
        longest = longest.max(waiting as u64 / 1_000);
    }
    longest
}

#[test]
fn a_route_that_grows_a_little_holds_bulk_up_no_longer_than_one_that_grows_much() {
    let waits = [0, 10, 20, 30, 40, 60].map(longest_wait_ms_on_a_longer_route);
    assert!(waits[0] == 0 && waits.iter().all(|wait| *wait < 3_000), "{waits:?} ms");
}

/// The last flow takes what the others leave, so its own rests drain little of the queue.
#[test]
fn a_queue_that_honest_flows_keep_never_comes_to_pass_for_a_route() {
    for (link, small, per_tick, most_ms) in
        [(LINK, 1, 1_000_000, 15.0), (LINK, 30, 1_000_000, 35.0), (LINK / 10.0, 20, 3_000, 60.0)]
    {
        let mut flows = vec![per_tick; small];
        flows.push(1_000_000);
        let outcome = run(&flows, 30, |_| link, (60_000, 120_000));
        assert!(outcome.queue_p99() < most_ms && outcome.share(link) > 0.9, "{small} flows");
    }
}

/// The share of the time for which one flow keeps a buffer of 100 ms over half full. Its packets are
/// prompt, though the timers of their receiver are so late that it excuses this much.
fn share_overfilled(excused_ms: u32) -> f64 {
    let (mut sender, mut receiver) = (Delay::default(), Delay::default());
    receiver.excuse(excused_ms * MS);
    let (mut pace, mut queued, mut overfilled_ms) = (Pace::new(crate::bounds::PATH), 0.0, 0);
    let mut stamps = VecDeque::new();
    for ms in 1_000..21_000 {
        let now = Now { steady: Moment(1_000 * ms), unix_us: 1_000 * ms as i64 };
        let arrives = now.steady + 30 * MS + Duration::from_secs_f64(queued / LINK);
        stamps.extend(sender.stamp(now.steady, true, false).map(|stamp| (arrives, stamp)));
        while let Some((arrived, stamp)) = stamps.pop_front_if(|(at, _)| *at <= now.steady) {
            receiver.on_stamp(now.steady, stamp, Some(arrived));
        }
        pace.update(now, receiver.inward().unwrap_or(crate::delay::NO_QUEUE));
        while pace.allowance() > 0 && queued < LINK / 10.0 {
            queued += pace.piece() as f64;
            pace.spend(pace.piece());
        }
        queued = (queued - LINK / 1e3).max(0.0);
        overfilled_ms += u32::from(queued > LINK / 20.0);
    }
    f64::from(overfilled_ms) / 20_000.0
}

#[test]
#[should_panic(expected = "known issue L1933")]
fn late_timers_do_not_let_a_flow_overfill_its_link() {
    let [prompt, late] = [0, 100].map(share_overfilled);
    assert!(prompt < 0.05, "{prompt}");
    assert!(late < 0.1, "known issue L1933: the buffer was over half full for {late} of the time");
}
