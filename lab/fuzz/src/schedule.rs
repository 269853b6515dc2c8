//! A schedule that f+1 agencies have signed, whatever is in it.

use baton_protocol::*;

use crate::{Seeds, town::TOWN};

const CHANGES: [ClockChange; 5] = [
    ClockChange::Pause,
    ClockChange::Step(3),
    ClockChange::Resume(None),
    ClockChange::Speed(Speed::FASTEST),
    ClockChange::CatchUp,
];

/// One that passes its check maps ticks to times and back, and each change of it is sound.
pub fn run(data: &[u8]) {
    let Ok((at_us, tick, signed)) = decode::<(i64, Tick, SignedSchedule)>(data) else { return };
    let (world, schedule) = (&TOWN.world, &signed.schedule);
    signed.check(world).ok();
    ClockState::default().check_new(world, schedule, at_us).ok();
    if schedule.check(world).is_err() {
        return;
    }
    if let Some(due_us) = schedule.due(tick).filter(|_| tick > schedule.base()) {
        assert_eq!(schedule.tick_at(due_us), tick);
    }
    schedule.phase_at(at_us);
    assert_eq!(schedule.stopped_at(tick).check(world), Ok(()));
    for next in CHANGES.iter().filter_map(|change| schedule.changed(*change, at_us).ok()) {
        if next.check(world).is_ok() {
            next.check_follows(schedule, at_us, schedule.tick_at(at_us)).ok();
        }
    }
}

pub fn seeds() -> Seeds {
    let mut schedule = Schedule::clone(TOWN.world.first_schedule());
    let start_us = schedule.due_us(Tick(0));
    let seed = |(change, second): (ClockChange, i64)| {
        let at_us = start_us + second * 1_000_000;
        schedule = schedule.changed(change, at_us).unwrap();
        encode(&(at_us, Tick(7), TOWN.agree(schedule.clone())))
    };
    CHANGES.into_iter().zip(1..).map(seed).collect()
}
