//! Counters that need no files.

use std::{
    io,
    sync::{Mutex, MutexGuard},
};

use bytes::Bytes;

use crate::{Counter, LogEnd, Reading, SyncLog, Verdict};

/// A counter that every snapshot of the disk includes, and that so agrees with any log.
pub struct RolledBackCounter;

impl Counter for RolledBackCounter {
    fn judge(&self, _: LogEnd) -> Verdict {
        Verdict::Whole
    }

    fn catch_up(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn advance(&self, _: u64) -> io::Result<()> {
        Ok(())
    }
}

/// A second store, until a test says otherwise.
pub struct MemoryCounter {
    /// `None` if it has been rolled back with the disk.
    reading: Mutex<Option<Reading>>,
    copy_bytes_max: usize,
    copy: Mutex<Bytes>,
}

impl Default for MemoryCounter {
    fn default() -> Self {
        Self::with_copies_up_to(0)
    }
}

impl MemoryCounter {
    pub fn with_copies_up_to(copy_bytes_max: usize) -> Self {
        Self { reading: Some(Reading::default()).into(), copy_bytes_max, copy: Mutex::default() }
    }

    /// What a power cut does to a server with no second store.
    pub fn lose(&self) {
        *self.reading() = Some(Reading::default());
        self.kept_copy().clear();
    }

    /// It will agree with whatever disk the server next starts on.
    pub fn roll_back(&self) {
        *self.reading() = None;
        self.kept_copy().clear();
    }

    fn kept_copy(&self) -> MutexGuard<'_, Bytes> {
        self.copy.lock().expect("nothing panics while holding the lock")
    }

    fn reading(&self) -> MutexGuard<'_, Option<Reading>> {
        self.reading.lock().expect("nothing panics while holding the lock")
    }
}

impl Counter for MemoryCounter {
    fn judge(&self, log: LogEnd) -> Verdict {
        self.reading().map_or(Verdict::Whole, |reading| reading.judge(log))
    }

    fn catch_up(&self, sequence: u64) -> io::Result<()> {
        *self.reading() = Some(Reading { sequence, is_last: true });
        Ok(())
    }

    fn advance(&self, sequence: u64) -> io::Result<()> {
        self.catch_up(sequence)
    }

    fn copy_bytes_max(&self) -> usize {
        self.copy_bytes_max
    }

    /// If the log's sync fails, the store has been the quicker in three flushes of four.
    fn advance_beside(&self, sequence: u64, copy: &Bytes, sync_log: SyncLog) -> io::Result<()> {
        let synced = sync_log();
        if synced.is_ok() || !sequence.is_multiple_of(4) {
            *self.kept_copy() = copy.clone();
            self.advance(sequence)?;
        }
        synced
    }

    fn copy(&self) -> Bytes {
        self.kept_copy().clone()
    }
}
