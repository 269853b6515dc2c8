//! Counts the TLS records that a connection brings, and the bytes in them that are not frames.
//!
//! rustls reports neither. A record costs a decryption however little it holds, and a key update or
//! a session ticket costs many times that, so without this count they would be nearly free to send.

use crate::bounds;

const HEADER_BYTES: usize = 5;
/// What TLS 1.3 adds to a record's content: the header, the content's type and the tag.
const ENVELOPE_BYTES: u64 = HEADER_BYTES as u64 + 1 + 16;
/// The most bytes of TLS's own messages after the handshake, which is room for a few key updates
/// and an alert. One more byte is allowed for each 2^20 records, since an honest peer updates its
/// key, in five bytes, every 2^24.
const CONTROL_BYTES_MAX: u64 = 64;

#[derive(Default)]
pub struct Records {
    header: [u8; HEADER_BYTES],
    /// How much of the present record has come, with its header.
    filled: usize,
    count: u64,
    wire_bytes: u64,
    /// What the whole records have held, and how much of that was frames.
    content_bytes: u64,
    frame_bytes: u64,
    /// The content that was not frames when the link came up.
    handshake_bytes: Option<u64>,
}

impl Records {
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Notes some bytes from the socket, and how many bytes of frames they completed.
    pub fn note(&mut self, mut wire: &[u8], frame_bytes: usize) {
        self.wire_bytes += wire.len() as u64;
        self.frame_bytes += frame_bytes as u64;
        while let [first, ..] = wire {
            let mut step = 1;
            match self.header.get_mut(self.filled) {
                Some(slot) => *slot = *first,
                None => step = wire.len().min(self.length() - self.filled),
            }
            (self.filled, wire) = (self.filled + step, &wire[step..]);
            if self.filled >= HEADER_BYTES && self.filled == self.length() {
                self.content_bytes += (self.filled as u64).saturating_sub(ENVELOPE_BYTES);
                (self.count, self.filled) = (self.count + 1, 0);
            }
        }
    }

    fn length(&self) -> usize {
        HEADER_BYTES + usize::from(u16::from_be_bytes([self.header[3], self.header[4]]))
    }

    fn control_bytes(&self) -> u64 {
        self.content_bytes.saturating_sub(self.frame_bytes)
    }

    pub fn end_handshake(&mut self) {
        self.handshake_bytes = Some(self.control_bytes());
    }

    /// Whether it has sent more of TLS's own messages than an honest peer would.
    pub fn is_excessive(&self) -> bool {
        match self.handshake_bytes {
            None => self.wire_bytes - self.frame_bytes > bounds::HANDSHAKE_BYTES_MAX,
            Some(before) => self.control_bytes() > before + CONTROL_BYTES_MAX + (self.count >> 20),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(content: usize) -> Vec<u8> {
        [&[23, 3, 3][..], &(content as u16 + 17).to_be_bytes(), &vec![0; content + 17]].concat()
    }

    #[test]
    fn records_are_counted_however_they_are_cut() {
        let wire = [record(0), record(300), vec![23, 3, 3, 0, 0], record(1)].concat();
        for piece in 1..wire.len() {
            let mut records = Records::default();
            wire.chunks(piece).for_each(|part| records.note(part, 0));
            assert_eq!((records.count(), records.control_bytes()), (4, 301), "pieces of {piece}");
        }
    }

    #[test]
    fn only_what_is_not_frames_can_be_excessive() {
        let mut records = Records::default();
        records.note(&record(600), 0);
        records.end_handshake();
        records.note(&record(16_000), 16_000);
        records.note(&record(CONTROL_BYTES_MAX as usize), 0);
        assert!(!records.is_excessive());
        records.note(&record(1), 0);
        assert!(records.is_excessive());
    }

    #[test]
    fn a_handshake_may_be_only_so_long() {
        let mut records = Records::default();
        records.note(&record(bounds::HANDSHAKE_BYTES_MAX as usize - 22), 0);
        assert!(!records.is_excessive());
        records.note(&[23], 0);
        assert!(records.is_excessive());
    }
}
