//! The atlas: one picture of the present, which all polling readers share. It holds only the
//! regions that someone has asked for lately.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, Weak},
    thread,
    time::{Duration, Instant},
};

use baton_client::Client;
use baton_protocol::*;

use super::{
    Picture,
    pump::{GLANCE, Pump},
};
use crate::error::{Code, Result};

/// A region is let go this long after it was last asked for.
const IDLE: Duration = Duration::from_secs(30);
/// The most regions that the atlas mirrors. At 10,000 entities each, this is about 1.5 GB.
const MIRRORS_MAX: usize = 512;

#[derive(Default)]
pub struct Atlas {
    picture: RwLock<Picture>,
    wanted: Mutex<BTreeMap<RegionId, Wanted>>,
}

struct Wanted {
    first: Instant,
    last: Instant,
}

impl Atlas {
    /// Starts the atlas's thread, which ends when the atlas is dropped.
    pub fn start(client: Arc<Client>) -> Arc<Self> {
        let atlas = Arc::new(Self::default());
        let weak = Arc::downgrade(&atlas);
        thread::spawn(move || keep_up(&weak, &client));
        atlas
    }

    /// Keeps these regions live for a while, or starts to.
    pub fn want(&self, regions: &[RegionId]) -> Result<()> {
        let (mut wanted, now) = (self.wanted(), Instant::now());
        let new = regions.iter().filter(|region| !wanted.contains_key(region)).count();
        if wanted.len() + new > MIRRORS_MAX {
            let problem = format!("the gateway mirrors at most {MIRRORS_MAX} regions at once");
            return Err(Code::Exhausted.because(problem + ": give a smaller area, or wait"));
        }
        for region in regions {
            wanted.entry(*region).or_insert(Wanted { first: now, last: now }).last = now;
        }
        Ok(())
    }

    /// Wants the regions, and waits until the picture has them and has reached `tick`. A region
    /// that has been wanted for longer than `timeout` is not waited for again.
    pub async fn ready(&self, regions: &[RegionId], tick: Tick, timeout: Duration) -> Result<()> {
        self.want(regions)?;
        let began = Instant::now();
        let is_ready = || {
            let Ok(picture) = self.picture.try_read() else { return false };
            let wanted = self.wanted();
            let is_overdue =
                |region| wanted.get(region).is_none_or(|w| w.first.elapsed() > timeout);
            picture.tick() >= tick
                && regions
                    .iter()
                    .all(|region| picture.sheet(*region).is_some() || is_overdue(region))
        };
        while !is_ready() && began.elapsed() < timeout {
            tokio::time::sleep(GLANCE).await;
        }
        Ok(())
    }

    /// Waits until the picture has reached `tick`, whichever regions it has.
    pub async fn reach(&self, tick: Tick, timeout: Duration) {
        _ = self.ready(&[], tick, timeout).await;
    }

    /// Locks the picture for reading. This waits while a tick is applied, and the next tick waits
    /// for the guard.
    pub fn picture(&self) -> RwLockReadGuard<'_, Picture> {
        self.picture.read().expect("the atlas has not panicked")
    }

    pub fn mirrors(&self) -> usize {
        self.wanted().len()
    }

    fn wanted(&self) -> MutexGuard<'_, BTreeMap<RegionId, Wanted>> {
        self.wanted.lock().expect("the atlas has not panicked")
    }

    fn step(&self, pump: &mut Pump, tick: Tick) {
        let mut wanted = self.wanted();
        let idle = wanted.extract_if(.., |_, wanted| wanted.last.elapsed() > IDLE);
        let idle = Vec::from_iter(idle.map(|(region, _)| region));
        let live = Vec::from_iter(wanted.keys().copied());
        drop(wanted);
        idle.iter().for_each(|region| pump.remove(*region));
        live.into_iter().for_each(|region| pump.add(region, tick));

        let deliveries = pump.gather(tick);
        let mut picture = self.picture.write().expect("no reader has panicked");
        idle.into_iter().for_each(|region| picture.remove(region));
        picture.advance(tick, deliveries, |_, _| {}).into_iter().for_each(|r| pump.remove(r));
    }
}

fn keep_up(atlas: &Weak<Atlas>, client: &Arc<Client>) {
    let mut pump = Pump::new(client.clone());
    let (mut tick, mut knows_time) = (client.world().first_tick(), false);
    while let Some(atlas) = atlas.upgrade() {
        // Wait for the servers to confirm the time. The picture never goes back, so it must not
        // start by a clock that may be hours ahead. Asking at once also puts a wrong clock in the
        // log before any request comes.
        if !knows_time {
            let regions = Vec::from_iter(atlas.wanted().keys().copied());
            knows_time = client.confirm_time(&regions, 5 * GLANCE).wait().is_ok();
            continue;
        }
        // It steps even if no new tick is due, so that genesis is shown before the world starts.
        pump.sleep_towards(tick.next());
        if pump.has_run_ahead() {
            (pump, tick) = (Pump::new(client.clone()), client.time().tick);
            *atlas.picture.write().expect("no reader has panicked") = Picture::default();
            atlas.wanted().values_mut().for_each(|wanted| wanted.first = Instant::now());
        }
        tick = tick.max(client.time().tick);
        atlas.step(&mut pump, tick);
    }
}
