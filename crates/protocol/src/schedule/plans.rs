//! What the agencies asked for, which the spans cannot show: a speed that a pause has cut off, and whether
//! a resume named its own. The speed at any time is the last one that was named for that time or before.

use super::{SPANS_MAX, Schedule, Span, Speed};
use crate::Tick;

/// A start, resume, step or change of speed whose first tick may not have been played.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(super) struct Plan {
    pub at_us: i64,
    pub speed: Option<Speed>,
    /// It sets the clock going. A pause calls off only such plans.
    pub goes_on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpeedChange {
    pub from_us: i64,
    pub speed: Speed,
}

impl Schedule {
    /// The changes of speed that are planned for after this time, whether or not the world will be running.
    pub fn planned_speeds(&self, unix_us: i64) -> impl Iterator<Item = SpeedChange> {
        let is_change =
            |plan: &Plan| !plan.goes_on || plan.speed != Some(self.speed_for(plan.at_us - 1));
        self.named_speeds(unix_us, is_change)
    }

    /// The speeds that are named for after this time, and that the `next` schedule no longer has.
    pub fn speeds_called_off_by(&self, next: &Self, unix_us: i64) -> Vec<SpeedChange> {
        let kept = Vec::from_iter(next.named_speeds(unix_us, |_| true));
        let is_kept = |it: &SpeedChange| {
            let is_it = |span: &Span| (span.from_us, span.speed) == (it.from_us, it.speed);
            kept.contains(it) || next.spans.iter().any(is_it)
        };
        self.named_speeds(unix_us, |_| true).filter(|it| !is_kept(it)).collect()
    }

    fn named_speeds(
        &self,
        after_us: i64,
        counts: impl Fn(&Plan) -> bool,
    ) -> impl Iterator<Item = SpeedChange> {
        let plans = self.plans.iter().filter(|plan| counts(plan));
        let plans =
            plans.filter_map(|it| Some(SpeedChange { from_us: it.at_us, speed: it.speed? }));
        // What was planned in format 9 shows only in the spans.
        let played = self.spans.iter().filter(|span| !span.is_leap());
        let others = played.clone().zip(played.skip(1)).filter(|(old, new)| {
            let named = self.last_naming(new.from_us).and_then(|plan| plan.speed);
            old.speed != new.speed && named != Some(new.speed)
        });
        let others = others.map(|(_, it)| SpeedChange { from_us: it.from_us, speed: it.speed });
        let mut all = Vec::from_iter(plans.chain(others).filter(|it| it.from_us > after_us));
        all.sort_by_key(|it| it.from_us);
        all.into_iter()
    }

    fn last_naming(&self, unix_us: i64) -> Option<&Plan> {
        self.plans.iter().rfind(|plan| plan.at_us <= unix_us && plan.speed.is_some())
    }

    /// The speed for a change at this time that names none.
    pub(super) fn speed_for(&self, unix_us: i64) -> Speed {
        let tick = self.tick_at(unix_us).plus(self.phase_at(unix_us).is_running().into());
        // In a leap, it is the speed before. The span after it may be a resume that is only planned.
        let has_begun = |index: &usize| !self.spans[*index].is_leap() && self.before(*index) < tick;
        let ran_at = (0..self.spans.len()).rfind(has_begun).map(|index| self.spans[index].speed);
        let named = self.last_naming(unix_us).and_then(|plan| plan.speed);
        named.or(ran_at).unwrap_or(self.speed_at(tick))
    }

    /// The speed of the next tick. If no resume is planned, it is that of one at this time which names none.
    pub fn next_speed(&self, unix_us: i64) -> Speed {
        let next = self.tick_at(unix_us).next();
        if self.due(next).is_some() { self.speed_at(next) } else { self.speed_for(unix_us) }
    }

    /// Whether the resume or step that begins this span named no speed.
    pub(super) fn inherits_speed(&self, span: &Span) -> bool {
        self.plans.contains(&Plan { at_us: span.from_us, speed: None, goes_on: true })
    }

    /// The time of the plan by which a running world turns into this span, if that is after `after_us`.
    pub(super) fn planned_turn_us(&self, index: usize, after_us: i64) -> Option<i64> {
        let (from_us, tick) = (self.spans.get(index)?.from_us, self.before(index));
        let at_us = self.plans.iter().map(|plan| plan.at_us).rfind(|at_us| *at_us <= from_us)?;
        let turns = from_us == self.due_us(tick) && self.tick_at(at_us).next() >= tick;
        (turns && at_us > after_us && self.phase_at(at_us).is_running()).then_some(at_us)
    }

    pub(super) fn with_plan(mut self, plan: Plan) -> Self {
        self.plans.insert(self.plans.partition_point(|it| it.at_us <= plan.at_us), plan);
        self.plans.drain(..self.plans.len().saturating_sub(SPANS_MAX));
        self
    }

    pub(super) fn without_plans(mut self, is_off: impl Fn(&Plan) -> bool) -> Self {
        self.plans.retain(|plan| !is_off(plan));
        self
    }

    /// Forgets the plans that the spans up to this tick have carried out.
    pub(crate) fn settled_to(self, tick: Tick) -> Self {
        // A leap carries out none.
        let is_played =
            |index: &usize| !self.spans[*index].is_leap() && self.before(*index) < tick.minus(1);
        let played = (0..self.spans.len()).rfind(is_played);
        let until_us = played.map(|index| {
            self.due_us(self.spans[index].last.min(tick).minus(1)).max(self.spans[index].from_us)
        });
        self.without_plans(|plan| Some(plan.at_us) < until_us)
    }

    /// Adds a span, and changes its speed wherever that is planned for after `after_us`.
    pub(super) fn with_run(self, span: Span, after_us: i64) -> Self {
        let turns = self.plans.iter().filter(|it| !it.goes_on && it.at_us > after_us);
        let turns = Vec::from_iter(turns.filter_map(|it| Some((it.at_us, it.speed?))));
        turns.into_iter().fold(self.with(span), |schedule, (at_us, speed)| {
            let tick = schedule.tick_at(at_us).next().min(span.last);
            schedule.stopped_at(tick).with(Span { from_us: schedule.due_us(tick), speed, ..span })
        })
    }
}
