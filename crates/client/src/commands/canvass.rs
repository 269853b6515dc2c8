//! Asking every group for what the commands' own groups do not say.
//!
//! No list is signed until some group has told the time. The groups
//! that the commands are for are asked first. But an entity may have left those, and they may be down.

use baton_protocol::*;

use crate::{
    present::{Query, RollCall},
    servers::Servers,
    tuning::{CANVASS_AFTER, CANVASS_AGAIN},
};

/// Lasts for as long as the lists are held back.
pub(super) struct Canvass {
    query: Option<Query>,
    next_round: Moment,
}

impl Canvass {
    pub fn new(now: Now) -> Self {
        Self { query: None, next_round: now.steady + CANVASS_AFTER }
    }

    /// Asks each server that has yet to answer in this round, and says when to call again. A server
    /// that is dialled for this is also asked the time.
    pub fn step(&mut self, now: Now, roll_call: &mut RollCall, servers: &mut Servers) -> Moment {
        if now.steady >= self.next_round {
            (self.query, self.next_round) = (Some(roll_call.begin()), now.steady + CANVASS_AGAIN);
        }
        let Some(query) = self.query else { return self.next_round };
        for server in servers.world().clone().edition().seated_servers() {
            if !roll_call.has_answered(server, query) {
                roll_call.ask(now, server, query, servers);
            }
        }
        self.next_round
    }
}
