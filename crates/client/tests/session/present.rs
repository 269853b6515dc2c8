//! Which tick is "now": none before a command that was acknowledged, whatever the clocks say.

use baton_client::*;
use baton_protocol::*;

use crate::{fake::*, schedules::*};

fn read_now(bench: &mut Bench, regions: &[RegionId]) -> Result<Tick, Error> {
    let ticket = bench.ask(|session, now| session.snapshot(now, regions, None, TIMEOUT)).unwrap();
    match bench.wait_for(ticket) {
        News::Snapshot(_, snapshot) => Ok(snapshot.tick),
        News::Failed(_, error) => Err(error.clone()),
        other => panic!("{other:?}"),
    }
}

fn present(bench: &mut Bench, regions: &[RegionId]) -> Present {
    let ticket = bench.ask(|session, now| session.confirm_present(now, regions, TIMEOUT)).unwrap();
    let News::Present(_, present) = bench.wait_for(ticket) else { panic!("no present") };
    present.clone()
}

/// The middle has kept a pause at tick 10. The west was cut off, and has run on until `meanwhile` is over.
fn overrun(meanwhile: impl FnOnce(&mut Bench)) -> (Bench, Tick) {
    let mut bench = Bench::new(row(2, Vec::new(), |_| {}));
    bench.run_ticks(10);
    let pause = paused(&bench, 0);
    bench.run_ms(COMMIT_MS + 1);
    bench.group(MIDDLE).is_stalled = true;
    bench.run_ticks(20);
    meanwhile(&mut bench);
    bench.group(WEST).is_stalled = true;
    say(&mut bench, 0..4, &pause);
    let tick = bench.group(WEST).region.tip().tick;
    (bench, tick)
}

#[test]
fn a_client_that_was_answered_past_a_pause_is_told_at_once_which_regions_kept_it() {
    let (mut bench, tick) = overrun(|bench| {
        close(bench).unwrap();
        bench.run_until(|bench| bench.answers().count() == 1);
    });
    let asked = bench.tick();
    let behind = Error::PauseOverrun { tick, paused_at: Tick(10), regions: vec![MIDDLE] };
    assert_eq!(read_now(&mut bench, &[MIDDLE]), Err(behind.clone()));
    assert_eq!(read_now(&mut bench, &[WEST, MIDDLE]), Err(behind));
    assert!(bench.tick() <= asked.next(), "it fails at once");
    assert_eq!(read_now(&mut bench, &[WEST]), Ok(tick));

    let at_pause = Some(Tick(10));
    let ticket = bench.ask(|it, now| it.snapshot(now, &[WEST, MIDDLE], at_pause, TIMEOUT)).unwrap();
    assert!(matches!(bench.wait_for(ticket), News::Snapshot(_, it) if it.tick == Tick(10)));
}

#[test]
fn a_pause_that_a_region_has_run_past_lasts_until_the_resume_that_is_planned() {
    let (mut bench, tick) = overrun(|bench| {
        close(bench).unwrap();
        bench.run_until(|bench| bench.answers().count() == 1);
    });
    let (pause, at_us) = (bench.servers[0].clock.clone(), bench.now().unix_us + 25_000_000);
    let planned = bench.fixture.clock_after(&pause, ClockChange::Resume(None), at_us);
    let phase = Phase::Paused { resumes_us: Some(at_us) };
    assert_eq!(say(&mut bench, 0..4, &planned), phase);
    assert_eq!(bench.ask(|session, now| session.time(now)).tick, tick);
    bench.requests.clear();
    assert_eq!(refusal(&mut bench), Error::NotRunning(phase));
}

#[test]
fn a_new_client_reads_each_region_as_far_as_it_has_run_past_a_pause() {
    let (mut bench, tick) = overrun(|_| {});
    assert_eq!(read_now(&mut bench, &[MIDDLE]), Ok(Tick(10)));
    assert_eq!(present(&mut bench, &[WEST, MIDDLE]), Present { tick, unheard: Vec::new() });
    assert_eq!(read_now(&mut bench, &[WEST]), Ok(tick));
}

#[test]
fn slow_clocks_hide_nothing_that_was_certified() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.servers.iter_mut().for_each(|server| server.clock_error_ms = -4_000);
    bench.run_ms(200 * TICK_MS + 10);
    assert_eq!(read_now(&mut bench, &[WEST]), Ok(Tick(200)));
}

/// A world that has been paused at tick 20, of which the client knows.
fn at_rest() -> Bench {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.run_ms(20 * TICK_MS + 10);
    bench.group(WEST).is_stalled = true;
    let pause = paused(&bench, 0);
    bench.servers.iter_mut().for_each(|server| server.clock = pause.clone());
    assert_eq!(read_now(&mut bench, &[WEST]), Ok(Tick(20)));
    bench
}

#[test]
fn a_liar_that_names_a_far_tick_holds_up_no_read() {
    let mut bench = at_rest();
    bench.servers[0].reach = Some(Tick(21));
    bench.set(ServerId(3), Conduct::Slow(300));
    assert_eq!(read_now(&mut bench, &[WEST]), Ok(Tick(20)));
    assert_eq!(present(&mut bench, &[WEST]), Present { tick: Tick(20), unheard: Vec::new() });
}

/// Servers 0, 2 and 3 have certified later ticks, and then 3 has gone.
#[test]
fn a_liar_and_a_replica_that_is_behind_cannot_hide_what_one_honest_signer_knows() {
    let mut bench = at_rest();
    bench.group(WEST).is_stalled = false;
    bench.run_ticks(5);
    bench.group(WEST).is_stalled = true;
    bench.servers[..2].iter_mut().for_each(|server| server.reach = Some(Tick(20)));
    bench.set(ServerId(3), Conduct::Down);
    assert_eq!(read_now(&mut bench, &[WEST]), Err(Error::TimedOut(vec![WEST])));

    bench.servers[1].reach = None;
    assert_eq!(read_now(&mut bench, &[WEST]), Ok(Tick(25)));
}

/// The same, but the honest signer has come back on an old disk.
#[test]
fn a_doubtful_replica_that_is_behind_makes_no_ceiling_with_2f_others() {
    let timed_out = Err(Error::TimedOut(vec![WEST]));
    let cases =
        [(Conduct::Down, Some(Tick(20)), timed_out), (Conduct::Slow(50), None, Ok(Tick(25)))];
    for (last_signer, laggard, now) in cases {
        let mut bench = at_rest();
        bench.group(WEST).is_stalled = false;
        bench.run_ticks(5);
        bench.group(WEST).is_stalled = true;
        bench.servers[..3].iter_mut().for_each(|server| server.reach = Some(Tick(20)));
        (bench.servers[1].reach, bench.servers[2].is_doubtful) = (laggard, true);
        bench.set(ServerId(3), last_signer);
        assert_eq!(read_now(&mut bench, &[WEST]), now);
    }
}

#[test]
fn what_a_group_said_before_a_read_began_does_not_count_for_it() {
    let mut bench = at_rest();
    bench.set(ServerId(3), Conduct::Silent);
    assert_eq!(read_now(&mut bench, &[WEST]), Ok(Tick(20)));
    bench.set(ServerId(2), Conduct::Silent);
    assert_eq!(read_now(&mut bench, &[WEST]), Err(Error::TimedOut(vec![WEST])));

    let asked = bench.tick();
    assert_eq!(present(&mut bench, &[WEST]).unheard, [WEST]);
    assert!(bench.tick() <= asked.next(), "silent servers are not waited for again");
}

#[test]
fn a_liars_old_checkpoint_does_not_put_now_out_of_range() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.run_ticks(200);
    assert!(present(&mut bench, &[WEST]).unheard.is_empty());
    for server in &mut bench.servers {
        (server.oldest, server.conduct) = (Tick(100), Conduct::Slow(600));
    }
    bench.set(ServerId(0), Conduct::Mislead);
    let ticket = bench.ask(|it, now| it.snapshot(now, &[WEST], None, 3 * TIMEOUT)).unwrap();
    let news = bench.wait_for(ticket);
    assert!(matches!(news, News::Snapshot(..)), "{news:?}");
}

#[test]
fn a_region_that_is_far_ahead_of_the_clock_is_stale_until_its_blocks_bear_that_out() {
    let (mut bench, tick) = overrun(|bench| bench.run_ticks(100));
    let at_pause = Present { tick: Tick(10), unheard: vec![WEST] };
    assert_eq!(present(&mut bench, &[WEST, MIDDLE]), at_pause);
    bench.subscribe(WEST, 10);
    bench.run_ticks(10);
    assert_eq!(present(&mut bench, &[WEST, MIDDLE]), Present { tick, unheard: Vec::new() });
}

#[test]
fn colluders_that_name_a_far_tick_do_not_move_the_clients_time() {
    let mut bench = at_rest();
    bench.servers[..2].iter_mut().for_each(|server| server.reach = Some(Tick(1_000_000)));
    present(&mut bench, &[WEST]);
    assert_eq!(bench.ask(|session, now| session.time(now)).tick, Tick(20));
}

#[test]
fn slow_groups_are_not_waited_for_beyond_the_tick_that_was_due_when_the_read_began() {
    // After a long roll call, that tick would be one whose indexes the servers have forgotten.
    for (delay_ticks, expected) in [(3, 10), (9, 14)] {
        let mut bench = Bench::new(row(2, Vec::new(), |_| {}));
        present(&mut bench, &[WEST, MIDDLE]);
        bench.run_until(|bench| bench.tick() == Tick(10));
        bench.groups.iter_mut().for_each(|group| group.is_stalled = true);
        bench.servers.iter_mut().for_each(|server| server.distance_ms = delay_ticks * TICK_MS);
        let ticket = bench.ask(|it, now| it.confirm_tick(now, &[WEST, MIDDLE], TIMEOUT)).unwrap();
        let News::Present(_, now) = bench.wait_for(ticket) else { panic!("no tick") };
        assert_eq!(now.tick, Tick(expected));
    }
}
