//! A moment of the exercise, as a tick or as the time since the start.

use std::{str::FromStr, time::Duration};

use anyhow::{Context, Result};
use baton_protocol::{Tick, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    Tick(Tick),
    /// Exercise time since tick 0.
    Elapsed(Duration),
}

impl FromStr for When {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let tick = text.parse().ok().map(Self::Tick);
        tick.or_else(|| elapsed(text).map(Self::Elapsed)).ok_or(
            "expected hours, minutes and seconds since the start, such as 01:30:00, or a tick",
        )
    }
}

/// All three parts are needed, since 01:30 could be hours or minutes.
fn elapsed(text: &str) -> Option<Duration> {
    let [hours, minutes, seconds] = Vec::from_iter(text.split(':'))[..] else { return None };
    let minutes = minutes.parse().ok().filter(|minutes: &u64| *minutes < 60)?;
    let seconds = seconds.parse().ok().filter(|seconds: &f64| (0.0..60.0).contains(seconds))?;
    let whole = Duration::from_mins(u64::from(hours.parse::<u16>().ok()?) * 60 + minutes);
    Some(whole + Duration::from_millis((seconds * 1e3).round() as u64))
}

impl When {
    /// The first tick that is not before it.
    pub fn tick_in(self, world: &World) -> Result<Tick> {
        let elapsed = match self {
            Self::Tick(tick) => return Ok(tick),
            Self::Elapsed(elapsed) => elapsed,
        };
        let ticks = (elapsed * world.tick_hz()).as_millis().div_ceil(1_000);
        Ok(Tick(ticks.try_into().ok().context("that is later than any world lasts")?))
    }
}
