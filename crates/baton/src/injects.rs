//! Playing a Master Scenario Events List.
//!
//! Every member can read the world, so the list stays out of it. A row is sent as an ordinary
//! command, once its time has come. Each copy of it is synced to a [`Journal`] before it leaves, and
//! only one is outstanding. So after a crash the blocks of that copy's region say what came of the row.

mod cues;
mod earlier;
mod edits;
mod ending;
mod inheritance;
mod inquiry;
mod journal;
mod list;
mod names;
mod number;
mod player;
mod playhead;
mod reader;
mod report;
mod syntax;
mod turn;
mod under_way;
mod uploader;
mod waiting;

pub use cues::Cues;
pub use edits::check_edits;
pub use inheritance::inherit;
pub use journal::{Fate, History, Journal};
pub use list::{EventList, Inject, Note, read_list};
pub use number::normal as normal_number;
pub use player::Player;
pub use report::{Report, RowView};
pub use syntax::Syntax;
