//! The rows that are still to be sent.

use std::{
    collections::BTreeSet,
    ops::Bound::{self, Excluded, Unbounded},
};

use baton_protocol::Tick;

use super::{Inject, turn::Turn};

/// A row's time, and its place in the list.
type Key = (Option<Tick>, usize);

/// Rows with no cue are kept in their turn, so a long backlog costs only the rows that are taken from it.
pub struct Waiting<'a> {
    rows: &'a [Inject],
    timed: BTreeSet<Key>,
    on_cue: BTreeSet<Key>,
}

/// One pass over the rows whose time and cue have come, in the order in which that happened.
/// Rows may be removed meanwhile.
pub struct Pass {
    now: Tick,
    after: Bound<Key>,
    /// Those that have had their cue, with the last turn first.
    cued: Vec<(Turn, usize)>,
}

impl<'a> Waiting<'a> {
    pub fn none_of(rows: &'a [Inject]) -> Self {
        Self { rows, timed: BTreeSet::new(), on_cue: BTreeSet::new() }
    }

    pub fn insert(&mut self, place: usize) {
        let (set, key) = self.slot(place);
        set.insert(key);
    }

    pub fn remove(&mut self, place: usize) {
        let (set, key) = self.slot(place);
        set.remove(&key);
    }

    fn slot(&mut self, place: usize) -> (&mut BTreeSet<Key>, Key) {
        let Inject { on_cue, due, .. } = self.rows[place];
        (if on_cue { &mut self.on_cue } else { &mut self.timed }, (due, place))
    }

    pub fn is_empty(&self) -> bool {
        self.timed.is_empty() && self.on_cue.is_empty()
    }

    /// Whether the time of any has come.
    pub fn has_due(&self, tick: Tick) -> bool {
        self.timed.first().into_iter().chain(self.on_cue.first()).any(|(due, _)| *due <= Some(tick))
    }

    /// `turn` is asked of each row that needs a cue and is due. It gives `None` until the cue.
    pub fn pass(&self, now: Tick, mut turn: impl FnMut(&Inject) -> Option<Turn>) -> Pass {
        let due = self.on_cue.iter().take_while(|(due, _)| *due <= Some(now));
        let mut cued = Vec::from_iter(due.filter_map(|&(_, at)| Some((turn(&self.rows[at])?, at))));
        cued.sort_unstable_by(|a, b| b.cmp(a));
        Pass { now, after: Unbounded, cued }
    }
}

impl Pass {
    /// The place of the row whose turn is next. A row that is beyond the playhead ends the pass, and so
    /// holds back the cues that were given after its time.
    pub fn next(&mut self, waiting: &Waiting, playhead: Tick) -> Option<usize> {
        let timed = waiting.timed.range((self.after, Unbounded)).next().copied();
        let timed = timed.filter(|(due, _)| *due <= Some(self.now));
        let is_first = |cued: &mut _| timed.is_none_or(|(due, at)| *cued < (Turn::at(due), at));
        let place = match self.cued.pop_if(is_first) {
            Some((_, place)) => place,
            None => timed.inspect(|key| self.after = Excluded(*key))?.1,
        };
        (waiting.rows[place].due <= Some(playhead)).then_some(place)
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use baton_protocol::RegionId;

    use super::*;
    use crate::{deed::Deed, order::Verb};

    #[test]
    fn a_pass_merges_cues_with_times_and_asks_only_about_rows_that_need_a_cue() {
        let row = |(due, on_cue, number): (Option<u32>, bool, &str)| Inject {
            line: None,
            number: number.into(),
            due: due.map(Tick),
            on_cue,
            description: String::new(),
            command: String::new(),
            deed: Deed::Order(Verb::Open { region: RegionId(0) }),
        };
        // A cued row's number is the tick of its cue.
        let rows = [
            (Some(30), false, ""),
            (None, true, "99"),
            (Some(10), false, ""),
            (Some(5), true, "20"),
            (None, true, "not cued"),
            (Some(60), false, ""),
        ]
        .map(row);
        let mut waiting = Waiting::none_of(&rows);
        (0..rows.len()).for_each(|place| waiting.insert(place));
        let order = |waiting: &Waiting, playhead| {
            let mut pass = waiting.pass(Tick(50), |row| {
                assert!(row.on_cue);
                Some(Turn::at(Some(row.number.parse().ok()?)))
            });
            Vec::from_iter(iter::from_fn(|| pass.next(waiting, Tick(playhead))))
        };
        assert_eq!(order(&waiting, 50), [2, 3, 0, 1]);
        assert_eq!(order(&waiting, 25), [2, 3]);
        waiting.remove(0);
        assert_eq!(order(&waiting, 25), [2, 3, 1]);
    }
}
