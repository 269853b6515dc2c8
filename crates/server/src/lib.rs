//! A server: all its replicas in one state machine, [`Node`], inside a thin shell, [`serve`].
//!
//! The node meets the world only through values, an [`Outlet`](baton_protocol::Outlet) and a
//! [`Disk`], so the seeded simulator runs the very same code.

mod backfill;
mod clock;
mod counter;
mod disk;
mod error;
mod node;
mod peer_frame;
mod shell;
mod store;
mod subscribers;
#[cfg(feature = "testing")]
pub mod testing;
mod traffic;
mod tuning;

pub use counter::{
    Counter, CounterFolders, FileCounter, LogEnd, Reading, SyncLog, Verdict, note_second_store,
};
pub use disk::{Disk, Folder};
pub use error::ServerError;
pub use node::{Config, Node};
pub use peer_frame::PeerFrame;
pub use shell::{Machine, serve};
pub use store::{
    Job, StoppedStore, Trust, init, init_late, is_log_file, trust_disk, trust_moved_disk,
};
pub use tuning::{HISTORY_BUDGET, SEGMENT_BYTES, SLOW_SYNC};
