//! The packed form of a frame between servers, which is how nearly all of them travel.

use std::borrow::Borrow;

use baton_group::{Envelope, Heartbeat, Message, pack_envelopes, peek_at_slice, unpack_envelopes};
use baton_protocol::*;

use super::{PeerFrame, bytes_max, write_plain};

/// The most that a packed frame may hold, in Borsh. A frame is unpacked all at once, since its seals
/// come last, so this bounds how long one can hold up its reader. A longer message is sent plain.
const PACKED_BYTES_MAX: usize = 1 << 20;
/// A frame takes no more messages than this, so that an honest one is unpacked well within a turn.
const PACKED_BYTES_FULL: usize = 128 << 10;
/// More than a frame, or a message in it, is charged for beyond its own length.
const OVERHEAD_BYTES: usize = 32;
/// The most envelopes in a packed frame. One may take 9 bits there, and far more in memory. Since
/// [`packable`] counts the overhead for each, an honest frame is full before it has this many.
const PACKED_ENVELOPES_MAX: usize = PACKED_BYTES_FULL / OVERHEAD_BYTES;
/// About what the shortest heavy slice packs to.
const PEEKED_BYTES_LEAST: usize = BULK_ROOM_BYTES / 4;
const HEARTBEAT_BYTES_MAX: usize = 1 << 10;

fn pack<'a>(
    to: &mut Packer,
    heartbeat: Option<Heartbeat>,
    envelopes: impl Iterator<Item = &'a Envelope>,
) {
    to.flag(heartbeat.is_some());
    heartbeat.iter().for_each(|heartbeat| to.plain(heartbeat));
    pack_envelopes(to, envelopes);
}

impl Pack for PeerFrame {
    fn pack(&self, to: &mut Packer) {
        pack(to, self.heartbeat, self.envelopes.iter());
    }

    fn unpack(from: &mut Unpacker) -> Unpacked<Self> {
        let heartbeat = from.flag()?.then(|| from.plain()).transpose()?;
        Ok(Self { heartbeat, envelopes: unpack_envelopes(from, PACKED_ENVELOPES_MAX)? })
    }

    fn each_seal(&mut self, visit: &mut dyn FnMut(&mut Seal)) {
        self.envelopes.iter_mut().for_each(|envelope| envelope.each_seal(visit));
    }
}

impl PeerFrame {
    /// Unpacks a connection's next packed frame, as [`FrameUnpacker::unpack`] does. Its messages
    /// are held to the same lengths as those of a plain one.
    pub fn read_packed(
        world: &World,
        unpacker: &mut FrameUnpacker,
        frame: &[u8],
    ) -> (Unpacked<Option<Self>>, Work) {
        let fits = |Envelope { message, .. }: &Envelope| {
            let bytes_max = bytes_max(message.into());
            bytes_max > 2 * PACKED_BYTES_MAX || message.size() <= bytes_max
        };
        match unpacker.unpack::<Self>(world, frame, PACKED_BYTES_MAX) {
            (Ok(Some(frame)), work) if !frame.envelopes.iter().all(fits) => {
                (Err(UnpackError::TooLarge), work)
            }
            other => other,
        }
    }

    /// The source, the receiver and the end of a heavy frame's slice. Such a frame holds nothing else.
    pub(crate) fn heavy_slice(world: &World, frame: &[u8]) -> Option<(RegionId, RegionId, u64)> {
        let read = |from: &mut Unpacker| if from.flag().ok()? { None } else { peek_at_slice(from) };
        (frame.len() >= PEEKED_BYTES_LEAST).then(|| FrameUnpacker::peek(world, frame, read))?
    }

    /// Sends these in order, in packed frames, but for any message that must be plain. `frame` is
    /// only a buffer.
    pub fn write_packed(
        world: &World,
        packer: &mut FramePacker,
        (class, mut heartbeat, mut envelopes): (Class, Option<Heartbeat>, &[impl Borrow<Envelope>]),
        frame: &mut Vec<u8>,
        mut send: impl FnMut(&[u8]),
    ) {
        while heartbeat.is_some() || !envelopes.is_empty() {
            let count = packable(envelopes);
            let (now, later) = envelopes.split_at(count.max(1).min(envelopes.len()));
            if count < now.len() {
                write_plain(class, heartbeat.take(), now, frame, &mut send);
            } else {
                let now = now.iter().map(Borrow::borrow);
                packer.pack(world, frame, |to| pack(to, heartbeat.take(), now));
                frame[0] |= if class == Class::Bulk { Class::BULK_MARK } else { 0 };
                send(frame);
            }
            envelopes = later;
        }
    }
}

/// What it costs to pack a message of this length. A chunk, a piece and all that is very long go plain.
pub(crate) fn packing_cost(message: &Message, bytes: usize) -> Work {
    let is_plain =
        matches!(message, Message::Chunk(_) | Message::Piece(_)) || bytes > PACKED_BYTES_MAX;
    Work::unpacking(if is_plain { 0 } else { bytes })
}

/// How many of the first envelopes go in one packed frame.
fn packable(envelopes: &[impl Borrow<Envelope>]) -> usize {
    let mut bytes = 0;
    let fits = |message: &Message| {
        let room = if bytes == 0 { PACKED_BYTES_MAX } else { PACKED_BYTES_FULL };
        bytes += message.size() + OVERHEAD_BYTES;
        bytes + HEARTBEAT_BYTES_MAX <= room && message.has_packed_form()
    };
    envelopes.iter().map(|it| &it.borrow().message).map(fits).take_while(|fits| *fits).count()
}
