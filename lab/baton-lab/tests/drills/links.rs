//! Links that carry real packets, and slow disks.

use std::{env, fs::File, process::Command};

use crate::drill::{Drill, fault};

/// Only CI insists on links, since a laptop's user may lack the right to make them.
pub fn can_make_links() -> bool {
    let unshare = Command::new("unshare").args(["--net", "true"]).output();
    let can = unshare.is_ok_and(|it| it.status.success()) && File::open("/dev/net/tun").is_ok();
    if !can {
        assert!(env::var_os("CI").is_none(), "links need network namespaces and /dev/net/tun");
        eprintln!("SKIPPED: it needs network namespaces and /dev/net/tun");
    }
    can
}

#[test]
fn remote_clients_are_a_hop_further_and_every_byte_is_accounted_for() {
    if !can_make_links() {
        return;
    }
    let network = "[network]\nrtt_ms = 100\nclients_remote = true\nagency_mbit_s = 50\n";
    let report = Drill::new(network, &[]).pass(&[]);
    // A busy machine only adds to these. On a quiet one they are 85 and 275, or 35 and 175 if clients are near.
    let [lag, command] = ["tick_lag_ms.p50", "command_ms.p50"].map(|it| report.figure(it));
    assert!(lag >= 65.0, "the client's own hop is 50, and the votes add to it: {lag}");
    assert!(command >= 225.0, "a command crosses that hop, and so does its answer: {command}");
    let parts = ["between_servers", "to_clients", "from_clients"]
        .map(|part| report.figure(&format!("cost.net.{part}")));
    assert!(parts.iter().all(|part| *part > 0.0), "{parts:?}");
    assert!((parts.iter().sum::<f64>() - report.figure("cost.net_mb_per_s")).abs() < 1e-9);
    let sent_mbit_s = 8.0 * (parts[0] + parts[1]);
    let busiest = report.figure("cost.busiest_agency_mbit_s");
    assert!((sent_mbit_s / 4.1..sent_mbit_s).contains(&busiest), "{busiest} of {sent_mbit_s}");
    assert!(report.figure("links.late_ms.count") > 0.0);
}

#[test]
fn a_throttle_holds_its_agencies_to_its_rate_and_the_world_recovers() {
    if !can_make_links() {
        return;
    }
    let report = Drill::new(&(fault(0, 4, "throttle", "'all'") + "mbit_s = 0.05\n"), &[]).pass(&[]);
    assert!(report.figure("links.dropped") > 0.0);
    // The meter starts a moment after the throttle does, and stops a moment before it ends.
    assert!(report.figure("cost.busiest_agency_mbit_s") < 0.1);
    assert_eq!(report.figure("faults.0.regions_hit"), 4.0);
    assert!(report.figure("faults.0.heal_ms") > 0.0);
}

#[test]
fn a_slow_disk_delays_the_real_servers_votes() {
    let report = Drill::new("[disk]\nsync_ms = 150\n", &[]).pass(&[]);
    assert!(report.figure("tick_lag_ms.p50") >= 150.0, "a vote waits for its sync");
}

#[test]
fn a_share_refuses_to_pretend_that_it_has_links() {
    let drill = Drill::new("[network]\nagency_mbit_s = 50\n", &[]);
    std::fs::write(drill.path("machines.txt"), "localhost").unwrap();
    let own = ["--machines", "machines.txt", "--start", "1", "--machine", "0", "--dir", "disks"];
    let output = drill.lab("share").args(own).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("--real-links"));
}
