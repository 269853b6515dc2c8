//! The number of the log's last flush, kept off the disk's volume.
//!
//! A disk that was put back from a snapshot looks whole, but its log ends before the counter. Nothing
//! is signed until the counter has the number of the flush that holds it.
//!
//! So the counter takes a number only once the log has that flush, or a power cut could leave it ahead
//! of a whole disk. A second store need not wait, since it keeps a copy of the flush, from which a start
//! completes the log.

mod cell;
mod files;
mod signpost;
#[cfg(test)]
mod tests;

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use files::{CounterFolders, FileCounter};
pub use signpost::note_second_store;
pub(crate) use signpost::second_stores_copy;

pub type SyncLog<'a> = &'a dyn Fn() -> io::Result<()>;

pub trait Counter: Send + Sync {
    /// What the counter, as the last run left it, says of a log that ends so.
    fn judge(&self, log: LogEnd) -> Verdict;

    /// Takes the last flush of a log that a start has found whole.
    fn catch_up(&self, sequence: u64) -> io::Result<()>;

    /// Takes a new flush, which is durable.
    fn advance(&self, sequence: u64) -> io::Result<()>;

    /// The longest flush of which it keeps a copy.
    fn copy_bytes_max(&self) -> usize {
        0
    }

    /// Takes a new flush and a copy of it, while `sync_log` makes the flush durable in the log.
    fn advance_beside(&self, sequence: u64, _copy: &Bytes, sync_log: SyncLog) -> io::Result<()> {
        sync_log()?;
        self.advance(sequence)
    }

    /// The last run's newest copy. It is empty if there is none.
    fn copy(&self) -> Bytes {
        Bytes::new()
    }

    /// Whether [`Counter::advance`] waits for a device.
    fn is_slow(&self) -> bool {
        false
    }
}

/// The sequence numbers of a log's last two flushes, and those that it has left out.
#[derive(Clone, Copy, Debug)]
pub struct LogEnd<'a> {
    pub previous: u64,
    pub last: u64,
    pub skipped: &'a [Range<u64>],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The log has every flush for which anything was signed.
    Whole,
    /// The counter was lost, as in a power cut.
    Unknown,
    /// The log lacks the flush of this number.
    Old(u64),
}

/// What a counter holds. Of two readings, the greater is the newer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Reading {
    pub sequence: u64,
    /// Whether nothing was signed for any later flush. Otherwise it only says that there was this one.
    pub is_last: bool,
}

impl Reading {
    pub fn judge(self, log: LogEnd) -> Verdict {
        match self.sequence {
            sequence if sequence > log.last => Verdict::Old(sequence),
            // An operator's flush is numbered by the clock, which takes even an old disk past the counter.
            sequence if log.skipped.iter().any(|it| it.contains(&sequence)) => {
                Verdict::Old(sequence)
            }
            // A server may die between a flush and its counting. A counter that is further behind has
            // missed a run, which may have gone on beyond this log.
            sequence if self.is_last && sequence >= log.previous => Verdict::Whole,
            _ => Verdict::Unknown,
        }
    }
}
