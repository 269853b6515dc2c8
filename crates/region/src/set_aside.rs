//! Entities that came back from a refusal and found their ids live here.
//!
//! That takes colluders. Either some neighbour has forged the live one, or the neighbour that refuses
//! has forged the other, or has also passed it on. The region cannot tell which. So it forgets neither:
//! the live one stays, and the other waits here until the id is free.

use baton_protocol::*;

use crate::ledger::{self, Ledger};

/// The hash tells apart two copies of one id, and the number two that are alike. Both of those are
/// kept, because a reader sees no dedup counters and so could not tell whether they were.
type Key = (EntityId, Hash, usize);

pub(crate) struct SetAside {
    copies: Ledger<Key, Resident>,
    /// They count against their agencies' quotas at the borders, which bounds them.
    holdings: Ledger<AgencyId, Holding>,
}

#[derive(Default)]
pub(crate) struct UndoLog(ledger::UndoLog<Key, Resident>, ledger::UndoLog<AgencyId, Holding>);

impl SetAside {
    pub fn restore(copies: Vec<Resident>) -> Self {
        let mut all = Self { copies: Ledger::from_iter([]), holdings: Ledger::from_iter([]) };
        copies.into_iter().for_each(|copy| all.add(copy));
        all.commit();
        all
    }

    pub fn iter(&self) -> impl Iterator<Item = &Resident> {
        self.copies.values()
    }

    pub fn with_id(&self, id: EntityId) -> impl Iterator<Item = &Resident> {
        let from_id = self.copies.range((id, Hash::ZERO, 0)..);
        from_id.take_while(move |((other, ..), _)| *other == id).map(|(_, copy)| copy)
    }

    pub fn holding(&self, agency: AgencyId) -> Holding {
        self.holdings.get(&agency).copied().unwrap_or_default()
    }

    pub fn add(&mut self, copy: Resident) {
        let (Entity { id, agency, .. }, hash) = (&copy.entity, Hash::of(Domain::Checkpoint, &copy));
        let last = self.copies.range((*id, hash, 0)..=(*id, hash, usize::MAX)).next_back();
        let key = (*id, hash, last.map_or(0, |((.., number), _)| number + 1));
        self.holdings.insert(*agency, self.holding(*agency).plus(Holding::of(&copy.entity)));
        self.copies.insert(key, copy);
    }

    /// Takes out one copy for each id that is free, in order of id.
    pub fn take(&mut self, is_free: impl Fn(EntityId) -> bool) -> Vec<Resident> {
        let mut keys = Vec::from_iter(self.copies.keys().copied().filter(|(id, ..)| is_free(*id)));
        keys.dedup_by_key(|(id, ..)| *id);
        let take = |key| {
            let copy = self.copies[&key].clone();
            let agency = copy.entity.agency;
            self.holdings.insert(agency, self.holding(agency).minus(Holding::of(&copy.entity)));
            self.copies.remove(key);
            copy
        };
        keys.into_iter().map(take).collect()
    }

    pub fn commit(&mut self) {
        self.copies.commit();
        self.holdings.commit();
    }

    pub fn swap_undo_log(&mut self, UndoLog(copies, holdings): &mut UndoLog) {
        self.copies.swap_undo_log(copies);
        self.holdings.swap_undo_log(holdings);
    }

    pub fn undo(&mut self) {
        self.copies.undo();
        self.holdings.undo();
    }
}
