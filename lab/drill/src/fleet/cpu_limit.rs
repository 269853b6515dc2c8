//! Holds a process to a part of a core by stopping and continuing it, which takes no privileges.

use std::{
    fs::File,
    io,
    os::{fd::OwnedFd, unix::fs::FileExt},
    process::Child,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::links::run_in_real_time;

/// A process can save up what it is allowed in this long.
const PERIOD_S: f64 = 0.010;
/// No pause may be over 10 ms. The rest is for our own lateness.
const PAUSE_S_MAX: f64 = 0.009;
/// How long a process in debt runs between two pauses.
const RUN_S_MIN: f64 = 20e-6;
/// If we wake late, or the signals cost more than the process is allowed, even those runs are too
/// much. Beyond this debt the limit is kept at the price of longer pauses.
const DEBT_S_MAX: f64 = 0.010;
/// By then a process that was told to stop has left its core.
const SETTLE_S: f64 = 100e-6;

/// What all of a process's threads have used. That of a running thread is up to a jiffy old.
pub(super) fn cpu_time(pid: u32) -> io::Result<Duration> {
    Ok(nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid as i32))?.now()?.into())
}

/// The limit lasts until this is dropped, which leaves the process running.
pub(super) struct CpuLimit {
    pub cores: f64,
    is_lifted: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl CpuLimit {
    pub fn impose(child: &Child, cores: f64) -> io::Result<Self> {
        let (target, is_lifted) = (Target::of(child)?, Arc::new(AtomicBool::new(false)));
        let (bucket, lifted) = (Bucket::new(cores, cpu_time(target.pid)?), is_lifted.clone());
        let (is_ready, ready) = mpsc::channel();
        let thread = thread::Builder::new().name("cpu limit".into()).spawn(move || {
            // Without these it wakes late on a busy machine, and makes up for that afterwards.
            let _ = rustix::thread::set_current_timer_slack(1.try_into().ok());
            let _ = run_in_real_time();
            let _ = is_ready.send(());
            if let Err(error) = enforce(&target, bucket, &lifted) {
                tracing::debug!(%error, "a starved server has ended");
            }
        })?;
        // Until it has its priority, the thread may wait long for a core while the process has one.
        ready.recv().map_err(io::Error::other)?;
        Ok(Self { cores, is_lifted, thread: Some(thread) })
    }
}

impl Drop for CpuLimit {
    fn drop(&mut self) {
        self.is_lifted.store(true, Relaxed);
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}

fn enforce(target: &Target, mut bucket: Bucket, is_lifted: &AtomicBool) -> io::Result<()> {
    let wait = |seconds: f64| {
        if !is_lifted.load(Relaxed) {
            thread::park_timeout(Duration::from_secs_f64(seconds));
        }
    };
    let mut long_pauses = 0;
    while !is_lifted.load(Relaxed) {
        wait(bucket.credit_s.clamp(RUN_S_MIN, PERIOD_S));
        // What a running process has used is known only once it has been stopped.
        if !target.is_running()? && bucket.has_credit_after(cpu_time(target.pid)?) {
            continue;
        }
        pidfd_send_signal(&target.handle, Signal::STOP)?;
        let stopped = Instant::now();
        wait(SETTLE_S);
        if !bucket.has_credit_after(cpu_time(target.pid)?) {
            let pause_s = bucket.until_s(bucket.size_s());
            let least_s = bucket.until_s(-DEBT_S_MAX);
            long_pauses += u32::from(least_s > PAUSE_S_MAX);
            wait(pause_s.min(PAUSE_S_MAX - stopped.elapsed().as_secs_f64()).max(least_s));
            bucket.charge(cpu_time(target.pid)?);
        }
        pidfd_send_signal(&target.handle, Signal::CONT)?;
    }
    if long_pauses > 0 {
        tracing::warn!(
            "this machine is so busy that starving a server took {long_pauses} pauses of over 10 ms"
        );
    }
    Ok(())
}

struct Target {
    pid: u32,
    /// Signals go by this, since the pid may become another process's.
    handle: OwnedFd,
    main_thread_stat: File,
}

impl Target {
    fn of(child: &Child) -> io::Result<Self> {
        let pid = child.id();
        let handle = pidfd_open(Pid::from_child(child), PidfdFlags::empty())?;
        let main_thread_stat = File::open(format!("/proc/{pid}/task/{pid}/stat"))?;
        Ok(Self { pid, handle, main_thread_stat })
    }

    /// It is asked thousands of times a second, so it reads only the start: `pid (name) state`.
    fn is_running(&self) -> io::Result<bool> {
        let mut start = [0; 40];
        let count = self.main_thread_stat.read_at(&mut start, 0)?;
        let after_name = start[..count].rsplit(|byte| *byte == b')').next();
        Ok(after_name.is_some_and(|rest| rest.starts_with(b" R")))
    }
}

/// A token bucket of CPU time. A debt is never forgiven.
struct Bucket {
    cores: f64,
    credit_s: f64,
    charged_at: Instant,
    used: Duration,
}

impl Bucket {
    fn new(cores: f64, used: Duration) -> Self {
        Self { cores, credit_s: 0.0, charged_at: Instant::now(), used }
    }

    fn size_s(&self) -> f64 {
        self.cores * PERIOD_S
    }

    /// `used` is all that the process has used so far.
    fn charge(&mut self, used: Duration) {
        let now = Instant::now();
        let earned_s = self.cores * (now - self.charged_at).as_secs_f64();
        let spent_s = used.saturating_sub(self.used).as_secs_f64();
        self.credit_s = (self.credit_s + earned_s - spent_s).min(self.size_s());
        (self.charged_at, self.used) = (now, used);
    }

    /// Charges, and says whether enough is left to be worth another look.
    fn has_credit_after(&mut self, used: Duration) -> bool {
        self.charge(used);
        self.credit_s > self.size_s() / 4.0
    }

    /// How long until it has so much credit, or a minute if that is sooner.
    fn until_s(&self, credit_s: f64) -> f64 {
        ((credit_s - self.credit_s).max(0.0) / self.cores).min(60.0)
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_busy_process_keeps_to_its_limit_and_is_left_running() {
        let mut child = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let limit = CpuLimit::impose(&child, 0.05).unwrap();
        let (began, before) = (Instant::now(), cpu_time(child.id()).unwrap());
        let used = || cpu_time(child.id()).unwrap() - before;
        while used() < Duration::from_millis(150) {
            assert!(began.elapsed() < Duration::from_secs(300), "it has used only {:?}", used());
            thread::sleep(Duration::from_millis(50));
        }
        let cores = used().div_duration_f64(began.elapsed());
        drop(limit);
        let is_running = Target::of(&child).unwrap().is_running().unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
        println!("{cores} cores");
        assert!(cores < 0.075, "{cores}");
        assert!(is_running);
    }
}
