//! One replica that is being subscribed to.

use baton_protocol::*;

use crate::{connection::Connection, servers::Servers};

pub(super) struct Source {
    pub server: ServerId,
    region: RegionId,
    asked: Option<Connection>,
}

impl Source {
    pub fn open(server: ServerId, region: RegionId, servers: &mut Servers) -> Self {
        servers.add_load(server, 1);
        Self { server, region, asked: None }
    }

    /// Sends the `Subscribe`, once on each connection.
    pub fn subscribe(&mut self, from: Option<Tick>, servers: &mut Servers) {
        let region = self.region;
        servers.ask_once(self.server, &mut self.asked, || Request::Subscribe { region, from });
    }

    /// Sends an `Await` for the block that holds this tick, once on each connection.
    pub fn await_block(&mut self, tick: Tick, servers: &mut Servers) {
        let region = self.region;
        servers.ask_once(self.server, &mut self.asked, || Request::Await { region, tick });
    }

    /// Makes the next request go out even if this connection has already carried one.
    pub fn renew(&mut self) {
        self.asked = None;
    }

    pub fn close(&self, servers: &mut Servers) {
        servers.add_load(self.server, -1);
        servers.send(self.server, &Request::Unsubscribe { region: self.region });
    }
}
