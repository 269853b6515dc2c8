//! How long a watch waits for each of its regions to reach its next tick.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::{RegionId, Schedule, Tick};
use tokio::time::{Instant, timeout_at};

use crate::mirror::{Feed, PATIENCE, nearly};

#[derive(Default)]
pub struct Pace {
    /// How far waiting for blocks has put the watch behind the clock. It leaves out no tick, so its waits
    /// add up. Being behind for a reason of its own, such as a slow reader, does not count.
    owed: Duration,
    /// The last tick that was waited for.
    tick: Tick,
    /// When that wait ended.
    ended: Option<Instant>,
    /// The regions that have kept the others waiting, and how far each had got. One is not waited for again
    /// until it has moved on, and is [`nearly`] level.
    late: BTreeMap<RegionId, Tick>,
}

impl Pace {
    /// Waits for the feeds that have loaded to reach `tick`. None is waited for once the waits have held
    /// another back by [`PATIENCE`]. If all are slow alike, leaving one behind would gain nothing.
    pub async fn wait(&mut self, feeds: &[Arc<Feed>], schedule: &Schedule, tick: Tick) {
        let (due_us, began) = (schedule.due_us(tick), Instant::now());
        let gained = Duration::from_micros(due_us.abs_diff(schedule.due_us(self.tick)));
        // A tick pays off only the part of its time that we have not used up since the last.
        let worked = self.ended.map_or(Duration::ZERO, |at| (began - at).min(gained));
        (self.owed, self.tick) = ((self.owed + worked).saturating_sub(gained), tick);
        let later = schedule.tick_at(due_us.saturating_add(PATIENCE.as_micros() as i64)).max(tick);
        feeds.iter().for_each(|feed| feed.ask_for(tick, later.next().next()));
        let is_holding_back =
            self.owed > PATIENCE && feeds.iter().any(|feed| feed.tick() > Some(later));
        for feed in feeds {
            let (region, Some(reached)) = (feed.region(), feed.tick()) else { continue };
            let is_back = |was| reached > was && reached >= nearly(schedule, tick);
            if self.late.remove(&region).is_none_or(is_back) && reached < tick && !is_holding_back {
                _ = timeout_at(began + PATIENCE, feed.reach(tick)).await;
            }
            self.late.extend(feed.tick().filter(|it| *it < tick).map(|it| (region, it)));
        }
        let ended = Instant::now();
        self.owed += ended - began;
        self.ended = Some(ended);
    }
}
