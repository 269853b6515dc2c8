//! The clients of a run, each on a thread of its own.
//!
//! The clients must not be what is measured. So the threads that receive, verify and timestamp do
//! nothing else, and hand what they get to the ledger and the audit on two further threads, which
//! may be on another machine (`relay`).

mod checker;
mod commander;
mod driver;
mod observer;
mod relay;
mod sampler;
mod station;
mod watcher;

use std::{
    net::{Shutdown, TcpStream},
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
};

use anyhow::{Result, anyhow, ensure};
use baton_audit::{Entry, Findings, Recorder, WatcherId};
use baton_protocol::{CertifiedBlock, Event, Header, Round, Tick};
use bytes::Bytes;
pub use commander::Tally;
use driver::{Driver, Part};
pub use observer::Scout;
pub use relay::{Drivers, drive};

use crate::{Stage, faults::Episode, measure::Ledger, traffic::Offer};

/// Of one fault's liars, this many get a watcher of their own.
const LIARS_WATCHED_MAX: usize = 64;

/// What the clients' threads share.
struct Shared {
    stage: Arc<Stage>,
    ledger: Mutex<Ledger>,
    /// Commanders that have commands still to offer, or still unanswered.
    busy_commanders: AtomicU64,
    answers: AtomicU64,
    /// Entries that the audit has yet to take.
    backlog: AtomicUsize,
    /// Commands beyond the scenario's, for whichever commander comes first.
    improvised: Mutex<Vec<Offer>>,
    /// Set when the world has been drained: the tick of the last snapshot.
    finale: OnceLock<Tick>,
    stop: AtomicBool,
}

/// One thread's way to the others.
#[derive(Clone)]
struct Desk {
    shared: Arc<Shared>,
    entries: mpsc::Sender<Entry>,
}

impl Desk {
    fn open(stage: &Arc<Stage>) -> (Self, mpsc::Receiver<Entry>) {
        let shared = Arc::new(Shared {
            stage: stage.clone(),
            ledger: Mutex::new(Ledger::new(stage.world.clone())),
            busy_commanders: AtomicU64::new(0),
            answers: AtomicU64::new(0),
            improvised: Mutex::default(),
            backlog: AtomicUsize::new(0),
            finale: OnceLock::new(),
            stop: AtomicBool::new(false),
        });
        let (entries, to_check) = mpsc::channel();
        (Self { shared, entries }, to_check)
    }

    fn stage(&self) -> &Stage {
        &self.shared.stage
    }

    fn is_open(&self) -> bool {
        !self.shared.stop.load(Relaxed)
    }

    /// Gives a block to the ledger and to the audit.
    fn enter(&self, block: CertifiedBlock, ticks: &[(Tick, Vec<Event>)], held_us: i64) {
        let Header { region, first_tick, last_tick, leader, .. } = **block.header();
        let round = block.commit.certificate.round;
        if round > Round(0) || last_tick > first_tick {
            let late_ms = (held_us - self.stage().world.due_us(first_tick)) / 1_000;
            tracing::debug!(%region, %first_tick, %last_tick, ?round, ?leader, late_ms, "an uneasy block");
        }
        let events = ticks.iter().flat_map(|(_, events)| events);
        self.shared.ledger().enter(block.header(), events, held_us);
        self.record(Entry::Block(block));
    }

    /// If the audit has failed, its own thread says why.
    fn record(&self, entry: Entry) {
        self.shared.backlog.fetch_add(1, Relaxed);
        if self.entries.send(entry).is_err() {
            self.shared.backlog.store(0, Relaxed);
        }
    }
}

pub struct Clients {
    desk: Desk,
    closer: Closer,
    checker: JoinHandle<Result<Findings>>,
    sampler: JoinHandle<Result<()>>,
    driver: Driver,
    /// To the drivers on other machines.
    lines: Vec<TcpStream>,
    watchers: u32,
}

/// All that the clients learnt.
pub struct Harvest {
    pub ledger: Ledger,
    pub findings: Findings,
    pub commands: Tally,
    /// When they stopped listening.
    pub closed_us: i64,
    /// Clients that gave up.
    pub failures: Vec<anyhow::Error>,
}

impl Clients {
    /// With no `lines` to drivers elsewhere, it drives the whole map itself.
    pub fn start(
        stage: &Arc<Stage>,
        genesis: Vec<Bytes>,
        recorder: Option<Recorder>,
        lines: Vec<TcpStream>,
    ) -> Result<Self> {
        let (desk, to_check) = Desk::open(stage);
        let closer = Closer(desk.shared.clone());
        for (region, bytes) in stage.world.region_ids().zip(genesis) {
            desk.record(Entry::Genesis { region, bytes });
        }
        let mut driver = Driver::default();
        if lines.is_empty() {
            let (blocks, to_enter) = mpsc::channel();
            driver = Driver::start(&desk, Part::WHOLE, &blocks)?;
            driver
                .readers
                .push(desk.spawn("ledger", |desk| observer::keep_ledger(desk, to_enter))?);
        }
        for line in &lines {
            let line = line.try_clone()?;
            desk.shared.busy_commanders.fetch_add(1, Relaxed);
            driver.commanders.push(desk.spawn("driver", |desk| relay::hear(desk, line))?);
        }
        let shared = desk.shared.clone();
        Ok(Self {
            checker: spawn("audit", move || checker::run(&shared, to_check, recorder))?,
            sampler: desk.spawn("sampler", sampler::run)?,
            watchers: stage.scenario.watchers.map_or(0, |watchers| watchers.count),
            driver,
            lines,
            closer,
            desk,
        })
    }

    /// Gives each of a fault's liars a client that asks it first.
    pub fn attach_to_liars(&mut self, episode: &Episode) -> Result<()> {
        let mut liars = episode.who.iter().take(LIARS_WATCHED_MAX);
        liars.try_for_each(|liar| {
            let duty = watcher::Duty::at_liar(self.desk.stage(), *liar, episode);
            self.watchers += 1;
            self.driver.watch(&self.desk, WatcherId(self.watchers - 1), duty)
        })
    }

    /// The scenario must have commands of its own, or there is no commander to send these.
    pub fn improvise(&self, offers: impl Iterator<Item = Offer>) {
        self.desk.shared.improvised().extend(offers);
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.desk.shared.ledger()
    }

    pub fn answers(&self) -> u64 {
        self.desk.shared.answers.load(Relaxed)
    }

    pub fn all_answered(&self) -> bool {
        self.desk.shared.busy_commanders.load(Relaxed) == 0
    }

    /// Takes the last samples and stops every client. The servers are not needed after this.
    pub fn close(self) -> Closed {
        let tick = self.ledger().common_tick();
        let Self { desk, closer, checker, sampler, driver, lines, .. } = self;
        desk.shared.finale.get_or_init(|| tick);
        let failure = join(sampler).err();
        drop(closer);
        for line in lines {
            // If it is broken already, its thread says so.
            let _ = line.shutdown(Shutdown::Write);
        }
        let closed_us = baton_transport::now().unix_us;
        Closed { shared: desk.shared, checker, driver, closed_us, failure }
    }
}

/// Clients that have stopped, with an audit that may still be at work.
pub struct Closed {
    shared: Arc<Shared>,
    checker: JoinHandle<Result<Findings>>,
    driver: Driver,
    closed_us: i64,
    /// Why the sampler gave up.
    failure: Option<anyhow::Error>,
}

impl Closed {
    pub fn harvest(self, stop: &AtomicBool) -> Result<Harvest> {
        let Self { shared, checker, driver, closed_us, failure } = self;
        while !checker.is_finished() {
            ensure!(!stop.load(Relaxed), "interrupted");
            thread::sleep(station::GLANCE);
        }
        let (commands, mut failures) = driver.join();
        failures.extend(failure);
        let blank = Ledger::new(shared.stage.world.clone());
        let ledger = std::mem::replace(&mut *shared.ledger(), blank);
        Ok(Harvest { ledger, findings: join(checker)?, commands, closed_us, failures })
    }
}

/// Stops the clients when it is dropped, however the run ends.
struct Closer(Arc<Shared>);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.stop.store(true, Relaxed);
    }
}

impl Shared {
    fn improvised(&self) -> MutexGuard<'_, Vec<Offer>> {
        self.improvised.lock().expect("no thread panics with the commands in hand")
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no thread panics with the ledger in hand")
    }
}

impl Desk {
    fn spawn<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Desk) -> Result<T> + Send + 'static,
    ) -> Result<JoinHandle<Result<T>>> {
        let desk = self.clone();
        spawn(name, move || work(&desk))
    }
}

fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<JoinHandle<T>> {
    Ok(thread::Builder::new().name(name.to_owned()).spawn(work)?)
}

fn join<T>(thread: JoinHandle<Result<T>>) -> Result<T> {
    let name = thread.thread().name().unwrap_or_default().to_owned();
    let ending = thread.join().unwrap_or_else(|_| Err(anyhow!("it panicked")));
    ending.map_err(|error| error.context(format!("the {name} failed")))
}
