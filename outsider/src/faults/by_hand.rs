//! Plain `baton serve` processes, killed, paused and robbed of their disks in seeded episodes.

use std::time::{Duration, Instant};

use anyhow::Result;
use baton_protocol::{Party, RegionId, ServerId};
use baton_transport::now;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rustix::process::Signal;

use super::disks;
use crate::{
    clients::{self, Board},
    process::{Process, eventually, sleep_ms},
    record::{Condition, Disk, Fact},
    stage::{Dice, Stage},
};

/// Who stops, besides a server that loses its disk.
#[derive(Clone, Copy, PartialEq)]
enum Outage {
    /// f of one group are killed.
    Killed,
    Paused,
    /// f+1 of one group are killed or paused.
    Quorum,
    Nobody,
    Everybody,
}

/// With a lost disk and f others stopped, the group can commit only if the forgetful server votes.
const DECK: [(Outage, Disk); 9] = [
    (Outage::Killed, Disk::Intact),
    (Outage::Paused, Disk::Intact),
    (Outage::Quorum, Disk::Intact),
    (Outage::Paused, Disk::Empty),
    (Outage::Killed, Disk::Old),
    (Outage::Nobody, Disk::Flipped),
    (Outage::Nobody, Disk::Empty),
    (Outage::Everybody, Disk::Intact),
    (Outage::Everybody, Disk::Old),
];

pub fn play(stage: &Stage, duration: Duration) -> Result<()> {
    let board = Board::new(stage);
    let servers = stage.world.server_ids().map(|server| serve(stage, server).map(Some));
    let servers = servers.collect::<Result<_>>()?;
    let mut fleet = Fleet { stage, board: &board, servers, dice: stage.dice("faults") };
    clients::attend(stage, &board, || {
        let start = Instant::now();
        let mut deck = DECK;
        let mut well = fleet.recovers();
        for n in 0.. {
            if !well || (n >= DECK.len() && start.elapsed() > duration) {
                break;
            }
            if n % DECK.len() == 0 {
                deck.shuffle(&mut fleet.dice);
            }
            let (outage, mut disk) = deck[n % DECK.len()];
            if n >= DECK.len() && disk != Disk::Intact {
                disk = [Disk::Empty, Disk::Old, Disk::Flipped][fleet.dice.random_range(0..3)];
            }
            fleet.episode(outage, disk)?;
            well = fleet.recovers();
        }
        Ok(())
    })
}

fn serve(stage: &Stage, server: ServerId) -> Result<Process> {
    let key = stage.files.key_file(&stage.world, Party::Server(server));
    let log = stage.log(&format!("server-{server}"));
    Process::start(stage.baton("serve").arg("--key").arg(key), &log)
}

struct Fleet<'a> {
    stage: &'a Stage,
    board: &'a Board,
    servers: Vec<Option<Process>>,
    dice: Dice,
}

impl Fleet<'_> {
    fn episode(&mut self, outage: Outage, disk: Disk) -> Result<()> {
        let world = &self.stage.world;
        let mut group = world.regions.choose(&mut self.dice).expect("a region").servers.clone();
        group.shuffle(&mut self.dice);
        let robbed = group.pop().filter(|_| disk != Disk::Intact);
        let stopped: Vec<_> = match outage {
            Outage::Killed | Outage::Paused => group[..world.f()].to_vec(),
            Outage::Quorum => group[..=world.f()].to_vec(),
            Outage::Nobody => Vec::new(),
            Outage::Everybody => world.server_ids().filter(|s| Some(*s) != robbed).collect(),
        };
        sleep_ms(self.dice.random_range(300..900));
        if let Some(server) = robbed.filter(|_| disk == Disk::Old) {
            self.copy_disk(server)?;
        }

        let (paused, mut killed): (Vec<_>, Vec<_>) = stopped.iter().partition(|_| {
            outage == Outage::Paused || (outage == Outage::Quorum && self.dice.random())
        });
        killed.extend(robbed);
        paused.iter().for_each(|server| self.signal(*server, Signal::STOP));
        killed.iter().for_each(|server| self.signal(*server, Signal::KILL));
        let since_us = now().unix_us;
        self.note_faults(outage, disk, since_us);
        killed.iter().for_each(|server| self.servers[server.index()] = None);
        if let Some(server) = robbed {
            self.restart(server, disk)?;
        }

        sleep_ms(self.dice.random_range(1_500..3_000));
        self.end_spells(&stopped, robbed, disk, since_us);
        paused.iter().for_each(|server| self.signal(*server, Signal::CONT));
        killed.retain(|server| Some(*server) != robbed);
        killed.into_iter().try_for_each(|server| self.restart(server, Disk::Intact))
    }

    fn note_faults(&self, outage: Outage, disk: Disk, at_us: i64) {
        let outage_name = match outage {
            Outage::Killed => Some("kill"),
            Outage::Paused => Some("pause"),
            Outage::Quorum => Some("no quorum"),
            Outage::Nobody => None,
            Outage::Everybody => Some("kill all"),
        };
        let disk_name = (disk != Disk::Intact).then(|| format!("{disk:?} disk").to_lowercase());
        let names: Vec<_> = outage_name.into_iter().chain(disk_name.as_deref()).collect();
        self.stage.note(Fact::Fault(names.join(" + ")));
        if outage == Outage::Everybody {
            self.stage.note(Fact::Blackout { at_us, power_lost: false });
        }
    }

    /// Keeps the fault on until the regions that have a quorum have shown it.
    fn end_spells(&self, down: &[ServerId], robbed: Option<ServerId>, disk: Disk, since_us: i64) {
        let world = &self.stage.world;
        let condition = |region: RegionId| {
            let group = &world.region(region).servers;
            let down = down.iter().filter(|server| group.contains(server)).count();
            let forgetful = usize::from(robbed.is_some_and(|server| group.contains(&server)));
            match () {
                _ if down > world.f() => Some(Condition::NoQuorum),
                _ if down + forgetful <= world.f() => Some(Condition::Quorum),
                // The flipped bits may have missed all that matters.
                _ => (disk != Disk::Flipped).then_some(Condition::NeedsForgetful),
            }
        };
        let fresh = world.tick_at(since_us).plus(world.tick_hz);
        let shown = |r| condition(r) != Some(Condition::Quorum) || self.board.head(r) > fresh;
        eventually(|| world.region_ids().all(shown));
        for region in world.region_ids() {
            if let Some(condition) = condition(region) {
                self.stage.note(Fact::Spell { region, since_us, condition });
            }
        }
    }

    /// Copies a disk at one instant, then lets its server cast votes that the copy lacks.
    fn copy_disk(&mut self, server: ServerId) -> Result<()> {
        self.signal(server, Signal::STOP);
        sleep_ms(100);
        disks::replace(&self.stage.folder.join("old-disk"), &self.stage.files.data_folder(server))?;
        self.signal(server, Signal::CONT);
        let fresh = self.stage.tick_due().plus(self.stage.world.tick_hz);
        eventually(|| self.board.votes_past(server, fresh));
        Ok(())
    }

    fn restart(&mut self, server: ServerId, disk: Disk) -> Result<()> {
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
        self.servers[server.index()] = Some(serve(self.stage, server)?);
        Ok(())
    }

    fn signal(&mut self, server: ServerId, signal: Signal) {
        self.servers[server.index()].as_mut().expect("it is running").signal(signal);
    }

    /// Waits until nobody is faulty any more, as the next episode needs.
    fn recovers(&mut self) -> bool {
        let due = self.stage.tick_due();
        let mut result = Ok(());
        eventually(|| {
            let ids = || self.stage.world.server_ids();
            let mut running = ids().zip(self.servers.iter_mut().flatten());
            let ended = running.find_map(|(id, process)| Some((id, process.ended()?)));
            result = match (ended, ids().find(|id| !self.board.votes_past(*id, due))) {
                (Some((id, status)), _) => Err(format!("server {id} ended by itself: {status}")),
                (_, Some(id)) => Err(format!("server {id} is not voting past tick {due}")),
                _ => Ok(()),
            };
            result.is_ok() || ended.is_some()
        });
        let well = result.is_ok();
        self.stage.note(Fact::Recovered(result));
        well
    }
}
