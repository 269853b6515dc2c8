//! Which schedule a client believes, and what becomes of its commands when the clock stands still.

use std::sync::Arc;

use baton_client::*;
use baton_protocol::*;

use crate::fake::*;

/// Its time is confirmed.
fn bench() -> Bench {
    let mut bench = Bench::with(row(1, Vec::new(), |_| {}), |options| options.validity_ticks = 20);
    bench.subscribe(WEST, 1);
    bench.run_ticks(4);
    bench
}

fn paused(bench: &Bench, in_ms: i64) -> ClockState {
    let at_us = bench.now().unix_us + in_ms * 1_000;
    let schedule = bench.fixture.world.first_schedule().changed(ClockChange::Pause, at_us).unwrap();
    ClockState { schedule: Some(bench.fixture.agree(schedule)), interrupted_at: None }
}

fn say(bench: &mut Bench, servers: impl IntoIterator<Item = u16>, state: &ClockState) -> Phase {
    for server in servers {
        bench.servers[usize::from(server)].clock = state.clone();
        bench.inject(ServerId(server), &Response::Clock(state.clone()));
    }
    bench.run_ms(2);
    phase(bench)
}

fn phase(bench: &mut Bench) -> Phase {
    bench.ask(|session, now| session.time(now)).phase
}

fn close(bench: &mut Bench) -> Result<Issued, Error> {
    let order = Order::Close { region: WEST, kinds: Kinds::default() };
    bench.ask(|session, now| session.send(now, US, order))
}

const PAUSED: Phase = Phase::Paused { resumes_us: None };

#[test]
fn a_pause_is_believed_of_two_agencies_and_then_refuses_commands() {
    let mut bench = bench();
    let pause = paused(&bench, 0);
    assert!(say(&mut bench, [0], &pause).is_running());
    assert_eq!(say(&mut bench, [1], &pause), PAUSED);
    assert_eq!(close(&mut bench), Err(Error::NotRunning(PAUSED)));
    assert_eq!(say(&mut bench, 0..4, &ClockState::default()), PAUSED, "it never goes back");
}

#[test]
fn a_pause_with_one_signature_is_believed_of_nobody() {
    let mut bench = bench();
    let mut pause = paused(&bench, 0);
    Arc::make_mut(pause.schedule.as_mut().unwrap()).signatures.pop();
    assert!(say(&mut bench, 0..2, &pause).is_running());
}

#[test]
fn a_liar_and_a_server_that_is_cut_off_make_no_outage() {
    let mut bench = bench();
    let at = |tick| ClockState { schedule: None, interrupted_at: Some(Tick(tick)) };
    assert!(say(&mut bench, 0..2, &at(2)).is_running());
    assert_eq!(say(&mut bench, [2], &at(900)), Phase::Interrupted);
    assert_eq!(bench.ask(|session, now| session.time(now)).tick, Tick(2));
}

#[test]
fn a_change_that_was_lost_on_the_way_is_asked_for() {
    let mut bench = bench();
    let pause = paused(&bench, 0);
    bench.servers.iter_mut().for_each(|server| server.clock = pause.clone());
    bench.run_ms(2_100);
    assert_eq!(phase(&mut bench), PAUSED);
}

#[test]
fn a_command_from_before_the_pause_was_known_is_never_sent() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.run_ticks(2);
    let pause = paused(&bench, 0);
    bench.servers.iter_mut().for_each(|server| server.clock = pause.clone());
    let id = close(&mut bench).unwrap().id;
    bench.run_ticks(10);
    let is_unsent =
        |it: &Update| matches!(&it.news, News::Unsent(of, Error::NotRunning(PAUSED)) if *of == id);
    assert!(bench.updates.iter().any(is_unsent));
    assert!(!bench.requests.iter().any(|(_, request)| matches!(request, Request::Commands(_))));
}

#[test]
fn a_command_that_was_dated_in_time_that_is_given_up_does_not_wait_for_it() {
    let mut bench = bench();
    (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Puppet));
    let stopped = bench.tick();
    bench.run_ticks(200);
    let id = close(&mut bench).unwrap().id;
    bench.run_ticks(2);
    say(&mut bench, 0..4, &ClockState { schedule: None, interrupted_at: Some(stopped) });
    let is_given_up =
        |it: &Update| matches!(&it.news, News::Unknown(of, Error::ClockSetBack) if *of == id);
    assert!(bench.updates.iter().any(is_given_up));
    assert_eq!(bench.ask(|session, _| session.unresolved()), 0);

    // The copies that were sent cannot take effect after the next command.
    let (world, sent) = (bench.fixture.world.clone(), bench.tick());
    let interrupted = ClockState { schedule: None, interrupted_at: Some(stopped) };
    let resume = interrupted.draft(&world, ClockChange::Resume(None), bench.now().unix_us).unwrap();
    let resumed = ClockState { schedule: Some(bench.fixture.agree(resume)), interrupted_at: None };
    say(&mut bench, 0..4, &resumed);
    let next = close(&mut bench).unwrap().command;
    assert!(next.valid_until >= sent.plus(COMMANDS_LIFETIME_TICKS - 2), "{next:?}");
}

#[test]
fn one_server_can_neither_refuse_a_schedule_nor_confirm_it() {
    let outcome = |refusing: u16, holding: u16| {
        let mut bench = bench();
        let pause = paused(&bench, 5_000);
        let signed = pause.schedule.clone().unwrap();
        let (id, why) = (signed.schedule.id(), ScheduleError::Stale { held: 7 });
        bench.ask(|session, now| session.submit(now, signed, TIMEOUT)).unwrap();
        (0..refusing)
            .for_each(|it| bench.inject(ServerId(it), &Response::ScheduleRefused { id, why }));
        say(&mut bench, 4 - holding..4, &pause);
        bench.run_ms(3_100);
        bench.updates.iter().find_map(|update| match &update.news {
            News::Submitted(_) => Some(Ok(())),
            News::Failed(_, error) => Some(Err(error.clone())),
            _ => None,
        })
    };
    assert_eq!(outcome(1, 2), Some(Ok(())));
    assert_eq!(outcome(1, 1), Some(Err(Error::ScheduleUnconfirmed { holding: 1 })));
    assert_eq!(outcome(2, 0), Some(Err(Error::Schedule(ScheduleError::Stale { held: 7 }))));
}
