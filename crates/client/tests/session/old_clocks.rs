//! What a client makes of servers that have missed a change of the clock, or were never asked about it.

use std::time::Duration;

use baton_client::*;
use baton_protocol::{testing::replica_status, *};

use crate::{
    fake::*,
    schedules::{paused, say},
};

const STOP: u32 = 4;

fn bench() -> Bench {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.subscribe(WEST, 1);
    bench.run_ticks(STOP.into());
    bench
}

/// How server 0 is judged so long after it has stopped by this clock, if it finds nothing amiss itself.
fn trouble_after(ms: u64, clock: impl Fn(&Bench) -> ClockState) -> Option<String> {
    let mut bench = bench();
    let stopped = clock(&bench);
    say(&mut bench, [0], &stopped);
    bench.run_ms(ms);
    trouble_at(bench, STOP)
}

fn trouble_at(mut bench: Bench, tick: u32) -> Option<String> {
    bench.set(ServerId(0), Conduct::Puppet);
    let timeout = Duration::from_secs(1);
    let ticket = bench.ask(|it, now| it.status(now, &[ServerId(0)], timeout)).unwrap();
    bench.run_ms(5);
    let (server, replicas) = (ServerId(0), vec![replica_status(tick, 0)]);
    let (council, evidence, full_links) = Default::default();
    let status = ServerStatus {
        server,
        replicas,
        council,
        caught_up_ticks: 0,
        has_second_store: true,
        evidence_left_out: None,
        closings: Vec::new(),
        evidence,
        full_links,
    };
    bench.inject(server, &Response::Status(Box::new(status)));
    let News::Status(_, reports) = bench.wait_for(ticket) else { panic!("no status") };
    reports[0].1.as_ref().unwrap().replicas[0].trouble(1).map(|it| it.to_string())
}

#[test]
fn a_replica_that_its_own_clock_holds_back_is_judged_by_the_clock_in_force() {
    let lease_ended = |_: &Bench| ClockState { certified: None, interrupted_at: Some(Tick(STOP)) };
    assert_eq!(trouble_after(1_000, lease_ended), None);
    assert_eq!(trouble_after(2_500, lease_ended).as_deref(), Some("2 s behind"));
    assert!(trouble_after(3_500, lease_ended).unwrap().starts_with("stalled for 3 s"));
    assert_eq!(trouble_after(3_500, |bench| paused(bench, 0)), None, "a pause is no fault");
}

#[test]
fn a_group_that_was_never_asked_how_far_it_voted_is_not_known_to_keep_to_a_pause() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    let (all, timeout) = ([0, 1, 2, 3].map(ServerId), Duration::from_secs(1));
    let ticket = bench.ask(|it, now| it.status(now, &all, timeout)).unwrap();
    bench.wait_for(ticket);
    let pause = paused(&bench, 0);
    say(&mut bench, 0..4, &pause);
    assert_eq!(bench.ask(|it, now| it.unreached(now)), [WEST]);
}

#[test]
fn a_replica_that_has_missed_a_pause_and_plays_on_is_in_trouble() {
    let mut bench = bench();
    let pause = paused(&bench, 0);
    say(&mut bench, 1..4, &pause);
    bench.run_ms(5_500);
    assert!(trouble_at(bench, STOP + 110).is_some_and(|it| it.starts_with("5 s ahead")));
}

#[test]
fn a_command_that_was_dated_in_a_missed_pause_lives_from_the_tick_of_that_pause() {
    let mut bench = bench();
    let world = bench.fixture.world.clone();
    let pause = paused(&bench, 0).agreed(&world).clone();
    (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Down));
    bench.group(WEST).is_stalled = true;
    bench.run_ms(10_000);
    let order = Order::Close { region: WEST, kinds: Default::default() };
    let mut last = bench.send(order).command;
    let resume = pause.changed(ClockChange::Resume(None), bench.now().unix_us + 1_000_000).unwrap();
    bench.run_ms(20_000);
    let resumed = bench.fixture.clock(resume);
    bench.servers.iter_mut().for_each(|server| server.clock = resumed.clone());
    (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Honest));
    bench.run_ms(10_000);
    for update in &bench.updates {
        if let News::Redated(issued) = &update.news {
            last = issued.command.clone();
        }
    }
    assert_eq!(Some(last.valid_from), pause.last_tick().map(Tick::next));
}

/// The west has missed the pause too, and plays on.
#[test]
fn a_command_that_was_sent_in_a_missed_pause_lives_from_the_tick_of_that_pause() {
    let mut bench = bench();
    let pause = paused(&bench, 0).agreed(&bench.fixture.world).clone();
    bench.group(WEST).drops_commands = true;
    bench.run_ms(10_000);
    let first = bench.send(Order::Close { region: WEST, kinds: Default::default() }).command;
    bench.run_until(|it| !crate::one_copy::lists(it).is_empty());
    let resume = pause.changed(ClockChange::Resume(None), bench.now().unix_us + 1_000_000).unwrap();
    let resumed = bench.fixture.clock(resume);
    crate::schedules::say(&mut bench, 0..4, &resumed);
    bench.run_ms(3_000);
    assert!(bench.ask(|session, now| session.time(now).tick) < first.valid_from, "it has no news");
    let redated = bench.updates.iter().rev().find_map(|update| match &update.news {
        News::Redated(issued) => Some(&issued.command),
        _ => None,
    });
    let end = pause.last_tick().unwrap().next().plus(first.valid_until.since(first.valid_from));
    assert!(redated.unwrap_or(&first).valid_until <= end);
}

/// The pause that the west has missed is longer than the command's life.
#[test]
fn a_command_that_is_dated_again_lives_as_long_as_its_copy_and_no_longer() {
    for is_lost in [false, true] {
        let mut bench = Bench::with(bench().fixture, |it| it.validity_ticks = 300);
        bench.run_ticks(20);
        let pause = paused(&bench, 0).agreed(&bench.fixture.world).clone();
        bench.run_ms(20_000);
        (bench.group(WEST).drops_commands, bench.group(WEST).holds_lists_ms) = (is_lost, 2_000);
        let Issued { id, command } =
            bench.send(Order::Close { region: WEST, kinds: Default::default() });
        bench.run_until(|it| !crate::one_copy::lists(it).is_empty());
        let resume = pause.changed(ClockChange::Resume(None), bench.now().unix_us + 1_000_000);
        let resumed = bench.fixture.clock(resume.unwrap());
        crate::schedules::say(&mut bench, 0..4, &resumed);
        let signed_until = crate::one_copy::lists(&bench)[0].list[0].valid_until;
        assert!(signed_until < command.valid_until);
        bench.run_until(|it| it.answers().count() > 0 || it.tick() > signed_until);
        bench.group(WEST).drops_commands = false;
        let told = if is_lost { Err(Rejection::Expired) } else { Ok(None) };
        assert_eq!(bench.answer_to(id), told);
    }
}
