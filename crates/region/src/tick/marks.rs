//! The order of writes: none applies over another that its caller may not have outlived.
//!
//! Only what has had a guarded write has marks, so other entities cost nothing. One without them counts
//! as written when it came, and whenever anything else without them was.

use baton_protocol::{
    Action, AgencyId, COMMAND_LIFETIME_TICKS_MAX, Furnishing, Guard, Mark, Marks, TURN_TICKS_MAX,
    Tick, WriteTurn,
};

use super::Execution;
use crate::population::Slot;

/// What a write changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Motion,
    Rest,
    Whole,
    /// Nothing, but it needs the entity as it is: as a boarding needs its vehicle.
    Use,
}

impl Part {
    pub fn of(action: &Action) -> Self {
        match action {
            Action::Steer(_) | Action::Drive { .. } | Action::Board { .. } | Action::Alight => {
                Self::Motion
            }
            Action::Retire | Action::RetireSeen { .. } => Self::Whole,
            Action::Set(_) | Action::Label(_) | Action::Invite(_) | Action::SetDown => Self::Rest,
            Action::Offer(_) | Action::Accept | Action::Recall => Self::Rest,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Subject {
    Entity(Slot),
    Furnishing(Furnishing),
}

#[derive(Clone, Copy)]
pub(super) struct Write<'a> {
    pub subject: Subject,
    pub part: Part,
    pub guard: Option<&'a Guard>,
    /// It passes a turn of this rank or a later one.
    rank: Tick,
}

impl<'a> Write<'a> {
    pub fn new(subject: Subject, part: Part, guard: Option<&'a Guard>) -> Self {
        let first_refused = guard.and_then(|it| it.first_refused);
        Self { subject, part, guard, rank: first_refused.map_or(Tick::NEVER, |it| it.max(Tick(1))) }
    }

    pub fn on(slot: Slot, part: Part, guard: Option<&'a Guard>) -> Self {
        Self::new(Subject::Entity(slot), part, guard)
    }
}

/// A command's own, and its use of a vehicle.
pub(super) type Writes<'a> = [Option<Write<'a>>; 2];

impl Execution<'_> {
    /// `None` for most commands of a large load, which are bare and touch nothing that has marks.
    #[inline]
    pub(super) fn writes_of<'a>(
        &self,
        agency: AgencyId,
        (slot, action): (Slot, &Action),
        guard: Option<&'a Guard>,
    ) -> Option<Writes<'a>> {
        let is_plain = guard.is_none()
            && !self.state.population.record(slot).has_marks()
            && !matches!(action, Action::Board { .. });
        let own = || self.command_as_write(agency, (slot, action), guard);
        (!is_plain).then(|| [Some(own()), self.use_of_vehicle(agency, action, guard)])
    }

    /// Another agency can claim to have waited for any time. So a lender's commands go before all others.
    pub(super) fn command_as_write<'a>(
        &self,
        agency: AgencyId,
        (slot, action): (Slot, &Action),
        guard: Option<&'a Guard>,
    ) -> Write<'a> {
        let (entity, write) = (self.entity(slot), Write::on(slot, Part::of(action), guard));
        let is_lenders = entity.extras.loan.is_some() && self.is_own(agency, entity);
        if is_lenders { Write { rank: Tick(0), ..write } } else { write }
    }

    /// What a boarding asks of its vehicle. A guest's passes no turn.
    fn use_of_vehicle<'a>(
        &self,
        agency: AgencyId,
        action: &Action,
        guard: Option<&'a Guard>,
    ) -> Option<Write<'a>> {
        let Action::Board { vehicle } = action else { return None };
        let slot = self.state.population.find(*vehicle)?;
        let write = Write::on(slot, Part::Use, guard);
        let is_own = self.is_own(agency, self.entity(slot));
        Some(if is_own { write } else { Write { rank: Tick::NEVER, ..write } })
    }

    /// Whether a write must be refused for now. That may give it the turn.
    pub(super) fn is_overtaken(&mut self, write: Write) -> bool {
        let kept = self.marks_of(write.subject);
        let turn = kept.and_then(|it| it.turn).filter(|it| self.now <= it.until);
        if turn.is_some_and(|it| it.rank < write.rank) {
            return true;
        }
        let Some(guard) = write.guard.filter(|_| write.part != Part::Use) else { return false };
        let marks = kept.unwrap_or_else(|| self.presumed_marks(write.subject));
        let was_here = self.present_since(write.subject) <= guard.here;
        let since = if was_here { guard.since.max(guard.here) } else { guard.since };
        let overtakes =
            |it: Mark| it.tick > since && (it.writer.is_none() || it.writer != guard.writer);
        let is_overtaken = (write.part != Part::Rest && overtakes(marks.motion))
            || (write.part != Part::Motion && overtakes(marks.rest));
        if is_overtaken {
            let turn = guard.first_refused.map(|first| {
                let ticks = self.now.since(first).saturating_mul(2).min(TURN_TICKS_MAX);
                WriteTurn { rank: write.rank, until: self.now.plus(ticks) }
            });
            self.set_marks(write.subject, Marks { turn, ..marks });
        }
        is_overtaken
    }

    /// Notes a write that is about to take effect, which ends the turn.
    #[inline]
    pub(super) fn leave_mark(&mut self, Write { subject, part, guard, .. }: Write) {
        let begun = || guard.map(|_| self.presumed_marks(subject));
        let Some(mut marks) = self.marks_of(subject).or_else(begun) else {
            return self.note_unmarked_write();
        };
        // No mark has been checked against a use, so its own must let nothing pass.
        let writer = guard.and_then(|it| it.writer).filter(|_| part != Part::Use);
        let mark = Mark { tick: self.now, writer };
        match part {
            Part::Motion => marks.motion = mark,
            Part::Rest | Part::Use => marks.rest = mark,
            Part::Whole => marks = Marks::all(mark),
        }
        self.set_marks(subject, Marks { turn: None, ..marks });
    }

    /// An older world's first tick of format 12 stands for all the writes that were not noted.
    pub(super) fn begin_noting_writes(&mut self) {
        if self.state.registry.marks.unmarked == Tick(0)
            && !self.world.first_edition().plays_format12()
        {
            self.note_unmarked_write();
        }
    }

    #[inline]
    pub(super) fn note_unmarked_write(&mut self) {
        if self.edition.plays_format12() {
            self.state.registry.marks.unmarked = self.now;
        }
    }

    /// Whether a key may have been freed since the guard's ticks. `kept_until` is that of its record.
    pub(super) fn was_freed_since(&self, guard: &Guard, kept_until: Option<Tick>) -> bool {
        let freed = kept_until.unwrap_or(self.now).minus(COMMAND_LIFETIME_TICKS_MAX);
        freed > guard.since.max(guard.here)
    }

    /// Before format 12, no region notes when it has written what has no marks.
    fn presumed_marks(&self, subject: Subject) -> Marks {
        let is_noted = self.edition.plays_format12();
        let unmarked = if is_noted { self.state.registry.marks.unmarked } else { self.now };
        Marks::all(Mark { tick: unmarked.max(self.present_since(subject)), writer: None })
    }

    fn present_since(&self, subject: Subject) -> Tick {
        match subject {
            Subject::Entity(slot) => self.state.population.live_since(slot),
            Subject::Furnishing(_) => Tick(0),
        }
    }

    #[inline]
    fn marks_of(&self, subject: Subject) -> Option<Marks> {
        match subject {
            Subject::Entity(slot) => self.state.population.record(slot).marks(),
            Subject::Furnishing(it) => self.state.registry.marks.furnishings.get(&it).copied(),
        }
    }

    fn set_marks(&mut self, subject: Subject, marks: Marks) {
        match subject {
            Subject::Entity(slot) => self.state.population.set_marks(slot, marks),
            Subject::Furnishing(it) => _ = self.state.registry.marks.furnishings.insert(it, marks),
        }
    }
}
