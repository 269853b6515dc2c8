//! The ticks that maps are shown. The servers are asked what is now once a frame, for all maps together.
//!
//! Each map has its answer as soon as its own regions are heard. Among a thousand regions some are always
//! slow, so one answer for all would always be late. Maps of the same regions get the same tick.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use baton_client::{Error, Present};
use baton_protocol::RegionId;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

use crate::world_clock::{Beat, WorldClock};

/// All maps are brought up to date together, this often.
pub const FRAME: Duration = Duration::from_millis(250);
/// How long a map waits for the servers to say what is now. It shows what is late as stale.
pub const VIEW_PATIENCE: Duration = Duration::from_secs(1);

/// The servers' answer, and the time as it was just after.
type Frame = Arc<(Result<Present, Error>, Beat)>;

pub struct Frames {
    clock: Arc<dyn WorldClock>,
    next: Mutex<Next>,
}

struct Next {
    due: Instant,
    /// By their regions.
    maps: BTreeMap<Vec<RegionId>, Vec<oneshot::Sender<Frame>>>,
}

impl Frames {
    pub fn new(clock: Arc<dyn WorldClock>) -> Arc<Self> {
        Arc::new(Self { clock, next: Next { due: Instant::now(), maps: BTreeMap::new() }.into() })
    }

    /// Its question is asked after this call, so its tick has all that was acknowledged before.
    pub async fn next(self: &Arc<Self>, regions: &[RegionId]) -> Frame {
        let (sender, frame) = oneshot::channel();
        {
            let Next { due, maps } = &mut *self.waiting();
            if maps.is_empty() {
                tokio::spawn(self.clone().ask_at(*due));
            }
            maps.entry(regions.into()).or_default().push(sender);
        }
        frame.await.unwrap_or_else(|_| Arc::new((Err(Error::Stopped), self.clock.beat())))
    }

    async fn ask_at(self: Arc<Self>, due: Instant) {
        sleep_until(due).await;
        let next = Next { due: Instant::now() + FRAME, maps: BTreeMap::new() };
        let maps = std::mem::replace(&mut *self.waiting(), next).maps;
        let (regions, maps): (Vec<_>, Vec<_>) = maps.into_iter().unzip();
        let answers = self.clock.present_of_each(&regions, VIEW_PATIENCE).into_iter().zip(maps);
        let answers = answers.map(|(answer, maps)| answer.map(|present| (present, maps)));
        // The time is behind the client's lock, so it is read once for those that come together.
        let mut answers = FuturesUnordered::from_iter(answers).ready_chunks(regions.len());
        while let Some(some) = answers.next().await {
            let beat = self.clock.beat();
            for (present, maps) in some {
                let frame = Arc::new((present, beat.clone()));
                maps.into_iter().for_each(|map| _ = map.send(frame.clone()));
            }
        }
    }

    fn waiting(&self) -> MutexGuard<'_, Next> {
        self.next.lock().expect("no reader has panicked")
    }
}

#[cfg(test)]
mod tests {
    use baton_client::Time;
    use baton_protocol::{Tick, testing::Fixture};
    use futures_util::future::BoxFuture;
    use tokio::time::sleep;

    use super::*;

    /// A region's number is how many milliseconds it takes to answer.
    struct Servers(Beat);

    impl WorldClock for Servers {
        fn beat(&self) -> Beat {
            self.0.clone()
        }

        fn present(
            &self,
            regions: &[RegionId],
            timeout: Duration,
        ) -> BoxFuture<'static, Result<Present, Error>> {
            let takes = |region: &RegionId| Duration::from_millis(region.0.into());
            let wait = regions.iter().map(takes).max().unwrap_or_default().min(timeout);
            let unheard = regions.iter().copied().filter(|it| takes(it) > timeout).collect();
            Box::pin(async move {
                sleep(wait).await;
                Ok(Present { tick: Tick(1), unheard })
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_region_holds_up_only_the_maps_that_show_it_and_is_not_called_stale() {
        let schedule = Fixture::grid(1, 1, 1).world.first_schedule().clone();
        let (tick, phase) = (Tick(1), schedule.phase_at(0));
        let time = Time { tick, unix_us: 0, phase, clock_error: None };
        let frames = Frames::new(Arc::new(Servers(Beat { time, schedule })));
        let end = Instant::now() + Duration::from_secs(30);
        let frames_until = async |ms, end| {
            let region = RegionId(ms);
            let (mut shown, mut stale) = (0, 0);
            while Instant::now() < end {
                let reply = frames.next(&[region]).await;
                shown += 1;
                stale += u32::from(reply.0.as_ref().unwrap().unheard.contains(&region));
            }
            (shown, stale)
        };
        let (quick, slow, dead) =
            tokio::join!(frames_until(30, end), frames_until(800, end), frames_until(5_000, end));
        assert!(quick.0 >= 120 && slow.0 >= 20, "{quick:?} {slow:?}");
        assert_eq!((quick.1, slow.1, dead.1), (0, 0, dead.0));

        let end = Instant::now() + Duration::from_secs(30);
        let (a_little_slow, _) = tokio::join!(frames_until(210, end), frames_until(5_000, end));
        assert!(a_little_slow.0 >= 120, "{a_little_slow:?}");
    }
}
