//! Upgrading a world that has only just stopped. `tests/test_upgrade.py` has those that were stored.

use crate::{shell::eventually, world::with_waiting_world};

#[test]
fn a_world_that_is_upgraded_at_once_with_its_clock_running_comes_back_interrupted() {
    let shell = with_waiting_world("--grid 1x1 --start now --outage 5");
    shell.edit("world.toml", &format!("format = {}", baton_protocol::FORMAT), "format = 8");
    std::fs::remove_dir_all(shell.path("data")).unwrap();
    shell.ok("init-disks .");
    shell.ok("upgrade");
    let _up = shell.up(".");
    eventually(|| shell.run("clock").out.contains("interrupted").then_some(()));
}
