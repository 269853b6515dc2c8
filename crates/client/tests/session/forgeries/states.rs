//! Certified events, as mirrors and snapshots take them.

use super::*;

fn released(to: RegionId, number: u64, id: EntityId) -> Event {
    Event::Released { to, number, id, reached: Tick(81), motion: Motion::still(at(100), Tick(81)) }
}

fn arrived(from: RegionId, number: u64) -> Event {
    Event::Arrived { from, number, entity: vehicle(100, 0, Plan::Stop).into(), riders: Vec::new() }
}

fn verified(bench: &Bench, block: CertifiedBlock) -> VerifiedBlock {
    let certified = Verifier::new(bench.fixture.world.clone()).block(block).unwrap();
    VerifiedBlock { ticks: certified.ticks().unwrap(), certified }
}

fn mirror_after(bench: &Bench, block: CertifiedBlock) -> Result<Mirror, Error> {
    let Fixture { world, genesis, .. } = &bench.fixture;
    let genesis = VerifiedCheckpoint::genesis(world, WEST, genesis[0].clone()).unwrap();
    let mut mirror = Mirror::new(world, genesis);
    mirror.apply(&verified(bench, block)).map(|()| mirror)
}

#[test]
fn a_mirror_takes_only_the_next_tick_of_its_own_region() {
    let bench = puppets();
    assert_eq!(mirror_after(&bench, bench.block(WEST, 1)).unwrap().tick(), Tick(1));
    for (region, tick) in [(MIDDLE, 1), (WEST, 2)] {
        let error = Error::Inconsistent { region: WEST, tick: Tick(tick as u32) };
        assert_eq!(mirror_after(&bench, bench.block(region, tick)), Err(error));
    }
}

#[test]
fn a_mirror_takes_no_event_about_what_is_not_there() {
    let bench = puppets();
    let apply =
        |events| mirror_after(&bench, bench.with_events(&bench.block(WEST, 1), vec![events]));
    let about = |id| {
        let (motion, status) = (Motion::still(at(1), Tick(1)), Status::Free);
        [
            Event::Moved { id, motion },
            Event::Waiting { id, motion, status },
            Event::Changed(Entity { id, ..vehicle(1, 0, Plan::Stop) }.into()),
            Event::Retired(id),
            released(MIDDLE, 0, id),
        ]
    };
    for (good, bad) in about(TRUCK).into_iter().zip(about(EntityId(1))) {
        assert!(apply(vec![good]).is_ok() && apply(vec![bad.clone()]).is_err(), "{bad:?}");
    }
    for (to, number, fits) in [(MIDDLE, 0, true), (MIDDLE, 1, false), (EAST, 0, false)] {
        let settled = Event::Settled { to, number, id: TRUCK, verdict: Verdict::Accept };
        assert_eq!(apply(vec![released(MIDDLE, 0, TRUCK), settled]).is_ok(), fits);
    }
}

#[test]
fn a_mirror_shows_what_is_closed_and_what_is_released() {
    let (bench, kinds) = (puppets(), Kinds::from_iter([Kind::Fire]));
    let events = vec![Event::Closed(kinds), released(MIDDLE, 7, TRUCK)];
    let mirror = mirror_after(&bench, bench.with_events(&bench.block(WEST, 1), vec![events]));
    let mirror = mirror.unwrap();
    assert_eq!((mirror.closed(), mirror.get(TRUCK)), (kinds, None));
    assert_eq!(mirror.release(MIDDLE, 7).map(|it| it.entity.id), Some(TRUCK));
}

#[test]
fn a_mirror_moves_a_free_entity_and_holds_one_that_waits_at_the_border() {
    let (bench, velocity) = (puppets(), Velocity { x: 20_000, y: 0 });
    let motion = Motion { velocity, until: Tick::NEVER, ..Motion::still(at(10), Tick(1)) };
    let status = Status::Held { to: MIDDLE, reached: Tick(1) };
    for (event, x_m) in [
        (Event::Moved { id: TRUCK, motion }, 30),
        (Event::Waiting { id: TRUCK, motion, status }, 10),
    ] {
        let block = bench.with_events(&bench.block(WEST, 1), vec![vec![event]]);
        let mirror = mirror_after(&bench, block).unwrap();
        assert_eq!(mirror.position_at(mirror.get(TRUCK).unwrap(), Tick(21)), at(x_m));
    }
}

/// A snapshot of the west at tick 83, where this happened in tick 81, and these things in the
/// middle region from tick 82 on. `None` while it waits.
fn snapshot_after(west: Event, middle: Vec<Vec<Event>>) -> Option<Result<Vec<Listed>, Error>> {
    let mut bench = puppets();
    let ticket = bench.ask(|s, now| s.snapshot(now, &[WEST], Some(Tick(83)), TIMEOUT)).unwrap();
    let bytes = bench.groups[0].checkpoints[&Height(80)].clone();
    bench.offer_as_certified(&bytes);
    bench.serve(&bytes);
    // The snapshot must not look past its tick, though the block goes on.
    let west = vec![vec![west], vec![], vec![], vec![Event::Retired(EntityId(9))]];
    bench.say(1, &Response::Block(bench.with_events(&bench.block(WEST, 81), west)));
    bench.say(1, &Response::Block(bench.with_events(&bench.block(MIDDLE, 82), middle)));
    bench.last_word(ticket).map(|news| match news {
        News::Snapshot(_, snapshot) => {
            let listed = &snapshot.regions[&WEST];
            assert_eq!(snapshot.find(TRUCK), listed.first().map(|truck| (WEST, truck)));
            Ok(listed.clone())
        }
        _ => Err(bench.error(ticket).expect("a failure")),
    })
}

#[test]
fn only_an_accept_of_that_release_by_that_tick_takes_an_entity_from_its_source() {
    let is_sources = |middle| {
        let listed = snapshot_after(released(MIDDLE, 5, TRUCK), middle)?.unwrap();
        Some(listed.iter().any(|it| it.crossing_to == Some(MIDDLE)))
    };
    let refused = Event::Refused { from: WEST, number: 5, id: TRUCK, reason: Refusal::Closed };
    assert_eq!(is_sources(vec![vec![arrived(WEST, 5)]]), Some(false));
    assert_eq!(is_sources(vec![vec![], vec![arrived(WEST, 5)]]), Some(false));
    assert_eq!(is_sources(vec![vec![], vec![], vec![arrived(WEST, 5)]]), Some(true));
    assert_eq!(is_sources(vec![vec![refused]]), Some(true));
    for stray in [arrived(WEST, 4), arrived(EAST, 5)] {
        assert_eq!(is_sources(vec![vec![stray.clone()]]), None, "the verdict may yet come");
        assert_eq!(is_sources(vec![vec![stray], vec![]]), Some(true));
    }
}

#[test]
fn a_snapshot_fails_on_a_certified_event_that_cannot_be() {
    for event in [released(EAST, 5, TRUCK), Event::Retired(EntityId(1))] {
        let inconsistent = Error::Inconsistent { region: WEST, tick: Tick(81) };
        assert_eq!(snapshot_after(event, vec![vec![]]), Some(Err(inconsistent)));
    }
    assert_eq!(snapshot_after(Event::Retired(TRUCK), vec![vec![]]), Some(Ok(Vec::new())));
}

#[test]
fn a_release_of_the_snapshots_own_tick_waits_for_no_neighbour() {
    let mut bench = puppets();
    let ticket = bench.ask(|s, now| s.snapshot(now, &[WEST], Some(Tick(81)), TIMEOUT)).unwrap();
    let bytes = bench.groups[0].checkpoints[&Height(80)].clone();
    bench.offer_as_certified(&bytes);
    bench.serve(&bytes);
    let block = bench.with_events(&bench.block(WEST, 81), vec![vec![released(MIDDLE, 0, TRUCK)]]);
    bench.say(1, &Response::Block(block));
    let Some(News::Snapshot(_, snapshot)) = bench.last_word(ticket) else { panic!("it waits") };
    assert_eq!(snapshot.find(TRUCK).unwrap().1.crossing_to, Some(MIDDLE));
}
