//! `baton up`.

use std::{
    env,
    fs::{self, File},
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitCode, Stdio},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use baton_client::{Alarms, Client, Report};
use baton_protocol::{AgencyId, Party, ServerId, World};
use baton_setup::WorldFolder;

use crate::{
    output::{remark, say},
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
A second `baton up` starts the servers that are not running. A region that stalls is reported.")]
pub struct Up {
    /// The world's folder
    #[arg(default_value = ".")]
    world: PathBuf,
}

impl Up {
    pub fn run(self) -> Result<ExitCode> {
        let (world, folder) = open_world(&self.world)?;
        let mut servers = folder.own_servers(&world);
        ensure!(!servers.is_empty(), "{} has no server's key", self.world.display());
        let surveyor = Surveyor::new(&world, &folder);
        for (server, _) in surveyor.survey().into_iter().filter(|(_, report)| report.is_some()) {
            if servers.extract_if(.., |own| *own == server).count() > 0 {
                say(format!("{} is running already", ServerView::new(&world, server)))?;
            }
        }
        ensure!(!servers.is_empty(), "every server is running already");
        let (stop, stopped) = mpsc::channel();
        stop::on_signal(move || _ = stop.send(()))?;

        let mut running = Running(Vec::new());
        for server in servers {
            running.0.push(Process::start(&self.world, &world, &folder, server)?);
        }
        for process in &mut running.0 {
            say(format!("{}, as process {}", process.await_ready()?, process.child.id()))?;
        }
        say(match running.0.len() {
            1 => "The server is up. Ctrl-C stops it.".to_owned(),
            count => format!("All {count} servers are up. Ctrl-C stops them."),
        })?;
        thread::spawn(move || surveyor.report_stalls(&world));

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

    fn survey(&self) -> Vec<(ServerId, Option<Report>)> {
        let Some(client) = &self.0 else { return Vec::new() };
        let servers = Vec::from_iter(client.world().edition().active_servers());
        client.status(&servers, SURVEY_TIME).wait().unwrap_or_default()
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

    fn report_stalls(&self, world: &World) {
        let mut alarms = Alarms::default();
        self.report_clock();
        while self.0.is_some() {
            thread::sleep(Alarms::survey_gap(world));
            alarms.update(world, &self.survey()).iter().for_each(remark);
        }
    }
}

struct Process {
    name: ServerView,
    log: PathBuf,
    child: Child,
}

impl Process {
    fn start(path: &Path, world: &World, folder: &WorldFolder, server: ServerId) -> Result<Self> {
        let log = folder.log_file(server);
        log.parent().map(fs::create_dir_all).transpose()?;
        let log_file = File::options().create(true).append(true).open(&log);
        let child = Command::new(env::current_exe()?)
            .args(["serve", "--until-end-of-input", "--world"])
            .arg(path)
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

    /// Waits for the line that the server prints when it is listening, and returns it.
    fn await_ready(&mut self) -> Result<String> {
        let output = self.child.stdout.take().expect("its output is piped");
        if let Some(line) = BufReader::new(output).lines().next() {
            return Ok(line?);
        }
        let log = fs::read_to_string(&self.log)?;
        let last_words = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
        bail!("{} did not start: {last_words}", self.name)
    }
}

/// Stops the servers however `up` ends.
struct Running(Vec<Process>);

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
