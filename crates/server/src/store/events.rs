//! Blocks' events, which are kept beside the log, in one file for each of its segments.
//!
//! They are two fifths of what a server writes, and no vote waits for them. In the log they would
//! lengthen every sync, and be written twice while its segments are new. Here they are gathered for
//! about a second, and a job appends them.
//!
//! So a crash loses the last of them. But they follow from the blocks' inputs, which are in the log,
//! and a start executes those again from each region's newest checkpoint. Two rules make that enough:
//! all events so far are written before any checkpoint is, and a region that a start could not replay
//! keeps its events in the log. `lost_events` makes them again, and deals with those that it cannot.

use std::{
    collections::{BTreeSet, VecDeque},
    io, mem,
};

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Store, files::read_if_there, jobs::Task, log::Place};
use crate::{
    disk::PAGE,
    tuning::{PIECE_BYTES, UNFLUSHED_BYTES_MAX},
};

/// How a commit holds its block's packed events.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Events {
    Whole(Bytes),
    Beside(Span),
    /// They were lost already when compaction copied the commit.
    Lost,
}

/// Where events are in the file beside their commit's segment. The CRC is kept with the commit, so
/// that nothing else which a crash has left there can pass for them.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Span {
    pub offset: u32,
    len: u32,
    crc: u32,
}

impl Span {
    fn of(offset: u64, events: &[u8]) -> Option<Self> {
        let (offset, len) = (offset.try_into().ok()?, events.len().try_into().ok()?);
        Some(Self { offset, len, crc: crc32fast::hash(events) })
    }

    pub fn fits(self, events: &[u8]) -> bool {
        Self::of(self.offset.into(), events) == Some(self)
    }

    pub fn is_in(self, file: &[u8]) -> bool {
        self.fits(file.get(self.offset as usize..self.end() as usize).unwrap_or_default())
    }

    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }
}

/// What one job appends. It begins on a page of its own, so a torn write harms no earlier piece.
#[derive(Clone, Default)]
pub(super) struct Piece<T = Bytes> {
    pub segment: u64,
    pub offset: u64,
    pub bytes: T,
}

impl<T: AsRef<[u8]>> Piece<T> {
    fn get(&self, segment: u64, span: Span) -> Option<&[u8]> {
        let start = u64::from(span.offset).checked_sub(self.offset)? as usize;
        self.bytes
            .as_ref()
            .get(start..)?
            .get(..span.len as usize)
            .filter(|_| segment == self.segment)
    }
}

pub(super) fn events_name(segment: u64) -> String {
    format!("events-{segment:08}")
}

pub(super) fn events_number(name: &str) -> Option<u64> {
    name.strip_prefix("events-")?.parse().ok().filter(|segment| events_name(*segment) == name)
}

#[derive(Default)]
pub(super) struct EventFiles {
    /// The segments that have a file, or will.
    segments: BTreeSet<u64>,
    gathering: Piece<Vec<u8>>,
    /// The pieces that jobs have yet to write, in order.
    unwritten: VecDeque<Piece>,
    /// The last written piece's buffer. A new one would be fresh pages, and a fault for each.
    spare: Vec<u8>,
    /// The end of the last page in which a start has found events that a checkpoint covers. All before
    /// it was synced before that checkpoint was written. Nothing is written there again, since a power
    /// cut could tear the page, and no replay would mend it.
    pub settled: Place,
}

impl Store {
    /// Takes up the files that an earlier incarnation left.
    pub(super) fn open_events(&mut self, files: impl Iterator<Item = u64>) {
        let named = self.index.segments.iter().filter(|(_, segment)| segment.events_end > 0);
        self.events.segments = named.map(|(number, _)| *number).collect();
        let strays = files.filter(|segment| !self.events.segments.contains(segment));
        self.tasks.extend(strays.map(|segment| Task::Remove(events_name(segment))));
        // An empty piece syncs its file, with all that the replay is about to write there again.
        for segment in self.events.segments.clone() {
            self.write_later(Piece { segment, ..Piece::default() });
        }
        let segment = self.log.end.segment;
        let end = self.index.segments.get(&segment).map_or(0, |it| it.events_end);
        let offset = end.next_multiple_of(PAGE as u64);
        self.events.gathering = Piece { segment, offset, bytes: Vec::new() };
    }

    /// Keeps a new block's events beside the log, if a start could make them again. Long ones stay
    /// in the log, as all do while the jobs lag, since it holds the server back if the disk is slow.
    pub(super) fn hold_events(&mut self, header: &Header, events: &Bytes) -> Events {
        let stored = &self.index.regions[&header.region];
        // A checkpoint's job is made before its own block is logged, and a start begins after that block.
        let checkpoint = stored.written.keys().next_back().max(stored.coming.keys().next_back());
        let is_replayed = stored.is_replayed && checkpoint < Some(&header.height);
        let EventFiles { segments, gathering, unwritten, .. } = &mut self.events;
        let waiting: usize = unwritten.iter().map(|piece| piece.bytes.len()).sum();
        let has_room = events.len() < PIECE_BYTES && waiting < UNFLUSHED_BYTES_MAX;
        let span = Span::of(gathering.offset + gathering.bytes.len() as u64, events);
        let Some(span) = span.filter(|_| is_replayed && has_room) else {
            return Events::Whole(events.clone());
        };
        segments.insert(gathering.segment);
        self.index.segments.entry(gathering.segment).or_default().events_end = span.end();
        gathering.bytes.extend_from_slice(events);
        if gathering.bytes.len() >= PIECE_BYTES - PAGE {
            self.write_events();
        }
        Events::Beside(span)
    }

    /// Has a job write all the events that have gathered. Call it too when the log begins a segment.
    pub(super) fn write_events(&mut self) {
        let Piece { segment, offset, bytes } = mem::take(&mut self.events.gathering);
        let end = (offset + bytes.len() as u64).next_multiple_of(PAGE as u64);
        let next = self.log.end.segment;
        self.events.gathering.segment = next;
        self.events.gathering.offset = if next == segment { end } else { 0 };
        if !bytes.is_empty() {
            self.events.gathering.bytes = mem::take(&mut self.events.spare);
            self.write_later(Piece { segment, offset, bytes: bytes.into() });
        }
    }

    fn write_later(&mut self, piece: Piece) {
        self.events.unwritten.push_back(piece.clone());
        self.tasks.push_back(Task::Events(piece));
    }

    pub(super) fn note_events_written(&mut self) {
        let written = self.events.unwritten.pop_front();
        if let Some(Ok(mut buffer)) = written.map(|piece| piece.bytes.try_into_mut()) {
            buffer.clear();
            self.events.spare = buffer.into();
        }
    }

    /// Call it after the task that does away with the segment itself.
    pub(super) fn remove_events(&mut self, segment: u64) {
        let had_file = self.events.segments.remove(&segment);
        self.tasks.extend(had_file.then(|| Task::Remove(events_name(segment))));
    }

    /// The events of a commit in this segment. Returns `None` if they are lost or have rotted.
    pub(super) fn read_events(&self, segment: u64, events: Events) -> io::Result<Option<Bytes>> {
        let span = match events {
            Events::Whole(events) => return Ok(Some(events)),
            Events::Beside(span) => span,
            Events::Lost => return Ok(None),
        };
        self.count_read(span.len as usize);
        let EventFiles { gathering, unwritten, .. } = &self.events;
        let in_piece = || unwritten.iter().find_map(|piece| piece.get(segment, span));
        if let Some(events) = gathering.get(segment, span).or_else(in_piece) {
            return Ok(Some(Bytes::copy_from_slice(events)));
        }
        let events = self.read_beside(segment, span.offset.into(), span.len as usize)?;
        Ok(span.fits(&events).then(|| events.into()))
    }

    /// A file that is missing reads as an empty one.
    pub(super) fn read_beside(&self, segment: u64, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        read_if_there(&*self.disk, &events_name(segment), offset, len)
    }
}
