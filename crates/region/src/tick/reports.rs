//! Position reports. The newest wins, and one beyond a border leaves the rest to the handoff.

use baton_protocol::{
    AgencyId, BINDING_AGE_TICKS_MAX, Bulletin, COMMAND_LIFETIME_TICKS_MAX, Course, Entity,
    EntityId, Event, Extras, Guard, Motion, Plan, PositionReport, Presence, Quota, REPLY_COST,
    REPORT_AHEAD_SECONDS, Rejection, Removal, Renewal, Reported, RowReply, Status, Tick, Vacancy,
};

use super::{
    Execution,
    marks::{Part, Write},
};
use crate::{
    motion::next_turn,
    population::{Slot, WARM_RUN},
};

/// An error is the reply to a row that has had no effect.
pub(super) type Row<T = ()> = Result<T, RowReply>;

/// Whose rows a bulletin has, and its guard.
pub(super) type Sender<'a> = (AgencyId, Option<&'a Guard>);

pub(super) fn refuse_if(condition: bool, rejection: Rejection) -> Row {
    if condition { Err(RowReply::Rejected(rejection)) } else { Ok(()) }
}

impl Execution<'_> {
    pub(super) fn read_bulletin(&mut self, sender: Sender, bulletin: &Bulletin) {
        let Bulletin { steps, reports } = bulletin;
        for (row, step) in (0..).zip(steps) {
            self.take_step(sender, row, step);
        }
        let mut rows = steps.len() as u32..;
        for run in reports.chunks(WARM_RUN) {
            self.state.population.warm_ids(run.iter().map(|(id, _)| *id));
            for ((id, report), row) in run.iter().zip(&mut rows) {
                if let Err(reply) = self.take_report(sender, *id, report) {
                    self.reply(sender.0, row, reply);
                }
            }
        }
    }

    pub(super) fn reply(&mut self, agency: AgencyId, row: u32, reply: RowReply) {
        self.state.accounts.charge_commands(agency, REPLY_COST);
        self.events.push(&Event::Replied { row, reply });
    }

    pub(super) fn take_report(
        &mut self,
        (agency, guard): Sender,
        id: EntityId,
        report: &PositionReport,
    ) -> Row {
        refuse_if(!self.is_sound(report), Rejection::Malformed)?;
        let slot = self.find_own(agency, id)?;
        let entity = self.entity(slot);
        if entity.extras.last_reported() >= Some(report.fix.tick) {
            return Err(RowReply::Superseded);
        }
        self.refuse_if_too_old(report.fix.tick)?;
        self.refuse_if_before_branch(entity, report.fix.tick)?;
        let (status, motion) = (entity.status, self.extrapolated(report));
        let waits = match status {
            Status::Aboard(_) => return Err(RowReply::Rejected(Rejection::Impossible)),
            Status::Free => false,
            Status::Held { to, .. } | Status::Refused { to, .. } => {
                !self.bounds.contains(motion.from) && self.neighbour_towards(motion.from) == to
            }
        };
        let room = self.quotas(agency).held_bytes_max.into();
        if entity.extras.is_empty() && self.holding(agency).bytes + Extras::BASE_BYTES > room {
            self.state.accounts.note_met(agency, Quota::HeldBytesMax, self.now);
            return Err(RowReply::Rejected(Rejection::OverQuota));
        }
        self.write_row(Write::on(slot, Part::Motion, guard))?;
        let reported = Reported { id, motion, fix: report.fix, waits };
        self.state.population.report(slot, &reported);
        self.events.push(&Event::Reported(reported));
        Ok(())
    }

    pub(super) fn renew(
        &mut self,
        (agency, guard): Sender,
        Renewal { id, tick, course }: Renewal,
    ) -> Row {
        refuse_if(tick > self.horizon(), Rejection::Malformed)?;
        let slot = self.find_own(agency, id)?;
        let entity = self.entity(slot);
        if entity.extras.last_reported() >= Some(tick) {
            return Err(RowReply::Superseded);
        }
        self.refuse_if_too_old(tick)?;
        let is_led = entity.plan != Plan::Stop || matches!(entity.status, Status::Aboard(_));
        if is_led || entity.extras.fix.map(|fix| Course::of(&entity.motion, fix)) != Some(course) {
            return Err(RowReply::Live);
        }
        self.write_row(Write::on(slot, Part::Motion, guard))?;
        self.state.population.renew(slot, tick);
        self.events.push(&Event::Renewed { id, tick });
        Ok(())
    }

    /// The last check of a row, which then takes effect.
    pub(super) fn write_row(&mut self, write: Write) -> Row {
        if self.is_overtaken(write) {
            return Err(RowReply::Overtaken);
        }
        self.leave_mark(write);
        Ok(())
    }

    /// The row may be from before a removal that its key's home has forgotten, and so be about an
    /// earlier entity of that key.
    pub(super) fn refuse_if_too_old(&self, tick: Tick) -> Row {
        let is_too_old = self.now.since(tick) > BINDING_AGE_TICKS_MAX;
        refuse_if(is_too_old && self.edition.plays_format11(), Rejection::Expired)
    }

    /// A branch has none of its parent's removals. One may have overtaken a row from before the birth of
    /// an entity that the parent spawned, or from just after if it was dated ahead.
    pub(super) fn refuse_if_before_branch(&self, entity: &Entity, tick: Tick) -> Row {
        let clear = entity.born.plus(REPORT_AHEAD_SECONDS * self.world.tick_hz());
        let is_inherited = entity.born <= self.world.first_tick() && entity.extras.fix.is_none();
        refuse_if(
            self.edition.plays_format10()
                && is_inherited
                && tick < clear.min(self.world.first_tick()),
            Rejection::Expired,
        )
    }

    /// One from the far future would supersede every true report until then.
    pub(super) fn is_sound(&self, report: &PositionReport) -> bool {
        report.is_in_range(self.world.bounds()) && report.fix.tick <= self.horizon()
    }

    /// The latest tick that a report or a removal may be from.
    pub(super) fn horizon(&self) -> Tick {
        self.now.plus(REPORT_AHEAD_SECONDS * self.world.tick_hz())
    }

    /// The agency's live entity, or else what is known of that id here.
    pub(super) fn find_own(&self, agency: AgencyId, id: EntityId) -> Row<Slot> {
        let slot = self.state.population.find(id).ok_or_else(|| self.whereabouts(agency, id))?;
        refuse_if(self.entity(slot).agency != agency, Rejection::WrongAgency).map(|()| slot)
    }

    fn whereabouts(&self, agency: AgencyId, id: EntityId) -> RowReply {
        match (self.state.keys.vacancy(agency, id, self.now), self.state.locate(id, self.now)) {
            (_, Some(Presence::Released { to, .. })) => RowReply::Crossing(to),
            (Some(Vacancy::Reserved { .. }), _) => RowReply::Unborn,
            (Some(Vacancy::Removed(Removal { revives_from, .. })), _) => {
                RowReply::Gone { revives_from }
            }
            (None, Some(Presence::Retired)) => {
                let retired = self.state.retired[&id].minus(COMMAND_LIFETIME_TICKS_MAX);
                RowReply::Gone { revives_from: retired.next() }
            }
            (None, _) => RowReply::NotHere,
        }
    }

    /// The rest of the reported path, from now on. It ends before the edge of the world.
    fn extrapolated(&self, report: &PositionReport) -> Motion {
        let (world, tick_hz) = (self.world.bounds(), self.world.tick_hz());
        let path @ Motion { from, .. } = if self.edition.plays_format11() {
            report.motion_from(self.now, self.world)
        } else {
            report.line_from(self.now, self.world)
        };
        let turn = next_turn(&path, world, self.now, tick_hz);
        let until = turn.minus((!world.contains(path.position(turn, tick_hz))).into());
        if until > self.now { Motion { until, ..path } } else { Motion::still(from, self.now) }
    }
}
