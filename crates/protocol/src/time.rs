//! Time as a value. Only the shells read a clock.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// Microseconds on one machine's steady clock, from an arbitrary start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub u64);

impl Moment {
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Duration> for Moment {
    type Output = Self;
    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(wait.as_micros() as u64))
    }
}

impl Sub<Duration> for Moment {
    type Output = Self;
    fn sub(self, wait: Duration) -> Self {
        Self(self.0.saturating_sub(wait.as_micros() as u64))
    }
}

/// Zero if `earlier` is not earlier.
impl Sub for Moment {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Both of a machine's clocks, read together. Waits use the steady one, which never jumps; the
/// wall clock only says when ticks are due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    pub steady: Moment,
    pub unix_us: i64,
}

impl Now {
    /// When the wall clock will show, or showed, `unix_us`.
    pub fn moment_of(&self, unix_us: i64) -> Moment {
        Moment(self.steady.0.saturating_add_signed(unix_us.saturating_sub(self.unix_us)))
    }
}
