//! Agreeing on the block at one height.

mod backing;
mod driver;
mod early;
mod logged_votes;
mod lone_lock;
mod malachite;
mod vote_set;
mod voter;

pub(crate) use driver::{Driver, Guidance, Poll};
pub(crate) use early::Early;
pub use logged_votes::LoggedVotes;
pub use lone_lock::LoneLock;
pub(crate) use vote_set::{VoteSet, is_proposal};
pub(crate) use voter::Voter;
