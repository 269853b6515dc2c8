//! A tick is gone only if a quorum lacks that very tick, whatever holes their histories have.

use std::ops::Range;

use baton_client::*;
use baton_protocol::*;

use crate::fake::*;

const EARLY: Range<Tick> = Tick(20)..Tick(40);
const LATE: Range<Tick> = Tick(120)..Tick(140);

/// The client follows the present of a region whose servers lack these ticks.
fn lacking(holes: [&[Range<Tick>]; 4]) -> Bench {
    let prefer = |options: &mut Options| options.prefer = (0..4).map(ServerId).collect();
    let mut bench = Bench::with(row(1, Vec::new(), |_| {}), prefer);
    bench.run_ticks(600);
    bench.servers.iter_mut().zip(holes).for_each(|(server, it)| server.holes = it.to_vec());
    bench.subscribe(WEST, 600);
    bench.run_ticks(5);
    bench
}

fn can_read(bench: &mut Bench, tick: Tick) -> bool {
    let ticket = bench.subscribe(WEST, tick.0);
    bench.run_until(|it| it.blocks(ticket).next().is_some() || it.last_word(ticket).is_some());
    bench.ask(|session, _| session.cancel(ticket));
    bench.blocks(ticket).next().is_some()
}

#[test]
fn refusals_of_different_ticks_make_no_quorum() {
    for keeper in 0..4 {
        let mut holes: [&[_]; 4] = [&[EARLY, LATE]; 4];
        (holes[keeper], holes[(keeper + 1) % 4]) = (&[LATE], &[LATE]);
        let mut bench = lacking(holes);
        assert!(!can_read(&mut bench, LATE.start));
        assert!(can_read(&mut bench, EARLY.start), "server {keeper} and the next keep it");
    }
}

#[test]
fn a_refusal_that_was_on_its_way_is_not_taken_for_that_of_an_earlier_tick() {
    for (keeper, after_ms) in (0..4).flat_map(|n| (0..12).map(move |m| (n, 5 + 40 * m))) {
        let mut holes: [&[_]; 4] = [&[EARLY, LATE]; 4];
        (holes[keeper], holes[(keeper + 1) % 4]) = (&[LATE], &[LATE]);
        let mut bench = lacking(holes);
        (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Slow(100)));
        let given_up = bench.subscribe(WEST, LATE.start.0);
        bench.run_ms(after_ms);
        bench.ask(|session, _| session.cancel(given_up));
        assert!(can_read(&mut bench, EARLY.start), "server {keeper}, after {after_ms} ms");
    }
}

#[test]
fn readers_in_two_holes_are_each_told_where_their_own_ends() {
    let mut bench = lacking([&[EARLY, LATE]; 4]);
    let tickets = [10, 100].map(|from| bench.subscribe(WEST, from));
    for (ticket, oldest) in tickets.into_iter().zip([EARLY.end, LATE.end]) {
        let gone = Error::Trimmed { region: WEST, oldest };
        assert!(matches!(bench.wait_for(ticket), News::Failed(_, error) if *error == gone));
    }
}

/// All servers but the keeper have dropped the first 500 ticks. The client is a recorder at tick 10.
fn kept_by(f: u8, keeper: u16, conduct: Conduct) -> (Bench, Ticket) {
    let fixture = if f == 1 { row(1, Vec::new(), |_| {}) } else { testing::Fixture::grid(1, 1, f) };
    let mut bench = Bench::with(fixture, |options| options.tries_every_server = true);
    bench.run_ticks(600);
    let others = bench.servers.iter_mut().filter(|server| server.id != ServerId(keeper));
    others.for_each(|server| server.oldest = Tick(500));
    bench.set(ServerId(keeper), conduct);
    let ticket = bench.subscribe(WEST, 10);
    (bench, ticket)
}

#[test]
fn a_recorder_gets_the_ticks_that_only_one_server_keeps() {
    for (f, keeper) in (1..=2).flat_map(|f| (0..=3 * u16::from(f)).map(move |it| (f, it))) {
        for conduct in [Conduct::Honest, Conduct::Slow(300)] {
            let (mut bench, ticket) = kept_by(f, keeper, conduct);
            bench.run_ms(30_000);
            let last = bench.blocks(ticket).last().map(|(block, _)| block.header().last_tick);
            assert!(last > Some(Tick(600)), "server {keeper} at f = {f}, {conduct:?}: {last:?}");
        }
    }
}

#[test]
fn a_server_that_keeps_a_recorder_behind_delays_the_word_that_its_ticks_are_gone_by_seconds() {
    let conducts = [Conduct::Down, Conduct::Silent, Conduct::Withhold, Conduct::Skip];
    for (keeper, conduct) in (0..4).flat_map(|keeper| conducts.map(|it| (keeper, it))) {
        let (mut bench, ticket) = kept_by(1, keeper, conduct);
        bench.run_ms(12_000);
        let gone = Error::Trimmed { region: WEST, oldest: Tick(500) };
        let last = bench.last_word(ticket);
        let is_told = matches!(last, Some(News::Failed(_, error)) if *error == gone);
        assert!(is_told, "server {keeper}, {conduct:?}: {last:?}");
    }
}
