//! A block's [`Changes`](baton_protocol::Changes), encoded as they happen.

use std::collections::BTreeMap;

use baton_protocol::{AgencyId, Event, encode_into};
use bytes::Bytes;

use crate::scratch::recycle;

#[derive(Default)]
pub(crate) struct Events {
    bytes: Vec<u8>,
    /// Where this tick's count of events goes, and that count so far.
    count_at: usize,
    count: u32,
    /// The bytes that each agency's commands to entities have caused.
    pub(super) commanded: BTreeMap<AgencyId, usize>,
}

impl Events {
    pub fn begin_block(&mut self, ticks: usize) {
        recycle(&mut self.bytes);
        self.commanded.clear();
        encode_into(&(ticks as u32), &mut self.bytes);
    }

    pub(super) fn begin_tick(&mut self) {
        (self.count_at, self.count) = (self.bytes.len(), 0);
        encode_into(&self.count, &mut self.bytes);
    }

    pub(super) fn push(&mut self, event: &Event) {
        self.count += 1;
        encode_into(event, &mut self.bytes);
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn end_tick(&mut self) {
        self.bytes[self.count_at..][..size_of::<u32>()].copy_from_slice(&self.count.to_le_bytes());
    }

    /// The block's encoded changes, copied so as to have no spare capacity, since servers keep
    /// blocks for minutes.
    pub fn end_block(&mut self) -> Bytes {
        Bytes::copy_from_slice(&self.bytes)
    }
}
