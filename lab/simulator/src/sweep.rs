//! Many seeds at once, each on a thread of its own, so that a panic or a hang costs only that seed.

use std::{
    cell::OnceCell,
    collections::BTreeMap,
    num::NonZeroUsize,
    panic,
    sync::{Once, mpsc},
    thread,
    time::Duration,
};

use baton_protocol::Hash;

use crate::{Failure, LinkSizes, Passed, Tally, simulate};

/// When no seed has ended for this long, those that are running never will.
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
            running.push(seed);
            thread::spawn(move || {
                RUNNING.with(|running| running.set((seed, reports.clone())).ok());
                let result = tracing::dispatcher::with_default(&logs, || simulate(seed, sizes));
                reports.send((seed, result)).ok();
            });
        }
        let Some(&oldest) = running.first() else { return summary };
        let hung = |_| (oldest, Err(Failure::new("it never ended")));
        let (seed, result) = reported.recv_timeout(HUNG).unwrap_or_else(hung);
        running.retain(|other| *other != seed);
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
