//! Bridges between a world and a [DIS](dis) network or a [TAK](tak) server. `docs/bridges.md` says
//! what they do.
//!
//! - **In,** each protocol decodes a packet to what is [`Heard`]. `tracks` keeps the newest of each
//!   thing, and the `inlet` reports it by the exercise's clock.
//! - **Out,** each reads the mirror of a [`Gateway`](baton_gateway::Gateway) that serves nobody else.

mod bridge;
mod deletions;
pub mod dis;
mod heard;
mod inlet;
mod metrics;
mod order;
mod stalls;
mod stopwatch;
pub mod tak;
mod tracks;

pub use bridge::{Bridge, StartError};
pub use heard::{Act, Dropped, EventStamp, Heard, Sighting, Stamp};
