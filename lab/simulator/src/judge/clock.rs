//! Which schedule is in force, and whether the servers have kept to it.

use std::{sync::Arc, time::Duration};

use baton_protocol::*;

use super::{Failure, require};
use crate::{Plot, clock::DAWN_UNIX_US, dice::ms, director, server::Server, stage::Stage};

/// Servers' clocks are this far off even when nothing is wrong.
const CLOCK_ERROR: Duration = ms(6);

pub struct ClockWatch {
    world: Arc<World>,
    /// The highest that an honest server held at the last inspection.
    pub schedule: Schedule,
    /// In a storm, servers and clients may rightly go by different schedules until the healing.
    pub is_disputed: bool,
    /// When the observer got each block, with its region and last tick.
    arrivals: Vec<(Moment, RegionId, Tick)>,
}

impl ClockWatch {
    pub fn new(stage: &Stage, plot: Plot) -> Self {
        Self {
            world: stage.world.clone(),
            schedule: Schedule::clone(stage.world.first_schedule()),
            is_disputed: stage.is_directed && plot.is_stormy(),
            arrivals: Vec::new(),
        }
    }

    pub fn due(&self, tick: Tick) -> Moment {
        Moment((self.schedule.due_us(tick) - DAWN_UNIX_US) as u64)
    }

    /// For how long the clock stood still straight after this tick.
    pub fn pause_after(&self, tick: Tick) -> Duration {
        let resumed = self.schedule.spans().windows(2).find(|pair| pair[0].last == tick);
        resumed.map_or(Duration::ZERO, |pair| {
            Moment((pair[1].from_us - DAWN_UNIX_US) as u64) - self.due(tick)
        })
    }

    pub fn inspect(&mut self, servers: &[Server]) -> Result<(), Failure> {
        let newest = director::newest(&self.world, servers).and_then(|it| it.schedule.as_ref());
        if let Some(signed) = newest.filter(|it| it.schedule != self.schedule) {
            let signers = signed.signatures.len();
            require!(
                signers > self.world.f(),
                "an honest server obeys a schedule of {signers} signers"
            );
            self.schedule = signed.schedule.clone();
        }
        Ok(())
    }

    pub fn on_block(&mut self, now: Moment, header: &Header) {
        self.arrivals.push((now, header.region, header.last_tick));
    }

    /// In a calm world no region overruns a pause, or commits any tick before its time.
    pub fn check_none_early(&self) -> Result<(), Failure> {
        self.arrivals.iter().try_for_each(|(at, region, tick)| {
            let early = self.due(*tick) - *at;
            require!(
                early <= CLOCK_ERROR,
                "region {region} committed tick {tick} early, by {early:?}"
            );
            Ok(())
        })
    }
}
