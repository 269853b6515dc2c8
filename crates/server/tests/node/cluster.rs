//! Eight real servers in made-up time. The tests watch one of them, and send it frames.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use baton_group::{Envelope, Heartbeat, Message, Path, Peers};
use baton_protocol::testing::Fixture;
pub use baton_protocol::*;
use baton_server::{
    Job, Node, ServerError,
    testing::{self, MemoryDisk, Sent, TestNet},
};
pub use baton_server::{Machine, PeerFrame};

/// The first four servers host regions 0 and 1, and the other four host `ABROAD`.
pub const HOME: RegionId = RegionId(0);
pub const ABROAD: RegionId = RegionId(2);
/// The server that is watched. It leads nothing at first.
pub const ME: ServerId = ServerId(3);
pub const MATE: ServerId = ServerId(2);
pub const NEIGHBOUR: ServerId = ServerId(4);
pub const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };
pub const OTHER_AGENCY: Link = Link::Client { agency: AgencyId(1), connection: 0 };

/// A server whose links can be made to seem full.
pub struct Host {
    pub node: Node,
    pub backlogs: BTreeMap<Link, usize>,
}

struct Backlogged<'a>(&'a mut dyn Outlet, &'a BTreeMap<Link, usize>);

impl Outlet for Backlogged<'_> {
    fn send(&mut self, to: Link, frame: &[u8]) {
        self.0.send(to, frame);
    }

    fn backlog(&self, to: Link) -> usize {
        self.1.get(&to).copied().unwrap_or(0)
    }
}

impl Machine for Host {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.node.handle(now, event, &mut Backlogged(out, &self.backlogs));
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        self.node.step(now, &mut Backlogged(out, &self.backlogs))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.node.take_job()
    }
}

pub struct Cluster {
    pub fixture: Fixture,
    pub testnet: TestNet<Host>,
    /// The watched server's disk.
    pub disk: Arc<MemoryDisk>,
    /// Frames to and from this server are lost.
    pub cut_off: Option<ServerId>,
}

impl Cluster {
    /// It has committed the first eight ticks, and has nothing to do just now.
    pub fn new() -> Self {
        Self::on(|fixture| fixture)
    }

    /// The same, with a chain for each region.
    pub fn solo() -> Self {
        Self::on(Fixture::solo)
    }

    fn on(adjust: fn(Fixture) -> Fixture) -> Self {
        let keys = Vec::from_iter((0..8).map(|n| SecretKey::from_seed([n; 32])));
        let person = |_, bounds: Rect| vec![Entity::still(Kind::Person, AgencyId(0), bounds.min)];
        let mut fixture = Fixture::with(3, 1, 1, person, |charter| {
            for n in 4..8 {
                let (key, address) = (keys[usize::from(n)].public(), format!("127.0.0.1:{n}"));
                charter.servers.push(Server { agency: AgencyId(n - 4), key, address });
            }
            charter.regions[ABROAD.index()].servers = (4..8).map(ServerId).collect();
            let limits = &mut charter.limits;
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (40, 5);
            limits.keep_ticks = 100;
        });
        fixture.server_keys = keys;
        let mut world = World::new(fixture.world.to_charter()).unwrap();
        let keys = fixture.server_keys.iter_mut().chain(&mut fixture.agency_keys);
        baton_protocol::testing::use_stand_in_signatures(&mut world, keys);
        let fixture = adjust(Fixture { world: Arc::new(world), ..fixture });

        let watched = Arc::new(MemoryDisk::default());
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = if server == ME { watched.clone() } else { Arc::default() };
            testing::init_disk(&fixture, server, disk.clone());
            let node = testing::start(&fixture, server, disk, Moment(0)).unwrap();
            Host { node, backlogs: BTreeMap::new() }
        });
        let mut cluster = Self { fixture, testnet, disk: watched, cut_off: None };
        cluster.run_ms(410);
        assert_eq!(cluster.status().tick, Tick(8));
        cluster
    }

    pub fn me(&mut self) -> &mut Host {
        &mut self.testnet.machines[ME.index()]
    }

    pub fn status(&mut self) -> ReplicaStatus {
        self.me().node.status().replicas.remove(HOME.index())
    }

    pub fn took(&mut self, path: Path) -> u64 {
        self.me().node.paths().get(&path).copied().unwrap_or(0)
    }

    pub fn now(&self) -> Now {
        testing::at(&self.fixture.world, self.testnet.now)
    }

    pub fn restart(&mut self) {
        let node = testing::start(&self.fixture, ME, self.disk.clone(), self.testnet.now);
        self.me().node = node.unwrap();
    }

    /// Returns what the watched server sent meanwhile.
    pub fn run_ms(&mut self, ms: u64) -> Output {
        let (mut sent, cut_off) = (Sent::default(), self.cut_off);
        self.testnet.run_altering(Duration::from_millis(ms), |from, to, frame| {
            if from == ME {
                sent.send(to, frame);
            }
            if cut_off.is_some_and(|server| from == server || to == Link::Server(server)) {
                *frame = encode(&PeerFrame::default()).into();
            }
        });
        Output(sent)
    }

    pub fn deliver(&mut self, event: LinkEvent) {
        self.testnet.deliver(ME, event);
    }

    pub fn request(&mut self, client: Link, request: Request) {
        self.deliver(LinkEvent::Frame(client, encode(&request).into()));
    }

    /// Gives the watched server one step, and returns what it sends. That reaches nobody.
    pub fn step(&mut self) -> Output {
        let (now, mut sent) = (self.now(), Sent::default());
        self.me().step(now, &mut sent).unwrap();
        Output(sent)
    }

    /// The same, straight after this frame.
    pub fn answer_to(&mut self, from: Link, frame: Vec<u8>) -> Output {
        let (now, mut sent) = (self.now(), Sent::default());
        self.me().handle(now, LinkEvent::Frame(from, frame.into()), &mut sent);
        sent.0.extend(self.step().0.0);
        Output(sent)
    }

    pub fn ask(&mut self, client: Link, request: Request) -> Vec<Response> {
        self.answer_to(client, encode(&request)).responses(client)
    }

    pub fn tell(&mut self, from: ServerId, region: RegionId, message: Message) -> Vec<Message> {
        self.answer_to(Link::Server(from), frame_of(region, message)).messages(from)
    }

    /// Whether a mate's question, which an unpenalised one may ask, is answered.
    pub fn listens_to(&mut self, mate: ServerId) -> bool {
        let answers = self.tell(mate, HOME, Message::Head { commit: None, ask: true });
        answers.iter().any(|answer| matches!(answer, Message::Head { ask: false, .. }))
    }
}

pub fn frame_of(region: RegionId, message: Message) -> Vec<u8> {
    encode(&PeerFrame { heartbeat: None, envelopes: vec![Envelope { region, message }] })
}

pub struct Output(Sent);

impl Output {
    fn frames(&self, to: Link) -> impl Iterator<Item = &[u8]> {
        self.0.0.iter().filter(move |(link, _)| *link == to).map(|(_, frame)| &frame[..])
    }

    pub fn frames_for_clients(&self) -> usize {
        self.0.0.iter().filter(|(link, _)| matches!(link, Link::Client { .. })).count()
    }

    pub fn responses(&self, client: Link) -> Vec<Response> {
        self.frames(client).map(|frame| decode(frame).unwrap()).collect()
    }

    pub fn peer_frames(&self, to: ServerId) -> Vec<PeerFrame> {
        self.frames(Link::Server(to)).map(|frame| decode(frame).unwrap()).collect()
    }

    pub fn messages(&self, to: ServerId) -> Vec<Message> {
        let envelopes = self.peer_frames(to).into_iter().flat_map(|frame| frame.envelopes);
        envelopes.map(|envelope| envelope.message).collect()
    }

    /// The ticks of the blocks that a client was sent, with their events.
    pub fn ticks(&self, client: Link) -> Vec<(Tick, Vec<Event>)> {
        let ticks = self.responses(client).into_iter().filter_map(|response| match response {
            Response::Block(block) => Some(block.ticks().unwrap()),
            _ => None,
        });
        ticks.flatten().collect()
    }

    pub fn tick_numbers(&self, client: Link) -> Vec<u32> {
        self.ticks(client).iter().map(|(tick, _)| tick.0).collect()
    }
}
