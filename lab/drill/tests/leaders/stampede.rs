//! What a bad leader costs a crowd that crosses to its crew from another, as in `field-stampede.toml`.
//! Disks, processors and long frames take no time here, so the figures are floors.

use std::time::Duration;

use baton_drill::{faults::LieOrder, scenario::Lie};
use baton_group::Path;
use baton_protocol::{
    AgencyId, Entity, Kind, Moment, Motion, Plan, Point, Rect, RegionId, SecretKey, Server,
    ServerId, Tick, Velocity, testing::Fixture,
};

use crate::net::{Net, TICK, assert_within};

const SOURCE: RegionId = RegionId(2);
const WITNESS: u16 = 3;
/// Enough to make each batch a long one.
const PEOPLE_A_TICK: u32 = 600;
const FIRST_CROSSING: u32 = 41;
const TICKS: u32 = 60;

/// Four regions in a row. The western two are on servers 0 to 3, and the others on 4 to 7.
fn two_crews() -> Fixture {
    let crowd = |region, area: Rect| {
        let walker = |n: u32| {
            let [rank, file] =
                [FIRST_CROSSING + n / PEOPLE_A_TICK, n % PEOPLE_A_TICK].map(|it| it as i32);
            let at = Point { x: area.min.x + 100 * rank - 50, y: 1 + 30 * file };
            let velocity = Velocity { x: -2_000, y: 0 };
            Entity {
                speed: 2_000,
                plan: Plan::Coast(velocity),
                motion: Motion { velocity, ..Motion::still(at, Tick(0)) },
                ..Entity::still(Kind::Person, AgencyId(1), at)
            }
        };
        (0..if region == SOURCE { PEOPLE_A_TICK * TICKS } else { 0 }).map(walker).collect()
    };
    let keys = [4, 5, 6, 7].map(|n| SecretKey::from_seed([n; 32]));
    let mut fixture = Fixture::with(4, 1, 1, crowd, |charter| {
        charter.servers.extend(keys.iter().zip(0..).map(|(key, n)| Server {
            agency: AgencyId(n),
            key: key.public(),
            address: format!("127.0.0.1:{}", 7_404 + n),
        }));
        for region in &mut charter.regions[SOURCE.index()..] {
            region.servers = (4..8).map(ServerId).collect();
        }
    });
    fixture.server_keys.extend(keys);
    fixture
}

/// Runs until all have crossed. Returns the longest that any of those who are yet to arrive took.
fn slowest_handoff_ms(net: &mut Net) -> u128 {
    let arrived =
        |net: &Net| net.node(WITNESS).status().replicas[1].entities as u32 / PEOPLE_A_TICK;
    let (mut ranks, mut handoffs) = (arrived(net), Vec::new());
    while ranks < TICKS {
        assert!(net.present().0 < FIRST_CROSSING + 2 * TICKS, "the crowd is stuck");
        net.run(Duration::from_millis(1));
        for rank in std::mem::replace(&mut ranks, arrived(net))..ranks {
            let due = Moment(0) + TICK * (FIRST_CROSSING + rank);
            handoffs.push((net.testnet.now - due).as_millis());
        }
    }
    println!("handoffs took {handoffs:?}");
    handoffs.into_iter().max().unwrap()
}

fn under_way(round_trip_ms: u64) -> Net {
    let mut net = Net::new(two_crews(), round_trip_ms);
    net.run((FIRST_CROSSING + 19) * TICK);
    net
}

#[test]
fn each_bad_leader_holds_up_a_crowd_for_a_few_ticks_only() {
    let slowest =
        [(Lie::Slow, 70), (Lie::Censor, 0), (Lie::Duplicate, 0)].map(|(how, delay_ms)| {
            let mut net = under_way(30);
            let (delay, accomplices) = (Duration::from_millis(delay_ms), [ServerId(0)].into());
            net.corrupt(
                0,
                LieOrder { fault: 0, how, delay, accomplices, target: None, from: None },
            );
            let slowest = slowest_handoff_ms(&mut net);
            assert_eq!(net.took(WITNESS, Path::LeaderChanged), 1, "{how:?}");
            slowest
        });
    assert_within(slowest, [109, 204, 69]);
}

#[test]
fn a_crowd_costs_an_honest_leader_nothing_at_any_distance() {
    for round_trip_ms in [0, 10, 20, 30, 40, 50, 70, 100, 150] {
        let mut net = under_way(round_trip_ms);
        slowest_handoff_ms(&mut net);
        let paths = [Path::Complained, Path::InputForwarded, Path::RoundFailed];
        assert_eq!(paths.map(|it| net.took(WITNESS, it)), [0; 3], "at {round_trip_ms} ms");
    }
}
