//! The agencies have ordered that the world resume by itself after an outage.

use crate::{cluster::*, crews::*};

const OUTAGE_MS: u64 = 12_000;

fn with_order() -> Crews {
    let mut crews = Crews::with(|charter| charter.limits.outage_s = (OUTAGE_MS / 1_000) as u32);
    crews.change(ClockChange::ResumeAfterOutages(true));
    crews.run_ms(1_000);
    crews
}

/// Returns the tick that had been reached.
fn black_out(crews: &mut Crews) -> u32 {
    let reached = *crews.ticks().last().unwrap();
    crews.switch_off_for(3 * OUTAGE_MS, 0..8);
    crews.run_ms(3_000);
    assert!(crews.node(4).clock().interrupted_at.is_some());
    reached
}

#[test]
fn the_world_goes_on_from_its_tick_after_each_outage_and_no_motion_is_used_up() {
    let mut crews = with_order();
    for _ in 0..2 {
        let reached = black_out(&mut crews);
        crews.run_ms(OUTAGE_MS - 4_000);
        assert!(
            crews.node(4).clock().interrupted_at.is_some(),
            "the council first sits for a while"
        );
        crews.run_ms(20_000);
        crews.assert_level();
        let played = crews.ticks()[0] - reached;
        assert!((1..15 * 20).contains(&played), "{played} ticks: the outage is not played");
        assert_eq!(crews.entry(4).motions, 1);
    }
}

#[test]
fn the_order_overrides_no_pause_or_step_that_the_outage_has_hidden_and_can_be_withdrawn() {
    let plans: [&[(ClockChange, i64)]; 5] = [
        &[(ClockChange::Pause, 10)],
        &[(ClockChange::Pause, 3_600)],
        &[(ClockChange::Pause, 10), (ClockChange::Resume(None), 20)],
        &[(ClockChange::Pause, 0), (ClockChange::Step(200), 0)],
        &[(ClockChange::ResumeAfterOutages(false), 0)],
    ];
    for plan in plans {
        let mut crews = with_order();
        for (change, in_s) in plan {
            crews.submit(&Request::Motion(crews.agreed(*change, 200_000 + in_s * 1_000_000)));
            crews.run_ms(1_000);
            assert_eq!(crews.entry(4).decision.unwrap().refusal, None);
        }
        let agreed = crews.entry(4).schedule.clone();
        black_out(&mut crews);
        crews.run_ms(3 * OUTAGE_MS);
        assert!(crews.node(4).clock().interrupted_at.is_some(), "{plan:?}");
        assert_eq!(crews.entry(4).schedule, agreed, "{plan:?}");
    }
}

#[test]
fn a_pause_that_was_drafted_in_the_outage_can_still_be_signed_and_carried_after_the_order_has_resumed()
 {
    let mut crews = with_order();
    black_out(&mut crews);
    let pause = crews.agreed(ClockChange::Pause, 30_000_000);
    crews.run_ms(25_000);
    crews.assert_level();
    assert!(
        crews.node(1).clock().preview(&crews.fixture.world, &pause.motion, crews.unix_us()).is_ok()
    );
    crews.submit(&Request::Motion(pause));
    crews.run_ms(10_000);
    let ticks = crews.ticks();
    crews.run_ms(3 * OUTAGE_MS);
    assert_eq!((crews.ticks(), crews.last_ticks()), (ticks.clone(), vec![Some(ticks[0])]));
}

/// Drafts the change in an outage, and has the council decide it so long after the order has fired.
fn race(change: ClockChange, after_ms: u64) -> (Crews, u32, Option<ScheduleError>) {
    let mut crews = with_order();
    black_out(&mut crews);
    let (number, stop) = (crews.entry(0).schedule.number(), crews.entry(0).reached.0);
    let draft = crews.agreed(change, 0).motion;
    let has_fired = (0..2 * OUTAGE_MS / 100).any(|_| {
        crews.run_ms(100);
        crews.entry(0).schedule.number() > number
    });
    assert!(has_fired);
    crews.run_ms(after_ms);
    let signed = crews.fixture.agree(ClockMotion { at_us: crews.unix_us() + 500_000, ..draft });
    crews.submit(&Request::Motion(signed));
    crews.run_ms(3 * OUTAGE_MS);
    assert_eq!(crews.entry(4).motions, 2);
    let refusal = crews.entry(4).decision.unwrap().refusal;
    (crews, stop, refusal)
}

#[test]
fn a_pause_or_step_that_races_the_order_stops_the_world_unless_it_is_refused() {
    let stops = |change, after_ms| {
        let (crews, stop, refusal) = race(change, after_ms);
        let last = crews.entry(4).schedule.last_tick().map(|it| it.0);
        assert!(last.is_none_or(|last| crews.ticks() == [last]));
        refusal.map_or_else(|| Ok(last.unwrap() - stop), Err)
    };
    for after_ms in [0, 5_000] {
        assert_eq!(stops(ClockChange::Pause, after_ms), Ok(0));
        assert_eq!(stops(ClockChange::Step(20), after_ms), Ok(20));
    }
    assert!(stops(ClockChange::Pause, 7_000).unwrap() < 40);
    assert_eq!(stops(ClockChange::Step(20), 7_000), Err(ScheduleError::Running));
}

#[test]
fn a_catch_up_that_the_order_has_overtaken_is_refused() {
    for after_ms in [0, 7_000] {
        assert_eq!(race(ClockChange::CatchUp, after_ms).2, Some(ScheduleError::NotInterrupted));
    }
}

#[test]
fn a_catch_up_or_a_later_resume_that_comes_first_is_not_overtaken() {
    for change in [ClockChange::CatchUp, ClockChange::Resume(None)] {
        let mut crews = with_order();
        let reached = black_out(&mut crews);
        crews.submit(&Request::Motion(crews.agreed(change, 3_000 * OUTAGE_MS as i64)));
        crews.run_ms(3 * OUTAGE_MS - 1_000);
        assert!(crews.ticks().iter().all(|it| *it <= reached + 20), "{change:?}");
        crews.run_ms(6_000);
        crews.assert_level();
        let has_caught_up = crews.ticks()[0] > reached + 1_000;
        assert_eq!(has_caught_up, change == ClockChange::CatchUp);
    }
}
