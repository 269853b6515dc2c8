//! What a real host does to a service: it stops reading its log, and sends it signals.

use std::{
    io::{self, Write},
    process::{Child, Stdio},
    thread,
};

use crate::{
    servers::{Servers, key},
    shell::{eventually, signal},
    world::{all_voting, with_world},
};

struct Killed(Child);

impl Drop for Killed {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_server_whose_output_nobody_reads_starts_votes_and_stops() {
    let shell = with_world("--grid 2x1");
    let mut servers = Servers::start(&shell, 4);
    servers.stop(0);
    let (_unread, pipe) = io::pipe().unwrap();
    let [mut filler, errors] = [(); 2].map(|()| pipe.try_clone().unwrap());
    thread::spawn(move || while filler.write_all(&[b'.'; 4_096]).is_ok() {});
    let mut command = shell.command(&format!("serve {}", key(0)));
    let mut server =
        Killed(command.stdin(Stdio::null()).stdout(pipe).stderr(errors).spawn().unwrap());
    all_voting(&shell);
    drop(servers.process(3));
    shell.ok("send spawn fire --at 5,5");
    assert!(signal(server.0.id(), "TERM"));
    assert!(eventually(|| server.0.try_wait().unwrap()).success());
}

#[test]
fn a_server_outlives_the_signals_of_hooks_that_rotate_logs() {
    let shell = with_world("--grid 2x1");
    let mut servers = Servers::start(&shell, 4);
    servers.stop(3);
    let server = servers.process(0);
    assert!(["HUP", "USR1", "USR2"].iter().all(|name| signal(server.id(), name)));
    shell.ok("send spawn fire --at 5,5");
    assert!(server.end("TERM").success());
}
