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
#[should_panic(expected = "known issue R712")]
fn a_world_that_bears_long_outages_comes_back_interrupted_too() {
    let shell = upgraded_while_running(600);
    let _up = shell.up(".");
    let clock =
        eventually(|| Some(shell.run("clock").out).filter(|it| it.contains("the world is")));
    assert!(clock.contains("interrupted"), "known issue R712: it runs on");
}

#[test]
fn a_world_that_is_upgraded_at_once_with_its_clock_running_comes_back_interrupted() {
    let shell = upgraded_while_running(5);
    let _up = shell.up(".");
    eventually(|| shell.run("clock").out.contains("interrupted").then_some(()));
}
