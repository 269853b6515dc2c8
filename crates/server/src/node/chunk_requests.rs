//! Requests for chunks wait here until their agency's share of the link allows an answer.
//!
//! They are not dropped, as other requests over a limit are, because a downloader takes silence for
//! a faulty source and asks it ever more rarely.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

use crate::{rate_limits::Sender, tuning::CHUNK_REQUESTS_MAX};

#[derive(Default)]
pub(super) struct ChunkRequests(BTreeMap<Sender, VecDeque<(Link, ChunkRequest)>>);

impl ChunkRequests {
    /// Queues a request, unless the sender's queue is full or already holds the same one.
    pub fn push(&mut self, sender: Sender, link: Link, request: ChunkRequest) {
        let queue = self.0.entry(sender).or_default();
        if queue.len() < CHUNK_REQUESTS_MAX && !queue.contains(&(link, request)) {
            queue.push_back((link, request));
        }
    }

    /// Takes the oldest request of the first sender that can pay. That sender soon uses up its
    /// share, so the others get their turn.
    pub fn pop(&mut self, mut can_pay: impl FnMut(Sender) -> bool) -> Option<(Link, ChunkRequest)> {
        let mut queues = self.0.iter_mut();
        queues.find_map(|(sender, queue)| queue.pop_front_if(|_| can_pay(*sender)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.values().all(VecDeque::is_empty)
    }

    pub fn has_any(&self, sender: Sender) -> bool {
        self.0.get(&sender).is_some_and(|queue| !queue.is_empty())
    }

    pub fn forget(&mut self, sender: Sender, link: Link) {
        self.0.entry(sender).and_modify(|queue| queue.retain(|(asker, _)| *asker != link));
    }
}
