//! The frames that servers send each other, and their plain form. A server reads either form.

mod packed;

use std::{borrow::Borrow, io};

use baton_group::{CREW_INPUTS_MAX, Envelope, Heartbeat, Message, MessageKind};
use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) use self::packed::packing_cost;
use crate::tuning::FRAME_BYTES_FULL;

/// The only kind of frame that servers send each other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerFrame {
    pub heartbeat: Option<Heartbeat>,
    pub envelopes: Vec<Envelope>,
}

/// Which connection a message travels on. Votes must be small and cheap to read, since nothing paces
/// them and all of a server's regions wait for them. A request goes with them, because reading one
/// only files it.
pub(crate) fn class_of(Envelope { region, message }: &Envelope) -> Class {
    use MessageKind::*;
    if matches!(message, Message::Head { commit: Some(it), .. } if it.header.region != *region) {
        return Class::Bulk;
    }
    if matches!(message, Message::Editions(baton_protocol::Editions::Here(_))) {
        return Class::Bulk;
    }
    match MessageKind::from(message) {
        Vote | Outline | Polka | Rejoin | Doubt | Head | Editions | RoundTrip | Holds
        | Remembers => Class::Votes,
        Want | RetransmitRequest | Fetch | FetchChunk | FetchPast | FetchPiece | NoCheckpoint => {
            Class::Votes
        }
        Block | Wanted | StreamSlice | Commands | Evidence | Fetched | Chunk | Past | Piece => {
            Class::Bulk
        }
        CrewSlice | Stretch | Clock | Council | Offer => Class::Bulk,
        // It must not fall behind its sender's votes.
        Complaint | Idle => Class::Votes,
        // They measure how long inputs wait.
        Probe | Echo => Class::Bulk,
    }
}

/// A frame begins with its heartbeat, which is an `Option`. Bulk has none, and has its mark there.
fn write_start(
    class: Class,
    heartbeat: Option<Heartbeat>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    match (class, heartbeat) {
        (Class::Bulk, None) => Class::BULK_MARK.serialize(writer),
        _ => heartbeat.serialize(writer),
    }
}

fn read_start(reader: &mut impl io::Read) -> io::Result<Option<Heartbeat>> {
    match u8::deserialize_reader(reader)? {
        0 | Class::BULK_MARK => Ok(None),
        1 => Heartbeat::deserialize_reader(reader).map(Some),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

impl BorshSerialize for PeerFrame {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_start(self.class(), self.heartbeat, writer)?;
        self.envelopes.serialize(writer)
    }
}

impl BorshDeserialize for PeerFrame {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self { heartbeat: read_start(reader)?, envelopes: Vec::deserialize_reader(reader)? })
    }
}

/// The most envelopes in a frame. There is a limit because even skipping one takes some time.
const FRAME_ENVELOPES_MAX: u32 = 1 << 16;
/// The most fields that a message may have. The largest block has about four for each input.
const FIELDS_MAX: usize = 1 << 17;
const _: () = assert!(FIELDS_MAX >= 5 * CREW_INPUTS_MAX && FIELDS_MAX >= COMMANDS_BYTES_MAX / 3);

/// An envelope whose message has not been decoded.
pub(crate) struct Unopened<'a> {
    pub region: RegionId,
    bytes: &'a [u8],
}

impl<'a> Unopened<'a> {
    fn take(frame: &mut &'a [u8]) -> io::Result<Self> {
        let (region, length) = <(RegionId, u32)>::deserialize(frame)?;
        let bytes = frame.split_off(..length as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
        let kind = bytes.first().and_then(|tag| MessageKind::from_repr((*tag).into()));
        kind.filter(|kind| bytes.len() <= bytes_max(*kind)).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { region, bytes })
    }

    /// The message, and what decoding it has cost.
    pub fn open(&self) -> (Result<Message, DecodeError>, Work) {
        decode_metered(self.bytes, FIELDS_MAX)
    }
}

/// No honest message of this kind is longer.
fn bytes_max(kind: MessageKind) -> usize {
    use MessageKind::*;
    /// Room for two certificates of the largest group.
    const SMALL: usize = 64 << 10;
    match kind {
        Vote | Polka | Head | Rejoin | Doubt | RetransmitRequest | Evidence | Fetch
        | FetchChunk | FetchPast | FetchPiece | NoCheckpoint | Probe | Echo | Offer | RoundTrip
        | Holds => SMALL,
        Complaint | Idle | Remembers => SMALL,
        Want => SMALL + BLOCK_INPUTS_MAX * size_of::<(RegionId, Hash)>(),
        Outline => SMALL + CREW_INPUTS_MAX * size_of::<(RegionId, Hash)>() + BILL_BYTES_MAX,
        Clock | Council | Editions => {
            SMALL + BILL_BYTES_MAX + RECORDERS_BYTES_MAX + CONVICTIONS_BYTES_MAX
        }
        Commands | Wanted => SMALL + COMMANDS_BYTES_MAX,
        CrewSlice => SMALL + BULK_ROOM_BYTES,
        Piece => SMALL + CHUNK_BYTES_MAX,
        // These may be long, because nearly all of each stays undecoded until a certificate has
        // vouched for it.
        Block | StreamSlice | Stretch | Fetched | Chunk | Past => PEER_FRAME_BYTES_MAX,
    }
}

/// The envelopes at the end of a frame that have yet to be read.
#[derive(Clone, Copy)]
pub(crate) struct Unread {
    offset: usize,
    pub count: u32,
}

impl Unread {
    pub fn next<'a>(&mut self, frame: &'a [u8]) -> Option<io::Result<Unopened<'a>>> {
        self.count = self.count.checked_sub(1)?;
        let mut rest = &frame[self.offset..];
        let envelope = Unopened::take(&mut rest);
        self.offset = frame.len() - rest.len();
        Some(envelope)
    }
}

impl PeerFrame {
    /// It is bulk if it has any bulk and no heartbeat.
    pub fn class(&self) -> Class {
        let class = self.envelopes.iter().map(class_of).max();
        class.filter(|_| self.heartbeat.is_none()).unwrap_or(Class::Votes)
    }

    /// Finds the envelopes without decoding them, so that the reader can stop between any
    /// two. After an error the rest of the frame means nothing.
    pub(crate) fn open(mut frame: &[u8]) -> io::Result<(Option<Heartbeat>, Unread)> {
        let length = frame.len();
        let (heartbeat, count) = (read_start(&mut frame)?, u32::deserialize(&mut frame)?);
        if length > PEER_FRAME_BYTES_MAX || count > FRAME_ENVELOPES_MAX {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok((heartbeat, Unread { offset: length - frame.len(), count }))
    }
}

/// Writes these in as few frames as a peer will read. `frame` is only a buffer.
pub(crate) fn write_plain(
    class: Class,
    mut heartbeat: Option<Heartbeat>,
    envelopes: &[impl Borrow<Envelope>],
    frame: &mut Vec<u8>,
    mut send: impl FnMut(&[u8]),
) {
    let mut envelopes = envelopes.iter();
    while heartbeat.is_some() || envelopes.len() > 0 {
        frame.clear();
        write_start(class, heartbeat.take(), frame).expect("writing to memory cannot fail");
        let (count_at, mut count) = (frame.len(), 0_u32);
        encode_into(&count, frame);
        while frame.len() < FRAME_BYTES_FULL
            && count < FRAME_ENVELOPES_MAX
            && let Some(envelope) = envelopes.next()
        {
            envelope.borrow().encode_into(frame);
            count += 1;
        }
        frame[count_at..][..size_of::<u32>()].copy_from_slice(&count.to_le_bytes());
        send(frame);
    }
    frame.clear();
    frame.shrink_to(FRAME_BYTES_FULL);
}

#[cfg(test)]
mod tests;
