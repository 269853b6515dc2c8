//! Servers and agencies that come and go under load.

use baton_protocol::{EditionId, Seat};

use crate::drill::{Drill, fault};

fn replace(at_s: u32, who: &str) -> String {
    amend(at_s, "replace", &format!("who = {who}"))
}

fn amend(at_s: u32, change: &str, more: &str) -> String {
    format!("[[amend]]\nat_s = {at_s}\ndo = '{change}'\n{more}\n")
}

#[test]
fn an_agency_is_admitted_a_liar_is_expelled_and_a_key_is_changed() {
    let tables = amend(0, "admit", "servers = 1")
        + &fault(1, 5, "lie", "{ agency = 1 }")
        + "how = 'equivocate'\n"
        + &amend(3, "expel", "who = { agency = 1 }")
        + &amend(4, "rekey", "who = { agency = 0 }");
    let drill = Drill::new(&tables, &["duration_s=8"]);
    let report = drill.pass(&[]);
    for key in ["0.done_ms", "1.done_ms", "2.done_ms", "2.longest_stall_ms"] {
        assert!(report.figure(&format!("amendments.{key}")) > 0.0, "{key}");
    }
    assert_eq!(drill.blocks().map(|block| block.header().next_edition()).max(), Some(EditionId(4)));
}

#[test]
fn a_region_moves_to_another_crew_seat_by_seat() {
    let drill = Drill::new(
        &amend(1, "move", "who = { region = [0, 0] }"),
        &["duration_s=4", "world.servers=12"],
    );
    assert!(drill.pass(&[]).figure("amendments.0.done_ms") > 0.0);
    assert_eq!(drill.blocks().map(|block| block.header().next_edition()).max(), Some(EditionId(4)));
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
            EditionId(0 | 1) => false,
            EditionId(2 | 3) => seats.any(|seat| seat == Seat(1)),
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
    assert!(problems.contains("amend.0") && problems.contains("more than f members"), "{problems}");
}
