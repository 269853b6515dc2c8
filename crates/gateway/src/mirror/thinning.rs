//! A [sample](super::sample) as a rule that can be asked of any one entity, and so of those that come later.
//!
//! Among entities that are alike, a sample takes those whose ids hash lowest. So it is enough to
//! remember, for each such group, the lowest hash that it has left out.

use baton_protocol::{AgencyId, Entity, Kind, Priority};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Picture,
    sample::{Sort, hash, is_named, sort},
};
use crate::filter::Filter;

#[derive(PartialEq, Eq, Hash)]
enum Among {
    All,
    Named,
    Sort(Sort),
}

type Group = (AgencyId, Kind, Priority, Among);

fn groups(entity: &Entity) -> impl Iterator<Item = Group> {
    let named = is_named(entity).then_some(Among::Named);
    let among = [Some(Among::All), named, sort(entity).map(Among::Sort)].into_iter().flatten();
    among.map(|among| (entity.agency, entity.kind, entity.extras.label.priority, among))
}

pub struct Thinning {
    /// A sort is here only if the sample has one of it, since there may be as many sorts as entities.
    cutoffs: FxHashMap<Group, u64>,
}

impl Thinning {
    pub fn of(picture: &Picture, filter: &Filter, limit: usize) -> Self {
        let (chosen, _) = picture.entities(filter, limit);
        let ids = FxHashSet::from_iter(chosen.iter().map(|seen| seen.entity.id));
        let groups_chosen = chosen.iter().flat_map(|seen| groups(&seen.entity));
        let mut cutoffs = FxHashMap::from_iter(groups_chosen.map(|group| (group, u64::MAX)));
        picture.visit_passing(filter, |entity| {
            for group in groups(entity).filter(|_| !ids.contains(&entity.id)) {
                if !matches!(group.3, Among::Sort(_)) || cutoffs.contains_key(&group) {
                    let cutoff = cutoffs.entry(group).or_insert(u64::MAX);
                    *cutoff = hash(entity).min(*cutoff);
                }
            }
        });
        Self { cutoffs }
    }

    /// Those of an agency, kind and priority that the sample has never met are all kept.
    pub fn keeps(&self, entity: &Entity) -> bool {
        groups(entity).any(|group| match self.cutoffs.get(&group) {
            Some(cutoff) => hash(entity) < *cutoff,
            None => !matches!(group.3, Among::Sort(_)),
        })
    }

    pub fn bytes(&self) -> usize {
        self.cutoffs.capacity() * size_of::<(Group, u64)>()
    }
}
