//! Counters that need no files.

use std::{
    io,
    sync::{Mutex, MutexGuard},
};

use crate::{Counter, LogEnd, Reading, Verdict};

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
}

impl Default for MemoryCounter {
    fn default() -> Self {
        Self { reading: Some(Reading::default()).into() }
    }
}

impl MemoryCounter {
    /// What a power cut does to a server with no second store.
    pub fn lose(&self) {
        *self.reading() = Some(Reading::default());
    }

    /// It will agree with whatever disk the server next starts on.
    pub fn roll_back(&self) {
        *self.reading() = None;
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
}
