//! Reads the history through now and then, so that rot is found while mates still have sound copies.
//!
//! It is the reads themselves that have the backfill fetch what has rotted.

use std::time::Duration;

use baton_group::History;
use baton_protocol::{CHUNK_BYTES_MAX, ChunkRequest, Height, RegionId};

use super::Store;
use crate::tuning::{SCRUB_BYTES, SCRUB_EVERY};

#[derive(Default)]
pub(super) struct Scrub {
    /// How far into this run the last read was.
    last_read: Duration,
    left: Vec<Unread>,
}

enum Unread {
    Blocks {
        region: RegionId,
        first: Height,
        last: Height,
    },
    /// A checkpoint, from this chunk on.
    Chunks(ChunkRequest),
}

impl Store {
    /// Reads a little more, if a scrub is due or under way. Call it after [`Store::age`].
    pub fn scrub(&mut self) {
        let (now, enough) = (self.index.horizons.run_length(), self.reads() + SCRUB_BYTES);
        if self.scrub.left.is_empty() && now >= self.scrub.last_read + SCRUB_EVERY {
            self.scrub.left = self.all_history();
        }
        while self.reads() < enough
            && let Some(unread) = self.scrub.left.pop()
        {
            let rest = self.read_first(unread);
            self.scrub.left.extend(rest);
            self.scrub.last_read = now;
        }
    }

    fn all_history(&self) -> Vec<Unread> {
        let mut all = Vec::new();
        for (&region, stored) in &self.index.regions {
            let blocks = |last| Unread::Blocks { region, first: Height(0), last };
            let chunks = |height| Unread::Chunks(ChunkRequest { region, height, offset: 0 });
            all.extend(stored.blocks.last().map(|(last, _)| blocks(*last)));
            all.extend(stored.written.keys().copied().map(chunks));
        }
        all
    }

    /// Reads one block or chunk, and returns what follows it.
    fn read_first(&self, unread: Unread) -> Option<Unread> {
        match unread {
            Unread::Blocks { region, first, last } => {
                let blocks = &self.index.regions.get(&region)?.blocks;
                let (height, _) = blocks.first_from(first).filter(|(height, _)| *height <= last)?;
                self.block(region, *height);
                Some(Unread::Blocks { region, first: height.next(), last })
            }
            Unread::Chunks(request) => {
                let offset = request.offset + CHUNK_BYTES_MAX as u64;
                self.chunk(request).map(|_| Unread::Chunks(ChunkRequest { offset, ..request }))
            }
        }
    }
}
