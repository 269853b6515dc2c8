//! Keys' homes are all over the map, and a client must not read the whole world for them.

use baton_protocol::Request;

use super::*;

const REGIONS: u16 = 40;
const VISITS: usize = 4;

fn wide_bench() -> Bench {
    let mut bench = Bench::with(row(REGIONS, Vec::new(), |_| {}), |it| it.visits_max = VISITS);
    bench.run_ticks(20);
    bench.report([]);
    bench
}

fn fleet(tick: Tick) -> Vec<KeyRow> {
    (0..200).map(|n| parked(&n.to_string(), 10, tick)).collect()
}

fn regions_read(bench: &Bench) -> Vec<RegionId> {
    (0..REGIONS).map(RegionId).filter(|it| !bench.sources(*it).is_empty()).collect()
}

#[test]
fn homes_are_read_a_few_at_a_time_and_only_until_they_answer() {
    let mut bench = wide_bench();
    bench.uplink_ms = 100;
    let (rows, began, timeout) = (fleet(bench.tick()), bench.now().steady, Duration::from_secs(3));
    let ticket = bench.ask(|session, now| session.report(now, US, rows, 0, timeout)).unwrap();
    bench.run_until(|bench| {
        let read = regions_read(bench);
        assert!(read.iter().filter(|it| **it != WEST).count() <= VISITS, "{read:?}");
        bench.last_word(ticket).is_some()
    });
    assert_eq!(counts(bench.tally(ticket)), [200, 0, 0]);
    assert!(bench.now().steady - began > timeout, "no row had to wait for its turn");
    assert_eq!((bench.births().len(), regions_read(&bench)), (200, vec![WEST]));
    let subscriptions = bench.count_requests(
        |it| matches!(it, Request::SubscribeToSummaries { region, .. } if *region != WEST),
    );
    assert!(subscriptions <= 3 * usize::from(REGIONS), "{subscriptions}");
}

#[test]
fn a_client_that_reads_late_makes_fewer_visits_at_once() {
    let mut bench = wide_bench();
    bench.reads_late_ms = Some(200);
    let ticket = bench.begin_report(US, fleet(bench.tick()), 0);
    bench.run_until(|bench| {
        let read = regions_read(bench);
        assert!(read.iter().filter(|it| **it != WEST).count() <= VISITS / 2, "{read:?}");
        bench.last_word(ticket).is_some()
    });
    assert_eq!(counts(bench.tally(ticket)), [200, 0, 0]);
}

#[test]
fn homes_that_have_halted_hold_up_no_others() {
    let mut bench = wide_bench();
    let halted = RegionId(2)..RegionId(12);
    (halted.start.0..halted.end.0).for_each(|it| bench.group(RegionId(it)).is_stalled = true);
    let rows = fleet(bench.tick());
    let is_at_halted = |it: &KeyRow| halted.contains(&it.key.digest().home(REGIONS.into()));
    let held = rows.iter().filter(|it| is_at_halted(it)).count();
    let tally = bench.report(rows);
    assert_eq!((tally.applied, tally.failures.len()), (200 - held, held));
}

#[test]
fn a_visit_whose_lists_are_dropped_goes_on_until_it_is_answered() {
    let (mut bench, row) = (wide_bench(), parked("0", 10, Tick(1)));
    let home = row.key.digest().home(REGIONS.into());
    assert_ne!(home, WEST);
    bench.group(home).drops_commands = true;
    let timeout = Duration::from_secs(30);
    let ticket = bench.ask(|session, now| session.report(now, US, vec![row], 0, timeout)).unwrap();
    bench.run_ticks(250);
    bench.group(home).drops_commands = false;
    assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
    assert_eq!((bench.births().len(), regions_read(&bench)), (1, vec![WEST]));
}

#[test]
fn a_fleet_all_over_the_map_is_followed_with_few_regions_read_and_no_search() {
    let mut bench = wide_bench();
    let began = bench.tick();
    for _ in 0..8 {
        let tick = bench.tick();
        let gone_m = (tick.since(began) / 10) as i32;
        let rows = (0..39).map(|n| moving(&n.to_string(), 100 * n + 95 + gone_m, 2, tick));
        let ticket = bench.begin_report(US, rows.collect(), 0);
        bench.run_until(|bench| {
            assert!(regions_read(bench).len() <= 3 * VISITS);
            bench.last_word(ticket).is_some()
        });
        assert_eq!(counts(bench.tally(ticket)), [39, 0, 0]);
        bench.run_ticks(10);
    }
    assert_eq!(bench.births().len(), 39);
    assert!(bench.groups[30].events().any(|(_, it)| matches!(it, Event::Released { .. })));
    assert_eq!(bench.count_requests(|it| matches!(it, Request::Locate { .. })), 0);
}
