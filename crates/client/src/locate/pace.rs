//! When searches begin. The ids that wait share the next search of their line, so a client that is late
//! or has lost many entities makes longer searches, and not more of them.
//!
//! A search among some regions waits while two of its line are fresh and unanswered. A caller's never waits.
//!
//! One of the whole world is far dearer, and a server answers a client's questions in order. So it is
//! short, and waits until fewer than two of its line are under way, however long they take. Unless ids
//! were left over, it also waits a while after the last, in proportion to the servers that it asks.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use baton_protocol::{EntityId, LOCATE_IDS_MAX, Moment, World};

use super::{Reach, Seeker};
use crate::tuning::{
    LINGER, SEARCHES_UNDER_WAY_MAX, WORLD_SEARCH_GAP_EACH, WORLD_SEARCH_LOOKS_MAX,
};

pub(super) type Line = (Seeker, Reach);

#[derive(Default)]
struct Waiting {
    ids: BTreeSet<EntityId>,
    /// When the last searches that have yet to end began, and their numbers.
    under_way: Vec<(Moment, u64)>,
    rests_until: Moment,
    /// Where the last search left off, so that the ids which come again keep no other waiting.
    next_id: u64,
}

impl Waiting {
    fn due(&self, (_, reach): Line) -> Moment {
        match reach {
            _ if self.under_way.len() < SEARCHES_UNDER_WAY_MAX => self.rests_until,
            Reach::Among(_) => self.under_way[0].0 + LINGER,
            Reach::Everywhere => Moment::NEVER,
        }
    }

    fn take(&mut self, most: usize) -> Vec<EntityId> {
        if self.ids.len() <= most {
            return Vec::from_iter(mem::take(&mut self.ids));
        }
        let next = EntityId(self.next_id);
        let in_turn = self.ids.range(next..).chain(self.ids.range(..next));
        let taken = Vec::from_iter(in_turn.take(most).copied());
        taken.iter().for_each(|id| _ = self.ids.remove(id));
        self.next_id = taken[most - 1].0.wrapping_add(1);
        taken
    }
}

/// How many ids one search of the whole world may have. A server looks for each in all its regions.
pub(super) fn world_search_ids_max(world: &World) -> usize {
    let seats = world.region_ids().count() * (3 * world.f() + 1);
    let seats_each = seats.div_ceil(world.edition().active_servers().count());
    WORLD_SEARCH_LOOKS_MAX.div_ceil(seats_each).min(LOCATE_IDS_MAX)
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
            self.due.insert((waiting.due(line), line));
        }
        waiting.ids.insert(id);
    }

    pub fn next_due(&self) -> Moment {
        self.due.first().map_or(Moment::NEVER, |(due, _)| *due)
    }

    /// Call [`Self::on_begun`] next.
    pub fn take_due(
        &mut self,
        now: Moment,
        world_search_ids_max: impl FnOnce() -> usize,
    ) -> Option<(Line, Vec<EntityId>)> {
        let (_, line) = (self.next_due() <= now).then(|| self.due.pop_first())??;
        let most = if line.1 == Reach::Everywhere { world_search_ids_max() } else { usize::MAX };
        Some((line, self.lines.get_mut(&line)?.take(most)))
    }

    pub fn on_begun(&mut self, line: Line, search @ (now, _): (Moment, u64), servers: usize) {
        if let (Seeker::Caller(_), _) = line {
            self.lines.remove(&line);
            return;
        }
        let waiting = self.lines.get_mut(&line).expect("it was due");
        if waiting.under_way.len() == SEARCHES_UNDER_WAY_MAX {
            waiting.under_way.remove(0);
        }
        waiting.under_way.push(search);
        if !waiting.ids.is_empty() {
            self.due.insert((waiting.due(line), line));
        } else if line.1 == Reach::Everywhere {
            waiting.rests_until = now + WORLD_SEARCH_GAP_EACH * servers as u32;
        }
    }

    pub fn on_ended(&mut self, line @ (_, reach): Line, number: u64) {
        let Some(waiting) = self.lines.get_mut(&line) else { return };
        let has_ids = self.due.remove(&(waiting.due(line), line));
        waiting.under_way.retain(|(_, it)| *it != number);
        if has_ids {
            self.due.insert((waiting.due(line), line));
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
            if let Some((_, ids)) = pace.take_due(now, || LOCATE_IDS_MAX) {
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
    fn a_flood_of_lost_ids_is_sought_in_short_searches_as_fast_as_they_end_and_in_turn() {
        let (mut pace, line) = (Pace::default(), (Seeker::Reports, Reach::Everywhere));
        (0..1_000).for_each(|id| pace.add(line, EntityId(id)));
        let (mut sought, mut now) = (Vec::new(), Moment(0));
        for number in 0..10 {
            let (_, ids) = pace.take_due(now, || 100).unwrap();
            pace.on_begun(line, (now, number), 800);
            // None is found, so each is asked for again.
            ids.iter().for_each(|id| pace.add(line, *id));
            sought.extend(ids);
            if number > 0 {
                assert_eq!(pace.next_due(), Moment::NEVER);
                now = now + Duration::from_millis(1);
                pace.on_ended(line, number - 1);
            }
        }
        assert_eq!(sought, Vec::from_iter((0..1_000).map(EntityId)));
    }

    #[test]
    fn the_world_is_searched_seldom_unless_a_caller_asks() {
        assert_eq!(searches((Seeker::Reports, Reach::Everywhere), 1), [1, 800, 199]);
        assert_eq!(searches((Seeker::Caller(Ticket(0)), Reach::Everywhere), 1).len(), 1_000);
    }
}
