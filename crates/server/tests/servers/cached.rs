//! Four servers on disks that know what has been synced, for tests that cut the power.

use std::sync::Arc;

use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Node,
    testing::{self, CachedDisk, TestNet},
};

pub struct Servers {
    pub fixture: Fixture,
    pub disks: [Arc<CachedDisk>; 4],
    pub testnet: TestNet<Node>,
}

impl Servers {
    pub fn start(fixture: Fixture) -> Self {
        let disks = [0, 1, 2, 3].map(|server| new_disk(&fixture, ServerId(server)));
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            testing::start(&fixture, server, disks[server.index()].clone(), Moment(0)).unwrap()
        });
        Self { fixture, disks, testnet }
    }
}

pub fn new_disk(fixture: &Fixture, server: ServerId) -> Arc<CachedDisk> {
    let disk = Arc::new(CachedDisk::default());
    testing::init_disk(fixture, server, disk.clone());
    disk
}
