use std::collections::VecDeque;

use baton_protocol::testing::Fixture;

use super::*;

/// Sends one command in each tick for two minutes. `needed_us` gives the lead that it needs to make
/// that tick, and the answer comes three ticks later. Returns each tick's lead, and whether it missed.
fn play(needed_us: impl Fn(usize) -> i64) -> Vec<(i64, bool)> {
    let world = Fixture::grid(1, 1, 1).world;
    let start_us = world.first_schedule().due_us(Tick(0));
    let at = |steady: Moment| Now { steady, unix_us: start_us + steady.0 as i64 };
    let (mut cadence, mut answers, mut now) =
        (Cadence::new(world.first_schedule().clone()), VecDeque::new(), at(Moment(0)));
    cadence.resume(now);
    let send = |n| {
        now = at(cadence.next_send(now));
        let lead_us = cadence.lead_us;
        let (aim, has_missed) = (cadence.take_send(now).unwrap(), lead_us < needed_us(n));
        answers.push_back((aim, aim.plus(has_missed.into())));
        if let Some((aim, tick)) = answers.pop_front_if(|_| n >= 3) {
            cadence.on_answer(aim, tick);
        }
        (lead_us, has_missed)
    };
    (0..2_400).map(send).collect()
}

#[test]
fn a_distant_client_keeps_the_lead_that_it_needs() {
    let ticks = &play(|_| 60_000)[100..];
    let misses = ticks.iter().filter(|(_, has_missed)| *has_missed).count();
    assert!(misses * 200 < ticks.len(), "{misses} missed");
    assert!(ticks.iter().all(|(lead_us, _)| *lead_us < 70_000));
}

#[test]
fn a_lead_that_is_left_over_from_a_fault_fades_each_time() {
    let ticks = play(|n| if n % 600 < 50 { 90_000 } else { 14_000 });
    for fault in ticks.chunks(600) {
        assert!(fault[50].0 > 85_000 && fault[350].0 < LEAD_USUAL + 1_000);
    }
}

#[test]
fn the_sends_in_a_fast_world_fall_on_every_tick_of_ten() {
    let world = Fixture::grid(1, 1, 1).world;
    let schedule = world.first_schedule();
    let fast = schedule.changed(ClockChange::Speed(Speed::FASTEST), schedule.due_us(Tick(1)));
    let cadence = Cadence::new(fast.unwrap().into());
    let sends =
        std::iter::successors(Some(Tick(100)), |tick| Some(tick.plus(cadence.stride(*tick))));
    assert_eq!(
        std::collections::BTreeSet::from_iter(sends.take(100).map(|tick| tick.0 % 10)).len(),
        10
    );
}
