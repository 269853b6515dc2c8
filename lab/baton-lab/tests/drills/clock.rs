//! `[[clock]]`: pauses and speeds under load and faults.

use crate::drill::{Drill, fault};

fn clock(at_s: u32, for_s: u32, speed: f64) -> String {
    format!("[[clock]]\nat_s = {at_s}\nfor_s = {for_s}\nspeed = {speed:?}\n")
}

#[test]
fn a_pause_outlasts_a_power_cut_and_a_fast_spell_makes_up_for_it() {
    let tables = [clock(3, 10, 0.0), fault(5, 1, "power_loss", "'all'"), clock(13, 2, 3.0)];
    let report = Drill::new(&tables.concat(), &["duration_s=16"]).pass(&[]);
    assert_eq!(report.figure("clock.0.overrun_ticks"), 0.0);
    assert!(report.figure("clock.0.resume_ms") > 0.0);
    assert_eq!(report.figure("clock.1.tick_lag_ms.count"), 4.0 * 20.0 * (2.0 * 3.0 + 2.0));
    assert_eq!(report.figure("audit.clock.schedule"), 3.0);
    for wait in ["transfer_ms.max", "command_ms.max"] {
        assert!(report.figure(wait) < 9_000.0, "a pause is not a stall");
    }
}
