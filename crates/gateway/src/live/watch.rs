//! One watcher: a snapshot and then changes, made only as fast as they are read.
//!
//! Nothing queues up for a slow reader. Its thread waits, the client pauses its streams, and the
//! servers' history is the buffer. If that runs out, the watch begins again with a new snapshot.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use baton_client::Client;
use baton_protocol::*;
use tokio::sync::mpsc::Sender;

use super::{
    Picture,
    pump::{GLANCE, Pump},
    table::Table,
};
use crate::{
    api::{self, outgoing},
    filter::Filter,
};

pub struct WatchStream {
    pub client: Arc<Client>,
    pub filter: Filter,
    pub every_ticks: u32,
    /// How long the snapshot waits for regions to load. Any that take longer join when they can.
    pub timeout: Duration,
    pub reader: Sender<api::Update>,
}

struct ReaderLeft;

/// A watch from one snapshot on.
struct Run {
    pump: Pump,
    picture: Picture,
    table: Table,
}

impl WatchStream {
    /// Blocks until the reader has gone.
    pub fn run(&self, mut resume: Option<Tick>) {
        while self.follow(resume.take()).is_ok() {}
    }

    /// Returns when it cannot go on without a new snapshot.
    fn follow(&self, resume: Option<Tick>) -> Result<(), ReaderLeft> {
        let world = self.client.world();
        let mut tick = resume.unwrap_or_else(|| self.client.time().tick);
        let mut run = Run {
            pump: Pump::new(self.client.clone()),
            picture: Picture::default(),
            table: Table::new(world, self.filter.clone()),
        };
        self.filter.regions.iter().for_each(|region| run.pump.add(*region, tick));
        let began = Instant::now();
        self.wait_until(|| {
            thread::sleep(GLANCE);
            !run.pump.is_loading() || began.elapsed() > self.timeout
        })?;
        run.advance(tick);
        match resume {
            None => self.tell(&mut run, true)?,
            // The reader already has the table as of that tick, so fill our copy and send nothing.
            Some(_) if run.picture.stale(&self.filter.regions).is_empty() => {
                run.table.take(&run.picture);
            }
            Some(_) => return Ok(()),
        }
        loop {
            let (last, was_stale) = (tick, run.picture.stale(&self.filter.regions));
            tick = self.await_next(&run.pump, last, !was_stale.is_empty())?;
            self.filter.regions.iter().for_each(|region| run.pump.add(*region, tick));
            if run.pump.has_run_ahead() || !run.advance(tick) {
                return Ok(());
            }
            if tick > last || run.picture.stale(&self.filter.regions) != was_stale {
                self.tell(&mut run, false)?;
            }
        }
    }

    /// Waits for the tick of the next update. A pause cuts an update short, so that the reader has
    /// the world as it stands. During one, this gives the same tick again if there is cause to look.
    fn await_next(&self, pump: &Pump, last: Tick, is_stale: bool) -> Result<Tick, ReaderLeft> {
        let mut next = last;
        self.wait_until(|| {
            let end = self.client.schedule().last_tick().unwrap_or(Tick::NEVER);
            next = last.plus(self.every_ticks).min(end.max(last.next()));
            if pump.sleep_towards(next) {
                return true;
            }
            next = last;
            pump.has_run_ahead() || (is_stale && end <= last)
        })?;
        Ok(next)
    }

    fn wait_until(&self, mut is_over: impl FnMut() -> bool) -> Result<(), ReaderLeft> {
        while !self.reader.is_closed() {
            if is_over() {
                return Ok(());
            }
        }
        Err(ReaderLeft)
    }

    fn tell(&self, run: &mut Run, mut reset: bool) -> Result<(), ReaderLeft> {
        let (put, gone) = run.table.take(&run.picture);
        let (mut put, mut gone) = (put.into_iter(), gone.into_iter().map(|id| id.0));
        let (tick, stale) = (run.picture.tick().0, run.picture.stale(&self.filter.regions));
        loop {
            let part = api::take_part(&mut put, |seen| seen.entity.attributes.len());
            let entities = part.iter().map(|seen| outgoing::entity(self.client.world(), seen));
            let (entities, ids) = (entities.collect(), api::take_part(&mut gone, |_| 0));
            let more = put.len() + gone.len() > 0;
            let cursor = if more || !stale.is_empty() { 0 } else { tick };
            let (stale, world) = (stale.clone(), self.client.world().id().to_string());
            let update =
                api::Update { tick, reset, more, entities, gone: ids, stale, cursor, world };
            self.reader.blocking_send(update).map_err(|_| ReaderLeft)?;
            reset = false;
            if !more {
                return Ok(());
            }
        }
    }
}

impl Run {
    /// Advances the picture to `tick`, and returns false if a region had to be dropped.
    fn advance(&mut self, tick: Tick) -> bool {
        let touch = |region, id| self.table.touch(region, id);
        self.picture.advance(tick, self.pump.gather(tick), touch).is_empty()
    }
}
