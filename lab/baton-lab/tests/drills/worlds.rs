//! Worlds of other shapes.

use std::process::Command;

use crate::{drill::Drill, programs};

#[test]
fn groups_of_seven_keep_every_promise() {
    Drill::new("", &["world.f=2", "world.servers=7"]).pass(&[]);
}

#[test]
fn groups_of_ten_keep_every_promise() {
    Drill::new("", &["world.f=3", "world.servers=10"]).pass(&[]);
}

#[test]
fn unequal_regions_carry_every_motion_and_the_recording_can_be_audited_again() {
    let crowd = |motion| {
        format!(
            "[[crowd]]\nname = '{motion}'\nkind = 'person'\ncount = 60\nspeed_mps = [2, 30]\n\
             motion = '{motion}'\npoint_m = [110, 60]\nleg_m = 20\nstart_s = 1\n"
        )
    };
    let crowds = ["still", "flee", "converge", "patrol", "orbit"].map(crowd).concat();
    let stampede = "[[stampede]]\nfrom = [2, 0]\nto = [1, 1]\nper_s = 200\nat_s = 1\nfor_s = 2\n";
    let sets = [
        "world.regions=[3, 2]",
        "world.row_heights_m=[30, 120]",
        "world.widths_by_row_m=[[20, 60, 170], [100, 140, 10]]",
        "world.limits={ checkpoint_ticks = 40, checkpoint_delay_ticks = 10 }",
        "world.servers=6",
    ];
    let drill = Drill::new(&(crowds + stampede), &sets);
    let report = drill.pass(&[]);
    assert_eq!(report.figure("stampede_handoff_ms.count"), 400.0);
    assert!(report.figure("audit.checkpoints.checked") > 0.0);
    assert!(report.figure("audit.snapshots.checked") > 0.0);

    let audit = Command::new(programs::baton())
        .args(["audit", "--its-own-world"])
        .arg(drill.path("kept"))
        .output();
    assert_eq!(audit.unwrap().status.code(), Some(0));
}

#[test]
fn a_slow_network_really_delays_every_tick() {
    // On a shorter round trip the votes are cast before the tick is due, and these clients get them at once.
    let report = Drill::new("[network]\nrtt_ms = 400\njitter_ms = 10\n", &[]).pass(&[]);
    assert!(report.figure("tick_lag_ms.p50") >= 75.0, "a quorum's votes must cross the network");
    assert!(report.figure("command_ms.p50") >= 400.0, "a proposal crosses, and then the prevotes");
}
