//! Blocks' events, which are kept beside the log, in one file for each of its segments.
//!
//! They are two fifths of what a server writes, and no vote waits for them. In the log they would
//! lengthen every sync, and be written twice while its segments are new. Here they are gathered for
//! about a second, and a job appends them.
//!
//! So a crash loses the last of them. But they follow from the blocks' inputs, which are in the log,
//! and a start executes those again from each region's newest checkpoint. Two rules make that enough:
//! all events so far are written before any checkpoint is, and a region that a start could not replay
//! keeps its events in the log. The backfill fetches those that cannot be made again.

use std::{
    collections::{BTreeSet, VecDeque},
    io, mem,
    sync::Arc,
};

use bytes::Bytes;

use crate::{
    Disk,
    disk::PAGE,
    store::{
        files::{events_name, read_if_there},
        jobs::{Jobs, Task},
        log::{
            Log,
            entry::{Events, Span},
            segment_files::Place,
        },
        read_meter::ReadMeter,
    },
    tuning::{PIECE_BYTES, UNFLUSHED_BYTES_MAX},
};

/// What one job appends. It begins on a page of its own, so a torn write harms no earlier piece.
#[derive(Clone, Default)]
struct Piece<T = Bytes> {
    segment: u64,
    offset: u64,
    bytes: T,
}

impl<T: AsRef<[u8]>> Piece<T> {
    fn get(&self, segment: u64, span: Span) -> Option<&[u8]> {
        let start = u64::from(span.offset).checked_sub(self.offset)? as usize;
        self.bytes.as_ref().get(start..)?.get(..span.len()).filter(|_| segment == self.segment)
    }
}

pub(crate) fn events_number(name: &str) -> Option<u64> {
    name.strip_prefix("events-")?.parse().ok().filter(|segment| events_name(*segment) == name)
}

pub(crate) struct EventFiles {
    disk: Arc<dyn Disk>,
    jobs: Jobs,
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
    settled: Place,
}

impl EventFiles {
    pub fn new(disk: Arc<dyn Disk>, jobs: Jobs) -> Self {
        let (segments, gathering, unwritten, spare, settled) = Default::default();
        Self { disk, jobs, segments, gathering, unwritten, spare, settled }
    }

    /// Takes up the files that an earlier incarnation left. The log has been read from segment `from` on,
    /// and checkpoints cover all events before that.
    pub(super) fn open(
        &mut self,
        (log, from): (&Log, u64),
        files: impl Iterator<Item = u64>,
        settled: Place,
    ) {
        let settled = settled.max(Place { segment: from, offset: 0 });
        let is_unread = |segment: &u64| *segment < from && log.segments.get(*segment).is_some();
        let (unread, files): (Vec<_>, Vec<_>) = files.partition(is_unread);
        let named = log.segments.range(..).filter(|(_, segment)| segment.events_end > 0);
        (self.segments, self.settled) = (named.map(|(number, _)| number).collect(), settled);
        let strays = files.into_iter().filter(|segment| !self.segments.contains(segment));
        strays.for_each(|segment| self.jobs.remove_file(events_name(segment)));
        // An empty piece syncs its file, with all that the replay is about to write there again.
        for segment in self.segments.clone() {
            self.write_later(Piece { segment, ..Piece::default() });
        }
        self.segments.extend(unread);
        let segment = log.end().segment;
        let end = log.segments.get(segment).map_or(0, |it| it.events_end);
        let offset = end.next_multiple_of(PAGE as u64);
        self.gathering = Piece { segment, offset, bytes: Vec::new() };
    }

    /// Keeps a new block's events beside the log, if a start could make them again. Long ones stay
    /// in the log, as all do while the jobs lag, since it holds the server back if the disk is slow.
    pub(super) fn hold(&mut self, log: &mut Log, events: &Bytes, is_replayed: bool) -> Events {
        let Self { segments, gathering, unwritten, .. } = self;
        let waiting: usize = unwritten.iter().map(|piece| piece.bytes.len()).sum();
        let has_room = events.len() < PIECE_BYTES && waiting < UNFLUSHED_BYTES_MAX;
        let span = Span::of(gathering.offset + gathering.bytes.len() as u64, events);
        let Some(span) = span.filter(|_| is_replayed && has_room) else {
            return Events::Whole(events.clone());
        };
        segments.insert(gathering.segment);
        log.segments.note_events(gathering.segment, span.end());
        gathering.bytes.extend_from_slice(events);
        if gathering.bytes.len() >= PIECE_BYTES - PAGE {
            self.write(log);
        }
        Events::Beside(span)
    }

    /// Has a job write all the events that have gathered. Call it too when the log begins a segment.
    pub fn write(&mut self, log: &Log) {
        let Piece { segment, offset, bytes } = mem::take(&mut self.gathering);
        let end = (offset + bytes.len() as u64).next_multiple_of(PAGE as u64);
        let next = log.end().segment;
        self.gathering.segment = next;
        self.gathering.offset = if next == segment { end } else { 0 };
        if !bytes.is_empty() {
            self.gathering.bytes = mem::take(&mut self.spare);
            self.write_later(Piece { segment, offset, bytes: bytes.into() });
        }
    }

    fn write_later(&mut self, piece: Piece) {
        self.unwritten.push_back(piece.clone());
        let Piece { segment, offset, bytes } = piece;
        self.jobs.push(Task::Events { name: events_name(segment), offset, bytes });
    }

    pub fn note_written(&mut self) {
        let written = self.unwritten.pop_front();
        if let Some(Ok(mut buffer)) = written.map(|piece| piece.bytes.try_into_mut()) {
            buffer.clear();
            self.spare = buffer.into();
        }
    }

    /// Call it after the task that does away with the segment itself.
    pub fn remove(&mut self, segment: u64) {
        if self.segments.remove(&segment) {
            self.jobs.remove_file(events_name(segment));
        }
    }

    /// The events of a commit in this segment. Returns `None` if they are lost or have rotted.
    pub(super) fn read(
        &self,
        segment: u64,
        events: Events,
        meter: &ReadMeter,
    ) -> io::Result<Option<Bytes>> {
        let span = match events {
            Events::Whole(events) => return Ok(Some(events)),
            Events::Beside(span) => span,
            Events::Lost => return Ok(None),
        };
        meter.count(span.len());
        let Self { gathering, unwritten, .. } = self;
        let in_piece = || unwritten.iter().find_map(|piece| piece.get(segment, span));
        if let Some(events) = gathering.get(segment, span).or_else(in_piece) {
            return Ok(Some(Bytes::copy_from_slice(events)));
        }
        let events = self.read_beside(segment, span.offset.into(), span.len())?;
        Ok(span.fits(&events).then(|| events.into()))
    }

    /// A file that is missing reads as an empty one.
    pub(super) fn read_beside(&self, segment: u64, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        read_if_there(&*self.disk, &events_name(segment), offset, len)
    }

    /// Writes events in their old place again, and returns whether it did. It does not if they are
    /// settled, or another version has packed them differently: their neighbours must come to no harm.
    pub(super) fn write_again(&self, segment: u64, span: Span, events: &[u8]) -> io::Result<bool> {
        let place = Place { segment, offset: span.offset.into() };
        let may_write = span.fits(events) && place >= self.settled;
        if may_write {
            self.disk.write_at(&events_name(segment), place.offset, events)?;
        }
        Ok(may_write)
    }
}
