//! The clients of a run, each on a thread of its own.
//!
//! The clients must not be what is measured. So the threads that receive, verify and timestamp do
//! nothing else, and hand what they get to the ledger and the audit on two further threads, which
//! may be on another machine (`relay`).

mod checker;
mod commander;
mod desk;
mod driver;
mod observer;
mod relay;
mod sampler;
mod scout;
mod station;
mod watcher;

use std::{
    net::{Shutdown, TcpStream},
    sync::{
        Arc, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
};

use anyhow::{Result, ensure};
use baton_audit::{Entry, Findings, Recorder, WatcherId};
use baton_protocol::{Checkpoint, decode};
use bytes::Bytes;
pub use commander::Tally;
use desk::{Closer, Desk, Shared, join, spawn};
use driver::{Driver, Part};
pub use relay::{Drivers, drive};
pub use scout::Scout;

use crate::{
    Stage,
    faults::Episode,
    measure::{Ledger, Sieges},
    scenario::Fault,
    traffic::Offer,
};

/// Of one fault's liars, this many get a watcher of their own.
const LIARS_WATCHED_MAX: usize = 64;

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
        if stage.scenario.faults.iter().any(Fault::is_siege) {
            desk.shared.ledger().sieges = sieges_among(&genesis)?;
        }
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

    /// From now on the liars' agencies command through clients of their own too.
    pub fn note_siege(&self, episode: &Episode) {
        for liar in &episode.who {
            let agency = self.desk.stage().world.edition().agency_of(*liar);
            self.ledger().sieges.start(agency, episode.window.start_us);
            self.desk.record(Entry::Unrecorded(agency));
        }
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
