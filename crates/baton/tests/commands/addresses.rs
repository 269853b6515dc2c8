//! The addresses that servers listen on, and are reached at.

use std::{fs, process::Command};

use crate::{
    servers::key,
    shell::{Shell, eventually},
    world::with_world,
};

/// Runs a command with the shell's own `hosts` in place of the machine's.
const WITH_HOSTS: [&str; 6] =
    ["unshare", "-rm", "sh", "-c", "mount --bind hosts /etc/hosts && exec \"$@\"", "sh"];

/// A world whose servers all go by one name, which has these addresses.
fn named(addresses: &[&str]) -> Shell {
    let shell = with_world("--grid 1x1");
    (0..4).for_each(|_| shell.edit("world.toml", "\"127.0.0.1:", "\"town.test:"));
    let hosts = String::from_iter(addresses.iter().map(|it| format!("{it} town.test\n")));
    fs::write(shell.path("hosts"), hosts).unwrap();
    shell
}

#[test]
fn status_reaches_servers_whose_name_has_an_ipv6_address() {
    let unshared = Command::new("unshare").args(["-rm", "true"]).status();
    let has_ipv6 = std::net::TcpListener::bind("[::1]:0").is_ok();
    if !unshared.is_ok_and(|it| it.success()) || !has_ipv6 {
        return eprintln!("skipped: it needs IPv6, and a mount namespace");
    }
    // In the last case nothing answers at the first address, as behind a firewall that refuses IPv6.
    let both = &["::1", "127.0.0.1"][..];
    for (addresses, is_ipv4_only) in [(both, false), (&both[..1], false), (both, true)] {
        let shell = named(addresses);
        let serve = |server: u16| {
            let listen = format!("--listen 127.0.0.1:{}", shell.port() + server);
            let listen = if is_ipv4_only { &listen } else { "" };
            shell.start_under(&WITH_HOSTS, &format!("serve {} {listen}", key(server)))
        };
        let _servers = [0, 1, 2, 3].map(serve);
        eventually(|| shell.start_under(&WITH_HOSTS, "status").wait().success().then_some(()));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_server_starts_though_the_address_of_its_metrics_is_not_up_yet() {
    let shell = with_world("--grid 1x1");
    // The address is set aside for examples, so no machine has it.
    let line = format!("serve {} --metrics 198.51.100.7:9400", key(0));
    let mut server = shell.start_logged(&line, "server.log");
    assert!(server.line().contains("is listening"));
    assert!(server.line().contains("http://198.51.100.7:9400/metrics"));
    assert!(fs::read_to_string(shell.path("server.log")).unwrap().contains("waiting for it"));
}
