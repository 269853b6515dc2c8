//! Runs of old blocks, of which only the last has a certificate.

use super::*;

impl Bench {
    fn run_of(&self, region: RegionId, ticks: std::ops::RangeInclusive<usize>) -> Run {
        testing::run_of(ticks.map(|tick| self.block(region, tick))).unwrap()
    }

    fn ask_for_run(&mut self, from: u32, parent: Option<Hash>) -> Ticket {
        let ticket = self.ask(|session, _| session.run(WEST, Tick(from), parent)).unwrap();
        self.run_ms(1);
        ticket
    }

    fn asked_for_runs(&self) -> Vec<u16> {
        let runs = self.requests.iter().filter(|(_, it)| matches!(it, Request::Run { .. }));
        runs.map(|(server, _)| server.0).collect()
    }

    /// The replica that was asked last answers the question about tick 10.
    fn send_run(&mut self, run: &Run) {
        let packed = run.packed(&self.fixture.world);
        let server = *self.asked_for_runs().last().unwrap();
        self.say(server, &Response::Run { region: WEST, from: Tick(10), packed });
    }

    /// The ticks of the run that a request has ended with, which are none if it has had no run.
    fn ticks_of_run(&self, ticket: Ticket) -> Option<Vec<u32>> {
        let News::Run(_, run) = self.last_word(ticket)? else { panic!("it is no run") };
        Some(run.iter().flat_map(|it| &it.ticks).map(|(tick, _)| tick.0).collect())
    }
}

/// Passes over the false run, asks another replica, and takes its true one. Returns whether the first was shunned.
fn is_shunned_for(forge: impl Fn(&Bench, Run) -> Run) -> bool {
    let mut bench = puppets();
    let ticket = bench.ask_for_run(10, Some(bench.block(WEST, 9).header().hash()));
    bench.send_run(&forge(&bench, bench.run_of(WEST, 10..=20)));
    assert_eq!((bench.ticks_of_run(ticket), bench.asked_for_runs().len()), (None, 2));
    bench.send_run(&bench.run_of(WEST, 10..=20));
    assert_eq!(bench.ticks_of_run(ticket), Some((10..=20).collect()));
    bench.ask(|session, _| session.refusals()) > 0
}

fn theft() -> Vec<Vec<Event>> {
    vec![vec![Event::Retired(TRUCK)]]
}

#[test]
fn a_run_needs_a_whole_certificate_for_its_last_block() {
    for flaw in FLAWS {
        assert!(is_shunned_for(|_, run| Run { last: flawed(&run.last, flaw), ..run }));
    }
}

#[test]
fn each_block_of_a_run_must_have_the_events_that_its_header_names() {
    assert!(is_shunned_for(|_, mut run| {
        run.ancestors[3].1 = encode(&theft()).into();
        run
    }));
    assert!(is_shunned_for(|_, mut run| {
        run.last.changes = encode(&theft()).into();
        run
    }));
}

#[test]
fn each_block_of_a_run_must_be_the_parent_of_the_next() {
    for index in [0, 4, 9] {
        assert!(is_shunned_for(|bench, mut run| {
            let forged = bench.with_events(&bench.block(WEST, 10 + index), theft());
            run.ancestors[index] = (forged.header().clone(), forged.changes);
            run
        }));
    }
}

#[test]
fn a_run_must_not_end_with_a_block_without_ticks() {
    assert!(is_shunned_for(|bench, Run { mut ancestors, last }| {
        ancestors.push((last.header().clone(), last.changes.clone()));
        Run { ancestors, last: bench.without_ticks_after(&last) }
    }));
}

#[test]
fn a_run_must_be_of_the_region_the_tick_and_the_branch_that_were_asked_about() {
    let mut bench = puppets();
    let ticket = bench.ask_for_run(10, None);
    bench.send_run(&bench.run_of(WEST, 11..=20));
    let elsewhere = bench.run_of(MIDDLE, 10..=20);
    bench.send_run(&elsewhere);
    assert_eq!(bench.ticks_of_run(ticket), None);

    is_shunned_for(|bench, _| {
        let fork = bench.recertified(&bench.block(WEST, 10), |it| it.parent = Hash::ZERO);
        Run { ancestors: Vec::new(), last: fork }
    });
}

#[test]
fn no_run_is_taken_on_the_certificate_of_a_roster_that_has_been_changed() {
    let mut bench = puppets();
    let run = bench.run_of(WEST, 10..=20);
    let amendment = bench.fixture.replacement(ServerId(3), 53);
    let mut bill = bench.fixture.bill(amendment, &[0, 1, 2, 3]);
    for closing in &mut bill.closings {
        *closing = bench.block(closing.header.region, 50).commit;
    }
    bench.servers.push(FakeServer::new(ServerId(5)));
    Verifier::new(bench.fixture.world.clone()).learn(bench.fixture.enact(bill)).unwrap();
    let ticket = bench.ask_for_run(10, None);
    bench.send_run(&run);
    assert_eq!(bench.ticks_of_run(ticket), None);
}

#[test]
fn a_request_for_a_run_ends_when_every_replica_has_refused_or_kept_silent() {
    let mut bench = puppets();
    let ticket = bench.ask_for_run(10, None);
    bench.say(0, &Response::Run { region: WEST, from: Tick(10), packed: Default::default() });
    bench.run_ms(2_000);
    assert_eq!((bench.ticks_of_run(ticket), bench.asked_for_runs().len()), (Some(Vec::new()), 4));
}

#[test]
fn nobody_is_asked_for_a_run_of_the_present() {
    let mut bench = puppets();
    let ticket = bench.ask_for_run(98, None);
    assert_eq!((bench.ticks_of_run(ticket), bench.asked_for_runs()), (Some(Vec::new()), vec![]));
}

#[test]
fn a_replica_that_doles_out_short_runs_or_slow_ones_is_asked_last() {
    for (last, wait_ms) in [(11, 0), (73, 400)] {
        let mut bench = puppets();
        bench.ask_for_run(10, None);
        bench.run_ms(wait_ms);
        bench.send_run(&bench.run_of(WEST, 10..=last));
        for _ in 0..6 {
            bench.ask_for_run(10, None);
            bench.send_run(&bench.run_of(WEST, 10..=73));
        }
        assert_eq!(bench.asked_for_runs().iter().filter(|it| **it == 0).count(), 1);
    }
}
