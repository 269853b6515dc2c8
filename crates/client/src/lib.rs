//! The verifying client. It trusts no server: it checks every certificate and the chain of
//! headers, and turns to another replica on silence, slowness or nonsense.
//!
//! - [`Session`] is the client itself: a state machine with no IO, clock or randomness.
//! - [`Client`] runs one on a thread. Its answers can be waited for, or awaited.
//! - [`Mirror`] keeps a region's entities up to date from its blocks.
//! - [`Time`] is the groups' time, which the client works by even if its own clock is wrong.
//!
//! ```no_run
//! use std::{sync::Arc, time::Duration};
//!
//! use baton_client::{Client, Error};
//! use baton_protocol::{Action, Order, RegionId, SecretKey, Velocity, World};
//!
//! fn send_someone_north(world: Arc<World>, key: &SecretKey) -> Result<(), Error> {
//!     let patience = Duration::from_secs(5);
//!     let client = Client::connect(world, key)?;
//!     let (mut mirror, blocks) = client.mirror(RegionId(0), patience)?;
//!     let ours = mirror.entities().find(|entity| entity.agency == client.agency());
//!     let Some(id) = ours.map(|entity| entity.id) else { return Ok(()) };
//!
//!     let north = Action::Steer(Velocity { x: 0, y: 1 });
//!     let (_, answer) = client.send(Order::Entity(id, north))?;
//!     let answer = answer.wait_for(patience)?;
//!     println!("{:?} at tick {}", answer.result, answer.tick);
//!
//!     while let Some(at) = mirror.get(id).map(|entity| mirror.position(entity)) {
//!         println!("tick {}: {at:?}", mirror.tick());
//!         mirror.apply(&*blocks.next(patience)?)?;
//!     }
//!     Ok(())
//! }
//! ```

mod adherence;
mod client;
mod clock;
mod commands;
mod connection;
mod counts;
mod drafts;
mod error;
mod feed;
mod fetch;
mod guards;
mod indexes;
mod introduction;
mod label_filter;
mod listing;
mod lists;
mod locate;
mod mirror;
mod options;
mod petitions;
mod present;
mod previews;
mod ranges;
mod reckoning;
mod report;
mod reporting;
mod runs;
mod scope;
mod servers;
mod session;
mod snapshot;
mod spelling;
mod status;
mod strain;
mod submit;
mod ticket;
mod tuning;
mod unread;
mod update;
mod verdicts;

pub use client::{
    Blocks, Client, Fate, Handoff, Patience, Reply, Stuck, fetch_admission, share_out,
};
pub use clock::{ClockError, Time};
pub use counts::RegionCounts;
pub use error::{Error, Failure};
pub use fetch::VerifiedCheckpoint;
pub use guards::{Caller, Heard};
pub use label_filter::LabelFilter;
pub use listing::{Found, Listed, Snapshot};
pub use lists::{Narrowed, RegionLists};
pub use mirror::{Frozen, Mirror};
pub use options::Options;
pub use present::Present;
pub use ranges::in_ranges;
pub use reckoning::Reckoning;
pub use report::{Conviction, Report, convicted};
pub use reporting::{KeyHolder, KeyRow, RowFailure, Statement, Tally, Terms};
pub use session::{KeyFinder, Session};
pub use spelling::{folded, is_same_text};
pub use status::{Alarms, GroupReport, GroupStall, Progress};
pub use ticket::{Ticket, Write};
pub use update::{Answer, Issued, News, Receipt, Unwritten, Update, VerifiedBlock};
pub use verdicts::{Behind, Crossing, Ownership, Verdicts};
