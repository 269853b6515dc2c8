//! The search of old blocks for the handoffs that brought an entity to where it is.

use std::cell::Cell;

use baton_client::*;
use baton_protocol::*;

use crate::{commands::TRUCK, fake::*};

/// A truck crossed 80 s ago. Says whether its handoff is found, if so many blocks come before the timeout.
fn is_found_within(blocks_max: usize) -> bool {
    let truck = vehicle(99, 10, Plan::Route(vec![at(105)].into()));
    let mut bench = Bench::new(row(2, vec![truck.clone()], |_| {}));
    let tickets = [WEST, MIDDLE].map(|region| bench.subscribe(region, 1));
    bench.run_ticks(1_610);
    let listed = Listed {
        entity: Entity { id: TRUCK, hops: 1, ..truck },
        position: at(105),
        velocity: Velocity::default(),
        crossing_to: None,
        is_set_aside: false,
    };
    let found = Found { region: MIDDLE, tick: Tick(1_600), listed, vehicle: None };
    let (bench, read) = (&bench, &Cell::new(0));
    let (handoffs, _) = found.handoffs_in(&bench.fixture.world, 1, |region, from| {
        let all = bench.blocks(tickets[region.index()]).map(|(block, _)| block.clone());
        let mut blocks = all.filter(move |block| block.header().last_tick >= from);
        Ok(move || {
            let is_in_time = read.replace(read.get() + 1) < blocks_max;
            blocks.next().filter(|_| is_in_time).ok_or(Error::TimedOut(vec![region]))
        })
    });
    handoffs.len() == 1
}

/// Servers give a client old blocks at 10 MB/s. In 10 s that is 250 blocks of 400 KB.
#[test]
#[should_panic(expected = "known issue G717")]
fn an_old_handoff_is_found_in_a_busy_region() {
    assert!(is_found_within(usize::MAX));
    assert!(is_found_within(250), "known issue G717: every block since the handoff is read");
}
