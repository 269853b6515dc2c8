//! What the servers cost, by the kernel's own accounts.

use std::collections::HashMap;

use procfs::process::Process;

use super::{Pids, net_cost::NetMeter};
use crate::report::{Cost, ServerCost};

/// The sum of how far some counters have risen, when each may come and go.
#[derive(Default)]
pub struct Rises {
    last: HashMap<u64, u64>,
    pub total: u64,
}

impl Rises {
    pub fn note(&mut self, counter: u64, value: u64) {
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

/// All the servers' processes and sockets.
pub struct Meter {
    pub processes: ProcessMeter,
    /// `None` if this kernel does not account for its sockets.
    net: Option<NetMeter>,
}

impl Meter {
    pub(super) fn start(net: Option<NetMeter>, pids: &Pids, now_us: i64) -> Self {
        let processes = ProcessMeter::start(&Vec::from_iter(pids.values().copied()), now_us);
        Self { processes, net }
    }

    pub fn read(&mut self, pids: &Pids) {
        self.processes.read(&Vec::from_iter(pids.values().copied()));
        self.net.take_if(|net| net.read(pids).is_err());
    }

    pub fn finish(mut self, pids: &Pids, now_us: i64) -> Cost {
        self.read(pids);
        let ServerCost { cores, rss_mb, disk_mb_per_s } = self.processes.cost(now_us);
        let net = self.net.map(|net| net.cost(self.processes.seconds(now_us)));
        Cost {
            server_cores: cores,
            server_rss_mb: rss_mb,
            disk_mb_per_s,
            ..net.unwrap_or_default()
        }
    }
}
