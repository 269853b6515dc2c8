use baton_audit::orders::{Answer, Effect};
use baton_protocol::{Point, Velocity, testing::Fixture};

use super::*;

fn steer(client: u64, kind: Kind, tick: u32) -> Ordered {
    let (agency, velocity) = (AgencyId(0), Velocity { x: 1_000, y: 0 });
    let entity = Entity::still(kind, agency, Point::default());
    let effect = Effect::Steered { id: entity.id, speed: 1_000, was_moving: true, velocity };
    let id = CommandId { agency, client: ClientId(client), number: tick.into() };
    let answer = Answer { id, region: RegionId(0), tick: Tick(tick), result: Ok(effect) };
    Ordered { answer, subject: Some(entity), vehicle: None }
}

#[test]
fn a_simulators_orders_are_counted_and_crowd_out_nobody_elses() {
    let world = Fixture::grid(1, 1, 1).world;
    let mut book = OrderBook::new(&world, Vec::new());
    for tick in 1..=100_000 {
        book.add(&steer(1, Kind::Person, tick));
        match tick % 1_000 {
            0 => book.add(&steer(1, Kind::Vehicle, tick)),
            1 => book.add(&steer(tick.into(), Kind::Aircraft, tick)),
            2..7 => book.add(&steer(2, Kind::Person, tick)),
            _ => {}
        }
        assert!(book.listed <= 2 * LISTED_MAX);
    }
    let orders = book.close(Span::ALL);
    assert_eq!((orders.applied, orders.listed.len()), (100_700, 200));
    assert!(orders.listed.is_sorted_by_key(|it| it.tick));
    assert_eq!(orders.listed[0].words, "Turn aircraft 0 to a heading of 90°");
    let [bulk] = &orders.bulk[..] else { panic!("one sort is in bulk") };
    assert_eq!((bulk.count, bulk.listed.len()), (100_500, 500));
    assert_eq!((bulk.first_tick, bulk.last_tick), (Tick(1), Tick(100_000)));
}

#[test]
fn a_client_for_each_order_does_not_make_the_page_grow() {
    let world = Fixture::grid(1, 1, 1).world;
    let mut book = OrderBook::new(&world, Vec::new());
    (1..=45_000).for_each(|tick| book.add(&steer(tick.into(), Kind::Person, tick)));
    let orders = book.close(Span::ALL);
    assert_eq!((orders.listed.len(), orders.bulk.len()), (LISTED_MAX, 1));
    assert_eq!(orders.bulk[0].count, 35_000);
}
