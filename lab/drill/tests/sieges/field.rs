//! One group, whose first leader is the hostile agency's server.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use allocation_counter::measure;
use baton_drill::{
    faults::LieOrder,
    lies::{Kit, Liar},
    scenario::Lie,
};
use baton_group::{Envelope, Message};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Job, Machine, PeerFrame, ServerError,
    testing::{self, MemoryDisk, TestNet},
};

pub const LIAR: ServerId = ServerId(0);
pub const HOSTILE: AgencyId = AgencyId(0);
pub const REGION: RegionId = RegionId(0);

/// Frames arrive at once, but a link seems to its sender to drain at this rate. A liar that keeps
/// its links full would otherwise send without end.
const LINK_BYTES_PER_US: u64 = 30;

/// What a server has allocated. Decoding, hashing and answering all allocate, so it stands for work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    pub allocations: u64,
    /// The most that any one call had allocated at once.
    pub peak_bytes: u64,
}

struct Metered {
    server: Liar,
    spent: Spent,
    /// When each link will have drained.
    drained: BTreeMap<Link, Moment>,
    /// Held here too, so that its files do not count as the server's memory.
    _disk: Arc<MemoryDisk>,
}

struct Links<'a> {
    out: &'a mut dyn Outlet,
    drained: &'a mut BTreeMap<Link, Moment>,
    now: Moment,
}

impl Outlet for Links<'_> {
    fn send(&mut self, to: Link, frame: &[u8]) {
        let drained = self.drained.entry(to).or_default();
        *drained = Moment(self.now.max(*drained).0 + frame.len() as u64 / LINK_BYTES_PER_US);
        self.out.send(to, frame);
    }

    fn backlog(&self, to: Link) -> usize {
        let waiting = self.drained.get(&to).map_or(Duration::ZERO, |drained| *drained - self.now);
        waiting.as_micros() as usize * LINK_BYTES_PER_US as usize
    }
}

impl Metered {
    fn call<T>(
        &mut self,
        now: Now,
        out: &mut dyn Outlet,
        call: impl FnOnce(&mut Liar, &mut Links) -> T,
    ) -> T {
        let (mut links, mut result) =
            (Links { out, drained: &mut self.drained, now: now.steady }, None);
        let counted = measure(|| result = Some(call(&mut self.server, &mut links)));
        self.spent.allocations += counted.count_total;
        self.spent.peak_bytes = self.spent.peak_bytes.max(counted.bytes_max);
        result.expect("it was called")
    }
}

impl Machine for Metered {
    fn peers(&self) -> Vec<ServerId> {
        self.server.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.call(now, out, |server, links| server.handle(now, event, links));
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        self.call(now, out, |server, links| server.step(now, links))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.server.take_job()
    }
}

pub struct Field {
    pub fixture: Fixture,
    testnet: TestNet<Metered>,
    is_liar_gone: bool,
}

impl Field {
    /// So many regions in a row, on the same servers. Server n leads region n at first.
    pub fn new(f: u8, regions: u16) -> Self {
        Self::on(Fixture::grid(regions, 1, f).solo())
    }

    pub fn on(fixture: Fixture) -> Self {
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            let kit = Kit {
                world: fixture.world.clone(),
                server_key: fixture.server_keys[server.index()].clone(),
                agency_key: fixture.agency_keys[server.index()].clone(),
                flood_per_s: Kit::FULL_FLOOD_PER_S,
                junk_bytes: Kit::FULL_JUNK_BYTES,
            };
            let node = testing::start(&fixture, server, disk.clone(), Moment(0)).unwrap();
            let (spent, drained) = Default::default();
            Metered { server: Liar::new(node, kit), spent, drained, _disk: disk }
        });
        Self { fixture, testnet, is_liar_gone: false }
    }

    pub fn honest(&self) -> Vec<ServerId> {
        self.fixture.world.edition().server_ids().filter(|server| *server != LIAR).collect()
    }

    fn liar(&mut self) -> &mut Liar {
        &mut self.testnet.machines[LIAR.index()].server
    }

    pub fn order(&mut self, how: Option<Lie>) {
        let (accomplices, target) = ([LIAR].into(), Some(REGION));
        let order = |how| LieOrder {
            fault: 0,
            how,
            delay: Duration::ZERO,
            accomplices,
            target,
            from: None,
        };
        self.liar().obey(how.map(order).as_slice());
    }

    pub fn take_acts(&mut self) -> u64 {
        self.liar().take_acts().iter().map(|act| act.count).sum()
    }

    /// From now on the liar's server says nothing but its heartbeats.
    pub fn liar_leaves(&mut self) {
        self.order(None);
        self.is_liar_gone = true;
    }

    pub fn send_as_client(&mut self, to: ServerId, lists: &[SignedCommands]) {
        self.deliver_request(to, encode(&Request::Commands(lists.to_vec())));
    }

    fn deliver_request(&mut self, to: ServerId, frame: Vec<u8>) {
        let client = Link::Client { agency: HOSTILE, connection: 0 };
        self.testnet.deliver(to, LinkEvent::Frame(client, frame.into()));
    }

    pub fn send_as_liar(&mut self, to: ServerId, messages: impl IntoIterator<Item = Message>) {
        let envelopes = messages.into_iter().map(|message| Envelope { region: REGION, message });
        let frame = encode(&PeerFrame { heartbeat: None, envelopes: envelopes.collect() });
        self.testnet.deliver(to, LinkEvent::Frame(Link::Server(LIAR), frame.into()));
    }

    pub fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.testnet.run_altering(Duration::from_millis(1), |from, to, frame| {
                if self.is_liar_gone && from == LIAR && matches!(to, Link::Server(_)) {
                    let PeerFrame { heartbeat, .. } = decode(frame).unwrap();
                    *frame = encode(&PeerFrame { heartbeat, envelopes: Vec::new() }).into();
                }
            });
            for (to, frame) in self.liar().take_requests() {
                self.deliver_request(to, frame);
            }
        }
    }

    fn honest_servers(&self) -> impl Iterator<Item = &Metered> {
        self.testnet.machines.iter().skip(1)
    }

    pub fn replicas(&self) -> Vec<ReplicaStatus> {
        self.honest_servers().flat_map(|it| it.server.node().status().replicas).collect()
    }

    /// Every honest replica has the tick that was due a moment ago.
    #[track_caller]
    pub fn assert_on_time(&self) {
        self.assert_on_time_where(|_| true, 0);
    }

    /// The same for some regions, which may be so many ticks behind.
    #[track_caller]
    pub fn assert_on_time_where(&self, regions: impl Fn(RegionId) -> bool, behind: u32) {
        let world = &self.fixture.world;
        let due =
            world.first_schedule().tick_at(testing::at(world, self.testnet.now).unix_us - 1_000);
        let replicas = self.replicas().into_iter().filter(|replica| regions(replica.region));
        let ticks = Vec::from_iter(replicas.map(|replica| replica.tick));
        let is_on_time = |tick: &Tick| tick.plus(behind) >= due;
        assert!(ticks.iter().all(is_on_time), "f = {}: {due} is due: {ticks:?}", world.f());
    }

    /// The least that any honest server holds for others, by its own account.
    pub fn least_held_bytes(&self) -> usize {
        self.honest_servers().map(|it| it.server.node().held_bytes()).min().unwrap()
    }

    /// The most that any honest server has spent since the last call.
    pub fn take_worst_spent(&mut self) -> Spent {
        let all = self.testnet.machines.iter_mut().skip(1).map(|it| std::mem::take(&mut it.spent));
        all.fold(Spent::default(), |worst, spent| Spent {
            allocations: worst.allocations.max(spent.allocations),
            peak_bytes: worst.peak_bytes.max(spent.peak_bytes),
        })
    }

    /// The most memory that any honest server has. It is found by dropping each, so it does not
    /// depend on the server's own account.
    pub fn into_worst_memory_bytes(self) -> u64 {
        let freed = |Metered { server, _disk, .. }| measure(|| drop(server)).bytes_current;
        self.testnet.machines.into_iter().skip(1).map(freed).min().unwrap().unsigned_abs()
    }
}
