//! Ownership, handoffs and motion.

use baton_audit::Breach;
use baton_protocol::*;

use crate::{
    doctor::{Doctor, HONEST, Spot},
    run::TICKS,
};

fn is_arrival(event: &Event) -> bool {
    matches!(event, Event::Arrived { .. })
}

fn is_settled_as(verdict: Verdict) -> impl Fn(&Event) -> bool {
    move |event| matches!(event, Event::Settled { verdict: it, .. } if *it == verdict)
}

fn settle_as(verdict: Verdict) -> impl FnOnce(&mut Event) {
    move |event| {
        if let Event::Settled { verdict: it, .. } = event {
            *it = verdict;
        }
    }
}

/// The release, the accept and the settlement of a region's first handoff to some neighbour.
fn first_handoff(doctor: &Doctor) -> [Spot; 3] {
    let accept = doctor.find(|event| matches!(event, Event::Arrived { number: 0, .. }));
    let key = (accept.region, 0, accept.id());
    let mut others = doctor.spots().filter(|spot| match spot.event {
        Event::Released { to, number, id, .. } | Event::Settled { to, number, id, .. } => {
            (to, number, id) == key
        }
        _ => false,
    });
    [others.next().unwrap(), accept, others.next().unwrap()]
}

/// A `Moved` that neither a command nor the world's edge caused, of an entity that goes somewhere.
fn wake(doctor: &Doctor) -> Spot {
    let spots: Vec<_> = doctor.spots().collect();
    let inland = |Point { x, y }| [x, y].iter().all(|along| (1..199_999).contains(along));
    let pair = spots.array_windows().find(|[before, spot]| {
        matches!(before.event, Event::Moved { .. })
            && matches!(spot.event, Event::Moved { motion, .. } if motion.velocity.x > 100 && inland(motion.from))
    });
    pair.unwrap()[1].clone()
}

fn motion(event: &mut Event) -> &mut Motion {
    match event {
        Event::Moved { motion, .. } | Event::Released { motion, .. } => motion,
        Event::Waiting { motion, .. } => motion,
        Event::Arrived { entity, .. } => &mut entity.motion,
        _ => panic!("{event:?} has no motion"),
    }
}

fn first_entity(region: RegionId) -> Entity {
    let genesis: Checkpoint = decode(&HONEST.fixture.genesis[region.index()]).unwrap();
    genesis.residents[0].entity.clone()
}

#[test]
fn a_refund_of_an_accepted_entity_is_a_duplicate() {
    let mut doctor = Doctor::new();
    let spot = doctor.find(is_settled_as(Verdict::Accept));
    doctor.alter(&spot, settle_as(Verdict::Refuse(Refusal::Full)));
    doctor.assert_at(Breach::WrongSettlement, &spot);
    doctor.assert_at(Breach::Duplicate, &spot);
}

#[test]
fn forgetting_a_refused_entity_makes_it_vanish() {
    let mut doctor = Doctor::new();
    let spot = doctor.find(is_settled_as(Verdict::Refuse(Refusal::Full)));
    doctor.alter(&spot, settle_as(Verdict::Accept));
    doctor.assert_at(Breach::Vanished, &spot);
}

#[test]
fn a_truck_released_to_two_neighbours_is_a_duplicate() {
    let mut doctor = Doctor::new();
    let (from, number, reached) = (RegionId(0), 0, Tick(1));
    let truck @ Entity { id, motion, .. } = first_entity(from);
    let neighbours = [RegionId(1), RegionId(2)];
    let releases = neighbours.map(|to| Event::Released { to, number, id, reached, motion });
    doctor.edit(from, reached, |events| *events = releases.into());
    for to in neighbours {
        let entity = Box::new(Entity { hops: 1, ..truck.clone() });
        let arrival = Event::Arrived { from, number, entity, riders: Vec::new() };
        doctor.edit(to, Tick(2), |events| *events = vec![arrival]);
    }
    doctor.assert_named(Breach::WrongRelease, id, (from, reached));
    doctor.assert_named(Breach::Duplicate, id, (RegionId(2), Tick(2)));
}

#[test]
fn a_release_consumed_twice_is_a_duplicate() {
    let mut doctor = Doctor::new();
    let spot = doctor.find(is_arrival);
    let again = Spot { tick: spot.tick.plus(30), ..spot };
    doctor.add(again.region, again.tick, [again.event.clone()]);
    doctor.assert_at(Breach::ConsumedTwice, &again);
    doctor.assert_at(Breach::Duplicate, &again);
}

#[test]
fn a_release_consumed_out_of_order() {
    let mut doctor = Doctor::new();
    let [_, accept, _] = first_handoff(&doctor);
    let Event::Arrived { from: source, .. } = accept.event else { unreachable!() };
    let second = doctor.spots().find(|spot| {
        let (Event::Arrived { from, number, .. } | Event::Refused { from, number, .. }) =
            spot.event
        else {
            return false;
        };
        (spot.region, from, number) == (accept.region, source, 1)
    });
    let second = second.unwrap();
    doctor.replace(&accept, []);
    doctor.replace(&second, [second.event.clone(), accept.event]);
    doctor.assert_at(Breach::ConsumedOutOfOrder, &second);
}

#[test]
fn an_entity_erased() {
    let mut doctor = Doctor::new();
    let spot = wake(&doctor);
    doctor.replace(&spot, [Event::Retired(spot.id())]);
    doctor.assert_at(Breach::Vanished, &spot);
}

#[test]
fn an_arrival_that_nobody_released_is_a_seizure() {
    for number in [0, 9_999] {
        let mut doctor = Doctor::new();
        let entity = Box::new(Entity { hops: 1, ..first_entity(RegionId(0)) });
        let event = Event::Arrived { from: RegionId(0), number, entity, riders: Vec::new() };
        let spot = Spot { region: RegionId(1), tick: Tick(1), event };
        doctor.add(spot.region, spot.tick, [spot.event.clone()]);
        doctor.assert_at(Breach::Seizure, &spot);
    }
}

#[test]
fn a_change_with_no_cause_is_a_seizure() {
    let entity = first_entity(RegionId(0));
    let (id, motion, status) = (entity.id, entity.motion, Status::Aboard(EntityId(1)));
    for event in [
        Event::Changed(Box::new(Entity { agency: AgencyId(3), ..entity })),
        Event::Moved { id, motion },
        Event::Waiting { id, motion, status },
    ] {
        let mut doctor = Doctor::new();
        doctor.edit(RegionId(0), Tick(1), |events| events.insert(0, event));
        doctor.assert_named(Breach::Seizure, id, (RegionId(0), Tick(1)));
    }
}

#[test]
fn an_entity_altered_in_transit() {
    let alterations: [fn(&mut Entity); 4] = [
        |entity| entity.agency = AgencyId(3),
        |entity| entity.hops += 1,
        |entity| entity.attributes = Attributes::default(),
        |entity| entity.motion = entity.motion.delayed(1),
    ];
    for alteration in alterations {
        let mut doctor = Doctor::new();
        let spot = doctor.find(is_arrival);
        doctor.alter(&spot, |event| {
            if let Event::Arrived { entity, .. } = event {
                alteration(entity);
            }
        });
        doctor.assert_at(Breach::AlteredInTransit, &spot);
    }
}

#[test]
fn a_rider_left_behind() {
    let has_riders = |e: &Event| matches!(e, Event::Arrived { riders, .. } if !riders.is_empty());
    let mut doctor = Doctor::with(has_riders);
    let spot = doctor.find(has_riders);
    let mut rider = None;
    doctor.alter(&spot, |event| {
        if let Event::Arrived { riders, .. } = event {
            rider = riders.pop();
        }
    });
    doctor.assert_named(Breach::RiderUnaccounted, rider.unwrap().id, (spot.region, spot.tick));
}

#[test]
fn a_verdict_in_the_tick_of_its_release() {
    let mut doctor = Doctor::new();
    let [release, accept, _] = first_handoff(&doctor);
    doctor.replace(&accept, []);
    doctor.add(accept.region, release.tick, [accept.event.clone()]);
    doctor.assert_at(Breach::EarlyVerdict, &Spot { tick: release.tick, ..accept });
}

#[test]
fn a_settlement_in_the_tick_of_its_verdict() {
    let mut doctor = Doctor::new();
    let [_, accept, settlement] = first_handoff(&doctor);
    doctor.replace(&settlement, []);
    doctor.add(settlement.region, accept.tick, [settlement.event.clone()]);
    doctor.assert_at(Breach::EarlySettlement, &Spot { tick: accept.tick, ..settlement });
}

#[test]
fn a_refund_on_timeout() {
    let mut doctor = Doctor::new();
    let [_, accept, settlement] = first_handoff(&doctor);
    doctor.replace(&accept, []);
    doctor.alter(&settlement, settle_as(Verdict::Refuse(Refusal::Invalid)));
    doctor.assert_at(Breach::SettledWithoutVerdict, &settlement);
}

#[test]
fn a_refusal_that_nothing_explains() {
    for reason in [Refusal::Closed, Refusal::Full, Refusal::Invalid] {
        let mut doctor = Doctor::new();
        let spot = doctor.find(is_arrival);
        let Event::Arrived { from, number, .. } = spot.event else { unreachable!() };
        doctor.replace(&spot, [Event::Refused { from, number, id: spot.id(), reason }]);
        doctor.assert_at(Breach::UnexplainedRefusal, &spot);
    }
}

#[test]
fn an_entity_let_into_a_closed_region() {
    let mut doctor = Doctor::new();
    let spot = doctor.find(is_arrival);
    doctor.replace(&spot, [Event::Closed(Kind::ALL.into_iter().collect()), spot.event.clone()]);
    doctor.assert_at(Breach::WrongAdmission, &spot);
}

#[test]
fn a_crossing_of_a_border_that_was_severed_for_no_reason() {
    let mut doctor = Doctor::new();
    let [release, accept, _] = first_handoff(&doctor);
    doctor.replace(&release, [Event::BorderSevered(accept.region), release.event.clone()]);
    doctor.assert_at(Breach::SeveredBorder, &release);

    // Apart, because the audit lists only the first breaches of each kind.
    let mut doctor = Doctor::new();
    doctor.add(release.region, Tick(TICKS), [Event::BorderSevered(accept.region)]);
    doctor.assert_named(Breach::SeveredBorder, None, (release.region, Tick(TICKS)));
}

#[test]
fn an_agency_throttled_with_budget_left() {
    let mut doctor = Doctor::new();
    let throttled = Event::Throttled { agency: AgencyId(0), budget: Budget::Motion };
    doctor.add(RegionId(0), Tick(9), [throttled]);
    doctor.assert_named(Breach::WrongHold, None, (RegionId(0), Tick(9)));
}

#[test]
fn an_entity_held_at_a_border_with_room() {
    let mut doctor = Doctor::new();
    let [release, ..] = first_handoff(&doctor);
    let Event::Released { to, id, reached, motion, .. } = release.event else { unreachable!() };
    doctor.replace(&release, [Event::Waiting { id, motion, status: Status::Held { to, reached } }]);
    doctor.assert_named(Breach::WrongHold, None, (release.region, release.tick));
}

#[test]
fn a_jump_or_a_dash() {
    let changes: [fn(&mut Motion); 2] =
        [|motion| motion.from.y += 1, |motion| motion.velocity.x += 1_000_000];
    for change in changes {
        let mut doctor = Doctor::new();
        let is_wait = |event: &Event| matches!(event, Event::Waiting { .. });
        let spots = [wake(&doctor), first_handoff(&doctor)[0].clone(), doctor.find(is_wait)];
        for spot in spots {
            let honest = doctor.entries.clone();
            doctor.alter(&spot, |event| change(motion(event)));
            doctor.assert_at(Breach::Teleport, &spot);
            doctor.entries = honest;
        }
    }
}

#[test]
fn an_entity_that_is_never_released_is_astray_from_the_tick_it_left() {
    let mut doctor = Doctor::new();
    let [release, ..] = first_handoff(&doctor);
    let Event::Released { id, reached, .. } = release.event else { unreachable!() };
    doctor.replace(&release, []);
    doctor.assert_named(Breach::Astray, id, (release.region, reached));
}

#[test]
fn a_release_two_ticks_ahead_of_the_border() {
    let mut doctor = Doctor::new();
    let is_ahead = |spot: &Spot| {
        matches!(spot.event, Event::Released { number: 0, reached, motion, .. }
            if motion.since.next() < spot.tick && spot.tick < reached)
    };
    let release = doctor.spots().find(is_ahead).unwrap();
    let early = Spot { tick: release.tick.minus(1), ..release.clone() };
    doctor.replace(&release, []);
    doctor.add(early.region, early.tick, [early.event.clone()]);
    doctor.assert_at(Breach::WrongRelease, &early);
}

#[test]
fn a_spawn_with_an_id_that_is_not_the_next() {
    let mut doctor = Doctor::new();
    let spot = doctor.find(|event| matches!(event, Event::Spawned(_)));
    let id = EntityId(spot.id().0 + 1);
    doctor.alter(&spot, |event| {
        if let Event::Spawned(entity) = event {
            entity.id = id;
        }
    });
    doctor.assert_named(Breach::WrongId, id, (spot.region, spot.tick));
}

#[test]
fn an_entity_that_is_left_standing_when_its_motion_runs_out() {
    let mut doctor = Doctor::new();
    let spot = wake(&doctor);
    doctor.replace(&spot, []);
    doctor.assert_at(Breach::MissedWake, &spot);
}

#[test]
fn leaving_out_any_event_that_changes_an_entity_is_noticed() {
    let honest = Doctor::new();
    let matters =
        |spot: &Spot| !matches!(spot.event, Event::Answered { .. }) && spot.tick < Tick(TICKS - 40);
    for spot in honest.spots().filter(matters).step_by(37) {
        let mut doctor = Doctor { entries: honest.entries.clone(), ..honest };
        doctor.replace(&spot, []);
        assert!(!doctor.audit().ok, "{spot:?}");
    }
}
