//! Servers that are replaced under load.

use baton_protocol::{EditionId, Seat};

use crate::drill::{Drill, fault};

fn replace(at_s: u32, who: &str) -> String {
    format!("[[amend]]\nat_s = {at_s}\ndo = 'replace'\nwho = {who}\n")
}

#[test]
fn a_dead_server_and_then_a_live_one_are_replaced_and_the_newcomers_vote() {
    let tables = fault(0, 6, "kill", "{ agency = 1 }")
        + &replace(1, "{ agency = 1 }")
        + &replace(2, "{ servers = [2] }")
        + &fault(7, 1, "pause", "{ agency = 1 }");
    let drill = Drill::new(&tables, &["duration_s=8"]);
    let report = drill.pass(&[]);
    for key in ["0.done_ms", "0.longest_stall_ms", "0.handoff_ms.count", "1.done_ms"] {
        assert!(report.figure(&format!("amendments.{key}")) > 0.0, "{key}");
    }
    assert!(report.figure("faults.1.whole_ms") > 0.0);

    // On four servers, a seat's number is that of its first server.
    let is_signed_by_a_newcomer = drill.blocks().any(|block| {
        let mut seats = block.commit.certificate.seals.iter().map(|(seat, _)| *seat);
        match block.header().edition {
            EditionId::FIRST => false,
            EditionId(1) => seats.any(|seat| seat == Seat(1)),
            _ => seats.any(|seat| [Seat(1), Seat(2)].contains(&seat)),
        }
    });
    assert!(is_signed_by_a_newcomer);
}

#[test]
fn replacing_more_than_f_of_a_group_at_once_is_refused() {
    let drill = Drill::new(&replace(0, "{ servers = [0, 1] }"), &["duration_s=1"]);
    assert_eq!(drill.run(&[]), Some(2));
    let problems = drill.report("report.json").0["problems"].to_string();
    assert!(problems.contains("amend.0") && problems.contains("seats"), "{problems}");
}
