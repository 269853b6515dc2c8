//! Holds what has arrived until its sender's turn comes. Meanwhile its connection is not read, so
//! the rest waits in the sockets and then at the sender, and takes none of our memory.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    vec,
};

use baton_group::{Envelope, Message};
use baton_protocol::*;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Payer;
use crate::{
    PeerFrame,
    peer_frame::Unread,
    tuning::{PENALTY, QUEUE_BYTES_MAX},
};

/// What even an empty frame takes in a queue.
const FRAME_BYTES_LEAST: usize = 128;
/// About how many times its length in Borsh a message takes in memory.
const UNPACKED_GROWTH: usize = 3;
/// A second copy comes within a tick of the first, and few of a server's borders have a crowd at once.
const STRETCHES_KEPT: usize = 4;

/// A frame, or what is left of one in the middle of which a turn ran out.
pub(crate) enum Waiting {
    Frame(Bytes),
    Envelopes(Bytes, Unread),
    Unpacked(vec::IntoIter<Envelope>),
    Commands(vec::IntoIter<SignedCommands>),
}

impl Waiting {
    fn bytes(&self) -> usize {
        FRAME_BYTES_LEAST
            + match self {
                Self::Frame(frame) | Self::Envelopes(frame, _) => frame.len(),
                Self::Unpacked(all) => {
                    all.as_slice().iter().map(|it| UNPACKED_GROWTH * it.message.size()).sum()
                }
                Self::Commands(all) => all.as_slice().iter().map(SignedCommands::footprint).sum(),
            }
    }
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<(Waiting, usize)>,
    bytes: usize,
}

pub(crate) struct Reader {
    world: Arc<World>,
    /// None of these is empty.
    queues: BTreeMap<(Link, Class), Queue>,
    /// The last one that was emptied. Most frames are read at once, and so all pass through this.
    spare: Queue,
    bytes: FxHashMap<Payer, usize>,
    ignored_until: BTreeMap<Party, Moment>,
    unpackers: FxHashMap<(Link, Class), FrameUnpacker>,
    /// The last few heavy frames that held a stretch, and what they were unpacked to. Each has a possible
    /// shape, so a copy of it is cheap however long its batches are.
    stretches: VecDeque<(Bytes, PeerFrame)>,
}

impl Reader {
    pub fn new(world: Arc<World>) -> Self {
        let (queues, spare, bytes, ignored_until, unpackers, stretches) = Default::default();
        Self { world, queues, spare, bytes, ignored_until, unpackers, stretches }
    }

    pub fn payer(&self, link: Link, class: Class) -> Payer {
        match (link, class) {
            (Link::Server(server), Class::Votes) => Payer::Votes(server),
            (Link::Server(server), Class::Bulk) => {
                Payer::Bulk(self.world.edition().agency_of(server))
            }
            (Link::Client { agency, .. }, _) => Payer::Requests(agency),
        }
    }

    /// The link to close before this payer may queue more. A connection that has frames waiting is
    /// not read, so it takes a great many connections, or the longest of frames, to come to this.
    pub fn hoarder(&self, payer: Payer) -> Option<Link> {
        self.bytes.get(&payer).filter(|bytes| **bytes >= QUEUE_BYTES_MAX)?;
        let own =
            self.queues.iter().filter(|((link, class), _)| self.payer(*link, *class) == payer);
        own.max_by_key(|(_, queue)| queue.bytes).map(|((link, _), _)| *link)
    }

    pub fn push(&mut self, link: Link, class: Class, waiting: Waiting) {
        let bytes = waiting.bytes();
        self.grow(link, class, bytes).push_back((waiting, bytes));
    }

    /// Puts what is left of a frame back at the front of its queue.
    pub fn put_back(&mut self, link: Link, class: Class, waiting: Waiting) {
        let bytes = waiting.bytes();
        self.grow(link, class, bytes).push_front((waiting, bytes));
    }

    fn grow(&mut self, link: Link, class: Class, bytes: usize) -> &mut VecDeque<(Waiting, usize)> {
        *self.bytes.entry(self.payer(link, class)).or_default() += bytes;
        let queue = self.queues.entry((link, class)).or_insert_with(|| mem::take(&mut self.spare));
        queue.bytes += bytes;
        &mut queue.frames
    }

    pub fn pop(&mut self, link: Link, class: Class) -> Option<Waiting> {
        let queue = self.queues.get_mut(&(link, class))?;
        let (waiting, bytes) = queue.frames.pop_front()?;
        queue.bytes -= bytes;
        if queue.frames.is_empty() {
            self.spare = self.queues.remove(&(link, class)).unwrap_or_default();
        }
        self.bytes.entry(self.payer(link, class)).and_modify(|held| *held -= bytes);
        Some(waiting)
    }

    pub fn forget(&mut self, link: Link) {
        for class in [Class::Votes, Class::Bulk] {
            while self.pop(link, class).is_some() {}
            self.unpackers.remove(&(link, class));
        }
    }

    /// Unpacks a server's next packed frame. If that leaves the connection's memory out of step, the
    /// link is closed.
    pub fn unpack(
        &mut self,
        link: Link,
        frame: &Bytes,
        out: &mut dyn Outlet,
    ) -> (Unpacked<Option<PeerFrame>>, Work) {
        // A stretch comes from f+1 servers in the very same bytes, and a crowd's takes milliseconds to unpack.
        if let Some((_, unpacked)) = self.stretches.iter().find(|(seen, _)| seen == frame) {
            return (Ok(Some(unpacked.clone())), Work::bytes(frame.len()));
        }
        let unpacker = self.unpackers.entry((link, Class::of(link, frame))).or_default();
        let unpacked = PeerFrame::read_packed(&self.world, unpacker, frame);
        if unpacker.is_lost() {
            self.forget(link);
            out.close(link);
        }
        if let (Ok(Some(read)), true) = (&unpacked.0, stands_alone(frame))
            && let [Envelope { message: Message::Stretch(stretch), .. }] = &read.envelopes[..]
            && stretch.is_possible(&self.world)
        {
            self.stretches.truncate(STRETCHES_KEPT - 1);
            self.stretches.push_front((frame.clone(), read.clone()));
        }
        unpacked
    }

    pub fn waiting_bytes(&self, link: Link, class: Class) -> usize {
        self.queues.get(&(link, class)).map_or(0, |queue| queue.bytes)
    }

    pub fn pause_waiting(&self, out: &mut dyn Outlet) {
        self.queues.keys().for_each(|(link, class)| out.pause(*link, *class));
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.values().sum()
    }

    /// The part of that which came from this agency's servers and clients.
    pub fn held_for(&self, agency: AgencyId) -> usize {
        let is_its = |payer: Payer| match payer {
            Payer::Votes(server) => self.world.edition().agency_of(server) == agency,
            _ => [Payer::Bulk(agency), Payer::Requests(agency)].contains(&payer),
        };
        self.bytes.iter().filter(|(payer, _)| is_its(**payer)).map(|(_, bytes)| bytes).sum()
    }

    /// From now on, and for a while, this server's or agency's messages are read and not acted on.
    pub fn penalise(&mut self, now: Moment, link: Link) {
        self.ignored_until.insert(link.party(), now + PENALTY);
    }

    pub fn ignores(&self, now: Moment, link: Link) -> bool {
        self.ignored_until.get(&link.party()).is_some_and(|until| now < *until)
    }
}
