//! What a real server asks of the kernel, as strace sees it.
//!
//! Votes travel encrypted, so these tests show that nothing at all is sent between a write to the
//! log and its sync. The server's own tests show that every vote is in such a write first.
//!
//! A server that finds its disk slow hands the sync to another thread, and meanwhile sends what is
//! on disk already. Here we can then see only that the sync comes before the next write. That the
//! new votes wait for it is shown in `server/tests/servers/slow_disks.rs`.

use std::{collections::BTreeMap, env, fs, process::Command};

use crate::{
    servers::{Servers, key},
    shell::{Shell, eventually},
    world::with_world,
};

const CALLS: &str = "trace=/^(rename|pwrite|write|send|f(data)?sync)";
/// The two ways in which a flush may be synced.
const SYNCED_AT_ONCE: &str = "synced at once";
const HANDED_OVER: &str = "handed over";

/// Only CI insists on strace, since a laptop may lack it or forbid tracing.
pub fn can_trace() -> bool {
    let works = Command::new("strace").args(["-D", "-o/dev/null", "true"]).output();
    let works = works.is_ok_and(|it| it.status.success() && it.stderr.is_empty());
    if !works {
        assert!(env::var_os("CI").is_none(), "strace is missing, or may not trace");
        eprintln!("SKIPPED: it needs strace");
    }
    works
}

/// A call that succeeded, and the file or socket of its first argument.
struct Call {
    /// When it began and ended, in seconds.
    at: f64,
    ended: f64,
    name: String,
    target: String,
}

impl Call {
    fn parse(line: &str) -> Option<Self> {
        let (at, line) = line.split_once(' ')?;
        let (at, (name, arguments)) = (at.parse::<f64>().ok()?, line.split_once('(')?);
        let took: f64 = line.rsplit_once('<')?.1.strip_suffix('>')?.parse().ok()?;
        let target = arguments.trim_start_matches("AT_FDCWD").split(['<', '>', '"']).nth(1)?;
        let has_succeeded = line.rsplit_once(" = ")?.1.starts_with(|c: char| c.is_ascii_digit());
        has_succeeded.then(|| Self {
            at,
            ended: at + took,
            name: name.into(),
            target: target.into(),
        })
    }

    fn writes_log(&self) -> bool {
        self.name.starts_with("pwrite") && self.target.contains("/log-")
    }

    fn syncs(&self, suffix: &str) -> bool {
        self.name.ends_with("sync") && self.target.ends_with(suffix)
    }
}

/// The calls of each thread so far, in order.
fn threads(shell: &Shell) -> Vec<Vec<Call>> {
    let files = fs::read_dir(shell.path("")).unwrap().map(|entry| entry.unwrap().path());
    let traces = files.filter(|path| path.file_stem().is_some_and(|stem| stem == "trace"));
    let texts = traces.map(|path| fs::read_to_string(path).unwrap());
    texts.map(|text| text.lines().filter_map(Call::parse).collect()).collect()
}

/// Whether a thread that does not write the log synced this write before the next one, or may yet.
fn is_handed_over(write: &Call, calls: &[&Call], threads: &[Vec<Call>]) -> bool {
    let Some(next) = calls.iter().find(|it| it.writes_log() && it.at > write.at) else {
        return true;
    };
    let others = threads.iter().filter(|calls| !calls.iter().any(Call::writes_log));
    others.flatten().any(|it| it.syncs(&write.target) && write.at < it.at && it.ended <= next.at)
}

/// Checks the order of one thread's calls, and counts what it checked. `threads` were read later.
fn check(calls: &[Call], threads: &[Vec<Call>], counts: &mut BTreeMap<&'static str, usize>) {
    // The other writes are to standard error.
    let matters = |call: &&Call| call.name != "write" || call.target.starts_with("socket:");
    let mut calls = Vec::from_iter(calls.iter().filter(matters));
    // The first sync of a new file syncs its folder too, and for a short file that is the only one.
    calls.dedup_by(|call, before| before.name == "fdatasync" && call.syncs("/server-0"));
    for &[before, call, after] in calls.array_windows() {
        let (kind, is_in_order) = match &call.name {
            _ if call.writes_log() && after.syncs(&call.target) => (SYNCED_AT_ONCE, true),
            _ if call.writes_log() => (HANDED_OVER, is_handed_over(call, &calls, threads)),
            name if name.starts_with("rename") => {
                let file = call.target.trim_start_matches('.');
                ("rename", before.syncs(file) && after.syncs("/server-0"))
            }
            _ if call.target.starts_with("socket:") => ("send", true),
            _ => continue,
        };
        let around = [before, call, after].map(|call| format!("{} {}", call.name, call.target));
        assert!(is_in_order, "{around:#?}");
        *counts.entry(kind).or_default() += 1;
    }
}

/// The syncs do nothing, so that the disk is a quick one on any machine.
#[test]
fn a_real_server_sends_nothing_between_a_write_to_its_log_and_the_sync() {
    trace_a_server(&["-e", "inject=fdatasync:retval=0"], SYNCED_AT_ONCE);
}

#[test]
fn a_real_server_with_a_slow_disk_has_each_write_synced_before_the_next() {
    trace_a_server(&["-e", "inject=fdatasync:delay_enter=3000"], HANDED_OVER);
}

/// Only flushes that are synced in this `way` count. A busy machine may bring some of the other.
fn trace_a_server(options: &[&str], way: &str) {
    if !can_trace() {
        return;
    }
    let shell = with_world("--grid 2x1");
    let mut servers = Servers::start(&shell, 4);
    // The others have no quorum without the traced server, so its votes are really being sent.
    servers.stop(3);
    servers.stop(0);
    let strace = ["strace", "-D", "-ff", "-ttt", "-T", "-y", "-s0", "-otrace", "-e", CALLS];
    let _traced = shell.start_under(&[&strace, options].concat(), &format!("serve {}", key(0)));
    let tick = || shell.run("status --json").json()["regions"][0]["tick"].as_u64();
    let halted_at = eventually(tick);
    eventually(|| {
        let mut counts =
            BTreeMap::from([SYNCED_AT_ONCE, HANDED_OVER, "send", "rename"].map(|kind| (kind, 0)));
        let (earlier, later) = (threads(&shell), threads(&shell));
        earlier.iter().for_each(|calls| check(calls, &later, &mut counts));
        let is_enough = counts[way] > 50 && counts["send"] > 50 && counts["rename"] > 0;
        (is_enough && tick() > Some(halted_at + 20)).then_some(())
    });
}

#[test]
fn a_real_server_stops_when_the_kernel_cannot_sync_its_log() {
    if !can_trace() {
        return;
    }
    let shell = with_world("--grid 2x1");
    let mut servers = Servers::start(&shell, 4);
    servers.stop(0);
    // Each thread's calls are counted apart, and only the log's thread makes this many.
    let inject = "inject=fdatasync:error=EIO:when=100";
    let strace = ["strace", "-D", "-f", "-o/dev/null", "-e", "trace=fdatasync", "-e", inject];
    let traced = shell.start_under(&strace, &format!("serve {}", key(0)));
    assert_eq!(traced.wait().code(), Some(2));
    let log = fs::read_to_string(shell.path("errors.log")).unwrap();
    assert!(log.contains("the disk failed, so the server stops"), "{log}");
}

/// A power cut could otherwise lose keys whose card has gone out.
#[test]
fn each_new_folder_is_synced_into_the_one_above_it() {
    if !can_trace() {
        return;
    }
    let shell = Shell::new();
    let strace = ["strace", "-ff", "-ttt", "-T", "-y", "-s0", "-otrace", "-e", "trace=fsync"];
    let enrol = "enrol new/ours --name fire --server 127.0.0.1:7400";
    assert!(shell.start_under(&strace, enrol).wait().success());
    let calls = threads(&shell);
    for folder in ["", "new", "new/ours", "new/ours/keys"] {
        let path = shell.path(folder).canonicalize().unwrap();
        assert!(calls.iter().flatten().any(|it| it.syncs(path.to_str().unwrap())), "{folder:?}");
    }
}
