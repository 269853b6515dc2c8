//! Schedules in a recording.

use std::sync::Arc;

use baton_audit::{Breach::FalseSchedule, Entry};
use baton_protocol::*;

use crate::story::Story;

#[test]
fn a_schedule_needs_its_signatures_and_dates_the_ticks() {
    let story = Story::new([]).until(10);
    let first = story.fixture.world.first_schedule();
    let (noon_us, night_us) = (first.due_us(Tick(4)), 43_200_000_000);
    let pause = first.changed(ClockChange::Pause, noon_us).unwrap();
    let resume = pause.changed(ClockChange::Resume(None), noon_us + night_us).unwrap();
    let [mut pause, resume] = [pause, resume].map(|it| story.fixture.agree(it));

    let clock = story.and([resume, pause.clone()].map(Entry::Schedule)).passes().clock;
    assert_eq!((clock.schedule, clock.exercise_ms), (2, 500));
    assert_eq!(clock.end_unix_ms, clock.start_unix_ms.map(|ms| ms + 500 + night_us / 1_000));

    Arc::make_mut(&mut pause).signatures.pop();
    story.and([Entry::Schedule(pause)]).breaks(&[(FalseSchedule, "has 1")]);
}
