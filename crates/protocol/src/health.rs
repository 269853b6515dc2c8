//! What it takes for a group to count on a replica. This is the one definition behind a server's
//! `/healthz`, `baton status` and `baton amend status`, which tell operators when to stop the next
//! server or replace its disk.

use std::fmt;

use crate::{ReplicaStatus, ServerId, Stall, Standing};

/// A replica that is this far behind its group's clock, or whose votes wait this long for its disk, is
/// not level. It is far more than a change of leader costs.
const BEHIND_SECONDS: u32 = 2;

/// Why a group cannot count on a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaTrouble<'a> {
    CatchingUp,
    Rejoining,
    Doubtful,
    /// The region has yet to hand it the seat, or has handed the seat on.
    Unseated,
    Stalled(&'a Stall),
    /// It hears nothing from these mates, and the others make no quorum with it.
    CutOff(&'a [ServerId]),
    /// The same of a seat on the council.
    HearsNoQuorum,
    Behind {
        seconds: u32,
    },
    /// Its server has missed a pause or a slower speed.
    Ahead {
        seconds: u32,
    },
    /// It follows its group, but its own votes do not get out.
    Syncing {
        seconds: u32,
    },
    Restoring,
}

impl Standing {
    /// Why the council cannot count on a seat that stands so.
    pub fn trouble(self) -> Option<ReplicaTrouble<'static>> {
        match self {
            Self::CatchingUp => Some(ReplicaTrouble::CatchingUp),
            Self::Rejoining => Some(ReplicaTrouble::Rejoining),
            Self::Doubtful => Some(ReplicaTrouble::Doubtful),
            Self::CutOff => Some(ReplicaTrouble::HearsNoQuorum),
            Self::Restoring | Self::Voting => None,
        }
    }
}

impl ReplicaStatus {
    /// The worst of its troubles, in a world that tolerates `f` faults. `None` means that it votes, is
    /// level with its group, and has on its disk all the recent history that is to be had.
    pub fn trouble(&self, f: usize) -> Option<ReplicaTrouble<'_>> {
        Some(match (self.standing, &self.stall) {
            (Standing::CatchingUp, _) => ReplicaTrouble::CatchingUp,
            (Standing::Rejoining, _) => ReplicaTrouble::Rejoining,
            (Standing::Doubtful, _) => ReplicaTrouble::Doubtful,
            _ if !self.is_seated => ReplicaTrouble::Unseated,
            (_, Some(stall)) => ReplicaTrouble::Stalled(stall),
            _ if self.unheard.len() > f => ReplicaTrouble::CutOff(&self.unheard),
            _ if self.seconds_behind >= BEHIND_SECONDS => {
                ReplicaTrouble::Behind { seconds: self.seconds_behind }
            }
            _ if self.seconds_ahead >= BEHIND_SECONDS => {
                ReplicaTrouble::Ahead { seconds: self.seconds_ahead }
            }
            _ if self.seconds_syncing >= BEHIND_SECONDS => {
                ReplicaTrouble::Syncing { seconds: self.seconds_syncing }
            }
            (Standing::Restoring, _) => ReplicaTrouble::Restoring,
            _ => return None,
        })
    }
}

impl fmt::Display for ReplicaTrouble<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CatchingUp => write!(f, "catching_up"),
            Self::Rejoining => write!(f, "rejoining"),
            Self::Doubtful => write!(f, "doubtful"),
            Self::Unseated => write!(f, "not in its seat"),
            Self::Stalled(stall) => write!(f, "stalled for {} s: {stall}", stall.seconds),
            Self::CutOff(mates) => {
                let numbers = Vec::from_iter(mates.iter().map(ServerId::to_string));
                write!(f, "cut off from servers {}", numbers.join(", "))
            }
            Self::HearsNoQuorum => write!(f, "cut_off"),
            Self::Behind { seconds } => write!(f, "{seconds} s behind"),
            Self::Ahead { seconds } => {
                write!(f, "{seconds} s ahead: it has missed a change of the clock")
            }
            Self::Syncing { seconds } => write!(f, "{seconds} s into a sync of its disk"),
            Self::Restoring => write!(f, "restoring: fetching its history"),
        }
    }
}
