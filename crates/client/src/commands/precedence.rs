//! One queue for each entity, in which its commands and rows that have been given up stand ahead of all
//! its later writes.
//!
//! A write that could be undone by one in that queue *overtakes* it. That one then gets no more copies,
//! and the later one waits until the copy that has left can no longer act.
//!
//! Writes whose callers still wait do not queue here. Their calls overlap, so any order is right, and one
//! that waited for a halted region would hold up the rest.

use baton_protocol::{Action, CommandId, EntityId, Order, Tick};
use rustc_hash::FxHashMap;

/// What a write does to its entity. Of two rows from one tick, the greater wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Effect {
    Moves,
    Ends,
    /// It only needs the entity to be live, or changes what no row does.
    Neither,
}

impl Effect {
    fn of(action: &Action) -> Self {
        match action {
            Action::Steer(_) | Action::Drive { .. } | Action::Board { .. } | Action::Alight => {
                Self::Moves
            }
            Action::Retire | Action::RetireSeen { .. } => Self::Ends,
            _ => Self::Neither,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sort {
    Command,
    /// A report or a removal, from this tick.
    Row(Tick),
    /// A write that is for another target, and needs this entity: a spawn with its key, or a boarding.
    Use,
}

#[derive(Clone, Copy)]
pub(crate) struct Deed {
    pub entity: EntityId,
    pub sort: Sort,
    pub effect: Effect,
}

impl Deed {
    /// That of a command for an entity.
    pub fn of(order: &Order) -> Option<Self> {
        let Order::Entity(entity, action) = order else { return None };
        Some(Self { entity: *entity, sort: Sort::Command, effect: Effect::of(action) })
    }

    /// What a command asks of the vehicle that it names.
    pub fn on_vehicle(order: &Order) -> Option<Self> {
        let Order::Entity(_, Action::Board { vehicle }) = order else { return None };
        Some(Self { entity: *vehicle, sort: Sort::Use, effect: Effect::Neither })
    }

    fn could_undo(self, later: Self) -> bool {
        use Effect::{Ends, Moves, Neither};
        // Regions order two commands by their numbers, and two rows by their ticks.
        let is_ordered = match (self.sort, later.sort) {
            (Sort::Command, Sort::Command) => true,
            (Sort::Row(own), Sort::Row(its)) => (own, self.effect) <= (its, later.effect),
            _ => false,
        };
        !is_ordered
            && matches!((self.effect, later.effect), (Ends, Moves | Neither) | (Moves, Moves))
    }
}

#[derive(Default)]
pub(super) struct Precedence {
    /// Each write with the command or bulletin that carries it. Some of those have ended.
    given_up: FxHashMap<EntityId, Vec<(Deed, CommandId)>>,
    added: usize,
    /// How many were left at the last sweep.
    kept: usize,
}

impl Precedence {
    /// `is_open` tells the carriers that have yet to end.
    pub fn add(&mut self, deed: Deed, carrier: CommandId, is_open: impl Fn(&CommandId) -> bool) {
        if self.added >= self.kept {
            self.given_up.retain(|_, queue| {
                queue.retain(|(_, carrier)| is_open(carrier));
                !queue.is_empty()
            });
            (self.added, self.kept) = (0, self.given_up.values().map(Vec::len).sum());
        }
        self.given_up.entry(deed.entity).or_default().push((deed, carrier));
        self.added += 1;
    }

    /// The carriers of the writes that this one must overtake.
    pub fn ahead_of(&self, later: Deed) -> Vec<CommandId> {
        let queue = self.given_up.get(&later.entity).into_iter().flatten();
        queue.filter(|(it, _)| it.could_undo(later)).map(|(_, carrier)| *carrier).collect()
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AgencyId, ClientId};

    use super::*;

    #[test]
    fn writes_that_have_ended_are_forgotten_and_no_others() {
        let carrier = |number| CommandId { agency: AgencyId(0), client: ClientId(1), number };
        let deed = |id, sort| Deed { entity: EntityId(id), sort, effect: Effect::Moves };
        let mut all = Precedence::default();
        for number in 0..10_000 {
            all.add(deed(number, Sort::Row(Tick(1))), carrier(number), |it| it.number % 1_000 == 0);
        }
        assert!(all.given_up.len() <= 20);
        assert_eq!(all.ahead_of(deed(3_000, Sort::Command)), [carrier(3_000)]);
    }
}
