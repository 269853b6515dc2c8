//! The clients of a run, each on a thread of its own.
//!
//! The clients must not be what is measured. So the threads that receive, verify and timestamp do
//! nothing else, and hand what they get to the ledger and the audit on two further threads, which
//! may be on another machine (`remote`).

mod amender;
mod checker;
mod commander;
mod context;
mod cost;
mod dealer;
mod delays;
mod driver;
mod feeder;
mod leader_tracker;
mod observer;
mod remote;
mod roll_call;
mod sampler;
mod station;
mod timekeeper;
mod watcher;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
};

use anyhow::{Result, ensure};
use baton_audit::{Entry, Findings, Recorder, WatcherId};
use baton_protocol::{Checkpoint, RegionId, decode};
use bytes::Bytes;
pub use commander::Tally;
use context::{Closer, Parcel, Shared, ThreadContext, join, spawn};
pub use cost::ClientMeter;
use driver::{Driver, Part};
pub use leader_tracker::LeaderTracker;
pub use remote::{Drivers, drive};
use remote::{Line, Remote};
use roll_call::Recoveries;

use crate::{
    Stage,
    faults::Episode,
    measure::{Amended, FeedLedger, Ledger, Sieges},
    scenario::Fault,
    traffic::Offer,
};

/// Of one fault's liars, this many get a watcher of their own.
const LIARS_WATCHED_MAX: usize = 64;

pub struct Clients {
    context: ThreadContext,
    closer: Closer,
    checker: JoinHandle<Result<Findings>>,
    sampler: JoinHandle<Result<()>>,
    amender: JoinHandle<Result<Vec<Amended>>>,
    driver: Driver,
    remotes: Vec<Remote>,
    watchers: u32,
}

/// What one driver has done.
#[derive(Default)]
pub struct Driven {
    pub regions: Vec<RegionId>,
    pub tally: Tally,
    /// The longest that anything of its own waited for the judge.
    pub judge_behind_us: i64,
}

/// All that the clients learnt.
pub struct Harvest {
    pub ledger: Ledger,
    pub feeds: FeedLedger,
    pub findings: Findings,
    /// In order of their parts.
    pub drivers: Vec<Driven>,
    pub amendments: Vec<Amended>,
    /// By fault, when every seat voted again.
    pub whole_us: BTreeMap<usize, i64>,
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
        lines: Vec<Line>,
    ) -> Result<Self> {
        let (context, to_check) = ThreadContext::open(stage);
        let closer = Closer(context.shared.clone());
        if stage.scenario.faults.iter().any(Fault::is_siege) {
            context.shared.ledger().sieges = sieges_among(&genesis)?;
        }
        for (region, bytes) in stage.world.region_ids().zip(genesis) {
            context.record(Entry::Genesis { region, bytes });
        }
        let mut driver = Driver::default();
        if lines.is_empty() {
            let (blocks, to_enter) = mpsc::channel();
            driver = Driver::start(&context, Part::WHOLE, &blocks)?;
            driver
                .readers
                .push(context.spawn("ledger", |context| observer::keep_ledger(context, to_enter))?);
        }
        let remotes = remote::hear_all(&context, lines)?;
        driver.readers.push(context.spawn("timekeeper", timekeeper::run)?);
        driver.readers.push(context.spawn("roll call", roll_call::run)?);
        let shared = context.shared.clone();
        Ok(Self {
            checker: spawn("audit", move || checker::run(&shared, to_check, recorder))?,
            amender: context.spawn("amender", amender::run)?,
            sampler: context.spawn("sampler", sampler::run)?,
            watchers: stage.scenario.watchers.map_or(0, |watchers| watchers.count),
            driver,
            remotes,
            closer,
            context,
        })
    }

    /// Gives each of a fault's liars a client that asks it first.
    pub fn attach_to_liars(&mut self, episode: &Episode) -> Result<()> {
        let mut liars = episode.who.iter().take(LIARS_WATCHED_MAX);
        liars.try_for_each(|liar| {
            let duty = watcher::Duty::at_liar(self.context.stage(), *liar, episode);
            self.watchers += 1;
            self.driver.watch(&self.context, WatcherId(self.watchers - 1), duty)
        })
    }

    /// From now on the liars' agencies command through clients of their own too.
    pub fn note_siege(&self, episode: &Episode) {
        for liar in &episode.who {
            let agency = self.context.stage().world.edition().agency_of(*liar);
            self.ledger().sieges.start(agency, episode.window.start_us);
            self.context.record(Entry::Unrecorded(agency));
        }
    }

    /// Starts to time how long it is until every seat votes again.
    pub fn note_undoing(&self, episode: &Episode) {
        let newest_ticks = self.context.shared.newest_ticks();
        self.context.shared.recoveries().await_after(episode.number, newest_ticks);
    }

    /// Whether every seat has voted since the last undoing, and every amendment is done.
    pub fn is_world_whole(&self) -> bool {
        self.context.shared.recoveries().are_over() && self.amender.is_finished()
    }

    pub fn are_elsewhere(&self) -> bool {
        !self.remotes.is_empty()
    }

    /// The scenario must have commands of its own, or there is no commander to send these.
    pub fn improvise(&self, offers: impl Iterator<Item = Offer>) {
        self.context.shared.improvised().extend(offers);
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.context.shared.ledger()
    }

    pub fn answers(&self) -> u64 {
        self.context.shared.answers.load(Relaxed)
    }

    pub fn all_answered(&self) -> bool {
        self.context.shared.busy_commanders.load(Relaxed) == 0
    }

    /// Takes the last samples and stops every client. The servers are not needed after this.
    pub fn close(self) -> Closed {
        let tick = self.context.shared.newest_ticks().into_iter().min().unwrap_or_default();
        let Self { context, closer, checker, sampler, amender, driver, remotes, .. } = self;
        context.shared.finale.get_or_init(|| tick);
        let failure = join(sampler).err();
        drop(closer);
        remotes.iter().for_each(Remote::hang_up);
        let closed_us = baton_transport::now().unix_us;
        Closed { shared: context.shared, checker, amender, driver, remotes, closed_us, failure }
    }
}

fn sieges_among(genesis: &[Bytes]) -> Result<Sieges> {
    let mut sieges = Sieges::expected();
    for bytes in genesis {
        let Checkpoint { residents, .. } = decode(bytes)?;
        residents.iter().for_each(|resident| sieges.note_entity(&resident.entity));
    }
    Ok(sieges)
}

/// Clients that have stopped, with an audit that may still be at work.
pub struct Closed {
    shared: Arc<Shared>,
    checker: JoinHandle<Result<Findings>>,
    amender: JoinHandle<Result<Vec<Amended>>>,
    driver: Driver,
    remotes: Vec<Remote>,
    closed_us: i64,
    /// Why the sampler gave up.
    failure: Option<anyhow::Error>,
}

impl Closed {
    pub fn harvest(self, stop: &AtomicBool) -> Result<Harvest> {
        let Self { shared, checker, amender, driver, remotes, closed_us, failure } = self;
        while !checker.is_finished() {
            ensure!(!stop.load(Relaxed), "interrupted");
            thread::sleep(station::GLANCE);
        }
        let (tally, mut failures) = driver.join();
        let regions = shared.stage.world.region_ids().collect();
        let here = remotes.is_empty().then_some(Driven { regions, tally, judge_behind_us: 0 });
        let elsewhere = remotes
            .into_iter()
            .map(|it| it.join().map_err(|failure| failures.push(failure)).unwrap_or_default());
        let drivers = here.into_iter().chain(elsewhere).collect();
        failures.extend(failure);
        let amendments = join(amender).map_err(|it| failures.push(it)).unwrap_or_default();
        let blank = Ledger::new(shared.stage.world.clone());
        let ledger = std::mem::replace(&mut *shared.ledger(), blank);
        let whole_us = shared.recoveries().whole_us.clone();
        let feeds = std::mem::take(&mut *shared.feeds());
        Ok(Harvest {
            feeds,
            ledger,
            amendments,
            whole_us,
            findings: join(checker)?,
            drivers,
            closed_us,
            failures,
        })
    }
}
