//! What is wanted of some regions' indexes, and what they have proven so far.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::{Narrowed, News, RegionCounts, RegionLists, Ticket, tuning::LISTS_KNOWN_TICKS};

pub(crate) enum Goal {
    Counts(Tick, RegionCounts),
    /// A region that has proven nothing may have any bearer. The lists are of those that have notable ones.
    Names(Tick, Vec<NameKey>, BTreeMap<RegionId, Bearers>, BTreeMap<RegionId, Arc<TickLists>>),
    Lists {
        tick: Tick,
        /// Answers are changes from these.
        known: RegionLists,
        newer: BTreeMap<RegionId, Arc<TickLists>>,
    },
}

impl Goal {
    pub fn names(tick: Tick, names: &[Name], regions: &[RegionId]) -> Self {
        let keys = names.iter().map(|name| NameKey::of(name)).collect();
        let bearers = regions.iter().map(|it| (*it, Bearers::Anyone)).collect();
        Self::Names(tick, keys, bearers, BTreeMap::new())
    }

    pub fn lists(tick: Tick, known: RegionLists) -> Self {
        Self::Lists { tick, known, newer: BTreeMap::new() }
    }

    /// Whether the region can have anything to say that is not known.
    pub(super) fn asks(&self, world: &World, region: RegionId) -> bool {
        let (Self::Counts(tick, _) | Self::Names(tick, ..) | Self::Lists { tick, .. }) = self;
        let is_open = match self {
            Self::Counts(..) => true,
            Self::Names(_, keys, ..) => (1..=LOOKUP_NAMES_MAX).contains(&keys.len()),
            Self::Lists { .. } => self.known(region).is_none_or(|known| known.tick < *tick),
        };
        is_open && world.edition().plays_format11() && *tick > world.first_tick()
    }

    pub(super) fn known(&self, region: RegionId) -> Option<&TickLists> {
        let Self::Lists { known, .. } = self else { return None };
        known.regions.get(&region).map(Arc::as_ref)
    }

    /// Whether a reader of lists has none of the region's from which a server could still give the changes.
    pub(super) fn needs_whole_lists(&self, region: RegionId) -> bool {
        matches!(self, Self::Lists { tick, .. }
            if self.known(region).is_none_or(|it| tick.since(it.tick) > LISTS_KNOWN_TICKS))
    }

    /// Whether the region has proven that its lists have any bearer of the names, and has yet to give them.
    pub(super) fn wants_lists(&self, region: RegionId) -> bool {
        matches!(self, Self::Names(.., bearers, lists)
            if bearers.get(&region) == Some(&Bearers::Notable) && !lists.contains_key(&region))
    }

    /// For regions that are all [known](Self::known) at the same tick as this one.
    pub(super) fn lookup(&self, region: RegionId) -> IndexLookup {
        match self {
            Self::Counts(tick, _) => IndexLookup::Counts(*tick),
            Self::Names(tick, ..) if self.wants_lists(region) => {
                IndexLookup::Lists { tick: *tick, classes: ClassChoice::all(), known: None }
            }
            Self::Names(tick, keys, ..) => IndexLookup::Names(*tick, keys.clone()),
            Self::Lists { tick, known, .. } => IndexLookup::Lists {
                tick: *tick,
                classes: known.classes.clone(),
                known: self.known(region).map(|it| it.tick),
            },
        }
    }

    /// Keeps the newest answer, and returns whether no replica could do better.
    pub(super) fn note(&mut self, region: RegionId, answer: IndexAnswer) -> bool {
        match (self, answer) {
            (Self::Counts(tick, RegionCounts(all)), IndexAnswer::Counts(new)) => {
                let is_final = new.tick == *tick;
                if all.get(&region).is_none_or(|old| old.tick < new.tick) {
                    all.insert(region, new);
                }
                is_final
            }
            (Self::Names(.., all, _), IndexAnswer::Names(bearers)) => {
                all.insert(region, bearers);
                true
            }
            (Self::Names(tick, .., all), IndexAnswer::Lists(lists)) if lists.tick == *tick => {
                all.insert(region, lists.into());
                true
            }
            (Self::Lists { tick, known, newer, .. }, IndexAnswer::Lists(new)) => {
                let is_final = new.tick == *tick;
                if newer
                    .get(&region)
                    .or(known.regions.get(&region))
                    .is_none_or(|it| it.tick < new.tick)
                {
                    newer.insert(region, new.into());
                }
                is_final
            }
            _ => false,
        }
    }

    pub(super) fn end(self, world: &World, ticket: Ticket) -> News {
        match self {
            Self::Counts(_, counts) => News::Counts(ticket, counts),
            Self::Names(tick, keys, all, lists) => {
                let possible = all.iter().filter(|(_, it)| **it != Bearers::Nobody);
                let regions = Vec::from_iter(possible.map(|(region, _)| *region));
                // A region that may have other bearers has given no lists, and they then say nothing.
                let lists = RegionLists { classes: ClassChoice::all(), regions: lists };
                let bearers = lists.bearers((world, tick), &regions, &keys);
                let bearers = bearers.filter(|_| !all.is_empty());
                News::Narrowed(ticket, Narrowed { tick, regions, bearers })
            }
            Self::Lists { mut known, newer, .. } => {
                known.regions.extend(newer);
                News::Lists(ticket, known)
            }
        }
    }
}
