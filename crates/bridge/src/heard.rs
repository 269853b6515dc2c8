//! What a packet says, whichever protocol it came by.

use std::time::Duration;

use baton_protocol::{Kind, Label};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq)]
pub struct Heard {
    /// What its sender calls the thing.
    pub id: String,
    pub stamp: Stamp,
    /// `None` if the thing is gone.
    pub sighting: Option<Sighting>,
}

/// When a packet was sent, by its sender's clock. It only puts one thing's packets in order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stamp {
    Utc(EventStamp),
    /// Microseconds. The hour may have begun at any time, such as when the sender started.
    PastTheHour(i64),
}

/// Only `sent_us` is by the sender's clock. The other times are by the servers'.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EventStamp {
    pub sent_us: i64,
    pub came_us: i64,
    /// When its link was made.
    pub linked_us: i64,
    /// An event that is repeated has the same.
    pub digest: u64,
    pub act: Act,
}

/// What a TAK event does, which tells who may have sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Act {
    /// A machine tells where a thing is, as it will again.
    Report,
    /// Someone places or moves a marker, from any phone.
    Mark,
    /// Someone deletes a thing or cancels its track, from any phone.
    Removal,
    /// A report or a mark that went stale on its way.
    Lapsed,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Sighting {
    /// Longitude and latitude.
    pub at: [f64; 2],
    /// Where its velocity takes it in a second of wall time.
    pub a_second_on: [f64; 2],
    pub altitude_m: Option<f64>,
    pub heading_deg: Option<f64>,
    pub kind: Kind,
    pub label: Label,
    /// The thing is gone if no more is heard of it for this long.
    pub lifetime: Duration,
    /// For how long the thing had gone on from `at` when this was heard.
    pub age: Duration,
}

/// Why a packet changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Dropped {
    Malformed,
    /// It is sound, and is not the position of anything that a world has a kind for.
    Irrelevant,
    OtherExercise,
    /// It is from none of the addresses that the bridge takes in.
    OtherSender,
    /// A bridge or a gateway sent it.
    Echo,
    /// It is stale, has been heard before, or a newer one has overtaken it.
    Late,
    OutsideTheWorld,
    /// The bridge follows as many things as it may.
    TooMany,
}
