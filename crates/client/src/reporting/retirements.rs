//! Keeping spawns with a key in order with the same client's retirements by id.
//!
//! The two take different ways, and only a reply shows that they are for one entity. So neither is
//! held back. A spawn that came later does not take that entity for an answer. One that came earlier
//! is answered by the retirement's block, which shows that the entity had its key until then.

use std::{collections::BTreeMap, ops::Range};

use baton_protocol::{AgencyId, ClientId, CommandId, EntityId, KeyDigest, Tick};

use super::statement::KeyHolder;
use crate::{Caller, Receipt, Ticket, commands::Commander};

pub(super) struct Retirement {
    command: CommandId,
    caller: Caller,
    /// The last batch that came before it.
    pub after: Ticket,
    issued: Tick,
    /// The last batch that came while its caller still waited for it, if that has stopped.
    abandoned: Option<Ticket>,
    /// Its [progress](crate::Session::progress), and whether it had made any at the last review.
    progress: Tick,
    pub gets_on: bool,
    /// Once it has applied: its entity just before, and the last batch that came before we knew.
    pub applied: Option<(KeyHolder, Ticket)>,
}

pub(super) struct Retirements {
    by_entity: BTreeMap<EntityId, Vec<Retirement>>,
    /// Those that have not applied, in their order, each with its entity and the first tick at which it may.
    open: BTreeMap<(Ticket, CommandId), (EntityId, Tick)>,
    /// The entities with keys that have been taken, by the tick of that.
    by_key: BTreeMap<(AgencyId, KeyDigest, Tick), EntityId>,
    pub last_batch: Ticket,
}

impl Default for Retirements {
    fn default() -> Self {
        let (by_entity, open, by_key) = Default::default();
        Self { by_entity, open, by_key, last_batch: Ticket(0) }
    }
}

impl Retirements {
    pub fn is_empty(&self) -> bool {
        self.by_entity.is_empty()
    }

    pub fn add(&mut self, (command, caller): (CommandId, Caller), id: EntityId, now: Tick) {
        self.open.insert((self.last_batch, command), (id, now));
        let retirement = Retirement {
            command,
            caller,
            after: self.last_batch,
            issued: now,
            abandoned: None,
            progress: Tick(0),
            gets_on: true,
            applied: None,
        };
        self.by_entity.entry(id).or_insert_with(|| Vec::with_capacity(1)).push(retirement);
    }

    pub fn on_abandoned(&mut self, command: CommandId, id: EntityId) {
        let all = self.by_entity.get_mut(&id).into_iter().flatten();
        all.filter(|it| it.command == command)
            .for_each(|it| _ = it.abandoned.get_or_insert(self.last_batch));
    }

    /// Takes any command that has applied to an entity, and says whether it is one of these.
    pub fn on_applied(
        &mut self,
        command: CommandId,
        id: EntityId,
        tick: Tick,
        block: &Receipt,
    ) -> bool {
        let mut all = self.by_entity.get_mut(&id).into_iter().flatten();
        let Some(retirement) = all.find(|it| it.command == command) else { return false };
        let holder = KeyHolder { id, is_new: false, tick, block: block.clone() };
        retirement.applied.get_or_insert((holder, self.last_batch));
        self.open.remove(&(retirement.after, command));
        true
    }

    /// Takes the key of any entity that a command has retired.
    pub fn on_key(&mut self, id: EntityId, key: KeyDigest) {
        if let Some((retirement, holder)) = self.taker(id) {
            self.by_key.insert((retirement.command.agency, key, holder.tick), id);
        }
    }

    fn taker(&self, id: EntityId) -> Option<(&Retirement, &KeyHolder)> {
        self.by_entity.get(&id)?.iter().find_map(|it| Some((it, &it.applied.as_ref()?.0)))
    }

    /// Each of the key's entities that has been taken, oldest first, with the last batch before its retirement
    /// and the caller of that.
    pub fn of_key(
        &self,
        agency: AgencyId,
        key: KeyDigest,
    ) -> impl Iterator<Item = ((Ticket, Caller), &KeyHolder)> {
        self.takers(agency, key).map(|(it, holder)| ((it.after, it.caller), holder))
    }

    /// Each abandoned one that has taken an entity of the key: the last batch before it was abandoned,
    /// and the ticks in which it was under way.
    pub fn abandoned(
        &self,
        agency: AgencyId,
        key: KeyDigest,
    ) -> impl Iterator<Item = (Ticket, Range<Tick>)> {
        let takers = self.takers(agency, key);
        takers.filter_map(|(it, holder)| Some((it.abandoned?, it.issued..holder.tick.next())))
    }

    fn takers(
        &self,
        agency: AgencyId,
        key: KeyDigest,
    ) -> impl Iterator<Item = (&Retirement, &KeyHolder)> {
        let ids = self.by_key.range((agency, key, Tick(0))..=(agency, key, Tick::NEVER));
        ids.filter_map(|(_, id)| self.taker(*id))
    }

    /// One of the agency's that came after this batch, and may have applied before this tick.
    pub fn open_since(
        &self,
        (agency, batch): (AgencyId, Ticket),
        tick: Tick,
        commander: &Commander,
    ) -> Option<&Retirement> {
        let least = CommandId { agency: AgencyId(0), client: ClientId(0), number: 0 };
        let mut open =
            self.open.range((batch, least)..).take_while(|(_, (_, first))| *first < tick);
        let ((_, command), (id, _)) =
            open.find(|((_, it), _)| it.agency == agency && commander.has_sent(*it))?;
        self.by_entity[id].iter().find(|it| it.command == *command)
    }

    /// The first of an entity's retirements that had not applied before this tick.
    pub fn first_from(&self, id: EntityId, tick: Tick) -> Option<&Retirement> {
        let mut all = self.by_entity.get(&id)?.iter();
        all.find(|it| it.applied.as_ref().is_none_or(|(holder, _)| holder.tick >= tick))
    }

    /// Forgets those that have failed, and those that no open batch has overlapped.
    pub fn review(
        &mut self,
        (oldest, now): (Option<Ticket>, Tick),
        progress: impl Fn(CommandId) -> Option<Tick>,
    ) {
        self.by_entity.retain(|_, all| {
            all.retain_mut(|it| match it.applied {
                Some((_, last)) => oldest.is_some_and(|oldest| oldest <= last),
                None => progress(it.command).is_some_and(|progress| {
                    it.issued = now.min(it.issued);
                    it.gets_on = std::mem::replace(&mut it.progress, progress) < progress;
                    true
                }),
            });
            !all.is_empty()
        });
        self.by_key.retain(|_, id| self.by_entity.contains_key(id));
        self.open.retain(|(_, command), (_, first)| {
            // The clock may have been set back.
            *first = now.min(*first);
            progress(*command).is_some()
        });
    }
}
