//! Operators who are in a hurry: rival bills, each change as soon as the rules allow, and servers that
//! leave a group and come back, while trucks cross the borders, the power fails and the world is paused.
//! The simulator's council is more careful than that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_group::Message;
use baton_protocol::{testing::Fixture, *};
use baton_region::StandardRules;
use baton_server::{
    Machine, Node, PeerFrame,
    testing::{self, CachedDisk, Slot, TestNet},
};

const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };
/// So many drive out of the middle region to each side.
const TRUCKS: i32 = 40;
const SLICE: Duration = Duration::from_millis(50);

struct Storm {
    /// Its world has every amendment that any server has. Each server has a copy of its own.
    fixture: Fixture,
    charter: Arc<World>,
    testnet: TestNet<Slot>,
    disks: Vec<Arc<CachedDisk>>,
    links: BTreeSet<(ServerId, ServerId)>,
    /// These reach only each other.
    island: BTreeSet<ServerId>,
    /// The highest commit of each region that has been shown to a neighbour.
    heads: BTreeMap<RegionId, Arc<Commit>>,
    dice: blake3::OutputReader,
}

fn trucks() -> Vec<Entity> {
    let at = |x| Point { x, y: 50_000 };
    let truck = |(from, to)| {
        let still = Entity::still(Kind::Vehicle, AgencyId(0), at(from));
        let entity = Entity { speed: 3_000, plan: Plan::Goto(at(to)), ..still };
        StandardRules::set_off(entity, Tick(0), 20)
    };
    let ways = |n| [(101_000 + 2_000 * n, 99_000), (199_000 - 2_000 * n, 201_000)];
    (0..TRUCKS).flat_map(ways).map(truck).collect()
}

impl Storm {
    /// Three regions in a row. There is one agency more than a group has seats, and each has two servers.
    fn new(seed: u64, f: u8) -> Self {
        let agencies = 3 * u16::from(f) + 2;
        let keys = Vec::from_iter((0..2 * agencies).map(|n| SecretKey::from_seed([n as u8; 32])));
        let extra = SecretKey::from_seed([99; 32]);
        let populate = |region, _| if region == RegionId(1) { trucks() } else { Vec::new() };
        let mut fixture = Fixture::with(3, 1, f, populate, |charter| {
            let (name, key) = ("extra".into(), extra.public());
            charter.agencies.push(Agency { name, key, ..charter.agencies[0].clone() });
            for n in agencies - 1..2 * agencies {
                let (key, address) = (keys[usize::from(n)].public(), format!("127.0.0.1:{n}"));
                charter.servers.push(Server { agency: AgencyId(n % agencies), key, address });
            }
            charter.regions[2].servers = (agencies + 1..2 * agencies).map(ServerId).collect();
            (charter.limits.checkpoint_ticks, charter.limits.keep_ticks) = (40, 80);
            charter.limits.checkpoint_delay_ticks = 10;
            // It outlasts the storm, so only a newcomer that stays away is seated unready.
            charter.limits.newcomer_ticks = 800;
        });
        fixture.server_keys = keys;
        fixture.agency_keys.push(extra);
        let mut world = World::new(fixture.world.to_charter()).unwrap();
        let keys = fixture.server_keys.iter_mut().chain(&mut fixture.agency_keys);
        baton_protocol::testing::use_stand_in_signatures(&mut world, keys);
        let charter = Arc::new(world);
        fixture.world = charter.detached();
        let mut testnet = TestNet::new(charter.clone(), |_| Slot(None));
        testnet.one_way = Duration::from_millis([1, 2, 10, 30][seed as usize % 4]);
        let disks = Vec::from_iter(charter.edition().server_ids().map(|server| {
            let disk = Arc::new(CachedDisk::default());
            if charter.edition().seated_servers().contains(&server) {
                testing::init_disk(&fixture, server, disk.clone());
            }
            disk
        }));
        let dice = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        let (links, island, heads) = Default::default();
        Self { fixture, charter, testnet, disks, links, island, heads, dice }
    }

    fn below(&mut self, bound: usize) -> usize {
        let mut bytes = [0; 4];
        self.dice.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % bound
    }

    fn any_server(&mut self) -> ServerId {
        ServerId(self.below(self.disks.len()) as u16)
    }

    /// A roster has only one server of each agency, and so at most f of these.
    fn is_unlucky(&self, server: ServerId) -> bool {
        self.charter.edition().agency_of(server).index() < self.charter.f()
    }

    fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.testnet.machines.iter().filter_map(|slot| slot.0.as_ref())
    }

    fn switch_on(&mut self, server: ServerId) {
        let (slot, disk) =
            (&mut self.testnet.machines[server.index()], &self.disks[server.index()]);
        if slot.0.is_none() {
            let newest = std::mem::replace(&mut self.fixture.world, self.charter.detached());
            slot.0 = Some(
                testing::start(&self.fixture, server, disk.clone(), self.testnet.now).unwrap(),
            );
            self.fixture.world = newest;
        }
    }

    fn cut_power(&mut self, server: ServerId) {
        self.testnet.machines[server.index()].0 = None;
        self.disks[server.index()] = self.disks[server.index()].after_power_loss();
        self.relink();
    }

    /// It fails just after the server has been told of an amendment, at any step of what it then writes.
    fn cut_power_at_an_amendment(&mut self, server: ServerId) {
        let newest = self.fixture.world.edition().id();
        let node = self.testnet.machines[server.index()].0.as_ref();
        if node.is_none_or(|it| it.world().edition().id() == newest) {
            return;
        }
        let disk = self.disks[server.index()].clone();
        disk.take_crashes();
        self.tell_of_an_amendment(server);
        // What it sends meanwhile is lost, since that could depend on what the cut undoes.
        let mut node = self.testnet.machines[server.index()].0.take().unwrap();
        let now = testing::at(&self.charter, self.testnet.now);
        node.step(now, &mut testing::Sent::default()).unwrap();
        let crashes = disk.take_crashes();
        self.cut_power(server);
        if !crashes.is_empty() {
            self.disks[server.index()] = crashes[self.below(crashes.len())].clone();
        }
    }

    /// Two servers have a link while each wants it.
    fn relink(&mut self) {
        let wishes = (0..).map(ServerId).zip(&self.testnet.machines);
        let wishes = wishes.flat_map(|(a, slot)| slot.peers().into_iter().map(move |b| (a, b)));
        let wishes = BTreeSet::from_iter(wishes);
        let is_up = |(a, b): &(ServerId, ServerId)| {
            wishes.contains(&(*b, *a)) && self.island.contains(a) == self.island.contains(b)
        };
        let links = wishes.iter().copied().filter(is_up).collect();
        for (a, b) in self.links.difference(&links) {
            self.testnet.deliver(*a, LinkEvent::Down(Link::Server(*b)));
        }
        for (a, b) in links.difference(&self.links) {
            self.testnet.deliver(*a, LinkEvent::Up(Link::Server(*b)));
        }
        self.links = links;
    }

    fn run_a_slice(&mut self) {
        self.relink();
        let Self { testnet, links, heads, .. } = self;
        testnet.run_altering(SLICE, |from, to, frame| match to {
            Link::Server(to) if links.contains(&(from, to)) => {
                for envelope in decode::<PeerFrame>(frame).unwrap().envelopes {
                    if let Message::Head { commit: Some(commit), .. } = envelope.message {
                        let head = heads.entry(commit.header.region).or_insert(commit.clone());
                        if commit.header.height > head.header.height {
                            *head = commit;
                        }
                    }
                }
            }
            _ => *frame = encode(&PeerFrame::default()).into(),
        });
        let world = &self.fixture.world;
        for theirs in self.nodes().map(Node::world) {
            for enacted in theirs.amendments_after(world.edition().id()) {
                Verifier::new(world.clone()).learn(enacted.clone()).unwrap();
            }
            let same = world.edition_named(theirs.edition().id()).unwrap();
            assert_eq!(same.hash(), theirs.edition().hash(), "two amendments have one number");
        }
    }

    fn request(&mut self, to: ServerId, request: &Request) {
        self.testnet.deliver(to, LinkEvent::Frame(CLIENT, encode(request).into()));
    }

    /// As a client does, which is how a server with no seat hears of one.
    fn tell_of_an_amendment(&mut self, server: ServerId) {
        let Some(node) = &self.testnet.machines[server.index()].0 else { return };
        let next = self.fixture.world.amendments_after(node.world().edition().id()).next().cloned();
        next.into_iter()
            .for_each(|it| self.request(server, &Request::Editions(Editions::Here(it))));
    }

    /// Each bill reaches only some of the council's seats, so that they hold rivals.
    fn submit_a_bill(&mut self) {
        let world = self.fixture.world.clone();
        let clause = |_| Clause::Reseat {
            region: RegionId(self.below(3) as u16),
            seat: Seat(self.below(world.group_size()) as u8),
            server: self.any_server(),
        };
        let clauses = Vec::from_iter((0..2).map(clause));
        let amendment = Amendment::to(world.edition(), clauses[self.below(2)..].to_vec());
        let closings = amendment.closings_needed(world.edition()).into_iter();
        let closings = closings.filter_map(|it| self.heads.get(&it).cloned()).collect();
        let signers = Vec::from_iter(world.edition().agency_ids().map(|it| it.0));
        let bill = Arc::new(Bill { closings, ..self.fixture.bill(amendment, &signers) });
        // The first agencies direct the clock, for which they need seats.
        let directors = BTreeSet::from_iter((0..=world.f() as u16).map(AgencyId));
        let outcome = Verifier::new(world.clone()).bill(&bill);
        if outcome.is_ok_and(|it| it.seated_agencies().is_superset(&directors)) {
            for server in world.edition().council().servers() {
                if self.below(2) == 0 {
                    self.request(*server, &Request::Bill(bill.clone()));
                }
            }
        }
    }

    fn change_the_clock(&mut self, change: ClockChange) {
        let at_us = testing::at(&self.charter, self.testnet.now).unix_us;
        let newest = self.nodes().max_by_key(|it| it.clock().entry(it.world()).rank());
        let draft = |it: &Node| it.clock().draft(&self.fixture.world, change, at_us + 200_000);
        let Some(draft) = newest.map(draft) else { return };
        let request = Request::Motion(self.fixture.agree(draft));
        self.charter.clone().edition().server_ids().for_each(|it| self.request(it, &request));
    }

    fn strike(&mut self) {
        let (server, world) = (self.any_server(), self.charter.clone());
        match self.below(400) {
            0..12 => self.cut_power(server),
            12..24 if self.is_unlucky(server) => {
                self.cut_power(server);
                self.disks[server.index()] = Default::default();
            }
            24 => world.edition().server_ids().for_each(|it| self.cut_power(it)),
            25 => self.change_the_clock(ClockChange::Pause),
            26..34 => self.change_the_clock(ClockChange::Resume(None)),
            34..42 => _ = self.island.insert(server),
            42..48 => self.island.clear(),
            48..200 => self.cut_power_at_an_amendment(server),
            _ => {}
        }
        if self.below(2) == 0 {
            let server = self.any_server();
            self.switch_on(server);
        }
        self.tell_of_an_amendment(server);
        (0..4).for_each(|_| self.submit_a_bill());
    }

    fn recover(&mut self, seed: u64) {
        for _ in 0..100 {
            (0..20).for_each(|_| self.run_a_slice());
            // The others must hear of the amendments from each other.
            for server in self.charter.clone().edition().server_ids() {
                if self.links.iter().all(|(it, _)| *it != server) {
                    (0..5).for_each(|_| self.tell_of_an_amendment(server));
                }
            }
            self.change_the_clock(ClockChange::Resume(None));
            if self.flaws().is_empty() {
                return;
            }
        }
        let (edition, flaws) = (self.fixture.world.edition(), self.flaws().join("\n"));
        let groups = Vec::from_iter(edition.groups());
        panic!("seed {seed}, edition {}, {groups:?}:\n{flaws}", edition.id())
    }

    /// What keeps the world from being whole, with every truck where it was going.
    fn flaws(&self) -> Vec<String> {
        let (edition, mut flaws) = (self.fixture.world.edition(), Vec::new());
        for ServerStatus { server, replicas, evidence, .. } in self.nodes().map(Node::status) {
            assert!(evidence.is_empty(), "server {server} has {evidence:?}");
            if edition.is_retired(server) {
                continue;
            }
            if !replicas.iter().map(|it| it.region).eq(edition.hosted_by(server)) {
                flaws.push(format!("server {server} has {} replicas", replicas.len()));
            }
            let is_whole = |it: &ReplicaStatus| {
                (it.edition, it.standing, it.awaits_closing)
                    == (edition.id(), Standing::Voting, false)
                    && it.seconds_behind == 0
                    && it.borders.iter().all(|border| border.open == 0)
                    && it.entities == [TRUCKS as u64, 0, TRUCKS as u64][it.region.index()]
            };
            let unwhole = replicas.iter().filter(|it| !is_whole(it));
            flaws.extend(unwhole.map(|it| format!("server {server}: {it:?}")));
        }
        flaws
    }
}

/// Returns how many amendments were enacted.
fn weather(seed: u64) -> u32 {
    let mut storm = Storm::new(seed, 1 + u8::from(seed % 3 == 2));
    let servers = Vec::from_iter(storm.charter.edition().server_ids());
    servers.iter().for_each(|it| storm.switch_on(*it));
    for _ in 0..600 {
        storm.run_a_slice();
        storm.strike();
    }
    storm.island.clear();
    // At first the agencies that have been losing their disks stay away.
    for server in &servers {
        if storm.is_unlucky(*server) { storm.cut_power(*server) } else { storm.switch_on(*server) }
    }
    storm.recover(seed);
    servers.iter().for_each(|it| storm.switch_on(*it));
    storm.recover(seed);
    storm.fixture.world.edition().id().0.into()
}

#[test]
fn every_group_ends_whole_and_every_truck_arrives_once() {
    let amendments: u32 = (0..4).map(weather).sum();
    assert!(amendments >= 20, "only {amendments} amendments were enacted");
}
