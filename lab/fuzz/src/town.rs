//! The world that every target plays in, and one true run of it for seeds to be cut from.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Node,
    testing::{self, MemoryDisk, TestNet},
};
use bytes::Bytes;

use crate::mend;

pub const TICK: Duration = Duration::from_millis(50);
/// It leads region 1. Its agency commands every entity.
pub const ROGUE: ServerId = ServerId(3);
pub const CLIENT: Link = Link::Client { agency: AgencyId(3), connection: 0 };

/// Two regions on one group, with cars that cross at once and checkpoints that come soon.
/// Each has a chain of its own, or there would be no stream slices to mutate.
pub static TOWN: LazyLock<Fixture> = LazyLock::new(|| {
    let mut town = Fixture::with(2, 1, 1, entities, |charter| {
        charter.regions[1].first_leader = Seat(3);
        let limits = &mut charter.limits;
        (limits.checkpoint_ticks, limits.checkpoint_delay_ticks, limits.keep_ticks) = (6, 2, 8);
        (limits.open_releases, limits.open_ticks) = (3, 6);
    });
    let mut world = World::new(town.world.to_charter()).unwrap();
    let keys = town.server_keys.iter_mut().chain(&mut town.agency_keys);
    baton_protocol::testing::use_stand_in_signatures(&mut world, keys);
    Fixture { world: Arc::new(world), ..town }.solo()
});

fn entities(region: RegionId, _: Rect) -> Vec<Entity> {
    let heading = 1 - 2 * i32::from(region.0);
    let entity = |n: i32| {
        let at = Point { x: Fixture::REGION_SIDE_MM - heading * (500 + n * 3_000), y: 50_000 };
        let kind = if n == 3 { Kind::Person } else { Kind::Vehicle };
        Entity {
            speed: 30_000,
            plan: Plan::Coast(Velocity { x: heading, y: 0 }),
            motion: Motion { until: Tick(1), ..Motion::still(at, Tick(0)) },
            ..Entity::still(kind, AgencyId(3), at)
        }
    };
    (0..4).map(entity).collect()
}

/// One command of each kind, for region 0.
pub fn commands() -> SignedCommands {
    let (region, here) = (RegionId(0), Point { x: 9_000, y: 9_000 });
    let on = |serial, action| Order::Entity(EntityId::new(region, serial), action);
    let plan = Plan::Route(Arc::new(vec![here, Point::default()]));
    let spawn =
        Spawn::unlabelled(Kind::Aircraft, here, 9, plan, [7].as_slice().into());
    let key = ShapeKey::of("zone");
    let drawings = encode(&Drawings::from([(key, Bytes::from_static(b"a polygon"))]));
    let shapes = |order: ShapeOrder| Order::Shapes(AgencyId(3), order.into());
    let orders = [
        on(3, Action::Board { vehicle: EntityId::new(region, 2) }),
        on(1, Action::Steer(Velocity { x: 5, y: 1 })),
        on(1, Action::Set([1, 2].as_slice().into())),
        on(0, Action::Alight),
        Order::Spawn(spawn.into()),
        on(0, Action::Drive { speed: 20_000, plan: Plan::Orbit { centre: here, radius: 500 } }),
        on(0, Action::Retire),
        Order::Close { region, kinds: [Kind::Fire].into_iter().collect() },
        shapes(ShapeOrder::Draw { uploads: Vec::new(), rest: drawings.into() }),
        shapes(ShapeOrder::Erase([key].into())),
    ];
    let command = |(order, number)| Command {
        number,
        after: None,
        valid_from: Tick(1),
        valid_until: Tick(99),
        order,
    };
    let list = orders.into_iter().zip(1..).map(command).collect();
    mend::commands(Hashed::new(Commands {
        region,
        agency: AgencyId(3),
        client: ClientId(1),
        tick: Tick(1),
        list,
    }))
}

pub fn requests() -> Vec<Request> {
    let region = RegionId(0);
    vec![
        Request::Commands(vec![commands()]),
        Request::Subscribe { region, from: Some(Tick(1)) },
        Request::Subscribe { region: RegionId(1), from: Some(Tick(1)) },
        Request::FindCheckpoint { region, at_most: Tick::NEVER },
        Request::Chunk(ChunkRequest { region, height: Height(0), offset: 0 }),
        Request::Locate { query: 1, among: None, ids: vec![EntityId::new(region, 1)] },
        Request::Status,
        Request::Time { asked_us: 0 },
        Request::Drafts,
        Request::Petitions,
        Request::Index {
            query: 1,
            regions: vec![region],
            lookup: IndexLookup::Counts(Tick::NEVER),
        },
        Request::Index {
            query: 2,
            regions: vec![region],
            lookup: IndexLookup::Names(Tick(2), vec![NameKey(0)]),
        },
        Request::Index {
            query: 3,
            regions: vec![region],
            lookup: IndexLookup::Lists { tick: Tick(3), classes: ClassChoice::all(), known: Some(Tick(2)) },
        },
        Request::Reach { query: 1 },
        Request::Await { region, tick: Tick(2) },
        Request::Window { region: RegionId(1), blocks: 1 },
    ]
}

/// All four servers, just started, with their disks.
pub fn start() -> (TestNet<Node>, Vec<Arc<MemoryDisk>>) {
    let disks: Vec<Arc<MemoryDisk>> =
        TOWN.world.edition().server_ids().map(|_| Arc::default()).collect();
    let testnet = TestNet::new(TOWN.world.clone(), |server| {
        let disk = disks[server.index()].clone();
        testing::init_disk(&TOWN, server, disk.clone());
        testing::start(&TOWN, server, disk, Moment(0)).unwrap()
    });
    (testnet, disks)
}

/// Every frame that is sent in each of the first ticks, by whom and to whom, while a client asks
/// server 0 for everything and server 2 loses its disk.
pub fn history() -> Vec<Vec<(ServerId, Link, Bytes)>> {
    let (mut testnet, _) = start();
    let play = |tick| {
        match tick {
            1 => requests().iter().for_each(|request| {
                testnet.deliver(ServerId(0), LinkEvent::Frame(CLIENT, encode(request).into()));
            }),
            12 => {
                let blank = Arc::new(MemoryDisk::default());
                testnet.machines[2] =
                    testing::start(&TOWN, ServerId(2), blank, testnet.now).unwrap();
            }
            _ => {}
        }
        let mut frames = Vec::new();
        testnet.run_for(TICK, |from, to, frame| frames.push((from, to, frame.clone())));
        frames
    };
    (0..24).map(play).collect()
}

/// What the client of [`history`] was sent.
pub fn responses() -> Vec<Response> {
    let frames = history().into_iter().flatten().filter(|(_, to, _)| *to == CLIENT);
    frames.map(|(.., frame)| decode(&frame).unwrap()).collect()
}
