//! When each event from a link is handled: at once, or in a later time slice of its sender's.

use baton_protocol::*;

use super::{Node, time_slices::Waiting};
use crate::{peer_outbox::Unread, rate_limits::Sender, tuning::BLOCKED_RETRY};

impl Node {
    /// Handles one sender's waiting events, until its time slice is spent.
    pub(super) fn use_slice(&mut self, now: Now, sender: Sender, out: &mut dyn Outlet) {
        while let Some((waiting, left)) = self.slices.pop(now.steady, sender) {
            let before = self.limits.charged();
            let stopped = self.on_event(now, &waiting, before + left, out);
            let unfinished = stopped.map(|unread| Waiting { unread: Some(unread), ..waiting });
            self.slices.spend(sender, self.limits.charged().beyond(before), unfinished);
        }
    }

    /// Handles one event. If the work charged reaches `until` in the middle of a server's frame, it
    /// stops and returns what is left of the frame.
    fn on_event(
        &mut self,
        now: Now,
        Waiting { event, unread, .. }: &Waiting,
        until: Work,
        out: &mut dyn Outlet,
    ) -> Option<Unread> {
        match *event {
            LinkEvent::Frame(Link::Server(from), ref frame) => {
                return self.on_peer_frame(now, from, (frame, *unread), until, out);
            }
            LinkEvent::Frame(Link::Client { agency, connection }, ref frame) => {
                self.on_request(now.steady, (agency, connection), frame, out)
            }
            LinkEvent::Up(Link::Server(server)) => {
                self.heartbeat(now, server);
                self.remind_of_liars(server, out);
            }
            LinkEvent::Up(Link::Client { .. }) => {}
            LinkEvent::Down(link) => {
                self.chunk_requests.forget(self.limits.sender(link), link);
                match link {
                    Link::Server(server) => self.on_peer_down(server),
                    Link::Client { .. } => self.subscribers.forget(link),
                }
            }
        }
        None
    }

    /// The last part of a step: serves the events and chunk requests that had to wait. Returns when
    /// to call again.
    pub(super) fn serve_waiting(
        &mut self,
        now: Now,
        is_voting: bool,
        out: &mut dyn Outlet,
    ) -> Moment {
        let mut next = now.steady;
        if !is_voting {
            // A chunk is sent even while events are waiting. Otherwise an agency that always had
            // one waiting would stop every other agency's downloads.
            let next_chunk = self.send_waiting_chunk(now.steady, out);
            next = if self.slices.renew() { now.steady } else { next_chunk };
        }
        // Try every waiting sender. At most one has a new slice, but any may have an overdue event.
        for sender in Vec::from_iter(self.slices.waiting()) {
            self.use_slice(now, sender, out);
        }
        self.slices.waiting_links().for_each(|link| out.pause(link));
        next
    }

    /// Returns whether the request must wait, in which case it has been queued.
    pub(super) fn defer_chunk(&mut self, now: Moment, link: Link, request: ChunkRequest) -> bool {
        let sender = self.limits.sender(link);
        let waits =
            self.chunk_requests.has_any(sender) || !self.limits.has_spare_bytes(sender, now);
        if waits {
            self.chunk_requests.push(sender, link, request);
        }
        waits
    }

    /// Sends one chunk at most, and returns when to look again.
    fn send_waiting_chunk(&mut self, now: Moment, out: &mut dyn Outlet) -> Moment {
        let limits = &mut self.limits;
        match self.chunk_requests.pop(|sender| limits.has_spare_bytes(sender, now)) {
            Some((Link::Server(server), request)) => {
                self.send_chunk_to_peer(now, server, request, out)
            }
            Some((client, request)) => self.send_chunk_to_client(now, client, request, out),
            None if self.chunk_requests.is_empty() => return Moment::NEVER,
            None => return now + BLOCKED_RETRY,
        }
        now
    }
}
