//! Reads the history through now and then, so that rot is found while mates still have sound copies.
//!
//! It is the reads themselves that have the backfill fetch what has rotted.

use std::time::Duration;

use baton_group::History;
use baton_protocol::{CHUNK_BYTES_MAX, ChunkRequest, Height, RegionId};

use super::history::HistoryReader;
use crate::tuning::{SCRUB_BYTES, SCRUB_EVERY};

#[derive(Default)]
pub(crate) struct Scrub {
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

impl Scrub {
    /// A start reads all the blocks, but only the checkpoints that it loads. So it scrubs those at once.
    pub fn at_start(history: HistoryReader) -> Self {
        Self { last_read: Duration::ZERO, left: checkpoints_of(history).collect() }
    }

    /// Reads a little more, if a scrub is due or under way. Call it after the store has aged.
    pub fn advance(&mut self, history: HistoryReader) {
        let (now, enough) =
            (history.retention.horizons.run_length(), history.reads() + SCRUB_BYTES);
        if now >= self.last_read + SCRUB_EVERY {
            self.left = all_of(history);
        }
        while history.reads() < enough
            && let Some(unread) = self.left.pop()
        {
            let rest = read_first(history, unread);
            self.left.extend(rest);
            self.last_read = now;
        }
    }
}

fn all_of(history: HistoryReader) -> Vec<Unread> {
    let blocks = history.blocks.chains().iter().filter_map(|(&region, chain)| {
        Some(Unread::Blocks { region, first: Height(0), last: chain.last()?.0 })
    });
    blocks.chain(checkpoints_of(history)).collect()
}

fn checkpoints_of(history: HistoryReader) -> impl Iterator<Item = Unread> {
    history.blocks.chains().keys().flat_map(move |&region| {
        let written = history.checkpoints.of(region).into_iter().flat_map(|it| it.written().keys());
        written.map(move |&height| Unread::Chunks(ChunkRequest { region, height, offset: 0 }))
    })
}

/// Reads one block or chunk, and returns what follows it.
fn read_first(history: HistoryReader, unread: Unread) -> Option<Unread> {
    match unread {
        Unread::Blocks { region, first, last } => {
            let blocks = history.blocks.chains().get(&region)?.extents();
            let (height, _) = blocks.first_from(first).filter(|(height, _)| *height <= last)?;
            history.block(region, *height);
            Some(Unread::Blocks { region, first: height.next(), last })
        }
        Unread::Chunks(request) => {
            let offset = request.offset + CHUNK_BYTES_MAX as u64;
            history.chunk(request).map(|_| Unread::Chunks(ChunkRequest { offset, ..request }))
        }
    }
}
