//! Child processes that do not outlive their owner, and waiting.

use std::{
    collections::BTreeSet,
    fs::File,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    sync::{Mutex, MutexGuard, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

/// What "eventually" means here. It is long because speed is not what is being checked.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Process(Child);

/// The ids of the children that have not been waited for, and so cannot yet be someone else's.
fn children() -> MutexGuard<'static, BTreeSet<u32>> {
    static CHILDREN: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());
    CHILDREN.lock().expect("nothing panics while holding the lock")
}

impl Process {
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        let mut children = children();
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        let child = child.with_context(|| format!("cannot start {command:?}"))?;
        children.insert(child.id());
        Ok(Self(child))
    }

    pub fn signal(&mut self, signal: Signal) {
        // Once it has been waited for, its id may be someone else's.
        if self.ended().is_none() {
            kill_process(Pid::from_child(&self.0), signal).expect("a child can be signalled");
        }
    }

    pub fn ended(&mut self) -> Option<ExitStatus> {
        let mut children = children();
        let status = self.0.try_wait().expect("a child can be waited for")?;
        children.remove(&self.0.id());
        Some(status)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        children().remove(&self.0.id());
        self.0.wait().expect("a child can be waited for");
    }
}

/// Does the work. If that takes longer than `limit`, `overdue` is called while it goes on.
pub fn within<T>(limit: Duration, work: impl FnOnce() -> T, overdue: impl FnOnce() + Send) -> T {
    thread::scope(|scope| {
        let (_working, done) = mpsc::channel::<()>();
        scope.spawn(move || {
            if done.recv_timeout(limit) == Err(mpsc::RecvTimeoutError::Timeout) {
                overdue();
            }
        });
        work()
    })
}

/// A thread that is stuck cannot be stopped, so this ends every child and then the whole process.
pub fn give_up() -> ! {
    let children = children();
    for pid in children.iter().filter_map(|id| Pid::from_raw(*id as i32)) {
        kill_process(pid, Signal::KILL).ok();
    }
    std::process::exit(2)
}

/// Whether it came true within [`PATIENCE`].
pub fn eventually(mut condition: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !condition() {
        if start.elapsed() > PATIENCE {
            return false;
        }
        sleep_ms(20);
    }
    true
}

pub fn sleep_ms(ms: u64) {
    thread::sleep(Duration::from_millis(ms));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_outlasts_its_limit_is_overdue() {
        assert_eq!(within(PATIENCE, || 7, || panic!("it was prompt")), 7);
        let (wake, stuck) = mpsc::channel();
        let woken =
            within(Duration::ZERO, || stuck.recv_timeout(PATIENCE), || wake.send(()).unwrap());
        assert_eq!(woken, Ok(()));
    }
}
