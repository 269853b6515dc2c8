//! The second half of a flush, which a slow disk does on another thread.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;

use super::segment_files::segment_name;
use crate::{Counter, Disk};

/// The sync of one flush. Whoever comes first does it, and the other waits for that.
pub(crate) struct LogSync {
    segment: u64,
    sequence: u64,
    counter: Option<Arc<dyn Counter>>,
    /// The flush, if the counter keeps a copy of it.
    copy: Option<Bytes>,
    result: OnceLock<io::Result<()>>,
}

impl LogSync {
    pub fn new(
        segment: u64,
        sequence: u64,
        counter: Option<Arc<dyn Counter>>,
        copy: Option<Bytes>,
    ) -> Self {
        Self { segment, sequence, counter, copy, result: OnceLock::new() }
    }

    pub fn is_done(&self) -> bool {
        self.result.get().is_some()
    }

    pub fn run(&self, disk: &dyn Disk) -> &io::Result<()> {
        self.result.get_or_init(|| {
            let sync_log = || disk.sync(&segment_name(self.segment));
            if let (Some(counter), Some(copy)) = (&self.counter, &self.copy) {
                return counter.advance_beside(self.sequence, copy, &sync_log);
            }
            sync_log()?;
            // Only now, or a power cut could leave the counter ahead of a log that is whole.
            self.counter.iter().try_for_each(|counter| counter.advance(self.sequence))
        })
    }
}
