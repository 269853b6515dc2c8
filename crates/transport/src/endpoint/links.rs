//! How a connection begins, becomes a link, and ends.

use std::{mem, net::SocketAddr, time::Duration};

use baton_protocol::{Class, Link, LinkEvent, Moment, Party, ServerId};
use mio::{Interest, Token, net::TcpStream};

use super::{Endpoint, line_up, paths::Path};
use crate::{
    bounds,
    clock::steady,
    connection::{Connection, Ending, Phase},
    dial::Attempt,
    frames::Outbox,
    rate_limit::Payer,
    socket,
};

/// Servers, each with the time from which it may be dialled.
type Waiting = Vec<(Moment, ServerId)>;

const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);

impl Endpoint {
    pub(super) fn dial(&mut self, now: Moment) {
        let (refused, others) = self.waiting_dials();
        let due = refused.partition_point(|(at, _)| *at <= now);
        let turns = self.retries.take(now, due, refused.len());
        for &(_, server) in others.iter().filter(|(at, _)| *at <= now).chain(&refused[..turns]) {
            if let Err(ending) = self.attempt(server, now) {
                self.redial(server, &ending);
            }
        }
        let (refused, others) = self.waiting_dials();
        let turn = refused.first().map_or(Moment::NEVER, |(at, _)| self.retries.turn_of(*at));
        self.next_dial = others.first().map_or(turn, |(at, _)| turn.min(*at));
    }

    /// Those that must take turns, and the others, each in the order in which they are due. Mates never wait.
    fn waiting_dials(&self) -> (Waiting, Waiting) {
        let times = self.dials.iter().filter_map(|(server, dial)| match dial.attempt {
            Attempt::At(at) => Some((at, *server)),
            Attempt::Made(_) => None,
        });
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        let is_mate =
            |it| matches!(self.me, Party::Server(_)) && !self.passive.servers.contains(&it);
        times.into_iter().partition(|(_, it)| self.dials[it].was_refused && !is_mate(*it))
    }

    fn attempt(&mut self, server: ServerId, now: Moment) -> Result<(), Ending> {
        let dial = self.dials.get_mut(&server).expect("its dial is due");
        let Some(address) = dial.next_address(now)? else { return Ok(()) };
        let phase = Phase::Dialled { server, patience_sweeps: dial.patience_sweeps };
        let class = if matches!(self.me, Party::Server(_)) { Class::Votes } else { Class::Bulk };
        let token = self.open(TcpStream::connect(address)?, address, phase, class)?;
        self.dials.entry(server).and_modify(|dial| dial.attempt = Attempt::Made(token));
        Ok(())
    }

    /// Plans the next attempt, and reports an outage once every address has failed.
    fn redial(&mut self, server: ServerId, ending: &Ending) {
        let Some(dial) = self.dials.get_mut(&server) else { return };
        dial.failed(steady(), ending);
        self.next_dial = Moment(0);
        if !dial.has_untried() && !mem::replace(&mut dial.reported, true) {
            let address = &self.world.edition().server(server).address;
            tracing::info!("cannot reach server {server} at {address}: {ending}");
            self.events.push(LinkEvent::Down(Link::Server(server)));
        }
    }

    /// Such a server dials all the others in case one knows of a seat for it, and is mostly turned away.
    fn is_seatless(&self, party: Party) -> bool {
        matches!(party, Party::Server(it) if self.world.edition().hosted_by(it).next().is_none())
    }

    pub(super) fn open(
        &mut self,
        mut socket: TcpStream,
        address: SocketAddr,
        phase: Phase,
        class: Class,
    ) -> Result<Token, Ending> {
        let (session, payer, knock) = match phase {
            Phase::Dialled { server, .. } => {
                let payer = self.payer_for(Link::Server(server), class);
                (self.tls.dial(server)?, payer, Some(self.knocks.for_dialling(server, class)))
            }
            _ => (self.tls.accept()?, Payer::Unlimited, None),
        };
        self.last_token.0 += 1;
        let token = self.last_token;
        socket.set_nodelay(true)?;
        socket::send_bursts_at_once(&socket);
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut socket, token, interest)?;
        let mut connection = Connection::new(socket, address, session, phase, class, payer);
        connection.knock = knock;
        self.connections.insert(token, connection);
        Ok(token)
    }

    fn payer_for(&self, link: Link, class: Class) -> Payer {
        match (self.me, link) {
            (Party::Agency(_), _) => Payer::Unlimited,
            (_, Link::Server(server)) if class == Class::Votes => {
                Payer::Votes(self.agency_of(server))
            }
            (_, Link::Server(server)) => Payer::Servers(self.agency_of(server)),
            (_, Link::Client { agency, .. }) => Payer::Clients(agency),
        }
    }

    /// Makes a link of a connection that has finished its handshake.
    pub(super) fn admit(&mut self, token: Token) -> Result<(), Ending> {
        let link = match self.tls.peer_of(&self.connections[&token].session)? {
            Party::Server(server) if self.me == Party::Server(server) => {
                return Err(crate::tls::WRONG_KEY.into());
            }
            Party::Server(server) => self.check_peer(server).map(|()| Link::Server(server))?,
            Party::Agency(agency) => {
                socket::set_up_for_client(&self.connections[&token].socket)?;
                let open = self.agency_connections.entry(agency).or_default();
                if *open == bounds::AGENCY_CONNECTIONS_MAX {
                    return Err(Ending::Crowded);
                }
                *open += 1;
                Link::Client { agency, connection: token.0 as u64 }
            }
        };
        let Connection { phase, class, address, .. } = self.connections[&token];
        let (class, queued) = match (self.me, link) {
            (Party::Server(_), Link::Server(server)) => (class, self.join_path(token, server)?),
            _ => (Class::Bulk, None),
        };
        if let Phase::Stranger { caller } = phase {
            self.remove_stranger(caller, token);
        }
        let (payer, is_first) = (self.payer_for(link, class), queued.is_none());
        let is_paced = match link {
            Link::Server(server) => class == Class::Bulk && self.is_remote(server),
            Link::Client { .. } => true,
        };
        let connection = self.connections.get_mut(&token).expect("it was just read");
        (connection.class, connection.is_paced) = (class, is_paced);
        connection.come_up(link, payer, queued.unwrap_or_default());
        line_up(token, connection, &mut self.limits, &mut self.write_line);
        if is_first {
            self.links.insert(link, token);
            self.events.push(LinkEvent::Up(link));
            if let Link::Server(server) = link {
                self.dials.entry(server).and_modify(|dial| dial.succeeded());
                self.retries.on_link_up();
                self.next_dial = Moment(0);
                tracing::info!("the link to server {server} is up");
            }
        }
        if matches!(link, Link::Server(server) if self.passive.servers.contains(&server)) {
            self.passive.adopt(self.poll.registry(), &mut connection.socket, token)?;
            (connection.passive, connection.muted) = (true, false);
        }
        match (phase, class) {
            (Phase::Dialled { server, .. }, Class::Votes) => self.dial_bulk(server, address),
            _ => Ok(()),
        }
    }

    /// Begins a path with its connection for votes, or completes it with the one for bulk. For that one
    /// it returns what has been queued meanwhile.
    fn join_path(&mut self, token: Token, server: ServerId) -> Result<Option<Outbox>, Ending> {
        let Connection { socket, class, .. } = &self.connections[&token];
        socket::set_up_for_server(socket, *class)?;
        if *class == Class::Bulk {
            let path =
                self.paths.get_mut(&server).filter(|it| it.bulk.is_none_or(|it| it == token));
            let path = path.ok_or(Ending::Unexpected)?;
            path.bulk = Some(token);
            return Ok(Some(mem::take(&mut path.early)));
        }
        // The new connection replaces any old one, since a server dials again only once it has
        // given up on that.
        if let Some(&old) = self.links.get(&Link::Server(server)) {
            self.end(old, Ending::Replaced);
        }
        self.paths.insert(server, Path::new());
        Ok(None)
    }

    fn dial_bulk(&mut self, server: ServerId, address: SocketAddr) -> Result<(), Ending> {
        let phase = Phase::Dialled { server, patience_sweeps: bounds::HANDSHAKE_SWEEPS_MAX };
        let token = self.open(TcpStream::connect(address)?, address, phase, Class::Bulk)?;
        self.paths.entry(server).and_modify(|path| path.bulk = Some(token));
        Ok(())
    }

    /// Closes a connection, and with it the other one of its link.
    pub(super) fn end(&mut self, token: Token, ending: Ending) {
        let Some(Connection { phase, address, .. }) = self.connections.remove(&token) else {
            return;
        };
        if let Phase::Dialled { server, .. } | Phase::Up(Link::Server(server)) = phase
            && self.paths.get(&server).is_some_and(|path| path.bulk == Some(token))
        {
            return self.end(self.links[&Link::Server(server)], ending);
        }
        let is_seatless_caller =
            matches!(phase, Phase::Stranger { caller: Some(it) } if self.is_seatless(it));
        let is_remarkable = match ending {
            Ending::Tls(_)
            | Ending::AnotherFormat(_)
            | Ending::Oversize(_)
            | Ending::Crowded
            | Ending::Hoarding
            | Ending::NotReading
            | Ending::TooLongToSend(_)
            | Ending::Chatter
            | Ending::Wasteful
            | Ending::WrongClass => true,
            Ending::NotAPeer => !is_seatless_caller,
            _ => false,
        };
        if is_remarkable && self.me != Self::APPLICANT {
            self.complain(format_args!("closed the connection with {address}: {ending}"));
        }
        match phase {
            Phase::Stranger { caller } => self.remove_stranger(caller, token),
            Phase::Dialled { server, .. } => {
                self.redial(server, &ending);
                // A leaver that still votes is not turned away. It waits so long only if a mate dies in
                // the handshake, or is down behind a proxy.
                if ending.is_hang_up() && self.is_seatless(self.me) {
                    let attempt = Attempt::At(steady() + bounds::REDIAL_SEATLESS);
                    self.dials.entry(server).and_modify(|dial| dial.attempt = attempt);
                }
            }
            Phase::Up(link) => {
                self.links.remove(&link);
                self.events.push(LinkEvent::Down(link));
                match link {
                    Link::Client { agency, .. } => {
                        *self.agency_connections.entry(agency).or_default() -= 1
                    }
                    Link::Server(server) => self.lost(server, token, &ending),
                }
            }
        }
    }

    fn lost(&mut self, server: ServerId, token: Token, ending: &Ending) {
        if let Some(bulk) = self.paths.remove(&server).and_then(|path| path.bulk) {
            self.connections.remove(&bulk);
        }
        tracing::info!("lost the link to server {server}: {ending}");
        let dial = self.dials.get_mut(&server).filter(|dial| dial.attempt == Attempt::Made(token));
        if let Some(dial) = dial {
            dial.reported = true;
            if matches!((self.me, ending), (Party::Agency(_), Ending::Silent)) {
                dial.fell_silent();
            }
            self.redial(server, ending);
        }
    }

    pub(super) fn complain(&mut self, complaint: std::fmt::Arguments<'_>) {
        let now = steady();
        if now >= self.next_complaint {
            self.next_complaint = now + COMPLAINT_INTERVAL;
            tracing::warn!("{complaint}");
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;
    use crate::dial::Dial;

    #[test]
    fn a_server_is_reported_down_only_once_its_last_address_has_failed() {
        let (fixture, server) = (Fixture::grid(1, 1, 1), ServerId(0));
        let mut endpoint = Endpoint::new(fixture.world, &fixture.agency_keys[0], None).unwrap();
        let addresses = ["[::1]:1", "127.0.0.1:1"].map(|it| it.parse().unwrap());
        endpoint.dials.insert(server, Dial::of(&addresses));
        for reported in [&[][..], &[LinkEvent::Down(Link::Server(server))]] {
            endpoint.dials.get_mut(&server).unwrap().next_address(Moment(0)).unwrap();
            endpoint.redial(server, &Ending::Unreachable);
            assert_eq!(endpoint.events, reported);
        }
    }
}
