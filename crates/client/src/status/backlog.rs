//! Telling a server that is silent from one whose answer we have yet to read.
//!
//! We are behind if a server's earlier frames are still coming when a survey ends, since its answer waits
//! behind them. A client that is behind also asks late and loses links, so for a while it blames no server
//! that it has lately heard. A liar can thus put off the naming of a dead server, but only for that while.

use std::collections::BTreeSet;

use baton_protocol::{Link, LinkEvent, Moment, Now, ServerId};

use crate::{
    servers::Servers,
    tuning::{BEHIND_DOUBT, STILL_READING},
};

#[derive(Default)]
pub(crate) struct Backlog {
    found_at: Option<Moment>,
}

impl Backlog {
    /// Those of the `silent` servers that are not to blame. `unread` has come, and waits to be handled.
    pub fn excuses<'a>(
        &mut self,
        now: Now,
        servers: &Servers,
        unread: impl Iterator<Item = &'a LinkEvent>,
        mut silent: Vec<ServerId>,
    ) -> Vec<ServerId> {
        let waiting = BTreeSet::from_iter(unread.filter_map(|event| match event {
            LinkEvent::Up(Link::Server(it)) | LinkEvent::Frame(Link::Server(it), _) => Some(*it),
            _ => None,
        }));
        let is_within = |at: Option<Moment>, time| at.is_some_and(|at| now.steady - at < time);
        let is_heard =
            |it: ServerId, time| waiting.contains(&it) || is_within(servers.read_at(it), time);
        if silent.iter().any(|it| !servers.is_lost(now, *it) && is_heard(*it, STILL_READING)) {
            self.found_at = Some(now.steady);
        }
        silent.retain(|it| is_within(self.found_at, BEHIND_DOUBT) && is_heard(*it, BEHIND_DOUBT));
        silent
    }
}
