//! A release, its verdict and its settlement, held against each other (H2 to H4).

use baton_audit::{Breach::*, *};
use baton_protocol::*;

use crate::story::*;

const CLOSED: Verdict = Verdict::Refuse(Refusal::Closed);

fn released_in(story: Story) -> Story {
    story.at(WEST, 5, [release(&truck(), 0)])
}

fn released() -> Story {
    released_in(Story::new([truck(), rider()]))
}

fn party() -> Vec<Entity> {
    vec![hopped(&truck()), hopped(&rider())]
}

fn refusal(id: EntityId, reason: Refusal) -> Event {
    Event::Refused { from: WEST, number: 0, id, reason }
}

/// The truck waits where it was released, having been refused at tick 12.
fn waiting() -> Event {
    let status = Status::Refused { to: EAST, retry: Tick(32) };
    Event::Waiting { id: FIRST, motion: restarted(truck().motion, 5), status }
}

fn refused() -> Story {
    released().closing(EAST, Kind::Vehicle).at(EAST, 7, [refusal(FIRST, Refusal::Closed)])
}

#[test]
fn handoffs_are_counted_by_how_they_end() {
    let none = HandoffCounts::default();
    assert_eq!(handoff().passes().handoffs, HandoffCounts { done: 1, ..none });
    assert_eq!(released().passes().handoffs, HandoffCounts { open_at_end: 1, ..none });
    assert_eq!(refused().passes().handoffs, HandoffCounts { refused: 1, ..none });
}

#[test]
fn what_arrives_is_what_was_released_with_one_more_hop() {
    let changes: [Change<Entity>; 10] = [
        |it| it.kind = Kind::Aircraft,
        |it| it.agency = AgencyId(2),
        |it| it.invited = Some(AgencyId(2)),
        |it| it.born = Tick(1),
        |it| it.hops = 0,
        |it| it.speed += 1,
        |it| it.plan = Plan::Wander { turn_ticks: 9 },
        |it| it.motion.from.y += 1,
        |it| it.status = Status::Aboard(EntityId(9)),
        |it| it.attributes = Attributes::from(&b"contraband"[..]),
    ];
    for (change, place) in changes.into_iter().flat_map(|change| [(change, 0), (change, 1)]) {
        let party = changed(&party(), |party| change(&mut party[place]));
        let due = (AlteredInTransit, &*format!("entity {place}, region 1, tick 7"));
        released().at(EAST, 7, [arrival(&party, 0)]).breaks(&[due]);
    }
}

#[test]
fn a_late_arrival_goes_on_from_where_it_was_frozen() {
    for (tick, delay) in [(13, 0), (14, 9)] {
        let arriving = |truck: u32, rider: u32| {
            let mut party = party();
            party[0].motion = party[0].motion.delayed(truck);
            party[1].motion = party[1].motion.delayed(rider);
            released().at(EAST, tick, [arrival(&party, 0)])
        };
        arriving(delay, 0).passes();
        arriving(if delay == 0 { 8 } else { 0 }, 0).breaks(&[(AlteredInTransit, "entity 0")]);
        arriving(delay, 9).breaks(&[(AlteredInTransit, "entity 1")]);
    }
}

#[test]
fn a_vehicle_arrives_with_the_riders_that_it_left_with() {
    let changes: [(Change<Vec<Entity>>, &str); 3] = [
        (
            |party| party.truncate(1),
            "entity 1, region 1, tick 7: vehicle 0 left with 1 riders, and 0",
        ),
        (|party| party[1].id = EntityId(9), "entity 1, region 1"),
        (|party| party.push(Entity { id: EntityId(9), ..rider() }), "entity 9, region 1"),
    ];
    for (change, part) in changes {
        let arrival = arrival(&changed(&party(), change), 0);
        released().at(EAST, 7, [arrival]).breaks(&[(RiderUnaccounted, part)]);
    }
}

#[test]
fn a_verdict_is_on_the_entity_that_was_released_under_its_number() {
    let other = Entity { id: EntityId(9), ..hopped(&truck()) };
    let unreleased = "entity 9, region 1, tick 7: region 0 never released it";
    let accepted = released().at(EAST, 7, [arrival(std::slice::from_ref(&other), 0)]);
    accepted
        .breaks(&[(Vanished, "another entity was accepted in its place"), (Seizure, unreleased)]);
    let refusing = |story: Story| {
        story.closing(EAST, Kind::Vehicle).at(EAST, 7, [refusal(other.id, Refusal::Closed)])
    };
    refusing(released()).breaks(&[(ConsumedOutOfOrder, unreleased)]);
    refusing(Story::new([])).breaks(&[(ConsumedOutOfOrder, unreleased)]);
}

#[test]
fn a_missing_cause_is_reported_as_soon_as_the_neighbours_history_should_hold_it() {
    let seized = Story::new([]).at(EAST, 7, [arrival(&party(), 0)]);
    Story { ends: [5, END, END], ..seized.clone() }.passes();
    Story { ends: [6, END, END], ..seized }.breaks(&[(Seizure, "never released it")]);

    let forgotten = released().at(WEST, 12, [settlement(FIRST, 0, Verdict::Accept)]);
    let due = [(SettledWithoutVerdict, "tick 12"), (Vanished, "never accepted")];
    Story { ends: [END, 10, END], ..forgotten.clone() }.passes();
    Story { ends: [END, 11, END], ..forgotten }.breaks(&due);
    let refund = [settlement(FIRST, 0, CLOSED), waiting()];
    released().at(WEST, 12, refund).breaks(&due[..1]);

    // The west's first checkpoint would show a release that was still to be judged after it.
    for (tick, due) in [(10, &[][..]), (11, &[(Seizure, "never released it")])] {
        let story = Story::new([]).at(EAST, tick, [arrival(&party(), 0)]).until(15);
        let state = Checkpoint { next_serial: 2, ..story.state(WEST, 10) };
        story.audit(story.entries_from(WEST, 10, story.served(&state)), due);
    }
}

#[test]
fn each_step_of_a_handoff_is_at_a_later_tick_than_the_one_before() {
    let story = |accept, settle| {
        let accepted = released().at(EAST, accept, [arrival(&party(), 0)]);
        accepted.at(WEST, settle, [settlement(FIRST, 0, Verdict::Accept)])
    };
    story(6, 7).passes();
    story(5, 7).breaks(&[(EarlyVerdict, "its release was not until tick 5")]);
    story(7, 7).breaks(&[(EarlySettlement, "tick 7")]);
    story(7, 6).breaks(&[(EarlySettlement, "tick 6")]);
}

#[test]
fn a_region_refuses_exactly_what_its_closure_and_the_quotas_call_for() {
    let roomy = |entities_max| released_in(Story::with_quota([truck(), rider()], entities_max));
    let (closed, full) = (Some(Refusal::Closed), Some(Refusal::Full));
    let fire =
        Entity { id: EntityId::new(EAST, 0), born: Tick(4), ..standing(Kind::Fire, 100_010, 10) };
    let crowded =
        |entities_max| crate::effects::spawning(&roomy(entities_max), EAST, &fire, fire.clone());
    for (story, due) in [
        (roomy(2), None),
        (roomy(1), full),
        (crowded(3), None),
        (crowded(2), full),
        (roomy(2).closing(EAST, Kind::Person), None),
        (roomy(2).closing(EAST, Kind::Vehicle), closed),
        (roomy(1).closing(EAST, Kind::Vehicle), closed),
    ] {
        for given in [None, closed, full, Some(Refusal::Invalid)] {
            let event = given.map_or(arrival(&party(), 0), |reason| refusal(FIRST, reason));
            let breach = if given.is_some() { UnexplainedRefusal } else { WrongAdmission };
            story
                .at(EAST, 7, [event])
                .breaks((given != due).then_some((breach, "tick 7")).as_slice());
        }
    }
}

#[test]
fn a_rider_counts_against_its_own_agencys_quota() {
    let guest = |entity: Entity| Entity { agency: AgencyId(2), ..entity };
    let story = released_in(Story::with_quota([truck(), guest(rider())], 1));
    story.at(EAST, 7, [arrival(&[hopped(&truck()), hopped(&guest(rider()))], 0)]).passes();
    let bus = [guest(truck()), rider(), Entity { id: EntityId(2), ..rider() }];
    // The second rider is beyond its agency's quota, and so needs a place that its host has spare.
    let hosted = |hosts_max| {
        released_in(Story::with(bus.clone(), |charter| {
            charter.agencies[OWNER.index()].quotas.entities_max = 1;
            charter.agencies[2].quotas.entities_max = hosts_max;
        }))
    };
    let accepted = arrival(&bus.clone().map(|one| hopped(&one)), 0);
    let refused = refusal(FIRST, Refusal::GuestsFull(OWNER));
    hosted(1).at(EAST, 7, [accepted.clone()]).breaks(&[(WrongAdmission, "Full")]);
    hosted(1).at(EAST, 7, [refused.clone()]).passes();
    hosted(2).at(EAST, 7, [accepted]).passes();
    hosted(2).at(EAST, 7, [refused]).breaks(&[(UnexplainedRefusal, "call for Accept")]);
}

/// Nobody has commanded anything, so no entity has a dedup counter.
#[test]
fn a_false_refusal_for_dedup_counters_is_blamed_after_other_arrivals_too() {
    let next = Entity { id: EntityId(2), ..truck() };
    let story = Story::with([truck(), rider(), next.clone()], |charter| {
        charter.agencies[OWNER.index()].quotas.records_max = 100;
    });
    let reason = Refusal::TooManyRecords(OWNER);
    let refused = Event::Refused { from: WEST, number: 1, id: next.id, reason };
    let story = story.at(WEST, 5, [release(&truck(), 0), release(&next, 1)]);
    let story = story.at(EAST, 7, [arrival(&party(), 0), refused]);
    let mut auditor = Auditor::new(story.fixture.world.clone());
    story.entries().into_iter().for_each(|entry| auditor.feed(entry));
    let kinds = Vec::from_iter(auditor.finish().violations.iter().map(|it| it.kind));
    assert!(!kinds.is_empty(), "the audit finds nothing");
    assert_eq!(kinds, [UnexplainedRefusal]);
}

/// The truck is released with 62 records, and the next with as many as `second`, which is refused.
/// The destination says that the truck has brought as many as `brought`.
fn refused_for_records(records_max: u32, brought: u8, second: u8) -> Story {
    let next = Entity { id: EntityId(2), ..truck() };
    let story = Story::with([truck(), rider(), next.clone()], |charter| {
        charter.agencies[OWNER.index()].quotas.records_max = records_max;
    });
    let carried = |records| (records > 0).then_some(Event::Carried { agency: OWNER, records });
    let reason = Refusal::TooManyRecords(OWNER);
    let refused = Event::Refused { from: WEST, number: 1, id: next.id, reason };
    let story = story.at(WEST, 5, [release(&truck(), 0)]).at(WEST, 5, carried(62));
    let story = story.at(WEST, 5, [release(&next, 1)]).at(WEST, 5, carried(second));
    story.at(EAST, 7, [arrival(&party(), 0)]).at(EAST, 7, carried(brought)).at(EAST, 7, [refused])
}

#[test]
fn a_refusal_for_dedup_counters_needs_an_empty_bucket_and_a_member_who_has_records() {
    let unexplained = (UnexplainedRefusal, "call for Accept");
    refused_for_records(62, 62, 1).passes();
    refused_for_records(63, 62, 1).breaks(&[unexplained]);
    refused_for_records(62, 62, 0).breaks(&[unexplained]);
}

#[test]
fn an_entity_that_has_records_is_accepted_only_while_the_bucket_has_some_left() {
    let accepted = |records_max, second| {
        let mut story = refused_for_records(records_max, 62, second);
        story.events.get_mut(&(EAST, 7)).unwrap().pop();
        let next = hopped(&Entity { id: EntityId(2), ..truck() });
        let carried = (second > 0).then_some(Event::Carried { agency: OWNER, records: second });
        story.at(EAST, 7, [arrival(&[next], 1)]).at(EAST, 7, carried)
    };
    accepted(63, 5).passes();
    accepted(62, 0).passes();
    accepted(62, 1).breaks(&[(WrongAdmission, "TooManyRecords")]);
}

/// A bucket of 62 records gains its first at tick 193.
#[test]
fn a_refusal_for_dedup_counters_is_false_from_the_very_tick_that_refills_the_bucket() {
    let refused_at = |tick| {
        let mut story = refused_for_records(62, 62, 1).until(200);
        let refusal = story.events.get_mut(&(EAST, 7)).unwrap().pop();
        story.at(EAST, tick, refusal)
    };
    refused_at(192).passes();
    refused_at(193).breaks(&[(UnexplainedRefusal, "call for Accept")]);
}

#[test]
fn a_bucket_of_records_that_is_full_gains_nothing() {
    let mut story = refused_for_records(62, 62, 1).until(200);
    let mut verdicts = story.events.remove(&(EAST, 7)).unwrap();
    let late = changed(&party(), |party| party[0].motion = party[0].motion.delayed(190));
    verdicts[0] = arrival(&late, 0);
    story.at(EAST, 195, verdicts).passes();
}

#[test]
fn a_destination_cannot_empty_its_bucket_with_records_that_never_came() {
    refused_for_records(63, 63, 1).breaks(&[(AlteredInTransit, "its records")]);
    let stray = Event::Carried { agency: OWNER, records: 1 };
    Story::new([]).at(EAST, 7, [stray]).breaks(&[(WrongRelease, "no handoff")]);
}

#[test]
fn a_refusal_for_dedup_counters_needs_earlier_arrivals_that_could_have_brought_them() {
    let refused = refusal(FIRST, Refusal::TooManyRecords(OWNER));
    released().at(EAST, 7, [refused]).breaks(&[(UnexplainedRefusal, "call for Accept")]);
}

#[test]
fn a_settlement_repeats_its_verdict() {
    let settled = |story: Story, verdict| {
        let wait = (verdict != Verdict::Accept).then(waiting);
        story.at(WEST, 12, [settlement(FIRST, 0, verdict)]).at(WEST, 12, wait)
    };
    assert_eq!(settled(refused(), CLOSED).passes().entities, 2);
    let wrong = (WrongSettlement, "settled as");
    settled(refused(), Verdict::Refuse(Refusal::Full)).breaks(&[wrong]);
    settled(refused(), Verdict::Accept).breaks(&[wrong, (Vanished, "it was forgotten")]);
    let accepted = released().at(EAST, 7, [arrival(&party(), 0)]);
    settled(accepted, CLOSED).breaks(&[wrong, (Duplicate, "it is live again")]);
}

#[test]
fn a_refused_entity_waits_a_second_where_it_was_released() {
    let back = |wait: Option<Event>| {
        refused().at(WEST, 12, [settlement(FIRST, 0, CLOSED)]).at(WEST, 12, wait)
    };
    let Event::Waiting { id, motion, status } = waiting() else { unreachable!() };
    let (idle, astray) = ((WrongSettlement, "it does not wait"), (Astray, "tick 12"));
    back(None).breaks(&[idle, astray]);
    let late = Status::Refused { to: EAST, retry: Tick(33) };
    let stopped = [(Seizure, "it was stopped"), (Teleport, "it does not wait where")];
    back(Some(Event::Waiting { id, motion, status: late })).breaks(&[idle, stopped[0], stopped[1]]);
    let absent = Event::Waiting { id: EntityId(9), motion, status };
    back(Some(absent)).breaks(&[idle, astray, (Seizure, "it is not live there")]);
    let motion = restarted(motion, 6);
    back(Some(Event::Waiting { id, motion, status })).breaks(&stopped[1..]);
}

#[test]
fn a_refused_entity_tries_again_no_sooner_than_it_was_told() {
    let story = refused().at(WEST, 12, [settlement(FIRST, 0, CLOSED), waiting()]);
    let retry = |tick: u32| {
        let motion = restarted(truck().motion, 5).delayed(tick - 5);
        story.at(
            WEST,
            tick,
            [Event::Released { to: EAST, number: 1, id: FIRST, reached: Tick(tick), motion }],
        )
    };
    retry(32).passes();
    retry(31).breaks(&[(WrongRelease, "it did not reach")]);
}

#[test]
fn an_entity_is_restored_only_if_it_was_set_aside() {
    let restored = Event::Restored(standing(Kind::Person, 500, 500).into());
    Story::new([]).at(WEST, 20, [restored]).breaks(&[(Seizure, "never set aside")]);
}

/// The east sends the west a forgery of the truck, and refuses the real one. Gives the story, and the
/// truck as it is set aside.
fn forged_and_refused() -> (Story, Entity) {
    let entity = Entity { hops: 5, ..eastbound(98_550) }.into();
    let arrival = Event::Arrived { from: EAST, number: 0, entity, riders: Vec::new() };
    let at_border = Motion::still(Point { x: 99_999, y: 50_000 }, Tick(12));
    let set_down = Entity { motion: at_border, status: Status::Free, ..rider() };
    let Event::Waiting { motion, status, .. } = waiting() else { unreachable!() };
    let story = refused().at(WEST, 6, [arrival]).at(
        WEST,
        12,
        [settlement(FIRST, 0, CLOSED), Event::Changed(set_down.into())],
    );
    (story, Entity { motion, status, ..truck() })
}

#[test]
fn a_region_that_sets_an_entity_aside_and_restores_it_is_not_blamed() {
    let ((story, real), motion) = (forged_and_refused(), eastbound(98_550).motion);
    let left = Event::Released { to: EAST, number: 1, id: FIRST, reached: Tick(15), motion };
    let restoring = |entity: Entity| {
        story.at(WEST, 15, [left.clone()]).at(WEST, 20, [Event::Restored(entity.into())]).until(30)
    };
    let forgery = (Seizure, "region 1 never released it");
    let duplicate = (Duplicate, "live in that region already");
    restoring(real.clone()).breaks(&[forgery, duplicate]);
    let moved = changed(&real, |it| it.motion.from.y += 1);
    restoring(moved).breaks(&[forgery, duplicate, (Seizure, "never set aside")]);
}

#[test]
fn a_branch_keeps_an_entity_that_is_set_aside() {
    let (story, entity) = forged_and_refused();
    let dir = story.record(&story.entries());
    let mut timeline = Timeline::open(story.fixture.world.clone(), dir.path()).unwrap();
    let west = timeline.branch_at(Tick(13)).unwrap().genesis.remove(WEST.index());
    assert_eq!(west.set_aside, [Resident::from(entity)]);
}

#[test]
fn an_export_lists_an_entity_that_is_set_aside() {
    let (story, real) = forged_and_refused();
    let dir = story.record(&story.entries());
    let mut timeline = Timeline::open(story.fixture.world.clone(), dir.path()).unwrap();
    let mut lists_it = |tick| {
        let all = timeline.at(Tick(tick)).unwrap();
        all.owned().any(|it| (it.entity.id, it.entity.hops) == (real.id, real.hops))
    };
    assert!(lists_it(11), "it is frozen, beside the forgery");
    assert!(lists_it(13), "only the forgery is listed");
    let aside = timeline.at(Tick(14)).unwrap().owned().filter(|it| it.is_set_aside);
    let at_border = Point { x: 99_999, y: 50_000 };
    assert_eq!(Vec::from_iter(aside.map(|it| (it.entity, it.position))), [(&real, at_border)]);
}

/// The recording begins when the forgery is there already, so it shows no arrival that is amiss.
#[test]
fn a_custody_does_not_call_an_entity_retired_that_was_restored() {
    let (_, real) = forged_and_refused();
    let story = Story::new([standing(Kind::Vehicle, 9, 9)])
        .obeying(
            command_id(1),
            Order::Entity(FIRST, Action::Retire),
            (WEST, 9),
            [Event::Retired(FIRST)],
        )
        .at(WEST, 20, [Event::Restored(real.into())]);
    let found = custody(story.fixture.world.clone(), story.record(&story.entries()).path(), FIRST);
    assert!(matches!(found, Err(CustodyError::Broken(WEST, Tick(20)))), "{found:?}");
}
