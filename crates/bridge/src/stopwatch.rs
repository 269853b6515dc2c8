//! The wall time for which the exercise's clock has run.

use std::time::{Duration, Instant};

use baton_protocol::{Schedule, Tick, World};

/// For how long the clock runs from one Unix time to a later one. It is taken to have run through the
/// time that the schedule has forgotten.
pub fn run_between(world: &World, schedule: &Schedule, from_us: i64, to_us: i64) -> Duration {
    let until = |us: i64| Duration::from_micros(us.saturating_sub(from_us).max(0) as u64);
    let remembered = schedule.spans().first().filter(|_| schedule.base() > world.first_tick());
    let forgotten = remembered.map_or(Duration::ZERO, |span| until(span.from_us));
    let [first, last] = [from_us, to_us].map(|it| schedule.tick_at(it));
    (forgotten + run_of_ticks(schedule, world.tick_hz(), first, last)).min(until(to_us))
}

/// For how long the clock runs from one tick to a later one. A leap counts at the speed that follows it.
fn run_of_ticks(schedule: &Schedule, tick_hz: u32, first: Tick, last: Tick) -> Duration {
    let (mut before, mut run_s) = (first, 0.0);
    for end in schedule.spans().iter().map(|span| span.last.min(last)).filter(|end| *end > first) {
        run_s +=
            f64::from(end.since(before)) / f64::from(tick_hz) / schedule.speed_at(end).as_f64();
        before = end;
    }
    Duration::try_from_secs_f64(run_s).unwrap_or_default()
}

pub struct Stopwatch {
    before: Duration,
    /// When it was last started or stopped.
    since: Instant,
    is_running: bool,
}

impl Stopwatch {
    pub fn stopped() -> Self {
        Self { before: Duration::ZERO, since: Instant::now(), is_running: false }
    }

    pub fn read(&self) -> Duration {
        self.before + if self.is_running { self.since.elapsed() } else { Duration::ZERO }
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    /// If that starts it, says when it was stopped.
    pub fn set_running(&mut self, is_running: bool) -> Option<Instant> {
        let since = (is_running != self.is_running).then_some(self.since)?;
        *self = Self { before: self.read(), since: Instant::now(), is_running };
        is_running.then_some(since)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{ClockChange, Speed, testing::Fixture};

    use super::*;

    #[test]
    fn each_tick_has_run_for_as_long_as_its_own_speed_gave_it() {
        let world = Fixture::grid(1, 1, 1).world;
        let (first, tick_hz) = (world.first_schedule(), world.tick_hz());
        let at = |seconds: i64| first.due_us(Tick(0)) + seconds * 1_000_000;
        let changes = [
            (ClockChange::Speed(Speed::times(5.0).unwrap()), 1),
            (ClockChange::Pause, 12),
            (ClockChange::Resume(Some(Speed::REAL)), 20),
        ];
        let change = |it: Schedule, (change, s)| it.changed(change, at(s)).unwrap();
        let schedule = changes.into_iter().fold(Schedule::clone(first), change);
        let [then, now] = [10, 23].map(|s| schedule.tick_at(at(s)));
        assert_eq!(run_of_ticks(&schedule, tick_hz, then, now), Duration::from_secs(2 + 3));
        assert_eq!(run_of_ticks(&schedule, tick_hz, now, then), Duration::ZERO);
    }
}
