//! Plain servers are killed, paused and robbed of their disks, in seeded episodes.

use std::time::{Duration, Instant};

use anyhow::Result;
use baton_protocol::{RegionId, ServerId, Standing};
use baton_transport::now;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rustix::process::Signal;

use super::fleet::Fleet;
use crate::{
    clients::{self, Board},
    process::{eventually, sleep_ms},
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
    /// Everybody, and again and again while they are starting.
    Relapse,
    /// f more lose their disks, and the operators follow `docs/operating.md`.
    AlsoRobbed,
}

/// With a lost disk and f others stopped, the group can commit only if the forgetful server votes.
const DECK: [(Outage, Disk); 11] = [
    (Outage::Killed, Disk::Intact),
    (Outage::Paused, Disk::Intact),
    (Outage::Quorum, Disk::Intact),
    (Outage::Paused, Disk::Empty),
    (Outage::Killed, Disk::Old),
    (Outage::Nobody, Disk::Flipped),
    (Outage::Nobody, Disk::Empty),
    (Outage::Everybody, Disk::Intact),
    (Outage::Everybody, Disk::Old),
    (Outage::Relapse, Disk::Empty),
    (Outage::AlsoRobbed, Disk::Empty),
];

pub fn play(stage: &Stage, duration: Duration) -> Result<()> {
    let board = &Board::new(stage);
    let fleet = Fleet::start(stage, board)?;
    let mut hand = Hand { stage, board, fleet, dice: stage.dice("faults") };
    clients::attend(stage, board, || {
        let start = Instant::now();
        let mut deck = DECK;
        for n in 0.. {
            if !hand.fleet.recovers() || (n >= DECK.len() && start.elapsed() > duration) {
                break;
            }
            if n % DECK.len() == 0 {
                deck.shuffle(&mut hand.dice);
            }
            match deck[n % DECK.len()] {
                (Outage::AlsoRobbed, _) => hand.rob_too_many()?,
                (outage, disk) if n < DECK.len() || disk == Disk::Intact => {
                    hand.episode(outage, disk)?;
                }
                (outage, _) => {
                    let disk =
                        [Disk::Empty, Disk::Old, Disk::Flipped][hand.dice.random_range(0..3)];
                    hand.episode(outage, disk)?;
                }
            }
        }
        Ok(())
    })
}

struct Hand<'a> {
    stage: &'a Stage,
    board: &'a Board,
    fleet: Fleet<'a>,
    dice: Dice,
}

impl Hand<'_> {
    fn any_group(&mut self) -> Vec<ServerId> {
        let groups = Vec::from_iter(self.stage.world.edition().groups());
        let mut group = groups.choose(&mut self.dice).expect("a region").to_vec();
        group.shuffle(&mut self.dice);
        group
    }

    fn episode(&mut self, outage: Outage, disk: Disk) -> Result<()> {
        let (world, mut group) = (&self.stage.world, self.any_group());
        let robbed = Vec::from_iter(group.pop().filter(|_| disk != Disk::Intact));
        let (name, stopped) = match outage {
            Outage::Killed => ("kill", group[..world.f()].to_vec()),
            Outage::Paused => ("pause", group[..world.f()].to_vec()),
            Outage::Quorum => ("no quorum", group[..=world.f()].to_vec()),
            Outage::Nobody | Outage::AlsoRobbed => ("nobody else", Vec::new()),
            Outage::Everybody | Outage::Relapse => {
                let name = if outage == Outage::Relapse { "kill all, often" } else { "kill all" };
                (name, world.edition().server_ids().filter(|s| !robbed.contains(s)).collect())
            }
        };
        sleep_ms(self.dice.random_range(300..900));
        if disk == Disk::Old {
            self.fleet.copy_disk(robbed[0])?;
        }

        let (paused, killed): (Vec<_>, Vec<_>) = stopped.iter().partition(|_| {
            outage == Outage::Paused || (outage == Outage::Quorum && self.dice.random())
        });
        self.fleet.signal(&paused, Signal::STOP);
        self.fleet.signal(&[&killed[..], &robbed].concat(), Signal::KILL);
        let since_us = now().unix_us;
        self.stage.note(Fact::Fault(format!("{name} + {disk:?} disk").to_lowercase()));
        if matches!(outage, Outage::Everybody | Outage::Relapse) {
            self.stage.note(Fact::Blackout { at_us: since_us, power_lost: false });
        }
        self.fleet.stop(&[&killed[..], &robbed].concat(), Signal::KILL);
        self.fleet.restart(&robbed, disk)?;
        sleep_ms(self.dice.random_range(1_500..3_000));
        // It must remember that it has forgotten.
        if self.dice.random() && robbed.iter().any(|s| self.board.stands(*s, Standing::Rejoining)) {
            self.stage.note(Fact::Fault("kill while rejoining".to_owned()));
            self.fleet.stop(&robbed, Signal::KILL);
            self.fleet.restart(&robbed, Disk::Intact)?;
            sleep_ms(1_500);
        }

        self.end_spells(&stopped, &robbed, disk, since_us);
        self.fleet.signal(&paused, Signal::CONT);
        self.fleet.restart(&killed, Disk::Intact)?;
        if outage == Outage::Relapse { self.relapse() } else { Ok(()) }
    }

    fn relapse(&mut self) -> Result<()> {
        for _ in 0..5 {
            sleep_ms(self.dice.random_range(0..600));
            let all = self.stage.world.edition().server_ids();
            let some: Vec<_> = all.filter(|_| self.dice.random_bool(0.7)).collect();
            self.fleet.stop(&some, if self.dice.random() { Signal::KILL } else { Signal::TERM });
            self.fleet.restart(&some, Disk::Intact)?;
        }
        Ok(())
    }

    /// Of f+1 lost disks one is trusted, and then nothing may be lost.
    fn rob_too_many(&mut self) -> Result<()> {
        let world = &self.stage.world;
        let robbed = &self.any_group()[..=world.f()];
        let has_all = |r: &RegionId| robbed.iter().all(|s| world.edition().group(*r).contains(s));
        let halted: Vec<_> = world.region_ids().filter(has_all).collect();
        self.fleet.stop(robbed, Signal::KILL);
        let since_us = now().unix_us;
        self.stage.note(Fact::Fault("f+1 empty disks + trust-disk".to_owned()));
        self.fleet.restart(robbed, Disk::Empty)?;
        let waits = |s: &ServerId| {
            self.board.stands(*s, Standing::Rejoining)
                && !self.board.stands(*s, Standing::CatchingUp)
        };
        eventually(|| robbed.iter().all(waits));
        sleep_ms(1_500);
        self.end_spells(&[], robbed, Disk::Empty, since_us);
        self.fleet.trust(robbed[0], &halted)
    }

    /// Keeps the fault on until the regions that have a quorum have shown it.
    fn end_spells(&self, down: &[ServerId], robbed: &[ServerId], disk: Disk, since_us: i64) {
        let world = &self.stage.world;
        let condition = |region: RegionId| {
            let group = world.edition().group(region);
            let [down, forgetful] =
                [down, robbed].map(|all| all.iter().filter(|s| group.contains(s)).count());
            match () {
                _ if down > world.f() => Some(Condition::NoQuorum),
                _ if forgetful > world.f() => Some(Condition::TooManyLost),
                _ if down + forgetful <= world.f() => Some(Condition::Quorum),
                // The flipped bits may have missed all that matters.
                _ => (disk != Disk::Flipped).then_some(Condition::NeedsForgetful),
            }
        };
        let fresh = world.first_schedule().tick_at(since_us).plus(world.tick_hz());
        let shown = |r| condition(r) != Some(Condition::Quorum) || self.board.head(r) > fresh;
        eventually(|| world.region_ids().all(shown));
        let until_us = now().unix_us;
        for region in world.region_ids() {
            if let Some(condition) = condition(region) {
                self.stage.note(Fact::Spell { region, since_us, until_us, condition });
            }
        }
    }
}
