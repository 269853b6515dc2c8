//! Many seeds at once, each on a thread of its own, so that a panic or a hang costs only that seed.

use std::{
    cell::OnceCell,
    collections::BTreeMap,
    fs,
    num::NonZeroUsize,
    panic,
    path::{Path, PathBuf},
    sync::{Arc, Once, OnceLock, mpsc},
    thread,
    time::Duration,
};

use baton_protocol::Hash;

use crate::{Failure, LinkSizes, Passed, Tally, simulate};

/// When no seed has ended for this long, not counting waits for a core, those that are running never will.
const HUNG: Duration = Duration::from_secs(300);
/// Each panic keeps its thread, and more failures than this teach nothing new.
const FAILURES_MAX: usize = 200;

type Report = (u64, Result<Passed, Failure>);

thread_local!(static RUNNING: OnceCell<(u64, mpsc::Sender<Report>)> = const { OnceCell::new() });

#[derive(Debug, Default)]
pub struct Summary {
    pub passed: u64,
    /// The seeds in which nothing crossed a border until it was made to, so that no fault met a
    /// handoff. That happens by chance in about one seed in 1,000,000.
    pub idle: Vec<u64>,
    /// The seeds that recovered only when a link was widened, because an attacker had filled it.
    /// They do not count as passed.
    pub overloaded: Vec<u64>,
    pub failures: BTreeMap<u64, Failure>,
    /// Of all the seeds that passed, in any order.
    pub digest: Hash,
    pub tally: Tally,
    /// The longest that any world took to recover after the healing, and its seed.
    pub slowest_recovery: (Duration, u64),
}

/// Makes a panic fail only its own seed. A release build aborts the process when the panic hook
/// returns, so this hook reports the panic and then never returns.
fn report_panics() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let Some((seed, reports)) = RUNNING.with(|running| running.get().cloned()) else {
            return usual(panic);
        };
        if std::env::var_os("RUST_BACKTRACE").is_some() {
            usual(panic);
        }
        reports.send((seed, Err(Failure::new(panic.to_string().replace('\n', " "))))).ok();
        loop {
            thread::park();
        }
    }));
}

/// For how long the thread with this folder in `/proc` has waited for a core.
fn starved_for(thread: &Path) -> Option<Duration> {
    let counts = fs::read_to_string(Path::new("/proc").join(thread).join("schedstat")).ok()?;
    Some(Duration::from_nanos(counts.split(' ').nth(1)?.parse().ok()?))
}

/// Waits for a report for this long, and for as much longer as its thread is `starved` meanwhile.
fn await_report<T>(
    reported: &mpsc::Receiver<T>,
    mut left: Duration,
    starved: impl Fn() -> Duration,
) -> Option<T> {
    while left >= Duration::from_millis(1) {
        let before = starved();
        if let Ok(report) = reported.recv_timeout(left) {
            return Some(report);
        }
        left = starved().saturating_sub(before);
    }
    None
}

/// Runs the seeds, `jobs` at a time, and tells `on_failure` of each failure as it comes.
pub fn sweep(
    seeds: impl IntoIterator<Item = u64>,
    sizes: LinkSizes,
    jobs: NonZeroUsize,
    mut on_failure: impl FnMut(u64, &Failure),
) -> Summary {
    static HOOK: Once = Once::new();
    HOOK.call_once(report_panics);
    let (reports, reported) = mpsc::channel();
    let logs = tracing::dispatcher::get_default(Clone::clone);
    let (mut seeds, mut running, mut summary) = (seeds.into_iter(), Vec::new(), Summary::default());
    loop {
        let room =
            if summary.failures.len() < FAILURES_MAX { jobs.get() - running.len() } else { 0 };
        for seed in seeds.by_ref().take(room) {
            let (reports, logs) = (reports.clone(), logs.clone());
            let folder = Arc::<OnceLock<PathBuf>>::default();
            running.push((seed, folder.clone()));
            thread::spawn(move || {
                fs::read_link("/proc/thread-self").map(|it| folder.set(it)).ok();
                RUNNING.with(|running| running.set((seed, reports.clone())).ok());
                let result = tracing::dispatcher::with_default(&logs, || simulate(seed, sizes));
                reports.send((seed, result)).ok();
            });
        }
        let Some((oldest, folder)) = running.first() else { return summary };
        let starved = || folder.get().and_then(|it| starved_for(it)).unwrap_or_default();
        let hung = || (*oldest, Err(Failure::new("it never ended")));
        let (seed, result) = await_report(&reported, HUNG, starved).unwrap_or_else(hung);
        running.retain(|(other, _)| *other != seed);
        match result {
            Ok(passed) => summary.add(seed, &passed),
            Err(failure) => {
                on_failure(seed, &failure);
                summary.failures.insert(seed, failure);
            }
        }
    }
}

impl Summary {
    /// Whether every seed passed, with no link made larger on the way.
    pub fn has_passed(&self) -> bool {
        self.failures.is_empty() && self.overloaded.is_empty()
    }

    fn add(&mut self, seed: u64, passed: &Passed) {
        self.passed += u64::from(!passed.was_overloaded);
        self.idle.extend(passed.was_idle.then_some(seed));
        self.overloaded.extend(passed.was_overloaded.then_some(seed));
        self.digest.0.iter_mut().zip(passed.digest.0).for_each(|(byte, other)| *byte ^= other);
        self.tally += &passed.tally;
        self.slowest_recovery = self.slowest_recovery.max((passed.recovery, seed));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const LIMIT: Duration = Duration::from_millis(5);

    #[test]
    fn a_seed_that_has_its_core_and_does_not_end_is_given_up() {
        let (_reports, reported) = mpsc::channel::<()>();
        assert_eq!(await_report(&reported, LIMIT, || LIMIT), None);
    }

    #[test]
    fn a_seed_that_waits_for_a_core_is_not() {
        let ((reports, reported), starved) = (mpsc::channel(), Cell::new(Duration::ZERO));
        let ends_late = || {
            if starved.get() > 10 * LIMIT {
                reports.send(()).unwrap();
            }
            starved.replace(starved.get() + LIMIT)
        };
        assert_eq!(await_report(&reported, LIMIT, ends_late), Some(()));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_threads_waits_can_be_read() {
        assert!(starved_for(&fs::read_link("/proc/thread-self").unwrap()).is_some());
    }
}
