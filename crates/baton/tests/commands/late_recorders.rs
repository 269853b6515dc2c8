//! A recorder that is down while the exercise goes on.

use serde_json::json;

use crate::{
    exercise::await_recorded,
    shell::{Background, Shell, eventually},
    world::with_waiting_world,
};

/// A fast world that owes clients only a few ticks, and whose recorder has been stopped.
fn without_its_recorder(history_mib: Option<u32>) -> (Shell, Background) {
    let mut shell = with_waiting_world("--grid 1x1 --population 10");
    shell.edit("world.toml", "keep_ticks = 2400", "keep_ticks = 40");
    shell.edit("world.toml", "checkpoint_ticks = 1200", "checkpoint_ticks = 200");
    std::fs::remove_dir_all(shell.path("data")).unwrap();
    shell.ok("init-disks .");
    shell.variables.extend(history_mib.map(|mib| ("BATON_HISTORY_MIB", mib.to_string())));
    let (up, _) = shell.up(".");
    let recorder = shell.start("record kept");
    shell.ok("clock start --speed 10");
    await_recorded(&shell, "kept", 20);
    assert!(recorder.end("TERM").success());
    (shell, up)
}

#[test]
fn a_recorder_goes_on_after_many_times_keep_ticks() {
    let (shell, _up) = without_its_recorder(None);
    let tick = || shell.json("clock")["tick"].as_u64().unwrap();
    let later = tick() + 3_000;
    eventually(|| (tick() > later).then_some(()));
    assert_eq!(shell.run("status --json").json()["recorders_at_risk"], json!([]));
    assert_eq!(shell.json(&format!("record kept --until {later}"))["ticks"][0], 0);
    assert!(shell.json("audit kept")["ticks_checked"].as_u64() >= Some(later));
}

#[test]
fn status_says_that_a_recorder_is_losing_its_place_until_its_agency_records_again() {
    let (shell, _up) = without_its_recorder(Some(0));
    let says = |words| {
        eventually(|| Some(shell.run("status")).filter(|it| it.out.contains(words))).code.unwrap()
    };
    assert_ne!(says("agency-0's stops at tick"), 0);
    assert_ne!(says("RECORDING LOST"), 0);
    let last = &shell.json("clock pause")["tick"];
    eventually(|| (shell.run("status --agency agency-1").code == Some(0)).then_some(()));
    shell.ends_with(3, "status");
    shell.fails(&format!("record kept --until {last}"), "this one ends here");
    eventually(|| (shell.run("status").code == Some(0)).then_some(()));
}
