//! Gathers all that the replicas have for one peer into one frame.

use std::{collections::BTreeMap, io};

use baton_group::{Envelope, Pulse};
use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

/// All that passes between servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerFrame {
    pub pulse: Option<Pulse>,
    pub envelopes: Vec<Envelope>,
}

/// A frame is sent once it is this full, which keeps it well inside the limit on frames.
const FRAME_BYTES_FULL: usize = 1 << 20;
/// Room for a frame that is nearly full, and then the longest message: a block, or fetched blocks.
const FRAME_BYTES_MAX: usize = BLOCK_INPUT_BYTES_MAX + 4 * FRAME_BYTES_FULL;

impl PeerFrame {
    /// Decodes the envelopes only as they are taken, so that the reader can stop when it has spent
    /// enough on this sender. Millions of tiny ones would take gigabytes at once.
    pub(crate) fn open(
        mut frame: &[u8],
    ) -> io::Result<(Option<Pulse>, impl Iterator<Item = io::Result<Envelope>>)> {
        if frame.len() > FRAME_BYTES_MAX {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (pulse, count) = <(Option<Pulse>, u32)>::deserialize(&mut frame)?;
        Ok((pulse, (0..count).map(move |_| Envelope::deserialize(&mut frame))))
    }
}

#[derive(Default)]
struct Bag {
    pulse: Option<Pulse>,
    count: u32,
    /// The envelopes, encoded: one that goes to many peers is encoded once.
    bytes: Vec<u8>,
}

impl Bag {
    fn send(&mut self, to: ServerId, frame: &mut Vec<u8>, out: &mut dyn Outlet) {
        frame.clear();
        encode_into(&(self.pulse.take(), std::mem::take(&mut self.count)), frame);
        frame.append(&mut self.bytes);
        self.bytes.shrink_to(FRAME_BYTES_FULL);
        out.send(Link::Server(to), frame);
    }
}

#[derive(Default)]
pub(crate) struct Post {
    bags: BTreeMap<ServerId, Bag>,
    envelope: Vec<u8>,
    frame: Vec<u8>,
}

impl Post {
    pub fn pulse(&mut self, to: ServerId, pulse: Pulse) {
        self.bags.entry(to).or_default().pulse = Some(pulse);
    }

    /// Returns the bytes that it took, over all the recipients.
    pub fn add(
        &mut self,
        to: impl Iterator<Item = ServerId>,
        envelope: &Envelope,
        out: &mut dyn Outlet,
    ) -> usize {
        self.envelope.clear();
        let mut total = 0;
        for server in to {
            if self.envelope.is_empty() {
                encode_into(envelope, &mut self.envelope);
            }
            let bag = self.bags.entry(server).or_default();
            bag.count += 1;
            bag.bytes.extend_from_slice(&self.envelope);
            total += self.envelope.len();
            if bag.bytes.len() >= FRAME_BYTES_FULL {
                bag.send(server, &mut self.frame, out);
            }
        }
        total
    }

    pub fn send(&mut self, out: &mut dyn Outlet) {
        for (server, bag) in
            self.bags.iter_mut().filter(|(_, bag)| bag.count > 0 || bag.pulse.is_some())
        {
            bag.send(*server, &mut self.frame, out);
        }
    }
}
