//! Bridges between a world and a [DIS](dis) network or a [TAK](tak) server. `docs/bridges.md` says
//! what they do.
//!
//! - **In,** each protocol decodes a packet to what is [`Heard`]. `tracks` keeps the newest of each
//!   thing, and the `inlet` reports it by the exercise's clock. For TAK, the `order` of events is
//!   saved to a `memory` on disk, and what cannot be vouched for is tagged `unconfirmed`.
//! - **Out,** each reads the mirror of a [`Gateway`](baton_gateway::Gateway) that serves nobody else.

mod bridge;
pub mod dis;
mod heard;
mod inlet;
mod memory;
mod metrics;
mod order;
mod owed;
mod stalls;
mod stopwatch;
mod tagging;
pub mod tak;
mod tracks;
mod unconfirmed;

pub use bridge::{Bridge, StartError};
pub use heard::{Act, Dropped, EventStamp, Heard, Sighting, Stamp};
