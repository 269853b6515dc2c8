//! A running world's counts, for a grid that needs each entity's place.
//!
//! Following a region costs every event in it. So regions are counted in [rounds](Round), which all readers share.
//! The last round is shown while the next is made.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use baton_client::Time;
use baton_protocol::{RegionId, Tick};
use tokio::time::{Instant, sleep, timeout};

use super::{
    AGE_MAX, Headcount,
    round::{LIFE_MAX, Round},
};
use crate::Gateway;

/// A region is counted for this long after it was last wanted.
const IDLE: Duration = Duration::from_secs(60);
const SWEEP: Duration = Duration::from_secs(1);
/// How long a reader waits for a new round if an older one has all of its regions, and if none has.
const PATIENCE: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(3)];

#[derive(Default)]
pub struct Census {
    state: Mutex<State>,
    renewing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    /// When each region was last wanted.
    wanted: BTreeMap<RegionId, Instant>,
    newest: Option<Arc<Round>>,
    older: Option<Arc<Round>>,
}

impl Census {
    /// The best that it has of these regions. It goes on counting them for a while.
    pub async fn headcount(
        self: &Arc<Self>,
        gateway: &Arc<Gateway>,
        regions: &[RegionId],
    ) -> Headcount {
        self.note_wanted(gateway, regions);
        let patience = PATIENCE[usize::from(self.best(regions).lacks(regions) > 0)];
        // It is a task, since a reader may not wait for it to end.
        let renewed = tokio::spawn(self.clone().renew(gateway.clone()));
        let counted = async {
            if let Ok(Some(round)) = renewed.await {
                round.wait_for(regions, patience).await;
            }
        };
        _ = timeout(patience, counted).await;
        self.best(regions)
    }

    /// Whether it has counted all of these regions at this tick that it is likely to.
    pub fn has_ended(&self, regions: &[RegionId], tick: Tick) -> bool {
        self.state().newest.as_ref().is_some_and(|it| it.tick == tick && it.has_ended(regions))
    }

    fn best(&self, regions: &[RegionId]) -> Headcount {
        let rounds = Vec::from_iter(self.state().rounds().cloned());
        Headcount::best(rounds.iter().map(|it| it.headcount(regions)), regions)
    }

    fn note_wanted(self: &Arc<Self>, gateway: &Arc<Gateway>, regions: &[RegionId]) {
        let (mut state, now) = (self.state(), Instant::now());
        if state.wanted.is_empty() && !regions.is_empty() {
            tokio::spawn(self.clone().keep(gateway.clone()));
        }
        state.wanted.extend(regions.iter().map(|it| (*it, now)));
    }

    /// Begins a round if one is due, and has the newest count all that is wanted.
    async fn renew(self: Arc<Self>, gateway: Arc<Gateway>) -> Option<Arc<Round>> {
        let _alone = self.renewing.lock().await;
        let (time, newest) = (gateway.client().ok()?.time(), self.state().newest.clone());
        if newest.as_ref().is_none_or(|round| is_outdated(round, time))
            && let Some(tick) = usual_tick(&gateway).await
            && newest.is_none_or(|round| round.tick != tick)
        {
            self.state().begin(Round::new(tick));
        }
        let state = self.state();
        state.newest.clone().inspect(|it| it.want(&gateway.mirror, state.wanted.keys().copied()))
    }

    /// Keeps the counts young for those who ask seldom, until no region is wanted.
    async fn keep(self: Arc<Self>, gateway: Arc<Gateway>) {
        loop {
            sleep(SWEEP).await;
            let Some(is_old) = self.state().sweep() else { return };
            if is_old {
                self.clone().renew(gateway.clone()).await;
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("counting does not panic")
    }
}

impl State {
    fn rounds(&self) -> impl Iterator<Item = &Arc<Round>> {
        self.older.iter().chain(&self.newest)
    }

    fn begin(&mut self, round: Round) {
        self.older = self.rounds().max_by_key(|it| it.counted()).cloned();
        self.newest = Some(round.into());
    }

    /// Forgets what is not needed, and says whether the newest round is old. `None` once nothing is wanted.
    fn sweep(&mut self) -> Option<bool> {
        self.wanted.retain(|_, wanted| wanted.elapsed() < IDLE);
        if self.wanted.is_empty() {
            *self = Self::default();
            return None;
        }
        // A region that has halted must not keep all the others in the past.
        let is_over = self.newest.as_ref().is_some_and(|it| it.is_over());
        self.older.take_if(|it| is_over && it.began.elapsed() >= AGE_MAX);
        Some(self.newest.as_ref().is_some_and(|it| it.began.elapsed() >= LIFE_MAX))
    }
}

fn is_outdated(round: &Round, time: Time) -> bool {
    if time.phase.is_running() { round.is_spent() } else { round.tick != time.tick }
}

/// A tick that half of the regions have reached. A world that is catching up may be far behind its clock.
async fn usual_tick(gateway: &Gateway) -> Option<Tick> {
    let status = gateway.health().await.ok()?;
    let mut ticks = Vec::from_iter(status.regions.iter().filter_map(|it| it.tick));
    ticks.sort_unstable();
    let usual = Tick(*ticks.get(ticks.len() / 2)?);
    // A group that has missed a pause is further on than the clock.
    let time = gateway.client().ok()?.time();
    Some(if time.is_confirmed() { usual.min(time.tick) } else { usual })
}
