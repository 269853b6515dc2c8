//! Entities that stand still until a tick which no event marks.

use super::*;

const BUS: EntityId = EntityId(0);
const RIDER: EntityId = EntityId(1);

/// A bus that sets off at tick 10, and its rider.
fn bus_and_rider() -> Vec<Entity> {
    let still = |kind| Entity::still(kind, AgencyId(0), Point { x: 5_000, y: 5_000 });
    let plan = Plan::Coast(Velocity { x: 1_000, y: 0 });
    let bus = Entity { speed: 1_000, plan, ..still(Kind::Vehicle) };
    let rider = Entity { status: Status::Aboard(BUS), ..still(Kind::Person) };
    vec![StandardRules::set_off(bus, Tick(10), 20), rider]
}

/// The ticks from 1 to 30 at which a watcher is told of the bus and its rider, and whether they then move.
/// The only event is the one given, at tick 5.
fn told(event: Option<Event>) -> Vec<(u32, bool)> {
    let fixture = Fixture::with(1, 1, 1, |_, _| bus_and_rider(), |_| {});
    let history = play_in(fixture, &mut Dice::seed_from_u64(0));
    let (world, region) = (&history.fixture.world, RegionId(0));
    let mut changes = Table::new(world, Filter::new(world, None).unwrap());
    let (mut stage, mut sheet, mut told) =
        (Stage::default(), Some(history.sheet(region)), Vec::new());
    for tick in 1..=30 {
        let events = Vec::from_iter(event.clone().filter(|_| tick == 5));
        let blocks = vec![history.block_of(region, tick, events)];
        let picture = stage.advance(tick, vec![Delivery { region, sheet: sheet.take(), blocks }]);
        let put = changes.take(&picture).0;
        if let Some(Seen { velocity, .. }) = put.first() {
            assert!(owners(&put).keys().eq(&[BUS, RIDER]), "at tick {tick}");
            assert!(put.iter().all(|seen| seen.velocity == *velocity), "at tick {tick}");
            told.push((tick, *velocity != Velocity::default()));
        }
    }
    told
}

#[test]
fn a_watcher_is_told_when_a_loaded_entity_sets_off() {
    assert_eq!(told(None), [(1, false), (10, true)]);
}

/// Custom rules may begin any leg with a wait.
#[test]
fn a_watcher_is_told_when_a_wait_ends_that_an_event_began() {
    let bus = bus_and_rider().remove(0);
    let motion = bus.motion.delayed(10);
    let changed = Event::Changed(Entity { motion, ..bus }.into());
    for event in [Event::Moved { id: BUS, motion }, changed] {
        assert_eq!(told(Some(event)), [(1, false), (5, false), (20, true)]);
    }
}
