//! What consensus alone costs: 400 empty regions on four servers, all on this thread, with real
//! signatures and a real log, and with time and the network made up.
//!
//! `cargo run --release -p baton-server --example groups`

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use baton_protocol::{Moment, testing::Fixture};
use baton_server::{
    Folder,
    testing::{self, TestNet},
};

const SECONDS: u64 = 10;

fn main() {
    let (fixture, folder) = (Fixture::grid(20, 20, 1), tempfile::tempdir().unwrap());
    let mut testnet = TestNet::new(fixture.world.clone(), |server| {
        let disk = Arc::new(Folder::open(folder.path().join(server.to_string())).unwrap());
        testing::init_disk(&fixture, server, disk.clone());
        testing::start(&fixture, server, disk, Moment(0)).unwrap()
    });

    let began = Instant::now();
    testnet.run_for(Duration::from_secs(SECONDS), |_, _, _| {});

    let blocks: u32 =
        testnet.machines[0].status().replicas.iter().map(|replica| replica.height.0).sum();
    let each = began.elapsed() / blocks.max(1);
    println!(
        "{blocks} blocks in {SECONDS} s of world time; {each:.1?} each, for all four replicas"
    );
    println!("rarer paths: {:?}", testnet.machines[0].paths());
}
