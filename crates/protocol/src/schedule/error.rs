//! Why a schedule is refused, or cannot be made.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AgencyId, Speed, Tick};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum ScheduleError {
    #[error("it needs the signatures of {needed} agencies, and has {got}")]
    Unsigned { got: u16, needed: u16 },
    #[error("the signature of agency {0} is false, repeated, or for another world")]
    BadSignature(AgencyId),
    #[error("only an agency that holds a seat may sign a schedule")]
    NoSeat,
    #[error("it is stale: schedule {held} is already in force")]
    Stale { held: u64 },
    #[error("it does not follow schedule {held}, which is in force")]
    SkipsNumbers { held: u64 },
    #[error("it is too fast: it asks for {asked}, and this world allows {allowed}")]
    TooFast { asked: Speed, allowed: Speed },
    #[error("it would rewrite the past: it changes tick {tick}, whose time has come and gone")]
    RewritesPast { tick: Tick },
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
    #[error("it is for going on after an outage, and the world is not interrupted")]
    NotInterrupted,
    #[error("it claims to have been drafted at a time that has not yet come")]
    Postdated,
    #[error("at that speed the planned pause would not begin until after its planned end")]
    OverrunsPause,
}
