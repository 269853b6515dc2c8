use std::time::Duration;

use baton_protocol::{
    AgencyId, ClientId, EntityId, Link, LinkEvent, Moment, Now, Outlet, RegionId, Request,
    SecretKey, Server, ServerId, decode, testing::Fixture,
};

use super::{Locator, Reach, Seeker};
use crate::{Options, Ticket, servers::Servers};

/// The ids in each search that has been sent to the first server.
#[derive(Default)]
struct Searches(Vec<Vec<u64>>);

impl Outlet for Searches {
    fn send(&mut self, to: Link, frame: &[u8]) {
        if let (Link::Server(ServerId(0)), Ok(Request::Locate { ids, .. })) = (to, decode(frame)) {
            self.0.push(ids.iter().map(|id| id.0).collect());
        }
    }

    fn backlog(&self, _: Link) -> usize {
        0
    }
}

struct Bench {
    locator: Locator,
    servers: Servers,
    sent: Searches,
}

fn at(millis: u64) -> Now {
    Now { steady: Moment(0) + Duration::from_millis(millis), unix_us: 0 }
}

impl Bench {
    /// Each region has four servers of its own, and all their links are up.
    fn with_regions(count: u16) -> Self {
        let server = |n: u16| Server {
            agency: AgencyId(n % 4),
            key: SecretKey::from_seed(std::array::from_fn(|at| n.to_le_bytes()[at % 2])).public(),
            address: format!("127.0.0.1:{}", 7_400 + n),
        };
        let Fixture { world, .. } = Fixture::with(
            count,
            1,
            1,
            |_, _| Vec::new(),
            |charter| {
                charter.servers = (0..4 * count).map(server).collect();
                for (region, first) in charter.regions.iter_mut().zip((0..).step_by(4)) {
                    region.servers = (first..first + 4).map(ServerId).collect();
                }
            },
        );
        let mut servers = Servers::new(world.clone(), &Options::new(ClientId(1)));
        let mut sent = Searches::default();
        for server in world.edition().server_ids() {
            servers.on_event(at(0), LinkEvent::Up(Link::Server(server)), &mut sent);
        }
        Self { locator: Locator::default(), servers, sent }
    }

    fn step(&mut self, millis: u64) -> Moment {
        let wake = self.locator.step(at(millis), &mut self.servers);
        self.servers.drain_into(&mut self.sent);
        wake
    }

    fn ask(&mut self, millis: u64, seeker: Seeker, id: u64, reach: Reach) -> Moment {
        self.locator.ask(seeker, EntityId(id), reach);
        self.step(millis)
    }
}

#[test]
fn in_a_large_world_the_ids_that_come_soon_after_a_search_share_the_next() {
    let mut bench = Bench::with_regions(50);
    bench.ask(0, Seeker::Commands, 1, Reach::Everywhere);
    bench.ask(10, Seeker::Commands, 2, Reach::Everywhere);
    assert_eq!(bench.ask(199, Seeker::Commands, 3, Reach::Everywhere), at(200).steady);
    assert_eq!(bench.sent.0, [vec![1]]);
    bench.step(200);
    assert_eq!(bench.sent.0, [vec![1], vec![2, 3]]);
}

#[test]
fn neither_a_caller_nor_a_search_of_two_regions_waits_for_that() {
    let mut bench = Bench::with_regions(50);
    bench.ask(0, Seeker::Commands, 1, Reach::Everywhere);
    bench.ask(1, Seeker::Commands, 2, Reach::Among([RegionId(0), RegionId(1)]));
    bench.ask(2, Seeker::Caller(Ticket(0)), 3, Reach::Everywhere);
    assert_eq!(bench.sent.0, [[1], [2], [3]]);
}

#[test]
fn in_a_small_world_no_search_waits() {
    let mut bench = Bench::with_regions(10);
    bench.ask(0, Seeker::Commands, 1, Reach::Everywhere);
    bench.ask(0, Seeker::Commands, 2, Reach::Everywhere);
    assert_eq!(bench.sent.0, [[1], [2]]);
}
