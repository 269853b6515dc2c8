//! The time, which one task reads from the client for all the watches.

use std::{sync::Arc, time::Duration};

use baton_client::{Client, Time};
use baton_protocol::{Schedule, Tick};
use tokio::{sync::watch, time::sleep};

/// The longest time between two beats.
const GLANCE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Beat {
    pub time: Time,
    pub schedule: Arc<Schedule>,
}

impl Beat {
    pub fn read(client: &Client) -> Self {
        Self { time: client.time(), schedule: client.schedule() }
    }

    pub fn is_due(&self, tick: Tick) -> bool {
        self.time.until(&self.schedule, tick).is_zero()
    }
}

/// Sends a beat whenever a tick falls due, for ever.
pub async fn keep_time(client: &Client, beats: &watch::Sender<Beat>) {
    loop {
        let beat = Beat::read(client);
        let next = beat.schedule.tick_at(beat.time.unix_us).next();
        let wait = beat.time.until(&beat.schedule, next).min(GLANCE);
        beats.send_replace(beat);
        sleep(wait).await;
    }
}
