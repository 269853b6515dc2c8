//! The threaded client against real servers, over real sockets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Waker},
    thread::{self, JoinHandle},
    time::Duration,
};

use baton_client::*;
use baton_protocol::{testing::Fixture, *};
use baton_region::StandardRules;
use baton_server::{Config, Folder, Node, SEGMENT_BYTES};
use baton_setup::Ports;
use baton_transport::{Endpoint, now};

const PATIENCE: Duration = Duration::from_secs(60);

struct Running {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Running {
    fn start(fixture: &Fixture, server: ServerId) -> Self {
        let (world, key) = (fixture.world.clone(), fixture.server_keys[server.index()].clone());
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(Folder::open(folder.path()).unwrap());
        let genesis = |region: RegionId| Ok(fixture.genesis[region.index()].clone());
        baton_server::init(&world, &key, disk.clone(), genesis).unwrap();
        let address = world.edition().server(server).address.parse().unwrap();
        let endpoint = Endpoint::new(world.clone(), &key, Some(address)).unwrap();
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = thread::spawn(move || {
            let (rules, entropy) = (Arc::new(StandardRules), rand::random());
            let config = Config { world, key, rules, disk, entropy, segment_bytes: SEGMENT_BYTES };
            baton_server::serve(Node::start(config, now()).unwrap(), endpoint, &stopped).unwrap();
            drop(folder);
        });
        Self { stop, thread: Some(thread) }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        let ended = self.thread.take().map(JoinHandle::join);
        assert!(thread::panicking() || matches!(ended, Some(Ok(()))), "a server failed");
    }
}

/// Three empty regions in a row, and a client that starts by subscribing to server 0.
fn town() -> (Client, Vec<Running>, Ports) {
    let ports = Ports::reserve(4).unwrap();
    let adjust = |charter: &mut Charter| {
        charter.start_unix_ms = Some(now().unix_us as u64 / 1_000);
        (charter.limits.checkpoint_ticks, charter.limits.checkpoint_delay_ticks) = (20, 5);
        for (server, address) in charter.servers.iter_mut().zip(ports.addresses()) {
            server.address = address.to_string();
        }
    };
    let fixture = Fixture::with(3, 1, 1, |_, _| Vec::new(), adjust);
    let servers =
        fixture.world.edition().server_ids().map(|id| Running::start(&fixture, id)).collect();
    let options = Options { prefer: vec![ServerId(0)], ..Options::new(ClientId(1)) };
    let client = Client::connect_with(fixture.world, &fixture.agency_keys[0], options).unwrap();
    (client, servers, ports)
}

fn at(x_m: i32) -> Point {
    Point { x: x_m * 1_000, y: 50_000 }
}

fn apply(client: &Client, order: Order) -> EntityId {
    client.send(order).unwrap().1.wait_for(PATIENCE).unwrap().result.unwrap().unwrap()
}

fn spawn(client: &Client, kind: Kind, speed: u32, plan: Plan) -> EntityId {
    let attributes = Attributes::default();
    apply(client, Order::Spawn(Box::new(Spawn { kind, at: at(90), speed, plan, attributes })))
}

fn block_on<F: IntoFuture>(future: F) -> F::Output {
    let mut future = std::pin::pin!(future.into_future());
    loop {
        match future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(output) => return output,
            Poll::Pending => thread::sleep(Duration::from_millis(5)),
        }
    }
}

#[test]
fn a_rider_is_found_with_both_certificates_of_each_handoff() {
    let (client, _servers, _ports) = town();
    let bus = spawn(&client, Kind::Vehicle, 0, Plan::Stop);
    let rider = spawn(&client, Kind::Person, 0, Plan::Stop);
    apply(&client, Order::Entity(rider, Action::Board { vehicle: bus }));
    let plan = Plan::Route(Arc::new(vec![at(110), at(90), at(250)]));
    apply(&client, Order::Entity(bus, Action::Drive { speed: 100_000, plan }));

    let (mut east, blocks) = client.mirror(RegionId(2), PATIENCE).unwrap();
    while east.get(rider).is_none_or(|rider| east.position(rider) != at(250)) {
        assert!(east.tick() < Tick(2_000), "the bus never came");
        east.apply(&blocks.next(PATIENCE).unwrap()).unwrap();
    }
    let found = client.find(rider, PATIENCE).unwrap();
    assert_eq!((found.region, found.listed.position), (RegionId(2), at(250)));

    let handoffs = client.handoffs(&found, 9, PATIENCE).unwrap();
    let borders = handoffs.iter().map(|h| (h.release.region().0, h.accept.region().0, h.number));
    assert_eq!(borders.collect::<Vec<_>>(), [(1, 2, 0), (0, 1, 1), (1, 0, 0), (0, 1, 0)]);
    assert!(handoffs.iter().all(|h| h.traveller == bus && h.released_at < h.accepted_at));

    apply(&client, Order::Entity(rider, Action::Retire));
    let never = EntityId::new(RegionId(1), 7);
    assert_eq!(client.find(never, PATIENCE), Err(Error::NotFound(never)));
}

#[test]
fn streams_and_commands_go_on_when_their_server_stops() {
    let (client, mut servers, _ports) = town();
    let blocks = client.subscribe(RegionId(0), Some(Tick(1))).unwrap();
    let truck = spawn(&client, Kind::Vehicle, 50_000, Plan::Patrol(at(90), at(110)));
    let mut replies = Vec::new();
    for n in 0..100u8 {
        if n == 50 {
            servers.remove(0);
        }
        replies.push(client.send(Order::Entity(truck, Action::Set([n][..].into()))).unwrap().1);
        thread::sleep(Duration::from_millis(15));
    }
    let answers: Vec<_> = replies.iter().map(|reply| reply.wait_for(PATIENCE).unwrap()).collect();
    assert!(answers.iter().all(|answer| answer.result == Ok(Some(truck))));
    assert!(answers.is_sorted_by_key(|answer| answer.tick));

    let last = answers[99].tick;
    let snapshot = block_on(client.snapshot(&[RegionId(0), RegionId(1)], Some(last), PATIENCE));
    assert_eq!(*snapshot.unwrap().find(truck).unwrap().1.entity.attributes, [99]);
    let mut next = Tick(1);
    while next <= last {
        let block = block_on(blocks.next_async()).unwrap();
        assert_eq!(block.header().first_tick, next);
        next = block.header().last_tick.next();
    }
    let reports = client.status(&[ServerId(0), ServerId(1)], PATIENCE).wait().unwrap();
    assert!(matches!(&reports[..], [(_, None), (_, Some(report))] if report.replicas.len() == 3));
}
