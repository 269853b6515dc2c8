//! Why a change of the clock is refused, or cannot be made.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AgencyId, Speed};

/// Recordings hold these, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum ScheduleError {
    #[error("it needs the signatures of {needed} agencies, and has {got}")]
    Unsigned { got: u16, needed: u16 },
    #[error("the signature of agency {0} is false, repeated, or for another world")]
    BadSignature(AgencyId),
    #[error("only an agency with a server in some group may sign a change of the clock")]
    NoSeat,
    #[error("it is stale: another change has been decided since it was drafted")]
    Stale,
    #[error("it follows a change that the control plane has not decided")]
    Premature,
    #[error("it is too fast: it asks for {asked}, and this world allows {allowed}")]
    TooFast { asked: Speed, allowed: Speed },
    #[error("it would rewrite the past: its time has come and gone")]
    RewritesPast,
    #[error("its spans are out of order, out of range, or not this world's")]
    Malformed,
    #[error("the world is not started")]
    NotStarted,
    #[error("the world has started already")]
    Started,
    #[error("the world is paused, or will be by then")]
    Paused,
    #[error("the world is running, or will be by then")]
    Running,
    #[error("it is too far ahead: the world's ticks run out before then")]
    TooFar,
    #[error("at that speed the planned pause would not begin until after its planned end")]
    OverrunsPause,
    #[error("it is for going on after an outage, and the world is not interrupted")]
    NotInterrupted,
    #[error("too many changes are planned already")]
    TooManyPlans,
    #[error("the world is held for its recorders: see `baton recorders`")]
    Held,
}
