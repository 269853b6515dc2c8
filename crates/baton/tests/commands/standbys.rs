//! A standby on real processes, from the world file to its takeover.

use crate::{
    amendments::signed,
    servers::Servers,
    shell::{eventually, list},
    world::{all_voting, with_waiting_world, with_world},
};

#[test]
fn a_standby_is_shown_takes_over_and_voids_no_draft() {
    let shell = with_world("--grid 1x1 --standbys 1 --standby-after 5");
    let mut servers = Servers::start(&shell, 4);
    servers.serve_with(4, "--key keys/agency-0.server-1.key");
    all_voting(&shell);
    assert!(shell.ok("status").contains("standbys: server 4 (agency-0)"));
    assert!(list(&shell.json("clock auto-resume")["dissenting"]).is_empty());
    let file = signed(&shell, "quota agency-2 --entities-max 7", &[1, 2, 3]);
    shell.ok("amend draft more.toml add-server agency-1 127.0.0.1:9 --agency agency-1");
    let moved = shell.ok("amend draft move.toml move 0 --from 0 --to 4");
    assert!(moved.contains("uses up the standby server 4 (agency-0)"), "{moved}");

    servers.stop(0);
    let is_taken_over = || {
        let status = shell.run("status");
        status.code == Some(0) && status.out.contains("took the place of server 0")
    };
    eventually(|| is_taken_over().then_some(()));
    assert_eq!(shell.json(&format!("amend submit {file} --no-wait"))["edition"], 2);
    assert!(shell.ok(&format!("amend show {file}")).ends_with("It has been enacted.\n"));
}

#[test]
fn a_standby_says_nothing_of_the_clock_of_which_nobody_tells_it() {
    let shell = with_waiting_world("--grid 1x1 --standbys 1");
    let mut servers = Servers::start(&shell, 4);
    servers.serve_with(4, "--key keys/agency-0.server-1.key");
    shell.ok("clock start");
    let health = eventually(|| Some(servers.get(4, "/healthz")).filter(|it| it.0 == 200));
    assert_eq!(health.1.trim(), "ok");
    let gauges = [0, 4].map(|it| servers.get(it, "/metrics").1.contains("clock_interrupted"));
    assert_eq!(gauges, [true, false]);
}
