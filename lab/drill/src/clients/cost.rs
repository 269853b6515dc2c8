//! What the clients that command, feed and watch cost, by the kernel's accounts of their threads.

use procfs::process::Process;

use crate::fleet::Rises;

/// The other threads, such as the observers and the sampler, work for the audit.
const THREADS: [&str; 4] = ["commander", "dealer", "feeder", "watcher"];

pub struct ClientMeter {
    start_us: i64,
    cpu_ns: Rises,
}

impl ClientMeter {
    pub fn start(now_us: i64) -> Self {
        let mut meter = Self { start_us: now_us, cpu_ns: Rises::default() };
        meter.read();
        meter.cpu_ns.total = 0;
        meter
    }

    /// A thread's account ends with it, so this must be called often.
    pub fn read(&mut self) {
        for task in Process::myself().and_then(|it| it.tasks()).into_iter().flatten().flatten() {
            if task.stat().is_ok_and(|stat| THREADS.contains(&&*stat.comm))
                && let Ok(account) = task.schedstat()
            {
                self.cpu_ns.note(task.tid as u64, account.sum_exec_runtime);
            }
        }
    }

    pub fn cores(mut self, now_us: i64) -> f64 {
        self.read();
        self.cpu_ns.total as f64 / 1e3 / (now_us - self.start_us).max(1) as f64
    }
}
