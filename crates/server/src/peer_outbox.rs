//! Gathers all that the replicas have for one peer into one frame.

use std::{collections::BTreeMap, io};

use baton_group::{Envelope, Heartbeat, Message, MessageKind};
use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::tuning::FRAME_BYTES_FULL;

/// The only kind of frame that servers send each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerFrame {
    pub heartbeat: Option<Heartbeat>,
    pub envelopes: Vec<Envelope>,
}

/// The most envelopes in a frame. There is a limit because even skipping one takes some time.
const FRAME_ENVELOPES_MAX: u32 = 1 << 16;
/// The most fields that a message may have. The largest block has about four for each input.
const FIELDS_MAX: usize = 1 << 17;
const _: () = assert!(FIELDS_MAX >= 8 * BLOCK_INPUTS_MAX && FIELDS_MAX >= COMMANDS_BYTES_MAX / 3);

/// An envelope whose message has not been decoded.
pub(crate) struct Unopened<'a> {
    pub region: RegionId,
    pub kind: MessageKind,
    bytes: &'a [u8],
}

impl<'a> Unopened<'a> {
    fn take(frame: &mut &'a [u8]) -> io::Result<Self> {
        let (region, length) = <(RegionId, u32)>::deserialize(frame)?;
        let bytes = frame.split_off(..length as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
        let kind = bytes.first().and_then(|tag| MessageKind::from_repr((*tag).into()));
        let kind = kind.filter(|kind| bytes.len() <= bytes_max(*kind));
        Ok(Self { region, kind: kind.ok_or(io::ErrorKind::InvalidData)?, bytes })
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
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
        Vote | Polka | Head | Rejoin | RetransmitRequest | Evidence | Fetch | FetchChunk
        | FetchPast => SMALL,
        Outline | Want => SMALL + BLOCK_INPUTS_MAX * size_of::<(RegionId, Hash)>(),
        Commands | Wanted => SMALL + COMMANDS_BYTES_MAX,
        // These may be long, because nearly all of each stays undecoded until a certificate has
        // vouched for it.
        Block | StreamSlice | Fetched | Chunk | Past => PEER_FRAME_BYTES_MAX,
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
    /// Finds the envelopes without decoding them, so that the reader can skip those that their
    /// sender cannot pay for. After an error the rest of the frame means nothing.
    pub(crate) fn open(mut frame: &[u8]) -> io::Result<(Option<Heartbeat>, Unread)> {
        let length = frame.len();
        let (heartbeat, count) = <(Option<Heartbeat>, u32)>::deserialize(&mut frame)?;
        if length > PEER_FRAME_BYTES_MAX || count > FRAME_ENVELOPES_MAX {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok((heartbeat, Unread { offset: length - frame.len(), count }))
    }
}

#[derive(Default)]
struct PendingFrame {
    heartbeat: Option<Heartbeat>,
    count: u32,
    /// The envelopes, already encoded, so that one which goes to many peers is encoded only once.
    bytes: Vec<u8>,
}

impl PendingFrame {
    fn send(&mut self, to: ServerId, frame: &mut Vec<u8>, out: &mut dyn Outlet) {
        frame.clear();
        encode_into(&(self.heartbeat.take(), std::mem::take(&mut self.count)), frame);
        frame.append(&mut self.bytes);
        self.bytes.shrink_to(FRAME_BYTES_FULL);
        out.send(Link::Server(to), frame);
    }
}

#[derive(Default)]
pub(crate) struct PeerOutbox {
    /// A running total of the bytes queued for all peers. It is used to charge a peer for our
    /// answers.
    pub bytes: usize,
    pending_frames: BTreeMap<ServerId, PendingFrame>,
    envelope: Vec<u8>,
    frame: Vec<u8>,
}

impl PeerOutbox {
    pub fn heartbeat(&mut self, to: ServerId, heartbeat: Heartbeat) {
        self.pending_frames.entry(to).or_default().heartbeat = Some(heartbeat);
    }

    pub fn add(
        &mut self,
        to: impl Iterator<Item = ServerId>,
        envelope: &Envelope,
        out: &mut dyn Outlet,
    ) {
        self.envelope.clear();
        for server in to {
            if self.envelope.is_empty() {
                envelope.encode_into(&mut self.envelope);
            }
            let pending = self.pending_frames.entry(server).or_default();
            pending.count += 1;
            pending.bytes.extend_from_slice(&self.envelope);
            self.bytes += self.envelope.len();
            if pending.bytes.len() >= FRAME_BYTES_FULL || pending.count == FRAME_ENVELOPES_MAX {
                pending.send(server, &mut self.frame, out);
            }
        }
    }

    pub fn send(&mut self, out: &mut dyn Outlet) {
        for (server, pending) in self
            .pending_frames
            .iter_mut()
            .filter(|(_, pending)| pending.count > 0 || pending.heartbeat.is_some())
        {
            pending.send(*server, &mut self.frame, out);
        }
    }
}

#[cfg(test)]
mod tests;
