//! A few servers that a test can switch off, and speak for.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_group::{Envelope, Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Job, Machine, Node, PeerFrame, ServerError,
    testing::{self, MemoryDisk, TestNet},
};

pub const TICK: Duration = Duration::from_millis(50);
/// Server 0 leads it at first.
pub const REGION: RegionId = RegionId(0);

/// How long a frame from this server takes, if it is sent now.
type Delay = Box<dyn Fn(Moment, ServerId, &[u8]) -> Duration>;

pub struct Switched {
    pub node: Node,
    pub is_on: bool,
    /// By how much its clock is behind.
    pub slow_ms: i64,
    disk: Arc<MemoryDisk>,
    delay: Option<Delay>,
    in_flight: BTreeMap<Moment, Vec<LinkEvent>>,
}

impl Switched {
    fn read_clock(&self, now: Now) -> Now {
        Now { unix_us: now.unix_us - 1_000 * self.slow_ms, ..now }
    }
}

impl Machine for Switched {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        let now = self.read_clock(now);
        if let (Some(delay), LinkEvent::Frame(Link::Server(from), frame)) = (&self.delay, &event) {
            let arrives = now.steady + delay(now.steady, *from, frame);
            self.in_flight.entry(arrives).or_default().push(event);
        } else if self.is_on {
            self.node.handle(now, event, out);
        }
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        if !self.is_on {
            return Ok(Moment::NEVER);
        }
        let now = self.read_clock(now);
        for (_, events) in self.in_flight.extract_if(..=now.steady, |_, _| true) {
            events.into_iter().for_each(|event| self.node.handle(now, event, out));
        }
        let arrival = self.in_flight.keys().next().copied().unwrap_or(Moment::NEVER);
        Ok(self.node.step(now, out)?.min(arrival))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.node.take_job()
    }
}

pub struct Group {
    pub fixture: Fixture,
    pub testnet: TestNet<Switched>,
    numbers: u64,
}

impl Group {
    /// Ten ticks into the world.
    pub fn new(fixture: Fixture) -> Self {
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            let node = testing::start(&fixture, server, disk.clone(), Moment(0)).unwrap();
            Switched {
                node,
                is_on: true,
                slow_ms: 0,
                disk,
                delay: None,
                in_flight: BTreeMap::new(),
            }
        });
        let mut group = Self { fixture, testnet, numbers: 0 };
        group.run(10);
        group
    }

    pub fn run(&mut self, ticks: u32) {
        self.testnet.run_for(ticks * TICK, |_, _, _| {});
    }

    /// From now on, frames between servers take this long.
    pub fn delay(&mut self, delay: impl Fn(Moment, ServerId, &[u8]) -> Duration + Copy + 'static) {
        self.testnet.machines.iter_mut().for_each(|it| it.delay = Some(Box::new(delay)));
    }

    pub fn request(&mut self, client: Link, to: ServerId, request: &Request) {
        self.testnet.deliver(to, LinkEvent::Frame(client, encode(request).into()));
    }

    pub fn switch(&mut self, server: u16, is_on: bool) {
        self.testnet.machines[usize::from(server)].is_on = is_on;
    }

    /// Starts it again on its own disk, or on an empty one.
    pub fn restart(&mut self, server: u16, wiped: bool) {
        let (now, Switched { node, disk, .. }) =
            (self.testnet.now, &mut self.testnet.machines[usize::from(server)]);
        if wiped {
            *disk = Arc::default();
        }
        *node = testing::start(&self.fixture, ServerId(server), disk.clone(), now).unwrap();
    }

    pub fn present(&self) -> Tick {
        Tick((self.testnet.now.0 / TICK.as_micros() as u64) as u32)
    }

    pub fn node(&self, server: u16) -> &Node {
        &self.testnet.machines[usize::from(server)].node
    }

    /// Its first replica's.
    pub fn status(&self, server: u16) -> ReplicaStatus {
        self.node(server).status().replicas.remove(0)
    }

    pub fn keeps_time(&self, server: u16) -> bool {
        self.status(server).tick >= self.present().minus(2)
    }

    pub fn took(&self, server: u16, path: Path) -> u64 {
        self.node(server).paths().get(&path).copied().unwrap_or(0)
    }

    pub fn tell(&mut self, from: u16, to: u16, region: RegionId, messages: Vec<Message>) {
        let envelopes = messages.into_iter().map(|message| Envelope { region, message }).collect();
        let frame = encode(&PeerFrame { heartbeat: None, envelopes });
        self.testnet
            .deliver(ServerId(to), LinkEvent::Frame(Link::Server(ServerId(from)), frame.into()));
    }

    /// Lists of one command each, all different, under one signature.
    pub fn sign(&mut self, agency: u16, tick: Tick, lists: usize) -> Vec<SignedCommands> {
        let list = |_| {
            self.numbers += 1;
            let (number, order) = (self.numbers, Order::Entity(EntityId(0), Action::Alight));
            let list =
                vec![Command { number, after: None, valid_from: tick, valid_until: tick, order }];
            let (agency, client) = (AgencyId(agency), ClientId(number));
            Hashed::new(Commands { region: REGION, agency, client, tick, list })
        };
        let all = Vec::from_iter((0..lists).map(list));
        let leaves = Vec::from_iter(all.iter().map(Hashed::hash));
        let key = &self.fixture.agency_keys[usize::from(agency)];
        let seals = Seal::all(key, self.fixture.world.id(), 1, &leaves);
        all.into_iter()
            .zip(seals)
            .map(|(commands, seal)| SignedCommands { commands, seal })
            .collect()
    }

    /// One list for the next tick.
    pub fn sign_orders(
        &mut self,
        agency: u16,
        region: RegionId,
        orders: impl IntoIterator<Item = Order>,
    ) -> SignedCommands {
        let (tick, agency) = (self.present().next(), AgencyId(agency));
        let command = |order| {
            self.numbers += 1;
            let (valid_from, valid_until) = (tick, tick.plus(100));
            Command { number: self.numbers, after: None, valid_from, valid_until, order }
        };
        let list = orders.into_iter().map(command).collect();
        let commands = Hashed::new(Commands { region, agency, client: ClientId(0), tick, list });
        let (key, world) = (&self.fixture.agency_keys[agency.index()], self.fixture.world.id());
        SignedCommands { seal: Seal::all(key, world, 1, &[commands.hash()]).remove(0), commands }
    }

    pub fn submit(&mut self, to: u16, all: Vec<SignedCommands>) {
        let client = Link::Client { agency: all[0].commands.agency, connection: 0 };
        self.request(client, ServerId(to), &Request::Commands(all));
    }
}
