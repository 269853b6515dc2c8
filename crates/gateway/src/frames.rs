//! The ticks that maps are shown. All get the same, so that they need the same changes.
//!
//! A roll call lasts until its slowest region has answered. So the maps that show a slow region have one of
//! their own, and hold up no others.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use baton_client::{Error, Present};
use baton_protocol::RegionId;
use tokio::time::Instant;

use crate::{
    roll_call::RollCall,
    world_clock::{Beat, WorldClock},
};

/// All maps are brought up to date together, this often.
pub const FRAME: Duration = Duration::from_millis(250);
/// A region is slow if it takes longer to answer. A map has time left to ask for the next frame.
const PROMPT: Duration = Duration::from_millis(200);
/// It is then taken to be slow for this long.
const SLOW_FOR: Duration = Duration::from_secs(10);
/// How long a map waits for the servers to say what is now. It shows what is late as stale.
pub const VIEW_PATIENCE: Duration = Duration::from_secs(1);

pub struct Frames {
    prompt: Arc<RollCall>,
    patient: Arc<RollCall>,
    slow_until: Mutex<BTreeMap<RegionId, Instant>>,
}

impl Frames {
    pub fn new(clock: Arc<dyn WorldClock>) -> Self {
        let [prompt, patient] =
            [PROMPT, VIEW_PATIENCE].map(|timeout| RollCall::new(clock.clone(), FRAME, timeout));
        Self { prompt, patient, slow_until: Mutex::default() }
    }

    /// As [`RollCall::join`].
    pub async fn next(&self, regions: &[RegionId]) -> Arc<(Result<Present, Error>, Beat)> {
        let now = Instant::now();
        let is_slow = |region| self.slow_until().get(region).is_some_and(|until| now < *until);
        if !regions.iter().any(is_slow) {
            let reply = self.prompt.join(regions).await;
            let is_unheard =
                |it: &&RegionId| reply.0.as_ref().map_or(true, |now| now.unheard.contains(it));
            let slow = Vec::from_iter(regions.iter().filter(is_unheard));
            if slow.is_empty() {
                return reply;
            }
            self.slow_until().extend(slow.into_iter().map(|region| (*region, now + SLOW_FOR)));
        }
        self.patient.join(regions).await
    }

    fn slow_until(&self) -> MutexGuard<'_, BTreeMap<RegionId, Instant>> {
        self.slow_until.lock().expect("no reader has panicked")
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
        let frames_and_stale = async |ms| {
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
            tokio::join!(frames_and_stale(30), frames_and_stale(800), frames_and_stale(5_000));
        assert!(quick.0 >= 120 && slow.0 >= 20, "{quick:?} {slow:?}");
        assert_eq!((quick.1, slow.1, dead.1), (0, 0, dead.0));
    }
}
