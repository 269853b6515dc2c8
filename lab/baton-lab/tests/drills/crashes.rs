//! Servers that die, and what they come back with.

use baton_protocol::{Seat, Tick};

use crate::drill::{Drill, fault};

#[test]
fn a_killed_leader_is_replaced_and_comes_back() {
    let leader = "{ leader_of = [0, 0] }";
    let faults = fault(0, 5, "kill", leader) + &fault(8, 5, "kill", leader);
    let drill = Drill::new(&faults, &["duration_s=13"]);
    let report = drill.pass(&[]);
    assert!(report.figure("faults.0.leader_changes") >= 1.0);
    assert!(report.figure("faults.0.replaced_ms") > 0.0);
    assert!(report.figure("failed_rounds") >= 2.0, "a round fails with each leader");
    let worst_rss_mb = report.figure("faults.0.worst_honest_server.rss_mb");
    assert!(0.0 < worst_rss_mb && worst_rss_mb < report.figure("cost.server_rss_mb"));
    assert!(report.figure("faults.1.worst_honest_server.cores") > 0.0);

    // On four servers, a seat's number is its server's.
    let first_killed = Seat(report.figure("faults.0.servers.0") as u8);
    let signs_again = drill.blocks().any(|block| {
        let signed = block.commit.certificate.seals.iter().any(|(seat, _)| *seat == first_killed);
        signed && block.header().first_tick > Tick(20 * (2 + 5))
    });
    assert!(signs_again);
}

#[test]
fn killing_every_server_loses_no_acknowledged_command() {
    let report = Drill::new(&fault(1, 1, "kill", "'all'"), &[]).pass(&[]);
    assert_eq!(report.figure("faults.0.regions_hit"), 4.0);
    assert!(report.figure("tick_lag_ms.max") > 900.0, "the world did stop");
    assert!(report.figure("faults.0.heal_ms") > 0.0);
}

#[test]
fn nor_does_cutting_the_power_of_every_server() {
    let report = Drill::new(&fault(1, 1, "power_loss", "'all'"), &[]).pass(&[]);
    assert!(report.figure("tick_lag_ms.max") > 900.0, "the world did stop");
}

#[test]
fn a_server_comes_back_from_a_bad_disk_and_is_needed() {
    for harm in ["wipe", "rollback", "corrupt"] {
        // The second fault leaves no quorum without the first one's server.
        let faults =
            fault(1, 1, harm, "{ servers = [1] }") + &fault(6, 4, "pause", "{ servers = [2] }");
        let drill = Drill::new(&faults, &["duration_s=10"]);
        drill.pass(&[]);
        let ticks_on = drill.blocks().any(|block| {
            let signed = block.commit.certificate.seals.iter().any(|(seat, _)| *seat == Seat(1));
            signed && block.header().first_tick > Tick(20 * (2 + 6))
        });
        assert!(ticks_on, "{harm}");
    }
}

#[test]
fn a_group_is_not_whole_while_any_seat_is_empty() {
    let faults =
        fault(0, 1, "kill", "{ servers = [1] }") + &fault(0, 4, "wipe", "{ servers = [2] }");
    let report = Drill::new(&faults, &[]).pass(&[]);
    let [first, second] = [0, 1].map(|n| report.figure(&format!("faults.{n}.whole_ms")));
    assert!(second > 0.0 && first > second + 2_000.0, "{first} and {second}");
}

#[test]
fn a_wrong_clock_brings_no_tick_early() {
    let skew =
        |at_s, ms| fault(at_s, 2, "skew", "{ leader_of = [0, 0] }") + &format!("skew_ms = {ms}\n");
    let report = Drill::new(&(skew(0, 3_000) + &skew(2, -3_000)), &[]).pass(&[]);
    assert!(report.figure("tick_lag_ms.p50") > 0.0);
}
