//! When a server reads, answers and sends. `journal/traffic.md` explains it all in one page.
//!
//! Nothing here drops a message. What cannot be dealt with now waits, and a link on which more waits
//! than any honest member could cause is closed.

mod heavy;
mod reader;
mod requests;
mod sender;
mod shares;
mod unchecked;

pub(crate) use heavy::{HeavyLane, Mark};
pub(crate) use reader::{Reader, Waiting};
pub(crate) use requests::Requests;
pub(crate) use sender::Sender;
pub(crate) use shares::{Payer, Shares, Task};
pub(crate) use unchecked::Unchecked;
