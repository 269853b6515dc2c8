//! `baton serve`.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use anyhow::{Context, Result};
use baton_protocol::World;
use baton_region::StandardRules;
use baton_server::{
    Config, CounterFolders, FileCounter, Node, SEGMENT_BYTES, ServerError, note_second_store,
};
use baton_setup::{FileError, WorldFolder};
use baton_transport::{Endpoint, now};
use signal_hook::consts::SIGXFSZ;

use crate::{
    held_edition::HeldEdition,
    monitor::Monitor,
    output::say,
    own_server::{HistoryBudget, OwnServer, ServerPaths},
    stop,
};

/// Run one server, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton serve --world ours --key ours/keys/fire.server-0.key --data /var/lib/baton

It prints a line when it is listening, and logs to standard error. With an empty data folder it
rejoins from its peers: that is how a lost disk is replaced. Then also give --edition, with the id
that `baton status` printed when `baton amend status` last exited with 0. See docs/operating.md.")]
pub struct Serve {
    #[command(flatten)]
    server: ServerPaths,
    /// [default: the port in the world file, on all interfaces unless its address is loopback]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    // The pages feed the alerts, and tell an operator when the next server may be stopped. That
    // gain was not measured. They are off because they have no password. Turn them on in any real
    // exercise, on a private address, as deploy/baton-server.service does. No journal entry
    // discusses the default, but journal/bugs/O1-ok-on-an-empty-disk.md shows what depends on
    // /healthz.
    /// Serve Prometheus metrics at /metrics, and health at /healthz, to anyone who can reach this
    #[arg(long, env = "BATON_METRICS", value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    history: HistoryBudget,
    #[command(flatten)]
    edition: HeldEdition,
    /// Where it keeps the counter that shows whether its disk is old. A snapshot of the data should
    /// not include it [default: the key's folder]
    #[arg(long, env = "BATON_COUNTER", value_name = "FOLDER")]
    counter: Option<PathBuf>,
    /// Where it keeps that counter while it runs: a folder in memory, which outlasts the process
    /// [default: /dev/shm/baton-UID]
    #[arg(long, env = "BATON_RUN_FOLDER", value_name = "FOLDER")]
    run_folder: Option<PathBuf>,
    // With this a power cut leaves no doubt, so a group goes on by itself though a mate stays dead.
    // It is off because it takes a second device, which only an operator can name. Turn it on wherever
    // there is one, as deploy/baton-server.service does. See journal/second-store.md.
    /// Sync each write of the log in the --counter folder too, so that a power cut needs no operator.
    /// That folder must be on another volume than the data. Use it in any real exercise
    #[arg(long, env = "BATON_SECOND_STORE")]
    second_store: bool,
    // It is only read so that a service which still has it starts after an upgrade, and is told.
    #[arg(long, env = "BATON_ONE_VOTE", hide = true)]
    one_vote: bool,
    // With this the server ends with its parent, even if that is killed, so none is left running.
    // The gain was not measured. It is off because a service has no input, and would stop at once.
    // Turn it on when a program starts the server with a pipe, as `baton up` does. No journal entry
    // discusses it.
    /// Also stop when standard input ends
    #[arg(long, hide = true)]
    until_end_of_input: bool,
}

impl Serve {
    pub fn run(self) -> Result<ExitCode> {
        let beside_key = self.server.key.parent().map(Path::to_owned).unwrap_or_default();
        let server = self.server.open()?;
        let counter_folders = CounterFolders {
            data: server.data.clone(),
            lasting: Path::new(".").join(self.counter.unwrap_or(beside_key)),
            volatile: self.run_folder,
            is_second_store: self.second_store,
        };
        keep_amendments_off_the_disk(&server, &counter_folders.lasting);
        let (world, name) = (&server.world, server.name());
        let edition = self.edition.number_in(world)?;
        let public = &world.edition().server(server.id).address;
        let address = self.listen.unwrap_or_else(|| local_side(public));
        let mut endpoint = Endpoint::new(world.clone(), &server.key, Some(address))?;
        let address = endpoint.address().unwrap_or(address);

        let stopping = Arc::new(AtomicBool::new(false));
        let (flag, waker) = (stopping.clone(), endpoint.waker());
        let stop = move || {
            flag.store(true, Ordering::Relaxed);
            waker.wake();
        };
        if self.until_end_of_input {
            stop::on_end_of_input(stop.clone())?;
        }
        stop::on_signal(stop)?;
        // Handle this signal, so that passing a limit on file size is a failed write and does not
        // kill the process silently.
        signal_hook::flag::register(SIGXFSZ, Arc::default())?;
        let monitor = Monitor::new(world.clone(), server.id);
        let metrics = self.metrics.map(|address| monitor.listen(address)).transpose()?;

        let (mut node, counter) = server.with_disk(|disk| {
            let opened = FileCounter::open(world, server.id, &counter_folders);
            let opened = Arc::new(opened.map_err(ServerError::SecondStore)?);
            opened.second_store().map(|store| note_second_store(&*disk, store)).transpose()?;
            let (world, key, rules) = (world.clone(), server.key.clone(), Arc::new(StandardRules));
            let (counter, entropy, segment_bytes) = (opened.clone(), rand::random(), SEGMENT_BYTES);
            let (disk, history_bytes) = (monitor.watch_disk(disk), self.history.bytes());
            let config =
                Config { world, key, rules, disk, counter, entropy, segment_bytes, history_bytes };
            Ok((Node::start(config, now())?, opened))
        })?;
        if self.one_vote {
            tracing::warn!(
                "--one-vote has been removed and has no effect: every replica group takes two votes. Take it, or BATON_ONE_VOTE, out of this server's settings"
            );
        }
        node.hold_to(edition);
        // A leaver still has the regions that have yet to hand its seats over.
        let regions = node.status().replicas.len();
        tracing::info!(world = %world.id(), %address, regions, "{name} has started");
        say(format!("{name} is listening on {address}, with {regions} regions"))?;
        if let Some(address) = metrics {
            say(format!("its metrics are at http://{address}/metrics"))?;
        }
        mark_disk_at_first_vote(&server, monitor.clone())?;
        let served = baton_server::serve(monitor.watch(node, &mut endpoint), endpoint, &stopping);
        if let Err(error) = counter.close() {
            tracing::warn!(%error, "the counter was not saved, so after a reboot the disk counts as possibly rolled back");
        }
        served.with_context(|| format!("{name} failed"))?;
        tracing::info!("{name} has stopped");
        Ok(ExitCode::SUCCESS)
    }
}

/// With its disk a server would lose its mates' present keys and addresses, and its world's folder may be
/// read-only. So it keeps a copy of the amendments beside its counter.
fn keep_amendments_off_the_disk(OwnServer { world, id, .. }: &OwnServer, lasting: &Path) {
    let folder = WorldFolder::beside_counter(lasting, world, *id);
    if let Err(FileError { path, .. }) = folder.read_amendments(world) {
        tracing::warn!(path = %path.display(), "a copy of a reconfiguration is unreadable, and will be written anew");
    }
    let keep = move |world: &World| {
        if let Err(error) = folder.rewrite_amendments(world) {
            tracing::warn!(%error, "with no copy of the reconfigurations, a new disk may not find its peers");
        }
    };
    keep(world);
    world.on_amendment(keep);
}

/// A server that began on an empty folder has no mark, so `baton init-disks` would replace its disk.
/// It gets none before it votes, so that an operator who has forgotten that command can still run it.
fn mark_disk_at_first_vote(server: &OwnServer, monitor: Monitor) -> Result<()> {
    let (world, folder, id) = (server.world.clone(), server.folder.clone(), server.id);
    if folder.own_servers(&world).contains(&id) && matches!(folder.disk_made(&world, id), Ok(None))
    {
        thread::Builder::new().name("mark".into()).spawn(move || {
            monitor.await_voting();
            if let Err(error) = folder.mark_disk(&world, id) {
                tracing::warn!(%error, "`baton init-disks` cannot tell that this server has voted");
            }
        })?;
    }
    Ok(())
}

/// Where to listen in order to be reached at `address`, which may be a router's and not ours.
fn local_side(address: &str) -> SocketAddr {
    let (host, port) = address.rsplit_once(':').expect("the world file has only host:port");
    let ip = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        // A name may have addresses of both families, and this takes in both.
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, port.parse().expect("the world file has only valid ports"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_loopback_address_is_listened_on_as_it_is() {
        for (address, expected) in [
            ("127.0.0.1:1", "127.0.0.1:1"),
            ("[::1]:2", "[::1]:2"),
            ("localhost:3", "127.0.0.1:3"),
            ("203.0.113.9:4", "0.0.0.0:4"),
            ("[2001:db8::1]:5", "[::]:5"),
            ("baton.example.org:6", "[::]:6"),
        ] {
            assert_eq!(super::local_side(address).to_string(), expected);
        }
    }
}
