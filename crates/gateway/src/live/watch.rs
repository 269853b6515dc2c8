//! One watcher: a snapshot and then changes, made only as fast as they are read.
//!
//! Nothing queues up for a slow reader. Its thread waits, the client pauses its streams, and the
//! servers' history is the buffer. If that runs out, the watch begins again with a new snapshot.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
    vec,
};

use baton_client::{Client, Error, Present, Reply};
use baton_protocol::*;
use tokio::sync::mpsc::Sender;

use super::{
    Cursors, Picture,
    pump::{GLANCE, Pump},
    table::Table,
};
use crate::{
    api::{self, outgoing},
    filter::Filter,
    headroom::Reservation,
    seen::Seen,
};

/// How often a watch asks what "now" is, while the clock stands still or a region has not said.
const ASK_AGAIN: Duration = Duration::from_millis(500);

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
    vigil: Vigil,
}

/// Which regions have not said how far they have got. While the clock runs, their blocks show whether they
/// keep up. While it seems to stand, only asking shows that they have not gone on without us.
struct Vigil {
    unheard: Vec<RegionId>,
    asked: Instant,
    reply: Option<Reply<Present>>,
}

impl Vigil {
    fn new(unheard: Vec<RegionId>) -> Self {
        Self { unheard, asked: Instant::now(), reply: None }
    }

    /// Never waits. Returns whether there is news.
    fn keep(&mut self, watch: &WatchStream) -> bool {
        let WatchStream { client, filter, timeout, .. } = watch;
        let Some(reply) = &self.reply else {
            let has_cause = || !self.unheard.is_empty() || !client.time().phase.is_running();
            if self.asked.elapsed() >= ASK_AGAIN && has_cause() {
                self.asked = Instant::now();
                self.reply = Some(client.confirm_present(&filter.regions, *timeout));
            }
            return false;
        };
        let unheard = match reply.wait_for(Duration::ZERO) {
            Err(Error::TimedOut(_)) => return false,
            Ok(present) if present.tick <= client.time().tick => present.unheard,
            // The watch has yet to get there, so no region can be cleared.
            Ok(present) => {
                let is_named =
                    |it: &&RegionId| present.unheard.contains(it) || self.unheard.contains(it);
                filter.regions.iter().filter(is_named).copied().collect()
            }
            Err(_) => filter.regions.clone(),
        };
        self.reply = None;
        std::mem::replace(&mut self.unheard, unheard) != self.unheard
    }
}

impl WatchStream {
    /// Blocks until the reader has gone.
    pub fn run(&self, mut resume: Option<Tick>, mut present: Present, mut room: Reservation) {
        while self.follow(resume.take(), present, &mut room).is_ok() {
            let regions = &self.filter.regions;
            present =
                (self.client.confirm_present(regions, self.timeout).wait()).unwrap_or_else(|_| {
                    Present { tick: self.client.time().tick, unheard: regions.clone() }
                });
        }
    }

    /// Returns when it cannot go on without a new snapshot.
    fn follow(
        &self,
        resume: Option<Tick>,
        present: Present,
        room: &mut Reservation,
    ) -> Result<(), ReaderLeft> {
        let world = self.client.world();
        let mut tick = resume.unwrap_or(present.tick);
        let mut run = Run {
            pump: Pump::new(self.client.clone()),
            picture: Picture::default(),
            table: Table::new(world, self.filter.clone()),
            vigil: Vigil::new(present.unheard),
        };
        self.filter.regions.iter().for_each(|region| run.pump.add(*region, tick));
        let began = Instant::now();
        self.wait_until(|| {
            thread::sleep(GLANCE);
            !run.pump.is_loading() || began.elapsed() > self.timeout
        })?;
        run.advance(tick);
        let mut give_back = |pump: &Pump| room.shrink_to(self.filter.regions.len() - pump.live());
        give_back(&run.pump);
        match resume {
            None => self.tell(&mut run, true)?,
            // The reader already has the table as of that tick, so fill our copy and send nothing.
            Some(_) if run.stale(&self.filter).is_empty() => {
                run.table.take(&run.picture);
            }
            Some(_) => return Ok(()),
        }
        loop {
            let (last, was_stale) = (tick, run.stale(&self.filter));
            tick = self.await_next(&mut run, last, !was_stale.is_empty())?;
            self.filter.regions.iter().for_each(|region| run.pump.add(*region, tick));
            if run.pump.has_run_ahead() || !run.advance(tick) {
                return Ok(());
            }
            give_back(&run.pump);
            if tick > last || run.stale(&self.filter) != was_stale {
                self.tell(&mut run, false)?;
            }
        }
    }

    /// Waits for the tick of the next update. A pause cuts an update short, so that the reader has
    /// the world as it stands. During one, this gives the same tick again if there is cause to look.
    fn await_next(&self, run: &mut Run, last: Tick, is_stale: bool) -> Result<Tick, ReaderLeft> {
        let Run { pump, vigil, .. } = run;
        let mut next = last;
        self.wait_until(|| {
            let has_news = vigil.keep(self);
            next = last.plus(self.every_ticks);
            if pump.sleep_towards(next) {
                return true;
            }
            // "Now" is the pause's tick, or a later one if a region has run past that.
            let now = self.client.time();
            let stands = !now.phase.is_running();
            next = if stands { now.tick.max(last) } else { last };
            next > last || has_news || pump.has_run_ahead() || (is_stale && stands)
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
        let (tick, stale) = (run.picture.tick().0, run.stale(&self.filter));
        let cursor = Cursors::of(self.client.world()).at(Tick(tick));
        let aside = [run.picture.set_aside(&self.filter), run.table.doubles(&run.picture)];
        let mut aside = aside.concat().into_iter();
        let take_part = |rest: &mut vec::IntoIter<Seen>| {
            let part = api::take_part(rest, |seen| seen.entity.attributes.len());
            Vec::from_iter(part.iter().map(|seen| outgoing::entity(self.client.world(), seen)))
        };
        loop {
            let (entities, set_aside) = (take_part(&mut put), take_part(&mut aside));
            let ids = api::take_part(&mut gone, |_| 0);
            let more = put.len() + gone.len() + aside.len() > 0;
            let cursor = if more || !stale.is_empty() { 0 } else { cursor };
            let (stale, world) = (stale.clone(), self.client.world().id().to_string());
            let update = api::Update {
                tick,
                reset,
                more,
                entities,
                gone: ids,
                stale,
                cursor,
                world,
                set_aside,
            };
            self.reader.blocking_send(update).map_err(|_| ReaderLeft)?;
            reset = false;
            if !more {
                return Ok(());
            }
        }
    }
}

impl Run {
    fn stale(&self, filter: &Filter) -> Vec<api::Stale> {
        let present = Present { tick: self.picture.tick(), unheard: self.vigil.unheard.clone() };
        self.picture.stale_at(&filter.regions, &present)
    }

    /// Advances the picture to `tick`, and returns false if a region had to be dropped.
    fn advance(&mut self, tick: Tick) -> bool {
        let touch = |region, id| self.table.touch(region, id);
        self.picture.advance(tick, self.pump.gather(tick), touch).is_empty()
    }
}
