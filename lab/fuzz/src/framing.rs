//! The bytes inside a TLS connection: however they are cut up, they make the same frames.

// The transport keeps this private, and it needs nothing of its crate.
#[path = "../../../crates/transport/src/frames.rs"]
#[allow(dead_code, reason = "only the inbox faces a socket")]
mod frames;

use bytes::Bytes;
use frames::{Inbox, Oversize};

use crate::Seeds;

const LIMIT: usize = 1_000;

fn read(stream: &[u8], piece: usize) -> (Vec<Bytes>, Result<(), Oversize>) {
    let (mut inbox, mut frames) = (Inbox::default(), Vec::new());
    let result = stream.chunks(piece).try_for_each(|part| {
        inbox.take_in(part, LIMIT, |frame| frames.push(frame))?;
        assert!(inbox.capacity() <= LIMIT.min(4 * stream.len()));
        Ok(())
    });
    (frames, result)
}

pub fn run(data: &[u8]) {
    if let Some((piece, stream)) = data.split_first() {
        assert_eq!(read(stream, usize::from(*piece) + 1), read(stream, usize::MAX));
    }
}

pub fn seeds() -> Seeds {
    vec![[&[2][..], &[3, 0, 0, 0, 7, 8, 9], &[255; 4], &[0; 4]].concat()]
}
