//! Frames opened into letters that a lie can work on, and sealed into frames again.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_group::{Envelope, Heartbeat, Message};
use baton_protocol::*;
use baton_server::PeerFrame;

/// A liar adds nothing to a queue this long, so its own memory is bounded too.
const BACKLOG_BYTES_MAX: usize = 16 << 20;
/// As full as an honest server lets a frame get.
const FRAME_BYTES_FULL: usize = 1 << 20;

pub(super) enum Letter {
    Heartbeat(ServerId, Heartbeat),
    Peer(ServerId, Envelope),
    Client(Link, Response),
    /// A whole frame, sent as it is.
    Raw(Link, Vec<u8>),
    /// An encoded [`Request`] that the liar's agency sends as a client, over a link of its own.
    Request(ServerId, Vec<u8>),
}

pub(super) fn frame_of(region: RegionId, messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    let envelopes = messages.into_iter().map(|message| Envelope { region, message }).collect();
    encode(&PeerFrame { heartbeat: None, envelopes })
}

/// A packed frame that stands alone, and holds however much it is given.
pub(super) fn packed_frame_of(world: &World, region: RegionId, messages: Vec<Message>) -> Vec<u8> {
    let envelopes = messages.into_iter().map(|message| Envelope { region, message }).collect();
    let (contents, mut frame) = (PeerFrame { heartbeat: None, envelopes }, Vec::new());
    FramePacker::without_memory().pack(world, &mut frame, |to| contents.pack(to));
    frame[0] |= if contents.class() == Class::Bulk { Class::BULK_MARK } else { 0 };
    frame
}

/// A packed frame that stands alone, if the response has one.
pub(super) fn packed(world: &World, response: &Response) -> Option<Vec<u8>> {
    let delivery = match response.clone() {
        Response::Block(block) => Delivery::Block(block),
        Response::Summary(summary) => Delivery::Summary(summary),
        Response::Preview(preview) => preview,
        _ => return None,
    };
    let frame = PackedBlock::of(world, &delivery).frame(world);
    (encoded_len(response) <= unpacked_blocks_max(frame.len())).then_some(frame)
}

/// Catches what the node sends.
pub(super) struct Tap<'a> {
    pub letters: Vec<Letter>,
    wire: &'a Wire,
    out: &'a dyn Outlet,
}

impl Outlet for Tap<'_> {
    fn send(&mut self, to: Link, frame: &[u8]) {
        const OURS: &str = "the node's own frames decode";
        match to {
            Link::Server(server) => {
                let PeerFrame { heartbeat, envelopes } = decode(frame).expect(OURS);
                self.letters
                    .extend(heartbeat.map(|heartbeat| Letter::Heartbeat(server, heartbeat)));
                self.letters.extend(envelopes.into_iter().map(|each| Letter::Peer(server, each)));
            }
            client => self.letters.push(Letter::Client(client, decode(frame).expect(OURS))),
        }
    }

    fn backlog(&self, to: Link) -> usize {
        self.wire.backlog(to, self.out)
    }
}

/// Frames that wait for their time. None passes another.
pub(super) struct Wire {
    world: Arc<World>,
    held: VecDeque<(Moment, Link, Vec<u8>)>,
    held_bytes: BTreeMap<Link, usize>,
    pub requests: Vec<(ServerId, Vec<u8>)>,
}

impl Wire {
    pub fn new(world: Arc<World>) -> Self {
        let (held, held_bytes, requests) = Default::default();
        Self { world, held, held_bytes, requests }
    }

    pub fn tap<'a>(&'a self, out: &'a dyn Outlet) -> Tap<'a> {
        Tap { letters: Vec::new(), wire: self, out }
    }

    pub fn backlog(&self, to: Link, out: &dyn Outlet) -> usize {
        out.backlog(to) + self.held_bytes.get(&to).copied().unwrap_or(0)
    }

    /// With `packs`, the frames are packed where the link allows. Each stands alone, so the node's own
    /// packing goes on from where it stopped when the lie is over.
    pub fn enqueue(&mut self, at: Moment, letters: Vec<Letter>, packs: bool, out: &dyn Outlet) {
        let mut pending_frames = BTreeMap::<ServerId, (PeerFrame, usize)>::new();
        for letter in letters {
            match letter {
                Letter::Heartbeat(to, heartbeat) => {
                    pending_frames.entry(to).or_default().0.heartbeat = Some(heartbeat)
                }
                Letter::Peer(to, envelope) => {
                    let (frame, bytes) = pending_frames.entry(to).or_default();
                    *bytes += encoded_len(&envelope);
                    frame.envelopes.push(envelope);
                    if *bytes >= FRAME_BYTES_FULL {
                        self.hold_for_peer(at, Link::Server(to), frame, packs, out);
                        pending_frames.remove(&to);
                    }
                }
                Letter::Client(to, response) => {
                    let packs = packs && out.carries_packed(to);
                    let frame = packs.then(|| packed(&self.world, &response)).flatten();
                    self.hold(at, to, frame.unwrap_or_else(|| encode(&response)), out);
                }
                Letter::Raw(to, frame) => self.hold(at, to, frame, out),
                Letter::Request(to, frame) => self.requests.push((to, frame)),
            }
        }
        for (to, (frame, _)) in pending_frames {
            self.hold_for_peer(at, Link::Server(to), &frame, packs, out);
        }
    }

    fn hold_for_peer(
        &mut self,
        at: Moment,
        to: Link,
        frame: &PeerFrame,
        packs: bool,
        out: &dyn Outlet,
    ) {
        if !(packs && out.carries_packed(to)) {
            return self.hold(at, to, encode(frame), out);
        }
        let (world, packer) = (self.world.clone(), &mut FramePacker::without_memory());
        let contents = (frame.class(), frame.heartbeat, &frame.envelopes[..]);
        PeerFrame::write_packed(&world, packer, contents, &mut Vec::new(), |frame| {
            self.hold(at, to, frame.to_vec(), out)
        });
    }

    fn hold(&mut self, at: Moment, to: Link, frame: Vec<u8>, out: &dyn Outlet) {
        if self.backlog(to, out) < BACKLOG_BYTES_MAX {
            *self.held_bytes.entry(to).or_default() += frame.len();
            self.held.push_back((at, to, frame));
        }
    }

    pub fn release(&mut self, now: Moment, out: &mut dyn Outlet) {
        while let Some((_, to, frame)) = self.held.pop_front_if(|(at, ..)| *at <= now) {
            self.held_bytes.entry(to).and_modify(|bytes| *bytes -= frame.len());
            out.send(to, &frame);
        }
    }

    pub fn next_release(&self) -> Moment {
        self.held.front().map_or(Moment::NEVER, |(at, ..)| *at)
    }

    pub fn forget(&mut self, link: Link) {
        self.held.retain(|(_, to, _)| *to != link);
        self.held_bytes.remove(&link);
    }
}
