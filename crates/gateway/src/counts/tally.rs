//! A count under way.

use baton_client::folded;
use baton_protocol::{AgencyId, Entity, Kind, Point};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use crate::{
    api::Grouping,
    error::{Error, Result},
    filter::Filter,
};

/// Every entity may have tags of its own.
const GROUPS_MAX: usize = 100_000;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct By {
    pub shape: bool,
    pub kind: bool,
    pub agency: bool,
    pub r#type: bool,
    pub tag: bool,
}

impl By {
    pub fn new(groupings: &[i32]) -> Result<Self> {
        let mut by = Self::default();
        for number in groupings {
            match Grouping::try_from(*number).unwrap_or_default() {
                Grouping::Shape => by.shape = true,
                Grouping::Kind => by.kind = true,
                Grouping::Agency => by.agency = true,
                Grouping::Type => by.r#type = true,
                Grouping::Tag => by.tag = true,
                Grouping::Unspecified => {
                    return Err(Error::invalid("by: give shape, kind, agency, type or tag"));
                }
            }
        }
        Ok(by)
    }
}

/// It has the parts that [`By`] names.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Group {
    /// A place among the filter's shapes.
    pub shape: Option<usize>,
    pub kind: Option<Kind>,
    pub agency: Option<AgencyId>,
    pub r#type: Option<String>,
    pub tag: Option<String>,
}

pub struct Tally {
    by: By,
    total: u32,
    /// It takes no more once it has too many.
    groups: FxHashMap<Group, u32>,
}

impl Tally {
    pub fn new(by: By) -> Self {
        Self { by, total: 0, groups: FxHashMap::default() }
    }

    /// Counts an entity that the filter admits, if it is in the right place.
    pub fn add(&mut self, filter: &Filter, entity: &Entity, at: Point) {
        let shapes: SmallVec<[_; 4]> = match filter.shapes().filter(|_| self.by.shape) {
            Some(set) if filter.area.contains(at) => set.holders(at).map(Some).collect(),
            None if filter.covers(at) => smallvec![None],
            _ => return,
        };
        self.total += u32::from(!shapes.is_empty());
        let (by, label) = (self.by, || &entity.extras.label);
        let (kind, agency) = (by.kind.then_some(entity.kind), by.agency.then_some(entity.agency));
        for shape in shapes {
            let r#type = by.r#type.then(|| folded(label().r#type.as_deref().unwrap_or_default()));
            let group = Group { shape, kind, agency, r#type, tag: None };
            if !by.tag {
                self.add_to(group, 1);
                continue;
            }
            let mut tags = Vec::from_iter(label().tags.iter().map(|tag| folded(tag)));
            tags.sort_unstable();
            tags.dedup();
            tags.resize(tags.len().max(1), String::new());
            tags.into_iter()
                .for_each(|it| self.add_to(Group { tag: Some(it), ..group.clone() }, 1));
        }
    }

    fn add_to(&mut self, group: Group, count: u32) {
        if self.groups.len() <= GROUPS_MAX {
            *self.groups.entry(group).or_default() += count;
        }
    }

    pub fn merged(mut self, other: Self) -> Self {
        self.total += other.total;
        other.groups.into_iter().for_each(|(group, count)| self.add_to(group, count));
        self
    }

    /// The total, and each group's count.
    pub fn finish(self) -> Result<(u32, FxHashMap<Group, u32>)> {
        if self.groups.len() > GROUPS_MAX {
            let problem = format!("by: that is over {GROUPS_MAX} rows: give a narrower filter");
            return Err(Error::invalid(problem));
        }
        Ok((self.total, self.groups))
    }
}
