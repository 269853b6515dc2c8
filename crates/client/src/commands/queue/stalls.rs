//! Searching for an entity whose last known region has stalled, or cannot be reached.
//!
//! That region will never say that the entity has left. So its neighbours are asked, and then all
//! servers, again and again, since the entity's own group may be down for a while too.

use baton_protocol::*;

use super::Queue;
use crate::{
    locate::Reach,
    tuning::{PROBE_TICKS, STALL_SEARCH_PAUSE_MAX, STALL_SEARCH_PAUSE_MIN},
};

/// The searches since a queue last got somewhere. The lower of two has the better claim to the next.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::commands) struct StallSearches {
    count: u32,
    next: Moment,
}

impl Queue {
    /// Whether a search is due, because the queue has long waited for a region that has got no
    /// further than tick `seen`.
    pub fn is_stalled(&self, now: Now, seen: Tick, present: Tick) -> bool {
        let Some(head) = self.pending.front() else { return false };
        let since = head.copies.newest_aim().unwrap_or(head.command.valid_from).max(seen.next());
        present >= since.plus(PROBE_TICKS) && now.steady >= self.stall_searches.next
    }

    /// Notes that a search starts, and says how far it goes.
    pub fn search_past_stall(&mut self, now: Now) -> Reach {
        let count = self.stall_searches.count;
        let pause = STALL_SEARCH_PAUSE_MIN.saturating_mul(2u32.saturating_pow(count));
        let next = now.steady + pause.min(STALL_SEARCH_PAUSE_MAX);
        self.stall_searches = StallSearches { count: count.saturating_add(1), next };
        self.is_searching = true;
        if count == 0 { Reach::Around(self.place.region) } else { Reach::Everywhere }
    }
}
