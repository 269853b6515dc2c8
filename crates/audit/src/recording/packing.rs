//! A chunk's entries as bytes: their Borsh, [compressed](super::columns). It has nothing in common with
//! the packing on links, which may change with any release.

use std::{io, ops::Range};

use baton_protocol::{Checkpoint, Event, decode, encode, encode_into, encoded_len};
use borsh::BorshDeserialize;

use super::columns::{compress, decompress};
use crate::Entry;

pub fn pack(entries: &[Entry]) -> io::Result<Vec<u8>> {
    let (mut bytes, mut rows) = (Vec::new(), Vec::new());
    for entry in entries {
        encode_into(entry, &mut bytes);
        // Each of these ends with the bytes that have its rows. Bytes that do not decode have none.
        let found = match entry {
            Entry::Block(block) => events_in(&block.changes, bytes.len()),
            Entry::Genesis { bytes: state, .. } | Entry::Checkpoint { bytes: state, .. } => {
                residents_in(state, bytes.len())
            }
            _ => None,
        };
        rows.extend(found.into_iter().flatten());
    }
    compress(&bytes, &rows)
}

pub fn unpack(packed: &[u8]) -> Option<Vec<Entry>> {
    let bytes = decompress(packed)?;
    let (mut rest, mut entries) = (bytes.as_slice(), Vec::new());
    while !rest.is_empty() {
        entries.push(Entry::deserialize(&mut rest).ok()?);
    }
    Some(entries)
}

/// Where each event is, if these changes end at `end`.
fn events_in(mut changes: &[u8], end: usize) -> Option<Vec<Range<usize>>> {
    let mut rows = Vec::new();
    for _ in 0..u32::deserialize(&mut changes).ok()? {
        for _ in 0..u32::deserialize(&mut changes).ok()? {
            let start = end - changes.len();
            Event::deserialize(&mut changes).ok()?;
            rows.push(start..end - changes.len());
        }
    }
    Some(rows)
}

/// Where each resident is, if this checkpoint ends at `end`.
fn residents_in(state: &[u8], end: usize) -> Option<Vec<Range<usize>>> {
    let residents = decode::<Checkpoint>(state).ok()?.residents;
    let list = encode(&residents);
    let after = state.windows(list.len()).rev().position(|bytes| bytes == list)?;
    let mut start = end - after - list.len() + size_of::<u32>();
    let row = |resident| {
        let row = start..start + encoded_len(resident);
        start = row.end;
        row
    };
    Some(residents.iter().map(row).collect())
}
