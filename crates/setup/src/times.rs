//! The two times of a tick, as people read them: the time inside the exercise, which depends on the
//! tick alone, and the wall time, which depends on the pauses and speeds before it.

use std::{
    fmt,
    str::FromStr,
    time::{Duration, UNIX_EPOCH},
};

use baton_protocol::{Tick, World};
use serde::{Serialize, Serializer};

/// Such as `2027-03-01T09:00:00.050Z`.
pub fn wall_time(unix_us: i64) -> String {
    // RFC 3339 ends with the year 9999, and a schedule need not.
    const LAST_US: i64 = 253_402_300_799_000_000;
    let since = Duration::from_micros(unix_us.clamp(0, LAST_US).unsigned_abs());
    humantime::format_rfc3339_millis(UNIX_EPOCH + since).to_string()
}

/// The time since tick 0, written as `26:30:00.250`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExerciseTime {
    ms: u64,
}

impl ExerciseTime {
    pub fn of(world: &World, tick: Tick) -> Self {
        Self { ms: u64::from(tick.0) * 1_000 / u64::from(world.tick_hz()) }
    }

    /// The first tick that is not before it, if a world lasts so long.
    pub fn tick_in(self, world: &World) -> Option<Tick> {
        (self.ms * u64::from(world.tick_hz())).div_ceil(1_000).try_into().ok().map(Tick)
    }

    pub fn seconds(self) -> f64 {
        self.ms as f64 / 1e3
    }
}

/// To the nearest millisecond, and at most 136 years.
impl From<Duration> for ExerciseTime {
    fn from(since: Duration) -> Self {
        Self { ms: (since.as_secs_f64().min(u32::MAX.into()) * 1e3).round() as u64 }
    }
}

/// All three parts are needed, since 01:30 could be hours or minutes.
impl FromStr for ExerciseTime {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = || {
            // pandas writes `0 days 00:20:00`, and Python `1 day, 0:20:00`.
            let (days, text) = match Vec::from_iter(text.split(' '))[..] {
                [days, "day" | "days" | "day," | "days,", time] => (days.parse::<u8>().ok()?, time),
                _ => (0, text),
            };
            let [hours, minutes, seconds] = Vec::from_iter(text.split(':'))[..] else {
                return None;
            };
            let hours = 24 * u64::from(days) + u64::from(hours.parse::<u16>().ok()?);
            let minutes = minutes.parse().ok().filter(|minutes: &u64| *minutes < 60)?;
            let seconds =
                seconds.parse().ok().filter(|seconds: &f64| (0.0..60.0).contains(seconds))?;
            Some(Self { ms: (hours * 60 + minutes) * 60_000 + (seconds * 1e3).round() as u64 })
        };
        read().ok_or("expected hours, minutes and seconds since the start, such as 01:30:00")
    }
}

impl fmt::Display for ExerciseTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, ms) = (self.ms / 1_000, self.ms % 1_000);
        write!(f, "{:02}:{:02}:{:02}.{ms:03}", seconds / 3_600, seconds / 60 % 60, seconds % 60)
    }
}

impl Serialize for ExerciseTime {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_time_as_it_is_shown_names_its_own_tick() {
        let mut charter = Fixture::grid(1, 1, 1).world.to_charter();
        charter.tick_hz = 30;
        let world = World::new(charter).unwrap();
        for tick in [0, 1, 2, 29, 2_862_001].map(Tick) {
            let shown = ExerciseTime::of(&world, tick).to_string();
            assert_eq!(shown.parse::<ExerciseTime>().unwrap().tick_in(&world), Some(tick));
        }
        assert_eq!(ExerciseTime::of(&world, Tick(2_862_001)).to_string(), "26:30:00.033");
        for written in ["1 days 02:20:00", "1 day, 2:20:00"] {
            assert_eq!(written.parse::<ExerciseTime>().unwrap().to_string(), "26:20:00.000");
        }
        for wrong in ["-1 days +23:40:00", "01:30", "1:60:00", "0:0:60", "-1:00:00", "0:0:NaN", ""]
        {
            assert!(wrong.parse::<ExerciseTime>().is_err(), "{wrong}");
        }
    }
}
