//! A neighbour's batches that have no certificate yet, though every seat there has given notice of them.
//!
//! A proposer may *bet* on them, by naming them in its block. Nothing else reads them: they enter no inbox,
//! complete no mate's block, and are never passed on.

use baton_protocol::{Batch, Cursor, Hash, Hashed, Moment, Stretch, Tick};

use crate::{
    tuning::{EARLY_BATCHES_MAX, EARLY_BYTES_MAX, NEIGHBOUR_WAIT_MAX},
    turn::Turn,
};

/// In the order of the stream.
#[derive(Default)]
pub(crate) struct Announced(Vec<Entry>);

struct Entry {
    start: Cursor,
    batch: Hashed<Batch>,
    /// Those of its block.
    last_tick: Tick,
    expected: Moment,
}

impl Announced {
    /// Takes a stretch if it continues the stream, which is `certified` up to there. Its certificate is `expected` then.
    pub fn add(&mut self, certified: Cursor, stretch: &Stretch, expected: Moment) {
        let Some(place) = stretch.start.count.checked_sub(certified.count) else { return };
        let mut ends = self.0.iter().map(|it| it.start.after(it.batch.hash()));
        let end = if place == 0 { Some(certified) } else { ends.nth(place as usize - 1) };
        let is_known = |it: &Entry| {
            stretch.batches.first().is_none_or(|first| first.hash() == it.batch.hash())
        };
        if end != Some(stretch.start)
            || self.0.get(place as usize).is_some_and(|it| it.expected == expected && is_known(it))
        {
            return;
        }
        self.0.truncate(place as usize);
        let bytes = self.0.iter().map(|it| it.batch.size()).sum::<usize>() + stretch.size();
        if bytes > EARLY_BYTES_MAX || self.0.len() + stretch.batches.len() > EARLY_BATCHES_MAX {
            return;
        }
        let (mut start, last_tick) = (stretch.start, stretch.header.last_tick);
        // Honest seats have vouched for their hashes.
        for batch in stretch.batches.iter().map_while(|it| it.unpack().ok()) {
            let end = start.after(batch.hash());
            self.0.push(Entry { start, batch, last_tick, expected });
            start = end;
        }
    }

    /// The stream is certified up to here.
    pub fn on_certified(&mut self, certified: Cursor) {
        self.0.retain(|it| it.start.count >= certified.count);
        if self.0.first().is_some_and(|it| it.start != certified) {
            self.0.clear();
        }
    }

    /// Those for a block that ends with this tick. Their certificates must be neither overdue nor so far off
    /// that its prevotes would wait for long.
    pub fn worth_a_bet(
        &self,
        turn: &Turn,
        last: Tick,
    ) -> impl Iterator<Item = &Hashed<Batch>> + use<'_> {
        let (now, arrival) = (turn.now, turn.now + turn.timeouts.round_trip() / 2);
        let latest = turn.timetable.prevote_time(last).max(arrival) + NEIGHBOUR_WAIT_MAX;
        let is_timely = move |it: &&Entry| {
            it.last_tick < last && (now - NEIGHBOUR_WAIT_MAX..=latest).contains(&it.expected)
        };
        self.0.iter().take_while(is_timely).map(|it| &it.batch)
    }

    /// When this batch's certificate should come, and where it ends.
    pub fn find(&self, batch: Hash) -> Option<(Moment, Cursor)> {
        let entry = self.0.iter().rfind(|it| it.batch.hash() == batch)?;
        Some((entry.expected, entry.start.after(batch)))
    }
}
