//! One replica that is being subscribed to.

use baton_protocol::*;

use crate::{connection::Connection, servers::Servers};

pub(super) struct Source {
    pub server: ServerId,
    region: RegionId,
    asked: Option<Connection>,
    /// Whether that was for whole blocks.
    is_whole: bool,
}

impl Source {
    pub fn open(server: ServerId, region: RegionId, servers: &mut Servers) -> Self {
        servers.add_load(server, 1);
        Self { server, region, asked: None, is_whole: true }
    }

    /// Subscribes to blocks or to their summaries, once on each connection.
    pub fn subscribe(&mut self, from: Option<Tick>, is_whole: bool, servers: &mut Servers) {
        if std::mem::replace(&mut self.is_whole, is_whole) != is_whole {
            self.renew();
        }
        let region = self.region;
        servers.ask_once(self.server, &mut self.asked, || match is_whole {
            true => Request::Subscribe { region, from },
            false => Request::SubscribeToSummaries { region, from },
        });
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
