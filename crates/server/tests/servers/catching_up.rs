//! A server that has fallen behind must fetch blocks faster than its groups make them.

use std::{sync::Arc, time::Duration};

use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Node, PeerFrame,
    testing::{self, MemoryDisk, TestNet},
};

const SECOND: Duration = Duration::from_secs(1);
const BEHIND: ServerId = ServerId(3);

/// How many ticks it is behind a mate, on average.
fn lag(testnet: &TestNet<Node>) -> u32 {
    let [ours, theirs] = [BEHIND.index(), 0].map(|it| testnet.machines[it].status().replicas);
    let lags = ours.iter().zip(&theirs).map(|(ours, theirs)| theirs.tick.since(ours.tick));
    lags.sum::<u32>() / ours.len() as u32
}

/// The ticks come as they do at the speed 10.
#[test]
fn a_server_of_many_regions_gains_on_them_at_the_highest_speed() {
    let quick =
        |charter: &mut Charter| (charter.tick_hz, charter.limits) = (200, Limits::default());
    let fixture = Fixture::with(8, 6, 1, |_, _| Vec::new(), quick);
    let mut testnet = TestNet::new(fixture.world.clone(), |server| {
        let disk = Arc::new(MemoryDisk::default());
        testing::init_disk(&fixture, server, disk.clone());
        testing::start(&fixture, server, disk, Moment(0)).unwrap()
    });
    testnet.run_for(SECOND / 4, |_, _, _| {});
    testnet.run_altering(SECOND, |from, to, bytes| {
        if from == BEHIND || to == Link::Server(BEHIND) {
            *bytes = encode(&PeerFrame::default()).into();
        }
    });
    let lags = [(); 3].map(|()| {
        testnet.run_for(SECOND, |_, _, _| {});
        lag(&testnet)
    });
    assert!(lags[2] < lags[0].max(5), "it was cut off for a second, and then lagged by {lags:?}");
}
