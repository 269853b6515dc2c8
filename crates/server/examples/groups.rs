//! What consensus alone costs: 400 empty regions on four servers, all on this thread, with real
//! signatures and a real log, and with time and the network made up.
//!
//! `cargo run --release -p baton-server --example groups`

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::{sync::Arc, time::Instant};

use baton_protocol::{testing::Fixture, *};
use baton_region::StandardRules;
use baton_server::{Config, Disk, Folder, Machine, Node, SEGMENT_BYTES, ServerError, init};
use bytes::Bytes;

const SECONDS: u64 = 10;

#[derive(Default)]
struct Sent(Vec<(Link, Bytes)>);

impl Outlet for Sent {
    fn send(&mut self, to: Link, frame: &[u8]) {
        self.0.push((to, Bytes::copy_from_slice(frame)));
    }
    fn backlog(&self, _: Link) -> usize {
        0
    }
}

fn main() -> Result<(), ServerError> {
    let Fixture { world, server_keys, genesis, .. } = Fixture::grid(20, 20, 1);
    let at = |steady: Moment| Now { steady, unix_us: world.due_us(Tick(0)) + steady.0 as i64 };
    let folder = tempfile::tempdir()?;
    let mut nodes = Vec::new();
    for (n, key) in server_keys.into_iter().enumerate() {
        let disk: Arc<dyn Disk> = Arc::new(Folder::open(folder.path().join(n.to_string()))?);
        init(&world, &key, disk.clone(), |region| Ok(genesis[region.index()].clone()))?;
        let (world, rules) = (world.clone(), Arc::new(StandardRules));
        let config = Config {
            world,
            key,
            rules,
            disk,
            entropy: [n as u8; 32],
            segment_bytes: SEGMENT_BYTES,
        };
        nodes.push((Node::start(config, at(Moment(0)))?, Sent::default()));
    }

    let (began, mut now) = (Instant::now(), Moment(0));
    while now.0 <= SECONDS * 1_000_000 {
        let mut next = Moment::NEVER;
        for (node, sent) in &mut nodes {
            next = next.min(node.step(at(now), sent)?);
        }
        for from in 0..nodes.len() {
            for (to, frame) in std::mem::take(&mut nodes[from].1.0) {
                let Link::Server(to) = to else { continue };
                let (node, sent) = &mut nodes[to.index()];
                node.handle(
                    at(now),
                    LinkEvent::Frame(Link::Server(ServerId(from as u16)), frame),
                    sent,
                );
                next = now;
            }
        }
        now = next;
    }

    let blocks: u32 = nodes[0].0.status().replicas.iter().map(|replica| replica.height.0).sum();
    let each = began.elapsed() / blocks.max(1);
    println!(
        "{blocks} blocks in {SECONDS} s of world time; {each:.1?} each, for all four replicas"
    );
    println!("rarer paths: {:?}", nodes[0].0.paths());
    Ok(())
}
