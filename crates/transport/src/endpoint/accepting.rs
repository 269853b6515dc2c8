//! Accepts connections, and sorts them by who pays for their handshakes.

use std::io::ErrorKind;

use baton_protocol::{Class, Link, Party, ServerId};
use mio::{Interest, Token, net::TcpStream};
use rustix::process::{Resource, getrlimit};

use super::{Endpoint, LISTENER};
use crate::{
    bounds::{self, price},
    clock::steady,
    connection::{Ending, Phase},
    knock::Knock,
    knock_filter,
    rate_limit::{Payer, Place},
};

impl Endpoint {
    pub(super) fn accept(&mut self) {
        let now = steady();
        for _ in 0..bounds::LISTENER.poll / price::ACCEPT {
            let due = self.may_accept && self.limits.solvent_at(Payer::Listener) <= now;
            let Some(listener) = self.listener.as_ref().filter(|_| due) else { break };
            let opened = match listener.accept() {
                Ok((socket, address)) => {
                    knock_filter::release(&socket);
                    if self.limits.is_low(Payer::Listener, now) {
                        self.note_late(&socket);
                    }
                    self.spare_files();
                    self.open(socket, address, Phase::Stranger { caller: None }, Class::Votes)
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.may_accept = false;
                    self.knock_filter.note_queue_empty(listener);
                    break;
                }
                // The whole system may have run out of files. Close a stranger's connection, so
                // that a member's can take its place.
                Err(error) => {
                    self.may_accept = self.evict_stranger(None);
                    Err(error.into())
                }
            };
            self.limits.charge(Payer::Listener, now, price::ACCEPT);
            match opened {
                Ok(token) => self.add_stranger(None, token),
                Err(ending) => self.complain(format_args!("cannot accept a connection: {ending}")),
            }
        }
        self.mute_listener(self.may_accept);
    }

    /// Holds a connection from a backed-up queue against whoever made it.
    fn note_late(&mut self, socket: &TcpStream) {
        let Self { listener: Some(listener), world, knocks, peers, .. } = self else { return };
        let mut first_bytes = Knock::default();
        _ = socket.peek(&mut first_bytes);
        let servers = peers.values().flatten().copied().map(Party::Server);
        let members =
            servers.chain(world.edition().agency_ids().map(Party::Agency)).filter_map(|it| {
                Some((Payer::for_handshake(world, Some(it)), knocks.expected_of(it)?))
            });
        if let Err(error) = self.knock_filter.note_late(listener, &first_bytes, members) {
            self.complain(format_args!(
                "a flood of connections may keep members out, since the kernel refuses to filter it \
                 ({error}): limit new connections in a firewall"
            ));
        }
    }

    /// Makes way for a new connection if strangers and clients hold all the open files that they may,
    /// since a server stops when its disk gets none. Whoever holds the most gives one up.
    fn spare_files(&mut self) {
        let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        let peers: usize = self.peers.values().map(|peers| peers.len()).sum();
        let reserved = bounds::FILES_RESERVED + peers * bounds::FILES_RESERVED_PER_PEER;
        let shaking = |caller| self.strangers.get(&caller).map_or(0, |tokens| tokens.len());
        let agencies = self.world.edition().agency_ids().map(|agency| {
            let links = self.agency_connections.get(&agency).unwrap_or(&0);
            (links + shaking(Some(Party::Agency(agency))), Some(agency))
        });
        let holders = Vec::from_iter(agencies.chain([(shaking(None), None)]));
        let held: usize = holders.iter().map(|(count, _)| count).sum();
        if held < limit.saturating_sub(reserved).max(bounds::VISITORS_MIN) {
            return;
        }
        let Some(&(_, greediest)) = holders.iter().max_by_key(|(count, _)| count) else { return };
        if !self.evict_stranger(greediest.map(Party::Agency)) {
            let is_theirs =
                |link| matches!(link, Link::Client { agency, .. } if Some(agency) == greediest);
            let links = self.links.iter().filter(|(link, _)| is_theirs(**link));
            if let Some(newest) = links.map(|(_, token)| *token).max() {
                self.end(newest, Ending::Crowded);
            }
        }
    }

    /// While connections are known to be waiting, more of them need not wake us.
    fn mute_listener(&mut self, muted: bool) {
        let Some(listener) = self.listener.as_mut().filter(|_| self.listener_muted != muted) else {
            return;
        };
        let changed = if muted {
            self.poll.registry().deregister(listener)
        } else {
            self.poll.registry().register(listener, LISTENER, Interest::READABLE)
        };
        // If that failed, each sweep still accepts connections, and tries it again.
        if changed.is_ok() {
            self.listener_muted = muted;
        }
    }

    /// Reads a new connection's knock, which decides who pays for its handshake. A connection with
    /// a wrong knock still gets its handshake, because that tells an operator what is wrong with
    /// the key or world.
    pub(super) fn identify(&mut self, token: Token) -> Result<(), Ending> {
        let connection = self.connections.get_mut(&token).expect("it is its turn");
        let knocked = connection.read_knock()?.and_then(|knock| self.knocks.caller(&knock));
        let caller = knocked.map(|(caller, _)| caller);
        connection.class = knocked.map_or(Class::Votes, |(_, class)| class);
        connection.phase = Phase::Stranger { caller };
        (connection.payer, connection.place) =
            (Payer::for_handshake(&self.world, caller), Place::default());
        self.remove_stranger(None, token);
        self.add_stranger(caller, token);
        match caller {
            Some(Party::Server(server)) => self.check_peer(server),
            _ => Ok(()),
        }
    }

    pub(super) fn check_peer(&self, server: ServerId) -> Result<(), Ending> {
        let peers = self.peers.get(&self.agency_of(server));
        if peers.is_some_and(|it| it.contains(&server)) { Ok(()) } else { Err(Ending::NotAPeer) }
    }

    fn add_stranger(&mut self, caller: Option<Party>, token: Token) {
        let most = match caller {
            None => bounds::STRANGERS_MAX,
            Some(Party::Agency(_)) => bounds::AGENCY_CONNECTIONS_MAX,
            // One is enough, since a server dials again only once it has given up on its last
            // attempt.
            Some(Party::Server(_)) => 1,
        };
        let strangers = self.strangers.entry(caller).or_default();
        strangers.insert(token);
        if let Some(&oldest) = strangers.first().filter(|_| strangers.len() > most) {
            let is_server = matches!(caller, Some(Party::Server(_)));
            self.end(oldest, if is_server { Ending::Replaced } else { Ending::Crowded });
        }
    }

    pub(super) fn remove_stranger(&mut self, caller: Option<Party>, token: Token) {
        self.strangers.entry(caller).or_default().remove(&token);
    }

    fn evict_stranger(&mut self, caller: Option<Party>) -> bool {
        let oldest = self.strangers.get(&caller).and_then(|tokens| tokens.first().copied());
        oldest.map(|token| self.end(token, Ending::Crowded)).is_some()
    }
}
