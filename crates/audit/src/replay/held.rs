//! The names and the notable entities that a region holds, as its index must have them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use baton_protocol::*;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct HeldIndex {
    names: HeldNames,
    /// For each class, how many copies of each notable entity are held.
    notable: BTreeMap<EntityClass, BTreeMap<EntityId, i64>>,
    /// The classes whose lists are out of date.
    touched: BTreeSet<EntityClass>,
    lists: ClassLists,
    lists_hash: Option<Hash>,
}

impl HeldIndex {
    /// The region holds one more copy of an entity, or one fewer.
    pub fn count(&mut self, entity: &Entity, step: i64) {
        if let Some(name) = entity.name() {
            let NameKey(key) = NameKey::of(&name).borne_by(entity.is_notable());
            *self.names.this_tick.entry(key).or_default() += step;
        }
        if entity.is_notable() {
            add(self.notable.entry(entity.class()).or_default(), entity.id, step);
            self.touch(entity);
        }
    }

    pub fn touch(&mut self, entity: &Entity) {
        self.touched.extend(entity.is_notable().then(|| entity.class()));
    }

    /// No later release of this neighbour's has brought a notable entity.
    pub fn mark_arrivals(&mut self, source: RegionId, mark: u64) {
        if mark > 0 && self.lists.arrivals.insert(source, mark) != Some(mark) {
            self.lists_hash = None;
        }
    }

    pub fn end_tick(&mut self, now: Tick) {
        self.names.end_tick(now);
    }

    /// The lists must be made again afterwards.
    pub fn forget_the_past(&mut self) {
        self.names.catch_up();
        let crowded = self.lists.classes.extract_if(.., |(_, list)| *list == ClassList::Crowded);
        self.touched.extend(crowded.map(|(class, _)| class));
    }

    /// Those that are crowded stay so, and are left out.
    pub fn take_touched(&mut self) -> BTreeSet<EntityClass> {
        self.touched.retain(|class| self.lists.get(*class) != Some(&ClassList::Crowded));
        mem::take(&mut self.touched)
    }

    /// The ids of a class's members, unless those are too many.
    pub fn few_of(&self, class: EntityClass) -> Option<Vec<EntityId>> {
        let held = || self.notable.get(&class).into_iter().flatten().take(LIST_MEMBERS_MAX + 1);
        let members: i64 = held().map(|(_, copies)| copies).sum();
        (members <= LIST_MEMBERS_MAX as i64).then(|| held().map(|(id, _)| *id).collect())
    }

    /// With none, the class is crowded.
    pub fn set_list(&mut self, class: EntityClass, members: Option<Vec<Hashed<ClassMember>>>) {
        let is_empty = members.as_ref().is_some_and(Vec::is_empty);
        let list = members.map_or(ClassList::Crowded, ClassList::of);
        self.lists.set(class, (!is_empty).then_some(list));
        self.lists_hash = None;
    }

    pub fn root(&mut self) -> Hash {
        let recent = Vec::from_iter(self.names.recent.iter().map(|(_, hash)| *hash));
        let lists = *self.lists_hash.get_or_insert_with(|| self.lists.hash());
        hash_tick(hash_names(self.names.hash(0, 0), &recent), lists)
    }
}

/// Leaves no count that is zero.
fn add<K: Ord + Copy>(counts: &mut BTreeMap<K, i64>, key: K, step: i64) {
    let count = counts.entry(key).or_default();
    *count += step;
    if *count == 0 {
        counts.remove(&key);
    }
}

/// The trie is only a rule for hashing a sorted set.
#[derive(Default)]
struct HeldNames {
    /// How many had each key at the last turn of its part.
    listed: BTreeMap<u32, i64>,
    this_tick: BTreeMap<u32, i64>,
    /// By part, the changes since its last turn.
    waiting: [Vec<(u32, i64)>; NAME_PARTS as usize],
    /// The hashes of the last ticks' new names.
    recent: VecDeque<(Tick, Hash)>,
    /// The hashes of nodes, by their depth and their first key.
    hashes: FxHashMap<(usize, u32), Hash>,
}

/// The bits of a key that are below a node of this depth.
fn low_bits(depth: usize) -> u32 {
    u32::MAX.checked_shr(depth as u32 * FORK_BRANCHES.ilog2()).unwrap_or(0)
}

impl HeldNames {
    fn end_tick(&mut self, now: Tick) {
        let mut new = Vec::new();
        for (key, step) in mem::take(&mut self.this_tick).into_iter().filter(|it| it.1 != 0) {
            new.extend((step > 0).then_some(NameKey(key)));
            self.waiting[NameKey(key).part() as usize].push((key, step));
        }
        self.recent.pop_front_if(|(tick, _)| now.since(*tick) >= NAME_PARTS);
        self.recent.extend((!new.is_empty()).then(|| (now, hash_new_names(&new))));
        self.take_turn(now.0 % NAME_PARTS);
    }

    fn catch_up(&mut self) {
        mem::take(&mut self.this_tick).into_iter().for_each(|change| self.list(change));
        (0..NAME_PARTS).for_each(|part| self.take_turn(part));
        self.recent.clear();
    }

    fn take_turn(&mut self, part: u32) {
        mem::take(&mut self.waiting[part as usize]).into_iter().for_each(|it| self.list(it));
    }

    fn list(&mut self, (key, step): (u32, i64)) {
        add(&mut self.listed, key, step);
        if !self.hashes.is_empty() {
            let above = (0..=KEY_DIGITS).map(|depth| (depth, key & !low_bits(depth)));
            above.for_each(|node| _ = self.hashes.remove(&node));
        }
    }

    fn hash(&mut self, depth: usize, first: u32) -> Hash {
        if let Some(known) = self.hashes.get(&(depth, first)) {
            return *known;
        }
        let below = self.listed.range(first..=first | low_bits(depth)).take(LEAF_KEYS_MAX + 1);
        let keys = Vec::from_iter(below.map(|(key, _)| NameKey(*key)));
        let hash = if keys.len() <= LEAF_KEYS_MAX {
            hash_name_leaf(&keys)
        } else {
            let width = low_bits(depth + 1) + 1;
            hash_name_fork(std::array::from_fn(|n| self.hash(depth + 1, first + n as u32 * width)))
        };
        self.hashes.insert((depth, first), hash);
        hash
    }
}
