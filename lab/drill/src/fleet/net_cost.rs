//! Who sent how much to whom, by the kernel's counters for each socket.
//!
//! A socket's counters die with it, so they must be read often. Two parties may have any number of
//! connections, dialled by either.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::{SocketAddr, ToSocketAddrs},
};

use baton_protocol::{AgencyId, ServerId};
use procfs::process::{FDTarget, Process};

use super::{
    Pids,
    sockets::{End, SocketTable},
};
use crate::{
    Stage,
    report::{Cost, NetCost},
};

/// Where every server of the world is, and where those on this machine listen.
pub(super) struct Directory {
    agencies: Vec<AgencyId>,
    addresses: HashMap<SocketAddr, AgencyId>,
    listeners: Vec<(SocketAddr, AgencyId)>,
}

impl Directory {
    pub fn new(stage: &Stage, listeners: &BTreeMap<ServerId, SocketAddr>) -> Self {
        let agencies = stage.scenario.agencies_of_servers();
        let addresses = stage.addresses.iter().zip(&agencies).flat_map(|(name, agency)| {
            name.to_socket_addrs().into_iter().flatten().map(|address| (address, *agency))
        });
        let listener = |(server, at): (&ServerId, &SocketAddr)| (*at, agencies[server.index()]);
        Self {
            addresses: addresses.collect(),
            listeners: listeners.iter().map(listener).collect(),
            agencies,
        }
    }

    /// Whose server accepted this end, if one on this machine did.
    fn acceptor(&self, end: &End) -> Option<AgencyId> {
        let is_its = |at: &SocketAddr| {
            at.port() == end.here.port() && (at.ip().is_unspecified() || at.ip() == end.here.ip())
        };
        self.listeners.iter().find(|(at, _)| is_its(at)).map(|(_, agency)| *agency)
    }

    /// Whose servers are at the other end's host. Loopback tells nothing: everybody is there.
    fn host(&self, end: &End) -> Option<AgencyId> {
        let ip = Some(end.there.ip()).filter(|ip| !ip.is_loopback())?;
        self.addresses.iter().find(|(at, _)| at.ip() == ip).map(|(_, agency)| *agency)
    }
}

#[derive(Default)]
struct Totals {
    between_servers: u64,
    to_clients: u64,
    from_clients: u64,
    /// To clients and to other agencies.
    sent: BTreeMap<AgencyId, u64>,
}

pub(super) struct NetMeter {
    directory: Directory,
    tables: Vec<SocketTable>,
    /// By cookie: what each end had sent and received at the last reading.
    last: HashMap<u64, (u64, u64)>,
    /// By cookie, of either end: whose server dialled, or `None` if a client did.
    diallers: HashMap<u64, Option<AgencyId>>,
    totals: Totals,
}

impl NetMeter {
    pub fn start(directory: Directory, tables: Vec<SocketTable>, pids: &Pids) -> io::Result<Self> {
        let (last, diallers, totals) = Default::default();
        let mut meter = Self { directory, tables, last, diallers, totals };
        meter.read(pids)?;
        meter.totals = Totals::default();
        Ok(meter)
    }

    pub fn read(&mut self, pids: &Pids) -> io::Result<()> {
        let mut ends = Vec::new();
        self.tables.iter().try_for_each(|table| table.read(&mut ends))?;
        self.find_diallers(&ends, pids);
        ends.iter().for_each(|end| self.count(end));
        Ok(())
    }

    fn find_diallers(&mut self, ends: &[End], pids: &Pids) {
        let (directory, mut owners) = (&self.directory, None);
        let mut dialled_from = HashMap::new();
        for end in ends.iter().filter(|end| directory.addresses.contains_key(&end.there)) {
            let dialler = self.diallers.entry(end.cookie).or_insert_with(|| {
                let owners = owners.get_or_insert_with(|| socket_owners(pids));
                owners.get(&end.inode).map(|server| directory.agencies[server.index()])
            });
            dialled_from.insert((end.here, end.there), *dialler);
        }
        for end in ends.iter().filter(|end| directory.acceptor(end).is_some()) {
            if let Some(dialler) = dialled_from.get(&(end.there, end.here)) {
                self.diallers.insert(end.cookie, *dialler);
            }
            self.diallers.entry(end.cookie).or_insert_with(|| directory.host(end));
        }
    }

    fn count(&mut self, end: &End) {
        let Some(&dialler) = self.diallers.get(&end.cookie) else { return };
        let before = self.last.insert(end.cookie, (end.sent_bytes, end.received_bytes));
        let (sent, received) = before.unwrap_or_default();
        let sent = end.sent_bytes.saturating_sub(sent);
        let received = end.received_bytes.saturating_sub(received);
        let (totals, acceptor) = (&mut self.totals, self.directory.acceptor(end));
        // Every connection has exactly one end that a server accepted. Counting both directions
        // there counts each byte once, even if the other end is on another machine.
        match (acceptor, dialler) {
            (Some(_), Some(_)) => totals.between_servers += sent + received,
            (Some(_), None) => {
                totals.to_clients += sent;
                totals.from_clients += received;
            }
            (None, _) => {}
        }
        let (sender, receiver) = match acceptor {
            Some(_) => (acceptor, dialler),
            None => (dialler, self.directory.addresses.get(&end.there).copied()),
        };
        if let Some(agency) = sender.filter(|_| sender != receiver) {
            *totals.sent.entry(agency).or_default() += sent;
        }
    }

    /// Only the figures of the network are filled in.
    pub fn cost(&self, seconds: f64) -> Cost {
        let Totals { between_servers, to_clients, from_clients, ref sent } = self.totals;
        let mb_per_s = |bytes: u64| bytes as f64 / 1e6 / seconds;
        let agency_mbit_s: BTreeMap<_, _> =
            sent.iter().map(|(agency, bytes)| (*agency, 8.0 * mb_per_s(*bytes))).collect();
        Cost {
            net_mb_per_s: Some(mb_per_s(between_servers + to_clients + from_clients)),
            net: NetCost {
                between_servers: Some(mb_per_s(between_servers)),
                to_clients: Some(mb_per_s(to_clients)),
                from_clients: Some(mb_per_s(from_clients)),
            },
            busiest_agency_mbit_s: Some(agency_mbit_s.values().copied().fold(0.0, f64::max)),
            agency_mbit_s,
            ..Cost::default()
        }
    }
}

/// By inode.
fn socket_owners(pids: &Pids) -> HashMap<u64, ServerId> {
    let sockets = |(server, pid): (&ServerId, &u32)| {
        let (server, files) = (*server, Process::new(*pid as i32).and_then(|it| it.fd()));
        files.into_iter().flatten().filter_map(move |file| match file.ok()?.target {
            FDTarget::Socket(inode) => Some((inode, server)),
            _ => None,
        })
    };
    pids.iter().flat_map(sockets).collect()
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    /// Agency 0's server listens. This process dials it twice, as a server of this agency or else
    /// as a client, and on each connection sends 1,000 bytes and gets 10,000.
    fn cost_of_two_connections(dialler: Option<u16>) -> Cost {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let connect = |()| (TcpStream::connect(address).unwrap(), listener.accept().unwrap().0);
        let mut connections = [(); 2].map(connect);
        let mut talk = || {
            for (dialled, accepted) in &mut connections {
                accepted.write_all(&[7; 10_000]).unwrap();
                dialled.read_exact(&mut [0; 10_000]).unwrap();
                dialled.write_all(&[7; 1_000]).unwrap();
                accepted.read_exact(&mut [0; 1_000]).unwrap();
            }
        };
        let directory = Directory {
            agencies: vec![AgencyId(0), AgencyId(dialler.unwrap_or(0))],
            addresses: [(address, AgencyId(0))].into(),
            listeners: vec![(address, AgencyId(0))],
        };
        let pids = Pids::from_iter(dialler.map(|_| (ServerId(1), std::process::id())));
        talk();
        let tables = vec![SocketTable::open().unwrap()];
        let mut meter = NetMeter::start(directory, tables, &pids).unwrap();
        talk();
        meter.read(&pids).unwrap();
        meter.cost(1e-3)
    }

    #[test]
    fn bytes_are_counted_once_and_only_after_the_start_by_who_sent_them_to_whom() {
        let figures = |dialler| {
            let Cost { net_mb_per_s, net, busiest_agency_mbit_s, .. } =
                cost_of_two_connections(dialler);
            let NetCost { between_servers, to_clients, from_clients } = net;
            [net_mb_per_s, between_servers, to_clients, from_clients, busiest_agency_mbit_s]
                .map(|figure| figure.unwrap().round())
        };
        assert_eq!(figures(None), [22.0, 0.0, 20.0, 2.0, 160.0]);
        assert_eq!(figures(Some(1)), [22.0, 22.0, 0.0, 0.0, 160.0]);
        assert_eq!(figures(Some(0)), [22.0, 22.0, 0.0, 0.0, 0.0], "it stays within the agency");
    }
}
