//! Which entities a sample keeps, by their priorities.

use baton_protocol::{
    AgencyId, Entity, EntityId, Kind, LabelParts, Point,
    Priority::{self, Critical, High, Low, Normal},
};

use crate::{mirror::sample::Sample, seen::Seen};

type Crowd = (usize, u16, Kind, Priority);

fn seen(id: usize, hops: u32, (_, agency, kind, priority): Crowd) -> Seen {
    let still = Entity::still(kind, AgencyId(agency), Point::default());
    let mut entity = Entity { id: EntityId(id as u64), hops, ..still };
    entity.extras.edit(|it| it.label = LabelParts { priority, ..LabelParts::default() }.into());
    let (region, tick, position, velocity, crossing_to, is_set_aside) = Default::default();
    Seen {
        entity: entity.into(),
        region,
        tick,
        position,
        velocity,
        altitude: None,
        crossing_to,
        is_set_aside,
    }
}

/// How many of each crowd are in the sample.
fn kept<const N: usize>(limit: usize, crowds: [Crowd; N]) -> [usize; N] {
    let mut sample = Sample::new(limit);
    for (place, crowd) in crowds.into_iter().enumerate() {
        (0..crowd.0).for_each(|n| sample.offer(&seen(n * N + place, 0, crowd)));
    }
    let (shown, passed) = sample.finish();
    assert_eq!(passed, crowds.iter().map(|crowd| crowd.0).sum::<usize>());
    std::array::from_fn(|place| {
        shown.iter().filter(|it| it.entity.id.0 as usize % N == place).count()
    })
}

#[test]
fn higher_priorities_are_kept_whatever_their_kind() {
    let crowds = [
        (500, 0, Kind::Fire, Low),
        (500, 0, Kind::Aircraft, Normal),
        (60, 0, Kind::Vehicle, High),
        (30, 0, Kind::Person, Critical),
    ];
    assert_eq!(kept(20, crowds), [0, 0, 0, 20]);
    assert_eq!(kept(50, crowds), [0, 0, 20, 30]);
    assert_eq!(kept(100, crowds), [0, 10, 60, 30]);
    assert_eq!(kept(600, crowds), [10, 500, 60, 30]);
}

#[test]
fn an_agency_that_calls_everything_critical_leaves_each_other_half_of_its_share() {
    let greedy = (5_000, 0, Kind::Fire, Critical);
    let [cars, engines] = [(900, Normal), (7, High)].map(|(n, it)| (n, 1, Kind::Vehicle, it));
    assert_eq!(kept(100, [greedy, cars, engines]), [75, 18, 7]);
    assert_eq!(kept(100, [greedy, (900, 1, Kind::Person, Critical)]), [50, 50]);
}

#[test]
fn an_entity_whose_priority_has_changed_since_a_stale_region_had_it_is_shown_once() {
    let mut sample = Sample::new(10);
    for (hops, priority) in [(0, Critical), (2, Low), (1, Normal)] {
        sample.offer(&seen(7, hops, (1, 0, Kind::Vehicle, priority)));
    }
    let (shown, passed) = sample.finish();
    assert_eq!((Vec::from_iter(shown.iter().map(|it| it.entity.hops)), passed), (vec![2], 1));
}

#[test]
fn an_agency_keeps_half_of_its_share_of_a_large_sample_too() {
    let crowds = [(12_000, 0, Kind::Person, Critical), (12_000, 1, Kind::Person, Normal)];
    assert_eq!(kept(10_000, crowds), [7_500, 2_500]);
}
