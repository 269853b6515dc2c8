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
    /// It is asked for only the next block.
    is_for_one: bool,
}

impl Source {
    pub fn open(server: ServerId, region: RegionId, servers: &mut Servers) -> Self {
        servers.add_load(server, 1);
        Self { server, region, asked: None, is_whole: true, is_for_one: false }
    }

    /// Sends the request, once on each connection.
    pub fn ask(&mut self, from: Option<Tick>, is_whole: bool, servers: &mut Servers) {
        if mem::replace(&mut self.is_whole, is_whole) != is_whole && !self.is_for_one {
            self.renew();
        }
        let (region, only) = (self.region, from.filter(|_| self.is_for_one));
        servers.ask_once(self.server, &mut self.asked, || match only {
            Some(tick) => Request::Await { region, tick },
            None if is_whole => Request::Subscribe { region, from },
            None => Request::SubscribeToSummaries { region, from },
        });
    }

    pub fn ask_for_one(&mut self) {
        if !mem::replace(&mut self.is_for_one, true) {
            self.renew();
        }
    }

    pub fn ask_for_all(&mut self) {
        if mem::take(&mut self.is_for_one) {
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
