//! Where readers of a running world learn what time it is. With the mirror's source, it is all that a
//! watch knows of the outside, so a test can play both.

use std::{sync::Arc, time::Duration};

use baton_client::{Client, Error, Present, Time};
use baton_protocol::{RegionId, Schedule, Tick};
use futures_util::future::BoxFuture;

#[derive(Clone)]
pub struct Beat {
    pub time: Time,
    pub schedule: Arc<Schedule>,
}

impl Beat {
    pub fn is_due(&self, tick: Tick) -> bool {
        self.time.until(&self.schedule, tick).is_zero()
    }

    /// Whether the clock has stopped short of a tick that was once due at that time, as it does after an outage.
    pub fn has_stopped_short_of(&self, (tick, due_us): (Tick, i64)) -> bool {
        self.schedule.due_us(tick) > due_us && self.time.tick < tick
    }
}

pub trait WorldClock: Send + Sync {
    /// The time, as far as it is known already.
    fn beat(&self) -> Beat;

    /// See [`Client::confirm_present`].
    fn present(
        &self,
        regions: &[RegionId],
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Present, Error>>;

    /// See [`Client::confirm_present_of_each`].
    fn present_of_each(
        &self,
        readers: &[Vec<RegionId>],
        timeout: Duration,
    ) -> Vec<BoxFuture<'static, Result<Present, Error>>> {
        readers.iter().map(|regions| self.present(regions, timeout)).collect()
    }
}

impl WorldClock for Client {
    fn beat(&self) -> Beat {
        Beat { time: self.time(), schedule: self.schedule() }
    }

    fn present(
        &self,
        regions: &[RegionId],
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Present, Error>> {
        self.confirm_present(regions, timeout).into_future()
    }

    fn present_of_each(
        &self,
        readers: &[Vec<RegionId>],
        timeout: Duration,
    ) -> Vec<BoxFuture<'static, Result<Present, Error>>> {
        let replies = self.confirm_present_of_each(readers, timeout);
        replies.into_iter().map(IntoFuture::into_future).collect()
    }
}
