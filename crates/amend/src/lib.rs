//! What operators do to change a world's members. `baton amend` and the lab both go through it.
//!
//! A [`Change`] is drafted as one or more amendments, each agency [reviews](review) and signs those, and a
//! [`Submitter`] has the council enact them.

mod addresses;
mod allowances;
mod change;
mod conditions;
mod petitions;
mod progress;
mod relocation;
mod review;
mod seating;
#[cfg(test)]
mod stories;
mod submitter;

pub use addresses::check_addresses;
pub use allowances::{check_allowances, fit_allowances};
use baton_client::Report;
use baton_protocol::ServerId;
pub use change::{Change, NewServer};
pub use conditions::Conditions;
pub use petitions::open_petitions;
pub use progress::{Awaited, Progress};
pub use relocation::{Relief, worth_relocating};
pub use review::{Reviewed, review, why_void};
pub use submitter::{REFUSED, Submitter};

/// What each server says of itself, if it answers.
pub type Reports = [(ServerId, Option<Report>)];
