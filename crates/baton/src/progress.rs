//! Shows on standard error how far a long job has come.

use std::{
    io::{self, IsTerminal, Write},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use baton_audit::{Progress, Span};
use baton_protocol::Tick;
use rayon::prelude::*;

/// A terminal has one line, which is written over.
const TERMINAL_EVERY: Duration = Duration::from_millis(500);
const LOG_EVERY: Duration = Duration::from_secs(5);
const BAR_WIDTH: usize = 30;
const ERASE_LINE: &str = "\r\x1b[K";

/// It says nothing of work that is soon over.
pub struct ProgressLine {
    is_terminal: bool,
    /// When it was begun or last shown.
    last: Mutex<Instant>,
}

impl ProgressLine {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { is_terminal: io::stderr().is_terminal(), last: Mutex::new(Instant::now()) })
    }

    /// What a reader calls. The verb says what is done to the ticks.
    pub fn of(self: &Arc<Self>, verb: &'static str) -> Progress {
        let line = self.clone();
        Arc::new(move |tick, of| line.show(|| words(verb, tick, of)))
    }

    fn show(&self, words: impl FnOnce() -> String) {
        let (every, before, after) =
            if self.is_terminal { (TERMINAL_EVERY, ERASE_LINE, "") } else { (LOG_EVERY, "", "\n") };
        let mut last = self.last.lock().expect("nothing panics while holding the lock");
        if last.elapsed() >= every {
            *last = Instant::now();
            _ = write!(io::stderr(), "{before}{}{after}", words());
        }
    }

    /// Call it before anything else is printed.
    pub fn erase(&self) {
        if self.is_terminal {
            _ = write!(io::stderr(), "{ERASE_LINE}");
        }
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        self.erase();
    }
}

/// Does this for each item, on all cores. If several fail, the error is the first item's.
pub fn for_each_of<T: Sync, U: Send, E: Send>(
    doing: &str,
    items: &[T],
    job: impl Fn(&T) -> Result<U, E> + Sync,
) -> Result<Vec<U>, E> {
    let (line, done, all) = (ProgressLine::new(), AtomicUsize::new(0), items.len());
    let results = items.par_iter().map(|item| {
        let result = job(item);
        let done = done.fetch_add(1, Ordering::Relaxed) + 1;
        line.show(|| {
            format!("{doing} [{:BAR_WIDTH$}] {done} of {all}", "#".repeat(BAR_WIDTH * done / all))
        });
        result
    });
    results.collect::<Vec<_>>().into_iter().collect()
}

fn words(verb: &str, tick: Tick, of: Span) -> String {
    let done = 100 * u64::from(tick.since(of.start));
    let percent = done.checked_div(of.ticks().into()).unwrap_or(100);
    format!("{verb} ticks {} to {}: at {tick}, {percent}%", of.start, of.end)
}

#[test]
fn the_share_that_is_done_counts_from_the_first_tick() {
    let of = Span { start: Tick(1_000), end: Tick(1_400) };
    assert_eq!(words("reading", Tick(1_100), of), "reading ticks 1000 to 1400: at 1100, 25%");
    assert_eq!(words("writing", Tick(7), Span::at(Tick(7))), "writing ticks 7 to 7: at 7, 100%");
}
