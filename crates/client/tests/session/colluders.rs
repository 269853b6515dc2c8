//! Colluders have given a second entity the id of ours.

use baton_client::*;
use baton_protocol::*;

use crate::{
    commands::{TRUCK, set},
    fake::*,
};

const RETIRE: Order = Order::Entity(TRUCK, Action::Retire);
pub const RETIRE_FORGERY: Order =
    Order::Entity(TRUCK, Action::RetireSeen { region: EAST, tick: Tick(5), hops: 8 });

/// Has the middle region release to `to` a vehicle that it has made up, with the truck's id.
fn forge(bench: &mut Bench, to: RegionId) {
    forge_for(bench, to, US);
}

pub fn forge_for(bench: &mut Bench, to: RegionId, agency: AgencyId) {
    let x_m = if to == WEST { 90 } else { 250 };
    let entity = Entity { id: TRUCK, hops: 7, agency, ..vehicle(x_m, 0, Plan::Stop) };
    let release = Release { traveller: Resident::from(entity), riders: Vec::new() };
    let batch = Batch { tick: bench.tick(), releases: vec![release], ..Batch::default() };
    bench.group(to).inbox.entry(MIDDLE).or_default().push_front(Hashed::new(batch));
}

/// The truck is in the west, and a forgery of it in the east.
pub fn with_two_trucks() -> Bench {
    two_trucks_with(|_| {})
}

pub fn two_trucks_with(adjust: impl FnOnce(&mut Options)) -> Bench {
    let mut bench = Bench::with(row(3, vec![vehicle(50, 0, Plan::Stop)], |_| {}), adjust);
    forge(&mut bench, EAST);
    bench.run_ticks(10);
    bench
}

fn retirements(bench: &Bench) -> usize {
    let events = bench.groups.iter().flat_map(Group::events);
    events.filter(|(_, event)| *event == Event::Retired(TRUCK)).count()
}

/// The east is slow to answer, and meanwhile the client hears of the truck in the west.
#[test]
fn one_command_does_not_retire_a_forgery_in_one_region_and_the_real_entity_in_another() {
    let mut bench = with_two_trucks();
    let now = bench.tick();
    bench.ask(|session, _| session.hint(TRUCK, EAST, now)).unwrap();
    bench.group(EAST).is_hidden = true;
    let id = bench.send(RETIRE).id;
    bench.run_until(|bench| retirements(bench) > 0);
    let now = bench.tick();
    bench.ask(|session, _| session.hint(TRUCK, WEST, now)).unwrap();
    bench.run_ticks(200);
    bench.group(EAST).is_hidden = false;
    assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
    assert_eq!(retirements(&bench), 1);
    assert_eq!(bench.group(WEST).region.entity_count(), 1);
}

#[test]
fn a_retirement_of_the_forgery_leaves_the_real_entity_wherever_the_client_last_saw_that() {
    let mut bench = with_two_trucks();
    let now = bench.tick();
    bench.ask(|session, _| session.hint(TRUCK, WEST, now)).unwrap();
    for answer in [Ok(Some(TRUCK)), Err(Rejection::NotAsSeen)] {
        let id = bench.send(RETIRE_FORGERY).id;
        assert_eq!(bench.answer_to(id), answer);
    }
    assert_eq!([WEST, EAST].map(|region| bench.group(region).region.entity_count()), [1, 0]);
}

/// How many entities a command retires that one session sends to the east, and a later one again.
fn retirements_across_a_restart(order: Order) -> usize {
    let mut bench = two_trucks_with(|options| options.first_number = 2);
    let (tick, client) = (bench.tick().next(), ClientId(4));
    let command =
        Command { number: 1, after: None, valid_from: tick, valid_until: Tick(999), order };
    let list = vec![command.clone()];
    let earlier = Commands { region: EAST, agency: US, client, tick, list };
    bench.group(EAST).offer(Hashed::new(earlier), 0);
    bench.run_until(|bench| retirements(bench) > 0);
    let issued = Issued { id: CommandId { agency: US, client, number: 1 }, command };
    bench.ask(|session, now| session.send_again(now, issued)).unwrap();
    bench.finish();
    retirements(&bench)
}

#[test]
fn a_retirement_of_the_forgery_may_be_sent_again_after_a_restart() {
    assert_eq!(retirements_across_a_restart(RETIRE_FORGERY), 1);
}

/// A liar has kept the old copy, and has it played in the east long after the recall.
#[test]
fn a_retirement_of_an_earlier_session_is_recalled_and_never_sent_again() {
    let mut bench = two_trucks_with(|options| options.first_number = 2);
    let (valid_from, valid_until, client) = (bench.tick(), Tick(999), ClientId(4));
    let command = Command { number: 1, after: None, valid_from, valid_until, order: RETIRE };
    let list = vec![command.clone()];
    let kept = Commands { region: EAST, agency: US, client, tick: Tick(400), list };
    let old = Issued { id: kept.id_of(&command), command };
    bench.group(EAST).offer(Hashed::new(kept), 0);
    let again = bench.ask(|session, now| session.send_again(now, old.clone()));
    assert_eq!(again, Err(Error::NotRepeatable));

    bench.group(EAST).drops_commands = true;
    bench.ask(|session, now| session.recall(now, old.clone(), EAST)).unwrap();
    bench.run_ticks(150);
    assert_eq!(bench.ask(|session, _| session.unresolved()), 1, "the east has not agreed");
    bench.group(EAST).drops_commands = false;
    bench.finish();
    let last_word = &bench.updates.last().unwrap().news;
    assert!(matches!(last_word, News::Unsent(id, Error::Recalled(EAST)) if *id == old.id));

    let new = bench.send(RETIRE).id;
    assert_eq!(bench.answer_to(new), Ok(Some(TRUCK)));
    bench.run_ticks(400);
    assert_eq!(
        bench.history().last(),
        Some(&(Tick(400), old.id, Outcome::TryAgain(Obstacle::Busy)))
    );
    assert_eq!(retirements(&bench), 1);
}

#[test]
fn a_search_does_not_pass_off_one_of_two_entities_as_the_only_one() {
    let mut bench = with_two_trucks();
    let ticket = bench.ask(|session, _| session.locate(TRUCK));
    let News::Located(_, seen, rivals) = bench.wait_for(ticket) else { panic!("not found") };
    assert_eq!((seen.region, &rivals[..]), (EAST, &[WEST][..]));
}

#[test]
fn a_command_that_goes_to_where_a_forgery_was_retired_still_reaches_the_real_entity() {
    let mut bench = with_two_trucks();
    let now = bench.tick();
    bench.ask(|session, _| session.hint(TRUCK, EAST, now)).unwrap();
    let [_, later] = [RETIRE_FORGERY, set(TRUCK)].map(|order| bench.send(order).id);
    assert_eq!(bench.answer_to(later), Ok(Some(TRUCK)));
}

/// The client has read the truck's release to the west, which is slow to refuse it for the forgery's sake.
#[test]
fn an_entity_that_is_followed_is_not_taken_for_the_forgery_that_keeps_it_out() {
    let truck = vehicle(95, 20, Plan::Route(vec![at(150), at(50)].into()));
    let mut bench = Bench::new(row(2, vec![truck], |_| {}));
    bench.run_ticks(20);
    forge(&mut bench, WEST);
    bench.send(set(TRUCK));
    let now = bench.tick();
    bench.ask(|session, _| session.hint(TRUCK, MIDDLE, now)).unwrap();
    bench.subscribe(MIDDLE, 1);
    bench.finish();
    bench.run_ticks(5);
    bench.group(WEST).deaf_to.insert(MIDDLE);
    bench.run_until(|bench| bench.groups[MIDDLE.index()].region.entity_count() == 0);
    bench.run_ticks(2);
    let id = bench.send(RETIRE).id;
    bench.run_ticks(40);
    bench.group(WEST).deaf_to.clear();
    assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
    assert_eq!(Vec::from_iter(bench.answers().map(|it| it.block.region())), [MIDDLE; 2]);
}

#[test]
fn a_retirement_catches_an_entity_that_crosses_to_and_fro() {
    for (leg_m, uplink_ms) in [1, 2, 3, 5].into_iter().flat_map(|m| [(m, 1), (m, 60), (m, 160)]) {
        let patrol = Plan::Patrol(at(100 - leg_m), at(100 + leg_m));
        let mut bench = Bench::new(row(3, vec![vehicle(99, 20, patrol)], |_| {}));
        bench.uplink_ms = uplink_ms;
        bench.run_ticks(30);
        let id = bench.send(RETIRE).id;
        let ticks = bench.finish();
        println!("leg {leg_m} m, uplink {uplink_ms} ms: {ticks} ticks");
        bench.assert_applied(&[id]);
        assert!(ticks < COMMANDS_LIFETIME_TICKS, "it waited for a copy to expire");
    }
}

#[test]
fn a_retirement_does_not_wait_for_a_halted_region_that_its_entity_has_left() {
    let mut bench = Bench::new(row(3, vec![vehicle(90, 50, Plan::Goto(at(150)))], |_| {}));
    bench.run_ticks(60);
    bench.group(WEST).is_stalled = true;
    bench.run_ticks(10);
    let id = bench.send(RETIRE).id;
    assert!(bench.finish() < 60);
    bench.assert_applied(&[id]);
}

/// The truck is frozen between the two when the west halts, and then it arrives.
#[test]
fn a_retirement_makes_no_detour_to_a_region_that_has_halted() {
    let mut bench = Bench::new(row(3, vec![vehicle(95, 50, Plan::Goto(at(150)))], |_| {}));
    bench.group(MIDDLE).deaf_to.insert(WEST);
    bench.run_ticks(10);
    let id = bench.send(RETIRE).id;
    let is_answer = |(_, event): (Tick, Event)| matches!(event, Event::Answered { .. });
    bench.run_until(|bench| bench.groups[MIDDLE.index()].events().into_iter().any(is_answer));
    bench.group(WEST).is_stalled = true;
    bench.run_ticks(200);
    bench.group(MIDDLE).deaf_to.clear();
    bench.run_ticks(60);
    assert_eq!(retirements(&bench), 1, "it waits for the west");
    bench.finish();
    bench.assert_applied(&[id]);
}

#[test]
fn a_retirement_behind_other_commands_catches_a_fast_entity_in_its_turn() {
    let plans = [(20, 98, 102), (200, 90, 110), (200, 10, 290), (1_000, 10, 290)];
    let cases = plans.into_iter().flat_map(|plan| [1, 60, 160].map(|uplink_ms| (plan, uplink_ms)));
    for ((speed, west, east), uplink_ms) in cases {
        for gap in [0, 1, 3, 7] {
            let truck = vehicle(99, speed, Plan::Patrol(at(west), at(east)));
            let mut bench = Bench::new(row(3, vec![truck], |_| {}));
            bench.uplink_ms = uplink_ms;
            bench.run_ticks(30);
            let set = Order::Entity(TRUCK, Action::Set(Attributes::default()));
            let start = bench.tick();
            let ids = [set.clone(), set, RETIRE].map(|order| {
                bench.run_ticks(gap);
                bench.send(order).id
            });
            let ticks = bench.finish();
            println!("{speed} m/s from {west} m, uplink {uplink_ms} ms, gap {gap}: {ticks} ticks");
            // How many tries it takes is luck, but no copy may expire, or wait in vain.
            let history = bench.history();
            let mut tries =
                Vec::from_iter(history.iter().map(|(tick, _, outcome)| (*tick, Some(*outcome))));
            tries.insert(0, (start, None));
            tries.push((bench.tick(), None));
            let is_soon = |it: &[(Tick, _)]| it[1].0.since(it[0].0) < COMMANDS_LIFETIME_TICKS / 2;
            assert!(tries.windows(2).all(is_soon), "{tries:?}");
            bench.assert_applied(&ids);
        }
    }
}

/// Each entity of the west that has the truck's id: its hops, whether it is set aside, and its place.
fn trucks_in_the_west(bench: &mut Bench) -> Vec<(u32, bool, Point)> {
    let tick = Some(bench.tick());
    let ticket = bench.ask(|session, now| session.snapshot(now, &[WEST], tick, TIMEOUT)).unwrap();
    let News::Snapshot(_, snapshot) = bench.wait_for(ticket) else { panic!("no snapshot") };
    assert!(!snapshot.find(TRUCK).unwrap().1.is_set_aside);
    let all = snapshot.regions[&WEST].iter().filter(|listed| listed.entity.id == TRUCK);
    all.map(|listed| (listed.entity.hops, listed.is_set_aside, listed.position)).collect()
}

#[test]
fn a_snapshot_lists_an_entity_that_is_set_aside_until_it_is_restored() {
    // With the short wait, the snapshots learn of it from events, and otherwise from a checkpoint.
    for wait in [2, 100] {
        let mut bench = Bench::new(row(2, vec![vehicle(95, 50, Plan::Goto(at(150)))], |_| {}));
        bench.group(MIDDLE).deaf_to.insert(WEST);
        bench.run_ticks(5);
        let verdicts = vec![Verdict::Refuse(Refusal::Closed)];
        let refusal = Batch { tick: bench.tick(), verdicts, ..Batch::default() };
        bench.group(WEST).inbox.entry(MIDDLE).or_default().push_back(Hashed::new(refusal));
        forge(&mut bench, WEST);
        bench.run_ticks(wait);
        let border = Point { x: 99_999, ..at(0) };
        assert_eq!(trucks_in_the_west(&mut bench), [(8, false, at(90)), (0, true, border)]);

        bench.send(RETIRE);
        bench.finish();
        bench.run_ticks(21);
        assert_eq!(trucks_in_the_west(&mut bench), [(0, false, border)]);
    }
}

/// The truck stands in the middle, and the client has to search for it.
#[test]
fn a_retirement_that_names_its_entity_waits_for_earlier_commands_to_it() {
    let mut bench = Bench::new(row(3, vec![vehicle(90, 50, Plan::Goto(at(150)))], |_| {}));
    bench.run_ticks(60);
    let seen = Action::RetireSeen { region: MIDDLE, tick: bench.tick(), hops: 1 };
    let ids = [set(TRUCK), Order::Entity(TRUCK, seen)].map(|order| bench.send(order).id);
    bench.finish();
    bench.assert_applied(&ids);
}

/// The east is slow, so a command that did not wait would take effect first.
#[test]
fn later_commands_to_an_id_wait_for_a_retirement_that_names_its_entity() {
    let mut bench = with_two_trucks();
    bench.group(EAST).is_stalled = true;
    let [retirement, later] = [RETIRE_FORGERY, set(TRUCK)].map(|order| bench.send(order).id);
    bench.run_ticks(20);
    assert_eq!(bench.answers().count(), 0, "the later command went first");
    bench.group(EAST).is_stalled = false;
    bench.finish();
    assert_eq!([retirement, later].map(|id| bench.answer_to(id)), [Ok(Some(TRUCK)); 2]);
}

/// The east has the forgery and halts. The real truck stands in the west, which is sound.
#[test]
fn a_retirement_in_a_halted_region_does_not_hold_up_an_entity_that_is_elsewhere() {
    let mut bench = with_two_trucks();
    bench.group(EAST).is_stalled = true;
    let [_, later] = [RETIRE_FORGERY, set(TRUCK)].map(|order| bench.send(order).id);
    bench.run_ticks(1_200);
    let is_answered = bench.answers().any(|answer| answer.id == later);
    assert!(is_answered, "the real truck's command has waited for a minute");
}

/// The only truck stands in the west, which takes no commands for long.
#[test]
fn an_overdue_retirement_still_goes_first_in_the_region_that_it_names() {
    let mut bench = Bench::new(row(3, vec![vehicle(50, 0, Plan::Stop)], |_| {}));
    bench.run_ticks(10);
    let seen = Action::RetireSeen { region: WEST, tick: bench.tick(), hops: 0 };
    bench.group(WEST).drops_commands = true;
    let [retirement, later] = [Order::Entity(TRUCK, seen), set(TRUCK)].map(|it| bench.send(it).id);
    bench.run_ticks(100);
    let has_later = |it: &SignedCommands| it.commands.list.iter().any(|c| c.number == later.number);
    let sent = bench
        .count_requests(|it| matches!(it, Request::Commands(all) if all.iter().any(has_later)));
    assert_eq!(sent, 0, "the later command could have gone first");
    bench.group(WEST).drops_commands = false;
    bench.finish();
    assert_eq!(bench.answer_to(retirement), Ok(Some(TRUCK)));
    assert_eq!(bench.answer_to(later), Err(Rejection::Retired));
}

/// The real truck has driven to the middle, so a new client has to search for it.
#[test]
fn an_entity_is_not_taken_for_retired_because_a_forgery_of_it_was() {
    let mut bench = Bench::new(row(3, vec![vehicle(90, 50, Plan::Goto(at(150)))], |_| {}));
    forge(&mut bench, EAST);
    bench.group(MIDDLE).deaf_to.insert(EAST);
    bench.run_ticks(60);
    let id = bench.send(RETIRE_FORGERY).id;
    assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
    let ticket = bench.ask(|session, _| session.locate(TRUCK));
    let news = bench.wait_for(ticket);
    assert!(matches!(news, News::Located(_, seen, _) if seen.region == MIDDLE), "{news:?}");
    let id = bench.send(set(TRUCK)).id;
    assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
}

#[test]
fn a_command_by_a_bare_id_is_refused_if_its_search_sees_two_entities() {
    let mut bench = Bench::new(row(3, vec![vehicle(95, 20, Plan::Goto(at(150)))], |_| {}));
    forge(&mut bench, EAST);
    // By then its birth region has forgotten where it went.
    bench.run_ticks(1_300);
    let id = bench.send(RETIRE).id;
    bench.finish();
    assert_eq!(retirements(&bench), 0);
    let News::Unsent(it, Error::Ambiguous { regions, .. }) = &bench.updates.last().unwrap().news
    else {
        panic!("it was not refused")
    };
    assert_eq!((*it, &regions[..]), (id, &[MIDDLE, EAST][..]));
}

#[test]
fn a_command_of_format_8_that_reaches_two_entities_applies_once_to_each_and_its_answer_names_a_region()
 {
    let mut bench = two_trucks_with(|options| options.first_number = 2);
    let (tick, client) = (bench.tick().next(), ClientId(4));
    let command = Command {
        number: 1,
        after: None,
        valid_from: tick,
        valid_until: Tick(999),
        order: set(TRUCK),
    };
    let earlier = Commands { region: EAST, agency: US, client, tick, list: vec![command.clone()] };
    let issued = Issued { id: earlier.id_of(&command), command };
    bench.group(EAST).offer(Hashed::new(earlier), 0);
    bench.run_ticks(5);
    bench.ask(|session, now| session.send_again(now, issued)).unwrap();
    bench.finish();
    let applied_in = |group: &Group| {
        let is_applied =
            |it: &Event| matches!(it, Event::Answered { outcome: Outcome::Applied(_), .. });
        Vec::from_iter(group.events().filter(|(_, it)| is_applied(it)).map(|(tick, _)| tick))
    };
    let ticks = Vec::from_iter(bench.groups.iter().map(applied_in));
    let answer = bench.answers().last().unwrap();
    assert!(ticks.iter().all(|it| it.len() <= 1), "{ticks:?}");
    assert_eq!(ticks[answer.block.region().index()], [answer.tick]);
}
