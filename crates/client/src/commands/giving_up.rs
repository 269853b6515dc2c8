//! Giving up the commands for an entity that is gone.
//!
//! Regions forget a retirement, and from then on each only says that the entity is not there. So no
//! region ever rejects such a command, until it expires. A caller whose search has found the entity
//! nowhere may give its commands up instead. They are then sent no more, and are reported as failed
//! once every region that had a copy has been read to the end of that copy's life. The reason rests
//! on the search, but that they never take effect rests on certified blocks alone.

use baton_protocol::*;

use super::{Commander, Target, keys_of};
use crate::{Error, News, update::Updates};

impl Commander {
    /// See [`Session::sought`](crate::Session::sought).
    pub fn sought(&self, id: CommandId) -> Option<EntityId> {
        let key = self.queued.get(&id)?;
        let (Target::Entity(entity), queue) = (key.target, &self.queues[key]) else { return None };
        (queue.is_astray() && queue.given_up(id.number).is_none()).then_some(entity)
    }

    pub fn give_up_on(&mut self, now: Now, entity: EntityId, updates: &mut Updates) {
        let mut given_up = Vec::new();
        for (key, queue) in self.queues.range_mut(keys_of(entity)) {
            let (agency, client) = (key.agency, self.client);
            given_up.extend(queue.give_up().map(|number| CommandId { agency, client, number }));
        }
        given_up.into_iter().for_each(|id| self.review_given_up(now, id, updates));
    }

    /// Reports a command that was given up if no copy can be applied any more, or waits for a region
    /// that still could.
    pub(super) fn review_given_up(&mut self, now: Now, id: CommandId, updates: &mut Updates) {
        let Some(key) = self.queued.get(&id) else { return };
        let (Target::Entity(entity), Some(copies)) =
            (key.target, self.queues[key].given_up(id.number))
        else {
            return;
        };
        let unread = copies.last_ticks().find(|(region, last)| self.watches.seen(*region) < *last);
        match unread {
            Some((region, last)) => self.watches.remind(region, last, id),
            None => {
                let unsent = News::Unsent(id, Error::NotFound(entity));
                let last_word = copies.gap.map_or(unsent, |gap| gap.unknown(id));
                self.withdraw(id, Tick(0));
                self.undated.retain(|undated| undated.id != id);
                updates.push(now, last_word);
            }
        }
    }

    /// How far the slowest region has been read, of those that a given-up command awaits.
    pub(super) fn progress_of_given_up(&self, id: CommandId) -> Option<Tick> {
        let copies = self.queues[self.queued.get(&id)?].given_up(id.number)?;
        let unread = copies.last_ticks().filter(|(it, last)| self.watches.seen(*it) < *last);
        unread.map(|(region, _)| self.watches.seen(region)).min()
    }
}
