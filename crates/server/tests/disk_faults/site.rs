//! Five servers on one power supply, in made-up time. One that stops is soon started again.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use baton_protocol::{testing::Fixture, *};
use baton_region::StandardRules;
use baton_server::{
    Job, Machine, Node, ServerError,
    testing::{self, TestNet},
};

use crate::volume::Volume;

pub const SERVERS: [ServerId; 5] = [ServerId(0), ServerId(1), ServerId(2), ServerId(3), SPARE];
/// It is agency 3's, and has no seat at first.
pub const SPARE: ServerId = ServerId(4);
pub const REGIONS: [RegionId; 2] = [RegionId(0), RegionId(1)];
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };

#[derive(Default)]
pub struct Process {
    /// `None` once it has stopped.
    pub node: Option<Node>,
    pub is_disk_busy: bool,
    jobs: Vec<Job>,
}

impl Machine for Process {
    fn peers(&self) -> Vec<ServerId> {
        Vec::new()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.node.iter_mut().zip([event]).for_each(|(node, event)| node.handle(now, event, out));
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        let next = self.node.as_mut().map_or(Ok(Moment::NEVER), |node| node.step(now, out));
        Ok(next.inspect_err(|_| *self = Self::default()).unwrap_or(Moment::NEVER))
    }

    fn take_job(&mut self) -> Option<Job> {
        while let Some(job) = self.node.as_mut()?.take_job() {
            if job.is_urgent() {
                return Some(job);
            }
            self.jobs.push(job);
        }
        (!self.is_disk_busy && !self.jobs.is_empty()).then(|| self.jobs.remove(0))
    }
}

pub struct Site {
    /// Its world has no amendments. Each start has a copy of its own.
    pub fixture: Fixture,
    pub testnet: TestNet<Process>,
    pub volumes: [Arc<Volume>; 5],
    pub is_power_off: Arc<AtomicBool>,
    /// Every block that a client has been sent.
    blocks: BTreeMap<(RegionId, Height), Hash>,
}

fn fixture(keep_ticks: u32) -> Fixture {
    let patrol = |region: RegionId, _| {
        let at = |x| Point { x: Fixture::REGION_SIDE_MM + x, y: 50_000 };
        let from = at([-2_000, 2_000][region.index()]);
        let (speed, plan) = (10_000, Plan::Patrol(at(-3_000), at(3_000)));
        let truck = Entity { speed, plan, ..Entity::still(Kind::Vehicle, AgencyId(0), from) };
        vec![StandardRules::set_off(truck, Tick(0), 20)]
    };
    let key = SecretKey::from_seed([4; 32]);
    let mut fixture = Fixture::with(2, 1, 1, patrol, |Charter { servers, limits, .. }| {
        let address = "127.0.0.1:4".into();
        servers.push(Server { agency: AgencyId(3), key: key.public(), address });
        (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (10, 2);
        limits.keep_ticks = keep_ticks;
    });
    fixture.server_keys.push(key);
    let mut world = World::new(fixture.world.to_charter()).unwrap();
    let keys = fixture.server_keys.iter_mut().chain(&mut fixture.agency_keys);
    baton_protocol::testing::use_stand_in_signatures(&mut world, keys);
    Fixture { world: Arc::new(world), ..fixture }
}

impl Site {
    pub fn new(seed: u64, keep_ticks: u32) -> Self {
        let (fixture, is_power_off) = (fixture(keep_ticks), Arc::<AtomicBool>::default());
        let volume = |it: ServerId| Volume::new(8 * seed + u64::from(it.0), is_power_off.clone());
        let volumes = SERVERS.map(volume).map(Arc::new);
        for server in &SERVERS[..4] {
            testing::init_disk(&fixture, *server, volumes[server.index()].clone());
        }
        let mut testnet = TestNet::new(fixture.world.clone(), |_| Process::default());
        testnet.one_way = Duration::from_millis(2);
        Self { fixture, testnet, volumes, is_power_off, blocks: BTreeMap::new() }
    }

    pub fn node(&self, server: ServerId) -> Option<&Node> {
        self.testnet.machines[server.index()].node.as_ref()
    }

    pub fn stop(&mut self, server: ServerId) {
        self.testnet.machines[server.index()] = Process::default();
        for other in SERVERS {
            self.testnet.deliver(other, LinkEvent::Down(Link::Server(server)));
        }
    }

    /// A start may fail only because a fault has struck during it.
    fn start(&mut self, server: ServerId) {
        self.stop(server);
        let volume = self.volumes[server.index()].clone();
        let struck = volume.state().struck.len();
        let own = self.fixture.world.detached();
        let charter = std::mem::replace(&mut self.fixture.world, own);
        let started = testing::start(&self.fixture, server, volume.clone(), self.testnet.now);
        self.fixture.world = charter;
        let is_struck =
            volume.state().struck.len() > struck || self.is_power_off.load(Ordering::Relaxed);
        match started {
            Ok(node) => self.testnet.machines[server.index()].node = Some(node),
            Err(why) => return assert!(is_struck, "server {server} cannot start: {why}"),
        }
        for other in SERVERS.into_iter().filter(|other| *other != server) {
            self.testnet.deliver(other, LinkEvent::Up(Link::Server(server)));
            self.testnet.deliver(server, LinkEvent::Up(Link::Server(other)));
        }
    }

    /// Brings the power back, starts the servers that have stopped, and returns what clients are sent.
    pub fn run_ms(&mut self, ms: u64) -> Vec<Response> {
        if self.is_power_off.swap(false, Ordering::Relaxed) {
            self.testnet.machines.fill_with(Process::default);
            self.volumes.iter().for_each(|volume| volume.lose_power());
        }
        for server in SERVERS {
            if self.node(server).is_none() {
                self.start(server);
            }
        }
        let mut responses = Vec::new();
        self.testnet.run_for(Duration::from_millis(ms), |_, to, frame| {
            responses.extend((to == CLIENT).then(|| decode(frame).unwrap()));
        });
        for response in &responses {
            if let Response::Block(block) = response {
                let (Header { region, height, .. }, hash) =
                    (&**block.header(), block.header().hash());
                let first = *self.blocks.entry((*region, *height)).or_insert(hash);
                assert_eq!(first, hash, "region {region} has forked at height {height}");
            }
        }
        responses
    }

    pub fn request(&mut self, to: &[ServerId], request: &Request) {
        for server in to {
            self.testnet.deliver(*server, LinkEvent::Frame(CLIENT, encode(request).into()));
        }
    }

    /// Those of the servers that are running.
    pub fn replicas(&self) -> Vec<(ServerId, ReplicaStatus)> {
        let statuses = SERVERS.into_iter().filter_map(|it| self.node(it)).map(Node::status);
        statuses.flat_map(|it| it.replicas.into_iter().map(move |one| (it.server, one))).collect()
    }

    /// Whether `baton status` would let an operator replace a disk.
    pub fn is_healthy(&self) -> bool {
        let replicas = self.replicas();
        let sits_well = |node: &Node| node.status().council.is_none_or(|it| it == Standing::Voting);
        SERVERS.iter().all(|it| self.node(*it).is_some_and(sits_well))
            && replicas.len() == 8
            && replicas.iter().all(|(_, it)| it.trouble(1).is_none() && it.unheard.is_empty())
    }

    pub fn unix_us(&self) -> i64 {
        testing::at(&self.fixture.world, self.testnet.now).unix_us
    }
}
