//! When searches begin. The ids that wait share the next search of their line, so a client that is late
//! or has lost many entities makes longer searches, and not more of them.
//!
//! A search among some regions waits while two of its line are fresh and unanswered. One of the whole
//! world waits a while after the last, in proportion to the servers that it asks. A caller's never waits.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use baton_protocol::{EntityId, Moment};

use super::{Reach, Seeker};
use crate::tuning::{LINGER, SEARCHES_UNDER_WAY_MAX, WORLD_SEARCH_GAP_EACH};

pub(super) type Line = (Seeker, Reach);

#[derive(Default)]
struct Waiting {
    ids: BTreeSet<EntityId>,
    /// When the last searches that have yet to end began, and their numbers.
    under_way: Vec<(Moment, u64)>,
    rests_until: Moment,
}

impl Waiting {
    fn due(&self) -> Moment {
        let is_full = self.under_way.len() == SEARCHES_UNDER_WAY_MAX;
        self.rests_until.max(if is_full { self.under_way[0].0 + LINGER } else { Moment(0) })
    }
}

#[derive(Default)]
pub(super) struct Pace {
    lines: BTreeMap<Line, Waiting>,
    /// The lines that have ids.
    due: BTreeSet<(Moment, Line)>,
}

impl Pace {
    pub fn add(&mut self, line: Line, id: EntityId) {
        let waiting = self.lines.entry(line).or_default();
        if waiting.ids.is_empty() {
            self.due.insert((waiting.due(), line));
        }
        waiting.ids.insert(id);
    }

    pub fn next_due(&self) -> Moment {
        self.due.first().map_or(Moment::NEVER, |(due, _)| *due)
    }

    /// Call [`Self::on_begun`] next.
    pub fn take_due(&mut self, now: Moment) -> Option<(Line, BTreeSet<EntityId>)> {
        let (_, line) = (self.next_due() <= now).then(|| self.due.pop_first())??;
        Some((line, mem::take(&mut self.lines.get_mut(&line)?.ids)))
    }

    pub fn on_begun(&mut self, line: Line, search @ (now, _): (Moment, u64), servers: usize) {
        let waiting = self.lines.get_mut(&line).expect("it was due");
        match line {
            (Seeker::Caller(_), _) => _ = self.lines.remove(&line),
            (_, Reach::Everywhere) => {
                waiting.rests_until = now + WORLD_SEARCH_GAP_EACH * servers as u32
            }
            (_, Reach::Among(_)) => {
                if waiting.under_way.len() == SEARCHES_UNDER_WAY_MAX {
                    waiting.under_way.remove(0);
                }
                waiting.under_way.push(search);
            }
        }
    }

    pub fn on_ended(&mut self, line @ (_, reach): Line, number: u64) {
        let Some(waiting) = self.lines.get_mut(&line) else { return };
        let has_ids = self.due.remove(&(waiting.due(), line));
        waiting.under_way.retain(|(_, it)| *it != number);
        if has_ids {
            self.due.insert((waiting.due(), line));
        } else if waiting.under_way.is_empty() && reach != Reach::Everywhere {
            self.lines.remove(&line);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_protocol::RegionId;

    use super::*;
    use crate::Ticket;

    const NEAR: Line = (Seeker::Commands, Reach::Among([RegionId(0); 2]));

    /// The sizes of the searches, if an id comes in each millisecond of a second.
    fn searches(line: Line, answer_ms: u64) -> Vec<usize> {
        let (mut pace, mut sizes) = (Pace::default(), Vec::new());
        for ms in 0..3_000 {
            let now = Moment(0) + Duration::from_millis(ms);
            if let Some(answered) = ms.checked_sub(answer_ms) {
                pace.on_ended(line, answered);
            }
            (ms < 1_000).then(|| pace.add(line, EntityId(ms)));
            if let Some((_, ids)) = pace.take_due(now) {
                pace.on_begun(line, (now, ms), 800);
                sizes.push(ids.len());
            }
        }
        assert_eq!(sizes.iter().sum::<usize>(), 1_000);
        assert!(pace.lines.len() <= usize::from(line.1 == Reach::Everywhere));
        sizes
    }

    #[test]
    fn slower_answers_make_fewer_searches_and_none_is_held_up_for_long() {
        let counts = [1, 20, 200, 1_500].map(|ms| searches(NEAR, ms).len());
        assert_eq!(counts, [1_000, 101, 11, 9]);
    }

    #[test]
    fn the_world_is_searched_seldom_unless_a_caller_asks() {
        assert_eq!(searches((Seeker::Reports, Reach::Everywhere), 1), [1, 800, 199]);
        assert_eq!(searches((Seeker::Caller(Ticket(0)), Reach::Everywhere), 1).len(), 1_000);
    }
}
