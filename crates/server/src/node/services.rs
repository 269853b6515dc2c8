//! What every part of a server is lent for a call: its key, its disk, and its links to other servers.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{Crossings, Envelope, Message, Path, Peers};
use baton_protocol::*;

use super::signer::Signer;
use crate::{
    store::Store,
    traffic::{Sender, Shares},
};

pub(super) struct Services {
    pub world: Arc<World>,
    pub me: ServerId,
    pub verifier: Verifier,
    pub signer: Signer,
    pub store: Store,
    pub peers: Peers,
    pub sender: Sender,
    pub shares: Shares,
    pub paths: BTreeMap<Path, u64>,
    pub count_crossings: Box<dyn FnMut(Crossings) + Send>,
}

impl Services {
    pub fn count(&mut self, path: Path) {
        *self.paths.entry(path).or_default() += 1;
    }

    /// The regions in which we have a seat in an open roster.
    pub fn seats(&self) -> Vec<RegionId> {
        let is_ours =
            |region: &RegionId| self.verifier.open_servers(*region).any(|it| it == self.me);
        self.world.region_ids().filter(is_ours).collect()
    }

    pub fn awaits_closing(&self, region: RegionId) -> bool {
        let is_changing = |it: &RegionId| {
            self.verifier.oldest_open(*it).id() < self.world.edition().roster_since(*it)
        };
        self.world.neighbours(region).iter().any(is_changing)
    }

    pub fn greet(&mut self, link: Link, out: &mut dyn Outlet) {
        if let Some(greeting) = Editions::greeting(&self.world) {
            self.tell(link, greeting, out);
        }
    }

    pub fn tell(&mut self, to: Link, message: Editions, out: &mut dyn Outlet) {
        match to {
            Link::Server(server) => {
                self.sender.add([server], Envelope::for_server(Message::Editions(message)));
            }
            client => out.send(client, &encode(&Response::Editions(message))),
        }
    }
}
