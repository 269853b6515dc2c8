//! `baton up`.

use std::{
    env,
    fs::{self, File},
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, ExitCode, Stdio},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use baton_client::{Alarms, Client};
use baton_protocol::{AgencyId, Party, ServerId, World};
use baton_setup::WorldFolder;

use crate::{
    connection::keep_amendments,
    output::{remark, say},
    own_server::HistoryBudget,
    stop,
    view::{ClockView, ServerView},
    world_path::open_world,
};

const GLANCE: Duration = Duration::from_millis(50);
/// How long a silent server is waited for, when all are asked how they are.
const SURVEY_TIME: Duration = Duration::from_secs(1);
/// How long servers get to stop by themselves.
const GRACE: Duration = Duration::from_secs(10);

/// Run all the servers whose keys are in a world's folder, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton up town

Each server is a process of its own, and logs to logs/server-N.log. One that ends is reported and
not restarted, so you can kill a leader and watch the rest go on. None outlives this command.
A second `baton up` starts the servers that are not running. A region that stalls is reported.
A server that has been replaced may still have its vote, so it runs while its key and disk are here.")]
pub struct Up {
    /// The world's folder
    #[arg(default_value = ".")]
    world: PathBuf,
    #[command(flatten)]
    history: HistoryBudget,
}

impl Up {
    pub fn run(self) -> Result<ExitCode> {
        let (world, folder) = open_world(&self.world)?;
        let mut servers = folder.own_servers(&world);
        servers.extend(own_leavers(&world, &folder));
        ensure!(!servers.is_empty(), "{} has no server's key", self.world.display());
        keep_amendments(&folder, &world);
        let surveyor = Surveyor::new(&world, &folder);
        for server in surveyor.answering(&servers) {
            servers.retain(|own| *own != server);
            say(format!("{} is running already", ServerView::new(&world, server)))?;
        }
        ensure!(!servers.is_empty(), "every server is running already");
        let (stop, stopped) = mpsc::channel();
        stop::on_signal(move || _ = stop.send(()))?;

        let mut running = Running(Vec::new());
        let leavers = Vec::from_iter(servers.extract_if(.., |it| world.edition().is_retired(*it)));
        for server in servers {
            running.0.push(Process::start(&self, &world, &folder, server)?);
        }
        for process in &mut running.0 {
            say(process.await_ready()?)?;
        }
        // They go last, so that none takes a port from the others. One that cannot start is no
        // reason to stop the rest, since it may have handed its seats over long ago.
        for leaver in leavers {
            match running.add(Process::start(&self, &world, &folder, leaver)?) {
                Ok(ready) => {
                    say(ready)?;
                    remark(format!(
                        "{} has been replaced, and runs in case it still has its vote. Destroy its \
                         key, {}, once `baton amend status` says that every group is whole",
                        ServerView::new(&world, leaver),
                        folder.key_file(&world, Party::Server(leaver)).display()
                    ));
                }
                Err(why) => remark(format!("{why}. It has been replaced, and is left out")),
            }
        }
        ensure!(!running.0.is_empty(), "no server has started");
        say(match running.0.len() {
            1 => "The server is up. Ctrl-C stops it.".to_owned(),
            count => format!("All {count} servers are up. Ctrl-C stops them."),
        })?;
        thread::spawn(move || surveyor.report_stalls());

        while stopped.recv_timeout(GLANCE).is_err() {
            running.0.retain_mut(|process| match process.child.try_wait() {
                Ok(Some(how)) => {
                    let (name, log) = (&process.name, process.log.display());
                    remark(format!("{name} has ended ({how}): see {log}"));
                    false
                }
                _ => true,
            });
            ensure!(!running.0.is_empty(), "every server has ended");
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Our retired servers that may still have a vote. Each keeps it until its regions adopt the amendment,
/// and while the other servers are down too, nobody can say whether they have.
///
/// One that has lost its disk could not vote before its group had a quorum without it.
fn own_leavers(world: &World, folder: &WorldFolder) -> Vec<ServerId> {
    let edition = world.edition();
    let address = |server| &edition.server(server).address;
    let may_vote = |server: &ServerId| {
        edition.is_retired(*server)
            && world.region_ids().any(|region| edition.former_group(region).contains(server))
            && folder.key_file(world, Party::Server(*server)).exists()
            && folder.data_folder(*server).exists()
            && edition.active_servers().all(|other| address(other) != address(*server))
    };
    edition.server_ids().filter(may_vote).collect()
}

/// Asks the servers how they are. It learns nothing if the folder has no agency's key to ask with.
struct Surveyor(Option<Client>);

impl Surveyor {
    fn new(world: &Arc<World>, folder: &WorldFolder) -> Self {
        let connect = |agency: &AgencyId| {
            let key = folder.read_key(world, Party::Agency(*agency)).ok()?;
            Client::connect_to_read(world.clone(), &key).ok()
        };
        Self(folder.own_agencies(world).first().and_then(connect))
    }

    fn answering(&self, servers: &[ServerId]) -> Vec<ServerId> {
        let reports = self.0.as_ref().and_then(|it| it.status(servers, SURVEY_TIME).wait().ok());
        reports.into_iter().flatten().filter_map(|(id, report)| report.map(|_| id)).collect()
    }

    /// Says so if the servers are up and nothing will happen.
    fn report_clock(&self) {
        let Some(client) = &self.0 else { return };
        if let Ok(time) = client.confirm_time(&[], GRACE).wait()
            && time.check_running().is_err()
        {
            remark(ClockView::of(client, time));
        }
    }

    fn report_stalls(&self) {
        let Some(client) = &self.0 else { return };
        let (world, mut alarms) = (client.world(), Alarms::default());
        self.report_clock();
        loop {
            thread::sleep(Alarms::survey_gap(world));
            let mut reports = client.survey(SURVEY_TIME).unwrap_or_default();
            reports.extend(client.ask_leavers(&reports, SURVEY_TIME).wait().unwrap_or_default());
            alarms.update(world, &reports, &client.behind_with(&reports)).iter().for_each(remark);
        }
    }
}

struct Process {
    name: ServerView,
    log: PathBuf,
    child: Child,
}

impl Process {
    fn start(up: &Up, world: &World, folder: &WorldFolder, server: ServerId) -> Result<Self> {
        let log = folder.log_file(server);
        log.parent().map(fs::create_dir_all).transpose()?;
        let log_file = File::options().create(true).append(true).open(&log);
        let child = Command::new(env::current_exe()?)
            .args(["serve", "--until-end-of-input", "--world"])
            .arg(&up.world)
            .args(["--history-mib", &up.history.history_mib.to_string()])
            .arg("--key")
            .arg(folder.key_file(world, Party::Server(server)))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log_file.with_context(|| log.display().to_string())?)
            // With each server in its own process group, Ctrl-C reaches only us, and no server is
            // reported as having failed.
            .process_group(0)
            .spawn()
            .context("cannot start a server's process")?;
        Ok(Self { name: ServerView::new(world, server), log, child })
    }

    /// Waits for the line that the server prints when it is listening, and adds its process id.
    fn await_ready(&mut self) -> Result<String> {
        let output = self.child.stdout.take().expect("its output is piped");
        if let Some(line) = BufReader::new(output).lines().next() {
            return Ok(format!("{}, as process {}", line?, self.child.id()));
        }
        let log = fs::read_to_string(&self.log)?;
        let last_words = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
        bail!("{} did not start: {last_words}", self.name)
    }
}

/// Stops the servers however `up` ends.
struct Running(Vec<Process>);

impl Running {
    /// Keeps a server if it gets as far as listening, and returns the line that says so.
    fn add(&mut self, mut process: Process) -> Result<String> {
        let ready = process.await_ready();
        match ready {
            Ok(_) => self.0.push(process),
            Err(_) => _ = process.child.kill().and_then(|()| process.child.wait()),
        }
        ready
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|process| drop(process.child.stdin.take()));
        let deadline = Instant::now() + GRACE;
        for Process { child, .. } in &mut self.0 {
            while matches!(child.try_wait(), Ok(None)) && Instant::now() < deadline {
                thread::sleep(GLANCE);
            }
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}
