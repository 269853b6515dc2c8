//! Holds what the replicas have for other servers, as messages, and makes frames of them at the last
//! moment. Votes leave in the step that made them. Bulk leaves when its connection has room.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem, slice,
    sync::Arc,
};

use baton_group::{Envelope, Heartbeat, Lacking, Message, MessageKind, Want};
use baton_protocol::*;
use smallvec::{SmallVec, smallvec};

use super::{HeavyLane, Mark};
use crate::{
    PeerFrame,
    peer_frame::{self, class_of, packing_cost},
    tuning::{BLOCKED_RETRY, QUEUE_BYTES_MAX},
};

/// What a message is good for, so that we can tell that a request for it has crossed it on the way.
#[derive(Clone, PartialEq)]
enum Purpose {
    /// It carries these streams, each from one region to another.
    Streams(SmallVec<[(RegionId, RegionId); 8]>),
    Answers(Arc<Envelope>),
}

struct Queued {
    envelope: Arc<Envelope>,
    bytes: usize,
    purpose: Option<Purpose>,
}

/// Messages of one flow keep their order. Flows take turns.
type Flow = (RegionId, usize);

impl Queued {
    fn is_heavy(&self) -> bool {
        self.bytes >= BULK_ROOM_BYTES
    }

    fn flow(&self) -> Flow {
        use MessageKind::*;
        let kind = match MessageKind::from(&self.envelope.message) {
            // A probe's echo is the receipt for the inputs that were forwarded before it.
            Commands | StreamSlice | Evidence => Probe,
            // Its certificate follows in a stream slice.
            Stretch => Probe,
            other => other,
        };
        (self.envelope.region, kind as usize)
    }
}

#[derive(Default)]
struct Peer {
    heartbeat: Option<Heartbeat>,
    votes: Vec<Arc<Envelope>>,
    bulk: Vec<Queued>,
    /// With what is parked.
    bulk_bytes: usize,
    /// The latest echo for each region that has one in `bulk`, which it will stand in for. It answers
    /// the earlier probes too, and they would all leave in the same round. So probing fills no queue.
    echoes: BTreeMap<RegionId, Arc<Envelope>>,
    /// A running total of the bulk that has been handed to the connection.
    handed: usize,
    /// What may still be in the connection's queue, each with the value of `handed` after it.
    leaving: VecDeque<(usize, Purpose)>,
    lane: HeavyLane,
    /// The flows that wait for a heavy message of theirs to leave. They have nothing in `bulk`.
    parked: BTreeMap<Flow, (Mark, Vec<Queued>)>,
}

impl Peer {
    fn push(&mut self, queued: Queued) {
        let Envelope { region, message } = &*queued.envelope;
        let is_echo = matches!(message, Message::Echo(_));
        if !is_echo || self.echoes.insert(*region, queued.envelope.clone()).is_none() {
            self.bulk_bytes += queued.bytes;
            let parked = self.parked.get_mut(&queued.flow());
            parked.map_or(&mut self.bulk, |(_, parked)| parked).push(queued);
        }
    }

    fn queued(&self) -> impl Iterator<Item = &Queued> {
        self.bulk.iter().chain(self.parked.values().flat_map(|(_, parked)| parked))
    }

    /// What to send for something that has been taken from `bulk`.
    fn latest(&mut self, Queued { envelope, .. }: &Queued) -> Arc<Envelope> {
        let is_echo = matches!(envelope.message, Message::Echo(_));
        let echo = is_echo.then(|| self.echoes.remove(&envelope.region)).flatten();
        echo.unwrap_or_else(|| envelope.clone())
    }

    fn forget_what_has_left(&mut self, backlog: usize) {
        let left = self.handed.saturating_sub(backlog);
        while self.leaving.pop_front_if(|(end, _)| *end <= left).is_some() {}
    }

    /// Takes about one connection's worth from each flow, with the lightest flows first. So a busy
    /// region's messages hold up other regions' by that much, and not by all that have piled up.
    fn take_round(&mut self) -> Vec<Queued> {
        if self.bulk_bytes <= BULK_ROOM_BYTES {
            return mem::take(&mut self.bulk);
        }
        let mut taken = BTreeMap::new();
        let mut round = Vec::from_iter(self.bulk.extract_if(.., |queued| {
            let taken = taken.entry(queued.flow()).or_insert(0);
            let fits = *taken < BULK_ROOM_BYTES;
            *taken += if fits { queued.bytes } else { 0 };
            fits
        }));
        round.sort_by_key(|queued| taken[&queued.flow()]);
        round
    }

    fn send_bulk(&mut self, to: Link, framer: &mut Framer, out: &mut dyn Outlet) {
        while self.bulk_bytes > 0
            && out.ordinary_backlog(to) < BULK_ROOM_BYTES
            && self.send_round(to, framer, out)
        {}
    }

    /// Hands the connection one round, and returns whether there was anything in it.
    fn send_round(&mut self, to: Link, framer: &mut Framer, out: &mut dyn Outlet) -> bool {
        self.forget_what_has_left(out.backlog(to));
        let has_left = |_: &Flow, (mark, _): &mut (Mark, _)| self.lane.has_left(*mark, to, out);
        self.bulk.extend(self.parked.extract_if(.., has_left).flat_map(|(_, (_, parked))| parked));
        let round = self.take_round();
        self.bulk_bytes -= round.iter().map(|it| it.bytes).sum::<usize>();
        for part in round.chunk_by(|a, b| !a.is_heavy() && !b.is_heavy()) {
            let envelopes = Vec::from_iter(part.iter().map(|it| self.latest(it)));
            let (is_packed, is_heavy) = (out.carries_packed(to), part[0].is_heavy());
            let remembered_by = (!is_heavy).then_some(to);
            framer.write(is_packed, remembered_by, (Class::Bulk, None, &envelopes), |frame| {
                self.handed += frame.len();
                if is_heavy {
                    let (flow, mark) = (part[0].flow(), self.lane.send(to, frame, out));
                    let rest = self.bulk.extract_if(.., |it| it.flow() == flow).collect();
                    self.parked.insert(flow, (mark, rest));
                } else {
                    out.send(to, frame);
                }
            });
            let purposes = part.iter().filter_map(|queued| queued.purpose.clone());
            self.leaving.extend(purposes.map(|purpose| (self.handed, purpose)));
        }
        !round.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct AnswerCost {
    pub bytes: usize,
    /// On a link that carries packed frames.
    pub packing: Work,
}

pub(crate) struct Sender {
    framer: Framer,
    peers: BTreeMap<ServerId, Peer>,
    /// The request that is being answered, and the cost of what has been queued for it.
    answering: Option<(Arc<Envelope>, AnswerCost)>,
}

impl Sender {
    pub fn new(world: Arc<World>) -> Self {
        let framer =
            Framer { world, packers: BTreeMap::new(), frame: Vec::new(), heavy: Vec::new() };
        Self { framer, peers: BTreeMap::new(), answering: None }
    }

    /// The link has new connections, which remember nothing.
    pub fn on_up(&mut self, server: ServerId) {
        self.framer.packers.retain(|(to, _), _| *to != Link::Server(server));
    }

    pub fn heartbeat(&mut self, to: ServerId, heartbeat: Heartbeat) {
        self.peers.entry(to).or_default().heartbeat = Some(heartbeat);
    }

    pub fn add(&mut self, to: impl IntoIterator<Item = ServerId>, envelope: Envelope) {
        // Every answer is bulk, or asking would be a way to fill our link with what nothing paces.
        let class = if self.answering.is_some() { Class::Bulk } else { class_of(&envelope) };
        let envelope = Arc::new(envelope);
        let mut size = None;
        let mut size = || *size.get_or_insert_with(|| envelope.message.size());
        let purpose = match (&envelope.message, &self.answering) {
            (Message::StreamSlice(slice), _) => {
                Some(Purpose::Streams(smallvec![(slice.source(), slice.to)]))
            }
            (Message::Stretch(stretch), _) => Some(Purpose::Streams(smallvec![stretch.border()])),
            (Message::CrewSlice(slice), _) => {
                Some(Purpose::Streams(slice.stretches.iter().map(Stretch::border).collect()))
            }
            (_, answering) => answering.as_ref().map(|(it, _)| Purpose::Answers(it.clone())),
        };
        for server in to {
            let (peer, envelope) = (self.peers.entry(server).or_default(), envelope.clone());
            match class {
                Class::Votes => peer.votes.push(envelope),
                Class::Bulk => {
                    if let Some((_, cost)) = &mut self.answering {
                        cost.bytes += size();
                        cost.packing = cost.packing + packing_cost(&envelope.message, size());
                    }
                    peer.push(Queued { envelope, bytes: size(), purpose: purpose.clone() });
                }
            }
        }
    }

    /// What is added from now on answers this request.
    pub fn begin_answer(&mut self, request: Envelope) {
        self.answering = Some((Arc::new(request), AnswerCost::default()));
    }

    pub fn end_answer(&mut self) -> AnswerCost {
        self.answering.take().map(|(_, cost)| cost).unwrap_or_default()
    }

    /// Whether what this request asks for has yet to leave us. Sending it twice would make a full
    /// link fuller.
    pub fn is_on_its_way(&mut self, to: ServerId, request: &Envelope, out: &dyn Outlet) -> bool {
        let Some(peer) = self.peers.get_mut(&to) else { return false };
        peer.forget_what_has_left(out.backlog(Link::Server(to)));
        let queued = || peer.queued().filter_map(|queued| queued.purpose.as_ref());
        let purposes = || queued().chain(peer.leaving.iter().map(|(_, it)| it));
        let streams = || {
            BTreeSet::from_iter(purposes().flat_map(|purpose| match purpose {
                Purpose::Streams(streams) => &streams[..],
                Purpose::Answers(_) => &[],
            }))
        };
        match &request.message {
            Message::RetransmitRequest(theirs) => {
                streams().contains(&(request.region, theirs.from))
            }
            // One that names nothing lacks the proof that a newcomer is ready.
            Message::Want(Want::Inputs(Lacking { forks, borders, commands }))
                if forks.is_empty() && commands.is_empty() && !borders.is_empty() =>
            {
                let streams = streams();
                borders.iter().all(|(from, _)| streams.contains(&(*from, request.region)))
            }
            _ => purposes().any(|it| matches!(it, Purpose::Answers(it) if **it == *request)),
        }
    }

    /// What it costs to look through all that waits for a server.
    pub fn search_cost(&self, to: ServerId) -> Work {
        let count = |peer: &Peer| peer.queued().count() + peer.leaving.len();
        Work::micros(self.peers.get(&to).map_or(0, count) / 64)
    }

    /// Whether an answer for this region would leave in the next round.
    pub fn has_room_for(&self, to: ServerId, region: RegionId) -> bool {
        let is_answer = |queued: &Queued| matches!(&queued.purpose, Some(Purpose::Answers(it)) if it.region == region);
        !self.peers.get(&to).is_some_and(|peer| peer.queued().any(is_answer))
    }

    /// The bulk for a server that the network has yet to take.
    pub fn backlog(&self, to: ServerId, out: &dyn Outlet) -> usize {
        out.backlog(Link::Server(to)) + self.peers.get(&to).map_or(0, |peer| peer.bulk_bytes)
    }

    /// Forgets the bulk for a link that has gone down.
    pub fn forget(&mut self, server: ServerId) {
        self.peers.remove(&server);
    }

    /// Hands one server's connection the bulk that it has room for, before the end of the step.
    pub fn send_bulk(&mut self, to: ServerId, out: &mut dyn Outlet) {
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.send_bulk(Link::Server(to), &mut self.framer, out);
        }
    }

    /// Hands each connection what it has room for, and returns when to try again.
    pub fn send(&mut self, now: Moment, out: &mut dyn Outlet) -> Moment {
        let mut next = Moment::NEVER;
        for (&server, peer) in &mut self.peers {
            let to = Link::Server(server);
            if peer.heartbeat.is_some() || !peer.votes.is_empty() {
                let votes = (Class::Votes, peer.heartbeat.take(), &peer.votes[..]);
                self.framer.write(out.carries_packed(to), Some(to), votes, |it| out.send(to, it));
                peer.votes.clear();
            }
            peer.send_bulk(to, &mut self.framer, out);
            if peer.bulk_bytes > QUEUE_BYTES_MAX {
                tracing::warn!(%server, "closing the link to a server that does not read");
                out.close(to);
                *peer = Peer::default();
            } else if peer.bulk_bytes > 0 {
                next = now + BLOCKED_RETRY;
            }
        }
        self.framer.heavy.clear();
        next
    }
}

/// The one place where messages become frames for a server. Nothing is dropped or reordered below
/// it, since both ends of a connection remember what it has carried.
struct Framer {
    world: Arc<World>,
    packers: BTreeMap<(Link, Class), FramePacker>,
    frame: Vec<u8>,
    /// The heavy messages that have been packed in this step. Several servers usually get each.
    heavy: Vec<(Arc<Envelope>, Vec<u8>)>,
}

impl Framer {
    /// Packed frames stand alone, unless a link remembers them.
    fn write(
        &mut self,
        is_packed: bool,
        remembered_by: Option<Link>,
        contents @ (class, heartbeat, envelopes): (Class, Option<Heartbeat>, &[Arc<Envelope>]),
        mut send: impl FnMut(&[u8]),
    ) {
        if !is_packed {
            return peer_frame::write_plain(class, heartbeat, envelopes, &mut self.frame, send);
        }
        if let Some(link) = remembered_by {
            let packer = self.packers.entry((link, class)).or_default();
            return PeerFrame::write_packed(&self.world, packer, contents, &mut self.frame, send);
        }
        for envelope in envelopes {
            if let Some((_, frame)) = self.heavy.iter().find(|(it, _)| Arc::ptr_eq(it, envelope)) {
                send(frame);
                continue;
            }
            let (packer, alone) = (&mut FramePacker::without_memory(), slice::from_ref(envelope));
            PeerFrame::write_packed(
                &self.world,
                packer,
                (class, None, alone),
                &mut self.frame,
                |it| {
                    send(it);
                    // Only the queues of the other servers can still hold it.
                    if Arc::strong_count(envelope) > 2 {
                        self.heavy.push((envelope.clone(), it.to_vec()));
                    }
                },
            );
        }
    }
}

#[cfg(test)]
mod tests;
