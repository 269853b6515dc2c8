//! How fast exercise time passes.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

/// Exercise seconds in a second of wall time, in hundredths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Speed(u16);

impl Speed {
    pub const SLOWEST: Self = Self(10);
    pub const REAL: Self = Self(100);
    pub const FASTEST: Self = Self(1_000);
    /// See [`Span::is_leap`](crate::Span::is_leap).
    pub(super) const LEAP: Self = Self(u16::MAX);

    /// `None` unless it is from 0.1 to 10.
    pub fn times(times: f64) -> Option<Self> {
        let range = Self::SLOWEST.as_f64()..=Self::FASTEST.as_f64();
        range.contains(&times).then(|| Self((times * 100.0).round() as u16))
    }

    pub fn as_f64(self) -> f64 {
        f64::from(self.0) / 100.0
    }

    pub const fn hundredths(self) -> u16 {
        self.0
    }
}

impl fmt::Display for Speed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}x", self.as_f64())
    }
}

/// Such as `2.5` or `2.5x`.
impl FromStr for Speed {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let times = text.strip_suffix('x').unwrap_or(text).parse().ok();
        times.and_then(Self::times).ok_or("a speed is a number from 0.1 to 10")
    }
}
