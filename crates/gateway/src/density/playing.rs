//! Bringing a region that the mirror lacks to one tick, from its last checkpoint before that.

use std::{pin::pin, sync::Arc, time::Duration};

use baton_client::Error;
use baton_protocol::{RegionId, Tick};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

use crate::{
    mirror::{Ledger, Reading, Source},
    work::heavy,
};

/// So many regions are played at once. All of a large world's would fill the gateway's memory.
static PLAYERS: Semaphore = Semaphore::const_new(32);
/// A region that is silent for this long lends its turn, so that one which has halted holds up no other.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_secs(5);

struct Turn(Option<SemaphorePermit<'static>>);

impl Turn {
    async fn take() -> Self {
        Self(PLAYERS.acquire().await.ok())
    }

    async fn wait_for<T>(&mut self, answer: impl Future<Output = T>) -> T {
        let mut answer = pin!(answer);
        if let Ok(answer) = timeout(PATIENCE, &mut answer).await {
            return answer;
        }
        self.0.take();
        let answer = answer.await;
        *self = Self::take().await;
        answer
    }
}

/// What `count` makes of the region at that tick. It goes on trying until it is dropped.
pub async fn count_at<T: Send + 'static>(
    source: Arc<dyn Source>,
    (region, tick): (RegionId, Tick),
    count: impl FnOnce(&Ledger) -> T + Send + 'static,
) -> T {
    loop {
        let mut turn = Turn::take().await;
        if let Ok(ledger) = play(&source, (region, tick), &mut turn).await {
            return heavy(move || count(&ledger)).await;
        }
        drop(turn);
        sleep(RETRY).await;
    }
}

async fn play(
    source: &Arc<dyn Source>,
    (region, tick): (RegionId, Tick),
    turn: &mut Turn,
) -> Result<Ledger, Error> {
    let checkpoint = turn.wait_for(source.checkpoint(region, None, tick, u64::MAX)).await?;
    let world = source.world().clone();
    let mut ledger = heavy(move || Ledger::new(&world, checkpoint)).await;
    let mut blocks = Reading::new(source.clone(), region, ledger.tick().next());
    while ledger.tick() < tick {
        let block = turn.wait_for(blocks.next(Duration::MAX)).await?.ok_or(Error::Stopped)?;
        ledger = heavy(move || ledger.apply_until(&block, tick).map(|()| ledger)).await?;
    }
    Ok(ledger)
}
