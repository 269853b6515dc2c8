//! Requests about "now", which wait until the servers have confirmed what time that is.

use baton_protocol::*;

use crate::{Ticket, servers::Servers};

pub(crate) enum Purpose {
    Time,
    Snapshot,
}

pub(crate) struct Waiter {
    pub ticket: Ticket,
    pub purpose: Purpose,
    /// The regions whose groups are asked the time.
    pub regions: Vec<RegionId>,
    pub deadline: Moment,
}

#[derive(Default)]
pub(crate) struct Waiters(Vec<Waiter>);

impl Waiters {
    pub fn add(&mut self, waiter: Waiter) {
        self.0.push(waiter);
    }

    /// Removes and returns every waiter if the time is confirmed, and otherwise those that have
    /// timed out.
    pub fn take_finished(&mut self, now: Now, is_confirmed: bool) -> Vec<Waiter> {
        self.0.extract_if(.., |waiter| is_confirmed || now.steady >= waiter.deadline).collect()
    }

    pub fn step(&self, now: Now, servers: &mut Servers) -> Moment {
        for waiter in &self.0 {
            // A request that names no region still needs some group to ask.
            let any = waiter.regions.is_empty().then_some(&RegionId(0));
            waiter.regions.iter().chain(any).for_each(|region| servers.want_group(now, *region));
        }
        self.0.iter().map(|waiter| waiter.deadline).fold(Moment::NEVER, Moment::min)
    }
}
