//! A command has one copy outstanding, which is dated by its region's blocks. Outages, halts and
//! restarts cost time, and never the order of commands or a true answer.

use baton_client::{Error, Issued, News, Session, Unwritten};
use baton_protocol::*;

use crate::{
    colluders::{two_trucks_with, with_two_trucks},
    commands::{TRUCK, parked, set, spawn},
    fake::*,
    schedules::say,
};

pub fn lists(bench: &Bench) -> Vec<&Commands> {
    let frames = bench.requests.iter().filter_map(|request| match request {
        (ServerId(1), Request::Commands(frame)) => Some(frame),
        _ => None,
    });
    frames.flatten().map(|signed| &*signed.commands).collect()
}

fn failures(bench: &Bench) -> Vec<(CommandId, Error)> {
    let failures = bench.updates.iter().filter_map(|update| match &update.news {
        News::Unsent(id, why) | News::Unknown(id, why) => Some((*id, why.clone())),
        _ => None,
    });
    failures.collect()
}

/// The west stops, and keeps all that it is sent. The order is given so long into the outage, which
/// then lasts another 20 s. The world resumes where it had stopped.
fn give_in_an_outage(bench: &mut Bench, after_ms: u64, order: Order) -> Issued {
    let first = bench.send(spawn(at(5), 0)).id;
    assert!(bench.answer_to(first).is_ok());
    bench.group(WEST).is_stalled = true;
    let stopped = bench.group(WEST).region.tip().tick;
    bench.run_ms(after_ms);
    let issued = bench.send(order);
    bench.run_ms(10_000);
    let interrupted = ClockState { certified: None, interrupted_at: Some(stopped) };
    say(bench, 0..4, &interrupted);
    bench.run_ms(10_000);
    let resumed =
        bench.fixture.clock_after(&interrupted, ClockChange::Resume(None), bench.now().unix_us);
    bench.go_back_to(stopped);
    say(bench, 0..4, &resumed);
    bench.group(WEST).is_stalled = false;
    issued
}

#[test]
fn an_order_from_an_outage_neither_undoes_nor_long_holds_up_a_later_one() {
    let close =
        |kinds: &[Kind]| Order::Close { region: WEST, kinds: kinds.iter().copied().collect() };
    for after_ms in [0, 300, 900, 1_300, 8_000, 660_000] {
        for [old, new] in [[close(&[Kind::Vehicle]), close(&[])], [set(TRUCK), set(TRUCK)]] {
            let mut bench = Bench::new(row(1, vec![vehicle(50, 0, Plan::Stop)], |_| {}));
            let old = give_in_an_outage(&mut bench, after_ms, old).id;
            let new = bench.send(new).id;
            // A date that is less than two seconds ahead is left as it is.
            assert!(bench.finish() <= 42, "{after_ms} ms");
            bench.run_ticks(400);
            bench.assert_applied(&[CommandId { number: 1, ..old }, old, new]);
        }
    }
}

#[test]
fn a_command_from_a_long_outage_lives_for_five_minutes_from_the_resume() {
    let mut bench = Bench::new(row(1, vec![vehicle(50, 0, Plan::Stop)], |_| {}));
    let Issued { id, .. } = give_in_an_outage(&mut bench, 660_000, set(TRUCK));
    let resumed = bench.tick();
    bench.group(WEST).drops_commands = true;
    bench.run_ticks(6_010);
    bench.group(WEST).drops_commands = false;
    assert_eq!(bench.answer_to(id), Err(Rejection::Expired));
    assert!(
        lists(&bench)
            .iter()
            .flat_map(|it| &it.list)
            .all(|it| it.valid_until <= resumed.plus(6_000))
    );
}

#[test]
fn a_command_for_a_later_tick_is_not_brought_forward_when_the_clock_goes_back() {
    let mut bench = Bench::new(row(1, vec![vehicle(50, 0, Plan::Stop)], |_| {}));
    let send =
        |session: &mut Session, now| session.send_from(now, THEM, spawn(at(5), 0), Tick(150));
    let id = bench.ask(send).unwrap().id;
    give_in_an_outage(&mut bench, 8_000, set(TRUCK));
    bench.finish();
    assert_eq!(bench.answers().find(|answer| answer.id == id).unwrap().tick, Tick(150));
}

/// The middle has missed a slowing of the clock, and the client reads it.
#[test]
fn a_region_that_is_far_ahead_does_not_postdate_the_commands_for_another() {
    let mut bench = parked();
    bench.subscribe(MIDDLE, 1);
    bench.run_ticks(2_000);
    bench.group(WEST).is_stalled = true;
    let slow = bench
        .fixture
        .world
        .first_schedule()
        .changed(ClockChange::Speed(Speed::SLOWEST), bench.now().unix_us);
    let slow = bench.fixture.clock(slow.unwrap());
    bench.run_ticks(1_000);
    say(&mut bench, 0..4, &slow);
    bench.go_back_to(Tick(2_100));
    bench.group(WEST).is_stalled = false;
    let id = bench.send(set(TRUCK)).id;
    assert!(bench.finish() <= 20);
    bench.assert_applied(&[id]);
}

/// A hundred trucks are parked in the west, which has halted.
fn halted_west_and_little_room() -> Bench {
    let mut bench = Bench::with(row(2, vec![vehicle(50, 0, Plan::Stop); 100], |_| {}), |options| {
        options.unresolved_max = 1_000;
    });
    bench.send(set(TRUCK));
    bench.finish();
    bench.updates.clear();
    bench.group(WEST).is_stalled = true;
    bench.run_ticks(30);
    bench
}

#[test]
fn commands_for_a_halted_region_leave_room_for_those_of_a_sound_one() {
    let mut bench = halted_west_and_little_room();
    let offer = |n: u64| bench.ask(|session, now| session.send(now, US, set(EntityId(n % 100))));
    assert_eq!((0..2_000).map(offer).filter(Result::is_ok).count(), 500);
    let id = bench.send(spawn(at(150), 0)).id;
    bench.run_ticks(3);
    assert!(bench.answers().any(|answer| answer.id == id && answer.result.is_ok()));
}

#[test]
fn abandoned_commands_make_room_and_those_that_are_dropped_never_take_effect() {
    let mut bench = halted_west_and_little_room();
    let mut ids = Vec::new();
    for n in 0..2_000 {
        let id = bench.send(set(EntityId(n % 100))).id;
        bench.ask(|session, _| session.abandon(id));
        bench.run_ms(1);
        ids.push(id);
    }
    let (dropped, kept) = ids.split_at(2_000 - 250);
    assert!(failures(&bench).into_iter().eq(dropped.iter().map(|id| (*id, Error::Backlog))));
    bench.group(WEST).is_stalled = false;
    bench.finish();
    let mut applied = Vec::from_iter(bench.history().into_iter().skip(1).map(|(_, id, _)| id));
    applied.sort();
    assert_eq!((&applied[..], bench.answers().count()), (kept, kept.len()));
}

#[test]
fn abandoned_commands_are_kept_within_so_many_bytes_and_the_newest_take_effect() {
    const ROOM: usize = 200_000;
    let (mut bench, mut ids) = (halted_west_and_little_room(), Vec::new());
    let route = Plan::Route(vec![at(60); 1_000].into());
    for n in 0..200 {
        let drive = Action::Drive { speed: 1, plan: route.clone() };
        let id = bench.send(Order::Entity(EntityId(n % 100), drive)).id;
        bench.ask(|session, _| session.abandon(id));
        assert!(bench.ask(|session, _| session.keep_within(ROOM)) <= ROOM);
        bench.run_ms(1);
        ids.push(id);
    }
    let (dropped, kept) = ids.split_at(failures(&bench).len());
    assert!((ROOM / 2..ROOM).contains(&(kept.len() * 8_000)), "{} are kept", kept.len());
    assert!(failures(&bench).into_iter().eq(dropped.iter().map(|id| (*id, Error::Backlog))));
    bench.group(WEST).is_stalled = false;
    bench.finish();
    let mut applied = Vec::from_iter(bench.history().into_iter().skip(1).map(|(_, id, _)| id));
    applied.sort();
    assert_eq!(applied, kept);
    assert_eq!(bench.ask(|session, _| session.keep_within(ROOM)), 0);
}

/// The west has a copy, and then releases the truck where the client cannot read it.
fn stranded(is_applied: bool) -> (Bench, CommandId) {
    let mut bench =
        Bench::new(crate::left_behind::two_groups(1, vec![vehicle(50, 50, Plan::Goto(at(150)))]));
    bench.send(set(TRUCK));
    bench.finish();
    (bench.group(WEST).is_hidden, bench.group(WEST).drops_commands) = (true, !is_applied);
    let id = bench.send(set(TRUCK)).id;
    bench.run_ticks(2);
    (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Down));
    (bench, id)
}

#[test]
fn a_stranded_copy_holds_up_later_commands_until_it_is_abandoned_and_never_undoes_them() {
    for is_applied in [false, true] {
        let (mut bench, old) = stranded(is_applied);
        let new = bench.send(set(TRUCK)).id;
        bench.run_ticks(200);
        assert_eq!(bench.answers().count(), 1, "the later command went first");
        bench.ask(|session, _| session.abandon(old));
        bench.run_ticks(60);
        assert!(bench.answers().any(|answer| answer.id == new && answer.result.is_ok()));

        (bench.group(WEST).is_hidden, bench.group(WEST).drops_commands) = (false, false);
        (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Honest));
        bench.finish();
        bench.run_ticks(100);
        let first = CommandId { number: 1, ..old };
        if is_applied {
            bench.assert_applied(&[first, old, new]);
        } else {
            bench.assert_applied(&[first, new]);
            assert_eq!(failures(&bench), [(old, Error::Overtaken(WEST))]);
        }
    }
}

#[test]
fn a_copy_ends_with_its_entitys_release_though_its_region_then_halts() {
    let mut bench = Bench::new(row(2, vec![vehicle(80, 50, Plan::Goto(at(150)))], |_| {}));
    bench.group(WEST).holds_lists_ms = 1_000;
    let id = bench.send(set(TRUCK)).id;
    bench.run_until(|bench| {
        bench.groups[0].events().any(|it| matches!(it.1, Event::Released { .. }))
    });
    bench.group(WEST).is_stalled = true;
    assert_eq!((lists(&bench)[0].region, bench.history()), (WEST, vec![]));
    assert!(bench.finish() <= 3);
    bench.group(WEST).is_stalled = false;
    bench.run_ticks(100);
    bench.assert_applied(&[id]);
}

/// The west halts so lately that it still seems to run.
#[test]
fn a_rejection_is_not_held_up_by_a_halted_region_that_its_entity_has_left() {
    let mut bench = Bench::new(row(3, vec![vehicle(90, 50, Plan::Goto(at(150)))], |_| {}));
    bench.run_ticks(60);
    bench.group(WEST).is_stalled = true;
    let id = bench.send(Order::Entity(TRUCK, Action::Alight)).id;
    assert!(bench.finish() <= 3);
    assert_eq!(bench.answer_to(id), Err(Rejection::Impossible));
}

/// The forgery has more hops, so a search of all regions would prefer it.
#[test]
fn an_entity_that_has_been_seen_is_not_taken_for_a_forgery_however_long_ago_that_was() {
    for (idle_ticks, is_halted) in [(0, false), (300, false), (0, true), (300, true)] {
        let mut bench = with_two_trucks();
        bench.subscribe(EAST, 1);
        bench.send(set(TRUCK));
        bench.finish();
        bench.run_ticks(idle_ticks);
        bench.group(WEST).is_stalled = is_halted;
        bench.run_ticks(30);
        bench.send(Order::Entity(TRUCK, Action::Retire));
        bench.run_ticks(200);
        bench.group(WEST).is_stalled = false;
        bench.finish();
        assert!(bench.answers().all(|it| it.result.is_ok() && it.block.region() == WEST));
        assert_eq!([WEST, EAST].map(|region| bench.group(region).region.entity_count()), [0, 1]);
    }
}

#[test]
fn a_first_command_is_obeyed_however_many_other_clients_have_overtaken_it() {
    for number in [1, 2] {
        let mut bench = parked();
        bench.group(WEST).holds_lists_ms = 4_000;
        let id = bench.send(set(TRUCK)).id;
        bench.run_ticks(2);
        bench.group(WEST).holds_lists_ms = 0;
        for client in (100..170).map(ClientId) {
            let (tick, order) = (bench.tick().next(), Order::Pinned(TRUCK, Action::Alight));
            let list = vec![Command {
                number,
                after: None,
                valid_from: tick,
                valid_until: tick.plus(200),
                order,
            }];
            bench
                .group(WEST)
                .offer(Hashed::new(Commands { region: WEST, agency: US, client, tick, list }), 0);
            bench.run_ticks(1);
        }
        assert!(bench.finish() <= if number == 1 { 15 } else { 160 });
        assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
        assert!(
            bench
                .history()
                .iter()
                .any(|it| (it.1, it.2) == (id, Outcome::TryAgain(Obstacle::Busy)))
        );
    }
}

/// Writes each copy down after a while, until the command has ended, and gives those copies.
fn write_ahead(bench: &mut Bench) -> Vec<Unwritten> {
    let (mut written, start) = (Vec::<Unwritten>::new(), bench.tick());
    while bench.ask(|session, _| session.unresolved()) > 0 {
        assert!(bench.tick().since(start) < COMMANDS_LIFETIME_TICKS, "it is still unanswered");
        let unwritten = bench.ask(|session, _| session.unwritten());
        bench.run_ms(70);
        // Calling a wait off is no copy, and cannot take effect.
        let is_written = |list: &&Commands| {
            let mut copies =
                list.list.iter().filter(|it| !matches!(it.order, Order::StopWaiting(_)));
            copies.all(|copy| written.iter().any(|it| (it.region, &it.copy) == (list.region, copy)))
        };
        assert!(lists(bench).iter().all(is_written), "a copy has left unwritten");
        if !unwritten.is_empty() {
            written.extend(unwritten);
            bench.ask(|session, _| session.confirm_written());
        }
    }
    written
}

/// So a caller that crashes need look only where its journal's last line says.
#[test]
fn only_the_copy_that_was_written_last_takes_effect() {
    for (leg_m, uplink_ms) in [1, 2, 3, 5].into_iter().flat_map(|m| [(m, 1), (m, 60), (m, 160)]) {
        let patrol = Plan::Patrol(at(100 - leg_m), at(100 + leg_m));
        let mut bench =
            Bench::with(row(3, vec![vehicle(99, 20, patrol)], |_| {}), |it| it.writes_ahead = true);
        bench.uplink_ms = uplink_ms;
        bench.run_ticks(30);
        let id = bench.send(Order::Entity(TRUCK, Action::Retire)).id;
        let Unwritten { copy, region, last_tick } = write_ahead(&mut bench).pop().unwrap();
        bench.run_ticks(100);
        bench.assert_applied(&[id]);
        let answer = bench.answers().next().unwrap();
        assert!(
            answer.block.region() == region && (copy.valid_from..=last_tick).contains(&answer.tick)
        );
    }
}

/// The truck zigzags along the border, and parks. A list that only calls a wait off has nothing to write.
#[test]
fn a_wait_that_is_called_off_does_not_stop_a_client_that_writes_ahead() {
    let mut calls = 0;
    for crossings in 9..20 {
        let beside_border = |n: usize| Point { x: 100_000 + [1_000, -1_000][n % 2], ..at(0) };
        let zigzag = Plan::Route(Vec::from_iter((0..crossings).map(beside_border)).into());
        let mut bench =
            Bench::with(row(2, vec![vehicle(99, 10, zigzag)], |_| {}), |it| it.writes_ahead = true);
        bench.uplink_ms = 160;
        let mut ids = Vec::new();
        for _ in 0..400 {
            if ids.len() < 20 && bench.ask(|session, _| session.unresolved()) == 0 {
                ids.push(bench.send(set(TRUCK)).id);
            }
            if !bench.ask(|session, _| session.unwritten()).is_empty() {
                bench.ask(|session, _| session.confirm_written());
            }
            bench.run_ticks(1);
        }
        assert_eq!(bench.answers().count(), 20, "{crossings} crossings");
        bench.assert_applied(&ids);
        let sent = lists(&bench).into_iter().flat_map(|it| &it.list);
        calls += sent.filter(|it| matches!(it.order, Order::StopWaiting(_))).count();
    }
    assert!(calls > 0, "no wait was called off");
}

#[test]
fn no_copy_is_written_down_for_a_halted_region_that_its_entity_has_left() {
    let truck = vec![vehicle(90, 50, Plan::Goto(at(150)))];
    let mut bench = Bench::with(row(3, truck, |_| {}), |options| options.writes_ahead = true);
    bench.run_ticks(60);
    bench.group(WEST).is_stalled = true;
    bench.run_ticks(10);
    let id = bench.send(Order::Entity(TRUCK, Action::Retire)).id;
    assert_eq!(Vec::from_iter(write_ahead(&mut bench).iter().map(|it| it.region)), [MIDDLE]);
    bench.assert_applied(&[id]);
}

/// A client of format 8 had sent it, in a list that is played after the repeat.
#[test]
fn a_repeat_keeps_out_the_copies_of_an_earlier_session_for_as_long_as_they_are_valid() {
    let mut bench = two_trucks_with(|options| options.first_number = 2);
    let (valid_from, client) = (bench.tick(), ClientId(4));
    let valid_until = valid_from.plus(COMMAND_LIFETIME_TICKS_MAX);
    let command = Command { number: 1, after: None, valid_from, valid_until, order: set(TRUCK) };
    let old =
        Commands { region: WEST, agency: US, client, tick: Tick(400), list: vec![command.clone()] };
    let id = old.id_of(&command);
    bench.group(WEST).offer(Hashed::new(old), 0);
    bench.ask(|session, now| session.send_again(now, Issued { id, command })).unwrap();
    bench.run_ticks(500);
    bench.assert_applied(&[id]);
    assert_eq!(bench.history().last().unwrap().2, Outcome::Rejected(Rejection::Replayed));
}

#[test]
#[should_panic(expected = "known issue K45")]
fn a_command_goes_on_though_the_region_that_has_its_copy_cannot_be_read() {
    let mut bench = Bench::new(row(2, vec![vehicle(80, 10, Plan::Goto(at(150)))], |_| {}));
    bench.group(WEST).drops_commands = true;
    bench.send(set(TRUCK));
    bench.run_ticks(20);
    bench.group(WEST).is_hidden = true;
    bench.run_ticks(400);
    assert_eq!(bench.group(MIDDLE).region.entity_count(), 1);
    assert_eq!(bench.answers().count(), 1, "known issue K45: it waits for the west");
}
