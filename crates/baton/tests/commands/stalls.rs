//! A stall on real processes is loud: in the log, the metrics, `/healthz` and `baton status`.

use crate::{
    exercise::Exercise,
    servers::Servers,
    stall_checks::{await_recovery, await_stall, check_server_says},
    world::with_world,
};

#[test]
fn a_group_that_has_lost_its_quorum_says_who_is_missing() {
    let shell = with_world("--grid 2x1 --population 500");
    let mut servers = Servers::start(&shell, 4);
    let exercise = Exercise::start(&shell);
    [2, 3].into_iter().for_each(|server| drop(servers.process(server)));

    assert_eq!(await_stall(&shell)["regions"][0]["stall"]["reason"], "no_quorum");
    let words = "no quorum: nothing is heard from servers 2, 3";
    check_server_says(&shell, &servers, "no_quorum", words);
    let text = shell.ends_with(1, "status").out;
    assert!(text.contains(&format!("server 1 (agency-1) says: {words}")), "{text}");

    servers.serve(2);
    await_recovery(&shell, 3);
    exercise.finish();
}
