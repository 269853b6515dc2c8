//! One server's machine: the shell around its node, and the supervisor that starts it again.

mod repute;
mod twins;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use baton_drill::{
    faults::LieOrder,
    lies::{Insight, Interpreter, Kit, Liar},
    scenario::Lie,
};
use baton_group::Path;
use baton_protocol::*;
use baton_region::StandardRules;
use baton_server::{
    Config, Counter, HISTORY_BUDGET, Job, Machine, Node, SLOW_SYNC, ServerError,
    testing::{MemoryCounter, RolledBackCounter},
    trust_moved_disk,
};
pub use repute::{Memory, Repute};
pub use twins::Sides;
use twins::Twins;

use crate::{
    Tally,
    clock::Clock,
    dice::{Dice, ms},
    disk::{Doom, Image, SimulatedDisk},
    judge::{Failure, require},
    network::{HostState, Network, Outbox},
    stage::Stage,
    tally::{Count, Seen},
    unscripted::UnscriptedLiar,
};

/// What a turn takes, apart from its syncs.
const TURN: Duration = Duration::from_micros(100);
/// The longest that a slice of a sketch takes, where those are frequent.
pub const SLICE_MAX: Duration = ms(2);
const IDLE_TURNS_MAX: u32 = 100;
/// Enough for every kind of junk to arrive. What a full flood costs is measured on real servers.
const FLOOD_PER_S: usize = 200;
/// The longest frame that a siege sends here. It is small, because most seeds shrink the limits
/// that the siege attacks.
pub const JUNK_BYTES: usize = 8 << 10;

/// What the server runs when it next starts.
pub enum Role {
    Honest,
    Liar(LieOrder),
    Unscripted,
    /// With the second twin's disk.
    Twins(Sides, Arc<SimulatedDisk>),
}

enum Process {
    Honest(Box<Node>),
    Liar(Box<Liar>),
    Unscripted(Box<UnscriptedLiar>),
    Twins(Box<Twins>),
}

impl Process {
    fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Honest(node) => &mut **node,
            Self::Liar(liar) => &mut **liar,
            Self::Unscripted(liar) => &mut **liar,
            Self::Twins(twins) => &mut **twins,
        }
    }

    /// Zero unless it is honest.
    fn times_taken(&self, path: Path) -> u64 {
        let Self::Honest(node) = self else { return 0 };
        node.paths().get(&path).copied().unwrap_or(0)
    }

    /// How often it has begun to ignore a sender.
    fn refusals(&self) -> u64 {
        use Path::*;
        let (whole, signers) = (
            [RefusedUndecodable, RefusedContent, RefusedSignature],
            [RefusedTooFewSigners, RefusedRepeatedSigner, RefusedStranger],
        );
        whole.into_iter().chain(signers).map(|path| self.times_taken(path)).sum()
    }
}

struct Syncing {
    job: Job,
    ends: Moment,
    /// Whether the server had rejoined when this flush was written.
    had_rejoined: bool,
}

pub struct Server {
    pub id: ServerId,
    /// What its running process knows, or its last one did.
    pub world: Arc<World>,
    /// What each process starts from.
    world_file: Arc<World>,
    pub disk: Arc<SimulatedDisk>,
    /// A second store, unless the stage has the defaults, or a fault takes it away.
    pub counter: Arc<MemoryCounter>,
    pub clock: Clock,
    pub role: Role,
    pub repute: Repute,
    /// It does nothing before this: it is busy, paused, or waiting to be started.
    pub resumes: Moment,
    /// It never starts again, whatever heals.
    pub is_destroyed: bool,
    pub disk_full_until: Moment,
    /// How long it stays down when its disk next stops it.
    pub downtime: Duration,
    /// Its disk thread does nothing before this.
    pub jobs_resume: Moment,
    /// The time that its slices have been charged, since the judge last began to count.
    pub sliced_for: Duration,
    slice_ends: Moment,
    stage: Arc<Stage>,
    dice: Dice,
    process: Option<Process>,
    /// For a process that is not honest, and so looks inside the frames that it gets.
    interpreter: Interpreter,
    alarm: Moment,
    jobs: VecDeque<Job>,
    /// The log's sync, while another thread does it.
    syncing: Option<Syncing>,
    sync_time: Duration,
    idle_turns: u32,
    /// The counts of this server's earlier processes, which have ended.
    pub tally: Tally,
}

impl Server {
    pub fn new(stage: Arc<Stage>, id: ServerId, mut dice: Dice) -> Self {
        let disk = SimulatedDisk::new(Image::default(), dice.fork());
        let genesis = |region: RegionId| Ok(encode(&stage.genesis[region.index()]));
        let is_founder = id.index() < stage.charter.edition().servers().len();
        let world_file = if is_founder { stage.charter.clone() } else { stage.world.detached() };
        if is_founder {
            baton_server::init(&world_file, &stage.server_keys[id.index()], disk.clone(), genesis)
                .expect("a new disk takes its genesis");
        }
        // Some flushes are longer than this, and are counted only after their syncs.
        let copy_bytes_max = if stage.has_defaults { 0 } else { 8 << 10 };
        Self {
            id,
            world: world_file.clone(),
            world_file,
            disk,
            counter: Arc::new(MemoryCounter::with_copies_up_to(copy_bytes_max)),
            clock: Clock::new(dice.roll(-3_000..3_000)),
            role: Role::Honest,
            repute: Repute::default(),
            resumes: Moment(0) + dice.up_to(ms(50)),
            is_destroyed: false,
            disk_full_until: Moment(0),
            downtime: Duration::ZERO,
            jobs_resume: Moment(0),
            sliced_for: Duration::ZERO,
            slice_ends: Moment(0),
            process: None,
            interpreter: Interpreter::new(stage.world.clone()),
            alarm: Moment(0),
            jobs: VecDeque::new(),
            syncing: None,
            sync_time: dice.micros(100..=2_000),
            idle_turns: 0,
            tally: Tally::default(),
            stage,
            dice,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn honest_node(&self) -> Option<&Node> {
        match &self.process {
            Some(Process::Honest(node)) => Some(node),
            _ => None,
        }
    }

    pub fn next_turn(&self, network: &Network) -> Moment {
        let job = if self.jobs.is_empty() { Moment::NEVER } else { self.jobs_resume };
        let sync = self.syncing.as_ref().map_or(Moment::NEVER, |syncing| syncing.ends);
        self.alarm.min(job).min(sync).min(network.next_arrival(self.id.index())).max(self.resumes)
    }

    /// Does what the real shell does in one pass. The frames leave at [`Server::resumes`].
    pub fn turn(
        &mut self,
        now: Moment,
        network: &mut Network,
    ) -> Result<Vec<(Link, bytes::Bytes)>, Failure> {
        self.disk.set_full(now < self.disk_full_until);
        self.disk.set_slow(self.sync_time >= SLOW_SYNC);
        let mut frames = Vec::new();
        let result = match self.process {
            Some(_) => self.work(now, network, &mut frames),
            None => self.start(now, network),
        };
        require!(self.idle_turns < IDLE_TURNS_MAX, "server {} spins with nothing to do", self.id);
        match (result, self.disk.struck()) {
            (Ok(()), None | Some(Doom::Error)) => {}
            (Err(error), None) => return Err(Failure::new(format!("server {}: {error}", self.id))),
            (_, Some(doom)) => {
                self.tally.saw(Seen::StopsOnDiskError, doom == Doom::Error);
                self.tally.saw(Seen::CrashesWhileStarting, !self.is_running());
                self.stop(now, doom, self.downtime, network);
                frames.clear();
            }
        }
        Ok(frames)
    }

    fn work(
        &mut self,
        now: Moment,
        network: &mut Network,
        frames: &mut Vec<(Link, bytes::Bytes)>,
    ) -> Result<(), ServerError> {
        let host = self.id.index();
        network.set_host_state(now, host, HostState::Running);
        if let Some(Syncing { job, had_rejoined, .. }) = self.syncing.take_if(|it| now >= it.ends) {
            job.run(&mut || {});
            let syncs = self.disk.take_syncs();
            if had_rejoined && self.disk.struck().is_none() {
                self.repute.on_syncs(syncs);
            }
            self.alarm = now;
            return Ok(());
        }
        if now >= self.jobs_resume
            && let Some(job) = self.jobs.pop_front()
        {
            job.run(&mut || {});
            self.disk.take_syncs();
            self.jobs_resume = now + self.dice.millis(1..=10);
            return Ok(());
        }
        let Some(process) = &mut self.process else { return Ok(()) };
        let (events, clocks) = (network.receive(now, host), self.clock.read(now));
        let mut out = Outbox::new(network, host);
        let woken = !events.is_empty();
        let mut offences = Vec::new();
        for event in events {
            let is_honest = matches!(process, Process::Honest(_));
            let event = if is_honest { event } else { self.interpreter.plain(event) };
            let forgery = out.network.forgery_in(&event);
            let before = forgery.map(|it| (it, process.times_taken(it.refusal())));
            let watched = self.stage.is_unscripted.then(|| (event.clone(), process.refusals()));
            process.machine().handle(clocks, event, &mut out);
            offences.extend(watched.filter(|it| process.refusals() > it.1).map(|it| it.0));
            if let Some((forgery, before)) = before {
                self.tally.refused(forgery, process.times_taken(forgery.refusal()) - before);
            }
        }
        let machine = process.machine();
        self.alarm = self.clock.true_time(machine.step(clocks, &mut out)?);
        while let Some(job) = machine.take_job() {
            if job.is_urgent() {
                let (ends, had_rejoined) = (now + TURN + self.sync_time, self.repute.rejoined);
                // A sync that this replaces is one that the node could not wait for, and has done.
                self.syncing = Some(Syncing { job, ends, had_rejoined });
            } else {
                self.jobs.push_back(job);
            }
        }
        if self.stage.sketch_bytes.is_some() && self.honest_node().is_some_and(Node::is_sketching) {
            let (ends, counted) = (now + self.dice.up_to(SLICE_MAX), self.slice_ends.max(now));
            self.alarm = self.alarm.max(ends);
            self.slice_ends = counted.max(ends);
            self.sliced_for += self.slice_ends - counted;
        }
        let syncs = self.disk.take_syncs();
        self.repute.on_syncs(syncs);
        self.resumes = now + TURN + self.sync_time * syncs;
        let idle = !woken && out.frames.is_empty() && self.alarm <= now;
        self.idle_turns = if idle { self.idle_turns + 1 } else { 0 };
        *frames = out.frames;
        network.heed(now, host, out.wishes);
        network.note_offences(offences);
        self.attend_to_liar(network);
        Ok(())
    }

    /// Does what the real shell does from time to time, in a world that has been amended.
    pub fn follow_peers(&mut self, now: Moment, network: &mut Network) {
        if let Some(process) = &mut self.process {
            network.keep_only(now, self.id.index(), &process.machine().peers());
        }
    }

    /// Whether a healed world may be expected to have it running and up to date.
    pub fn is_in_service(&self) -> bool {
        let is_retired = self.stage.world.edition().is_retired(self.id);
        !self.repute.has_lied && self.resumes != Moment::NEVER && !is_retired
    }

    /// Counts its acts, notes its forgeries, and sends what its agency's client has to say.
    fn attend_to_liar(&mut self, network: &mut Network) {
        if let Some(Process::Unscripted(liar)) = &mut self.process {
            self.tally += &liar.take_tally();
            liar.learn_from(&network.offences.remove(&self.id).unwrap_or_default());
        }
        let besides = self.lie_besides();
        let (Some(Process::Liar(liar)), Role::Liar(order)) = (&mut self.process, &self.role) else {
            return;
        };
        for act in liar.take_acts() {
            let how = if act.fault == order.fault { order.how } else { besides };
            self.tally.add(Count::Acts(how), act.count);
        }
        let forgeries = liar.take_forgeries().into_iter();
        network.forgeries.extend(forgeries.map(|(forgery, frame)| (frame.into(), forgery)));
        let client = (self.id.index(), self.stage.world.edition().agency_of(self.id));
        for (to, frame) in liar.take_requests() {
            network.send_as_client(self.resumes, client, to.index(), frame.into());
        }
    }

    pub fn is_besieger(&self) -> bool {
        matches!(&self.role, Role::Liar(order) if order.how.is_siege())
    }

    /// What a liar that plans is told of this server, if it is honest and running.
    pub fn insight(&self) -> Option<(ServerId, Insight)> {
        let node = self.honest_node()?;
        let heights = node.status().replicas.into_iter().map(|it| (it.region, it.height));
        Some((self.id, Insight { held_bytes: node.held_bytes(), heights: heights.collect() }))
    }

    pub fn peek(&mut self, insights: &BTreeMap<ServerId, Insight>) {
        if let Some(Process::Liar(liar)) = &mut self.process {
            liar.peek(insights.clone());
        }
    }

    fn start(&mut self, now: Moment, network: &mut Network) -> Result<(), ServerError> {
        tracing::info!("starting");
        self.interpreter = Interpreter::new(self.stage.world.clone());
        self.world = self.world_file.detached();
        let mut worlds = [self.world.clone(), self.world_file.detached()].into_iter();
        let mut node = |disk: &Arc<SimulatedDisk>, counter: Arc<dyn Counter>| {
            let config = Config {
                world: worlds.next().expect("a server has at most two nodes"),
                key: self.stage.server_keys[self.id.index()].clone(),
                rules: Arc::new(StandardRules),
                disk: disk.clone(),
                counter,
                entropy: self.dice.bytes(),
                segment_bytes: self.stage.segment_bytes,
                history_bytes: if self.stage.has_defaults { HISTORY_BUDGET } else { 0 },
            };
            let mut node = Node::start(config, self.clock.read(now))?;
            self.stage.sketch_bytes.into_iter().for_each(|bytes| node.sketch_from(bytes));
            Ok::<_, ServerError>(node)
        };
        let mut process = match &self.role {
            Role::Honest => Process::Honest(Box::new(node(&self.disk, self.counter.clone())?)),
            Role::Liar(order) => {
                let node = node(&self.disk, self.counter.clone())?;
                self.liar(node, order)
            }
            Role::Unscripted => {
                let node = node(&self.disk, self.counter.clone())?;
                let key = self.stage.server_keys[self.id.index()].clone();
                let (now, has_pauses) = (self.clock.read(now).steady, self.stage.is_directed);
                let liar = UnscriptedLiar::new(node, key, now, has_pauses, self.dice.fork());
                Process::Unscripted(Box::new(liar))
            }
            Role::Twins(sides, second) => {
                let nodes = [
                    node(&self.disk, self.counter.clone())?,
                    node(second, Arc::new(RolledBackCounter))?,
                ];
                Process::Twins(Box::new(Twins::new(nodes, sides.clone())))
            }
        };
        let host = self.id.index();
        process.machine().peers().into_iter().for_each(|peer| network.keep_connected(host, peer));
        network.set_host_state(now, host, HostState::Running);
        self.disk.take_syncs();
        self.process = Some(process);
        Ok(())
    }

    fn liar(&self, node: Node, order: &LieOrder) -> Process {
        let agency = self.stage.world.edition().agency_of(self.id);
        let kit = Kit {
            world: self.world.clone(),
            server_key: self.stage.server_keys[self.id.index()].clone(),
            agency_key: self.stage.key_in(self.stage.world.edition(), agency).clone(),
            flood_per_s: FLOOD_PER_S,
            junk_bytes: JUNK_BYTES,
        };
        let mut liar = Liar::new(node, kit);
        let other = LieOrder { how: self.lie_besides(), fault: order.fault + 1, ..order.clone() };
        let has_other = order.fault & 4 == 0;
        liar.obey(&Vec::from_iter([order.clone()].into_iter().chain(has_other.then_some(other))));
        Process::Liar(Box::new(liar))
    }

    /// What half of all liars do besides.
    fn lie_besides(&self) -> Lie {
        if self.stage.sketch_bytes.is_some() { Lie::Feint } else { Lie::Tease }
    }

    /// Turns an honest server into a liar with no restart, so that it keeps any lead that it has.
    pub fn lie(&mut self, order: LieOrder) {
        tracing::info!(server = %self.id, ?order, "lying");
        self.tally += &self.paths();
        if let Some(Process::Honest(node)) = self.process.take() {
            self.process = Some(self.liar(*node, &order));
        }
        self.repute.has_besieged |= order.how.is_siege();
        (self.role, self.repute.has_lied) = (Role::Liar(order), true);
    }

    /// Call it before the server first starts.
    pub fn lie_unscripted(&mut self) {
        tracing::info!(server = %self.id, "lying with no script");
        (self.role, self.repute.has_lied) = (Role::Unscripted, true);
        self.repute.has_unlogged_votes = true;
    }

    /// Ends the process, if there is one, and starts another after `downtime`.
    pub fn stop(&mut self, now: Moment, how: Doom, downtime: Duration, network: &mut Network) {
        tracing::info!(server = %self.id, ?how, ?downtime, "stopping");
        self.tally += &self.paths();
        self.tally.saw(Seen::StopsInSketches, self.honest_node().is_some_and(Node::is_sketching));
        let resumes = if self.is_destroyed { Moment::NEVER } else { now + downtime };
        (self.process, self.alarm, self.resumes) = (None, Moment(0), resumes);
        self.jobs.clear();
        self.syncing = None;
        self.repute.on_stop();
        self.tally.saw(Seen::TornWrites, self.disk.release(how));
        if how == Doom::PowerLoss {
            self.clock.boot(now);
            if self.stage.has_defaults {
                self.counter.lose();
            }
        }
        let host_state = if how == Doom::PowerLoss { HostState::Dark } else { HostState::Stopped };
        network.set_host_state(now, self.id.index(), host_state);
    }

    /// Restarts it after `baton trust-disk --moved`.
    pub fn vouch_for_disk(&mut self, now: Moment, network: &mut Network) -> Result<(), Failure> {
        self.stop(now, Doom::Kill, ms(5), network);
        let (world, key) = (self.world_file.detached(), &self.stage.server_keys[self.id.index()]);
        let vouched = trust_moved_disk(&world, key, self.disk.clone(), self.clock.read(now));
        vouched.map(drop).map_err(|error| Failure::new(format!("server {}: {error}", self.id)))
    }

    pub fn pause(&mut self, now: Moment, until: Moment, network: &mut Network) {
        if self.is_running() {
            self.resumes = self.resumes.max(until);
            network.set_host_state(now, self.id.index(), HostState::Paused);
        }
    }

    /// The paths that the running process has taken, if it is honest.
    pub fn paths(&self) -> Tally {
        let mut tally = Tally::default();
        for (path, times) in self.honest_node().into_iter().flat_map(Node::paths) {
            tally.add(Count::Path(*path), *times);
        }
        tally
    }
}
