//! The bytes inside a TLS connection: however they are cut up, they make the same frames.

// The transport keeps these private, and they need nothing else of its crate.
#[path = "../../../crates/transport/src/delay.rs"]
#[allow(dead_code, reason = "only stamps come from a socket")]
mod delay;
#[path = "../../../crates/transport/src/frames.rs"]
#[allow(dead_code, reason = "only the inbox faces a socket")]
mod frames;

use baton_protocol::Moment;
use bytes::Bytes;
use delay::Delay;
use frames::{Inbox, Oversize};

use crate::Seeds;

const LIMIT: usize = 1_000;

fn read(stream: &[u8], piece: usize) -> (Vec<Bytes>, Result<(), Oversize>) {
    let (mut inbox, mut frames) = (Inbox::default(), Vec::new());
    let (mut delay, mut now) = (Delay::default(), Moment(0));
    let result = stream.chunks(piece).try_for_each(|part| {
        inbox.take_in(part, LIMIT, |frame| frames.push(frame))?;
        assert!(inbox.capacity() <= (2 * LIMIT).min(4 * stream.len()));
        if let Some((stamp, is_last)) = inbox.take_stamp() {
            now = Moment(now.0 + (1 << (part[0] % 32)));
            delay.on_stamp(now, stamp, is_last.then_some(now));
            _ = delay.stamp(now, true, false).map(delay::Stamp::to_bytes);
        }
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
    vec![
        [&[2][..], &[3, 0, 0, 0, 7, 8, 9], &[255; 4], &[0; 4], &[248, 255, 255, 255], &[1; 10]]
            .concat(),
        [&[0][..], &[5, 0, 0, 128, 2, 0, 0, 0, 7], &[0; 4], &[1, 0, 0, 128, 8]].concat(),
    ]
}
