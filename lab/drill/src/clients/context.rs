//! What the clients' threads share, and how they are started and stopped.

use std::{
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
};

use anyhow::{Result, anyhow};
use baton_audit::Entry;
use baton_protocol::{CertifiedBlock, Event, Header, RegionId, Round, Tick};

use super::Recoveries;
use crate::{
    Stage,
    measure::{ChainVote, FeedLedger, Ledger},
    traffic::Offer,
};

pub(super) struct Shared {
    pub stage: Arc<Stage>,
    ledger: Mutex<Ledger>,
    feeds: Mutex<FeedLedger>,
    recoveries: Mutex<Recoveries>,
    /// By region, the newest tick that clients hold. A late judge's ledger has yet to get there.
    held: Vec<AtomicU32>,
    /// Commanders that have commands still to offer, or still unanswered.
    pub busy_commanders: AtomicU64,
    pub answers: AtomicU64,
    /// Entries that the audit has yet to take.
    pub backlog: AtomicUsize,
    /// Commands beyond the scenario's, for whichever commander comes first.
    improvised: Mutex<Vec<Offer>>,
    /// Set when the world has been drained: the tick of the last snapshot.
    pub finale: OnceLock<Tick>,
    stop: AtomicBool,
}

impl Shared {
    pub fn note_held(&self, region: RegionId, tick: Tick) {
        self.held.get(region.index()).inspect(|held| _ = held.fetch_max(tick.0, Relaxed));
    }

    /// By region.
    pub fn newest_ticks(&self) -> Vec<Tick> {
        self.held.iter().map(|held| Tick(held.load(Relaxed))).collect()
    }

    pub fn improvised(&self) -> MutexGuard<'_, Vec<Offer>> {
        self.improvised.lock().expect("no thread panics with the commands in hand")
    }

    pub fn recoveries(&self) -> MutexGuard<'_, Recoveries> {
        self.recoveries.lock().expect("no thread panics with the recoveries in hand")
    }

    pub fn feeds(&self) -> MutexGuard<'_, FeedLedger> {
        self.feeds.lock().expect("no thread panics with the feeds' ledger in hand")
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no thread panics with the ledger in hand")
    }
}

/// What the audit is sent at once.
pub(super) enum Parcel {
    One(Entry),
    Many(Vec<Entry>),
}

impl Parcel {
    pub fn count(&self) -> usize {
        match self {
            Self::One(_) => 1,
            Self::Many(entries) => entries.len(),
        }
    }

    pub fn entries(self) -> impl Iterator<Item = Entry> {
        let (one, many) = match self {
            Self::One(entry) => (Some(entry), Vec::new()),
            Self::Many(entries) => (None, entries),
        };
        one.into_iter().chain(many)
    }
}

/// One thread's way to the others.
#[derive(Clone)]
pub(super) struct ThreadContext {
    pub shared: Arc<Shared>,
    entries: mpsc::Sender<Parcel>,
}

impl ThreadContext {
    pub fn open(stage: &Arc<Stage>) -> (Self, mpsc::Receiver<Parcel>) {
        let shared = Arc::new(Shared {
            stage: stage.clone(),
            ledger: Mutex::new(Ledger::for_stage(stage)),
            recoveries: Mutex::default(),
            feeds: Mutex::new(FeedLedger::new(stage)),
            held: stage.world.region_ids().map(|_| AtomicU32::new(0)).collect(),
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

    pub fn stage(&self) -> &Stage {
        &self.shared.stage
    }

    pub fn is_open(&self) -> bool {
        !self.shared.stop.load(Relaxed)
    }

    /// Gives a block to the ledger and to the audit.
    pub fn enter(&self, block: CertifiedBlock, ticks: &[(Tick, Vec<Event>)], held_us: i64) {
        self.time(&block, ticks, held_us);
        self.record(Entry::Block(block));
    }

    /// Gives a block to the ledger alone.
    pub fn time(&self, block: &CertifiedBlock, ticks: &[(Tick, Vec<Event>)], held_us: i64) {
        let Header { region, first_tick, last_tick, leader, .. } = **block.header();
        let by @ ChainVote { round, .. } = ChainVote::of(&block.commit);
        if round > Round(0) || last_tick > first_tick {
            let late_ms = (held_us - self.stage().clock.schedule.due_us(first_tick)) / 1_000;
            tracing::debug!(%region, %first_tick, %last_tick, ?round, ?leader, late_ms, "a late or contested block");
        }
        self.shared.note_held(region, last_tick);
        self.shared.ledger().enter(block.header(), by, ticks, held_us);
        self.shared.feeds().enter(region, ticks, held_us);
    }

    pub fn record(&self, entry: Entry) {
        self.send(Parcel::One(entry));
    }

    /// If the audit has failed, its own thread says why.
    pub fn send(&self, parcel: Parcel) {
        self.shared.backlog.fetch_add(parcel.count(), Relaxed);
        if self.entries.send(parcel).is_err() {
            self.shared.backlog.store(0, Relaxed);
        }
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&ThreadContext) -> Result<T> + Send + 'static,
    ) -> Result<JoinHandle<Result<T>>> {
        let context = self.clone();
        spawn(name, move || work(&context))
    }
}

/// Stops the clients when it is dropped, however the run ends.
pub(super) struct Closer(pub Arc<Shared>);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.stop.store(true, Relaxed);
    }
}

pub(super) fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<JoinHandle<T>> {
    Ok(thread::Builder::new().name(name.to_owned()).spawn(work)?)
}

pub(super) fn join<T>(thread: JoinHandle<Result<T>>) -> Result<T> {
    let name = thread.thread().name().unwrap_or_default().to_owned();
    let ending = thread.join().unwrap_or_else(|_| Err(anyhow!("it panicked")));
    ending.map_err(|error| error.context(format!("the {name} failed")))
}
