//! The log's files: numbered segments, written a flush at a time.
//!
//! A flush is written only after the one before it is synced, and names that one's sequence number.
//! So a bad flush at the very end is a torn write, on which no vote relied. A bad flush with a good
//! one after it is damage.
//!
//! A flush is a head, its entries, and a trailer that holds what those entries have in common.
//!
//! Each flush's checksum is keyed with a secret. Bytes that a client chose may be left over in a
//! torn flush or a recycled segment, and must never pass for a flush.

use std::{collections::BTreeSet, io, ops::Range, sync::Arc};

use baton_protocol::{decode, encode, encode_into};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::tail;
use crate::{Disk, ServerError, disk::PAGE, store::files};

const CHECK_BYTES: usize = 16;
const HEAD_BYTES: usize = CHECK_BYTES + 4 * 8 + 4;
/// Each entry has its length and a CRC, for when it is read back alone.
pub(crate) const ENTRY_HEAD_BYTES: usize = 8;

#[derive(BorshSerialize, BorshDeserialize)]
struct FlushHead {
    segment: u64,
    /// Of the entries and the trailer together.
    len: u64,
    previous: u64,
    sequence: u64,
    trailer_len: u32,
}

/// Where an entry, or a flush, starts.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Place {
    pub segment: u64,
    pub offset: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    pub place: Place,
    pub len: u32,
    /// How far into its flush the entry starts.
    depth: u32,
}

impl Extent {
    /// Where its flush begins.
    pub fn flush(self) -> Place {
        Place { offset: self.place.offset - u64::from(self.depth), ..self.place }
    }
}

/// A sound flush, as a start finds it.
#[derive(Clone, Copy)]
pub(crate) struct Flush<'a> {
    pub place: Place,
    /// With its head, and without the padding to a page.
    whole: &'a [u8],
    entries: &'a [u8],
    pub trailer: &'a [u8],
    pub previous: u64,
    pub sequence: u64,
}

impl<'a> Flush<'a> {
    /// The sequence numbers between the flush before and this one, which a start has left out.
    pub fn skipped(self) -> Range<u64> {
        self.previous.saturating_add(1)..self.sequence
    }

    /// Where the next flush begins.
    fn end(self) -> Place {
        let offset = self.place.offset + self.whole.len().next_multiple_of(PAGE) as u64;
        Place { offset, ..self.place }
    }

    pub fn entries(self) -> impl Iterator<Item = (Extent, &'a [u8])> {
        let mut at = 0;
        std::iter::from_fn(move || {
            let entry = parse_entry(&self.entries[at..])?;
            let extent = Extent::new(self.place, HEAD_BYTES + at, ENTRY_HEAD_BYTES + entry.len());
            at += extent.len as usize;
            Some((extent, entry))
        })
    }
}

impl Extent {
    fn new(flush: Place, depth: usize, len: usize) -> Self {
        let small = |n: usize| n.try_into().expect("a flush is far smaller than 4 GB");
        let place = Place { offset: flush.offset + depth as u64, ..flush };
        Self { place, len: small(len), depth: small(depth) }
    }
}

pub(crate) fn segment_name(segment: u64) -> String {
    format!("log-{segment:08}")
}

/// The number in a segment's file name. Other spellings, such as `log-1`, give `None`, because the
/// segment would later be opened by its standard name.
pub(crate) fn segment_number(name: &str) -> Option<u64> {
    name.strip_prefix("log-")?.parse().ok().filter(|segment| segment_name(*segment) == name)
}

pub fn is_log_file(name: &str) -> bool {
    segment_number(name).is_some()
}

/// Finds the sound flushes in segments, on any thread.
#[derive(Clone)]
pub(crate) struct SegmentReader {
    disk: Arc<dyn Disk>,
    secret: [u8; 32],
}

impl SegmentReader {
    pub fn new(disk: Arc<dyn Disk>, secret: [u8; 32]) -> Self {
        Self { disk, secret }
    }

    pub fn read(&self, segment: u64) -> io::Result<Vec<u8>> {
        self.read_at(Place { segment, offset: 0 }, usize::MAX)
    }

    /// As much of a segment as its first flush claims to take.
    pub fn read_first_flush(&self, segment: u64) -> io::Result<Vec<u8>> {
        let start = Place { segment, offset: 0 };
        let head = self.read_at(start, HEAD_BYTES)?;
        match decode::<FlushHead>(head.get(CHECK_BYTES..).unwrap_or_default()) {
            Ok(head) if head.segment == segment => {
                self.read_at(start, HEAD_BYTES.saturating_add(head.len as usize))
            }
            _ => Ok(Vec::new()),
        }
    }

    /// The sound flushes in a segment's bytes, in order.
    pub fn flushes<'a>(&self, segment: u64, bytes: &'a [u8]) -> impl Iterator<Item = Flush<'a>> {
        let mut from = 0;
        std::iter::from_fn(move || {
            let parse = |at: usize| self.parse(Place { segment, offset: at as u64 }, &bytes[at..]);
            let flush = (from..bytes.len()).step_by(PAGE).find_map(parse)?;
            from = flush.end().offset as usize;
            Some(flush)
        })
    }

    fn parse<'a>(&self, place: Place, bytes: &'a [u8]) -> Option<Flush<'a>> {
        let FlushHead { segment, len, previous, sequence, trailer_len } =
            decode(bytes.get(CHECK_BYTES..HEAD_BYTES)?).ok()?;
        let whole = bytes.get(..HEAD_BYTES.checked_add(len.try_into().ok()?)?)?;
        let sound = segment == place.segment
            && sequence > 0
            && (ENTRY_HEAD_BYTES as u64..=len).contains(&trailer_len.into())
            && self.check(&whole[CHECK_BYTES..]) == whole[..CHECK_BYTES];
        sound.then(|| {
            let (entries, trailer) =
                whole[HEAD_BYTES..].split_at((len - u64::from(trailer_len)) as usize);
            Flush {
                place,
                whole,
                entries,
                trailer: &trailer[ENTRY_HEAD_BYTES..],
                previous,
                sequence,
            }
        })
    }

    fn check(&self, bytes: &[u8]) -> [u8; CHECK_BYTES] {
        *blake3::keyed_hash(&self.secret, bytes)
            .as_bytes()
            .first_chunk()
            .expect("a hash is longer than a check")
    }

    fn read_at(&self, place: Place, len: usize) -> io::Result<Vec<u8>> {
        files::read(&*self.disk, &segment_name(place.segment), place.offset, len)
    }
}

pub(crate) struct SegmentFiles {
    pub reader: SegmentReader,
    /// Where the next flush goes.
    pub end: Place,
    /// The sequence number of the last flush that was written.
    pub sequence: u64,
    /// The next flush, with room for its head.
    pending: Vec<u8>,
}

impl SegmentFiles {
    /// Gives `visit` every sound flush in order. Also returns the flushes that come after damage.
    /// If `copy` is the flush after the last, which a second store has kept, it is put in its place.
    pub fn open(
        reader: SegmentReader,
        (segments, copy): (&BTreeSet<u64>, &[u8]),
        mut visit: impl FnMut(Flush) -> Result<(), ServerError>,
    ) -> Result<(Self, Vec<Place>), ServerError> {
        let first = Place { segment: segments.first().copied().unwrap_or(0), offset: 0 };
        let (mut end, mut sequence, mut damage, mut last) = (first, 0, Vec::new(), None);
        tail::recover(&*reader.disk)?;
        for &segment in segments {
            let (bytes, mut newest) = (reader.read(segment)?, None);
            for flush in reader.flushes(segment, &bytes) {
                // A flush that does not name the one before it follows damage. The very first is an
                // exception, since its predecessor was trimmed, or is read later.
                if flush.previous != sequence && flush.place != first {
                    damage.push(flush.place);
                }
                visit(flush)?;
                (sequence, end, newest) = (flush.sequence, flush.end(), Some(flush));
            }
            last = newest.map(|flush| (flush.place, flush.whole.to_vec())).or(last);
        }
        for &segment in segments.range(end.segment..) {
            if let Some(flush) = reader.parse(end.max(Place { segment, offset: 0 }), copy)
                && flush.previous == sequence
            {
                visit(flush)?;
                (sequence, end) = (flush.sequence, flush.end());
                last = Some((flush.place, copy.to_vec()));
            }
        }
        if let Some((place, mut flush)) = last {
            flush.resize(flush.len().next_multiple_of(PAGE), 0);
            tail::write_again(&*reader.disk, place, &flush)?;
        }
        Ok((Self { reader, end, sequence, pending: vec![0; HEAD_BYTES] }, damage))
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending.len() - HEAD_BYTES
    }

    pub fn append(&mut self, entry: &impl BorshSerialize) -> Extent {
        let depth = self.pending.len();
        push_entry(entry, &mut self.pending);
        Extent::new(self.end, depth, self.pending.len() - depth)
    }

    /// Writes all that was appended, under a sequence number higher than any before. The caller
    /// must sync it before it writes again. Returns a copy of the flush, unless it is longer than `copy_max`.
    pub fn write(
        &mut self,
        sequence: u64,
        trailer: &[u8],
        copy_max: usize,
    ) -> io::Result<Option<Bytes>> {
        assert!(sequence > self.sequence, "sequence numbers must rise");
        let trailer_len = self.append(&Raw(trailer)).len;
        let head = FlushHead {
            segment: self.end.segment,
            len: self.pending_bytes() as u64,
            previous: self.sequence,
            sequence,
            trailer_len,
        };
        self.pending[CHECK_BYTES..HEAD_BYTES].copy_from_slice(&encode(&head));
        let check = self.reader.check(&self.pending[CHECK_BYTES..]);
        self.pending[..CHECK_BYTES].copy_from_slice(&check);
        self.pending.resize(self.pending.len().next_multiple_of(PAGE), 0);
        let name = segment_name(self.end.segment);
        self.reader.disk.write_at(&name, self.end.offset, &self.pending)?;
        self.end.offset += self.pending.len() as u64;
        self.sequence = sequence;
        let copy = (self.pending.len() <= copy_max).then(|| Bytes::copy_from_slice(&self.pending));
        self.pending.truncate(HEAD_BYTES);
        self.pending.shrink_to(2 << 20);
        Ok(copy)
    }

    pub fn start_segment(&mut self, segment: u64) {
        assert_eq!(self.pending_bytes(), 0, "appended entries already have their place");
        self.end = Place { segment, offset: 0 };
    }

    pub fn is_pending(&self, place: Place) -> bool {
        place >= self.end
    }

    /// Reads one entry, from the disk or from the pending flush. Returns `None` if it is corrupt.
    pub fn read<T: BorshDeserialize>(&self, place: Place, len: u32) -> io::Result<Option<T>> {
        let decoded = |bytes| decode(parse_entry(bytes)?).ok();
        if self.is_pending(place) {
            return Ok(decoded(&self.pending[(place.offset - self.end.offset) as usize..]));
        }
        Ok(decoded(&self.reader.read_at(place, len as usize)?))
    }

    /// Reads the trailer of the flush on disk that holds this entry. Returns `None` if it is corrupt.
    pub fn read_trailer(&self, extent: Extent) -> io::Result<Option<Vec<u8>>> {
        let flush = extent.flush();
        let head = self.reader.read_at(flush, HEAD_BYTES)?;
        let found = decode(head.get(CHECK_BYTES..).unwrap_or_default()).ok().and_then(
            |FlushHead { len, trailer_len, .. }| {
                let before = len.checked_sub(trailer_len.into())?;
                let offset = (flush.offset + HEAD_BYTES as u64).checked_add(before)?;
                Some((Place { offset, ..flush }, trailer_len as usize))
            },
        );
        let Some((place, len)) = found else { return Ok(None) };
        Ok(parse_entry(&self.reader.read_at(place, len)?).map(<[u8]>::to_vec))
    }
}

/// Bytes that are encoded as they are, with no length before them.
struct Raw<'a>(&'a [u8]);

impl BorshSerialize for Raw<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

/// Encodes a value after its length and its CRC.
pub(crate) fn push_entry(entry: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend([0; ENTRY_HEAD_BYTES]);
    encode_into(entry, bytes);
    let (head, body) = bytes[start..].split_at_mut(ENTRY_HEAD_BYTES);
    head.copy_from_slice(
        [(body.len() as u32).to_le_bytes(), crc32fast::hash(body).to_le_bytes()].as_flattened(),
    );
}

/// The length, with its head, of the entry that starts here.
pub(crate) fn entry_len(bytes: &[u8]) -> Option<usize> {
    Some(ENTRY_HEAD_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// The encoded value in the entry that starts here, if it is sound.
pub(crate) fn parse_entry(bytes: &[u8]) -> Option<&[u8]> {
    let (head, body) = bytes.get(..entry_len(bytes)?)?.split_at(ENTRY_HEAD_BYTES);
    head.ends_with(&crc32fast::hash(body).to_le_bytes()).then_some(body)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Folder;

    fn reopen(disk: &Arc<dyn Disk>) -> (SegmentFiles, Vec<u32>, usize) {
        let segments =
            disk.list().unwrap().iter().filter_map(|name| segment_number(name)).collect();
        let mut entries = Vec::new();
        let reader = SegmentReader::new(disk.clone(), [7; 32]);
        let (log, damage) = SegmentFiles::open(reader, (&segments, &[]), |flush| {
            assert_eq!(flush.trailer, b"trailer");
            entries.extend(flush.entries().map(|(_, entry)| decode::<u32>(entry).unwrap()));
            Ok(())
        })
        .unwrap();
        (log, entries, damage.len())
    }

    /// Three flushes of one entry each, with one byte flipped in flush `flipped`.
    fn after_flipping(flipped: u64) -> (Vec<u32>, usize) {
        let folder = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(Folder::open(folder.path()).unwrap());
        let (mut log, ..) = reopen(&disk);
        for n in 1..=3u32 {
            let extent = log.append(&n);
            assert_eq!(log.read(extent.place, extent.len).unwrap(), Some(n));
            log.write(n.into(), b"trailer", 0).unwrap();
            assert_eq!(log.read(extent.place, extent.len).unwrap(), Some(n));
        }
        disk.write_at(
            &segment_name(0),
            (flipped - 1) * PAGE as u64 + HEAD_BYTES as u64 + 9,
            &[0xff],
        )
        .unwrap();
        let (_, entries, damage) = reopen(&disk);
        (entries, damage)
    }

    #[test]
    fn a_stray_file_whose_name_is_nearly_a_segments_is_ignored() {
        let folder = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(Folder::open(folder.path()).unwrap());
        let (mut log, ..) = reopen(&disk);
        log.append(&1u32);
        log.write(1, b"trailer", 0).unwrap();
        disk.write_at("log-7", 0, b"notes").unwrap();
        let (_, entries, damage) = reopen(&disk);
        assert_eq!((entries, damage), (vec![1], 0));
    }

    #[test]
    fn a_torn_tail_is_not_damage() {
        assert_eq!(after_flipping(3), (vec![1, 2], 0));
    }

    #[test]
    fn a_bad_flush_before_a_good_one_is_damage_and_the_rest_is_kept() {
        assert_eq!(after_flipping(1), (vec![2, 3], 1));
        assert_eq!(after_flipping(2), (vec![1, 3], 1));
    }
}
