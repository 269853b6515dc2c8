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
    asked: Option<Instant>,
}

impl Playhead {
    /// The tick that is `due`, or an earlier one if the world is not known to be near that. There is
    /// none if nothing at all is known, since the world may then be hours on.
    pub fn tick(&mut self, client: &Client, due: Tick) -> Option<Tick> {
        let world = client.world();
        if limit(client) < due && self.asked.is_none_or(|at| at.elapsed() >= ASK_AGAIN) {
            // Only the frontier matters, which takes fewer answers than the present does.
            _ = client.confirm_present(&Vec::from_iter(world.region_ids()), PATIENCE).wait();
            self.asked = Some(Instant::now());
        }
        let is_known = client.frontier() > world.first_tick();
        Some(limit(client).min(due)).filter(|tick| is_known || *tick == due)
    }
}

fn limit(client: &Client) -> Tick {
    let schedule = client.schedule();
    schedule.tick_at(schedule.due_us(client.frontier().next()).saturating_add(LEAD_US))
}
