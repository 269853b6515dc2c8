//! No sender may keep the server from its votes for long.
//!
//! The rate limits bound a sender's work over time, but each lane has a burst. Spent together, just
//! before a proposal is due, they make the leader late. So a sender is served for one short time
//! slice, and what it has sent beyond that waits here, in order. Those who wait get further slices
//! in turn, one in each step in which the server has no vote to send. Such steps always come, since a
//! server that is not told of others' votes has none of its own to send.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::*;

use crate::{
    peer_outbox::Unread,
    rate_limits::Sender,
    tuning::time_slices::{QUEUE_BYTES_MAX, SLICE, WAIT_MAX},
};

/// What even an empty frame takes in a queue.
const EVENT_BYTES: usize = 128;

pub(super) struct Waiting {
    pub event: LinkEvent,
    /// What is left of a server's frame, if a slice ran out in the middle of it.
    pub unread: Option<Unread>,
    pub arrived: Moment,
}

pub(super) fn link_of(event: &LinkEvent) -> Link {
    let (LinkEvent::Up(link) | LinkEvent::Down(link) | LinkEvent::Frame(link, _)) = event;
    *link
}

impl Waiting {
    fn bytes(&self) -> usize {
        EVENT_BYTES + if let LinkEvent::Frame(_, frame) = &self.event { frame.len() } else { 0 }
    }
}

#[derive(Default)]
struct Queue {
    spent: Work,
    events: VecDeque<Waiting>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct TimeSlices {
    queues: BTreeMap<Sender, Queue>,
    /// The last one to have had a turn.
    served: Option<Sender>,
}

impl TimeSlices {
    /// Queues an event. A frame is dropped if the sender's queue is full. `Up` and `Down` never
    /// are, because a lost `Down` would leave a client subscribed for ever.
    pub fn push(&mut self, now: Moment, sender: Sender, event: LinkEvent) {
        let queue = self.queues.entry(sender).or_default();
        if queue.bytes < QUEUE_BYTES_MAX || !matches!(event, LinkEvent::Frame(..)) {
            let waiting = Waiting { event, unread: None, arrived: now };
            queue.bytes += waiting.bytes();
            queue.events.push_back(waiting);
        }
    }

    /// The sender's next event, if it may be handled now, and how much work to stop after.
    pub fn pop(&mut self, now: Moment, sender: Sender) -> Option<(Waiting, Work)> {
        let queue = self.queues.get_mut(&sender)?;
        let is_overdue = |waiting: &Waiting| now - waiting.arrived >= WAIT_MAX;
        let waiting = queue.events.pop_front_if(|it| queue.spent < SLICE || is_overdue(it))?;
        queue.bytes -= waiting.bytes();
        Some((waiting, SLICE.beyond(queue.spent)))
    }

    /// Charges work to the sender's slice. `unfinished` is a frame in the middle of which the slice
    /// ran out, and it goes back to the front of the queue.
    pub fn spend(&mut self, sender: Sender, work: Work, unfinished: Option<Waiting>) {
        let queue = self.queues.entry(sender).or_default();
        queue.spent = queue.spent + work;
        if let Some(waiting) = unfinished {
            queue.bytes += waiting.bytes();
            queue.events.push_front(waiting);
        }
    }

    pub fn waiting(&self) -> impl Iterator<Item = Sender> + Clone {
        self.queues.iter().filter(|(_, queue)| !queue.events.is_empty()).map(|(sender, _)| *sender)
    }

    /// One link of each sender that has something waiting.
    pub fn waiting_links(&self) -> impl Iterator<Item = Link> {
        self.queues.values().filter_map(|queue| Some(link_of(&queue.events.front()?.event)))
    }

    pub fn held_bytes(&self) -> usize {
        self.queues.values().map(|queue| queue.bytes).sum()
    }

    /// Gives a new slice to each sender that has nothing waiting, and to the next in turn of those that
    /// have. Returns whether there was one of those.
    pub fn renew(&mut self) -> bool {
        let waiting = self.waiting();
        let next = waiting.clone().find(|it| Some(*it) > self.served).or(waiting.min());
        self.served = next.or(self.served);
        for (sender, queue) in &mut self.queues {
            if queue.events.is_empty() || next == Some(*sender) {
                queue.spent = Work::default();
            }
        }
        next.is_some()
    }
}
