//! One server's process, which does not outlive this value, nor the thread that made it.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
};

use baton_protocol::ServerId;
use baton_setup::WorldFolder;
use rustix::process::{Pid, Signal, kill_process};

use super::{Baton, SlowDisk, cpu_limit::CpuLimit};
use crate::{faults::Orders, links::Namespace};

pub(super) struct Launch<'a> {
    pub root: &'a Path,
    pub server: ServerId,
    pub listen: SocketAddr,
    /// The program to run, if the server is to be `baton serve` itself, which takes no orders.
    pub plain: Option<&'a Baton>,
    pub namespace: Option<&'a Namespace>,
    pub slow_disk: Option<&'a SlowDisk>,
}

pub(super) struct Process {
    child: Child,
    paused: bool,
    cpu_limit: Option<CpuLimit>,
    orders: Option<Orders>,
}

impl Launch<'_> {
    pub fn log_file(&self) -> PathBuf {
        WorldFolder::new(self.root).log_file(self.server)
    }

    pub fn acts_file(&self) -> PathBuf {
        self.log_file().with_extension("acts")
    }

    pub fn start(&self) -> io::Result<Process> {
        self.log_file().parent().map(fs::create_dir_all).transpose()?;
        let append = |path| File::options().create(true).append(true).open(path);
        let mut command = Command::new(env::current_exe()?);
        self.slow_disk.iter().for_each(|disk| disk.impose(self.server, &mut command));
        let child = command
            .arg("drill-server")
            .arg(self.root)
            .args(["--server", &self.server.to_string(), "--listen", &self.listen.to_string()])
            .args(["--runner", &std::process::id().to_string()])
            .args(self.plain.iter().flat_map(|baton| [Path::new("--plain"), baton.path()]))
            .args(self.namespace.iter().flat_map(|it| ["--namespace".into(), it.path()]))
            .stdin(Stdio::piped())
            .stdout(append(self.acts_file())?)
            .stderr(append(self.log_file())?)
            // Ctrl-C is for the runner, which must not take the servers' deaths for crashes.
            .process_group(0)
            .spawn()?;
        Ok(Process { child, paused: false, cpu_limit: None, orders: None })
    }
}

impl Process {
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Does not wait, so that many can die at the same moment. Dropping it waits.
    pub fn kill(&mut self) {
        let _ = self.child.kill();
    }

    /// Pauses it, or else holds it to so many cores, or else lets it run.
    pub fn hinder(&mut self, paused: bool, cores: Option<f64>) -> io::Result<()> {
        // A limit continues the process, so it must be gone before a pause begins.
        let cores = cores.filter(|_| !paused);
        self.cpu_limit.take_if(|limit| Some(limit.cores) != cores);
        if std::mem::replace(&mut self.paused, paused) != paused {
            let signal = if paused { Signal::STOP } else { Signal::CONT };
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        if let (Some(cores), None) = (cores, &self.cpu_limit) {
            self.cpu_limit = Some(CpuLimit::impose(&self.child, cores)?);
        }
        Ok(())
    }

    /// If the process has died, [`Self::ended`] will say so.
    pub fn order(&mut self, orders: Orders) {
        if self.orders.as_ref() != Some(&orders)
            && let (Some(stdin), Ok(line)) = (&mut self.child.stdin, serde_json::to_string(&orders))
        {
            let _ = stdin.write_all((line + "\n").as_bytes());
            self.orders = Some(orders);
        }
    }

    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        let _ = self.child.wait();
    }
}
