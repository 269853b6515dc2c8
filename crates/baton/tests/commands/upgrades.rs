//! Upgrading a world that has only just stopped. `tests/test_upgrade.py` has those that were stored.

use crate::{
    shell::{Shell, eventually},
    world::with_waiting_world,
};

fn upgraded_while_running(outage_s: u32) -> Shell {
    let shell = with_waiting_world(&format!("--grid 1x1 --start now --outage {outage_s}"));
    shell.edit("world.toml", &format!("format = {}", baton_protocol::FORMAT), "format = 8");
    std::fs::remove_dir_all(shell.path("data")).unwrap();
    shell.ok("init-disks .");
    shell.ok("upgrade");
    shell
}

#[test]
fn a_world_that_is_upgraded_at_once_with_its_clock_running_comes_back_interrupted() {
    for (outage_s, change) in [(600, "resume"), (600, "catch-up"), (5, "pause")] {
        let shell = upgraded_while_running(outage_s);
        let _up = shell.up(".");
        // Its own amendment shows that the council has made entries since the founding.
        eventually(|| {
            shell.run("amend status --json").out.contains("\"crews_edition\":1").then_some(())
        });
        let clock =
            eventually(|| Some(shell.run("clock").out).filter(|it| it.contains("the world is")));
        assert!(clock.contains("interrupted"), "{clock}");
        let has_ended = |out: String| out.contains("the world is") && !out.contains("interrupted");
        eventually(|| {
            shell.run(&format!("clock {change}"));
            has_ended(shell.run("clock").out).then_some(())
        });
    }
}
