//! Real servers in made-up time, which can be switched off or cut off, and whose seats and clock can change.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use baton_group::{ClockNews, CouncilMessage};
use baton_protocol::testing::Fixture;
use baton_server::{
    Disk, Node, ServerError, Trust,
    testing::{self, MemoryDisk, Slot, TestNet},
    trust_disk,
};

use crate::cluster::*;

/// Servers 0 to 3 host regions 0 and 1 and are the council, and servers 4 to 7 host `ABROAD`. This one has no seat.
pub const SPARE: u16 = 8;
pub const BORDERING: RegionId = RegionId(1);

pub struct Crews {
    pub fixture: Fixture,
    pub testnet: TestNet<Slot>,
    disks: Vec<Arc<MemoryDisk>>,
}

impl Crews {
    /// Server n is agency n mod 4's. There is a fifth agency, with no server. The spare is off.
    pub fn with(adjust: impl FnOnce(&mut Charter)) -> Self {
        Self::bearing(1, adjust)
    }

    /// The same with groups of 3f+1. The last server is the spare, and the last agency has none.
    pub fn bearing(f: u8, adjust: impl FnOnce(&mut Charter)) -> Self {
        let size = 3 * u16::from(f) + 1;
        let keys = Vec::from_iter((0..=2 * size).map(|n| SecretKey::from_seed([n as u8; 32])));
        let seatless = SecretKey::from_seed([100 + size as u8; 32]);
        let person = |_, bounds: Rect| vec![Entity::still(Kind::Person, AgencyId(0), bounds.min)];
        let mut fixture = Fixture::with(3, 1, f, person, |charter| {
            let (name, key) = (format!("agency-{size}"), seatless.public());
            charter.agencies.push(Agency { name, key, ..charter.agencies[0].clone() });
            for n in size..=2 * size {
                let (key, address) = (keys[usize::from(n)].public(), format!("127.0.0.1:{n}"));
                charter.servers.push(Server { agency: AgencyId(n % size), key, address });
            }
            charter.regions[ABROAD.index()].servers = (size..2 * size).map(ServerId).collect();
            adjust(charter);
        });
        fixture.server_keys = keys;
        fixture.agency_keys.push(seatless);
        Self::start(fixture, 2 * size)
    }

    /// The region between the council's group and `ABROAD` has servers of its own, which are never on.
    pub fn with_a_dead_group_between() -> Self {
        Self::with(|charter| {
            for n in 0..4 {
                let key = SecretKey::from_seed([50 + n; 32]).public();
                let address = format!("127.0.0.2:{n}");
                charter.servers.push(Server { agency: AgencyId(n.into()), key, address });
            }
            charter.regions[BORDERING.index()].servers = (9..13).map(ServerId).collect();
        })
    }

    /// Twelve agencies, and a row of five regions. Servers 4r to 4r+3 host region r, and server n is
    /// agency n mod 12's. The council is on regions 0, 2 and 4.
    pub fn of_twelve(adjust: impl FnOnce(&mut Charter)) -> Self {
        Self::in_a_row(12, 5, adjust)
    }

    /// A council of so many seats, on as few regions as can be.
    pub fn with_council_of(seats: u8) -> Self {
        let crews = Self::in_a_row(seats, seats.div_ceil(4), |_| {});
        assert_eq!(crews.fixture.world.edition().council().servers().len(), usize::from(seats));
        crews
    }

    pub fn in_a_row(agencies: u8, regions: u8, adjust: impl FnOnce(&mut Charter)) -> Self {
        let keys = |first: u8, count| (first..first + count).map(|n| SecretKey::from_seed([n; 32]));
        let [server_keys, agency_keys] =
            [keys(0, 4 * regions), keys(100, agencies)].map(Vec::from_iter);
        let fixture = Fixture::with(
            regions.into(),
            1,
            1,
            |_, _| Vec::new(),
            |charter| {
                for (key, n) in agency_keys.iter().zip(0..).skip(4) {
                    let (name, key) = (format!("agency-{n}"), key.public());
                    charter.agencies.push(Agency { name, key, ..charter.agencies[0].clone() });
                }
                for (key, n) in server_keys.iter().zip(0..).skip(4) {
                    let (key, address) = (key.public(), format!("127.0.0.1:{n}"));
                    charter.servers.push(Server {
                        agency: AgencyId(n % u16::from(agencies)),
                        key,
                        address,
                    });
                }
                for (region, n) in charter.regions.iter_mut().zip(0..) {
                    region.servers = (4 * n..4 * n + 4).map(ServerId).collect();
                }
                adjust(charter);
            },
        );
        Self::start(Fixture { server_keys, agency_keys, ..fixture }, 4 * u16::from(regions))
    }

    /// Switches on the first so many servers.
    pub fn start(mut fixture: Fixture, seated: u16) -> Self {
        let has_crews = fixture.world.edition().has_crews();
        let mut world = World::new(fixture.world.to_charter()).unwrap();
        let keys = fixture.server_keys.iter_mut().chain(&mut fixture.agency_keys);
        baton_protocol::testing::use_stand_in_signatures(&mut world, keys);
        fixture.world = Arc::new(world);
        let fixture = if has_crews { fixture } else { fixture.solo() };

        let disks = Vec::from_iter(fixture.server_keys.iter().map(|_| Arc::default()));
        let mut testnet = TestNet::new(fixture.world.clone(), |_| Slot(None));
        testnet.one_way = Duration::from_millis(2);
        let mut crews = Self { fixture, testnet, disks };
        for server in 0..seated {
            let disk = crews.disks[usize::from(server)].clone();
            testing::init_disk(&crews.fixture, ServerId(server), disk);
            crews.switch_on(server);
        }
        crews.run_ms(1_000);
        crews
    }

    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn switch_off(&mut self, server: u16) {
        self.testnet.machines[usize::from(server)].0 = None;
        for other in self.fixture.world.edition().server_ids() {
            self.testnet.deliver(other, LinkEvent::Down(Link::Server(ServerId(server))));
        }
    }

    pub fn switch_on(&mut self, server: u16) {
        self.switch_on_with(server, self.disks[usize::from(server)].clone());
    }

    pub fn switch_on_with(&mut self, server: u16, disk: Arc<dyn Disk>) {
        let id = ServerId(server);
        let node = testing::start(&self.fixture, id, disk, self.testnet.now).unwrap();
        let peers = node.peers();
        self.testnet.machines[id.index()].0 = Some(node);
        for other in peers {
            if self.testnet.machines[other.index()].0.is_some() {
                self.testnet.deliver(other, LinkEvent::Up(Link::Server(id)));
                self.testnet.deliver(id, LinkEvent::Up(Link::Server(other)));
            }
        }
    }

    pub fn wipe(&mut self, server: u16) {
        self.switch_off(server);
        self.disk(server).files().clear();
        self.switch_on(server);
    }

    /// Stops it for `trust-disk`. With no region, that is for the council alone.
    pub fn trust(&mut self, server: u16, regions: &[RegionId]) -> Result<(), ServerError> {
        self.switch_off(server);
        let (world, key) = (&self.fixture.world, &self.fixture.server_keys[usize::from(server)]);
        let (disk, now) = (self.disk(server).clone(), testing::at(world, self.testnet.now));
        let trusted = trust_disk(world, key, disk, regions, Trust::WithoutLoss, now);
        self.switch_on(server);
        trusted.map(drop)
    }

    pub fn is_on(&self, server: u16) -> bool {
        self.testnet.machines[usize::from(server)].0.is_some()
    }

    pub fn disk(&self, server: u16) -> &Arc<MemoryDisk> {
        &self.disks[usize::from(server)]
    }

    /// Returns what clients were sent.
    pub fn run_ms(&mut self, ms: u64) -> Vec<Response> {
        let mut responses = Vec::new();
        self.testnet.run_for(Duration::from_millis(ms), |_, to, frame| {
            if matches!(to, Link::Client { .. }) {
                responses.push(decode(frame).unwrap());
            }
        });
        responses
    }

    pub fn node(&self, server: u16) -> &Node {
        self.testnet.machines[usize::from(server)].0.as_ref().expect("it is on")
    }

    pub fn replica(&self, server: u16, region: RegionId) -> ReplicaStatus {
        let mut replicas = self.node(server).status().replicas.into_iter();
        replicas.find(|it| it.region == region).expect("it has a replica")
    }

    pub fn unix_us(&self) -> i64 {
        testing::at(&self.fixture.world, self.testnet.now).unix_us
    }

    /// Sends it to every server, as a client does.
    pub fn submit(&mut self, request: &Request) {
        for server in self.fixture.world.edition().server_ids() {
            self.testnet.deliver(server, LinkEvent::Frame(CLIENT, encode(request).into()));
        }
    }

    pub fn tell(&mut self, from: u16, to: u16, region: RegionId, message: Message) {
        let event =
            LinkEvent::Frame(Link::Server(ServerId(from)), frame_of(region, message).into());
        self.testnet.deliver(ServerId(to), event);
    }

    /// Frames are lost unless `passes` says that they get from the one server to the other.
    pub fn run_linking(&mut self, ms: u64, passes: impl Fn(u16, u16) -> bool) {
        self.testnet.run_altering(Duration::from_millis(ms), |from, to, frame| {
            if matches!(to, Link::Server(to) if !passes(from.0, to.0)) {
                *frame = encode(&PeerFrame::default()).into();
            }
        });
    }

    /// These servers reach each other, and so do the rest.
    pub fn run_split(&mut self, ms: u64, side: Range<u16>) {
        self.run_linking(ms, |from, to| side.contains(&from) == side.contains(&to));
    }

    /// Messages between servers are lost unless `passes` lets them through.
    pub fn run_screening(&mut self, ms: u64, mut passes: impl FnMut(u16, u16, &Message) -> bool) {
        self.testnet.run_altering(Duration::from_millis(ms), |from, to, frame| {
            let Link::Server(to) = to else { return };
            let mut sent = decode::<PeerFrame>(frame).unwrap();
            sent.envelopes.retain(|it| passes(from.0, to.0, &it.message));
            *frame = encode(&sent).into();
        });
    }

    /// These servers are off for so long, and then on again.
    pub fn switch_off_for(&mut self, ms: u64, servers: Range<u16>) {
        servers.clone().for_each(|server| self.switch_off(server));
        self.run_ms(ms);
        servers.for_each(|server| self.switch_on(server));
    }

    /// A liar passes a motion on to a seat.
    pub fn offer(&mut self, liar: u16, to: u16, signed: &Arc<SignedMotion>) {
        self.tell(liar, to, HOME, Message::Council(CouncilMessage::Motion(signed.clone())));
    }

    /// A liar shows a tick that more than f colluders have certified, as one that is ahead of the clock.
    pub fn show_forged(&mut self, liar: u16, to: u16, last_tick: Tick) {
        let header = Header { region: ABROAD, last_tick, ..Header::default() };
        let frontier = Some(Frontier::Committed(self.fixture.certify(header).into()));
        let overruns = self.fixture.overruns(ABROAD, last_tick);
        let news = ClockNews { frontier, overruns, ..Default::default() };
        self.tell(liar, to, HOME, Message::Clock(news));
    }

    pub fn entry(&self, server: u16) -> &ClockEntry {
        self.node(server).clock().entry(&self.fixture.world)
    }

    /// The next motion after server 0's entry, signed by f+1 agencies.
    pub fn agreed(&self, change: ClockChange, in_us: i64) -> Arc<SignedMotion> {
        let (clock, at_us) = (self.node(0).clock(), self.unix_us() + in_us);
        self.fixture.agree(clock.draft(&self.fixture.world, change, at_us))
    }

    pub fn change(&mut self, change: ClockChange) {
        self.submit(&Request::Motion(self.agreed(change, 200_000)));
    }

    fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.testnet.machines.iter().filter_map(|slot| slot.0.as_ref())
    }

    /// The ticks that the replicas of the servers which are on have got to.
    pub fn ticks(&self) -> Vec<u32> {
        let replicas = self.nodes().flat_map(|node| node.status().replicas);
        Vec::from_iter(BTreeSet::from_iter(replicas.map(|it| it.tick.0)))
    }

    /// Every replica is within two ticks of the clock, which no server has stopped.
    #[track_caller]
    pub fn assert_level(&self) {
        let (ticks, any) = (self.ticks(), self.nodes().next().unwrap());
        let due = any.schedule().tick_at(self.unix_us()).0;
        assert!(ticks.iter().all(|it| (due - 2..=due).contains(it)), "{ticks:?}, with {due} due");
        for node in self.nodes().filter(|it| !it.status().replicas.is_empty()) {
            assert_eq!((node.clock().interrupted_at, node.schedule()), (None, any.schedule()));
        }
    }

    /// Submits a bill that gives the spare this seat abroad.
    pub fn reseat(&mut self, seat: u8) {
        let seated = Vec::from_iter(0..self.fixture.world.group_size() as u16);
        let spare = ServerId(2 * seated.len() as u16);
        let clause = Clause::Reseat { region: ABROAD, seat: Seat(seat), server: spare };
        let amendment = Amendment::to(self.fixture.world.edition(), vec![clause]);
        self.submit(&Request::Bill(Arc::new(self.fixture.bill(amendment, &seated))));
    }

    /// The last ticks of the schedules that the servers which are on have agreed to.
    pub fn last_ticks(&self) -> Vec<Option<u32>> {
        let seated = self.nodes().filter(|node| !node.status().replicas.is_empty());
        let last = |node: &Node| node.clock().agreed(node.world()).last_tick().map(|it| it.0);
        Vec::from_iter(BTreeSet::from_iter(seated.map(last)))
    }
}
