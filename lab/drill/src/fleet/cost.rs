//! What the servers cost, by the kernel's own accounts.

use std::{collections::HashMap, net::SocketAddr};

use netlink_packet_sock_diag::inet::{InetResponse, nlas::Nla};
use procfs::process::Process;

use super::sockets::each_tcp_socket;
use crate::report::{Cost, ServerCost};

/// The sum of how far some counters have risen, when each may come and go.
#[derive(Default)]
struct Rises {
    last: HashMap<u64, u64>,
    total: u64,
}

impl Rises {
    fn note(&mut self, counter: u64, value: u64) {
        self.total += value.saturating_sub(self.last.insert(counter, value).unwrap_or(0));
    }
}

/// The time, memory and disk of some processes together. Counters die with their process, so it
/// must be read often, and after each kill.
pub struct ProcessMeter {
    start_us: i64,
    cpu_ticks: Rises,
    disk_bytes: Rises,
    peak_rss_bytes: u64,
}

impl ProcessMeter {
    pub fn start(pids: &[u32], now_us: i64) -> Self {
        let (cpu_ticks, disk_bytes) = Default::default();
        let mut meter = Self { start_us: now_us, cpu_ticks, disk_bytes, peak_rss_bytes: 0 };
        meter.read(pids);
        (meter.cpu_ticks.total, meter.disk_bytes.total) = (0, 0);
        meter
    }

    /// A process that was killed keeps its counters until it is waited for.
    pub fn read(&mut self, pids: &[u32]) {
        let mut rss_bytes = 0;
        for process in pids.iter().filter_map(|pid| Process::new(*pid as i32).ok()) {
            let Ok(stat) = process.stat() else { continue };
            // A pid may be used again, but not with the same start time.
            let incarnation = stat.starttime << 24 | stat.pid as u64;
            self.cpu_ticks.note(incarnation, stat.utime + stat.stime);
            rss_bytes += stat.rss * procfs::page_size();
            if let Ok(io) = process.io() {
                self.disk_bytes.note(incarnation, io.read_bytes + io.write_bytes);
            }
        }
        self.peak_rss_bytes = self.peak_rss_bytes.max(rss_bytes);
    }

    fn seconds(&self, now_us: i64) -> f64 {
        (now_us - self.start_us).max(1) as f64 / 1e6
    }

    pub fn cost(&self, now_us: i64) -> ServerCost {
        let cpu_seconds = self.cpu_ticks.total as f64 / procfs::ticks_per_second() as f64;
        ServerCost {
            cores: Some(cpu_seconds / self.seconds(now_us)),
            rss_mb: Some(self.peak_rss_bytes as f64 / 1e6),
            disk_mb_per_s: Some(self.disk_bytes.total as f64 / 1e6 / self.seconds(now_us)),
        }
    }
}

/// All the servers' processes and sockets. A socket's counters die with it too.
pub struct Meter {
    listeners: Vec<SocketAddr>,
    pub processes: ProcessMeter,
    /// `None` if this kernel does not account for its sockets.
    net_bytes: Option<Rises>,
}

impl Meter {
    pub fn start(listeners: Vec<SocketAddr>, pids: &[u32], now_us: i64) -> Self {
        let processes = ProcessMeter::start(pids, now_us);
        let mut meter = Self { listeners, processes, net_bytes: Some(Rises::default()) };
        meter.read_sockets();
        meter.net_bytes.iter_mut().for_each(|rises| rises.total = 0);
        meter
    }

    pub fn read(&mut self, pids: &[u32]) {
        self.processes.read(pids);
        self.read_sockets();
    }

    fn read_sockets(&mut self) {
        self.net_bytes = self.net_bytes.take().and_then(|mut rises| {
            each_tcp_socket(|socket| self.note_socket(socket, &mut rises)).ok().map(|()| rises)
        });
    }

    /// Every connection has exactly one end that a server accepted. Counting both directions at
    /// that end counts each byte to or from a server once.
    fn note_socket(&self, socket: &InetResponse, rises: &mut Rises) {
        let id = &socket.header.socket_id;
        let accepted_by = |listener: &SocketAddr| {
            listener.port() == id.source_port
                && (listener.ip().is_unspecified() || listener.ip() == id.source_address)
        };
        if !self.listeners.iter().any(accepted_by) {
            return;
        }
        for attribute in &socket.nlas {
            if let Nla::TcpInfo(info) = attribute {
                rises.note(u64::from_ne_bytes(id.cookie), info.bytes_acked + info.bytes_received);
            }
        }
    }

    pub fn finish(mut self, pids: &[u32], now_us: i64) -> Cost {
        self.read(pids);
        let ServerCost { cores, rss_mb, disk_mb_per_s } = self.processes.cost(now_us);
        let seconds = self.processes.seconds(now_us);
        Cost {
            server_cores: cores,
            server_rss_mb: rss_mb,
            net_mb_per_s: self.net_bytes.map(|rises| rises.total as f64 / 1e6 / seconds),
            disk_mb_per_s,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn bytes_through_a_listener_are_counted_once_and_only_after_the_start() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).unwrap();
        let (mut accepted, _) = listener.accept().unwrap();
        let mut send = || {
            client.write_all(&[7; 10_000]).unwrap();
            accepted.read_exact(&mut [0; 10_000]).unwrap();
        };
        let me = [std::process::id()];
        send();
        let meter = Meter::start(vec![address], &me, 0);
        send();
        let cost = meter.finish(&me, 1_000_000);
        assert_eq!(cost.net_mb_per_s, Some(0.01));
        assert!(cost.server_rss_mb > Some(0.0));
    }
}
