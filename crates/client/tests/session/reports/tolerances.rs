//! A report is left out by what its entity is doing, and not by what this client has said.

use super::*;

fn is_left_out(bench: &mut Bench) -> bool {
    bench.run_ticks(2);
    let ticket = bench.begin_report(US, vec![parked("a", 10, bench.tick())], 1_000);
    bench.group(WEST).is_hidden = false;
    counts(bench.tally(ticket)) == [0, 1, 0]
}

fn report_of(id: EntityId, tick: Tick) -> Order {
    let report = PositionReport { at: at(80), velocity: Velocity::default(), fix: Fix::at(tick) };
    Order::Bulletin(WEST, Bulletin { steps: Vec::new(), reports: vec![(id, report)] }.into())
}

#[test]
fn a_report_is_sent_if_anything_else_has_moved_its_entity_though_that_is_not_yet_known() {
    let drive = |_| {
        Order::Entity(FIRST, Action::Drive { speed: 20_000, plan: Plan::Patrol(at(80), at(90)) })
    };
    for meddling in [drive, removal_of_first, |tick| report_of(FIRST, tick)] {
        for reads_whole in [false, true] {
            let mut bench = bench();
            reads_whole.then(|| bench.subscribe(WEST, 1));
            assert_eq!([(); 2].map(|()| is_left_out(&mut bench)), [false, true]);
            bench.group(WEST).is_hidden = true;
            bench.interfere(WEST, meddling(bench.tick()));
            assert_eq!([(); 2].map(|()| is_left_out(&mut bench)), [false, true]);
        }
    }
}

#[test]
fn a_report_is_left_out_though_another_client_reports_other_entities() {
    let mut bench = bench();
    is_left_out(&mut bench);
    bench.report([spawn("b", 20)]);
    let left_out = [(); 12].map(|()| {
        bench.interfere(WEST, report_of(EntityId(1), bench.tick()));
        is_left_out(&mut bench)
    });
    assert_eq!(left_out[8..], [true; 4]);
}

#[test]
fn a_report_that_was_left_out_supersedes_older_rows() {
    let mut bench = bench();
    is_left_out(&mut bench);
    let ticket = bench.begin_report(US, vec![parked("a", 10, bench.tick().plus(30))], 1_000);
    assert_eq!(counts(bench.tally(ticket)), [0, 1, 0]);
    for older in [parked("a", 80, bench.tick()), removal("a", bench.tick().plus(10))] {
        assert_eq!(counts(bench.report([older])), [0, 0, 1]);
    }
}

#[test]
fn a_report_that_was_left_out_supersedes_another_clients_older_row() {
    let mut bench = bench();
    is_left_out(&mut bench);
    let older = [parked("a", 80, bench.tick()), removal("a", bench.tick())];
    assert!(is_left_out(&mut bench));
    for row in older {
        bench.restart();
        assert_eq!(counts(bench.report([row])), [0, 0, 1]);
    }
}

#[test]
fn a_report_is_sent_if_another_client_has_moved_its_entity_in_the_block_of_its_birth() {
    let mut bench = bench();
    bench.subscribe(WEST, 1);
    let ticket = bench.begin_report(US, vec![parked("a", 10, bench.tick())], 1_000);
    let creates = |it: &Command| matches!(&it.order, Order::Bulletin(_, it) if matches!(it.steps[..], [KeyStep::Create(_)]));
    let is_creation = |request: &_| {
        let baton_protocol::Request::Commands(lists) = request else { return false };
        lists.iter().any(|it| it.commands.list.iter().any(creates))
    };
    bench.run_until(|bench| bench.count_requests(is_creation) > 0);
    // After a stall, one block has both.
    bench.group(WEST).is_stalled = true;
    bench.run_ticks(3);
    bench.slip_in(WEST, report_of(FIRST, bench.tick()));
    bench.run_ticks(2);
    bench.group(WEST).is_stalled = false;
    assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
    assert!(!is_left_out(&mut bench));
}

#[test]
fn a_late_report_is_sent_if_the_last_one_puts_its_entity_elsewhere_by_now() {
    for (now, second) in [(400, (14, 1, 100)), (240, (11, 2, 40))] {
        let mut bench = bench();
        bench.run_ticks(now);
        for (x_m, east_mps, tick) in [(10, 1, 20), second] {
            let ticket =
                bench.begin_report(US, vec![moving("a", x_m, east_mps, Tick(tick))], 1_500);
            assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
        }
    }
}
