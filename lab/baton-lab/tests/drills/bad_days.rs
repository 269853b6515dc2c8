//! Nothing is dead and nobody lies, but a processor, a disk or a link is poor.

use crate::{
    drill::{Drill, Report, fault},
    links::can_make_links,
};

/// Every server suffers it for the whole timed part.
fn suffer(harm: &str, keys: &str, sets: &[&str]) -> Report {
    let report = Drill::new(&(fault(0, 4, harm, "'all'") + keys), sets).pass(&[]);
    assert_eq!(report.figure("faults.0.regions_hit"), 4.0);
    // None of these is null. So quorums were kept, and the world came back to the clock afterwards.
    for key in ["longest_stall_ms", "heal_ms", "whole_ms"] {
        assert!(report.figure(&format!("faults.0.{key}")) >= 0.0);
    }
    report
}

#[test]
fn starved_servers_keep_to_their_cores_and_fall_behind() {
    let report = suffer("starve", "cores = 0.02\n", &["crowd.cars.count=60000"]);
    let cores = report.figure("cost.server_cores");
    assert!(cores < 4.0 * 0.03, "{cores}, counted in hundredths of a second");
    assert!(report.figure("tick_lag_ms.max") > 500.0);
}

#[test]
fn starving_a_paused_server_does_not_wake_it() {
    let faults = fault(0, 2, "starve", "'all'") + "share = 0.5\n" + &fault(1, 3, "pause", "'all'");
    assert!(Drill::new(&faults, &[]).pass(&[]).figure("tick_lag_ms.max") > 2_500.0);
}

#[test]
fn a_disk_turns_slow_and_then_quick_again() {
    let report = suffer("slow_disk", "sync_ms = 400\n", &[]);
    assert!(report.figure("tick_lag_ms.p50") >= 400.0, "a vote waits for its sync");
}

#[test]
fn lossy_links_lose_their_share_of_packets() {
    if !can_make_links() {
        return;
    }
    let report = suffer("lose", "percent = 5\n", &[]);
    let lost = report.figure("links.lost");
    let share = lost / (lost + report.figure("links.late_ms.count"));
    assert!((0.03..0.13).contains(&share), "{share}: a packet crosses one such link, or two");
}

#[test]
fn agencies_move_far_apart_and_back() {
    if !can_make_links() {
        return;
    }
    let report = suffer("distance", "rtt_ms = 800\n", &[]);
    assert!(report.figure("tick_lag_ms.p50") >= 400.0, "a precommit crosses once");
}
