//! One replica of one region, with no IO: messages and time go in, [`Effect`]s come out.
//!
//! Read `replica` first. It holds the other parts, each of which has one job:
//!
//! - `consensus` decides which block comes next, on the Tendermint in `agreement`.
//! - `chain` executes and commits blocks.
//! - `supply` holds the inputs that wait for a block.
//! - `courier` carries the region's streams to its neighbours.
//! - `watch` judges the leader, and `stall` and `forks` raise the alarm.
//! - `admission` and `catch_up` bring a replica back after it was away.
//!
//! `turn` is what they are all given for one call, and `tuning` has all their constants.

mod admission;
mod agreement;
mod catch_up;
mod chain;
mod consensus;
mod courier;
mod effect;
mod forks;
mod member;
mod message;
mod peers;
mod relays;
mod replica;
mod stall;
mod supply;
mod tuning;
mod turn;
mod watch;

pub use agreement::Pledges;
pub use effect::{Effect, Fence, History, Path, Record};
pub use member::{Builder, Member, Recipients};
pub use message::{
    BlockOutline, Decided, Envelope, Lacking, Message, MessageKind, Nudge, PackedDecided, Want,
};
pub use peers::{Peers, Pulse};
pub use relays::RelayLimit;
pub use replica::Replica;
pub use tuning::{HEARTBEAT_EVERY, RELAYS_TAKEN};
pub use turn::Context;
