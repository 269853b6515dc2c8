//! What a server counts for its operator's metrics, in made-up time, where each value is exact.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use baton_group::{
    CrossingStep::{self, Accepted, Refused, Released},
    CrossingTimes, Crossings,
};
use baton_protocol::{
    AgencyId, Entity, Kind, Link, Moment, Motion, Plan, Point, Quota, Rect, RegionId, ServerId,
    Tick, Velocity, encode, testing::Fixture,
};
use baton_server::{
    Node, PeerFrame,
    testing::{self, MemoryDisk, TestNet},
};

const WEST: RegionId = RegionId(0);
const EAST: RegionId = RegionId(1);
const ME: ServerId = ServerId(3);

/// Five are released in tick 20, to cross in tick 21. The east has room for three of them.
fn town(region: RegionId, bounds: Rect) -> Vec<Entity> {
    let (at, velocity) =
        (Point { x: bounds.max.x - 2_050, y: 50_000 }, Velocity { x: 2_000, y: 0 });
    let still = Entity::still(Kind::Person, AgencyId(0), at);
    let motion = Motion { velocity, ..Motion::still(at, Tick(0)) };
    let walker = Entity { speed: 2_000, plan: Plan::Coast(velocity), motion, ..still.clone() };
    if region == WEST { vec![walker; 5] } else { vec![still; 7] }
}

fn start() -> (TestNet<Node>, mpsc::Receiver<Crossings>) {
    let fixture = Fixture::with(2, 1, 1, town, |it| it.agencies[0].quotas.entities_max = 10);
    let mut net = TestNet::new(fixture.world.clone(), |server| {
        let disk = Arc::new(MemoryDisk::default());
        testing::init_disk(&fixture, server, disk.clone());
        testing::start(&fixture, server, disk, Moment(0)).unwrap()
    });
    let (count, counted) = mpsc::channel();
    net.machines[ME.index()].count_crossings_with(move |it| count.send(it).unwrap());
    (net, counted)
}

fn run_ms(net: &mut TestNet<Node>, ms: u64) {
    net.run_for(Duration::from_millis(ms), |_, _, _| {});
}

fn steps(counted: &mpsc::Receiver<Crossings>) -> Vec<(RegionId, CrossingStep, usize)> {
    counted.try_iter().map(|it| (it.region, it.step, it.count)).collect()
}

fn with_times(ms: Option<[u64; 2]>) -> [(RegionId, CrossingStep, usize); 3] {
    // The votes take a microsecond to arrive.
    let times = ms.map(|it| it.map(|ms| Duration::from_micros(1_000 * ms + 1)));
    let times = times.map(|[handoff, transfer]| CrossingTimes { handoff, transfer });
    [(WEST, Released, 5), (EAST, Refused, 2), (EAST, Accepted(times), 3)]
}

#[test]
fn a_crossing_that_is_on_time_has_no_handoff_time_and_one_tick_of_transfer() {
    let (mut net, counted) = start();
    run_ms(&mut net, 1_500);
    assert_eq!(steps(&counted), with_times(Some([0, 50])));
}

#[test]
fn a_tick_that_is_committed_late_adds_to_both_times() {
    let (mut net, counted) = start();
    run_ms(&mut net, 1_045);
    net.now = net.now + Duration::from_millis(25);
    run_ms(&mut net, 400);
    assert_eq!(steps(&counted), with_times(Some([20, 70])));
}

#[test]
fn a_server_that_catches_up_counts_the_crossings_and_does_not_time_them() {
    let (mut net, counted) = start();
    run_ms(&mut net, 300);
    net.run_altering(Duration::from_millis(1_000), |from, to, frame| {
        if from == ME || to == Link::Server(ME) {
            *frame = encode(&PeerFrame::default()).into();
        }
    });
    run_ms(&mut net, 700);
    assert_eq!(steps(&counted), with_times(None));
}

#[test]
fn the_use_of_a_quota_is_that_of_the_region_where_it_is_largest() {
    let (mut net, _counted) = start();
    let used = |net: &TestNet<Node>| {
        let all = net.machines[ME.index()].quota_use();
        [0, 1].map(|agency| all[&(AgencyId(agency), Quota::EntitiesMax)])
    };
    assert_eq!(used(&net), [0.7, 0.0]);
    run_ms(&mut net, 1_500);
    assert_eq!(used(&net), [1.0, 0.0]);
}
