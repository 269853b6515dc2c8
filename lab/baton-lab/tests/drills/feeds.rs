//! An outside simulator that moves a crowd by position reports.

use crate::drill::{Drill, fault};

pub const BUSES: &str = r#"
[[crowd]]
name = "buses"
kind = "vehicle"
count = 200
speed_mps = [1, 2]
attribute_bytes = 4
motion = "wander"
turn_s = 30

[[feed]]
crowd = "buses"
every_s = 0.5
"#;

#[test]
fn a_fed_crowd_follows_its_simulator_though_a_leader_is_killed() {
    let more = BUSES.to_owned() + &fault(1, 2, "kill", "{ leader_of = [0, 0] }");
    let report = Drill::new(&more, &["commands.0.mix={steer=1}", "duration_s=8"]).pass(&[]);
    let [offered, applied, superseded, failed] = ["offered", "applied", "superseded", "failed"]
        .map(|it| report.figure(&format!("reports.{it}")));
    assert_eq!([offered, applied + superseded, failed], [3_200.0, 3_200.0, 0.0]);
    assert_eq!(report.figure("report_ms.count"), offered);
    assert_eq!([report.figure("entities"), report.figure("audit.entities")], [700.0; 2]);
    assert!(report.figure("position_error_m.p50") < 0.01);
}
