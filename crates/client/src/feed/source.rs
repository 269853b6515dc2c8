//! One replica that is being subscribed to.

use std::mem;

use baton_protocol::*;

use crate::{connection::Connection, servers::Servers};

pub(super) struct Source {
    pub server: ServerId,
    region: RegionId,
    asked: Option<Connection>,
    /// Whether that was for whole blocks.
    is_whole: bool,
    /// Set while it is asked for only the block that holds this tick.
    awaited: Option<Tick>,
}

impl Source {
    pub fn open(server: ServerId, region: RegionId, servers: &mut Servers) -> Self {
        servers.add_load(server, 1);
        Self { server, region, asked: None, is_whole: true, awaited: None }
    }

    /// Sends the request, once on each connection.
    pub fn ask(&mut self, from: Option<Tick>, is_whole: bool, servers: &mut Servers) {
        if mem::replace(&mut self.is_whole, is_whole) != is_whole && self.awaited.is_none() {
            self.renew();
        }
        let (region, awaited) = (self.region, self.awaited);
        servers.ask_once(self.server, &mut self.asked, || match awaited {
            Some(tick) => Request::Await { region, tick },
            None if is_whole => Request::Subscribe { region, from },
            None => Request::SubscribeToSummaries { region, from },
        });
    }

    /// Asks for one block, and for the rest only once that has come.
    pub fn await_block(&mut self, tick: Tick) {
        self.awaited = Some(tick);
        self.renew();
    }

    /// Earlier blocks are still on their way from an earlier request, and are no answer.
    pub fn on_block(&mut self, header: &Header) {
        if self.awaited.take_if(|tick| *tick <= header.last_tick).is_some() {
            self.renew();
        }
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
