//! How long to wait for other replicas. Every timeout follows the measured round trip and load, so
//! that one set of rules serves a single machine and twelve distant sites alike.

use std::time::Duration;

use baton_protocol::{Moment, ServerId};

use crate::{
    peers::{Peers, TimingEstimate},
    tuning::{
        HEARTBEAT_EVERY, HEARTBEATS_MISSED, QUEUES_PER_BLOCK, QUEUES_PER_STEP, RETRY_LEAST,
        STEP_TIMEOUT_LEAST,
    },
};

#[derive(Clone, Copy)]
pub(crate) struct Timeouts<'a> {
    now: Moment,
    timing: TimingEstimate,
    peers: &'a Peers,
}

impl<'a> Timeouts<'a> {
    pub fn new(now: Moment, timing: TimingEstimate, peers: &'a Peers) -> Self {
        Self { now, timing, peers }
    }

    pub fn round_trip(&self) -> Duration {
        self.timing.round_trip
    }

    /// How long messages wait in queues when the group is overloaded. It is zero otherwise.
    pub fn queueing_delay(&self) -> Duration {
        self.timing.queueing_delay
    }

    /// How long one honest step of another replica can take, here and now.
    pub fn step(&self) -> Duration {
        STEP_TIMEOUT_LEAST + self.timing.round_trip * 3 / 2 + self.for_load()
    }

    /// The part of a step's timeout that allows for busy servers.
    pub fn for_load(&self) -> Duration {
        self.peers.lag() * 3 / 2 + QUEUES_PER_STEP * self.timing.queueing_delay
    }

    /// How long a leader's block can take. A few heartbeats can be lucky in the midst of an overload,
    /// so this goes by the worst recent queueing delay. Other timeouts do not, or they would hold up
    /// every recovery.
    pub fn proposal(&self) -> Duration {
        self.step() - QUEUES_PER_STEP * self.timing.queueing_delay
            + QUEUES_PER_BLOCK * self.timing.worst_queueing_delay
    }

    /// How long to wait for an answer before asking again.
    pub fn retry(&self) -> Duration {
        RETRY_LEAST + 2 * self.step()
    }

    /// Whether we have heard from this member lately.
    pub fn is_reachable(&self, mate: ServerId) -> bool {
        let silence = HEARTBEATS_MISSED * HEARTBEAT_EVERY
            + 2 * self.peers.lag()
            + QUEUES_PER_STEP * self.timing.queueing_delay;
        self.peers.heard(mate).is_some_and(|heard| self.now - heard < silence)
    }
}
