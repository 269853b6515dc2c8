//! The search of old blocks for the handoffs that brought an entity to where it is.

use std::cell::Cell;

use baton_client::*;
use baton_protocol::*;

use crate::{commands::TRUCK, fake::*};

/// A truck first crossed 80 s ago. Says whether all its handoffs are found, if so many blocks come before the timeout.
fn is_found_within(blocks_max: usize, region: RegionId) -> bool {
    let truck = vehicle(99, 2, Plan::Route(vec![at(5 + 100 * i32::from(region.0))].into()));
    let mut bench = Bench::new(row(3, vec![truck.clone()], |_| {}));
    let tickets = [WEST, MIDDLE, EAST].map(|region| bench.subscribe(region, 1));
    bench.run_ticks(1_610);
    let listed = Listed {
        entity: Entity { id: TRUCK, hops: region.0.into(), ..truck },
        position: at(105),
        velocity: Velocity::default(),
        crossing_to: None,
        is_set_aside: false,
    };
    let found = Found { region, tick: Tick(1_600), listed, vehicle: None };
    let search = bench.ask(|session, _| session.locate(TRUCK));
    let &News::Located(_, Sighting { since, .. }, _) = bench.wait_for(search) else {
        panic!("not found")
    };
    let (bench, read) = (&bench, &Cell::new(0));
    let (handoffs, _) = found.handoffs_in(&bench.fixture.world, (2, since), |region, from| {
        let all = bench.blocks(tickets[region.index()]).map(|(block, _)| block.clone());
        let mut blocks = all.filter(move |block| block.header().last_tick >= from);
        Ok(move || {
            let is_in_time = read.replace(read.get() + 1) < blocks_max;
            blocks.next().filter(|_| is_in_time).ok_or(Error::TimedOut(vec![region]))
        })
    });
    handoffs.len() == region.index()
}

/// Servers give a client old blocks at 10 MB/s. In 10 s that is 250 blocks of 400 KB.
#[test]
fn an_old_handoff_is_found_in_a_busy_region() {
    assert!(is_found_within(usize::MAX, MIDDLE));
    assert!(is_found_within(250, MIDDLE));
}

#[test]
#[should_panic(expected = "known issue G717")]
fn the_handoff_before_an_earlier_long_stay_is_found_too() {
    assert!(is_found_within(usize::MAX, EAST));
    assert!(is_found_within(250, EAST), "known issue G717: every block of that stay is read");
}
