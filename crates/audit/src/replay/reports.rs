//! The events that a bulletin caused: position reports, and the births and removals of keyed entities.

use baton_protocol::{
    BINDING_AGE_TICKS_MAX, COAST_SECONDS, CommandId, Entity, EntityId, Event, Holding, Motion,
    REPORT_AHEAD_SECONDS, Reported, RowReply, SPEED_MAX, Status, Tick, Velocity,
};

use super::{Events, Replay};
use crate::{
    Breach,
    effect::{Effect, within_speed},
};

impl Replay {
    /// Takes the events of the command that has just been applied, and says whether it was a bulletin.
    pub(super) fn bulletin(&mut self, command: CommandId, rest: &mut Events) -> bool {
        let mut has_rows = false;
        let is_of_row = |it: &Event| {
            matches!(
                it,
                Event::Reported(_)
                    | Event::Renewed { .. }
                    | Event::Barred { .. }
                    | Event::Replied { .. }
            )
        };
        while let Some(event) = rest.next_if(is_of_row) {
            has_rows = true;
            match event {
                Event::Reported(reported) => self.reported(command, &reported),
                Event::Barred { key, revives_from } => {
                    self.barred
                        .insert((command.agency, key), revives_from.min(self.horizon().next()));
                }
                Event::Renewed { id, tick } => self.renewed(command, id, tick),
                Event::Replied { reply: RowReply::Reserved(id), .. } => {
                    self.issue(id);
                    self.reserved.insert(id, command.agency);
                }
                Event::Replied { reply: RowReply::Created, .. } => self.created(command, rest),
                Event::Replied { reply: RowReply::Removed(id), .. } => {
                    self.removed(command, id, rest);
                }
                _ => {}
            }
        }
        has_rows
    }

    fn created(&mut self, command: CommandId, rest: &mut Events) {
        let Some(Event::Spawned(entity)) = rest.next_if(|it| matches!(it, Event::Spawned(_)))
        else {
            return self.report(Breach::WrongEffect, None, "a creation spawned nothing");
        };
        self.check_agency(command, entity.agency, Some(entity.id));
        if self.reserved.remove(&entity.id) != Some(command.agency) {
            self.report(Breach::WrongId, entity.id, "its id was not reserved for its agency");
        }
        self.bear(*entity);
    }

    fn removed(&mut self, command: CommandId, id: EntityId, rest: &mut Events) {
        if !matches!(self.commanded(command, id, rest), Some(Effect::Retired { .. })) {
            self.report(Breach::WrongEffect, id, "its removal did not retire it");
        }
    }

    fn renewed(&mut self, command: CommandId, id: EntityId, tick: Tick) {
        let Some(mut entity) = self.subject(id) else { return };
        self.check_agency(command, entity.agency, Some(id));
        self.check_newer(&entity, tick);
        if entity.extras.fix.is_none() || tick > self.horizon() {
            self.report(Breach::WrongEffect, id, "no such report of it can have been left out");
        }
        entity.extras.edit(|parts| parts.renewed = Some(tick));
        self.put(entity);
    }

    fn check_newer(&mut self, entity: &Entity, tick: Tick) {
        if let Some(newest) = entity.extras.last_reported().filter(|newest| *newest >= tick) {
            let message = format_args!("a report from tick {tick} undid one from tick {newest}");
            self.report(Breach::StaleReport, entity.id, message);
        }
        if self.now.since(tick) > BINDING_AGE_TICKS_MAX && self.edition().plays_format11() {
            let message = format_args!("a report from tick {tick} is too old to be applied");
            self.report(Breach::StaleReport, entity.id, message);
        }
    }

    fn horizon(&self) -> Tick {
        self.now.plus(REPORT_AHEAD_SECONDS * self.world.tick_hz())
    }

    fn reported(&mut self, command: CommandId, reported: &Reported) {
        let Reported { id, motion, fix, waits } = *reported;
        let Some(mut entity) = self.subject(id) else { return };
        self.check_agency(command, entity.agency, Some(id));
        self.check_newer(&entity, fix.tick);
        if !self.is_reportable(reported) || self.must_wait(&entity, &motion) != Some(waits) {
            self.report(Breach::WrongEffect, id, "no report can have had that effect on it");
        }
        let (before, was_held) =
            (Holding::of(&entity), matches!(entity.status, Status::Held { .. }));
        reported.apply_to(&mut entity);
        self.check_growth(before, &entity);
        self.handoffs.abandoned += u64::from(was_held && !waits);
        self.facts.reports += 1;
        self.put(entity);
    }

    pub(super) fn reported_unasked(&mut self, reported: &Reported) {
        self.report(Breach::Seizure, reported.id, "it was reported by no agency");
        if let Some(mut entity) = self.live.get(reported.id).cloned() {
            reported.apply_to(&mut entity);
            self.put(entity);
        }
    }

    /// Whether the motion starts now, stays in the world, and ends when its report has grown old.
    fn is_reportable(&self, Reported { motion, fix, .. }: &Reported) -> bool {
        let (world, tick_hz) = (self.world.bounds(), self.world.tick_hz());
        let ends_in_time = motion.until <= fix.tick.plus(COAST_SECONDS * tick_hz);
        (motion.since, motion.leg) == (self.now, 0)
            && (ends_in_time || motion.velocity == Velocity::default())
            && world.contains(motion.from)
            && world.contains(motion.position(motion.until, tick_hz))
            && within_speed(motion.velocity, SPEED_MAX)
            && fix.tick <= self.horizon()
            && fix.is_in_range()
    }

    /// Whether it waits at the border that its new place is beyond. `None` if it takes no reports.
    fn must_wait(&self, entity: &Entity, motion: &Motion) -> Option<bool> {
        match entity.status {
            Status::Free => Some(false),
            Status::Held { to, .. } | Status::Refused { to, .. } => {
                let first_step = self.bounds.widened().clamp(motion.from);
                Some(self.world.region_at(first_step) == Some(to))
            }
            Status::Aboard(_) => None,
        }
    }
}
