//! The servers on this machine: their folders, their processes, and the harm done from outside.

mod baton;
mod cost;
mod cpu_limit;
mod damage;
mod fault_cost;
mod net_cost;
mod process;
mod rations;
mod slow_disk;
mod sockets;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, anyhow, ensure};
pub use baton::Baton;
use baton_protocol::{EditionId, Party, ServerId};
use baton_setup::WorldFolder;
use bytes::Bytes;
use cost::Meter;
pub use cost::Rises;
use fault_cost::FaultMeters;
use net_cost::{Directory, NetMeter};
use process::{Launch, Process};
use rations::Rations;
use rayon::prelude::*;
use slow_disk::SlowDisk;
use sockets::SocketTable;

use crate::{
    Stage,
    faults::{self, Act, Episode, Orders, Schedule},
    links::{Links, Site},
    report::{Cost, LinksReport, ServerCost},
    scenario::Harm,
    seed::Purpose,
};

/// Each running server's process.
type Pids = BTreeMap<ServerId, u32>;

/// Writes a world's folder, in which each of these servers has its key and a disk with its regions' genesis.
pub fn provision(
    stage: &Stage,
    root: &Path,
    servers: &[ServerId],
    genesis: &[Bytes],
) -> Result<()> {
    let (world, folder) = (&stage.world, WorldFolder::new(root));
    servers.par_iter().try_for_each(|&server| -> Result<()> {
        let key = &stage.server_keys[server.index()];
        folder.write_key(world, Party::Server(server), key)?;
        let disk = Arc::new(baton_server::Folder::open(folder.data_folder(server))?);
        Ok(baton_server::init(world, key, disk, |region| Ok(genesis[region.index()].to_vec()))?)
    })?;
    for newcomer in stage.scenario.newcomers() {
        fs::create_dir_all(folder.data_folder(newcomer.id))?;
    }
    // A server that lies has its whole agency behind it.
    for (key, agency) in stage.agency_keys.iter().zip(0..) {
        folder.write_key(world, Party::Agency(baton_protocol::AgencyId(agency)), key)?;
    }
    // Last, so that a folder with a world file is one that is ready.
    Ok(folder.write_world(world)?)
}

pub struct Fleet<'a> {
    stage: &'a Stage,
    baton: &'a Baton,
    root: PathBuf,
    listeners: BTreeMap<ServerId, SocketAddr>,
    links: Option<&'a Links>,
    slow_disk: Option<SlowDisk>,
    rations: Rations,
    /// The newest edition whose servers have their keys.
    edition: EditionId,
    running: BTreeMap<ServerId, Process>,
    /// Servers that ended by themselves, with how. They stay down.
    crashed: BTreeMap<ServerId, String>,
    copying: Option<JoinHandle<std::io::Result<()>>>,
    meter: Option<Meter>,
    fault_meters: FaultMeters,
}

impl<'a> Fleet<'a> {
    /// No server runs until [`Self::obey`] is called.
    pub fn new(
        stage: &'a Stage,
        baton: &'a Baton,
        root: &Path,
        listeners: BTreeMap<ServerId, SocketAddr>,
        links: Option<&'a Links>,
    ) -> Result<Self> {
        let slow_disk = SlowDisk::for_scenario(&stage.scenario).context("cannot slow the disks")?;
        let (running, crashed, copying, meter, fault_meters) = Default::default();
        Ok(Self {
            stage,
            baton,
            root: root.into(),
            listeners,
            links,
            slow_disk,
            rations: Rations::default(),
            edition: stage.world.edition().id(),
            running,
            crashed,
            copying,
            meter,
            fault_meters,
        })
    }

    fn launch(&self, server: ServerId) -> Launch<'_> {
        let plain = Orders::unneeded_for(server, self.stage).then_some(self.baton);
        let site = Site::of(self.stage.world.edition().agency_of(server));
        let namespace = self.links.map(|links| links.namespace(site));
        let (listen, slow_disk) = (self.listeners[&server], self.slow_disk.as_ref());
        Launch { root: &self.root, server, listen, plain, namespace, slow_disk }
    }

    /// Those that have been members so far.
    fn members(&self) -> Vec<ServerId> {
        let edition =
            self.stage.world.edition_named(self.edition).expect("it came from this world");
        edition.server_ids().filter(|server| self.listeners.contains_key(server)).collect()
    }

    /// Starts any servers that an amendment has just added, on empty disks.
    pub fn start_newcomers(&mut self, on: &[&Episode]) -> Result<()> {
        let (world, folder) = (&self.stage.world, WorldFolder::new(&self.root));
        if self.edition == world.edition().id() {
            return Ok(());
        }
        let known = self.members().len();
        self.edition = world.edition().id();
        folder.write_amendments(world)?;
        for (agency, key) in self.stage.keys_in(world) {
            if folder.read_key(world, Party::Agency(agency)).is_err() {
                let name = &world.edition().agency(agency).name;
                baton_setup::write_key(&folder.later_key_file(name, &key.public()), &key)?;
            }
        }
        for &server in &self.members()[known..] {
            folder.write_key(
                world,
                Party::Server(server),
                &self.stage.server_keys[server.index()],
            )?;
        }
        self.obey(on, &[])
    }

    /// Makes every process what these faults call for: gone, paused, under orders, or well.
    /// `starting` are those among them whose damage to disks is still to be done.
    pub fn obey(&mut self, on: &[&Episode], starting: &[&Episode]) -> Result<()> {
        // Look for crashes first. Otherwise a server that had just crashed would pass for killed.
        self.notice_crashes();
        self.note_usage();
        let Stage { scenario, world, .. } = self.stage;
        if let Some(links) = self.links {
            links.impair(|agency| faults::impairment(world, agency, on));
        }
        let victims = |of: fn(Harm) -> bool| -> BTreeSet<ServerId> {
            on.iter().filter(|e| of(e.fault.harm)).flat_map(|e| e.who.iter().copied()).collect()
        };
        let (down, paused) = (victims(Harm::ends_process), victims(|harm| harm == Harm::Pause));
        let living = self.pids();
        let mut dying: Vec<_> =
            down.iter().filter_map(|server| self.running.remove(server)).collect();
        dying.iter_mut().for_each(Process::kill);
        for server in self.members() {
            if down.contains(&server) || self.crashed.contains_key(&server) {
                continue;
            }
            if let Some(disk) = &mut self.slow_disk {
                disk.set(server, faults::sync_ms(server, on)).context("cannot slow a disk")?;
            }
            if !self.running.contains_key(&server) {
                let process = self.launch(server).start().context("cannot start a server")?;
                self.running.insert(server, process);
            }
            let process = self.running.get_mut(&server).expect("it was just started");
            process.order(Orders::for_server(server, scenario, world, on));
            let cores = self.rations.cores(server, on);
            process.hinder(paused.contains(&server), cores).context("cannot signal a server")?;
        }
        if let Some(meter) = &mut self.meter {
            meter.processes.read(&Vec::from_iter(dying.iter().map(Process::id)));
        }
        let servers = Vec::from_iter(self.listeners.keys().copied());
        self.fault_meters.follow(on, &servers, &living, baton_transport::now().unix_us);
        drop(dying);
        starting.iter().try_for_each(|episode| self.damage(episode))
    }

    fn damage(&mut self, episode: &Episode) -> Result<()> {
        if episode.fault.harm == Harm::Rollback
            && let Some(copying) = self.copying.take()
        {
            copying.join().map_err(|_| anyhow!("copying the disks panicked"))??;
        }
        for &server in episode.who.iter().filter(|server| self.listeners.contains_key(server)) {
            let data = WorldFolder::new(&self.root).data_folder(server);
            let mut rng = Purpose::Damage
                .rng(self.stage.scenario.seed, episode.number << 16 | server.index());
            let old = self.old_copy(episode.number, server);
            let done = match episode.fault.harm {
                Harm::Wipe => damage::empty(&data),
                Harm::Corrupt => damage::corrupt(&data, &mut rng),
                Harm::Rollback => damage::empty(&data).and_then(|()| fs::rename(old, &data)),
                _ => Ok(()),
            };
            done.with_context(|| format!("cannot {} {}", episode.fault, data.display()))?;
        }
        Ok(())
    }

    fn old_copy(&self, fault: usize, server: ServerId) -> PathBuf {
        self.root.join(format!("old/fault-{fault}-server-{server}"))
    }

    /// Starts to copy the disks that a fault may roll back.
    pub fn keep_old_disks(&mut self) {
        let mut copies = Vec::new();
        for (n, fault) in self.stage.scenario.faults.iter().enumerate() {
            let ours =
                self.stage.candidates(n).into_iter().filter(|s| self.listeners.contains_key(s));
            for server in ours.filter(|_| fault.harm == Harm::Rollback) {
                copies.push((
                    WorldFolder::new(&self.root).data_folder(server),
                    self.old_copy(n, server),
                ));
            }
        }
        // A share that was restarted has its copies already.
        copies.retain(|(_, copy)| !copy.exists());
        let copy_all =
            move || copies.par_iter().try_for_each(|(from, to)| damage::copy_live(from, to));
        self.copying = Some(thread::spawn(copy_all));
    }

    pub fn start_meter(&mut self, now_us: i64) {
        let tables = match self.links {
            Some(links) => links.namespaces().iter().map(|it| it.run(SocketTable::open)?).collect(),
            None => SocketTable::open().map(|table| vec![table]),
        };
        let (directory, pids) = (Directory::new(self.stage, &self.listeners), self.pids());
        let net = tables.and_then(|tables| NetMeter::start(directory, tables, &pids));
        self.meter = Some(Meter::start(net.ok(), &pids, now_us));
        self.links.map(Links::take_report);
    }

    pub fn stop_meter(&mut self, now_us: i64) -> Result<(Cost, Option<LinksReport>)> {
        let pids = self.pids();
        let cost = self.meter.take().map(|meter| meter.finish(&pids, now_us));
        ensure!(
            self.slow_disk.is_none() || !pids.values().any(|pid| SlowDisk::is_ignored_by(*pid)),
            "sync_ms needs servers that are linked dynamically, and /proc"
        );
        Ok((cost.unwrap_or_default(), self.links.map(Links::take_report)))
    }

    fn pids(&self) -> Pids {
        self.running.iter().map(|(server, process)| (*server, process.id())).collect()
    }

    /// By fault.
    pub fn worst_honest_servers(&self, schedule: &Schedule) -> Vec<ServerCost> {
        (0..schedule.fault_count()).map(|fault| self.fault_meters.worst(fault)).collect()
    }

    /// Reads the meters, and notices any server that has ended by itself.
    pub fn look(&mut self) {
        let pids = self.pids();
        self.meter.iter_mut().for_each(|meter| meter.read(&pids));
        self.fault_meters.read(&pids);
        self.note_usage();
        self.notice_crashes();
    }

    fn note_usage(&mut self) {
        for (server, pid) in self.pids() {
            if let Ok(used) = cpu_limit::cpu_time(pid) {
                self.rations.note(server, pid, used, baton_transport::now().unix_us);
            }
        }
    }

    fn notice_crashes(&mut self) {
        let ended =
            |(server, process): (&ServerId, &mut Process)| Some((*server, process.ended()?));
        for (server, status) in Vec::from_iter(self.running.iter_mut().filter_map(ended)) {
            self.running.remove(&server);
            let log = fs::read_to_string(self.launch(server).log_file()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let last_words = lines[lines.len().saturating_sub(4)..].join("\n    ");
            let account = format!("server {server} ended by itself ({status}):\n    {last_words}");
            self.crashed.insert(server, account);
        }
    }

    pub fn crashes(&self) -> Vec<String> {
        self.crashed.values().cloned().collect()
    }

    pub fn is_wrecked(&self) -> bool {
        self.crashed.len() == self.members().len()
    }

    /// What the liars have logged, by fault.
    pub fn acts(&self, schedule: &Schedule) -> Vec<u64> {
        let mut acts = vec![0; schedule.fault_count()];
        for server in self.members() {
            let log = fs::read_to_string(self.launch(server).acts_file()).unwrap_or_default();
            // A liar may be killed in the middle of a line.
            for act in log.lines().filter_map(|line| serde_json::from_str::<Act>(line).ok()) {
                acts.get_mut(act.fault).into_iter().for_each(|count| *count += act.count);
            }
        }
        acts
    }
}

impl Drop for Fleet<'_> {
    fn drop(&mut self) {
        self.running.values_mut().for_each(Process::kill);
        self.copying.take().map(JoinHandle::join);
    }
}
