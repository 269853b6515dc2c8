//! The steps by which a key gets an entity, and loses it. The region keeps U1, and clients U2 and U3.

use baton_protocol::{
    Action, AgencyId, BINDING_AGE_TICKS_MAX, Binding, COMMAND_LIFETIME_TICKS_MAX, Creation,
    EntityId, EntityKey, Event, Guard, Holding, KeyDigest, KeyStep, Mark, Marks, Quota, Rejection,
    Removal, RowReply, Tick, Vacancy,
};

use super::{
    Execution,
    marks::{Part, Write},
    reports::{Row, Sender, refuse_if},
};
use crate::ranges;

impl Execution<'_> {
    pub(super) fn take_step(&mut self, sender @ (agency, guard): Sender, row: u32, step: &KeyStep) {
        // A step that causes events replies by itself, since its reply comes before them.
        let unsent = match *step {
            KeyStep::LookUp(key) => self.look_up(agency, key).map(Some),
            KeyStep::Bind { key, id, tick } => self.bind(sender, key, id, tick).map(Some),
            KeyStep::Unbind { key, id, revives_from } => {
                self.unbind(agency, key, id, revives_from).map(Some)
            }
            KeyStep::Seek(ref key) => Ok(Some(self.seek(agency, key))),
            KeyStep::Reserve => self.reserve(agency).map(Some),
            KeyStep::Find(id) => self.find_own(agency, id).and_then(|slot| {
                self.write_row(Write::on(slot, Part::Use, guard)).map(|()| Some(RowReply::Live))
            }),
            KeyStep::Create(ref creation) => self.create(sender, row, creation).map(|()| None),
            KeyStep::RemoveIfBorn { id, tick } if self.is_born_after(agency, id, tick) => {
                Err(RowReply::Superseded)
            }
            KeyStep::Remove { id, tick } | KeyStep::RemoveIfBorn { id, tick } => {
                self.remove(sender, row, id, tick).map(|()| None)
            }
            KeyStep::Renew(renewal) => self.renew(sender, renewal).map(|()| None),
        };
        if let Ok(Some(reply)) | Err(reply) = unsent {
            self.reply(agency, row, reply);
        }
    }

    fn look_up(&self, agency: AgencyId, key: KeyDigest) -> Row<RowReply> {
        refuse_if(key.home(self.world.regions().len()) != self.region, Rejection::Malformed)?;
        Ok(match self.state.keys.binding(agency, key, self.now) {
            Some(Binding::To { id, revives_from }) => RowReply::Bound { id, revives_from },
            Some(Binding::Freed(Removal { revives_from, .. })) => RowReply::Free { revives_from },
            None => RowReply::Free { revives_from: Tick(0) },
        })
    }

    /// Only the home can tell which rows a removal has overtaken, unless the entity has a later report.
    fn seek(&self, agency: AgencyId, key: &EntityKey) -> RowReply {
        let entity = self.state.population.with_key(agency, key).map(|slot| self.entity(slot));
        entity
            .filter(|it| it.extras.fix.is_some())
            .map_or(RowReply::NotHere, |it| RowReply::Holds(it.id))
    }

    /// U1.
    fn bind(
        &mut self,
        (agency, guard): Sender,
        key: KeyDigest,
        id: EntityId,
        at: Tick,
    ) -> Row<RowReply> {
        let revives_from = match self.look_up(agency, key)? {
            RowReply::Free { revives_from } if revives_from <= at => revives_from,
            standing => return Ok(standing),
        };
        refuse_if(self.now.since(at) > BINDING_AGE_TICKS_MAX, Rejection::Expired)?;
        let kept_until = match self.state.keys.binding(agency, key, self.now) {
            Some(Binding::Freed(removal)) => Some(removal.until),
            _ => None,
        };
        if guard.is_some_and(|guard| self.was_freed_since(guard, kept_until)) {
            return Err(RowReply::Overtaken);
        }
        if self.state.keys.bound(agency) >= self.quotas(agency).entities_max {
            self.state.accounts.note_met(agency, Quota::EntitiesMax, self.now);
            return Err(RowReply::Rejected(Rejection::OverQuota));
        }
        self.state.keys.set_binding(agency, key, Binding::To { id, revives_from });
        Ok(RowReply::Bound { id, revives_from })
    }

    fn unbind(
        &mut self,
        agency: AgencyId,
        key: KeyDigest,
        id: Option<EntityId>,
        revives_from: Tick,
    ) -> Row<RowReply> {
        refuse_if(revives_from > self.horizon().next(), Rejection::Malformed)?;
        let revives_from = match self.look_up(agency, key)? {
            RowReply::Free { revives_from: known } if known < revives_from => revives_from,
            RowReply::Bound { id: bound, revives_from: known } if Some(bound) == id => {
                known.max(revives_from)
            }
            standing => return Ok(standing),
        };
        self.pay_for_record(agency)?;
        self.state.keys.set_binding(agency, key, Binding::Freed(self.removal(revives_from)));
        if revives_from > self.now && self.edition.plays_format10() {
            self.events.push(&Event::Barred { key, revives_from });
        }
        self.look_up(agency, key)
    }

    fn reserve(&mut self, agency: AgencyId) -> Row<RowReply> {
        let no_id = self.state.accounts.of(agency).ids_left == 0;
        let one_more = Holding { entities: 1, bytes: 0 };
        refuse_if(no_id || self.exceeds_quota(agency, one_more), Rejection::OverQuota)?;
        self.pay_for_record(agency)?;
        let (id, until) = (self.issue_id(agency), self.now.plus(COMMAND_LIFETIME_TICKS_MAX));
        self.state.keys.set_vacancy(agency, id, Vacancy::Reserved { until });
        Ok(RowReply::Reserved(id))
    }

    fn create(&mut self, (agency, guard): Sender, row: u32, creation: &Creation) -> Row {
        let Creation { id, ref key, ref spawn, report } = *creation;
        match self.find_own(agency, id) {
            Err(RowReply::Unborn) => {}
            other => return Err(other.err().unwrap_or(RowReply::Live)),
        }
        let mut extras = spawn.extras();
        extras.edit(|parts| parts.key = Some(key.clone()));
        let more = Holding::of_one_with(&spawn.plan, &spawn.attributes, &extras);
        if let Err(reply) = self.check_creation(agency, creation, more) {
            self.note_removal(agency, id, Tick(0));
            return Err(reply);
        }
        self.state.keys.fill(agency, id);
        self.reply(agency, row, RowReply::Created);
        self.charge_events(agency, |tick| tick.spawn(id, agency, spawn, extras));
        let (slot, now) = (self.state.population.slot_of(id), self.now);
        let mark = guard.map(|it| Mark { tick: now, writer: it.writer });
        mark.into_iter().for_each(|mark| self.state.population.set_marks(slot, Marks::all(mark)));
        if let Some(report) = report {
            let guard = guard.map(|it| Guard { since: now, ..*it });
            self.take_report((agency, guard.as_ref()), id, &report)
                .expect("a new entity takes any sound report");
        }
        Ok(())
    }

    fn check_creation(&mut self, agency: AgencyId, creation: &Creation, more: Holding) -> Row {
        let Creation { spawn, report, .. } = creation;
        let is_sound =
            ranges::spawn(self.world, spawn) && report.is_none_or(|it| self.is_sound(&it));
        refuse_if(!is_sound, Rejection::Malformed)?;
        report.map_or(Ok(()), |it| self.refuse_if_too_old(it.fix.tick))?;
        // Another client reserved the id, for another place.
        if !self.bounds.contains(spawn.at) {
            return Err(RowReply::Gone { revives_from: Tick(0) });
        }
        refuse_if(self.exceeds_quota(agency, more), Rejection::OverQuota)
    }

    fn is_born_after(&self, agency: AgencyId, id: EntityId, tick: Tick) -> bool {
        match self.find_own(agency, id) {
            Ok(slot) => self.entity(slot).born > tick,
            Err(reply) => reply == RowReply::Unborn,
        }
    }

    fn remove(&mut self, (agency, guard): Sender, row: u32, id: EntityId, tick: Tick) -> Row {
        refuse_if(tick > self.horizon(), Rejection::Malformed)?;
        let revives_from = tick.next();
        let found = self.find_own(agency, id);
        if found == Err(RowReply::Unborn) {
            self.note_removal(agency, id, revives_from);
            return Err(RowReply::Gone { revives_from });
        }
        let slot = found?;
        if self.entity(slot).extras.last_reported() > Some(tick) {
            return Err(RowReply::Superseded);
        }
        self.refuse_if_too_old(tick)?;
        self.refuse_if_before_branch(self.entity(slot), tick)?;
        if self.has_used_its_share(agency)
            || self.awaits_place(slot, &Action::Retire)
            || self.require_record(agency).is_err()
        {
            return Err(RowReply::Busy);
        }
        if self.is_overtaken(Write::on(slot, Part::Whole, guard)) {
            return Err(RowReply::Overtaken);
        }
        self.note_removal(agency, id, revives_from);
        self.reply(agency, row, RowReply::Removed(id));
        let caused = self.charge_events(agency, |tick| tick.act(agency, slot, &Action::Retire));
        *self.events.commanded.at(agency) += caused;
        Ok(())
    }

    fn note_removal(&mut self, agency: AgencyId, id: EntityId, revives_from: Tick) {
        self.state.keys.set_vacancy(agency, id, Vacancy::Removed(self.removal(revives_from)));
    }

    fn removal(&self, revives_from: Tick) -> Removal {
        Removal { revives_from, until: self.now.plus(COMMAND_LIFETIME_TICKS_MAX) }
    }

    fn pay_for_record(&mut self, agency: AgencyId) -> Row {
        self.afford_record(agency).map_err(|_| RowReply::Busy)
    }
}
