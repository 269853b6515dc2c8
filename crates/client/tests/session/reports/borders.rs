//! Rows for an entity that keeps leaving its region, from a client that is far away.

use super::*;

#[test]
fn a_vehicle_at_a_slow_and_closed_border_takes_reports_on_its_own_side() {
    report_at_a_closed_border(90, 50, "it never tried to cross");
}

#[test]
fn a_vehicle_that_a_slow_neighbour_keeps_refusing_takes_reports() {
    report_at_a_closed_border(150, 50, "every row has found it gone");
}

#[test]
#[should_panic(expected = "known issue G1002")]
fn a_vehicle_whose_refusals_outlast_a_rows_tries_takes_reports() {
    report_at_a_closed_border(150, 100, "known issue G1002: the rows have followed it by then");
}

fn report_at_a_closed_border(x_m: i32, border_ticks: u32, failure: &str) {
    for start in (100..200).step_by(10) {
        let mut bench = bench();
        let kinds = baton_protocol::Kinds::from_iter([Kind::Vehicle]);
        bench.send(Order::Close { region: MIDDLE, kinds });
        bench.finish();
        bench.report([parked("a", 90, bench.tick())]);
        (bench.group(MIDDLE).border_ticks, bench.uplink_ms) = (border_ticks, 1_200);
        bench.report([parked("a", x_m, bench.tick())]);
        bench.run_ticks(start);
        let ticket = bench.begin_report(US, vec![parked("a", x_m + 1, bench.tick())], 0);
        bench.run_ticks(300);
        assert!(bench.last_word(ticket).is_some(), "{failure}");
        assert_eq!(counts(bench.tally(ticket)), [1, 0, 0]);
    }
}

/// The vehicle is refused at the middle's border, or crosses it to and fro, sooner than a reply can come.
fn restless(is_refused: bool, uplink_ms: u64) -> Bench {
    let mut bench = bench();
    bench.report([parked("a", 99, bench.tick())]);
    if is_refused {
        let kinds = baton_protocol::Kinds::from_iter([Kind::Vehicle]);
        bench.send(Order::Close { region: MIDDLE, kinds });
    }
    let plan = Plan::Patrol(at(105), at(95));
    bench.send(Order::Entity(FIRST, Action::Drive { speed: 20_000, plan }));
    bench.finish();
    // A new client does not know how new the entity's last report is.
    bench.restart();
    bench.uplink_ms = uplink_ms;
    bench
}

#[test]
fn a_reply_answers_its_row_though_the_entity_has_left_since() {
    for is_refused in [true, false] {
        let tally = |row| {
            let mut bench = restless(is_refused, 1_200);
            let ticket = bench.begin_report(US, vec![row], 0);
            bench.run_ticks(400);
            assert!(bench.last_word(ticket).is_some(), "it hangs");
            bench.tally(ticket)
        };
        let spawned = tally(spawn("a", 10)).spawned;
        assert_eq!(
            Vec::from_iter(spawned.iter().map(|(_, it)| (it.id, it.is_new))),
            [(FIRST, false)]
        );
        for older in [parked("a", 10, Tick(5)), removal("a", Tick(5))] {
            assert_eq!(counts(tally(older)), [0, 0, 1]);
        }
    }
}

#[test]
fn rows_follow_a_refused_vehicle_when_the_border_opens_though_its_source_then_halts() {
    for (halts, uplink_ms) in [(false, 1), (false, 600), (true, 1), (true, 600)] {
        let mut bench = bench();
        let close = |kinds| Order::Close { region: MIDDLE, kinds };
        bench.send(close(baton_protocol::Kinds::from_iter([Kind::Vehicle])));
        bench.finish();
        bench.report([parked("a", 90, bench.tick())]);
        for _ in 0..10 {
            bench.report([parked("a", 150, bench.tick())]);
            bench.run_ticks(20);
        }
        bench.send(close(Default::default()));
        bench.run_until(|it| {
            matches!(it.groups[MIDDLE.index()].region.locate(FIRST), Some(Presence::Live { .. }))
        });
        (bench.group(WEST).is_stalled, bench.uplink_ms) = (halts, uplink_ms);
        assert_eq!(counts(bench.report([parked("a", 160, bench.tick())])), [1, 0, 0]);
    }
}
