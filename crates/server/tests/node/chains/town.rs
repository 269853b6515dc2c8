//! A square of four regions on four servers, with cars that cross each border all the time.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

use baton_group::{Envelope, Message, Path};
use baton_protocol::{
    AgencyId, Amendment, Charter, Clause, Entity, Kind, Link, LinkEvent, Motion, Plan, Point, Rect,
    RegionId, Request, Response, Seat, SecretKey, Server, ServerId, Standing, Tick, Vote, decode,
    encode, testing::Fixture,
};
use baton_server::PeerFrame;

use super::witness::Witness;
use crate::{cluster::CLIENT, crews::Crews};

pub const REGIONS: [RegionId; 4] = [RegionId(0), RegionId(1), RegionId(2), RegionId(3)];
pub const ANCHOR: RegionId = REGIONS[0];
/// The regions that [`Town::split`] parts from the others. The first becomes their anchor.
pub const NORTH: [RegionId; 2] = [REGIONS[2], REGIONS[3]];
/// It has no seat, until it takes the leaver's in the north.
pub const NEWCOMER: u16 = 4;
pub const LEAVER: u16 = 3;
const CARS_EACH: i32 = 6;

/// Server 0 leads the chain at first.
pub struct Town {
    servers: Crews,
    pub witness: Witness,
    /// The witness's subscriptions that it must ask for again.
    refused: BTreeSet<(ServerId, RegionId)>,
}

/// Each drives to and fro over one of its region's borders.
fn cars(_: RegionId, bounds: Rect) -> Vec<Entity> {
    let middle = Fixture::REGION_SIDE_MM;
    let inside = |edge: i32, by: i32| if edge < middle { middle - by } else { middle + by };
    let car = |n: i32| {
        let near = 3_000 + 1_100 * n;
        let (dx, dy) = if n % 2 == 0 { (near, 50_000) } else { (50_000, near) };
        let at = Point { x: inside(bounds.min.x, dx), y: inside(bounds.min.y, dy) };
        let across = match n % 2 {
            0 => Point { x: 2 * middle - at.x, ..at },
            _ => Point { y: 2 * middle - at.y, ..at },
        };
        Entity {
            speed: 30_000,
            plan: Plan::Patrol(across, at),
            motion: Motion { until: Tick(1), ..Motion::still(at, Tick(0)) },
            ..Entity::still(Kind::Vehicle, AgencyId(0), at)
        }
    };
    (0..CARS_EACH).map(car).collect()
}

pub fn vote_in(envelope: &Envelope) -> Option<Vote> {
    if let Message::Vote(signed) = &envelope.message { Some(signed.vote) } else { None }
}

/// Servers keep three seconds of blocks, so one that is away for longer needs checkpoints.
pub fn forgetful(Charter { limits, .. }: &mut Charter) {
    (limits.checkpoint_ticks, limits.checkpoint_delay_ticks, limits.keep_ticks) = (20, 4, 60);
}

impl Town {
    pub fn fixture(adjust: impl FnOnce(&mut Charter)) -> Fixture {
        let key = SecretKey::from_seed([NEWCOMER as u8; 32]);
        let mut fixture = Fixture::with(2, 2, 1, cars, |charter| {
            let (agency, address) = (AgencyId(LEAVER), "127.0.0.1:1".into());
            charter.servers.push(Server { agency, key: key.public(), address });
            adjust(charter);
        });
        fixture.server_keys.push(key);
        fixture
    }

    pub fn on(fixture: Fixture) -> Self {
        let (witness, refused) = Default::default();
        let mut town = Self { servers: Crews::start(fixture, 4), witness, refused };
        (0..4).for_each(|server| town.subscribe(server));
        town.run(25);
        town
    }

    pub fn new() -> Self {
        Self::on(Self::fixture(|_| {}))
    }

    /// Each region has a chain of its own. This one has been halted, so it has had fewer blocks.
    pub fn solo(shortest: RegionId, adjust: impl FnOnce(&mut Charter)) -> Self {
        let mut town = Self::on(Self::fixture(adjust).solo());
        town.run_losing(1_000, |_, _, it| it.region == shortest);
        town.run(2_000);
        let heights = town.heights(0);
        assert_eq!(heights.iter().filter(|it| **it > heights[shortest.index()] + 9).count(), 3);
        town
    }

    fn subscribe(&mut self, server: u16) {
        REGIONS.into_iter().for_each(|region| self.subscribe_to((ServerId(server), region)));
    }

    fn subscribe_to(&mut self, (server, region): (ServerId, RegionId)) {
        let from = Some(self.witness.first_unseen(region));
        let request = encode(&Request::Subscribe { region, from });
        self.testnet.deliver(server, LinkEvent::Frame(CLIENT, request.into()));
    }

    pub fn switch_on(&mut self, server: u16) {
        self.servers.switch_on(server);
        self.subscribe(server);
    }

    /// They lose all that they have not flushed.
    pub fn restart(&mut self, servers: impl IntoIterator<Item = u16> + Clone) {
        servers.clone().into_iter().for_each(|server| self.switch_off(server));
        servers.into_iter().for_each(|server| self.switch_on(server));
    }

    /// Restarts a server on a disk that holds these files.
    pub fn restart_on(&mut self, server: u16, files: BTreeMap<String, Vec<u8>>) {
        self.switch_off(server);
        *self.disk(server).files() = files;
        self.switch_on(server);
    }

    pub fn run(&mut self, ms: u64) {
        self.run_losing(ms, |_, _, _| false);
    }

    /// `is_lost` is given each message's sender and receiver.
    pub fn run_losing(&mut self, ms: u64, mut is_lost: impl FnMut(u16, u16, &Envelope) -> bool) {
        for _ in 0..ms {
            if self.testnet.now.0.is_multiple_of(100_000) {
                mem::take(&mut self.refused).into_iter().for_each(|it| self.subscribe_to(it));
            }
            self.run_a_millisecond(&mut is_lost);
        }
    }

    fn run_a_millisecond(&mut self, mut is_lost: impl FnMut(u16, u16, &Envelope) -> bool) {
        let Self { servers, witness, refused } = self;
        servers.testnet.run_altering(Duration::from_millis(1), |from, to, bytes| {
            let Link::Server(to) = to else {
                match decode(bytes).unwrap() {
                    Response::Block(block) => witness.on_block(block),
                    Response::Unavailable { region, .. } => _ = refused.insert((from, region)),
                    _ => {}
                }
                return;
            };
            let mut frame = decode::<PeerFrame>(bytes).unwrap();
            for envelope in &frame.envelopes {
                if let Message::Vote(signed) = &envelope.message {
                    witness.on_vote(signed);
                }
            }
            frame.envelopes.retain(|envelope| !is_lost(from.0, to.0, envelope));
            *bytes = encode(&frame).into();
        });
    }

    #[track_caller]
    pub fn run_until(
        &mut self,
        is_over: impl Fn(&Self) -> bool,
        mut is_lost: impl FnMut(u16, u16, &Envelope) -> bool,
    ) {
        for _ in 0..30_000 {
            if is_over(self) {
                return;
            }
            self.run_losing(2, &mut is_lost);
        }
        let on = (0..5).filter(|server| self.is_on(*server));
        let replicas = on.flat_map(|it| self.node(it).status().replicas);
        let states = replicas.map(|it| (it.region.0, it.edition.0, it.height.0, it.standing));
        panic!("it has not happened in a minute: {:?}", Vec::from_iter(states));
    }

    /// Of the regions that it has, in order.
    pub fn heights(&self, server: u16) -> Vec<u32> {
        self.node(server).status().replicas.iter().map(|it| it.height.0).collect()
    }

    pub fn took(&self, server: u16, path: Path) -> u64 {
        self.node(server).paths().get(&path).copied().unwrap_or(0)
    }

    fn amend(&mut self, clauses: Vec<Clause>) {
        let amendment = Amendment::to(self.fixture.world.edition(), clauses);
        let mut bill = self.fixture.bill(amendment, &[0, 1, 2, 3]);
        for closing in &mut bill.closings {
            *closing = self.witness.blocks(closing.header.region).last().unwrap().commit.clone();
        }
        self.submit(&Request::Bill(Arc::new(bill)));
    }

    /// Submits a bill that gives this server the last seat of these regions.
    pub fn seat(&mut self, server: u16, regions: &[RegionId]) {
        let (seat, server) = (Seat(LEAVER as u8), ServerId(server));
        self.amend(regions.iter().map(|&region| Clause::Reseat { region, seat, server }).collect());
    }

    /// Submits a bill that puts the regions on one chain.
    pub fn merge(&mut self) {
        self.amend(vec![Clause::Crews]);
    }

    /// Submits a bill that gives the newcomer the leaver's seat in the north, and starts the newcomer.
    pub fn split(&mut self) {
        self.seat(NEWCOMER, &NORTH);
        self.switch_on(NEWCOMER);
    }

    /// Whether every server that is on votes in each of its seats, in the newest edition and on time.
    fn is_well(&self) -> bool {
        let edition = self.fixture.world.edition();
        (0..5).filter(|server| self.is_on(*server)).all(|server| {
            let node = self.node(server);
            let (due, replicas) = (node.schedule().tick_at(self.unix_us()), node.status().replicas);
            replicas.iter().map(|it| it.region).eq(edition.hosted_by(ServerId(server)))
                && replicas.iter().all(|it| {
                    (it.standing, it.edition) == (Standing::Voting, edition.id()) && it.tick >= due
                })
        })
    }

    #[track_caller]
    pub fn recover(&mut self) {
        self.run_until(Self::is_well, |_, _, _| false);
    }

    /// Once nothing is lost any more all is well, nobody has been blamed, and each car has had one owner
    /// in every tick.
    #[track_caller]
    pub fn assert_recovers(&mut self) {
        self.recover();
        let on = Vec::from_iter((0..5).filter(|server| self.is_on(*server)));
        on.iter().for_each(|server| self.subscribe(*server));
        let (before, played) = (self.witness.audit(&self.fixture), self.ticks()[0]);
        self.run(1_000);
        for server in on {
            assert_eq!(self.node(server).status().evidence, [], "server {server}");
            let refused = [Path::FalseBlock, Path::RefusedContent, Path::RefusedSignature];
            assert_eq!(refused.map(|path| self.took(server, path)), [0; 3], "server {server}");
        }
        let findings = self.witness.audit(&self.fixture);
        assert!(findings.ok, "{:?}", findings.violations);
        assert!(findings.ticks_checked > played, "{} of {played} ticks", findings.ticks_checked);
        assert_eq!(findings.entities, 4 * CARS_EACH as u64);
        assert!(findings.handoffs.done > before.handoffs.done + 10, "cars still cross");
    }
}

impl Deref for Town {
    type Target = Crews;

    fn deref(&self) -> &Crews {
        &self.servers
    }
}

impl DerefMut for Town {
    fn deref_mut(&mut self) -> &mut Crews {
        &mut self.servers
    }
}
