//! Custom [`Rules`]: serves a world in which vehicles keep to a speed limit.
//!
//! Usage: `speed-limit FOLDER`, in place of `baton up FOLDER`. It runs until Ctrl-C.

use std::{
    env,
    sync::{Arc, atomic::AtomicBool, mpsc},
    thread,
};

use anyhow::{Context, Result};
use baton_protocol::{Entity, Kind, Motion, Party, Point, ServerId, Tick, World};
use baton_region::{Rules, StandardRules};
use baton_server::{
    Config, CounterFolders, FileCounter, Folder, HISTORY_BUDGET, Node, SEGMENT_BYTES,
};
use baton_setup::WorldFolder;
use baton_transport::{Endpoint, now};

/// 20 m a second, in millimetres.
const LIMIT: u32 = 20_000;

/// Every replica must reach the same answer, so rules may not read a clock, a file or a random
/// number. Every server of the world must run the same rules, from its first tick on.
struct SpeedLimit;

impl Rules for SpeedLimit {
    fn next_motion(&self, entity: &Entity, at: Point, now: Tick, tick_hz: u32) -> Motion {
        if entity.kind == Kind::Vehicle && entity.speed > LIMIT {
            let slowed = Entity { speed: LIMIT, ..entity.clone() };
            StandardRules.next_motion(&slowed, at, now, tick_hz)
        } else {
            StandardRules.next_motion(entity, at, now, tick_hz)
        }
    }
}

/// What `baton serve` does, with other rules. It returns only if the server fails.
fn serve(folder: &WorldFolder, world: Arc<World>, server: ServerId) -> Result<()> {
    let key = folder.read_key(&world, Party::Server(server))?;
    let address = world.edition().server(server).address.parse()?;
    let endpoint = Endpoint::new(world.clone(), &key, Some(address))?;
    let disk = Arc::new(Folder::open(folder.data_folder(server))?);
    let folders = CounterFolders::new(folder.data_folder(server), folder.keys_folder());
    let counter = Arc::new(FileCounter::open(&world, server, &folders)?);
    let config = Config {
        world,
        key,
        rules: Arc::new(SpeedLimit),
        disk,
        counter,
        entropy: rand::random(),
        segment_bytes: SEGMENT_BYTES,
        history_bytes: HISTORY_BUDGET,
    };
    let node = Node::start(config, now())?;
    println!("server {server} is listening on {address}");
    Ok(baton_server::serve(node, endpoint, &AtomicBool::new(false))?)
}

fn main() -> Result<()> {
    let folder = WorldFolder::new(env::args_os().nth(1).context("usage: speed-limit FOLDER")?);
    let world = Arc::new(folder.read_world()?);
    let (ended, first_to_end) = mpsc::channel();
    for server in folder.own_servers(&world) {
        let (folder, world, ended) = (folder.clone(), world.clone(), ended.clone());
        thread::spawn(move || ended.send(serve(&folder, world, server)));
    }
    drop(ended);
    first_to_end.recv().context("the folder has no server's key")?
}
