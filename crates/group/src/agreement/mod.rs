//! Agreeing on the block at one height.

mod ballot;
mod early;
mod malachite;
mod pledges;
mod voter;

pub(crate) use ballot::{Ballot, is_proposal};
pub(crate) use early::Early;
pub use pledges::Pledges;
pub(crate) use voter::Voter;
