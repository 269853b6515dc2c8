//! Frames in a stream of bytes: each is its length, as a little-endian `u32`, and then itself.

use std::{collections::VecDeque, io::IoSlice, mem};

use bytes::Bytes;

use super::delay::Stamp;

const PREFIX_BYTES: usize = 4;
/// A length with no frame behind it, which only shows that the link is alive.
pub const KEEPALIVE: u32 = u32::MAX;
/// A length with a [`Stamp`] behind it.
const STAMP: u32 = u32::MAX - 7;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it sent a frame of {length} bytes, and the limit is {limit}")]
pub struct Oversize {
    length: usize,
    limit: usize,
}

/// The frame that is arriving. Its memory grows as its bytes come, whatever length it claims. A
/// whole frame takes its buffer with it, so an idle inbox holds no memory and no frame keeps
/// another's alive.
#[derive(Default)]
pub struct Inbox {
    prefix: [u8; PREFIX_BYTES],
    prefix_filled: usize,
    body: Vec<u8>,
    /// The newest stamp, and whether nothing has come since.
    stamp: Option<(Stamp, bool)>,
}

impl Inbox {
    pub fn capacity(&self) -> usize {
        self.body.capacity()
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
            let part = take(&mut bytes, PREFIX_BYTES - self.prefix_filled);
            self.prefix[self.prefix_filled..][..part.len()].copy_from_slice(part);
            self.prefix_filled += part.len();
            self.stamp.iter_mut().for_each(|(_, is_last)| *is_last &= part.is_empty());
            if self.prefix_filled < PREFIX_BYTES {
                return Ok(());
            }
            let prefix = u32::from_le_bytes(self.prefix);
            if prefix != KEEPALIVE {
                let length = if prefix == STAMP { Stamp::BYTES } else { prefix as usize };
                if length > limit {
                    return Err(Oversize { length, limit });
                }
                self.grow(take(&mut bytes, length - self.body.len()), length);
                if self.body.len() < length {
                    return Ok(());
                }
                let body = mem::take(&mut self.body);
                match body.first_chunk().filter(|_| prefix == STAMP) {
                    Some(stamp) => self.stamp = Some((Stamp::from_bytes(*stamp), true)),
                    None => deliver(body.into()),
                }
            }
            self.prefix_filled = 0;
        }
    }

    fn grow(&mut self, part: &[u8], length: usize) {
        let filled = self.body.len() + part.len();
        if filled > self.body.capacity() {
            self.body.reserve_exact(length.min(4 * filled) - self.body.len());
        }
        self.body.extend_from_slice(part);
    }
}

fn take<'a>(bytes: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(at_most.min(bytes.len()));
    *bytes = rest;
    taken
}

/// Frames that wait to be encrypted.
#[derive(Default)]
pub struct Outbox {
    bytes: VecDeque<u8>,
    /// The most that it has held since it was last trimmed.
    peak: usize,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn push(&mut self, frame: &[u8]) {
        self.bytes.reserve(PREFIX_BYTES + frame.len());
        self.bytes.extend(&(frame.len() as u32).to_le_bytes());
        self.bytes.extend(frame);
        self.peak = self.peak.max(self.len());
    }

    pub fn push_keepalive(&mut self) {
        self.bytes.extend(&KEEPALIVE.to_le_bytes());
    }

    pub fn push_stamp(&mut self, stamp: Stamp) {
        self.bytes.extend(STAMP.to_le_bytes().iter().chain(&stamp.to_bytes()));
    }

    pub fn front(&self, at_most: usize) -> [IoSlice<'_>; 2] {
        let (mut first, mut second) = self.bytes.as_slices();
        let first = take(&mut first, at_most);
        [first, take(&mut second, at_most - first.len())].map(IoSlice::new)
    }

    pub fn advance(&mut self, count: usize) {
        self.bytes.drain(..count);
    }

    /// Frees the memory that a burst needed, once the burst is over.
    pub fn trim(&mut self) {
        let needed = mem::replace(&mut self.peak, self.bytes.len()).max(4 << 10);
        if self.bytes.capacity() > 4 * needed {
            self.bytes.shrink_to(needed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
                for part in outbox.front(piece) {
                    inbox.take_in(&part, 300, |frame| arrived.push(frame)).unwrap();
                }
                outbox.advance(piece.min(outbox.len()));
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
        assert!(outbox.bytes.capacity() > 1 << 20, "the burst may not be over");
        outbox.trim();
        assert!(outbox.bytes.capacity() <= 4 << 10);
    }
}
