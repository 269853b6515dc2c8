//! Crashes, reboots, power cuts and snapshots, on real processes. To a server, a reboot is the loss of
//! its run folder.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf};

use serde_json::{Value, json};

use crate::{
    servers::{Servers, key},
    shell::{Shell, eventually, list},
    world::{all_voting, with_world},
};

/// Server 3 is dead in all these tests, so each of the others is needed.
const ALIVE: [u16; 3] = [0, 1, 2];

fn world() -> Shell {
    let mut shell = with_world("--grid 2x1");
    shell.variables.push(("BATON_RUN_FOLDER", "run".into()));
    shell
}

fn move_counter(shell: &mut Shell) -> tempfile::TempDir {
    let other_volume = tempfile::tempdir_in("/dev/shm").unwrap();
    shell.variables.push(("BATON_COUNTER", other_volume.path().display().to_string()));
    other_volume
}

fn start(shell: &Shell) -> Servers<'_> {
    let mut servers = Servers::start(shell, 4);
    servers.stop(3);
    servers
}

fn kill(servers: &mut Servers) {
    drop(ALIVE.map(|server| servers.process(server)));
}

fn reboot(shell: &Shell, servers: &mut Servers) {
    fs::remove_dir_all(shell.path("run")).unwrap();
    ALIVE.into_iter().for_each(|server| servers.serve(server));
}

fn await_progress(shell: &Shell) {
    let tick = || shell.run("status --json").json()["regions"][0]["tick"].as_u64();
    let first = eventually(tick);
    eventually(|| tick().filter(|tick| *tick > first + 20));
}

fn await_standing(shell: &Shell, server: u16, standing: &str) {
    let is_it = |it: &Value| it["server"] == server && it["standing"] == standing;
    eventually(|| {
        let status = shell.run("status --json").json();
        list(&status["regions"])
            .iter()
            .all(|it| list(&it["replicas"]).iter().any(is_it))
            .then_some(())
    });
}

#[test]
fn a_kill_needs_no_operator_and_no_run_folder() {
    let shell = with_world("--grid 2x1");
    let mut servers = start(&shell);
    kill(&mut servers);
    ALIVE.into_iter().for_each(|server| servers.serve(server));
    await_progress(&shell);
}

#[test]
fn with_a_counter_on_another_volume_a_clean_stop_and_a_reboot_need_no_operator() {
    let mut shell = world();
    let _other_volume = move_counter(&mut shell);
    let mut servers = start(&shell);
    ALIVE.into_iter().for_each(|server| servers.stop(server));
    reboot(&shell, &mut servers);
    await_progress(&shell);
}

/// A volume that is put back from a snapshot of the stopped server looks just the same.
#[test]
fn a_counter_on_the_datas_own_volume_leaves_the_disk_in_doubt_after_any_reboot() {
    let shell = world();
    let mut servers = start(&shell);
    ALIVE.into_iter().for_each(|server| servers.stop(server));
    reboot(&shell, &mut servers);
    ALIVE.into_iter().for_each(|server| await_standing(&shell, server, "doubtful"));
    servers.serve(3);
    all_voting(&shell);
}

#[test]
fn after_a_power_cut_with_a_dead_mate_the_status_names_the_command_that_ends_the_halt() {
    let shell = world();
    let mut servers = start(&shell);
    kill(&mut servers);
    reboot(&shell, &mut servers);
    ALIVE.into_iter().for_each(|server| await_standing(&shell, server, "doubtful"));
    let reason = "its disk may be old, so its vote does not count without server 3";
    eventually(|| shell.run("status").out.contains(reason).then_some(()));
    let said = shell.ends_with(1, "status").out;
    assert!(
        said.contains("DOUBTFUL: server 0") && said.contains("baton trust-disk --moved"),
        "{said}"
    );
    for server in ALIVE {
        servers.stop(server);
        shell.ok(&format!("trust-disk --moved {}", key(server)));
        servers.serve(server);
    }
    await_progress(&shell);
    servers.serve(3);
    let status = all_voting(&shell);
    assert_eq!((&status["evidence"], &status["halted_by_doubt"]), (&json!([]), &json!([])));
}

#[test]
fn with_a_second_store_a_power_cut_needs_no_operator() {
    let mut shell = world();
    shell.fails(&format!("serve {} --second-store", key(0)), "on the data's own volume");
    let _other_volume = move_counter(&mut shell);
    shell.variables.push(("BATON_SECOND_STORE", "true".into()));
    let mut servers = start(&shell);
    kill(&mut servers);
    reboot(&shell, &mut servers);
    await_progress(&shell);
}

#[test]
fn with_a_second_store_a_renamed_folder_halts_nothing_and_the_status_names_who_has_none() {
    let mut shell = world();
    let _other_volume = move_counter(&mut shell);
    let with_store = |server| format!("{} --second-store", key(server));
    let mut servers = Servers::start(&shell, 4);
    assert!(shell.ok("status").contains("no second store: server 0 (agency-0), server 1"));
    for server in ALIVE {
        servers.stop(server);
        servers.serve_with(server, &with_store(server));
    }
    assert_eq!(
        all_voting(&shell)["without_second_store"],
        json!([{"server": 3, "agency": "agency-3"}])
    );
    servers.stop(3);
    await_progress(&shell);
    kill(&mut servers);
    fs::rename(shell.path("data"), shell.path("renamed")).unwrap();
    for server in ALIVE {
        servers
            .serve_with(server, &format!("{} --data renamed/server-{server}", with_store(server)));
    }
    await_progress(&shell);
    assert!(!shell.run("status").out.contains("no second store"));
}

fn files(shell: &Shell) -> Vec<PathBuf> {
    let entries = fs::read_dir(shell.path("data/server-0")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Server 0 starts on a snapshot after a clean stop and a reboot of all, and must notice that by itself.
fn expose_a_snapshot(shell: &Shell, servers: &mut Servers) {
    servers.stop(0);
    let logs = || files(shell).into_iter().filter(|it| it.to_string_lossy().contains("/log-"));
    let snapshot = Vec::from_iter(logs().map(|path| (fs::read(&path).unwrap(), path)));
    servers.serve(0);
    await_progress(shell);
    ALIVE.into_iter().for_each(|server| servers.stop(server));
    logs().for_each(|path| fs::remove_file(path).unwrap());
    snapshot.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    fs::remove_dir_all(shell.path("run")).unwrap();
    servers.serve(0);
    let log = fs::read_to_string(shell.path("server-0.log")).unwrap();
    assert!(log.contains("the disk is older than this server's counter"), "{log}");
}

/// The mates that have seen its last votes are stopped, and its anchor stays, as in a snapshot.
#[test]
fn a_snapshot_is_found_out_with_no_mate_to_tell() {
    let mut shell = world();
    let _other_volume = move_counter(&mut shell);
    let mut servers = start(&shell);
    expose_a_snapshot(&shell, &mut servers);
    for path in files(&shell).into_iter().chain([shell.path("data/server-0")]) {
        let mode = path.metadata().map_or(0, |it| it.permissions().mode());
        assert_eq!(mode & 0o077, 0, "others can read {}", path.display());
    }
    (1..4).for_each(|server| servers.serve(server));
    assert_eq!(all_voting(&shell)["evidence"], json!([]));
}

/// Its three mates are doubtful then, and too few to readmit it.
#[test]
fn with_the_default_counter_a_snapshot_is_found_out_and_only_its_mates_are_to_be_trusted() {
    let shell = world();
    let mut servers = start(&shell);
    expose_a_snapshot(&shell, &mut servers);
    (1..4).for_each(|server| servers.serve(server));
    eventually(|| {
        let status = shell.run("status --json").json();
        let named = Vec::from_iter(list(&status["halted_by_doubt"]).iter().map(|it| &it["server"]));
        (json!(named) == json!([1, 2, 3])).then_some(())
    });
    for server in 1..4 {
        servers.stop(server);
        shell.ok(&format!("trust-disk --moved {}", key(server)));
        servers.serve(server);
    }
    await_progress(&shell);
    assert_eq!(all_voting(&shell)["evidence"], json!([]));
}

#[test]
fn after_a_power_cut_no_log_accuses_an_honest_server() {
    let shell = world();
    let mut servers = Servers::start(&shell, 4);
    drop([0, 1, 2, 3].map(|server| servers.process(server)));
    reboot(&shell, &mut servers);
    servers.serve(3);
    servers.await_all_healthy();
    await_progress(&shell);
    for server in 0..4 {
        let log = fs::read_to_string(shell.path(&format!("server-{server}.log"))).unwrap();
        assert!(log.contains("doubtful") && !log.contains("equivocat"), "{log}");
    }
}
