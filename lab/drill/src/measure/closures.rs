//! When one region was closed, and to what.

use baton_protocol::{Kind, Kinds, Schedule, Tick};

#[derive(Default)]
pub(super) struct Closures {
    /// What the region refused from each of these ticks on, by its own certified word.
    changes: Vec<(Tick, Kinds)>,
    /// When each of the scenario's closures was to end, in Unix microseconds.
    planned_ends: Vec<(i64, Kinds)>,
}

impl Closures {
    pub fn note_change(&mut self, tick: Tick, closed: Kinds) {
        self.changes.push((tick, closed));
    }

    pub fn plan_end(&mut self, at_us: i64, kinds: Kinds) {
        self.planned_ends.push((at_us, kinds));
    }

    /// A closure that a guest made need never end, so nobody can be expected to get past it.
    pub fn are_sure_to_end(&self) -> bool {
        !self.planned_ends.is_empty()
    }

    /// Whether it was closed to any of these kinds at some tick from `first` to `last`.
    pub fn barred(&self, kinds: Kinds, first: Tick, last: Tick) -> bool {
        self.spells(kinds).any(|(closed, opened)| closed <= last && first < opened)
    }

    /// When the last closure to these kinds that began by `at_us` ended. For one of the scenario's,
    /// that is when its end was due, so the time that the steward's command took counts.
    pub fn end_us(&self, kinds: Kinds, at_us: i64, schedule: &Schedule) -> Option<i64> {
        let begun = self.spells(kinds).filter(|(closed, _)| schedule.due_us(*closed) <= at_us);
        let (closed, opened) = begun.last()?;
        let opened_us = (opened != Tick::NEVER).then(|| schedule.due_us(opened));
        let spell = schedule.due_us(closed)..=opened_us.unwrap_or(at_us);
        let planned = self.planned_ends.iter().filter(|(_, of)| overlap(*of, kinds));
        planned.map(|(end_us, _)| *end_us).filter(|us| spell.contains(us)).max().or(opened_us)
    }

    /// Each stretch in which it was closed to any of these kinds: its first tick, and the one after.
    fn spells(&self, kinds: Kinds) -> impl Iterator<Item = (Tick, Tick)> {
        let mut changes = self.changes.iter();
        std::iter::from_fn(move || {
            let (closed, _) = changes.find(|(_, closed)| overlap(*closed, kinds))?;
            let opened = changes.find(|(_, closed)| !overlap(*closed, kinds));
            Some((*closed, opened.map_or(Tick::NEVER, |(tick, _)| *tick)))
        })
    }
}

/// For an entity whose kind no client has been told.
pub(super) fn any_kind() -> Kinds {
    Kind::ALL.into_iter().collect()
}

fn overlap(a: Kinds, b: Kinds) -> bool {
    Kind::ALL.into_iter().any(|kind| a.contains(kind) && b.contains(kind))
}
