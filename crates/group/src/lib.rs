//! One replica of one region, with no IO: messages and time go in, [`Effect`]s come out.
//!
//! Read `replica` first, then `chain`. `agreement` settles one height, on Malachite's Tendermint;
//! `supply` holds what waits to enter a block; `courier` carries the streams to the neighbours;
//! `watch` judges the leader; `admission` and `catch_up` bring a replica back; `stall` says when
//! and why it has stopped committing.

mod admission;
mod agreement;
mod catch_up;
mod chain;
mod courier;
mod effect;
mod forks;
mod member;
mod message;
mod peers;
mod replica;
mod stall;
mod supply;
mod timetable;
mod turn;
mod watch;

pub use admission::Fence;
pub use agreement::Pledges;
pub use effect::{Effect, History, Path, Recipients, Record};
pub use member::{Builder, Member};
pub use message::{
    BlockOutline, Decided, Envelope, Lacking, Message, MessageKind, Nudge, PackedDecided, Want,
};
pub use peers::{Peers, Pulse};
pub use replica::Replica;
pub use supply::{RELAYS_TAKEN, RelayLimit};
pub use turn::Context;
