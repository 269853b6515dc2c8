//! What the clock is doing, in the words that users are shown.

use std::fmt;

use crate::Speed;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The Unix time is there if a start has been agreed.
    NotStarted {
        starts_us: Option<i64>,
    },
    Running {
        speed: Speed,
    },
    Paused {
        resumes_us: Option<i64>,
    },
    /// Ticks were due and no region committed any, for so long that the servers have stopped the
    /// clock. They wait for the agencies to resume or to catch up.
    Interrupted,
}

impl Phase {
    pub fn is_running(self) -> bool {
        matches!(self, Self::Running { .. })
    }

    /// When a clock that stands still will move, if that has been agreed.
    pub fn ends_us(self) -> Option<i64> {
        match self {
            Self::NotStarted { starts_us: at } | Self::Paused { resumes_us: at } => at,
            Self::Running { .. } | Self::Interrupted => None,
        }
    }

    /// One word for programs.
    pub fn name(self) -> &'static str {
        match self {
            Self::NotStarted { .. } => "not_started",
            Self::Running { .. } => "running",
            Self::Paused { .. } => "paused",
            Self::Interrupted => "interrupted",
        }
    }
}

/// It completes "the world is".
impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotStarted { .. } => write!(f, "not started"),
            Self::Running { speed: Speed::REAL } => write!(f, "running"),
            Self::Running { speed } => write!(f, "running at {speed}"),
            Self::Paused { .. } => write!(f, "paused"),
            Self::Interrupted => write!(f, "interrupted by an outage"),
        }
    }
}
