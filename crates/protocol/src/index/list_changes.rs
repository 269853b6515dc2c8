//! How a region's lists differ from those that a reader has. The reader makes the new ones whole, and only then
//! compares their hash with the header's. So a false change can do no more than a false list.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListChanges {
    /// If not, the changes are from no lists at all.
    pub is_from_known: bool,
    /// The hash of the names, unless it is the same.
    pub names: Option<Hash>,
    /// In order of class.
    pub changes: Vec<(EntityClass, ListChange)>,
    /// Those that have risen.
    pub arrivals: ArrivalMarks,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ListChange {
    Gone,
    Crowded,
    Unread(Hash),
    Read(Vec<MemberChange>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MemberChange {
    /// The member that has this place in the reader's list.
    Kept(u8),
    New(Hashed<ClassMember>),
}

const _: () = assert!(LIST_MEMBERS_MAX <= 1 << u8::BITS);

/// The hash of a tick's names, and its lists.
type Sides<'a> = (Hash, &'a ClassLists);

impl ListChanges {
    pub fn between(known: Option<Sides>, (names, new): Sides, classes: &ClassChoice) -> Self {
        let none = ClassLists::default();
        let old = known.map_or(&none, |(_, lists)| lists);
        let changed = new.classes.iter().filter(|(class, list)| {
            old.get(*class).is_none_or(|before| before.hash() != list.hash())
        });
        let mut changes = Vec::from_iter(changed.map(|(class, list)| {
            let change = match list {
                ClassList::Crowded => ListChange::Crowded,
                ClassList::Read(_, members) if classes.has(*class) => {
                    let before = old.get(*class).map_or(&[][..], ClassList::members);
                    ListChange::Read(members.iter().map(|it| change_to(before, it)).collect())
                }
                _ => ListChange::Unread(list.hash()),
            };
            (*class, change)
        }));
        let gone = old.classes.iter().filter(|(class, _)| new.get(*class).is_none());
        changes.extend(gone.map(|(class, _)| (*class, ListChange::Gone)));
        changes.sort_unstable_by_key(|(class, _)| *class);
        let names = Some(names).filter(|new| known.is_none_or(|(old, _)| old != *new));
        let mut arrivals = new.arrivals.clone();
        arrivals.retain(|source, mark| old.arrivals.get(source) != Some(mark));
        Self { is_from_known: known.is_some(), names, changes, arrivals }
    }

    pub fn applied_to(&self, known: Option<&TickLists>, tick: Tick) -> Option<TickLists> {
        let known = if self.is_from_known { Some(known?) } else { None };
        if !self.changes.is_sorted_by(|a, b| a.0 < b.0) {
            return None;
        }
        let mut lists = known.map(|it| it.lists.clone()).unwrap_or_default();
        lists.arrivals.extend(&self.arrivals);
        for (class, change) in &self.changes {
            let before = lists.get(*class).map_or(&[][..], ClassList::members);
            let member = |change: &MemberChange| match change {
                MemberChange::Kept(place) => before.get(usize::from(*place)).cloned(),
                MemberChange::New(member) => Some(member.clone()),
            };
            let list = match change {
                ListChange::Gone => None,
                ListChange::Crowded => Some(ClassList::Crowded),
                // It would have a crowded list's hash, and would not say so.
                ListChange::Unread(Hash::ZERO) => return None,
                ListChange::Unread(hash) => Some(ClassList::Unread(*hash)),
                ListChange::Read(members) if members.len() > LIST_MEMBERS_MAX => return None,
                ListChange::Read(members) => {
                    Some(ClassList::of(members.iter().map(member).collect::<Option<_>>()?))
                }
            };
            lists.set(*class, list);
        }
        Some(TickLists { tick, names: self.names.or(known.map(|it| it.names))?, lists })
    }
}

fn change_to(before: &[Hashed<ClassMember>], member: &Hashed<ClassMember>) -> MemberChange {
    let order = |it: &Hashed<ClassMember>| (it.entity.id, it.hash());
    match before.binary_search_by_key(&order(member), order) {
        Ok(place) => MemberChange::Kept(place as u8),
        Err(_) => MemberChange::New(member.clone()),
    }
}
