//! Playing a Master Scenario Events List.
//!
//! Every member can read the world, so the list stays out of it. A row is sent as an ordinary
//! command, once its time has come. The command is synced to a [`Journal`] first. After a crash the
//! very same command is sent again, and the regions apply a command only once.

mod births;
mod cues;
mod earlier;
mod inheritance;
mod inquiry;
mod journal;
mod list;
mod player;
mod playhead;
mod syntax;
mod turn;

pub use inheritance::inherit;
pub use journal::{Fate, History, Journal};
pub use list::{EventList, Inject, Note, read_list};
pub use player::Player;
pub use syntax::Syntax;
