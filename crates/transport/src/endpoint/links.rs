//! How a connection begins, becomes a link, and ends.

use std::{mem, net::SocketAddr, time::Duration};

use baton_protocol::{Link, LinkEvent, Moment, Party, ServerId};
use mio::{Interest, Token, net::TcpStream};

use super::Endpoint;
use crate::{
    bounds,
    clock::steady,
    connection::{Connection, Ending, Phase},
    dial::Attempt,
    rate_limit::Payer,
};

const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);

impl Endpoint {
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
            let address = &self.world.edition().server(server).address;
            tracing::info!("cannot reach server {server} at {address}: {ending}");
            self.events.push(LinkEvent::Down(Link::Server(server)));
        }
    }

    pub(super) fn open(
        &mut self,
        mut socket: TcpStream,
        address: SocketAddr,
        phase: Phase,
    ) -> Result<Token, Ending> {
        let (session, payer, knock) = match phase {
            Phase::Dialled { server, .. } => {
                let payer = self.payer_for(Link::Server(server));
                (self.tls.dial(server)?, payer, Some(self.knocks.for_dialling(server)))
            }
            _ => (self.tls.accept()?, Payer::Unlimited, None),
        };
        self.last_token.0 += 1;
        let token = self.last_token;
        socket.set_nodelay(true)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut socket, token, interest)?;
        let mut connection = Connection::new(socket, address, session, phase, payer);
        connection.knock = knock;
        self.connections.insert(token, connection);
        Ok(token)
    }

    fn payer_for(&self, link: Link) -> Payer {
        match (self.me, link) {
            (Party::Agency(_), _) => Payer::Unlimited,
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
                self.connections[&token].limit_kernel_buffers()?;
                let open = &mut self.agency_connections[agency.index()];
                if *open == bounds::AGENCY_CONNECTIONS_MAX {
                    return Err(Ending::Crowded);
                }
                *open += 1;
                Link::Client { agency, connection: token.0 as u64 }
            }
        };
        // The new connection replaces any old one, since a server dials again only once it has
        // given up on that.
        if let Some(&old) = self.links.get(&link) {
            self.end(old, Ending::Replaced);
        }
        if let Link::Server(server) = link {
            if let Some(connection) = self.connections.get_mut(&token)
                && self.passive.servers.contains(&server)
            {
                self.passive.adopt(self.poll.registry(), &mut connection.socket, token)?;
                (connection.passive, connection.muted) = (true, false);
            }
            self.dials.entry(server).and_modify(|dial| dial.succeeded());
            tracing::info!("the link to server {server} is up");
        }
        if let Phase::Stranger { caller } = self.connections[&token].phase {
            self.remove_stranger(caller, token);
        }
        let agency = match link {
            Link::Server(server) => self.agency_of(server),
            Link::Client { agency, .. } => agency,
        };
        self.syn_filter.note_link(self.connections[&token].address, agency);
        let payer = self.payer_for(link);
        self.links.insert(link, token);
        self.connections.entry(token).and_modify(|connection| connection.come_up(link, payer));
        self.events.push(LinkEvent::Up(link));
        Ok(())
    }

    pub(super) fn end(&mut self, token: Token, ending: Ending) {
        let Some(Connection { phase, address, .. }) = self.connections.remove(&token) else {
            return;
        };
        if matches!(
            ending,
            Ending::Tls(_)
                | Ending::AnotherFormat(_)
                | Ending::Oversize(_)
                | Ending::Crowded
                | Ending::Hoarding
                | Ending::NotReading
                | Ending::TooLongToSend(_)
                | Ending::Chatter
                | Ending::NotAPeer
        ) {
            self.complain(format_args!("closed the connection with {address}: {ending}"));
        }
        match phase {
            Phase::Stranger { caller } => self.remove_stranger(caller, token),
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

    pub(super) fn complain(&mut self, complaint: std::fmt::Arguments<'_>) {
        let now = steady();
        if now >= self.next_complaint {
            self.next_complaint = now + COMPLAINT_INTERVAL;
            tracing::warn!("{complaint}");
        }
    }
}
