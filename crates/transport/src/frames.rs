//! Frames in a stream of bytes: each is its length, as a little-endian `u32`, and then itself.
//!
//! Heavy frames make a second such stream, which is cut into pieces that travel within the first. So
//! an ordinary frame waits for a piece at most, however long the heavy one is.

use std::{collections::VecDeque, io::IoSlice, mem};

use bytes::Bytes;

use super::delay::Stamp;

const PREFIX_BYTES: usize = 4;
/// A length with no frame behind it, which only shows that the link is alive.
pub const KEEPALIVE: u32 = u32::MAX;
/// A length with a [`Stamp`] behind it.
const STAMP: u32 = u32::MAX - 7;
/// Added to the length of a piece.
const PIECE: u32 = 1 << 31;
const PIECE_BYTES_MAX: u32 = 32 << 10;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it sent a frame of {length} bytes, and the limit is {limit}")]
pub struct Oversize {
    length: usize,
    limit: usize,
}

/// A frame that is arriving. Its memory grows as its bytes come, whatever length it claims. A
/// whole frame takes its buffer with it, so an idle inbox holds no memory and no frame keeps
/// another's alive.
#[derive(Default)]
struct Partial {
    prefix: [u8; PREFIX_BYTES],
    prefix_filled: usize,
    body: Vec<u8>,
    /// How many sweeps have seen it.
    sweeps: u32,
}

impl Partial {
    fn prefix(&mut self, bytes: &mut &[u8]) -> Option<u32> {
        let part = take(bytes, PREFIX_BYTES - self.prefix_filled);
        self.prefix[self.prefix_filled..][..part.len()].copy_from_slice(part);
        self.prefix_filled += part.len();
        (self.prefix_filled == PREFIX_BYTES).then_some(u32::from_le_bytes(self.prefix))
    }

    /// Returns the frame once it is whole, and then begins the next.
    fn body(
        &mut self,
        bytes: &mut &[u8],
        length: usize,
        limit: usize,
    ) -> Result<Option<Vec<u8>>, Oversize> {
        if length > limit {
            return Err(Oversize { length, limit });
        }
        let part = take(bytes, length - self.body.len());
        let filled = self.body.len() + part.len();
        if filled > self.body.capacity() {
            self.body.reserve_exact(length.min(4 * filled) - self.body.len());
        }
        self.body.extend_from_slice(part);
        Ok((filled == length).then(|| mem::take(self).body))
    }
}

#[derive(Default)]
pub struct Inbox {
    ordinary: Partial,
    heavy: Partial,
    /// How much of the present piece has come.
    piece_filled: usize,
    /// The newest stamp, and whether nothing has come since.
    stamp: Option<(Stamp, bool)>,
    /// Whether no part of a frame has come since the last keepalive.
    is_resting: bool,
}

impl Inbox {
    pub fn capacity(&self) -> usize {
        self.ordinary.body.capacity() + self.heavy.body.capacity()
    }

    pub fn sweep(&mut self) {
        for partial in [&mut self.ordinary, &mut self.heavy] {
            partial.sweeps += u32::from(partial.body.capacity() > 0);
        }
    }

    /// How many sweeps have seen the older of the frames that are arriving.
    pub fn age(&self) -> u32 {
        self.ordinary.sweeps.max(self.heavy.sweeps)
    }

    pub fn is_resting(&self) -> bool {
        self.is_resting
    }

    pub fn take_stamp(&mut self) -> Option<(Stamp, bool)> {
        self.stamp.take()
    }

    pub fn take_in(
        &mut self,
        mut bytes: &[u8],
        limit: usize,
        mut deliver: impl FnMut(Bytes),
    ) -> Result<(), Oversize> {
        loop {
            self.stamp.iter_mut().for_each(|(_, is_last)| *is_last &= bytes.is_empty());
            let Some(prefix) = self.ordinary.prefix(&mut bytes) else { return Ok(()) };
            self.is_resting = prefix == KEEPALIVE || (self.is_resting && prefix == STAMP);
            if prefix == KEEPALIVE {
                self.ordinary.prefix_filled = 0;
            } else if let Some(length @ ..=PIECE_BYTES_MAX) = prefix.checked_sub(PIECE) {
                let mut part = take(&mut bytes, length as usize - self.piece_filled);
                self.piece_filled += part.len();
                while let Some(length) = self.heavy.prefix(&mut part)
                    && let Some(frame) = self.heavy.body(&mut part, length as usize, limit)?
                {
                    deliver(frame.into());
                }
                if self.piece_filled < length as usize {
                    return Ok(());
                }
                (self.piece_filled, self.ordinary.prefix_filled) = (0, 0);
            } else {
                let length = if prefix == STAMP { Stamp::BYTES } else { prefix as usize };
                let Some(body) = self.ordinary.body(&mut bytes, length, limit)? else {
                    return Ok(());
                };
                match body.first_chunk().filter(|_| prefix == STAMP) {
                    Some(stamp) => self.stamp = Some((Stamp::from_bytes(*stamp), true)),
                    None => deliver(body.into()),
                }
            }
        }
    }
}

fn take<'a>(bytes: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(at_most.min(bytes.len()));
    *bytes = rest;
    taken
}

#[derive(Default)]
struct Queue {
    bytes: VecDeque<u8>,
    /// The most that it has held since it was last trimmed.
    peak: usize,
}

impl Queue {
    fn push(&mut self, prefix: u32, parts: &[&[u8]]) {
        self.bytes.reserve(PREFIX_BYTES + parts.iter().map(|it| it.len()).sum::<usize>());
        self.bytes.extend(&prefix.to_le_bytes());
        parts.iter().for_each(|part| self.bytes.extend(*part));
        self.peak = self.peak.max(self.bytes.len());
    }

    fn front(&self, at_most: usize) -> [&[u8]; 2] {
        let (mut first, mut second) = self.bytes.as_slices();
        let first = take(&mut first, at_most);
        [first, take(&mut second, at_most - first.len())]
    }

    fn trim(&mut self) {
        let needed = mem::replace(&mut self.peak, self.bytes.len()).max(4 << 10);
        if self.bytes.capacity() > 4 * needed {
            self.bytes.shrink_to(needed);
        }
    }
}

/// Frames that wait to be encrypted.
#[derive(Default)]
pub struct Outbox {
    /// What leaves next, in order: ordinary frames, and the pieces that have been cut.
    next: Queue,
    heavy: Queue,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.next.bytes.len() + self.heavy_len()
    }

    /// The part of that which an ordinary frame would overtake.
    pub fn heavy_len(&self) -> usize {
        self.heavy.bytes.len()
    }

    pub fn push(&mut self, frame: &[u8]) {
        self.next.push(frame.len() as u32, &[frame]);
    }

    pub fn push_heavy(&mut self, frame: &[u8]) {
        self.heavy.push(frame.len() as u32, &[frame]);
    }

    pub fn push_keepalive(&mut self) {
        self.next.push(KEEPALIVE, &[]);
    }

    pub fn push_stamp(&mut self, stamp: Stamp) {
        self.next.push(STAMP, &[&stamp.to_bytes()]);
    }

    /// What to send next. A piece fills the room that ordinary frames leave. It also gets a quarter
    /// of what they take, behind them, so that they cannot hold a heavy frame back for good.
    pub fn front(&mut self, at_most: usize) -> [IoSlice<'_>; 2] {
        let room = at_most.saturating_sub(self.next.bytes.len() + PREFIX_BYTES).max(at_most / 4);
        let length = room.clamp(1, PIECE_BYTES_MAX as usize).min(self.heavy_len());
        if length > 0 {
            self.next.push(PIECE + length as u32, &self.heavy.front(length));
            self.heavy.bytes.drain(..length);
        }
        self.next.front(at_most).map(IoSlice::new)
    }

    pub fn advance(&mut self, count: usize) {
        self.next.bytes.drain(..count);
    }

    /// Frees the memory that a burst needed, once the burst is over.
    pub fn trim(&mut self) {
        self.next.trim();
        self.heavy.trim();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Moves up to so many bytes, and returns the frames that they complete.
    fn pass(outbox: &mut Outbox, inbox: &mut Inbox, at_most: usize) -> Vec<Bytes> {
        let (mut arrived, mut count) = (Vec::new(), 0);
        for part in outbox.front(at_most) {
            inbox.take_in(&part, 100_000, |frame| arrived.push(frame)).unwrap();
            count += part.len();
        }
        outbox.advance(count);
        arrived
    }

    #[test]
    fn an_ordinary_frame_overtakes_heavy_ones_and_no_heavy_one_overtakes_anything() {
        let heavy = [vec![1; 70_000], vec![], vec![2; 3]];
        for at_most in [1, 2, 5, 9, 1_400, 50_000] {
            let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
            outbox.push(&[0; 2_000]);
            heavy.iter().for_each(|frame| outbox.push_heavy(frame));
            let mut arrived = pass(&mut outbox, &mut inbox, at_most);
            outbox.push(b"late");
            while outbox.len() > 0 {
                arrived.extend(pass(&mut outbox, &mut inbox, at_most));
            }
            assert!(arrived[..2] == [&[0; 2_000][..], b"late"] && arrived[2..] == heavy);
            assert_eq!(inbox.capacity(), 0);
        }
    }

    #[test]
    fn a_heavy_frame_arrives_though_ordinary_ones_never_stop() {
        let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
        outbox.push_heavy(&[1; 10_000]);
        let mut arrived = (0..60).flat_map(|_| {
            outbox.push(&[0; 1_000]);
            pass(&mut outbox, &mut inbox, 1_000)
        });
        assert!(arrived.any(|frame| frame.len() == 10_000));
    }

    #[test]
    fn ordinary_frames_do_not_make_an_unfinished_heavy_one_look_new() {
        let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
        outbox.push_heavy(&[1; 10_000]);
        for age in 1..4 {
            outbox.push(b"new");
            assert_eq!(pass(&mut outbox, &mut inbox, 100).len(), 1);
            inbox.sweep();
            assert_eq!(inbox.age(), age);
        }
    }

    #[test]
    fn frames_survive_being_cut_anywhere() {
        let frames = [vec![], vec![1], vec![2; 300], vec![], vec![255; 4]];
        for piece in 1..400 {
            let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
            let mut arrived = Vec::new();
            for frame in &frames {
                outbox.push(frame);
                outbox.push_keepalive();
                outbox.push_stamp(Stamp::from_bytes([7; _]));
            }
            while outbox.len() > 0 {
                arrived.extend(pass(&mut outbox, &mut inbox, piece));
            }
            assert_eq!(arrived, frames, "in pieces of {piece}");
            assert_eq!(inbox.take_stamp(), Some((Stamp::from_bytes([7; _]), true)));
        }
    }

    #[test]
    fn a_frame_over_the_limit_is_refused_on_its_length_alone() {
        let claiming = |length: u32| {
            Inbox::default().take_in(&length.to_le_bytes(), 300, |_| panic!("not whole"))
        };
        assert_eq!(claiming(300), Ok(()));
        for length in [301, u32::MAX - 1] {
            assert_eq!(claiming(length), Err(Oversize { length: length as usize, limit: 300 }));
        }
        let in_a_piece = |length: u32| {
            let bytes = [PIECE + 4, length].map(u32::to_le_bytes).concat();
            Inbox::default().take_in(&bytes, 300, |_| panic!("not whole"))
        };
        assert_eq!(in_a_piece(300), Ok(()));
        for length in [301, PIECE, KEEPALIVE] {
            assert_eq!(in_a_piece(length), Err(Oversize { length: length as usize, limit: 300 }));
        }
    }

    #[test]
    fn a_claimed_length_takes_no_memory() {
        let mut inbox = Inbox::default();
        inbox.take_in(&[0, 0, 0, 1, 7, 7], 1 << 24, |_| panic!("not whole")).unwrap();
        assert!(inbox.capacity() <= 8);
    }

    #[test]
    fn an_outbox_shrinks_after_a_burst() {
        let mut outbox = Outbox::default();
        outbox.push(&vec![0; 1 << 20]);
        outbox.advance(outbox.len());
        outbox.trim();
        assert!(outbox.next.bytes.capacity() > 1 << 20, "the burst may not be over");
        outbox.trim();
        assert!(outbox.next.bytes.capacity() <= 4 << 10);
    }
}
