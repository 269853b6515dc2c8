//! Requests for chunks wait here until their agency's share of the link allows an answer.
//!
//! They are not dropped, as other requests over a limit are, because a downloader takes silence for
//! a faulty source and asks it ever more rarely.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

use crate::{rate_limits::Sender, tuning::CHUNK_REQUESTS_MAX};

#[derive(Default)]
pub(super) struct ChunkRequests {
    queues: BTreeMap<Sender, VecDeque<(Link, ChunkRequest)>>,
    /// The last one to have had a turn.
    served: Option<Sender>,
}

impl ChunkRequests {
    /// Queues a request, unless the sender's queue is full or already holds the same one.
    pub fn push(&mut self, sender: Sender, link: Link, request: ChunkRequest) {
        let queue = self.queues.entry(sender).or_default();
        if queue.len() < CHUNK_REQUESTS_MAX && !queue.contains(&(link, request)) {
            queue.push_back((link, request));
        }
    }

    /// Takes the oldest request of the next sender in turn that can pay. They must take turns,
    /// because a sender that asks for chunks which do not exist never uses up its share.
    pub fn pop(&mut self, mut can_pay: impl FnMut(Sender) -> bool) -> Option<(Link, ChunkRequest)> {
        let ready =
            self.queues.iter_mut().filter(|(sender, queue)| !queue.is_empty() && can_pay(**sender));
        let (sender, queue) = ready.min_by_key(|(sender, _)| Some(**sender) <= self.served)?;
        self.served = Some(*sender);
        queue.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.values().all(VecDeque::is_empty)
    }

    pub fn has_any(&self, sender: Sender) -> bool {
        self.queues.get(&sender).is_some_and(|queue| !queue.is_empty())
    }

    pub fn forget(&mut self, sender: Sender, link: Link) {
        self.queues.entry(sender).and_modify(|queue| queue.retain(|(asker, _)| *asker != link));
    }
}
