//! Runs each example's program, with real servers on real sockets.

use std::{
    process::{Child, Command},
    sync::Arc,
    time::Duration,
};

use baton_client::{Client, Options};
use baton_protocol::{
    Charter, ClientId, Event, Kind, Order, Party, Plan, Point, RegionId, Spawn, Velocity,
    testing::Fixture,
};
use baton_server::Folder;
use baton_setup::{Ports, WorldFolder};
use baton_transport::now;
use tempfile::TempDir;

/// Two regions side by side, served by `speed-limit`.
struct Town {
    servers: Child,
    fixture: Fixture,
    root: TempDir,
    _ports: Ports,
}

impl Town {
    fn start() -> Self {
        let ports = Ports::reserve(4).unwrap();
        let adjust = |charter: &mut Charter| {
            charter.start_unix_ms = Some(now().unix_us as u64 / 1_000);
            for (server, address) in charter.servers.iter_mut().zip(ports.addresses()) {
                server.address = address.to_string();
            }
        };
        let fixture = Fixture::with(2, 1, 1, |_, _| Vec::new(), adjust);
        let root = tempfile::tempdir().unwrap();
        write(&fixture, &WorldFolder::new(root.path()));
        let servers = Command::new(env!("CARGO_BIN_EXE_speed-limit")).arg(root.path()).spawn();
        Self { servers: servers.unwrap(), fixture, root, _ports: ports }
    }
}

impl Drop for Town {
    fn drop(&mut self) {
        _ = self.servers.kill();
        _ = self.servers.wait();
    }
}

/// Leaves the folder as `baton init` would.
fn write(fixture: &Fixture, folder: &WorldFolder) {
    let world = &fixture.world;
    folder.write_world(world).unwrap();
    for (server, key) in world.edition().server_ids().zip(&fixture.server_keys) {
        folder.write_key(world, Party::Server(server), key).unwrap();
        let disk = Arc::new(Folder::open(folder.data_folder(server)).unwrap());
        let genesis = |region: RegionId| Ok(fixture.genesis[region.index()].clone());
        baton_server::init(world, key, disk, genesis).unwrap();
    }
    let key = &fixture.agency_keys[0];
    folder.write_key(world, world.edition().party_with(&key.public()).unwrap(), key).unwrap();
}

#[test]
fn handoff_shows_each_step_of_a_crossing_in_order() {
    let town = Town::start();
    let output =
        Command::new(env!("CARGO_BIN_EXE_handoff")).arg(town.root.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let text = String::from_utf8(output.stdout).unwrap();
    let lines = text.lines().map(|line| line.trim_start_matches("tick ").split_once(": ").unwrap());
    let (ticks, steps): (Vec<u32>, Vec<&str>) =
        lines.map(|(tick, step)| (tick.parse::<u32>().unwrap(), step)).unzip();
    assert!(steps[0].starts_with("spawned"), "{text}");
    assert_eq!(steps[1..], ["released by region 0", "accepted by region 1", "settled in region 0"]);
    assert!(ticks.is_sorted_by(|a, b| a < b), "{text}");
}

#[test]
fn speed_limit_slows_only_vehicles_that_are_too_fast() {
    let town = Town::start();
    let options = Options { whole_receipts: true, ..Options::new(ClientId(1)) };
    let client =
        Client::connect_with(town.fixture.world.clone(), &town.fixture.agency_keys[0], options)
            .unwrap();
    let real_speed = |kind, speed| {
        let (at, plan) = (Point { x: 1_000, y: 1_000 }, Plan::Coast(Velocity { x: 1, y: 0 }));
        let spawn = Spawn::unlabelled(kind, at, speed, plan, Default::default());
        let (_, reply) = client.send(Order::Spawn(Box::new(spawn))).unwrap();
        let answer = reply.wait_for(Duration::from_secs(60)).unwrap();
        answer.block.whole().unwrap().events().find_map(|(_, event)| match event {
            Event::Spawned(it) if answer.result == Ok(Some(it.id)) => Some(it.motion.velocity.x),
            _ => None,
        })
    };
    assert_eq!(real_speed(Kind::Vehicle, 50_000), Some(20_000));
    assert_eq!(real_speed(Kind::Vehicle, 10_000), Some(10_000));
    assert_eq!(real_speed(Kind::Aircraft, 50_000), Some(50_000));
}
