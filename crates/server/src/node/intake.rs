//! Takes in what happens on the links, and does the work for others when their turns come. Each piece of
//! work is charged to whoever caused it.

use std::{sync::Arc, vec};

use baton_group::{Envelope, Heartbeat, Message, Path};
use baton_protocol::*;

use super::{router::Router, services::Services};
use crate::{
    PeerFrame,
    traffic::{Payer, Reader, Requests, Task, Unchecked, Waiting},
    tuning::CLIENT_ROOM_BYTES,
};

/// Why a sender is ignored for a while.
#[derive(Debug, thiserror::Error)]
enum Offence {
    #[error("an undecodable frame")]
    Undecodable,
    #[error(transparent)]
    Unproven(#[from] ProofError),
}

/// What others have sent or asked for, and still waits.
pub(super) struct Inbox {
    reader: Reader,
    unchecked: Unchecked,
    requests: Requests,
}

impl Inbox {
    pub fn new(world: Arc<World>) -> Self {
        Self {
            reader: Reader::new(world),
            unchecked: Unchecked::default(),
            requests: Requests::default(),
        }
    }

    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    pub fn forget(&mut self, link: Link) {
        self.reader.forget(link);
        self.requests.forget(link);
    }

    /// For dealing with what waits, at this time.
    pub fn open<'a>(
        &'a mut self,
        now: Now,
        router: &'a mut Router,
        out: &'a mut dyn Outlet,
    ) -> Intake<'a> {
        Intake { now, inbox: self, router, out }
    }
}

pub(super) struct Intake<'a> {
    now: Now,
    inbox: &'a mut Inbox,
    router: &'a mut Router,
    out: &'a mut dyn Outlet,
}

impl Intake<'_> {
    pub fn on_event(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Frame(Link::Server(from), _)
                if self.router.control.members.is_only_told(from) => {}
            // An amendment may yet make it a contact, and a connection that has missed a frame is useless.
            LinkEvent::Frame(link @ Link::Server(from), _)
                if !self.router.control.members.contacts().contains(&from) =>
            {
                self.out.close(link);
            }
            LinkEvent::Frame(link, _) if self.router.clients.visitors.is_dismissed(link) => {}
            LinkEvent::Frame(link, frame) => {
                self.take_in((link, Class::of(link, &frame)), Waiting::Frame(frame))
            }
            LinkEvent::Up(link) => self.router.on_up(self.now, link, self.out),
            LinkEvent::Down(link) => {
                // A client may hang up straight after its commands.
                self.take_unchecked();
                self.router.clients.visitors.on_down(link);
                self.inbox.forget(link);
                self.router.forget(link);
            }
        }
    }

    pub fn take_postdated(&mut self) {
        while let Some((agency, signed)) = self.router.crews.take_postdated(self.now.steady) {
            let from = (Link::Client { agency, connection: 0 }, Class::Bulk);
            self.take_in(from, Waiting::Commands(vec![signed].into_iter()));
        }
    }

    /// Checks the signatures on the commands that have come, all together, and reads on.
    pub fn take_unchecked(&mut self) {
        while !self.inbox.unchecked.is_empty() {
            for (payer, work) in self.inbox.unchecked.check(&mut self.router.services.verifier) {
                // The bill comes last, so that commands which have been checked make their block.
                self.serve(payer);
                self.router.services.shares.charge(self.now.steady, payer, work);
            }
        }
    }

    /// The last part of a step: serves those who have waited. Returns when to call again.
    pub fn serve_waiting(&mut self, is_voting: bool) -> Moment {
        let mut has_read = false;
        for payer in self.router.services.shares.give_turns(self.now.steady, is_voting) {
            has_read |= self.serve(payer);
        }
        self.take_unchecked();
        self.inbox.reader.pause_waiting(self.out);
        // What was read may have given the replicas something to do.
        if has_read { self.now.steady } else { self.router.services.shares.alarm(self.now.steady) }
    }

    /// Queues a frame, and reads it at once if its sender has some of its turn left.
    fn take_in(&mut self, (link, class): (Link, Class), waiting: Waiting) {
        let payer = self.inbox.reader.payer(link, class);
        if let Some(hoarder) = self.inbox.reader.hoarder(payer) {
            tracing::warn!(link = ?hoarder, "closing a link that sends more than can be read");
            self.inbox.reader.forget(hoarder);
            self.out.close(hoarder);
            if hoarder == link {
                return;
            }
        }
        self.inbox.reader.push(link, class, waiting);
        self.line_up(payer, Task::Read(link, class));
        self.serve(payer);
    }

    fn line_up(&mut self, payer: Payer, task: Task) {
        self.router.services.shares.line_up(self.now.steady, payer, task);
    }

    /// Does a payer's tasks until its turn or its share runs out. Returns whether it read anything.
    fn serve(&mut self, payer: Payer) -> bool {
        let mut has_read = false;
        while !self.inbox.unchecked.holds_up(payer)
            && let Some((task, allowed)) = self.router.services.shares.next(self.now.steady, payer)
        {
            let (work, has_more) = match task {
                Task::Read(link, class) => (
                    self.read((link, class), allowed),
                    self.inbox.reader.waiting_bytes(link, class) > 0,
                ),
                Task::Answer(link) if self.inbox.requests.has_any(link, payer) => {
                    let work = match link {
                        Link::Server(server) => self.answer_peer(payer, server),
                        client => self.answer_client(payer, client),
                    };
                    (work, self.inbox.requests.has_any(link, payer))
                }
                Task::Answer(_) => continue,
                Task::Block(link, region) => {
                    let tip = self.router.crews.replica(region).and_then(|replica| replica.tip());
                    let tip = tip.map_or(Tick(0), |tip| tip.tick);
                    let Services { store, shares, .. } = &mut self.router.services;
                    self.router.clients.subscribers.serve(
                        (self.now.steady, payer),
                        (link, region),
                        tip,
                        store.history(),
                        shares,
                        self.out,
                    );
                    continue;
                }
            };
            let Some(work) = work else {
                self.router.services.shares.block(self.now.steady, payer, task);
                continue;
            };
            has_read |= matches!(task, Task::Read(..));
            self.router.services.shares.charge(self.now.steady, payer, work);
            if has_more {
                self.line_up(payer, task);
            }
        }
        has_read
    }

    /// Reads a connection's oldest frame, or as much of it as is `allowed`, and returns what that
    /// cost. A client that has too many questions open is not read.
    fn read(&mut self, (link, class): (Link, Class), allowed: Work) -> Option<Work> {
        if self.inbox.requests.is_full(link) {
            return None;
        }
        let mut work = Work::default();
        let Some(waiting) = self.inbox.reader.pop(link, class) else { return Some(work) };
        // Even a frame that is dropped unread has had to be received.
        let mut least = work;
        if let Waiting::Frame(frame) = &waiting {
            (work, least) = (Work::micros(5), Work::receiving(frame.len()));
        }
        let left = match link {
            Link::Server(from) => self.read_frame(from, waiting, (&mut work, allowed)),
            client => self.read_request(client, waiting, (&mut work, allowed)),
        };
        match left {
            Ok(Some(left)) => self.inbox.reader.put_back(link, class, left),
            Ok(None) => {}
            Err(why) => self.penalise(link, why),
        }
        Some(work.max(least))
    }

    /// Reads a frame, or what is left of one, and adds what that costs to `work`. It stops once that
    /// is all that is `allowed`, and then returns what is left.
    fn read_frame(
        &mut self,
        from: ServerId,
        waiting: Waiting,
        (work, allowed): (&mut Work, Work),
    ) -> Result<Option<Waiting>, Offence> {
        let is_heeded = !self.inbox.reader.ignores(self.now.steady, Link::Server(from));
        let (frame, mut unread) = match waiting {
            Waiting::Frame(frame) if self.is_spare_copy(from, &frame) => return Ok(None),
            // Even a sender that is ignored is unpacked, to keep up with its connection's memory.
            Waiting::Frame(frame) if is_packed(&frame) => {
                let (frame, unpacking) =
                    self.inbox.reader.unpack(Link::Server(from), &frame, self.out);
                *work = *work + unpacking;
                let frame = frame.map_err(|_| Offence::Undecodable)?.filter(|_| is_heeded);
                let Some(PeerFrame { heartbeat, envelopes }) = frame else { return Ok(None) };
                self.on_frame(from, heartbeat, work)?;
                return self.read_unpacked(from, envelopes.into_iter(), (work, allowed));
            }
            Waiting::Unpacked(left) if is_heeded => {
                return self.read_unpacked(from, left, (work, allowed));
            }
            Waiting::Frame(frame) => {
                let (heartbeat, unread) =
                    PeerFrame::open(&frame).map_err(|_| Offence::Undecodable)?;
                if is_heeded {
                    self.on_frame(from, heartbeat, work)?;
                }
                (frame, unread)
            }
            Waiting::Envelopes(frame, unread) if is_heeded => (frame, unread),
            _ => return Ok(None),
        };
        while is_heeded && let Some(envelope) = unread.next(&frame) {
            let unopened = envelope.map_err(|_| Offence::Undecodable)?;
            let (message, decoding) = unopened.open();
            *work = *work + decoding;
            let (region, message) = (unopened.region, message.map_err(|_| Offence::Undecodable)?);
            self.read_envelope(from, Envelope { region, message }, work)?;
            if unread.count > 0 && *work >= allowed {
                return Ok(Some(Waiting::Envelopes(frame, unread)));
            }
        }
        Ok(None)
    }

    /// A slice comes from f+1 of the neighbour's servers, and a crowd's takes milliseconds to unpack. A mate's
    /// copy says more than its batches, and is always read.
    fn is_spare_copy(&self, from: ServerId, frame: &[u8]) -> bool {
        PeerFrame::heavy_slice(&self.router.services.world, frame).is_some_and(
            |(source, to, end)| {
                let received =
                    self.router.crews.replica(to).and_then(|replica| replica.received(source));
                received >= Some(end) && !self.router.services.peers.is_mate(from)
            },
        )
    }

    fn read_unpacked(
        &mut self,
        from: ServerId,
        mut envelopes: vec::IntoIter<Envelope>,
        (work, allowed): (&mut Work, Work),
    ) -> Result<Option<Waiting>, Offence> {
        while let Some(envelope) = envelopes.next() {
            self.read_envelope(from, envelope, work)?;
            if envelopes.len() > 0 && *work >= allowed {
                return Ok(Some(Waiting::Unpacked(envelopes)));
            }
        }
        Ok(None)
    }

    /// Notes that a server has been heard from, and takes in its heartbeat.
    fn on_frame(
        &mut self,
        from: ServerId,
        heartbeat: Option<Heartbeat>,
        work: &mut Work,
    ) -> Result<(), ProofError> {
        self.router.services.peers.on_frame(from, self.now.steady);
        let Some(heartbeat) = heartbeat else { return Ok(()) };
        self.router.billed(work, |router| router.on_heartbeat(self.now, from, &heartbeat, self.out))
    }

    fn read_envelope(
        &mut self,
        from: ServerId,
        envelope: Envelope,
        work: &mut Work,
    ) -> Result<(), Offence> {
        *work = *work + Work::micros(1);
        let (region, world) = (envelope.region, self.router.services.world.clone());
        let edition = world.edition();
        let is_for_server = matches!(
            envelope.message,
            Message::Editions(_) | Message::Clock(_) | Message::Council(_)
        );
        if !is_for_server && self.router.crews.of(region).is_none() {
            return Ok(self.router.excuse(from, ProofError::Stranger)?);
        }
        let Some(payer) = Requests::payer(&envelope, edition.agency_of(from)) else {
            return Ok(self.router.on_envelope(
                self.now.steady,
                (from, work),
                envelope,
                self.out,
            )?);
        };
        let is_mate =
            edition.seat_of(region, from).is_some() || edition.former_group(region).contains(&from);
        if !(is_mate || is_for_server || matches!(envelope.message, Message::RetransmitRequest(_)))
        {
            return Ok(self.router.excuse(from, ProofError::Stranger)?);
        }
        *work = *work + self.router.services.sender.search_cost(from);
        if !self.router.services.sender.is_on_its_way(from, &envelope, self.out) {
            self.inbox.requests.file(from, payer, envelope);
            self.line_up(payer, Task::Answer(Link::Server(from)));
            if matches!(payer, Payer::Inputs(_)) {
                self.serve(payer);
            }
        }
        Ok(())
    }

    /// Answers one of a server's requests and returns what that cost, unless its link has no room.
    fn answer_peer(&mut self, payer: Payer, to: ServerId) -> Option<Work> {
        // History waits until all other bulk has gone. What is needed for a vote takes its turn.
        let backlog = match payer {
            Payer::History(_) => self.router.services.sender.backlog(to, self.out),
            _ => self.out.ordinary_backlog(Link::Server(to)),
        };
        let is_ready = |request: &Envelope| {
            matches!(request.message, Message::Head { .. })
                || (backlog < BULK_ROOM_BYTES
                    && self.router.services.sender.has_room_for(to, request.region))
        };
        let request =
            self.inbox.requests.take(self.router.services.world.edition(), to, payer, is_ready)?;
        let mut work = Work::micros(1);
        self.router.services.sender.begin_answer(request.clone());
        let result = self.router.on_envelope(self.now.steady, (to, &mut work), request, self.out);
        let cost = self.router.services.sender.end_answer();
        self.router.services.shares.charge_bytes(self.now.steady, payer, cost.bytes);
        if self.out.carries_packed(Link::Server(to)) {
            work = work + cost.packing;
        }
        // The next answer is made only when this one has left, and a busy server takes few steps.
        if self.inbox.requests.has_any(Link::Server(to), payer) {
            self.router.services.sender.send_bulk(to, self.out);
        }
        if let Err(why) = result {
            self.penalise(Link::Server(to), why.into());
        }
        Some(work)
    }

    fn penalise(&mut self, link: Link, why: Offence) {
        if self.inbox.reader.ignores(self.now.steady, link) {
            return;
        }
        tracing::warn!(?link, %why, "ignoring a sender for a while");
        self.inbox.reader.penalise(self.now.steady, link);
        // There is no use in waiting for a block from a leader whose frames we drop.
        if let Link::Server(server) = link {
            self.router.lose_touch(server);
        }
        let path = match why {
            Offence::Undecodable => Path::RefusedUndecodable,
            Offence::Unproven(why) => why.into(),
        };
        self.router.services.count(path);
    }

    /// Reads a request, or what is left of one, and adds what that costs to `work`. It stops once
    /// that is all that is `allowed`, and then returns what is left.
    fn read_request(
        &mut self,
        link: Link,
        waiting: Waiting,
        (work, allowed): (&mut Work, Work),
    ) -> Result<Option<Waiting>, Offence> {
        let (Link::Client { agency, .. }, false) =
            (link, self.inbox.reader.ignores(self.now.steady, link))
        else {
            return Ok(None);
        };
        let mut commands = match waiting {
            Waiting::Frame(frame) => {
                let (request, decoding) = Request::read(&self.router.services.world, &frame);
                *work = *work + decoding;
                match request.map_err(|_| Offence::Undecodable)? {
                    Request::Commands(all) => {
                        self.inbox.unchecked.add(
                            Payer::Requests(agency),
                            &all,
                            &self.router.services.verifier,
                        );
                        return Ok(Some(Waiting::Commands(all.into_iter())));
                    }
                    Request::Bill(part) => {
                        let from = Party::Agency(agency);
                        self.router.billed(work, |router| {
                            router.with_councillor(self.now.steady, |it, chamber| {
                                it.on_bill(chamber, from, part)
                            })
                        })?;
                        return Ok(None);
                    }
                    Request::Editions(news @ (Editions::Have(_) | Editions::Here(_))) => {
                        self.router
                            .billed(work, |router| router.on_editions(link, news, self.out))?;
                        return Ok(None);
                    }
                    request => {
                        self.on_request((agency, link), request, work);
                        return Ok(None);
                    }
                }
            }
            Waiting::Commands(left) => left,
            Waiting::Envelopes(..) | Waiting::Unpacked(_) => return Ok(None),
        };
        while let Some(signed) = commands.next() {
            *work = *work + Work::micros(1);
            self.router.billed(work, |router| {
                router.turns().with_context(self.now.steady, self.out, |crews, context| {
                    crews.on_commands(context, agency, signed)
                })
            })?;
            if commands.len() > 0 && *work >= allowed {
                return Ok(Some(Waiting::Commands(commands)));
            }
        }
        Ok(None)
    }

    /// Deals at once with a request that takes no time, and files any other.
    fn on_request(
        &mut self,
        from @ (agency, link): (AgencyId, Link),
        request: Request,
        work: &mut Work,
    ) {
        let question =
            self.router.billed(work, |Router { clients, services, crews, control, .. }| {
                clients.on_request(
                    self.now.steady,
                    (services, crews, control),
                    from,
                    request,
                    self.out,
                )
            });
        if let Some(question) = question {
            self.inbox.requests.file_question(link, question);
            self.line_up(Payer::Answers(agency), Task::Answer(link));
        }
    }

    /// Answers one of a client's questions and returns what that cost, unless its link has no room.
    fn answer_client(&mut self, payer: Payer, link: Link) -> Option<Work> {
        let has_room = self.out.backlog(link) < CLIENT_ROOM_BYTES;
        let question = has_room.then(|| self.inbox.requests.take_question(link))??;
        let mut work = Work::micros(10);
        let (response, looks) = self.router.billed(
            &mut work,
            |Router { clients, services, crews, control, .. }| {
                clients.answer(self.now.steady, (services, crews, control), link, question)
            },
        )?;
        let frame = encode(&response);
        if matches!(response, Response::Chunk(_) | Response::Run { .. }) {
            self.router.clients.subscribers.send_heavy(link, &frame, self.out);
            self.out.note_download(link);
        } else {
            self.out.send(link, &frame);
        }
        self.router.services.shares.charge_bytes(self.now.steady, payer, frame.len());
        Some(work + Work::micros(looks))
    }
}
