//! Plain `baton serve` processes, and what an operator or an accident can do to one.

use std::process::Command;

use anyhow::{Result, ensure};
use baton_protocol::{Party, RegionId, ServerId};
use rustix::process::Signal;

use super::disks;
use crate::{
    clients::Board,
    process::{Process, eventually, sleep_ms},
    record::{Disk, Fact},
    stage::{Dice, Stage},
};

pub struct Fleet<'a> {
    stage: &'a Stage,
    board: &'a Board,
    servers: Vec<Process>,
    dice: Dice,
}

fn as_server(stage: &Stage, subcommand: &str, server: ServerId) -> Command {
    let mut command = stage.baton(subcommand);
    command.arg("--key").arg(stage.files.key_file(&stage.world, Party::Server(server)));
    command
}

fn serve(stage: &Stage, server: ServerId) -> Result<Process> {
    Process::start(&mut as_server(stage, "serve", server), &stage.log(&format!("server-{server}")))
}

impl<'a> Fleet<'a> {
    pub fn start(stage: &'a Stage, board: &'a Board) -> Result<Self> {
        let servers = stage.world.edition().server_ids().map(|server| serve(stage, server));
        Ok(Self {
            stage,
            board,
            servers: servers.collect::<Result<_>>()?,
            dice: stage.dice("disks"),
        })
    }

    pub fn signal(&mut self, servers: &[ServerId], signal: Signal) {
        servers.iter().for_each(|server| self.servers[server.index()].signal(signal));
    }

    /// Signals them all at once, and waits until they have ended.
    pub fn stop(&mut self, servers: &[ServerId], signal: Signal) {
        self.signal(servers, signal);
        for server in servers {
            if !eventually(|| self.servers[server.index()].ended().is_some()) {
                self.stage.note(Fact::Recovered(Err(format!("server {server} would not stop"))));
                self.stop(&[*server], Signal::KILL);
            }
        }
    }

    /// Copies a disk at one instant, then lets its server cast votes that the copy lacks.
    pub fn copy_disk(&mut self, server: ServerId) -> Result<()> {
        self.signal(&[server], Signal::STOP);
        sleep_ms(100);
        disks::replace(&self.stage.folder.join("old-disk"), &self.stage.files.data_folder(server))?;
        self.signal(&[server], Signal::CONT);
        let fresh = self.stage.tick_due().plus(self.stage.world.tick_hz());
        eventually(|| self.board.votes_past(server, fresh));
        Ok(())
    }

    pub fn restart(&mut self, servers: &[ServerId], disk: Disk) -> Result<()> {
        for &server in servers {
            let data = self.stage.files.data_folder(server);
            match disk {
                Disk::Intact => {}
                Disk::Empty => disks::empty(&data)?,
                Disk::Old => disks::replace(&data, &self.stage.folder.join("old-disk"))?,
                Disk::Flipped => disks::flip(&data, &mut self.dice)?,
            }
            // So that nothing which the old process sent is taken for the new one's.
            eventually(|| !self.board.is_linked(server));
            self.stage.note(Fact::Restarted { server, disk });
            self.servers[server.index()] = serve(self.stage, server)?;
        }
        Ok(())
    }

    pub fn trust(&mut self, server: ServerId, regions: &[RegionId]) -> Result<()> {
        self.stop(&[server], Signal::TERM);
        let mut command = as_server(self.stage, "trust-disk", server);
        let done = command.arg("--agreed").args(regions.iter().map(|r| r.to_string())).output()?;
        ensure!(done.status.success(), "trust-disk: {}", String::from_utf8_lossy(&done.stderr));
        self.stage.note(Fact::Trusted(server));
        self.restart(&[server], Disk::Intact)
    }

    /// Waits until nobody is faulty any more, as the next episode needs.
    pub fn recovers(&mut self) -> bool {
        let due = self.stage.tick_due();
        let mut result = Ok(());
        eventually(|| {
            let mut running = self.stage.world.edition().server_ids().zip(&mut self.servers);
            let ended = running.find_map(|(id, process)| Some((id, process.ended()?)));
            result = match ended {
                Some((id, status)) => Err(format!("server {id} ended by itself: {status}")),
                None => self.board.all_vote_past(due),
            };
            result.is_ok() || ended.is_some()
        });
        let well = result.is_ok();
        self.stage.note(Fact::Recovered(result));
        well
    }
}
