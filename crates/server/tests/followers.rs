//! What followers that never read can cost a server.

use std::{cell::Cell, sync::Arc, time::Duration};

use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Machine,
    testing::{self, Huddle, MemoryDisk},
};

const HOG: AgencyId = AgencyId(0);

/// The hog's connections are all full. It counts how often they are looked at.
#[derive(Default)]
struct Clogged {
    looks: Cell<usize>,
    blocks_sent: usize,
}

impl Outlet for Clogged {
    fn send(&mut self, to: Link, frame: &[u8]) {
        let is_block = || matches!(decode(frame), Ok(Response::Block(_)));
        self.blocks_sent += usize::from(matches!(to, Link::Client { .. }) && is_block());
    }

    fn backlog(&self, to: Link) -> usize {
        let is_hog = matches!(to, Link::Client { agency: HOG, .. });
        self.looks.update(|looks| looks + usize::from(is_hog));
        if is_hog { 1 << 20 } else { 0 }
    }
}

#[test]
fn an_agency_pays_for_every_look_at_its_stalled_followers_and_holds_up_no_other() {
    let fixture = Fixture::grid(1, 1, 1);
    let mut huddle = Huddle::new(fixture.world.clone(), |server| {
        let disk = Arc::new(MemoryDisk::default());
        testing::init_disk(&fixture, server, disk.clone());
        testing::start(&fixture, server, disk, Moment(0)).unwrap()
    });
    huddle.run_for(Duration::from_millis(270), |_, _, _| {});
    let (node, now) = (&mut huddle.machines[0], testing::at(&fixture.world, huddle.now));
    let height = node.status().replicas[0].height;
    assert!(height > Height(0));

    let mut out = Clogged::default();
    let request = encode(&Request::Follow { region: RegionId(0), from: Some(Tick(1)) });
    let hogs = (0..1_500).map(|connection| Link::Client { agency: HOG, connection });
    for link in hogs.chain([Link::Client { agency: AgencyId(1), connection: 0 }]) {
        node.handle(now, LinkEvent::Frame(link, request.clone().into()), &mut out);
        node.step(now, &mut out).unwrap();
    }
    // No time has passed, so this is all from one saved-up budget. Unpaid, it is over a million.
    assert!(out.looks.get() < 20_000, "{} looks", out.looks.get());
    assert_eq!(out.blocks_sent, height.0 as usize);
}
