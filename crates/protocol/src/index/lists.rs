//! A region's notable entities, whole, in one list for each kind and agency.
//!
//! They are few, so each is hashed whenever it changes. A reader can then have one class of them, with proof that
//! none is left out, and needs no checkpoint and no events.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// A class with more members or bytes in a region is [crowded](ClassList::Crowded). That bounds what a tick hashes.
pub const LIST_MEMBERS_MAX: usize = 256;
pub const LIST_BYTES_MAX: usize = 64 << 10;

impl Entity {
    /// Whether its region's index lists it.
    #[inline]
    pub fn is_notable(&self) -> bool {
        self.kind == Kind::Aircraft || (!self.extras.is_empty() && !self.extras.label.is_blank())
    }

    /// It never changes.
    pub fn class(&self) -> EntityClass {
        EntityClass { kind: self.kind, agency: self.agency }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct EntityClass {
    pub kind: Kind,
    pub agency: AgencyId,
}

/// The classes that a reader wants.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClassChoice {
    pub kinds: Kinds,
    /// Empty for all.
    pub agencies: Vec<AgencyId>,
}

impl ClassChoice {
    pub fn all() -> Self {
        Self { kinds: Kinds::from_iter(Kind::ALL), agencies: Vec::new() }
    }

    pub fn has(&self, class: EntityClass) -> bool {
        self.kinds.contains(class.kind)
            && (self.agencies.is_empty() || self.agencies.contains(&class.agency))
    }
}

/// One copy of a notable entity that a region holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClassMember {
    pub entity: Arc<Entity>,
    /// What it is aboard, which says where it is.
    pub vehicle: Option<Arc<Entity>>,
    pub held_as: HeldAs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HeldAs {
    Live,
    /// In a release of that tick, which is not settled.
    Released {
        to: RegionId,
        tick: Tick,
        number: u64,
    },
    SetAside,
}

impl Hashable for ClassMember {
    const DOMAIN: Domain = Domain::ClassMember;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClassList {
    /// It has been too large at some tick since the region's last checkpoint was due.
    Crowded,
    /// The hash of one that the reader has not asked for.
    Unread(Hash),
    /// Its hash, and its members in order of id and then of hash.
    Read(Hash, Arc<[Hashed<ClassMember>]>),
}

impl ClassList {
    /// The members must be in order.
    pub fn of(members: Vec<Hashed<ClassMember>>) -> Self {
        let hashes = Vec::from_iter(members.iter().map(Hashed::hash));
        Self::Read(Hash::of(Domain::ClassList, &hashes), members.into())
    }

    pub fn hash(&self) -> Hash {
        match self {
            Self::Crowded => Hash::ZERO,
            Self::Unread(hash) | Self::Read(hash, _) => *hash,
        }
    }

    pub fn members(&self) -> &[Hashed<ClassMember>] {
        if let Self::Read(_, members) = self { members } else { &[] }
    }
}

/// For each neighbour, a number of its releases. None from there on has brought a notable entity. It rises only when
/// one arrives or a checkpoint is due, so other crossings change no root. A zero is left out.
pub type ArrivalMarks = BTreeMap<RegionId, u64>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClassLists {
    /// In order of class. One that is neither crowded nor has a member is left out.
    pub classes: Vec<(EntityClass, ClassList)>,
    pub arrivals: ArrivalMarks,
}

impl ClassLists {
    pub fn hash(&self) -> Hash {
        let hashes = Vec::from_iter(self.classes.iter().map(|(class, list)| (*class, list.hash())));
        Hash::of(Domain::ClassLists, &(hashes, &self.arrivals))
    }

    /// H6: whether the region may have accepted a neighbour's release of a notable entity. If so, it has judged it.
    pub fn may_have_accepted(&self, source: RegionId, number: u64) -> bool {
        self.arrivals.get(&source).is_some_and(|mark| number < *mark)
    }

    pub fn get(&self, class: EntityClass) -> Option<&ClassList> {
        Some(&self.classes[self.classes.binary_search_by_key(&class, |(it, _)| *it).ok()?].1)
    }

    pub fn set(&mut self, class: EntityClass, list: Option<ClassList>) {
        match (self.classes.binary_search_by_key(&class, |(it, _)| *it), list) {
            (Ok(place), Some(list)) => self.classes[place].1 = list,
            (Ok(place), None) => drop(self.classes.remove(place)),
            (Err(place), Some(list)) => self.classes.insert(place, (class, list)),
            (Err(_), None) => {}
        }
    }

    fn chosen(&self, classes: &ClassChoice) -> impl Iterator<Item = &ClassList> {
        self.classes.iter().filter(|(class, _)| classes.has(*class)).map(|(_, list)| list)
    }

    pub fn members(&self, classes: &ClassChoice) -> impl Iterator<Item = &Hashed<ClassMember>> {
        self.chosen(classes).flat_map(ClassList::members)
    }

    /// Whether the region must be read whole, to know all the members of these classes.
    pub fn is_crowded_for(&self, classes: &ClassChoice) -> bool {
        self.chosen(classes).any(|list| *list == ClassList::Crowded)
    }

    /// Whether it keeps back no list of these classes that there is.
    pub(super) fn has_all_of(&self, classes: &ClassChoice) -> bool {
        !self.chosen(classes).any(|list| matches!(list, ClassList::Unread(_)))
    }

    /// Whether a region could hold them. Colluders can certify anything.
    pub(super) fn fits(&self, world: &World, region: RegionId) -> bool {
        let fits = |class, member: &ClassMember| match member.held_as {
            HeldAs::Released { to, .. } if !world.neighbours(region).contains(&to) => false,
            _ => member.entity.class() == class,
        };
        self.classes.iter().all(|(class, list)| list.members().iter().all(|it| fits(*class, it)))
    }
}

/// A region's lists after one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TickLists {
    pub tick: Tick,
    /// The [hash](hash_names) of its names then, which is the rest of the tick's root.
    pub names: Hash,
    pub lists: ClassLists,
}
