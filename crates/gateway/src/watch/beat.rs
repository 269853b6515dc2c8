//! The time, which one task reads from the client for all the watches.

use std::{sync::Arc, time::Duration};

use tokio::{sync::watch, time::sleep};

use super::vigil::ASK_AGAIN;
use crate::{
    roll_call::RollCall,
    world_clock::{Beat, WorldClock},
};

/// The longest time between two beats.
const GLANCE: Duration = Duration::from_millis(100);

pub struct Timekeeper {
    pub(super) clock: Arc<dyn WorldClock>,
    beats: watch::Sender<Beat>,
    pub(super) roll_call: Arc<RollCall>,
}

impl Timekeeper {
    pub fn new(clock: Arc<dyn WorldClock>, timeout: Duration) -> Arc<Self> {
        let beats = watch::Sender::new(clock.beat());
        Arc::new(Self { beats, roll_call: RollCall::new(clock.clone(), ASK_AGAIN, timeout), clock })
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<Beat> {
        // The last beat may be from before the time was confirmed.
        self.beats.send_if_modified(|beat| {
            *beat = self.clock.beat();
            false
        });
        self.beats.subscribe()
    }

    /// Sends a beat whenever a tick falls due, for ever. No watch goes on unless this runs.
    pub async fn keep_time(self: Arc<Self>) {
        loop {
            let beat = self.clock.beat();
            let next = beat.schedule.tick_at(beat.time.unix_us).next();
            let wait = beat.time.until(&beat.schedule, next).min(GLANCE);
            self.beats.send_replace(beat);
            sleep(wait).await;
        }
    }
}
