//! What a link costs: `cargo run --release -p baton-transport --example link_costs`.
//!
//! Both ends share one thread, so the time for a flush is the work of sending and receiving it.
//! The receiver is a client, because a server would read no faster than its rate limits allow.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use baton_protocol::{testing::Fixture, *};
use baton_transport::{Endpoint, now};

fn main() {
    let (mut sender, mut receiver, link) = linked();
    let mut events = Vec::new();
    for (frames, bytes, flushes) in [(1, 300, 50_000), (60, 300, 20_000), (1, 400_000, 2_000)] {
        let (frame, start) = (vec![7; bytes], Instant::now());
        for _ in 0..flushes {
            (0..frames).for_each(|_| sender.send(link, &frame));
            while events.len() < frames {
                sender.poll(Moment(0), &mut events);
                receiver.poll(Moment(0), &mut events);
            }
            events.clear();
        }
        println!("{frames} x {bytes} bytes: {:.1?} a flush", start.elapsed() / flushes);
    }

    drop(sender);
    receiver.poll(Moment::NEVER, &mut events);
    let lateness = |n: u64| {
        let deadline = now().steady + Duration::from_micros(1_000 + n % 1_000);
        receiver.poll(deadline, &mut events);
        now().steady - deadline
    };
    let mut late = Vec::from_iter((0..2_000).map(lateness));
    late.sort();
    println!("a deadline is overrun by {:?} at p50, {:?} at p99", late[1_000], late[1_980]);
}

fn linked() -> (Endpoint, Endpoint, Link) {
    let Fixture { world, server_keys, agency_keys, .. } = Fixture::grid(1, 1, 1);
    let anywhere = Some(([127, 0, 0, 1], 0).into());
    let mut sender = Endpoint::new(world.clone(), &server_keys[1], anywhere).unwrap();
    let mut charter = world.to_charter();
    charter.servers[1].address = sender.address().unwrap().to_string();
    let world = Arc::new(World::new(charter).unwrap());
    let mut receiver = Endpoint::new(world, &agency_keys[0], None).unwrap();
    receiver.keep_connected(ServerId(1));
    let mut ups = Vec::new();
    while ups.len() < 2 {
        sender.poll(Moment(0), &mut ups);
        receiver.poll(Moment(0), &mut ups);
    }
    let LinkEvent::Up(link) = ups[0] else { panic!("the server sees the link first") };
    (sender, receiver, link)
}
