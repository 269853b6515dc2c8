//! What is wanted of some regions' indexes, and what they have proven so far.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::{Narrowed, News, RegionCounts, RegionLists, Ticket};

pub(crate) enum Goal {
    Counts(Tick, RegionCounts),
    /// A region that has proven nothing may have any bearer.
    Names(Tick, Vec<NameKey>, BTreeMap<RegionId, Bearers>),
    Lists {
        tick: Tick,
        /// Answers are changes from these.
        known: RegionLists,
        newer: BTreeMap<RegionId, Arc<TickLists>>,
        /// If they are for a search: its keys, and the regions that may have them.
        search: Option<(Vec<NameKey>, Vec<RegionId>)>,
    },
}

/// What comes after a goal.
pub(super) enum Next {
    Tell(News),
    Ask(Vec<RegionId>, Goal),
}

impl Goal {
    pub fn names(tick: Tick, names: &[Name], regions: &[RegionId]) -> Self {
        let keys = names.iter().map(|name| NameKey::of(name)).collect();
        Self::Names(tick, keys, regions.iter().map(|it| (*it, Bearers::Anyone)).collect())
    }

    pub fn lists(tick: Tick, known: RegionLists) -> Self {
        Self::Lists { tick, known, newer: BTreeMap::new(), search: None }
    }

    /// Whether the region can have anything to say that is not known.
    pub(super) fn asks(&self, world: &World, region: RegionId) -> bool {
        let (Self::Counts(tick, _) | Self::Names(tick, ..) | Self::Lists { tick, .. }) = self;
        let is_open = match self {
            Self::Counts(..) => true,
            Self::Names(_, keys, _) => (1..=LOOKUP_NAMES_MAX).contains(&keys.len()),
            Self::Lists { .. } => self.known(region).is_none_or(|known| known.tick < *tick),
        };
        is_open && world.edition().plays_format11() && *tick > world.first_tick()
    }

    pub(super) fn known(&self, region: RegionId) -> Option<&TickLists> {
        let Self::Lists { known, .. } = self else { return None };
        known.regions.get(&region).map(Arc::as_ref)
    }

    /// For regions that are all [known](Self::known) at the same tick as this one.
    pub(super) fn lookup(&self, region: RegionId) -> IndexLookup {
        match self {
            Self::Counts(tick, _) => IndexLookup::Counts(*tick),
            Self::Names(tick, keys, _) => IndexLookup::Names(*tick, keys.clone()),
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
            (Self::Names(.., all), IndexAnswer::Names(bearers)) => {
                all.insert(region, bearers);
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

    pub(super) fn end(self, world: &World, ticket: Ticket) -> Next {
        Next::Tell(match self {
            Self::Counts(_, counts) => News::Counts(ticket, counts),
            Self::Names(tick, keys, all) => {
                let possible = all.iter().filter(|(_, it)| **it != Bearers::Nobody);
                let regions = Vec::from_iter(possible.map(|(region, _)| *region));
                if all.values().max().is_some_and(|it| *it <= Bearers::Notable) {
                    let (known, newer) =
                        (RegionLists::none_of(ClassChoice::all()), BTreeMap::new());
                    let search = Some((keys, regions.clone()));
                    return Next::Ask(regions, Self::Lists { tick, known, newer, search });
                }
                News::Narrowed(ticket, Narrowed { tick, regions, bearers: None })
            }
            Self::Lists { tick, mut known, newer, search } => {
                known.regions.extend(newer);
                let Some((keys, regions)) = search else {
                    return Next::Tell(News::Lists(ticket, known));
                };
                let bearers = known.bearers((world, tick), &regions, &keys);
                News::Narrowed(ticket, Narrowed { tick, regions, bearers })
            }
        })
    }
}
