//! How a connection begins, becomes a link, and ends.

use std::{io::ErrorKind, mem, net::SocketAddr, time::Duration};

use baton_protocol::{Link, LinkEvent, Moment, Party, ServerId};
use mio::{Interest, Token, net::TcpStream};

use super::Endpoint;
use crate::{
    bounds,
    clock::steady,
    connection::{Connection, Ending, Phase},
    dial::Attempt,
};

const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);

impl Endpoint {
    pub(super) fn accept(&mut self) {
        for _ in 0..bounds::ACCEPTS_PER_POLL {
            let Some(listener) = self.listener.as_ref().filter(|_| self.may_accept) else { return };
            let opened = match listener.accept() {
                Ok((socket, address)) => self.open(socket, address, Phase::Stranger),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.may_accept = false;
                    return;
                }
                // Most likely out of file descriptors, which strangers must not be able to hoard.
                Err(error) => {
                    self.may_accept = self.evict_stranger();
                    Err(error.into())
                }
            };
            match opened {
                Ok(token) => _ = self.strangers.insert(token),
                Err(ending) => self.complain(format_args!("cannot accept a connection: {ending}")),
            }
            if self.strangers.len() > bounds::STRANGERS_MAX {
                self.evict_stranger();
            }
        }
    }

    fn evict_stranger(&mut self) -> bool {
        let oldest = self.strangers.first().copied();
        oldest.map(|token| self.close(token, Ending::Crowded)).is_some()
    }

    pub(super) fn evict_hoarders(&mut self) {
        let clients = self.links.iter().filter_map(|(link, token)| match link {
            Link::Client { agency, .. } => {
                Some((self.connections[token].bytes_held(), *token, agency.index()))
            }
            Link::Server(_) => None,
        });
        let mut emptiest_first = Vec::from_iter(clients.filter(|(held, ..)| *held > 0));
        emptiest_first.sort_unstable();
        let mut totals = vec![0; self.world.agencies.len()];
        for (held, token, agency) in emptiest_first {
            totals[agency] += held;
            if totals[agency] > bounds::AGENCY_BYTES_MAX {
                self.close(token, Ending::Hoarding);
            }
        }
    }

    pub(super) fn dial(&mut self, now: Moment) {
        let waiting = |endpoint: &Self| {
            let times = endpoint.dials.iter().filter_map(|(server, dial)| match dial.attempt {
                Attempt::At(at) => Some((at, *server)),
                Attempt::Made(_) => None,
            });
            Vec::from_iter(times)
        };
        for (_, server) in waiting(self).into_iter().filter(|(at, _)| *at <= now) {
            if let Err(ending) = self.attempt(server, now) {
                self.redial(server, &ending);
            }
        }
        self.next_dial = waiting(self).into_iter().min().map_or(Moment::NEVER, |(at, _)| at);
    }

    fn attempt(&mut self, server: ServerId, now: Moment) -> Result<(), Ending> {
        let dial = self.dials.get_mut(&server).expect("its dial is due");
        let Some(address) = dial.next_address(now)? else { return Ok(()) };
        let phase = Phase::Dialled { server, patience_sweeps: dial.patience_sweeps };
        let token = self.open(TcpStream::connect(address)?, address, phase)?;
        self.dials.entry(server).and_modify(|dial| dial.attempt = Attempt::Made(token));
        Ok(())
    }

    /// Plans the next attempt, and reports the first failure of an outage.
    fn redial(&mut self, server: ServerId, ending: &Ending) {
        let Some(dial) = self.dials.get_mut(&server) else { return };
        dial.failed(steady(), ending);
        self.next_dial = Moment(0);
        if !mem::replace(&mut dial.reported, true) {
            let address = &self.world.servers[server.index()].address;
            tracing::info!("cannot reach server {server} at {address}: {ending}");
            self.events.push(LinkEvent::Down(Link::Server(server)));
        }
    }

    fn open(
        &mut self,
        mut socket: TcpStream,
        address: SocketAddr,
        phase: Phase,
    ) -> Result<Token, Ending> {
        let session = match phase {
            Phase::Dialled { server, .. } => self.tls.dial(server)?,
            _ => self.tls.accept()?,
        };
        self.last_token.0 += 1;
        let token = self.last_token;
        socket.set_nodelay(true)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut socket, token, interest)?;
        self.connections.insert(token, Connection::new(socket, address, session, phase));
        Ok(token)
    }

    /// Makes a link of a connection that has finished its handshake.
    pub(super) fn admit(&mut self, token: Token) -> Result<(), Ending> {
        let link = match self.tls.peer_of(&self.connections[&token].session)? {
            Party::Server(server) if self.me == Party::Server(server) => {
                return Err(crate::tls::WRONG_KEY.into());
            }
            Party::Server(server) => Link::Server(server),
            Party::Agency(agency) => {
                let open = &mut self.agency_connections[agency.index()];
                if *open == bounds::AGENCY_CONNECTIONS_MAX {
                    return Err(Ending::Crowded);
                }
                *open += 1;
                Link::Client { agency, connection: token.0 as u64 }
            }
        };
        // A server dials again only once it has given up on the old connection.
        if let Some(&old) = self.links.get(&link) {
            self.close(old, Ending::Replaced);
        }
        if let Link::Server(server) = link {
            if let Some(connection) = self.connections.get_mut(&token)
                && self.muffled.servers.contains(&server)
            {
                self.muffled.adopt(self.poll.registry(), &mut connection.socket, token)?;
            }
            self.dials.entry(server).and_modify(|dial| dial.succeeded());
            tracing::info!("the link to server {server} is up");
        }
        self.strangers.remove(&token);
        self.links.insert(link, token);
        self.connections.entry(token).and_modify(|connection| connection.come_up(link));
        self.events.push(LinkEvent::Up(link));
        Ok(())
    }

    pub(super) fn close(&mut self, token: Token, ending: Ending) {
        let Some(Connection { phase, address, .. }) = self.connections.remove(&token) else {
            return;
        };
        if matches!(
            ending,
            Ending::Tls(_) | Ending::Oversize(_) | Ending::Crowded | Ending::Hoarding
        ) {
            self.complain(format_args!("closed the connection with {address}: {ending}"));
        }
        match phase {
            Phase::Stranger => _ = self.strangers.remove(&token),
            Phase::Dialled { server, .. } => self.redial(server, &ending),
            Phase::Up(link) => {
                self.links.remove(&link);
                self.events.push(LinkEvent::Down(link));
                match link {
                    Link::Client { agency, .. } => self.agency_connections[agency.index()] -= 1,
                    Link::Server(server) => self.lost(server, token, &ending),
                }
            }
        }
    }

    fn lost(&mut self, server: ServerId, token: Token, ending: &Ending) {
        tracing::info!("lost the link to server {server}: {ending}");
        let dial = self.dials.get_mut(&server).filter(|dial| dial.attempt == Attempt::Made(token));
        if let Some(dial) = dial {
            dial.reported = true;
            self.redial(server, ending);
        }
    }

    fn complain(&mut self, complaint: std::fmt::Arguments<'_>) {
        let now = steady();
        if now >= self.next_complaint {
            self.next_complaint = now + COMPLAINT_INTERVAL;
            tracing::warn!("{complaint}");
        }
    }
}
