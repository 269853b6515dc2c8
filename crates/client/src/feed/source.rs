//! One replica that is being followed.

use baton_protocol::*;

use crate::peers::{Connection, Peers};

pub(super) struct Source {
    pub server: ServerId,
    region: RegionId,
    asked: Option<Connection>,
}

impl Source {
    pub fn open(server: ServerId, region: RegionId, peers: &mut Peers) -> Self {
        peers.add_load(server, 1);
        Self { server, region, asked: None }
    }

    /// Sends the `Follow`, once on each connection.
    pub fn follow(&mut self, from: Option<Tick>, peers: &mut Peers) {
        let region = self.region;
        peers.ask_once(self.server, &mut self.asked, || Request::Follow { region, from });
    }

    /// Makes the next [`Source::follow`] send, whatever went before.
    pub fn renew(&mut self) {
        self.asked = None;
    }

    pub fn close(&self, peers: &mut Peers) {
        peers.add_load(self.server, -1);
        peers.send(self.server, &Request::Unfollow { region: self.region });
    }
}
