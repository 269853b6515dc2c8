//! What no block shows: whom a tick has to look at, and how much memory is kept.

use baton_protocol::testing::Fixture;

use super::*;

const FIRST: EntityId = EntityId(0);

/// People who stand in the region until this tick, each with so many dedup counters for tick 5.
fn standing(people: u64, until: Tick, counters: u64) -> Population {
    let (world, at) = (Fixture::grid(1, 1, 1).world, Point { x: 10, y: 10 });
    let counter = |n| DedupCounter { client: ClientId(n), number: 1, expires: Tick(5) };
    let resident = |n| Resident {
        entity: Entity {
            id: EntityId(n),
            motion: Motion { until, ..Motion::still(at, Tick(0)) },
            ..Entity::still(Kind::Person, AgencyId(0), at)
        },
        dedup_counters: (0..counters).map(counter).collect(),
        marks: None,
    };
    let residents = (0..people).map(resident).collect();
    Population::new(&world, world.edition(), RegionId(0), Tick(0), residents, Vec::new())
}

#[test]
fn an_entity_wakes_at_its_tick_though_that_is_several_turns_of_the_wheel_away() {
    let mut population = standing(1, Tick(3_000), 0);
    let woken = (1..4_000).find(|tick| !population.take_due(Tick(*tick)).is_empty());
    assert_eq!(woken, Some(3_000));
}

/// Otherwise an agency that has used up its motion budget would still cost work in every tick.
#[test]
fn an_entity_whose_wake_was_put_off_is_not_due_again() {
    let mut population = standing(1, Tick(1), 0);
    let due = population.take_due(Tick(1));
    population.put_off_wake(due[0]);
    assert_eq!(population.take_due(Tick(2)), []);
}

#[test]
fn at_most_two_expired_dedup_counters_stay_in_memory() {
    for (counters, kept) in [(2, 2), (3, 0), (9, 0)] {
        let mut population = standing(1, Tick::NEVER, counters);
        let mut in_memory_after = |tick| {
            population.drop_expired_dedup_counters(Tick(tick));
            population.record(population.slot_of(FIRST)).dedup_counters(Tick(0)).count() as u64
        };
        assert_eq!([in_memory_after(5), in_memory_after(6)], [counters, kept]);
    }
}

#[test]
fn records_fill_their_pages_and_a_place_that_is_freed_is_used_again() {
    let mut population = standing(256, Tick::NEVER, 0);
    assert_eq!(population.share().len(), 2);
    for id in [0, 200, 0, 1].map(EntityId) {
        let slot = population.slot_of(id);
        population.replace(slot, population.entity(slot).clone());
    }
    assert_eq!(population.share().len(), 2);
}

#[test]
fn a_tick_does_not_look_at_those_who_are_due_in_another() {
    let mut wheel = standing(3, Tick(2), 0).wheel;
    assert_eq!([1, 2].map(|tick| wheel.take(Tick(tick)).len()), [0, 3]);
}

#[test]
fn an_entity_wakes_at_its_tick_however_far_back_the_blocks_around_it_are_undone() {
    for until in (1..80).chain(1_020..1_100).chain(2_040..2_100).map(Tick) {
        let (mut population, mut woken) = (standing(1, until, 0), Vec::new());
        for committed in 0..2_150 {
            // Blocks of the greatest length are tried and undone, and then one tick is committed.
            let tried = if until.since(Tick(committed)) < 90 { 2 * BLOCK_TICKS_MAX } else { 0 };
            for ticks in [tried, 1] {
                population.undo(Tick(committed));
                for tick in (1..=ticks).map(|n| Tick(committed + n)) {
                    let due = population.take_due(tick);
                    assert_eq!(due.len(), usize::from(tick == until), "{until:?} at {tick:?}");
                    woken.extend(due.iter().map(|_| tick));
                    due.into_iter().for_each(|slot| population.put_off_wake(slot));
                }
            }
            population.commit();
        }
        assert!(woken.len() >= 2);
    }
}
