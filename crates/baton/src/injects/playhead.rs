//! How far the list may be played.
//!
//! A row's date is final once it is in the journal. But ticks that are due are not always played at
//! their times: the servers may be out, or the world paused without our knowing. A row that was dated
//! by the clock then would apply that much too late. So the list keeps near a tick that has been played.

use std::time::{Duration, Instant};

use baton_client::Client;
use baton_protocol::*;

/// How far the list may run ahead of the last tick that is known to have been played.
const LEAD_US: i64 = 5_000_000;
/// How long the regions' word is awaited.
const PATIENCE: Duration = Duration::from_secs(1);
/// How soon they are asked again, while the world is further behind than that.
const ASK_AGAIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Playhead {
    /// `None` until some region has been heard.
    played: Option<Tick>,
    asked: Option<Instant>,
}

impl Playhead {
    /// The tick that is `due`, or an earlier one if the world is not known to be near that.
    pub fn tick(&mut self, client: &Client, due: Tick) -> Option<Tick> {
        let may_ask = self.asked.is_none_or(|at| at.elapsed() >= ASK_AGAIN);
        if self.limit(client) < Some(due) && may_ask {
            let regions = Vec::from_iter(client.world().region_ids());
            let present = client.confirm_present(&regions, PATIENCE).wait();
            if present.is_ok_and(|it| it.unheard.len() < regions.len()) {
                self.played = self.played.max(Some(client.frontier()));
            }
            self.asked = Some(Instant::now());
        }
        Some(self.limit(client)?.min(due))
    }

    fn limit(&self, client: &Client) -> Option<Tick> {
        let (schedule, played) = (client.schedule(), self.played?.max(client.frontier()));
        Some(schedule.tick_at(schedule.due_us(played.next()).saturating_add(LEAD_US)))
    }
}
