//! A run: old blocks of one region under one certificate. Each header names its parent by hash, so the last
//! block's certificate proves them all.

use bytes::Bytes;

use crate::*;

/// A server reads a run in one go, so it is short enough not to hold up a vote.
pub const RUN_BLOCKS_MAX: usize = 64;
/// The most that a run's packed events take.
pub const RUN_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// In order, each with its encoded [`Changes`].
    pub ancestors: Vec<(Hashed<Header>, Bytes)>,
    pub last: CertifiedBlock,
}

impl Run {
    pub fn blocks(&self) -> impl Iterator<Item = (&Hashed<Header>, &Bytes)> {
        let ancestors = self.ancestors.iter().map(|(header, changes)| (header, changes));
        ancestors.chain([(self.last.header(), &self.last.changes)])
    }

    pub fn first(&self) -> &Hashed<Header> {
        self.ancestors.first().map_or(self.last.header(), |(header, _)| header)
    }

    /// Each tick of each block, with its events.
    pub fn ticks(&self) -> Result<Vec<(Tick, Vec<Event>)>, DecodeError> {
        let mut all = Vec::new();
        for (header, changes) in self.blocks() {
            all.extend(header.ticks_in(changes)?);
        }
        Ok(all)
    }
}

impl Verified<Run> {
    pub fn into_last(self) -> Verified<CertifiedBlock> {
        self.map(|run| run.last)
    }
}
