//! `baton up`.

use std::{
    env,
    fs::{self, File},
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitCode, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::{Party, ServerId, World};
use baton_setup::WorldFolder;

use crate::{output::say, stop, view::ServerView, world_path::open_world};

const GLANCE: Duration = Duration::from_millis(50);
/// How long servers get to stop by themselves.
const GRACE: Duration = Duration::from_secs(10);

/// Run all the servers whose keys are in a world's folder, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton up town

Each server is a process of its own, and logs to logs/server-N.log. One that ends is reported and
not restarted, so you can kill a leader and watch the rest go on. None outlives this command.")]
pub struct Up {
    /// The world's folder
    #[arg(default_value = ".")]
    world: PathBuf,
}

impl Up {
    pub fn run(self) -> Result<ExitCode> {
        let (world, folder) = open_world(&self.world)?;
        let servers = folder.own_servers(&world);
        ensure!(!servers.is_empty(), "{} has no server's key", self.world.display());
        let (stop, stopped) = mpsc::channel();
        stop::on_signal(move || _ = stop.send(()))?;

        let mut running = Running(Vec::new());
        for server in servers {
            running.0.push(Process::start(&self.world, &world, &folder, server)?);
        }
        for process in &mut running.0 {
            say(format!("{}, as process {}", process.await_ready()?, process.child.id()))?;
        }
        say(format!("All {} servers are up. Ctrl-C stops them.", running.0.len()))?;

        while stopped.recv_timeout(GLANCE).is_err() {
            running.0.retain_mut(|process| match process.child.try_wait() {
                Ok(Some(how)) => {
                    eprintln!("{} has ended ({how}): see {}", process.name, process.log.display());
                    false
                }
                _ => true,
            });
            ensure!(!running.0.is_empty(), "every server has ended");
        }
        Ok(ExitCode::SUCCESS)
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
