//! A chase keeps its commands' order and answers, and only a region that has a copy holds it up.

use baton_protocol::*;

use crate::{
    commands::{TRUCK, set},
    fake::*,
    one_copy::lists,
};

const RETIRE: Order = Order::Entity(TRUCK, Action::Retire);

/// So far east of the border between the west and the middle.
fn beside_border(mm: i32) -> Point {
    Point { x: 100_000 + mm, ..at(0) }
}

/// The truck zigzags along the border under a stream of commands, and then drives off into the middle.
/// The west halts just after its last release, which the middle has yet to hear of.
fn halted_behind_a_chase(crossings: usize, uplink_ms: u64) -> (Bench, Vec<CommandId>) {
    halted_behind(crossings, uplink_ms, |_| 1)
}

/// The same, with so many commands in each tick.
fn halted_behind(
    crossings: usize,
    uplink_ms: u64,
    commands_in: impl Fn(Tick) -> usize,
) -> (Bench, Vec<CommandId>) {
    println!("{crossings} crossings, {uplink_ms} ms");
    let zigzag = (0..crossings).map(|n| beside_border(if n % 2 == 0 { 1_000 } else { -1_000 }));
    let route = Vec::from_iter(zigzag.chain([at(150)]));
    let mut bench = Bench::new(row(2, vec![vehicle(99, 10, Plan::Route(route.into()))], |_| {}));
    bench.uplink_ms = uplink_ms;
    let releases = |bench: &Bench| {
        let events = bench.groups[WEST.index()].events();
        events.filter(|(_, event)| matches!(event, Event::Released { .. })).count()
    };
    let mut ids = Vec::new();
    while releases(&bench) <= crossings / 2 {
        ids.extend(bench.pester(commands_in(bench.tick()), 1));
    }
    bench.group(WEST).is_stalled = true;
    bench.group(MIDDLE).deaf_to.insert(WEST);
    (bench, ids)
}

/// The middle's blocks do not show that the truck was never back in the west.
#[test]
fn a_chase_waits_for_a_halted_region_only_if_a_copy_may_be_waiting_there() {
    let mut held_up = 0;
    for (crossings, uplink_ms) in (9..40).step_by(2).flat_map(|n| [(n, 110), (n, 300)]) {
        let (mut bench, ids) = halted_behind_a_chase(crossings, uplink_ms);
        bench.run_ticks(15);
        bench.group(MIDDLE).deaf_to.clear();
        if waits_in_the_west_until(&bench).is_some() {
            bench.run_ticks(COMMANDS_LIFETIME_TICKS.into());
            held_up += usize::from(bench.answers().count() < ids.len());
            bench.group(WEST).is_stalled = false;
        }
        assert!(bench.finish() < COMMANDS_LIFETIME_TICKS);
        bench.assert_applied(&ids);
    }
    assert!(held_up > 0, "no copy was left waiting");
}

/// The last tick at which a copy of an unanswered command may take effect in the west.
fn waits_in_the_west_until(bench: &Bench) -> Option<Tick> {
    let copies = lists(bench).into_iter().filter(|it| it.region == WEST).flat_map(|it| &it.list);
    let open = copies.filter(|copy| bench.answers().all(|it| it.id.number != copy.number));
    let until = |copy: &Command| match copy.order {
        Order::Awaiting { until, .. } => Some(until),
        _ => None,
    };
    open.filter_map(until).max()
}

/// Another client gives an order in the middle.
fn meddle(bench: &mut Bench, order: Order) {
    let tick = bench.tick().next();
    let (valid_from, valid_until, client) = (tick, tick.plus(100), ClientId(tick.0.into()));
    let list = vec![Command { number: 1, after: None, valid_from, valid_until, order }];
    let agency = match list[0].order {
        Order::Close { .. } => bench.fixture.world.edition().steward(MIDDLE),
        _ => US,
    };
    let commands = Commands { region: MIDDLE, agency, client, tick, list };
    bench.group(MIDDLE).offer(Hashed::new(commands), 0);
    bench.run_ticks(2);
}

/// The middle refuses the truck, which no notice tells, and accepts it later. In between the truck is
/// back in the west, which the client does not hear.
#[test]
fn a_copy_that_a_refusal_has_woken_unseen_is_not_sent_again() {
    let mut woken = 0;
    for crossings in (9..16).step_by(2) {
        let (mut bench, ids) = halted_behind_a_chase(crossings, 300);
        // No search is answered in time to give that away.
        bench.uplink_ms = 3_000;
        meddle(&mut bench, Order::Close { region: MIDDLE, kinds: Kinds::from_iter(Kind::ALL) });
        let halted = bench.group(WEST).region.tip().tick;
        (bench.group(WEST).is_stalled, bench.group(WEST).is_hidden) = (false, true);
        bench.group(MIDDLE).deaf_to.clear();
        bench.run_ticks(1);
        meddle(&mut bench, Order::Close { region: MIDDLE, kinds: Kinds::default() });
        bench.run_ticks(30);
        bench.uplink_ms = 300;
        bench.run_ticks(120);
        woken += usize::from(bench.groups[WEST.index()].events().any(|(tick, event)| {
            tick > halted && matches!(event, Event::Answered { outcome: Outcome::Applied(_), .. })
        }));
        bench.group(WEST).is_hidden = false;
        bench.finish();
        let results = Vec::from_iter(bench.answers().map(|it| (it.id, it.result)));
        assert_eq!(results, Vec::from_iter(ids.iter().map(|id| (*id, Ok(Some(TRUCK))))));
        assert_eq!(applied_for(&bench, ids[0].client), ids);
    }
    assert!(woken > 0, "no copy was woken");
}

fn applied_for(bench: &Bench, client: ClientId) -> Vec<CommandId> {
    let applied = bench.history().into_iter().filter(|it| matches!(it.2, Outcome::Applied(_)));
    applied.map(|(_, id, _)| id).filter(|id| id.client == client).collect()
}

/// The truck is sent back to the west before the wait there has run out.
#[test]
fn an_abandoned_copy_that_waits_in_a_halted_region_undoes_no_later_command() {
    let mut stranded = 0;
    for (crossings, away_ticks) in (9..24).step_by(2).flat_map(|n| [(n, 45), (n, 120)]) {
        let (mut bench, ids) = halted_behind_a_chase(crossings, 300);
        bench.group(MIDDLE).deaf_to.clear();
        ids.iter().for_each(|id| bench.ask(|session, _| session.abandon(*id)));
        bench.run_ticks(away_ticks - 20);
        let later = bench.send(set(TRUCK)).id;
        bench.run_ticks(20);
        match waits_in_the_west_until(&bench) {
            Some(until) if until > bench.tick() => stranded += 1,
            _ => assert!(bench.answers().any(|it| it.id == later), "it is held up for nothing"),
        }
        let back = Action::Drive { plan: Plan::Goto(at(50)), speed: 200_000 };
        meddle(&mut bench, Order::Pinned(TRUCK, back));
        bench.run_ticks(5);
        bench.group(WEST).is_stalled = false;
        bench.finish();
        assert!(applied_for(&bench, later.client).is_sorted(), "a command was overtaken");
    }
    assert!(stranded > 0, "no copy was left waiting");
}

/// Each copy's stay ends before its answer can come.
#[test]
fn a_command_that_expires_while_its_entity_keeps_crossing_is_told_so_and_holds_up_no_other() {
    for (reach_mm, uplink_ms) in [(500, 110), (500, 300), (1_000, 300), (1_000, 600), (2_000, 600)]
    {
        let plan = Plan::Patrol(beside_border(-reach_mm), beside_border(reach_mm));
        let world = row(2, vec![vehicle(99, 10, plan)], |_| {});
        let mut bench = Bench::with(world, |options| options.validity_ticks = 200);
        bench.uplink_ms = uplink_ms;
        bench.groups.iter_mut().for_each(|group| group.drops_commands = true);
        let expired = bench.send(set(TRUCK)).id;
        bench.run_ticks(220);
        bench.groups.iter_mut().for_each(|group| group.drops_commands = false);
        let later = bench.send(set(TRUCK)).id;
        bench.run_ticks(200);
        let answers = Vec::from_iter(bench.answers().map(|it| (it.id, it.result)));
        let expected = [(expired, Err(Rejection::Expired)), (later, Ok(Some(TRUCK)))];
        assert_eq!(answers, expected, "{reach_mm} mm, {uplink_ms} ms");
    }
}

/// It could go nowhere else until that region was back.
#[test]
fn a_chase_sends_no_retirement_to_a_region_that_has_long_been_halted() {
    for (crossings, before_it) in (9..40).step_by(12).flat_map(|n| (0..12).map(move |m| (n, m))) {
        let (mut bench, mut ids) = halted_behind_a_chase(crossings, 110);
        bench.run_ticks(40);
        ids.extend((0..before_it).map(|_| bench.send(set(TRUCK)).id));
        ids.push(bench.send(RETIRE).id);
        bench.group(MIDDLE).deaf_to.clear();
        assert!(bench.finish() < COMMANDS_LIFETIME_TICKS);
        bench.assert_applied(&ids);
    }
}

#[test]
fn rejections_and_a_retirement_in_the_middle_of_a_chased_run_get_their_true_answers() {
    for (ticks, uplink_ms) in [(1, 60), (2, 110), (3, 110), (5, 300), (10, 700)] {
        let patrol = Plan::Patrol(beside_border(-250 * ticks), beside_border(250 * ticks));
        let mut bench = Bench::new(row(2, vec![vehicle(99, 10, patrol)], |_| {}));
        bench.uplink_ms = uplink_ms;
        let mut expected = Vec::new();
        for n in 0..330 {
            let (order, verdict) = match n {
                301.. => (set(TRUCK), Err(Rejection::Retired)),
                300 => (RETIRE, Ok(Some(TRUCK))),
                _ if n % 7 == 3 => {
                    (Order::Entity(TRUCK, Action::Alight), Err(Rejection::Impossible))
                }
                _ => (set(TRUCK), Ok(Some(TRUCK))),
            };
            expected.push((bench.send(order).id, verdict));
            bench.run_ticks(1);
        }
        bench.finish();
        let mut answers = Vec::from_iter(bench.answers().map(|it| (it.id, it.result)));
        answers.sort_by_key(|(id, _)| *id);
        assert_eq!(answers, expected);
        let applied = bench.history().into_iter().filter(|it| matches!(it.2, Outcome::Applied(_)));
        let good = expected.iter().filter(|(_, verdict)| verdict.is_ok());
        assert!(applied.map(|(_, id, _)| id).eq(good.map(|(id, _)| *id)));
    }
}

/// A command in each tick for half a minute, and then five seconds with none.
#[test]
fn a_stream_of_commands_keeps_up_with_a_chased_entity_though_lists_are_short() {
    let patrol = Plan::Patrol(beside_border(-1_250), beside_border(1_250));
    let [parked, chased] = [Plan::Stop, patrol].map(|plan| {
        let mut bench = Bench::new(row(2, vec![vehicle(99, 10, plan)], |charter| {
            charter.agencies[0].quotas.commands_max = 8;
        }));
        bench.uplink_ms = 300;
        bench.pester(1, 600);
        bench.run_ticks(100);
        bench.ask(|session, _| session.unresolved())
    });
    assert_eq!(parked, 0, "the stream is too fast for any entity");
    assert_eq!(chased, 0, "commands pile up behind the chase");
}

#[test]
fn a_stream_of_commands_keeps_up_with_a_chased_entity_on_a_slow_uplink_with_small_quotas() {
    let small: [fn(&mut Quotas); 2] = [
        |quotas| quotas.commands_max = 8,
        |quotas| (quotas.command_bytes_per_s, quotas.patch_bytes_per_s) = (12_000, 0),
    ];
    for (adjust, ticks) in small.into_iter().flat_map(|it| [1, 2, 10, 30].map(|n| (it, n))) {
        let patrol = Plan::Patrol(beside_border(-250 * ticks), beside_border(250 * ticks));
        let mut bench = Bench::new(row(2, vec![vehicle(99, 10, patrol)], |charter| {
            adjust(&mut charter.agencies[0].quotas);
        }));
        bench.uplink_ms = 700;
        let ids = bench.pester(1, 600);
        assert!(bench.finish() < 100, "a crossing every {ticks} ticks");
        bench.assert_applied(&ids);
    }
}

/// The other entity's commands are newer, and would fill every list for the west.
#[test]
fn a_chase_is_not_starved_by_a_backlog_for_another_entity() {
    let patrol = Plan::Patrol(beside_border(-750), beside_border(750));
    let both = vec![vehicle(99, 10, patrol), vehicle(50, 0, Plan::Stop)];
    let mut bench = Bench::new(row(2, both, |charter| charter.agencies[0].quotas.commands_max = 8));
    bench.uplink_ms = 110;
    let ids = Vec::from_iter((0..400).map(|_| bench.send(set(TRUCK)).id));
    (0..8_000).for_each(|_| _ = bench.send(set(EntityId(1))));
    bench.run_ticks(600);
    assert_eq!(bench.answers().filter(|answer| ids.contains(&answer.id)).count(), ids.len());
}

/// A fast world is not sent a list in every tick, and the entity is frozen in some ticks of each ten.
#[test]
fn the_tries_in_a_fast_world_do_not_fall_in_step_with_the_crossings() {
    for (ticks, start) in [5, 10].into_iter().flat_map(|n| (100..120).map(move |at| (n, at))) {
        let patrol = Plan::Patrol(beside_border(-250 * ticks), beside_border(250 * ticks));
        let mut bench = Bench::new(row(2, vec![vehicle(99, 10, patrol)], |_| {})).at_speed_10();
        bench.groups.iter_mut().for_each(|group| group.border_ticks = 3);
        bench.run_ticks(start);
        let id = bench.send(set(TRUCK)).id;
        bench.finish();
        bench.assert_applied(&[id]);
    }
}

/// Handoffs take seconds, as under overload, and the entity leaves again two ticks after each arrival.
#[test]
fn an_entity_that_is_free_for_only_a_moment_between_slow_handoffs_is_commanded_in_time() {
    command_between_handoffs_of(50, "every try has found it frozen or gone");
}

#[test]
fn an_entity_whose_handoffs_outlast_a_copys_wait_is_commanded_in_time() {
    command_between_handoffs_of(90, "every wait has ended before it came");
}

fn command_between_handoffs_of(ticks: u32, failure: &str) {
    const TIMEOUT_TICKS: u64 = 200;
    for start in 100..120 {
        let patrol = Plan::Patrol(beside_border(-500), beside_border(500));
        let mut bench = Bench::new(row(2, vec![vehicle(99, 10, patrol)], |_| {}));
        bench.groups.iter_mut().for_each(|group| group.border_ticks = ticks);
        bench.servers_run_every_ms = 900;
        bench.run_ticks(start);
        let id = bench.send(set(TRUCK)).id;
        bench.run_ticks(TIMEOUT_TICKS);
        let is_answered = bench.answers().any(|answer| answer.id == id);
        assert!(is_answered, "{failure}");
    }
}

#[test]
fn a_vehicle_that_a_slow_neighbour_keeps_refusing_is_commanded_in_time() {
    command_between_refusals(TRUCK, "it was free for 20 ticks at a time");
}

#[test]
fn the_rider_of_such_a_vehicle_is_commanded_in_time() {
    command_between_refusals(EntityId(1), "no notice says that it is back");
}

#[test]
fn a_distant_client_commands_a_bus_that_shuttles_across_an_open_border() {
    command_on_a_shuttle(TRUCK, "no copy has lain in wait for it");
}

#[test]
fn a_distant_client_commands_the_rider_of_such_a_bus() {
    command_on_a_shuttle(EntityId(1), "every copy comes after it has left");
}

/// Entity 1 rides the truck, which stays in each region for less than a round trip.
fn command_on_a_shuttle(entity: EntityId, failure: &str) {
    for (stay_ticks, start) in
        [4, 10, 16, 24, 32].into_iter().flat_map(|n| [200, 207].map(|at| (n, at)))
    {
        let person = Entity { kind: Kind::Person, ..vehicle(99, 1, Plan::Stop) };
        let both = vec![vehicle(99, 10, Plan::Stop), person];
        let mut bench = Bench::new(row(2, both, |_| {})).at_speed_10();
        let plan = Plan::Patrol(beside_border(-250 * stay_ticks), beside_border(250 * stay_ticks));
        let board = bench.send(Order::Entity(EntityId(1), Action::Board { vehicle: TRUCK })).id;
        bench.finish();
        let drive = bench.send(Order::Entity(TRUCK, Action::Drive { plan, speed: 10_000 })).id;
        bench.finish();
        assert_eq!(applied_for(&bench, board.client), [board, drive]);
        bench.uplink_ms = 150;
        bench.run_ticks(start);
        let id = bench.send(set(entity)).id;
        bench.run_ticks(600);
        assert!(bench.answers().any(|it| it.id == id && it.result.is_ok()), "{failure}");
    }
}

/// No notice shows the rider leave, or arrive where its client looks for it.
#[test]
fn a_copy_that_waits_for_a_rider_is_called_off_when_its_border_opens() {
    let mut waited = 0;
    for ticks in 60..110 {
        let mut bench = at_a_closed_border();
        bench.uplink_ms = 300;
        let mut ids = Vec::new();
        for tick in 0..ticks + 100 {
            if tick == ticks {
                meddle(&mut bench, Order::Close { region: MIDDLE, kinds: Kinds::default() });
            }
            ids.push(bench.send(set(EntityId(1))).id);
            bench.run_ticks(1);
        }
        assert!(bench.finish() < 30, "the border opened after {ticks} ticks");
        assert_eq!(applied_for(&bench, ids[0].client)[2..], ids);
        let mut copies =
            lists(&bench).into_iter().filter(|it| it.region == WEST).flat_map(|it| &it.list);
        waited += usize::from(copies.any(|it| matches!(it.order, Order::Awaiting { .. })));
    }
    assert!(waited > 0, "no copy has waited in the west");
}

/// Entity 1 rides the truck, which the middle refuses.
fn at_a_closed_border() -> Bench {
    let person = Entity { kind: Kind::Person, ..vehicle(50, 1, Plan::Stop) };
    let both = vec![vehicle(50, 20, Plan::Goto(at(150))), person];
    let mut bench = Bench::new(row(2, both, |_| {}));
    bench.send(Order::Close { region: MIDDLE, kinds: Kinds::from_iter([Kind::Vehicle]) });
    bench.send(Order::Entity(EntityId(1), Action::Board { vehicle: TRUCK }));
    bench.finish();
    bench
}

fn command_between_refusals(entity: EntityId, failure: &str) {
    for start in (100..200).step_by(10) {
        let mut bench = at_a_closed_border();
        (bench.group(MIDDLE).border_ticks, bench.uplink_ms) = (50, 950);
        bench.run_ticks(start);
        let id = bench.send(set(entity)).id;
        bench.run_ticks(300);
        assert!(bench.answers().any(|it| it.id == id && it.result.is_ok()), "{failure}");
    }
}

/// The truck zigzags, stays in the middle for so long, and returns to the west. Another is parked there.
fn chased_until_it_rests(rest_ticks: i32, uplink_ms: u64) -> Bench {
    let zigzag = (0..8).map(|n| beside_border(if n % 2 == 0 { 1_000 } else { -1_000 }));
    let route = Vec::from_iter(zigzag.chain([beside_border(250 * rest_ticks), at(90)]));
    let both = vec![vehicle(99, 10, Plan::Route(route.into())), vehicle(50, 0, Plan::Stop)];
    let mut bench = Bench::new(row(2, both, |_| {}));
    bench.uplink_ms = uplink_ms;
    bench
}

/// A gateway calls a command unknown when it has made no progress for its timeout.
#[test]
fn a_copy_that_waits_for_an_entity_which_has_come_to_rest_elsewhere_is_not_stuck() {
    let mut bench = chased_until_it_rests(300, 250);
    let mut ids = bench.pester(1, 40);
    let mut calls = 0;
    while !ids.is_empty() && bench.tick() < Tick(200) {
        bench.run_ticks(1);
        ids.retain(|id| {
            let Some(progress) = bench.ask(|session, _| session.progress(*id)) else {
                return false;
            };
            assert!(bench.tick().since(progress) < 15, "no progress since tick {progress}");
            true
        });
        let sent = lists(&bench).into_iter().flat_map(|it| &it.list);
        calls = sent.filter(|it| matches!(it.order, Order::StopWaiting(_))).count();
    }
    assert!(ids.is_empty() && calls > 0, "no wait was called off");
}

/// Such a list gets no answer. Were it taken for lost, it could shut its region's window for 100 ticks.
#[test]
fn a_call_to_stop_a_wait_that_has_just_ended_is_not_taken_for_lost() {
    let mut called = 0;
    for (rest_ticks, start) in (16..40).flat_map(|it| [(it, 0), (it, 4)]) {
        let mut bench = chased_until_it_rests(rest_ticks, 1);
        bench.servers.iter_mut().for_each(|server| server.conduct = Conduct::Slow(160));
        bench.run_ticks(start);
        let ids = bench.pester(1, 140);
        bench.finish();
        bench.assert_applied(&ids);
        let is_call =
            |it: &&SignedCommands| matches!(it.commands.list[0].order, Order::StopWaiting(_));
        let frames = bench.requests.iter().filter_map(|it| match it {
            (ServerId(0), Request::Commands(lists)) => Some(lists),
            _ => None,
        });
        let calls = Vec::from_iter(frames.flatten().filter(is_call).map(|it| it.commands.tick));
        assert!(calls.is_sorted_by(|a, b| a < b), "it was sent again: {calls:?}");
        called += calls.len();
    }
    assert!(called > 0, "no wait was called off");
}

/// A later command's counter ends with its last tick, and so cannot keep out a copy that waits for longer.
#[test]
fn an_abandoned_copy_that_waits_in_a_halted_region_undoes_no_command_with_a_near_last_tick() {
    let mut stranded = 0;
    for (sent, is_second) in (1..60).step_by(3).flat_map(|it| [(it, false), (it, true)]) {
        // It is the client's only command, so no earlier one has left a counter.
        let (mut bench, ids) = halted_behind(17, 300, |tick| usize::from(tick == Tick(sent)));
        bench.group(MIDDLE).deaf_to.clear();
        ids.iter().for_each(|id| bench.ask(|session, _| session.abandon(*id)));
        bench.run_ticks(25);
        bench.uplink_ms = 0;
        // The first parts the queue. The second may have a queue of its own.
        for _ in 0..=u8::from(is_second) {
            let ticks = Tick(0)..=bench.tick().plus(10);
            bench.ask(|session, now| session.send_within(now, US, set(TRUCK), ticks)).unwrap();
            bench.run_ticks(12);
        }
        stranded += usize::from(waits_in_the_west_until(&bench) > Some(bench.tick().plus(10)));
        let back = Action::Drive { plan: Plan::Goto(at(50)), speed: 200_000 };
        meddle(&mut bench, Order::Pinned(TRUCK, back));
        bench.run_ticks(5);
        bench.group(WEST).is_stalled = false;
        bench.finish();
        assert!(applied_for(&bench, ids[0].client).is_sorted(), "a command was overtaken");
    }
    assert!(stranded > 0, "no copy was left waiting");
}
