//! A row that is refused has had no effect, and never will.

use baton_client::Error;

use super::*;
use crate::schedules::{PAUSED, paused, say};

/// The regions play on, as they would after the resume.
fn pause(bench: &mut Bench) {
    let pause = paused(bench, 0);
    say(bench, 0..4, &pause);
}

#[test]
fn a_row_that_a_pause_overtakes_at_any_moment_is_refused_only_if_it_has_no_effect() {
    for row in [removal("a", Tick(2)), spawn("b", 10)] {
        let mut refusals = 0;
        for pause_ms in (0..400).step_by(10) {
            let mut bench = bench();
            bench.report([parked("a", 10, Tick(1))]);
            let before = bench.lives();
            (pause_ms == 0).then(|| pause(&mut bench));
            let ticket = bench.begin_report(US, vec![row.clone()], 0);
            bench.run_ms(pause_ms);
            (pause_ms > 0).then(|| pause(&mut bench));
            if let [(_, RowFailure::Unsent(_))] = bench.tally(ticket).failures[..] {
                bench.run_ticks(10);
                assert_eq!(bench.lives(), before, "after a pause at {pause_ms} ms");
                refusals += 1;
            }
        }
        assert!(refusals > 0);
    }
}

#[test]
fn a_report_with_a_copy_in_a_stalled_region_is_not_refused_but_a_later_one_is() {
    let mut bench = bench();
    bench.report([parked("a", 10, Tick(1))]);
    bench.group(WEST).is_stalled = true;
    let ticket = bench.begin_report(US, vec![parked("a", 20, Tick(2))], 0);
    let is_search = |it: &_| matches!(it, baton_protocol::Request::Locate { .. });
    bench.run_until(|bench| bench.count_requests(is_search) > 0);
    pause(&mut bench);
    bench.run_ms(3_000);
    let refusal = RowFailure::Unsent(Error::NotRunning(PAUSED).into());
    assert_eq!(bench.report([parked("a", 30, Tick(3))]).failures, [(0, refusal)]);
    assert_eq!(bench.tally(ticket).failures, [(0, RowFailure::Unknown)]);
}

#[test]
fn a_spawn_is_not_given_the_rejection_of_another() {
    let mut bench =
        Bench::new(row(3, Vec::new(), |charter| charter.agencies[0].quotas.entities_max = 1));
    bench.run_ticks(20);
    bench.report([spawn("a", 10)]);
    let tally = bench.report([spawn("b", 20), spawn("b", 120)]);
    assert_eq!(tally.failures, [(0, RowFailure::Rejected(Rejection::OverQuota))]);
    assert_eq!(bench.owners(), [WEST, MIDDLE]);
}

#[test]
fn a_removal_is_not_given_the_rejection_of_a_report() {
    let mut bench = bench();
    bench.report([spawn("rider", 10)]);
    bench.report([parked("bus", 10, Tick(1))]);
    bench.interfere(WEST, Order::Entity(FIRST, Action::Board { vehicle: EntityId(1) }));
    let tally = bench.report([removal("rider", Tick(2)), parked("rider", 20, Tick(3))]);
    assert_eq!(tally.failures, [(1, RowFailure::Rejected(Rejection::Impossible))]);
    assert_eq!(bench.owners(), [WEST]);
}

/// Another client has removed the key's entity, so our removal finds it gone. The agency is then full.
#[test]
fn a_removal_that_finds_its_entity_gone_leaves_no_row_in_doubt() {
    let (key, over_quota) = (key_at_home_in(EAST), RowFailure::Rejected(Rejection::OverQuota));
    let mut refusals = 0;
    for wait_ms in (0..100).step_by(25) {
        let mut bench =
            Bench::new(row(3, Vec::new(), |charter| charter.agencies[0].quotas.entities_max = 1));
        bench.run_ticks(20);
        bench.report([parked(&key, 10, Tick(1))]);
        bench.slip_in(WEST, removal_of_first(Tick(2)));
        let rows = vec![parked(&key, 20, Tick(3)), removal(&key, Tick(4))];
        let ticket = bench.begin_report(US, rows, 0);
        bench.run_ticks(1);
        bench.slip_in(WEST, crate::commands::spawn(at(5), 0));
        bench.run_ms(wait_ms);
        assert_eq!(bench.report([parked(&key, 30, Tick(5))]).failures, [(0, over_quota.clone())]);
        let failures = bench.tally(ticket).failures;
        assert!(failures.iter().all(|it| it.1 == over_quota), "after {wait_ms} ms: {failures:?}");
        refusals += failures.len();
    }
    assert!(refusals > 0);
}

#[test]
fn a_rejected_row_is_unknown_at_once_if_the_answer_to_an_earlier_step_is_lost() {
    let mut bench = bench();
    bench.report([spawn("rider", 10)]);
    bench.report([parked("bus", 10, Tick(1))]);
    bench.interfere(WEST, Order::Entity(FIRST, Action::Board { vehicle: EntityId(1) }));
    bench.group(WEST).is_hidden = true;
    let ticket = bench.begin_report(US, vec![parked("rider", 20, Tick(2))], 0);
    bench.run_ticks(10);
    let oldest = bench.tick();
    bench.servers.iter_mut().for_each(|server| server.oldest = oldest);
    bench.group(WEST).is_hidden = false;
    assert_eq!(bench.tally(ticket).failures, [(0, RowFailure::Unknown)]);
    assert!(bench.tick() < oldest.plus(150), "it has waited for the timeout");
}

/// Its region falls silent after each number of ticks in turn.
#[test]
fn a_spawn_that_is_unknown_gets_a_true_last_word() {
    let mut endings = std::collections::BTreeSet::new();
    for ticks in 0..12 {
        let mut bench = bench();
        let ticket = bench.begin_report(US, vec![spawn("a", 10)], 0);
        bench.run_ticks(ticks);
        bench.group(WEST).is_hidden = true;
        let [(0, id)] = bench.tally(ticket).stragglers[..] else { continue };
        bench.group(WEST).is_hidden = false;
        bench.run_ticks(200);
        let fate = bench.updates.iter().find_map(|it| match &it.news {
            News::Straggler(of, fate) if *of == id => Some(fate.clone()),
            _ => None,
        });
        let made = |(tick, _, id)| Fate::Answered { result: Ok(Some(id)), region: WEST, tick };
        assert_eq!(
            fate,
            Some(bench.lives().pop().map_or(Fate::Unsent(baton_client::Error::GivenUp), made))
        );
        endings.insert(bench.lives().len());
    }
    assert_eq!(endings, [0, 1].into());
}
