//! The entities of a long answer, which are picked out a region at a time, as they are read.

use std::{collections::VecDeque, vec};

use baton_protocol::RegionId;
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};

use super::Picture;
use crate::{filter::Filter, seen::Seen};

pub struct Listing {
    picked: VecDeque<vec::IntoIter<Seen>>,
    rest: Option<(Picture, Filter, vec::IntoIter<RegionId>)>,
}

impl Listing {
    /// All that passes the filter, under its owner, in order of region and id.
    pub fn snapshot(exact: Picture, filter: Filter) -> Self {
        let regions = filter.regions.clone().into_iter();
        Self { picked: VecDeque::new(), rest: Some((exact, filter, regions)) }
    }

    /// Picks out all that is left, so that the mirror can forget the tick. Returns how many that is.
    pub fn detach(&mut self) -> usize {
        if let Some((picture, filter, regions)) = self.rest.take() {
            let owned = regions.as_slice().par_iter().map(|it| picture.owned_by(*it, &filter));
            let owned: Vec<_> = owned.filter(|owned| !owned.is_empty()).collect();
            self.picked.extend(owned.into_iter().map(Vec::into_iter));
        }
        self.picked.iter().map(ExactSizeIterator::len).sum()
    }

    pub fn is_empty(&mut self) -> bool {
        loop {
            self.picked.pop_front_if(|region| region.len() == 0);
            if !self.picked.is_empty() || !self.pick() {
                return self.picked.is_empty();
            }
        }
    }

    fn pick(&mut self) -> bool {
        let Some((picture, filter, regions)) = &mut self.rest else { return false };
        let owned = regions.next().map(|region| picture.owned_by(region, filter));
        self.picked.extend(owned.filter(|owned| !owned.is_empty()).map(Vec::into_iter));
        self.rest.take_if(|(.., regions)| regions.len() == 0);
        true
    }
}

impl From<Vec<Seen>> for Listing {
    fn from(all: Vec<Seen>) -> Self {
        Self { picked: [all.into_iter()].into(), rest: None }
    }
}

impl Iterator for Listing {
    type Item = Seen;

    fn next(&mut self) -> Option<Seen> {
        if self.is_empty() { None } else { self.picked.front_mut()?.next() }
    }
}
