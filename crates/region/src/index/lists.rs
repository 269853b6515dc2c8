//! A region's [`ClassLists`] after one tick. Only the members that the tick has touched are made afresh.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::state::State;

/// A notable entity that may have changed, and how many more copies of it are held.
type Touch = (EntityClass, EntityId, i32);

pub(super) struct Lists {
    pub all: ClassLists,
    /// How many members each crowded class has. That is all that a crowd costs.
    crowds: BTreeMap<EntityClass, usize>,
    hash: Hash,
}

impl Lists {
    pub fn of(state: &State) -> Self {
        let mut touches = Vec::new();
        state.visit_held(|it| touches.extend(it.is_notable().then(|| (it.class(), it.id, 1))));
        let all = ClassLists { classes: Vec::new(), arrivals: all_judged(state) };
        let none = Self { hash: all.hash(), all, crowds: BTreeMap::new() };
        none.after(state, &mut touches).unwrap_or(none)
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// What [`Lists::of`] would give. Only a crowded class that might be listed again makes it read the entities.
    pub fn afresh(&self, state: &State) -> Self {
        if self.crowds.values().any(|members| *members <= LIST_MEMBERS_MAX) {
            return Self::of(state);
        }
        let all = ClassLists { classes: self.all.classes.clone(), arrivals: all_judged(state) };
        Self { hash: all.hash(), all, crowds: self.crowds.clone() }
    }

    /// After the next tick, which has left this state. `None` if that is the same.
    pub fn after(&self, state: &State, touches: &mut Vec<Touch>) -> Option<Self> {
        if touches.is_empty() {
            return None;
        }
        let (mut all, mut crowds) = (self.all.clone(), self.crowds.clone());
        let arrivals = state.population.notes.arrivals.iter();
        all.arrivals.extend(arrivals.map(|(source, number)| (*source, number + 1)));

        // A stampede's touches are not worth sorting.
        let mut changes = BTreeMap::<_, isize>::new();
        touches.retain(|(class, _, by)| {
            *changes.entry(*class).or_default() += *by as isize;
            !self.crowds.contains_key(class)
        });
        touches.sort_unstable();
        for (class, by) in changes {
            if let Some(members) = crowds.get_mut(&class) {
                *members = members.saturating_add_signed(by);
                continue;
            }
            let before = self.all.get(class).map_or(&[][..], ClassList::members);
            let members = before.len().saturating_add_signed(by);
            let [start, end] = [
                touches.partition_point(|it| it.0 < class),
                touches.partition_point(|it| it.0 <= class),
            ];
            let list = (members <= LIST_MEMBERS_MAX)
                .then(|| relisted(state, before, &touches[start..end]))
                .filter(|list| list.iter().map(Hashed::size).sum::<usize>() <= LIST_BYTES_MAX);
            crowds.extend(list.is_none().then_some((class, members)));
            let list = list.map_or(ClassList::Crowded, ClassList::of);
            all.set(class, Some(list).filter(|it| members > 0 || *it == ClassList::Crowded));
        }
        Some(Self { hash: all.hash(), all, crowds })
    }
}

/// A checkpoint does not say which releases brought notable entities, so any that is judged may have.
fn all_judged(state: &State) -> ArrivalMarks {
    let judged = state.borders.iter().map(|it| (it.state().neighbour, it.settled_and_judged().1));
    judged.filter(|(_, judged)| *judged > 0).collect()
}

/// The touches are of one class, and in order.
fn relisted(
    state: &State,
    before: &[Hashed<ClassMember>],
    touches: &[Touch],
) -> Vec<Hashed<ClassMember>> {
    let is_touched = |id| touches.binary_search_by_key(&id, |(_, id, _)| *id).is_ok();
    let mut members = Vec::with_capacity(before.len() + 1);
    members.extend(before.iter().filter(|it| !is_touched(it.entity.id)).cloned());
    for same in touches.chunk_by(|a, b| a.1 == b.1) {
        let (class, id, _) = same[0];
        visit_copies(state, id, |entity, vehicle, held_as| {
            if entity.is_notable() && entity.class() == class {
                let (entity, vehicle) = (Arc::new(entity.clone()), vehicle.cloned().map(Arc::new));
                members.push(Hashed::new(ClassMember { entity, vehicle, held_as }));
            }
        });
    }
    members.sort_unstable_by_key(|it| (it.entity.id, it.hash()));
    members
}

/// Visits each entity with this id that the region holds, with the vehicle that it is aboard.
fn visit_copies(
    State { population, crossings, borders, set_aside, .. }: &State,
    id: EntityId,
    mut visit: impl FnMut(&Entity, Option<&Entity>, HeldAs),
) {
    let live = |id| population.find(id).map(|slot| population.entity(slot));
    if let Some(entity) = live(id) {
        let vehicle = if let Status::Aboard(it) = entity.status { live(it) } else { None };
        visit(entity, vehicle, HeldAs::Live);
    }
    for crossing in crossings.of(id) {
        let open = borders.get(crossing.to).and_then(|it| it.open_release(crossing.number));
        let (tick, Release { traveller, riders }) = open.expect("a crossing's release is open");
        let held_as = HeldAs::Released { to: crossing.to, tick, number: crossing.number };
        match riders.iter().find(|it| it.entity.id == id) {
            Some(rider) => visit(&rider.entity, Some(&traveller.entity), held_as),
            None => visit(&traveller.entity, None, held_as),
        }
    }
    set_aside.with_id(id).for_each(|copy| visit(&copy.entity, None, HeldAs::SetAside));
}
