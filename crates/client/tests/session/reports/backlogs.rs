//! Rows that wait their turn get done.

use super::*;

#[test]
fn a_fleet_gets_its_entities_though_that_takes_far_longer_than_the_timeout() {
    let slow = |charter: &mut baton_protocol::Charter| charter.agencies[0].quotas.commands_max = 1;
    let mut bench = Bench::new(row(1, Vec::new(), slow));
    bench.run_ticks(20);
    bench.report([]);
    bench.uplink_ms = 150;
    let rows = (0..20_000).map(|n| parked(&n.to_string(), 10, Tick(1))).collect();
    let (began, timeout) = (bench.now().steady, Duration::from_secs(2));
    let ticket = bench.ask(|session, now| session.report(now, US, rows, 0, timeout)).unwrap();
    assert_eq!(bench.tally(ticket).applied, 20_000);
    assert!(bench.now().steady - began > 2 * timeout, "it had no need to wait");
}

#[test]
fn keys_that_a_crash_has_left_without_entities_use_up_no_quota() {
    for wait_ticks in [100, u64::from(COMMAND_LIFETIME_TICKS_MAX) + 100] {
        let mut bench =
            Bench::new(row(1, Vec::new(), |charter| charter.agencies[0].quotas.entities_max = 2));
        bench.run_ticks(20);
        bench.report([spawn("half removed", 10), spawn("live", 20)]);
        bench.interfere(WEST, removal_of_first(bench.tick()));
        bench.restart();
        bench.run_ticks(wait_ticks);
        assert_eq!(counts(bench.report([spawn("new", 30)])), [1, 0, 0]);
        assert_eq!(bench.report([spawn("live", 20)]).spawned[0].1.id, EntityId(1));
    }
}

#[test]
fn a_table_that_is_far_over_its_quota_is_refused_without_being_sent_whole() {
    let small = |it: &mut baton_protocol::Charter| it.agencies[0].quotas.held_bytes_max = 100_000;
    let mut bench = Bench::new(row(1, Vec::new(), small));
    bench.run_ticks(20);
    let tally = bench.report((0..20_000).map(|n| {
        let mut row = parked(&format!("{n:05}"), 10, Tick(1));
        let Statement::Position { attributes, .. } = &mut row.statement else { unreachable!() };
        *attributes = vec![7; if n < 19_999 { 4_000 } else { 0 }][..].into();
        row
    }));
    assert!(tally.failures.iter().all(|(_, it)| *it == RowFailure::Rejected(Rejection::OverQuota)));
    assert_eq!(tally.failures.last().unwrap().0, 19_998, "the small one fits");
    assert!(bench.tick() < Tick(200), "it took until tick {}", bench.tick());
}

#[test]
fn a_report_gets_its_turn_behind_a_steady_backlog_of_commands() {
    let slow = |charter: &mut baton_protocol::Charter| charter.agencies[0].quotas.commands_max = 1;
    let crowd = vec![crate::fake::vehicle(5, 0, Plan::Stop); 1_000];
    let mut bench = Bench::new(row(1, crowd, slow));
    bench.run_ticks(20);
    bench.report([parked("a", 10, Tick(1))]);
    let command = |bench: &mut Bench, n| {
        let order = Order::Entity(EntityId(n), Action::Set(Attributes::default()));
        bench.ask(|session, now| session.send(now, US, order)).unwrap();
    };
    (0..200).for_each(|n| command(&mut bench, n));
    let ticket = bench.begin_report(US, vec![parked("a", 20, Tick(2))], 0);
    for n in 200..800 {
        command(&mut bench, n);
        bench.run_ticks(1);
    }
    assert!(bench.last_word(ticket).is_some(), "later commands have gone ahead");
    assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
}

#[test]
fn keys_that_do_not_fit_are_forgotten_and_keep_their_entities() {
    let mut bench = bench();
    let report = |bench: &mut Bench, x_m| {
        let tick = bench.ask(|session, now| session.time(now).tick);
        let rows = (0..200).map(|n| parked(&format!("phone {n}"), x_m, tick));
        let ticket = bench.begin_report(US, rows.collect(), 0);
        // Those with a row under way are kept, whatever room there is.
        assert_eq!(bench.ask(|session, _| session.keep_within(0)), 0);
        assert_eq!(counts(bench.tally(ticket)), [200, 0, 0]);
        bench.run_ticks(2);
        let all = bench.ask(|session, _| session.keep_within(usize::MAX));
        let kept = bench.ask(|session, _| session.keep_within(all / 2));
        assert!((all / 4..=all / 2).contains(&kept) && all > 200 * 300, "{kept} of {all}");
    };
    [50, 60, 70].into_iter().for_each(|x_m| report(&mut bench, x_m));
    assert_eq!(bench.births().len(), 200);
}
