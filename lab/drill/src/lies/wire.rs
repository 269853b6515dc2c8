//! Frames opened into letters that a lie can work on, and sealed into frames again.

use std::collections::{BTreeMap, VecDeque};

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
#[derive(Default)]
pub(super) struct Wire {
    held: VecDeque<(Moment, Link, Vec<u8>)>,
    held_bytes: BTreeMap<Link, usize>,
    pub requests: Vec<(ServerId, Vec<u8>)>,
}

impl Wire {
    pub fn tap<'a>(&'a self, out: &'a dyn Outlet) -> Tap<'a> {
        Tap { letters: Vec::new(), wire: self, out }
    }

    pub fn backlog(&self, to: Link, out: &dyn Outlet) -> usize {
        out.backlog(to) + self.held_bytes.get(&to).copied().unwrap_or(0)
    }

    pub fn enqueue(&mut self, at: Moment, letters: Vec<Letter>, out: &dyn Outlet) {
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
                        self.hold(at, Link::Server(to), encode(frame), out);
                        pending_frames.remove(&to);
                    }
                }
                Letter::Client(to, response) => self.hold(at, to, encode(&response), out),
                Letter::Raw(to, frame) => self.hold(at, to, frame, out),
                Letter::Request(to, frame) => self.requests.push((to, frame)),
            }
        }
        for (to, (frame, _)) in pending_frames {
            self.hold(at, Link::Server(to), encode(&frame), out);
        }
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
