//! The clients of a run, each on a thread of its own.
//!
//! The clients must not be what is measured. So the threads that receive, verify and timestamp do
//! nothing else, and hand what they get to the ledger and the audit on two further threads.

mod checker;
mod commander;
mod observer;
mod post;
mod sampler;
mod watcher;

use std::{
    num::NonZero,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
};

use anyhow::{Result, anyhow, ensure};
use baton_audit::{Entry, Findings, Recorder, WatcherId};
use baton_protocol::{RegionId, Tick};
use bytes::Bytes;
use commander::Remit;
pub use commander::Tally;
pub use observer::Scout;

use crate::{Stage, faults::Episode, measure::Ledger, traffic};

/// An observer checks a tick's signatures one after another, and the last block's wait counts as
/// the world's. This many regions have some twenty signers, which is a millisecond's worth.
const REGIONS_PER_OBSERVER: usize = 24;
/// Few, because a server checks a signature a tick for each agency of each commander.
const REGIONS_PER_COMMANDER: usize = 512;
/// At this rate a commander's thread is idle for most of each tick.
const COMMANDS_PER_S_EACH: f64 = 10_000.0;
/// Of one fault's liars, this many get a watcher of their own.
const LIARS_WATCHED_MAX: usize = 64;

/// What the clients' threads share.
struct Shared {
    stage: Arc<Stage>,
    ledger: Mutex<Ledger>,
    /// Commanders that have commands still to offer, or still unanswered.
    busy_commanders: AtomicU64,
    answers: AtomicU64,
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
    fn stage(&self) -> &Stage {
        &self.shared.stage
    }

    fn is_open(&self) -> bool {
        !self.shared.stop.load(Relaxed)
    }

    /// If the audit has failed, its own thread says why.
    fn record(&self, entry: Entry) {
        let _ = self.entries.send(entry);
    }
}

pub struct Clients {
    desk: Desk,
    closer: Closer,
    checker: JoinHandle<Result<Findings>>,
    commanders: Vec<JoinHandle<Result<Tally>>>,
    sampler: JoinHandle<Result<()>>,
    readers: Vec<JoinHandle<Result<()>>>,
    watchers: u32,
}

/// All that the clients learnt.
pub struct Harvest {
    pub ledger: Ledger,
    pub findings: Findings,
    pub commands: Vec<Tally>,
    /// When they stopped listening.
    pub closed_us: i64,
    /// Clients that gave up.
    pub failures: Vec<anyhow::Error>,
}

impl Clients {
    pub fn start(
        stage: &Arc<Stage>,
        genesis: Vec<Bytes>,
        recorder: Option<Recorder>,
    ) -> Result<Self> {
        let regions: Vec<_> = stage.world.region_ids().collect();
        let remits = remits(stage, &regions);
        let shared = Arc::new(Shared {
            stage: stage.clone(),
            ledger: Mutex::new(Ledger::new(stage.world.clone())),
            busy_commanders: AtomicU64::new(remits.len() as u64),
            answers: AtomicU64::new(0),
            finale: OnceLock::new(),
            stop: AtomicBool::new(false),
        });
        let (entries, to_check) = mpsc::channel();
        let desk = Desk { shared, entries };
        for (&region, bytes) in regions.iter().zip(genesis) {
            desk.record(Entry::Genesis { region, bytes });
        }
        let world = stage.world.clone();
        let command = |remit| desk.spawn("commander", |desk| commander::run(desk, remit));
        let mut clients = Self {
            checker: spawn("audit", move || checker::run(world, to_check, recorder))?,
            commanders: remits.into_iter().map(command).collect::<Result<_>>()?,
            sampler: desk.spawn("sampler", sampler::run)?,
            readers: Vec::new(),
            watchers: 0,
            closer: Closer(desk.shared.clone()),
            desk,
        };
        clients.observe(regions)?;
        traffic::watches(stage).into_iter().try_for_each(|watch| clients.watch(watch.into()))?;
        Ok(clients)
    }

    fn observe(&mut self, mut regions: Vec<RegionId>) -> Result<()> {
        // Regions with the same group have the same signers, whose signatures are checked once.
        regions.sort_by_key(|region| &self.desk.stage().world.region(*region).servers);
        let (blocks, to_enter) = mpsc::channel();
        for shard in shards(&regions, REGIONS_PER_OBSERVER) {
            let blocks = blocks.clone();
            self.readers
                .push(self.desk.spawn("observer", |desk| observer::run(desk, shard, blocks))?);
        }
        self.readers.push(self.desk.spawn("ledger", |desk| observer::keep_ledger(desk, to_enter))?);
        Ok(())
    }

    fn watch(&mut self, duty: watcher::Duty) -> Result<()> {
        let id = WatcherId(self.watchers);
        self.watchers += 1;
        self.readers.push(self.desk.spawn("watcher", move |desk| watcher::run(desk, id, duty))?);
        Ok(())
    }

    /// Gives each of a fault's liars a client that asks it first.
    pub fn attach_to_liars(&mut self, episode: &Episode) -> Result<()> {
        let mut liars = episode.who.iter().take(LIARS_WATCHED_MAX);
        liars.try_for_each(|liar| {
            self.watch(watcher::Duty::at_liar(self.desk.stage(), *liar, episode))
        })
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
        let Self { desk, closer, checker, commanders, sampler, readers, .. } = self;
        desk.shared.finale.get_or_init(|| tick);
        let mut failures = Vec::from_iter(join(sampler).err());
        drop(closer);
        let closed_us = baton_transport::now().unix_us;
        let commands = commanders.into_iter().map(join).collect();
        failures.extend(readers.into_iter().filter_map(|reader| join(reader).err()));
        Closed { shared: desk.shared, checker, commands, closed_us, failures }
    }
}

/// Clients that have stopped, with an audit that may still be at work.
pub struct Closed {
    shared: Arc<Shared>,
    checker: JoinHandle<Result<Findings>>,
    commands: Result<Vec<Tally>>,
    closed_us: i64,
    failures: Vec<anyhow::Error>,
}

impl Closed {
    pub fn harvest(self, stop: &AtomicBool) -> Result<Harvest> {
        let Self { shared, checker, commands, closed_us, failures } = self;
        while !checker.is_finished() {
            ensure!(!stop.load(Relaxed), "interrupted");
            thread::sleep(post::GLANCE);
        }
        let blank = Ledger::new(shared.stage.world.clone());
        let ledger = std::mem::replace(&mut *shared.ledger(), blank);
        Ok(Harvest { ledger, findings: join(checker)?, commands: commands?, closed_us, failures })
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

/// Commanders divide the map between them, and then, if each would still be too busy, the agencies.
/// That costs a server no more signatures, as dividing the map more finely would.
fn remits(stage: &Stage, regions: &[RegionId]) -> Vec<Remit> {
    if traffic::Traffic::new(stage).next_due().is_none() {
        return Vec::new();
    }
    let places = shards(regions, REGIONS_PER_COMMANDER);
    let per_s: f64 = stage.scenario.commands.iter().map(|flow| flow.per_s).sum();
    let wanted = (per_s / places.len() as f64 / COMMANDS_PER_S_EACH).ceil() as usize;
    let lanes = wanted.min(threads_max() / places.len()).clamp(1, stage.world.agencies.len());
    let divide =
        |homes: Vec<_>| (0..lanes).map(move |lane| Remit { homes: homes.clone(), lane, lanes });
    places.into_iter().flat_map(divide).collect()
}

/// Equal shares of about `each` regions, or larger ones on a small machine.
fn shards(regions: &[RegionId], each: usize) -> Vec<Vec<RegionId>> {
    let count = regions.len().div_ceil(each).min(threads_max());
    regions.chunks(regions.len().div_ceil(count)).map(<[_]>::to_vec).collect()
}

/// Of one kind of client: half of the cores.
fn threads_max() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get).div_ceil(2)
}
