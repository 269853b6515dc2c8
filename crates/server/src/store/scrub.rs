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
        if now >= self.scrub.last_read + SCRUB_EVERY {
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

    /// A start reads all the blocks, but only the checkpoints that it loads.
    pub(super) fn begin_scrub_of_checkpoints(&mut self) {
        self.scrub.left = self.checkpoints().collect();
    }

    fn all_history(&self) -> Vec<Unread> {
        let blocks = self.index.regions.iter().filter_map(|(&region, stored)| {
            Some(Unread::Blocks { region, first: Height(0), last: stored.blocks.last()?.0 })
        });
        blocks.chain(self.checkpoints()).collect()
    }

    fn checkpoints(&self) -> impl Iterator<Item = Unread> {
        self.index.regions.iter().flat_map(|(&region, stored)| {
            let whole = move |&height| Unread::Chunks(ChunkRequest { region, height, offset: 0 });
            stored.written.keys().map(whole)
        })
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
