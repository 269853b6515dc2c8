//! Which of a watch's regions have not said how far they have got. While the clock runs, their blocks show
//! whether they keep up. While it seems to stand, only asking shows that they have not gone on without us.

use std::{sync::Arc, time::Duration};

use baton_client::{Present, Time};
use baton_protocol::RegionId;
use futures_util::FutureExt;

use crate::roll_call::{Reply, RollCall};

/// How often the servers are asked, while the clock stands still or a region has not answered.
pub const ASK_AGAIN: Duration = Duration::from_millis(500);

pub struct Vigil {
    pub unheard: Vec<RegionId>,
    reply: Option<Reply>,
}

impl Vigil {
    pub fn new(unheard: Vec<RegionId>) -> Self {
        Self { unheard, reply: None }
    }

    /// Never waits. Returns whether there is news.
    pub fn keep(&mut self, roll_call: &Arc<RollCall>, regions: &[RegionId], now: Time) -> bool {
        let Some(reply) = &self.reply else {
            let has_cause = !self.unheard.is_empty() || !now.phase.is_running();
            self.reply = has_cause.then(|| roll_call.join(regions));
            return false;
        };
        let Some(answer) = reply.clone().now_or_never() else { return false };
        let is_unheard = |region: &RegionId| match &answer.0 {
            // If the watch has yet to get there, no region can be cleared.
            Ok(Present { tick, unheard }) => {
                unheard.contains(region) || (*tick > now.tick && self.unheard.contains(region))
            }
            Err(_) => true,
        };
        let unheard = regions.iter().copied().filter(is_unheard).collect();
        self.reply = None;
        std::mem::replace(&mut self.unheard, unheard) != self.unheard
    }
}
