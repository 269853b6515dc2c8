use baton_protocol::testing::Fixture;
use baton_server::testing::{self, MemoryDisk};

use super::*;
use crate::faults::LieOrder;

/// Notes the links that are closed, and takes whatever is sent.
#[derive(Default)]
struct Closed(Vec<Link>);

impl Outlet for Closed {
    fn send(&mut self, _: Link, _: &[u8]) {}

    fn backlog(&self, _: Link) -> usize {
        0
    }

    fn close(&mut self, link: Link) {
        self.0.push(link);
    }
}

/// The links that server 0 closes in a step while it tells this lie, and in each of the two after it.
fn closed_around_the_end_of(how: Lie) -> [Vec<Link>; 3] {
    let (fixture, me) = (Fixture::grid(1, 1, 1), ServerId(0));
    let (world, disk) = (fixture.world.clone(), Arc::new(MemoryDisk::default()));
    testing::init_disk(&fixture, me, disk.clone());
    let (server_key, agency_key) = (fixture.server_keys[0].clone(), fixture.agency_keys[0].clone());
    let kit = Kit {
        world: world.clone(),
        server_key,
        agency_key: agency_key.clone(),
        flood_per_s: 0,
        junk_bytes: 0,
    };
    let mut machine = Liar::new(testing::start(&fixture, me, disk, Moment(0)).unwrap(), kit);
    let (delay, accomplices) = (Duration::ZERO, [me].into());
    let lies = vec![LieOrder { fault: 0, how, delay, accomplices, target: None, from: None }];
    machine.obey(&lies);
    let (orders, inbox) = mpsc::channel();
    let mut server = FaultyServer {
        machine,
        inbox,
        orders: Orders { lies, ..Orders::default() },
        interpreter: None,
        network: Network::new(world.clone(), me),
        world,
        agency_key,
        client: None,
        was_grinding: false,
        next_tally: Moment::NEVER,
    };
    [0, 1, 2].map(|step| {
        let mut closed = Closed::default();
        server.step(Now { steady: Moment(step), unix_us: 0 }, &mut closed).unwrap();
        orders.send(Orders::default()).unwrap();
        closed.0
    })
}

#[test]
fn the_junk_that_is_still_queued_when_a_grind_ends_is_dropped_with_its_links() {
    let mates = Vec::from([1, 2, 3].map(|it| Link::Server(ServerId(it))));
    assert_eq!(closed_around_the_end_of(Lie::Grind), [vec![], mates, vec![]]);
}

/// A new link would clear what these leave behind in their victims.
#[test]
fn no_link_is_closed_after_another_siege() {
    for how in [Lie::Wedge, Lie::Hoard, Lie::Bloat] {
        assert_eq!(closed_around_the_end_of(how), [vec![], vec![], vec![]], "{how:?}");
    }
}
