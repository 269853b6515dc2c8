//! The load: clients that work while the faults are done, and put all that they see on record.

mod commander;
mod gateway;
mod reader;
mod recorder;
mod stranger;
mod subscriber;
mod wire;

use std::{
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use baton_protocol::{RegionId, ReplicaStatus, ServerId, Standing, Tick};

pub use self::gateway::{GATEWAY_TIMEOUT_S, WATCHES};
use crate::{
    process::eventually,
    record::Fact,
    stage::{COMMANDERS, Stage},
};

/// What the clients know so far. It paces the run, and plays no part in the verdict.
pub struct Board {
    /// For each region: its newest tick, and the tick up to which its releases are all settled.
    progress: Mutex<Vec<(Tick, Tick)>>,
    /// What each server says of itself, while there is a link to it.
    replicas: Mutex<Vec<Option<Vec<ReplicaStatus>>>>,
    streams: AtomicU32,
    /// How many commands the gateway has been sent, and how far each of its watches is fresh.
    sequence_numbers: AtomicU64,
    watched: [AtomicU32; WATCHES.len()],
    loading: AtomicBool,
    subscribing: AtomicBool,
}

impl Board {
    pub fn new(stage: &Stage) -> Self {
        Self {
            progress: Mutex::new(vec![Default::default(); stage.world.regions().len()]),
            replicas: Mutex::new(vec![None; stage.world.edition().servers().len()]),
            streams: AtomicU32::new(0),
            sequence_numbers: AtomicU64::new(0),
            watched: Default::default(),
            loading: AtomicBool::new(true),
            subscribing: AtomicBool::new(true),
        }
    }

    pub fn head(&self, region: RegionId) -> Tick {
        self.progress(region).0
    }

    pub fn is_linked(&self, server: ServerId) -> bool {
        self.replicas.lock().expect("not poisoned")[server.index()].is_some()
    }

    pub fn votes_past(&self, server: ServerId, tick: Tick) -> bool {
        let well = |r: &ReplicaStatus| r.standing == Standing::Voting && r.tick > tick;
        let replicas = self.replicas.lock().expect("not poisoned");
        replicas[server.index()].as_ref().is_some_and(|all| !all.is_empty() && all.iter().all(well))
    }

    pub fn all_vote_past(&self, tick: Tick) -> Result<(), String> {
        let servers = self.replicas.lock().expect("not poisoned").len() as u16;
        let idle = (0..servers).map(ServerId).find(|server| !self.votes_past(*server, tick));
        idle.map_or(Ok(()), |server| Err(format!("server {server} is not voting past tick {tick}")))
    }

    /// Whether a server says so of any of its replicas.
    pub fn stands(&self, server: ServerId, standing: Standing) -> bool {
        let replicas = self.replicas.lock().expect("not poisoned");
        replicas[server.index()].iter().flatten().any(|replica| replica.standing == standing)
    }

    fn progress(&self, region: RegionId) -> (Tick, Tick) {
        self.progress.lock().expect("not poisoned")[region.index()]
    }

    fn is_loading(&self) -> bool {
        self.loading.load(SeqCst)
    }
}

/// It excuses nothing, but shows whether a world that fell behind was short of CPU.
fn feel_hunger(stage: &Stage, board: &Board) {
    const NAP: Duration = Duration::from_millis(10);
    while board.is_loading() {
        let (start, mut asleep) = (Instant::now(), Duration::ZERO);
        while board.is_loading() && start.elapsed() < Duration::from_secs(5) {
            thread::sleep(NAP);
            asleep += NAP;
        }
        let waited = start.elapsed().saturating_sub(asleep);
        stage.note(Fact::Starved { percent: (waited.as_millis() / 50).min(100) as u8 });
    }
}

/// Keeps the world under load while `faults` runs, and then waits for all that is unfinished.
pub fn attend(stage: &Stage, board: &Board, faults: impl FnOnce() -> Result<()>) -> Result<()> {
    let (gateway, recorder) = (gateway::start(stage, 0)?, recorder::start(stage)?);
    let archive = &stage.client(COMMANDERS[0], |_| {});
    thread::scope(|scope| {
        for region in stage.world.region_ids() {
            scope.spawn(move || subscriber::archive(stage, board, archive, region));
        }
        for n in 0..WATCHES.len() {
            scope.spawn(move || gateway::watch(stage, board, n));
        }
        let done = thread::scope(|load| {
            for n in 0..=COMMANDERS.len() {
                load.spawn(move || commander::command(stage, board, n));
            }
            for n in 0..3 {
                load.spawn(move || subscriber::dip(stage, board, n));
            }
            type Work = fn(&Stage, &Board);
            let others: [Work; 11] = [
                reader::snapshots,
                reader::searches,
                wire::tap,
                wire::echo,
                wire::forge,
                stranger::knock,
                gateway::command,
                gateway::read,
                gateway::trespass,
                gateway::restart_second,
                feel_hunger,
            ];
            for work in others {
                load.spawn(move || work(stage, board));
            }
            let done = faults();
            board.loading.store(false, SeqCst);
            done
        });
        let healed = stage.tick_due();
        stage.note(Fact::Healed);
        if done.is_ok() {
            eventually(|| stage.world.region_ids().all(|r| board.progress(r).1 > healed.next()));
            gateway::look_afresh(stage, board);
            subscriber::look_afresh(stage, board);
        }
        board.subscribing.store(false, SeqCst);
        drop(gateway);
        recorder::finish(stage, recorder);
        done
    })
}
