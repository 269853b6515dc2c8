//! A sample of up to a given number of entities, which keeps little more than that in memory.
//!
//! Higher priorities come first, and within each the *classes* take turns, so that a few engines are not
//! crowded out by many cars. Any places that are left go to fire and aircraft, then evenly to the rest,
//! and last to those of low priority. Those whose ids hash lowest always come first, so an entity stays
//! in the sample from one request to the next.
//!
//! Within an agency's entities of one kind, the *sorts* take turns in the same way.
//!
//! An agency may call all its entities critical. So each keeps half of an equal share, whatever the
//! others' priorities are.

use std::{cmp::Reverse, collections::BTreeMap, hash::BuildHasher};

use baton_protocol::{AgencyId, Entity, Kind, Priority};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::seen::Seen;

/// The most places that a class gets by turns. With more, a large sample would not show where crowds are.
const TURNS: usize = 1_000;
/// The most sorts of one class that take turns.
const SORTS: usize = 32;

/// A hash of an entity's type, or else of the letters that begin its name. Types come first, and then
/// longer words, since number plates and generated ids begin with any number of short ones.
/// Their length is in bytes, since a whole word of Chinese has no more characters than a plate.
pub(super) type Sort = (Reverse<usize>, u64);

type Rank = (Reverse<Priority>, bool, u64);

/// Some of one agency's entities.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Class {
    /// Those of a priority above normal.
    Raised(Priority),
    /// Those of normal priority and one kind.
    All(Kind),
    /// Those among them with a name or attributes.
    Named(Kind),
}

pub struct Sample {
    all: Lowest,
    classes: FxHashMap<(AgencyId, Class), Lowest>,
    /// The lowest sorts of each `Class::All`, which do not depend on the order of the offers.
    sorts: FxHashMap<(AgencyId, Class), BTreeMap<Sort, Lowest>>,
    /// Of normal priority, by agency. They make up its share if its classes have too few turns.
    reserves: FxHashMap<AgencyId, Lowest>,
    offered: usize,
}

/// The entities of lowest rank. It keeps no more than twice its limit.
struct Lowest {
    limit: usize,
    /// Each has its rank beside it, so that sorting does not visit entities all over memory.
    kept: Vec<(Rank, Seen)>,
    /// Nothing that ranks after this can be among them.
    cutoff: Rank,
}

/// Fibonacci hashing, which is one-to-one and spreads each birth region's serials evenly.
pub(super) fn hash(entity: &Entity) -> u64 {
    entity.id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

pub(super) fn is_named(entity: &Entity) -> bool {
    !entity.attributes.is_empty() || entity.extras.label.name.is_some()
}

fn rank(Seen { entity, .. }: &Seen) -> Rank {
    (
        Reverse(entity.extras.label.priority),
        matches!(entity.kind, Kind::Person | Kind::Vehicle),
        hash(entity),
    )
}

pub(super) fn sort(entity: &Entity) -> Option<Sort> {
    let label = &entity.extras.label;
    if let Some(r#type) = label.r#type.as_deref() {
        return Some((Reverse(usize::MAX), FxBuildHasher.hash_one(r#type)));
    }
    let name = label.name.as_deref().or_else(|| str::from_utf8(&entity.attributes).ok())?;
    let word = name.split(|it: char| it.is_ascii() && !it.is_ascii_alphabetic()).next()?;
    (!word.is_empty()).then(|| (Reverse(word.len()), FxBuildHasher.hash_one(word)))
}

impl Sample {
    pub fn new(limit: usize) -> Self {
        let (classes, sorts, reserves, offered) = Default::default();
        Self { all: Lowest::new(limit), classes, sorts, reserves, offered }
    }

    pub fn offer(&mut self, seen: &Seen) {
        self.offered += 1;
        let (rank, limit, entity) = (rank(seen), self.all.limit, &seen.entity);
        let mut offer_among = |class, turns| {
            let class = self.classes.entry((entity.agency, class));
            class.or_insert_with(|| Lowest::new(turns)).offer(rank, seen);
        };
        match entity.extras.label.priority {
            Priority::Low => {}
            Priority::Normal => {
                offer_among(Class::All(entity.kind), limit.min(TURNS));
                if is_named(entity) {
                    offer_among(Class::Named(entity.kind), limit.min(TURNS));
                }
                if let Some(sort) = sort(entity) {
                    let sorts = self.sorts.entry((entity.agency, Class::All(entity.kind)));
                    let (sorts, empty) = (sorts.or_default(), Lowest::new(limit.min(TURNS)));
                    sorts.entry(sort).or_insert(empty).offer(rank, seen);
                    if sorts.len() > SORTS {
                        sorts.pop_last();
                    }
                }
                // Only another agency can crowd it out, so half of its share is at most a quarter.
                let reserve = self.reserves.entry(entity.agency);
                reserve.or_insert_with(|| Lowest::new(limit / 4)).offer(rank, seen);
            }
            raised => offer_among(Class::Raised(raised), limit),
        }
        self.all.offer(rank, seen);
    }

    /// The newest copy of each, with those that can best be spared last, and how many were offered.
    pub fn finish(mut self) -> (Vec<Seen>, usize) {
        let limit = self.all.limit;
        let (all, copies) = self.all.finish();
        let agencies = FxHashSet::from_iter(self.classes.keys().map(|(agency, _)| *agency)).len();
        let is_any_raised = self.classes.keys().any(|(_, it)| matches!(it, Class::Raised(_)));
        let classes = self
            .classes
            .into_iter()
            .map(|(class, whole)| by_sorts(whole, self.sorts.remove(&class).unwrap_or_default()));
        let mut turns = Vec::from_iter(classes.flat_map(|class| class.into_iter().enumerate()));
        turns.sort_unstable_by_key(|(turn, (rank, seen))| {
            (rank.0, *turn, *rank, seen.entity.agency)
        });
        let mut turns = newest_copies(turns.into_iter().map(|(_, (_, seen))| seen));
        if is_any_raised {
            let reserves = self.reserves.into_values().flat_map(|it| it.finish().0).map(|it| it.1);
            let order = newest_copies(turns.iter().cloned().chain(reserves));
            turns.splice(..0, shares(order, limit / (2 * agencies)));
        }
        // Copies with different priorities have different ranks.
        let ids = FxHashSet::from_iter(all.iter().map(|(_, seen)| seen.entity.id));
        let passed = self.offered - copies - (all.len() - ids.len());
        let mut chosen = newest_copies(turns.into_iter().chain(all.into_iter().map(|it| it.1)));
        chosen.truncate(limit);
        (chosen, passed)
    }
}

/// A class in the order of its turns. Its sorts share them with the class as a whole.
fn by_sorts(whole: Lowest, sorts: BTreeMap<Sort, Lowest>) -> Vec<(Rank, Seen)> {
    let limit = whole.limit;
    let lists = sorts.into_values().chain([whole]).map(|list| list.finish().0);
    let mut turns = Vec::from_iter(lists.flat_map(|list| list.into_iter().enumerate()));
    turns.sort_unstable_by_key(|(turn, (rank, _))| (*turn, *rank));
    let order = newest_copies(turns.into_iter().map(|(_, (_, seen))| seen));
    order.into_iter().take(limit).map(|seen| (rank(&seen), seen)).collect()
}

/// Each agency's first `share`.
fn shares(mut order: Vec<Seen>, share: usize) -> Vec<Seen> {
    let mut counts = FxHashMap::<AgencyId, usize>::default();
    order.retain(|seen| {
        let count = counts.entry(seen.entity.agency).or_default();
        *count += 1;
        *count <= share
    });
    order
}

/// Each entity once, in the place of its first copy.
fn newest_copies(copies: impl Iterator<Item = Seen>) -> Vec<Seen> {
    let (mut newest, mut places) = (Vec::<Seen>::new(), FxHashMap::default());
    places.reserve(copies.size_hint().0);
    for seen in copies {
        let place = *places.entry(seen.entity.id).or_insert(newest.len());
        match newest.get_mut(place) {
            Some(kept) if kept.entity.hops < seen.entity.hops => *kept = seen,
            Some(_) => {}
            None => newest.push(seen),
        }
    }
    newest
}

impl Lowest {
    fn new(limit: usize) -> Self {
        Self { limit, kept: Vec::new(), cutoff: (Reverse(Priority::Low), true, u64::MAX) }
    }

    fn offer(&mut self, rank: Rank, seen: &Seen) {
        if rank <= self.cutoff {
            self.kept.push((rank, seen.clone()));
            if self.kept.len() > 2 * self.limit {
                self.thin();
            }
        }
    }

    /// Drops the entities that rank past the limit. It drops all copies of an entity or none, so
    /// that an old copy is never left to stand for it.
    fn thin(&mut self) {
        self.cutoff = self.kept.select_nth_unstable_by_key(self.limit, |(rank, _)| *rank).1.0;
        self.kept.retain(|(rank, _)| *rank <= self.cutoff);
    }

    /// The newest copy of each, in order, and how many older copies it has dropped.
    fn finish(mut self) -> (Vec<(Rank, Seen)>, usize) {
        if self.kept.len() > self.limit {
            self.thin();
        }
        let newest_first = |a: &Seen, b: &Seen| b.entity.hops.cmp(&a.entity.hops);
        self.kept.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| newest_first(&a.1, &b.1)));
        let with_copies = self.kept.len();
        self.kept.dedup_by_key(|(rank, _)| *rank);
        let copies = with_copies - self.kept.len();
        self.kept.truncate(self.limit);
        (self.kept, copies)
    }
}
