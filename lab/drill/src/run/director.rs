//! Plays a scenario's faults by the clock, and meters the timed part.

use std::time::Duration;

use anyhow::{Result, ensure};
use baton_protocol::{RegionId, ServerId};

use super::now_us;
use crate::{
    Stage,
    clients::ClientMeter,
    faults::{Cue, Episode, Schedule},
    fleet::Fleet,
    report::{Cost, LinksReport},
};

/// How often the servers are looked at. The peak of their memory is the highest of these looks.
const LOOK_GAP_US: i64 = 500_000;
const WAIT_MAX_US: i64 = 50_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    WarmUp,
    Timed,
    Drain,
}

pub(super) struct Director<'a> {
    stage: &'a Stage,
    pub schedule: Schedule<'a>,
    /// `None` if the servers are on other machines, whose own directors play the same faults.
    pub fleet: Option<Fleet<'a>>,
    pub phase: Phase,
    pub cost: Cost,
    pub links: Option<LinksReport>,
    client_meter: Option<ClientMeter>,
    next_look_us: i64,
}

impl<'a> Director<'a> {
    /// Starts the servers. A share that is restarted leaves out the faults that are over; a run
    /// that is merely late plays them all.
    pub fn new(stage: &'a Stage, mut fleet: Option<Fleet<'a>>, from_us: i64) -> Result<Self> {
        fleet.iter_mut().try_for_each(|fleet| fleet.obey(&[], &[]))?;
        let schedule = Schedule::new(stage, from_us);
        let (phase, cost) = (Phase::WarmUp, Cost::default());
        Ok(Self {
            stage,
            schedule,
            fleet,
            phase,
            cost,
            links: None,
            client_meter: None,
            next_look_us: 0,
        })
    }

    /// Does what is due, and returns the cues that it took.
    pub fn play(&mut self, leader_of: impl Fn(RegionId) -> ServerId) -> Result<Vec<Cue>> {
        let (timed, due_by_us) = (self.stage.timed(), now_us());
        let begins = self.phase == Phase::WarmUp && due_by_us >= timed.start_us;
        // A share that restarts after the timed part has nothing left to meter.
        let is_metered = begins && due_by_us < timed.end_us;
        if begins {
            self.phase = Phase::Timed;
        }
        if let Some(fleet) = self.fleet.as_mut().filter(|_| is_metered) {
            fleet.keep_old_disks();
        }
        if self.phase == Phase::Timed && due_by_us >= timed.end_us {
            self.phase = Phase::Drain;
            if let Some(fleet) = &mut self.fleet {
                (self.cost, self.links) = fleet.stop_meter(due_by_us)?;
            }
            self.cost.client_cores = self.client_meter.take().map(|meter| meter.cores(now_us()));
        }
        if let Some(fleet) = &mut self.fleet {
            fleet.start_newcomers(&self.schedule.on())?;
        }
        let cues = self.take_cues(due_by_us, leader_of)?;
        // Only now, or a busy machine would meter the time before a fault that is on from the start.
        if let Some(fleet) = self.fleet.as_mut().filter(|_| is_metered) {
            fleet.start_meter(now_us());
        }
        if is_metered {
            self.client_meter = Some(ClientMeter::start(now_us()));
        }
        Ok(cues)
    }

    fn take_cues(
        &mut self,
        due_by_us: i64,
        leader_of: impl Fn(RegionId) -> ServerId,
    ) -> Result<Vec<Cue>> {
        let until_turn_us = self.schedule.next_due_us().map_or(i64::MAX, |at| at - due_by_us);
        if until_turn_us > 0 {
            // A look takes some milliseconds, so it gives way to a cue that is near, for a while.
            let deferral_us = if until_turn_us < LOOK_GAP_US / 2 { LOOK_GAP_US } else { 0 };
            if due_by_us >= self.next_look_us + deferral_us {
                self.look(due_by_us)?;
            }
            return Ok(Vec::new());
        }
        let cues = self.schedule.advance(now_us(), leader_of);
        let on = self.schedule.on();
        let is_new = |episode: &&Episode| cues.contains(&Cue::Start(episode.number));
        let starting: Vec<_> = on.iter().copied().filter(is_new).collect();
        self.fleet.iter_mut().try_for_each(|fleet| fleet.obey(&on, &starting))?;
        Ok(cues)
    }

    fn look(&mut self, now_us: i64) -> Result<()> {
        self.next_look_us = now_us + LOOK_GAP_US;
        self.client_meter.iter_mut().for_each(ClientMeter::read);
        let Some(fleet) = &mut self.fleet else { return Ok(()) };
        fleet.look();
        ensure!(!fleet.is_wrecked(), "no server is left: {}", fleet.crashes().swap_remove(0));
        Ok(())
    }

    /// How long until [`Self::play`] should be called again.
    pub fn wait(&self) -> Duration {
        let (timed, now_us) = (self.stage.timed(), now_us());
        let next_phase_us = match self.phase {
            Phase::WarmUp => Some(timed.start_us),
            Phase::Timed => Some(timed.end_us),
            Phase::Drain => None,
        };
        let next_us = next_phase_us.into_iter().chain(self.schedule.next_due_us()).min();
        let wait_us =
            next_us.map_or(WAIT_MAX_US, |next_us| (next_us - now_us).clamp(0, WAIT_MAX_US));
        Duration::from_micros(wait_us as u64)
    }
}
