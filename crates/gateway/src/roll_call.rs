//! Asking the servers what is now, once for all the readers that can wait a moment.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use baton_client::{Error, Present};
use baton_protocol::RegionId;
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tokio::time::{Instant, sleep_until};

use crate::world_clock::{Beat, WorldClock};

/// The servers' answer, and the time as it was just after.
pub type Reply = Shared<BoxFuture<'static, Arc<(Result<Present, Error>, Beat)>>>;

pub struct RollCall {
    clock: Arc<dyn WorldClock>,
    /// The least time from one question to the next.
    gap: Duration,
    timeout: Duration,
    next: Mutex<Next>,
}

struct Next {
    due: Instant,
    regions: BTreeSet<RegionId>,
    /// Set once somebody has joined.
    reply: Option<Reply>,
}

impl RollCall {
    pub fn new(clock: Arc<dyn WorldClock>, gap: Duration, timeout: Duration) -> Arc<Self> {
        let next = Next { due: Instant::now(), regions: BTreeSet::new(), reply: None };
        Arc::new(Self { clock, gap, timeout, next: next.into() })
    }

    /// Its question is asked after this call, so its tick has all that was acknowledged before. It may
    /// name other readers' regions as unheard.
    pub fn join(self: &Arc<Self>, regions: &[RegionId]) -> Reply {
        let Next { due, regions: asked, reply } = &mut *self.next();
        asked.extend(regions);
        let begin = || {
            let (asking, clock) = (tokio::spawn(self.clone().ask_at(*due)), self.clock.clone());
            let stopped = move |_| (Err(Error::Stopped), clock.beat());
            asking.map(|ended| Arc::new(ended.unwrap_or_else(stopped))).boxed().shared()
        };
        reply.get_or_insert_with(begin).clone()
    }

    async fn ask_at(self: Arc<Self>, due: Instant) -> (Result<Present, Error>, Beat) {
        sleep_until(due).await;
        let next = Next { due: Instant::now() + self.gap, regions: BTreeSet::new(), reply: None };
        let regions = Vec::from_iter(std::mem::replace(&mut *self.next(), next).regions);
        (self.clock.present(&regions, self.timeout).await, self.clock.beat())
    }

    fn next(&self) -> MutexGuard<'_, Next> {
        self.next.lock().expect("no reader has panicked")
    }
}
