//! How the present tick stands to wall time, which is what TAK and DIS go by.

use std::{ops::Range, time::Duration};

use baton_protocol::{Schedule, Tick};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Beat {
    pub tick: Tick,
    /// The wall time for which the clock has run since that was due.
    pub age: Duration,
    pub speed: f64,
}

impl Beat {
    pub fn at(schedule: &Schedule, tick_hz: u32, unix_us: i64) -> Self {
        let tick = schedule.tick_at(unix_us);
        let speed = schedule.speed_at(tick.plus(1)).as_f64();
        let Range { start, end } = played_us(schedule, tick_hz, tick);
        Self { tick, age: Duration::from_micros(unix_us.clamp(start, end).abs_diff(start)), speed }
    }
}

/// The wall time for which the clock runs with this tick as its newest. It is reckoned back from the
/// next tick, since a pause or another speed may lie behind this one.
pub(crate) fn played_us(schedule: &Schedule, tick_hz: u32, tick: Tick) -> Range<i64> {
    let tick_us = (1e6 / schedule.speed_at(tick.plus(1)).as_f64() / f64::from(tick_hz)) as i64;
    let began_us = schedule.due(tick.plus(1)).map_or(schedule.due_us(tick), |it| it - tick_us);
    began_us..began_us.saturating_add(tick_us)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_protocol::{ClockChange, Speed, Tick, testing::Fixture};

    use super::Beat;

    #[test]
    fn the_tick_at_which_a_pause_ends_has_the_new_speed_and_is_not_as_old_as_the_pause() {
        let world = Fixture::grid(1, 1, 1).world;
        let paused_us = world.first_schedule().due_us(Tick(100));
        let resumed_us = paused_us + 60_000_000;
        let paused = world.first_schedule().changed(ClockChange::Pause, paused_us).unwrap();
        let faster = ClockChange::Resume(Some(Speed::times(2.0).unwrap()));
        let resumed = paused.changed(faster, resumed_us).unwrap();
        assert_eq!(
            Beat::at(&resumed, world.tick_hz(), resumed_us + 10_000),
            Beat { tick: Tick(100), age: Duration::from_millis(10), speed: 2.0 }
        );
    }
}
