//! Real nodes in made-up time, with a delay between servers. Any may be replaced by a liar.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use baton_drill::{
    faults::LieOrder,
    lies::{Kit, Liar},
};
use baton_group::Path;
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Job, Machine, Node, ServerError,
    testing::{self, MemoryDisk, TestNet},
};

pub const TICK: Duration = Duration::from_millis(50);

pub enum Host {
    Honest(Box<Node>),
    Other(Box<dyn Machine>),
}

pub struct Distant {
    pub host: Host,
    /// How long the frames that reach it have taken.
    pub one_way: Duration,
    /// The same for those from a server that is further away than the others.
    pub further: BTreeMap<ServerId, Duration>,
    /// It does not run before then, and then reads its links one after the other.
    pub paused_until: Moment,
    /// The longest that a tick has been overdue here, if that is being watched.
    worst_lag: Option<Duration>,
    disk: Arc<MemoryDisk>,
    in_flight: BTreeMap<Moment, Vec<(ServerId, LinkEvent)>>,
}

impl Distant {
    fn machine(&mut self) -> &mut dyn Machine {
        match &mut self.host {
            Host::Honest(node) => &mut **node,
            Host::Other(other) => &mut **other,
        }
    }
}

impl Machine for Distant {
    fn peers(&self) -> Vec<ServerId> {
        Vec::new()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        match event {
            LinkEvent::Frame(Link::Server(from), _) => {
                let one_way = self.further.get(&from).unwrap_or(&self.one_way);
                let arrival = (now.steady + *one_way).max(self.paused_until);
                self.in_flight.entry(arrival).or_default().push((from, event))
            }
            event => self.machine().handle(now, event, out),
        }
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        if now.steady < self.paused_until {
            return Ok(self.paused_until);
        }
        if let (Some(worst), Host::Honest(node)) = (&mut self.worst_lag, &self.host) {
            let tick = node.status().replicas.iter().map(|it| it.tick).min().unwrap();
            *worst = (now.steady - (Moment(0) + TICK * tick.next().0)).max(*worst);
        }
        if let Some(waiting) = self.in_flight.get_mut(&self.paused_until) {
            waiting.sort_by_key(|(from, _)| Reverse(*from));
        }
        let arrived = Vec::from_iter(self.in_flight.extract_if(..=now.steady, |_, _| true));
        for (_, event) in arrived.into_iter().flat_map(|(_, events)| events) {
            self.machine().handle(now, event, out);
        }
        let arrival = self.in_flight.keys().next().copied().unwrap_or(Moment::NEVER);
        Ok(self.machine().step(now, out)?.min(arrival))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.machine().take_job()
    }
}

pub struct Net {
    pub fixture: Fixture,
    pub testnet: TestNet<Distant>,
    numbers: u64,
}

/// Gives every agency the quotas that `baton init` would.
pub fn default_quotas(charter: &mut Charter) {
    let quotas = Quotas::DEFAULT;
    charter.agencies.iter_mut().for_each(|agency| agency.quotas = quotas);
}

impl Net {
    pub fn new(fixture: Fixture, round_trip_ms: u64) -> Self {
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            let node = testing::start(&fixture, server, disk.clone(), Moment(0)).unwrap();
            let (host, one_way) =
                (Host::Honest(Box::new(node)), Duration::from_micros(500 * round_trip_ms));
            let (further, paused_until, worst_lag, in_flight) = Default::default();
            Distant { host, one_way, further, paused_until, worst_lag, disk, in_flight }
        });
        let mut net = Self { fixture, testnet, numbers: 0 };
        net.testnet.machines[1].worst_lag = Some(Duration::ZERO);
        net
    }

    /// Returns the events that subscribers were sent meanwhile.
    pub fn run(&mut self, time: Duration) -> Vec<(RegionId, Tick, Event)> {
        let mut seen = Vec::new();
        self.testnet.run_for(time, |_, to, frame| {
            if let (Link::Client { .. }, Ok(Response::Block(block))) = (to, decode(frame)) {
                for (tick, events) in block.ticks().unwrap() {
                    seen.extend(events.into_iter().map(|it| (block.header().region, tick, it)));
                }
            }
        });
        seen
    }

    /// The server goes on as it was, and carries out this order.
    pub fn corrupt(&mut self, liar: u16, order: LieOrder) {
        let (Fixture { world, server_keys, agency_keys, .. }, liar) = (&self.fixture, liar.into());
        let mut server = self.testnet.machines.remove(liar);
        let kit = Kit {
            world: world.clone(),
            server_key: server_keys[liar].clone(),
            agency_key: agency_keys[liar].clone(),
            flood_per_s: 0,
            junk_bytes: 0,
        };
        let Host::Honest(node) = server.host else { panic!("it lies already") };
        let mut machine = Liar::new(*node, kit);
        machine.obey(&[order]);
        server.host = Host::Other(Box::new(machine));
        self.testnet.machines.insert(liar, server);
    }

    /// The server starts again at once, and knows only what its disk holds.
    pub fn restart(&mut self, server: u16) {
        let (now, machine) = (self.testnet.now, &mut self.testnet.machines[usize::from(server)]);
        let node = testing::start(&self.fixture, ServerId(server), machine.disk.clone(), now);
        machine.host = Host::Honest(Box::new(node.unwrap()));
    }

    /// The world stands still for a second. Two seconds pass in all.
    pub fn pause_world(&mut self) {
        for change in [ClockChange::Pause, ClockChange::Resume(None)] {
            self.change_clock(change, 500_000);
            self.run(20 * TICK);
        }
    }

    /// Asks for a change after so long. Returns the tick that would be due by then without it.
    pub fn change_clock(&mut self, change: ClockChange, notice_us: i64) -> Tick {
        let (node, at_us) = (self.node(1), self.unix_us() + notice_us);
        let tick = node.clock().in_force(node.world()).tick_at(at_us);
        let draft = node.clock().draft(node.world(), change, at_us);
        let request = Request::Motion(self.fixture.agree(draft));
        (0..self.testnet.machines.len() as u16).for_each(|to| self.request(0, to, &request));
        tick
    }

    /// The tick that is due. Unlike `present`, it allows for pauses.
    pub fn due(&self) -> Tick {
        self.node(1).clock().in_force(&self.fixture.world).tick_at(self.unix_us())
    }

    fn unix_us(&self) -> i64 {
        testing::at(&self.fixture.world, self.testnet.now).unix_us
    }

    pub fn present(&self) -> Tick {
        Tick((self.testnet.now.0 / TICK.as_micros() as u64) as u32)
    }

    pub fn node(&self, server: u16) -> &Node {
        let Host::Honest(node) = &self.testnet.machines[usize::from(server)].host else { panic!() };
        node
    }

    pub fn took(&self, server: u16, path: Path) -> u64 {
        self.node(server).paths().get(&path).copied().unwrap_or(0)
    }

    /// The longest that a tick has been overdue at server 1. No round may have failed.
    #[track_caller]
    pub fn lag_ms_with_no_failed_round(&self) -> u128 {
        assert_eq!(self.took(1, Path::RoundFailed), 0, "rounds have failed");
        self.testnet.machines[1].worst_lag.unwrap().as_millis()
    }

    /// When this server should hand over, it names that one instead, which may be itself.
    pub fn bequeath(&mut self, server: u16, heir: u16) {
        let Host::Honest(node) = &mut self.testnet.machines[usize::from(server)].host else {
            panic!()
        };
        let [ours, heir] = [server, heir].map(|it| Seat(it as u8));
        node.build_blocks_with(Arc::new(move |region, named, inputs| {
            region.stage(if named == ours { ours } else { heir }, inputs)
        }));
    }

    pub fn request(&mut self, agency: u16, to: u16, request: &Request) {
        let client = Link::Client { agency: AgencyId(agency), connection: 0 };
        self.testnet.deliver(ServerId(to), LinkEvent::Frame(client, encode(request).into()));
    }

    pub fn submit(&mut self, to: u16, signed: &SignedCommands) {
        self.request(signed.commands.agency.0, to, &Request::Commands(vec![signed.clone()]));
    }

    /// A list of one command, from a client of its own. The command's number is the list's tick.
    pub fn sign(
        &mut self,
        agency: u16,
        region: RegionId,
        tick: Tick,
        order: Order,
    ) -> SignedCommands {
        self.numbers += 1;
        let (valid_from, valid_until) = (tick, tick.plus(6_000));
        let list =
            vec![Command { number: tick.0.into(), after: None, valid_from, valid_until, order }];
        let (agency, client) = (AgencyId(agency), ClientId(self.numbers));
        let commands = Hashed::new(Commands { region, agency, client, tick, list });
        let (key, world) = (&self.fixture.agency_keys[agency.index()], self.fixture.world.id());
        SignedCommands { seal: Seal::all(key, world, 1, &[commands.hash()]).remove(0), commands }
    }
}

/// An order of about this many bytes, for an entity that does not exist.
pub fn padding(bytes: usize) -> Order {
    Order::Entity(EntityId(u64::MAX), Action::Set(vec![0; bytes][..].into()))
}

/// Each lag must be no more than its bound. `journal/accounts.md` says where those come from.
#[track_caller]
pub fn assert_within<const N: usize>(lags_ms: [u128; N], bounds_ms: [u128; N]) {
    let is_within = lags_ms.iter().zip(bounds_ms).all(|(lag, bound)| *lag <= bound);
    assert!(is_within, "ticks were {lags_ms:?} ms late, and may be {bounds_ms:?}");
}
