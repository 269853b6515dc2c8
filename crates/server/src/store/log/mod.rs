//! The write-ahead log, which every part of the store appends to.
//!
//! A flush has two halves: writing the log, which is quick, and syncing it, which a slow disk does on
//! another thread. Only one flush is under way at a time, so only the last can be torn.

pub(super) mod certificates;
pub(super) mod entry;
pub(super) mod segment_files;
pub(super) mod segments;
pub(super) mod sync;
mod tail;

use std::{cell::RefCell, collections::BTreeSet, io, sync::Arc};

use baton_protocol::*;
use certificates::{Certificates, Held, RecentlyRead};
use entry::Entry;
use segment_files::{Extent, Flush, Place, SegmentFiles, SegmentReader, segment_name};
use segments::{Segment, Segments};
use sync::LogSync;

use super::{
    jobs::{Job, Jobs, Task},
    read_meter::ReadMeter,
};
use crate::{Counter, Disk, ServerError};

/// Rebuilding a flush's Merkle paths takes this many nanoseconds for each packed byte.
const CERTIFICATES_FACTOR: usize = 8;

/// A flush that is written, and not known to be synced.
struct Flushing {
    sync: Arc<LogSync>,
    /// Whether a job has been given out for the sync.
    is_taken: bool,
    /// The sequence number of the flush before.
    previous: u64,
    /// How many of the waiting tasks are older than this flush. The others wait until it is synced,
    /// since they may remove what it replaces.
    older_tasks: usize,
}

enum NextSegment {
    Unprepared,
    Preparing,
    Ready(u64),
}

pub(crate) struct Log {
    world: Arc<World>,
    disk: Arc<dyn Disk>,
    jobs: Jobs,
    /// Only a running server has one. An operator's commands sign nothing.
    counter: Option<Arc<dyn Counter>>,
    files: SegmentFiles,
    pub segments: Segments,
    /// Those of the entries that wait for the next flush.
    certificates: Certificates,
    recently_read: RefCell<RecentlyRead>,
    flushing: Option<Flushing>,
    segment_bytes: u64,
    next_segment: NextSegment,
    /// A trimmed segment, whose file will be reused as the next segment.
    recyclable: Option<u64>,
}

impl Log {
    pub fn reader_of(world: &World, key: &SecretKey, disk: Arc<dyn Disk>) -> SegmentReader {
        let secret =
            blake3::derive_key("baton log checks, version 1", &encode(&(key.seed(), world.id())));
        SegmentReader::new(disk, secret)
    }

    /// Gives `visit` every sound flush in order, from segment `from` on. Also returns the flushes that come
    /// after damage.
    pub fn open(
        world: Arc<World>,
        (reader, from): (SegmentReader, u64),
        (disk, jobs): (Arc<dyn Disk>, Jobs),
        (numbers, segment_bytes): (&BTreeSet<u64>, u64),
        copy: &[u8],
        mut visit: impl FnMut(&mut Segments, Flush) -> Result<(), ServerError>,
    ) -> Result<(Self, Vec<Place>), ServerError> {
        let (mut segments, read) = (Segments::default(), numbers.range(from..).copied().collect());
        let (files, damage) =
            SegmentFiles::open(reader, (&read, copy), |flush| visit(&mut segments, flush))?;
        numbers.range(..=files.end.segment).for_each(|segment| _ = segments.entry(*segment));
        // The segments past the log's end were prepared and never used, or are wholly damaged.
        numbers.range(files.end.segment + 1..).for_each(|it| jobs.remove_file(segment_name(*it)));
        let log = Self {
            world,
            disk,
            jobs,
            counter: None,
            files,
            segments,
            certificates: Certificates::default(),
            recently_read: RefCell::default(),
            flushing: None,
            segment_bytes,
            next_segment: NextSegment::Unprepared,
            recyclable: None,
        };
        Ok((log, damage))
    }

    pub fn reader(&self) -> SegmentReader {
        self.files.reader.clone()
    }

    /// Counts every flush from now on.
    pub fn count_with(&mut self, counter: Arc<dyn Counter>) {
        self.counter = Some(counter);
    }

    /// Where the next flush goes.
    pub fn end(&self) -> Place {
        self.files.end
    }

    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.files.pending_bytes()
    }

    /// The sequence number of the last flush that was written. What is appended now is durable once
    /// [`Log::sequence`] has passed it.
    pub fn written(&self) -> u64 {
        self.files.sequence
    }

    /// The sequence number of the last flush that is durable.
    pub fn sequence(&self) -> u64 {
        self.flushing.as_ref().map_or(self.files.sequence, |flushing| flushing.previous)
    }

    pub fn is_slow(&self) -> bool {
        self.disk.is_slow() || self.counter.as_ref().is_some_and(|counter| counter.is_slow())
    }

    pub fn has_second_store(&self) -> bool {
        self.counter.as_ref().is_some_and(|counter| counter.copy_bytes_max() > 0)
    }

    /// Whether a job is still at work on the sync, so that ending the flush would wait for it.
    pub fn is_syncing(&self) -> bool {
        self.flushing.as_ref().is_some_and(|it| it.is_taken && !it.sync.is_done())
    }

    pub fn append(&mut self, entry: &Entry) -> Extent {
        self.files.append(entry)
    }

    /// Keeps a certificate for the entry that is appended next.
    pub fn hold(&mut self, vote: Vote, certificate: &Certificate) -> Held {
        self.certificates.hold(vote, certificate)
    }

    /// What was just appended is a copy of something in this segment.
    pub fn note_copy(&mut self, from: u64) {
        self.segments.entry(from).copied_at = Some(self.files.sequence);
    }

    /// Reads one entry, from the disk or from the pending flush. Returns `None` if it is corrupt.
    pub fn read(&self, place: Place, len: u32) -> io::Result<Option<Entry>> {
        self.files.read(place, len)
    }

    pub fn read_certificate(
        &self,
        extent: Extent,
        held: Held,
        meter: &ReadMeter,
    ) -> io::Result<Option<Certificate>> {
        if self.files.is_pending(extent.place) {
            return Ok(self.certificates.get(held));
        }
        let mut recent = self.recently_read.borrow_mut();
        if let Some(certificates) = recent.of(extent.flush()) {
            return Ok(certificates.get(held));
        }
        let trailer = self.files.read_trailer(extent)?;
        let all = trailer.as_ref().and_then(|it| Certificates::unpack(&self.world, it));
        let factor = if all.as_ref().is_some_and(Certificates::are_all_siblings) {
            1
        } else {
            CERTIFICATES_FACTOR
        };
        meter.count(factor * trailer.map_or(0, |it| it.len()));
        let Some(all) = all else { return Ok(None) };
        let certificate = all.get(held);
        recent.keep(extent.flush(), all);
        Ok(certificate)
    }

    pub fn drop_read_cache(&mut self) {
        self.recently_read.take();
    }

    /// Writes all that was appended, and returns the sequence number of the flush before. The next job
    /// is its sync. A blank disk has no votes to lose, and its operator may yet make it anew, so its
    /// flushes are not counted.
    pub fn begin_flush(&mut self, sequence: u64, is_blank: bool) -> io::Result<u64> {
        assert!(self.flushing.is_none(), "a flush is written only after the last is synced");
        let (previous, segment) = (self.files.sequence, self.end().segment);
        let counter = self.counter.clone().filter(|_| !is_blank);
        let copy_max = counter.as_ref().map_or(0, |counter| counter.copy_bytes_max());
        let trailer = self.certificates.take_packed(&self.world);
        let copy = self.files.write(sequence, &trailer, copy_max)?;
        let sync = Arc::new(LogSync::new(segment, sequence, counter, copy));
        self.flushing =
            Some(Flushing { sync, is_taken: false, previous, older_tasks: self.jobs.waiting() });
        self.segments.entry(segment);
        Ok(previous)
    }

    /// Returns once the flush that was begun is durable. It syncs here if no job has begun to.
    pub fn end_flush(&mut self) -> io::Result<()> {
        if let Some(Err(error)) = self.flushing.as_ref().map(|it| it.sync.run(&*self.disk)) {
            return Err(io::Error::new(error.kind(), error.to_string()));
        }
        self.flushing = None;
        Ok(())
    }

    /// The sync of the flush that is under way comes first, and holds back the jobs that are newer.
    pub fn take_job(&mut self) -> Option<Job> {
        match &mut self.flushing {
            None => self.jobs.take(),
            Some(flushing) if !flushing.is_taken => {
                flushing.is_taken = true;
                Some(self.jobs.out_of_turn(Task::SyncLog(flushing.sync.clone())))
            }
            Some(Flushing { older_tasks, .. }) => {
                *older_tasks = older_tasks.checked_sub(1)?;
                self.jobs.take()
            }
        }
    }

    pub fn is_segment_full(&self) -> bool {
        self.end().offset >= self.segment_bytes * 15 / 16
    }

    /// The segment to move on to, if it is ready and this one is nearly full.
    pub fn due_segment(&self) -> Option<u64> {
        let NextSegment::Ready(next) = self.next_segment else { return None };
        // Segment 0 was not allocated in advance and is slow to sync, so leave it as soon as possible.
        (self.is_segment_full() || next == 1).then_some(next)
    }

    pub fn start_segment(&mut self, segment: u64) {
        self.files.start_segment(segment);
        self.next_segment = NextSegment::Unprepared;
    }

    /// Has the next segment prepared, if none is. Returns the old one whose file it takes.
    pub fn prepare_segment(&mut self) -> Option<u64> {
        let NextSegment::Unprepared = self.next_segment else { return None };
        let (segment, recycle) = (self.end().segment + 1, self.recyclable.take());
        self.jobs.push(Task::Prepare { segment, bytes: self.segment_bytes, recycle });
        self.next_segment = NextSegment::Preparing;
        recycle
    }

    pub fn note_prepared(&mut self, segment: u64) {
        self.next_segment = NextSegment::Ready(segment);
    }

    /// Lets go of the oldest segments that hold nothing above any region's `floor`. `previous` is the
    /// sequence number of the flush before the last. `removed` is told of each file that goes.
    pub fn trim(
        &mut self,
        previous: u64,
        floor: impl Fn(RegionId) -> Height,
        mut removed: impl FnMut(u64),
    ) {
        let end = self.end().segment;
        let is_spare = |number, Segment { heights, copied_at, .. }: &Segment| {
            // Keep the segment until another flush follows the one that holds its copies. Until
            // then, damage to the copies would look like a torn write and go unnoticed.
            number < end
                && heights.iter().all(|(region, top)| *top <= floor(*region))
                && *copied_at < Some(previous)
        };
        while let Some(oldest) = self.segments.pop_if(is_spare) {
            // Keep this segment for reuse, and remove the one that was kept before. The older must
            // go first, because a hole in the middle of the log would look like damage.
            if let Some(older) = self.recyclable.replace(oldest) {
                self.jobs.remove_file(segment_name(older));
                removed(older);
            }
        }
    }
}

#[cfg(test)]
impl Log {
    pub fn append_junk(&mut self, junk: u8) {
        self.files.append(&junk);
    }
}
