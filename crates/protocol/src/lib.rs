//! The types that servers, clients and the audit share: ids, the map, signed formats, certificates.
//!
//! Nothing here does IO, reads a clock or decides who owns an entity.

mod block;
mod border;
mod certificate;
mod charter;
mod checkpoint;
mod chunk;
mod codec;
mod command;
mod download;
mod edition;
mod entity;
mod event;
mod evidence;
mod format;
mod geometry;
mod hash;
mod ids;
mod keys;
mod link;
mod outline;
mod packed;
mod prefetch;
mod quotas;
mod schedule;
mod seal;
mod service;
mod stall;
#[cfg(feature = "testing")]
pub mod testing;
mod time;
mod verifier;
mod work;
mod world;

pub use block::*;
pub use border::*;
pub use certificate::*;
pub use charter::*;
pub use checkpoint::*;
pub use chunk::*;
pub use codec::*;
pub use command::*;
pub use download::*;
pub use edition::*;
pub use entity::*;
pub use event::*;
pub use evidence::*;
pub use format::*;
pub use geometry::*;
pub use hash::*;
pub use ids::*;
pub use keys::*;
pub use link::*;
pub use outline::*;
pub use packed::*;
pub use prefetch::*;
pub use quotas::*;
pub use schedule::*;
pub use seal::*;
pub use service::*;
pub use stall::*;
pub use time::*;
pub use verifier::*;
pub use work::*;
pub use world::*;
