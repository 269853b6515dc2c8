//! Real replicas with a made-up clock, log and network.
//!
//! A [`Story`] runs some seats of the group of [`HOME`] and plays all other servers itself, with
//! their keys. [`Story::solo`] runs one seat, to see what it makes of each message, and
//! [`Story::group`] runs all. Messages arrive at once unless the story holds or drops them.
//!
//! Whatever the story, it fails if a replica signs a vote that is not in its log, signs two
//! things in one slot, sends or locks on a false proof, or refuses a message from another running replica.

mod dice;
pub mod east;
mod forge;
mod server;
mod solo;
mod story;
pub mod wire;
mod world;

pub use baton_group::*;
pub use baton_protocol::*;
pub use dice::Dice;
pub use forge::*;
pub use server::Server;
pub use solo::Solo;
pub use story::{Letter, Story};
pub use world::*;
