//! Giving up the links that are no longer used.
//!
//! One search of the world, or one round of keys' homes, links a client to every server. Each idle link then
//! costs both ends some ten packets a second, and wakes its server for a quarter of them.

use std::{cmp::Reverse, collections::BTreeSet};

use baton_protocol::*;

use super::{Servers, State};
use crate::tuning::{IDLE_GROUPS_KEPT, LINK_REVIEW, LINK_REVIEWS_IDLE};

#[derive(Default)]
pub(super) struct Reviews {
    /// It stands for time here.
    count: u32,
    next: Moment,
}

#[derive(Default)]
pub(super) struct Usage {
    /// The review after which the server was last wanted, or asked more than the time.
    last: u32,
    is_surveyed: bool,
}

impl Usage {
    pub fn on_wanted(&mut self, reviews: &Reviews) {
        self.last = reviews.count;
    }

    pub fn on_request(&mut self, request: &Request, reviews: &Reviews) {
        match request {
            Request::Time { .. } | Request::Clock | Request::Editions(_) => {}
            // These come again, and have no time to wait for hundreds of handshakes.
            Request::Status | Request::StatusAgain { .. } | Request::Index { .. } => {
                self.is_surveyed = true
            }
            _ => self.last = reviews.count,
        }
    }

    fn is_idle(&self, reviews: &Reviews) -> bool {
        !self.is_surveyed && reviews.count - self.last > LINK_REVIEWS_IDLE
    }
}

impl Servers {
    /// See [`Session::take_idle_links`](crate::Session::take_idle_links).
    pub fn take_idle_links(&mut self, now: Now) -> Vec<ServerId> {
        if now.steady < self.reviews.next {
            return Vec::new();
        }
        self.reviews = Reviews { count: self.reviews.count + 1, next: now.steady + LINK_REVIEW };
        let kept = self.groups_to_keep();
        let is_idle = |server: &ServerId| {
            let known = &self.known[server.index()];
            let is_needed = known.load > 0 || kept.contains(server);
            known.usage.is_idle(&self.reviews) && !is_needed && !known.is_given_up
        };
        let idle = Vec::from_iter(self.linked.iter().copied().filter(is_idle));
        for server in &idle {
            let known = &mut self.known[server.index()];
            (known.is_given_up, known.is_closing) = (true, true);
        }
        // An amendment may have had them named again.
        self.wanted.retain(|server| !self.known[server.index()].is_given_up);
        idle
    }

    /// The servers of the groups that were used last. They tell the time, and of any amendment.
    fn groups_to_keep(&self) -> BTreeSet<ServerId> {
        let is_up = |it: &ServerId| matches!(self.known[it.index()].state, State::Up(_));
        let mut groups = Vec::from_iter(self.world().edition().groups());
        // Clients differ among equals, or all would stay with the same servers.
        let first = self.salt % groups.len();
        groups.rotate_left(first);
        groups.sort_by_cached_key(|group| {
            let used =
                group.iter().filter(|it| is_up(it)).map(|it| self.known[it.index()].usage.last);
            Reverse((used.clone().count() >= self.world().quorum(), used.min()))
        });
        // Many regions have the same group, so it is the servers that are counted.
        let (mut kept, enough) = (BTreeSet::new(), IDLE_GROUPS_KEPT * self.world().group_size());
        for group in groups {
            if kept.len() < enough {
                kept.extend(group);
            }
        }
        kept
    }
}
