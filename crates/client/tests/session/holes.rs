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
