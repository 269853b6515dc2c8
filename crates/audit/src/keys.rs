//! Checks that no two entities of one agency have the same key at any tick, wherever they are.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{AgencyId, Entity, EntityId, EntityKey, RegionId, Tick};

use crate::{
    Breach, Coverage,
    log::{Log, Site},
};

/// Births sort first, since a key must be free by the end of the tick before it is used again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Milestone {
    Born,
    Retired,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyEvent {
    tick: Tick,
    milestone: Milestone,
    id: EntityId,
    region: RegionId,
    key: (AgencyId, EntityKey),
}

impl KeyEvent {
    /// `None` if the entity has no key.
    pub fn of(milestone: Milestone, entity: &Entity, region: RegionId, tick: Tick) -> Option<Self> {
        let key = (entity.agency, entity.extras.key.clone()?);
        Some(Self { tick, milestone, id: entity.id, region, key })
    }
}

#[derive(Default)]
pub struct Keys {
    /// How many entities have each key.
    holders: BTreeMap<(AgencyId, EntityKey), u32>,
    /// Events that are ahead of the slowest region.
    ahead: BTreeSet<KeyEvent>,
    /// The first birth that doubled each key, and how many did in all for each agency.
    first_doubles: BTreeMap<(AgencyId, EntityKey), Site>,
    doubles: BTreeMap<AgencyId, u64>,
    unrecorded: BTreeSet<AgencyId>,
}

impl Keys {
    pub fn queue(&mut self, events: impl Iterator<Item = KeyEvent>) {
        self.ahead.extend(events);
    }

    /// Starts afresh from the entities of a census, as births.
    pub fn begin(&mut self, census: Vec<KeyEvent>) {
        (self.holders, self.ahead) = (BTreeMap::new(), census.into_iter().collect());
    }

    pub fn excuse(&mut self, agency: AgencyId) {
        self.unrecorded.insert(agency);
    }

    /// Takes the events up to `tick`, through which every region must have been replayed.
    pub fn advance(&mut self, tick: Tick) {
        while self.ahead.first().is_some_and(|first| first.tick <= tick) {
            let KeyEvent { tick, milestone, id, region, key } =
                self.ahead.pop_first().expect("there is a first");
            let others = self.holders.remove(&key).unwrap_or(0);
            if milestone == Milestone::Born && others > 0 {
                *self.doubles.entry(key.0).or_default() += 1;
                self.first_doubles.entry(key.clone()).or_insert(Site::at(region, tick).of(id));
            }
            let holders = match milestone {
                Milestone::Born => others + 1,
                Milestone::Retired => others.saturating_sub(1),
            };
            self.holders.extend((holders > 0).then_some((key, holders)));
        }
    }

    /// An agency's own clients keep its keys unique, and a hostile one need not. So a double is a
    /// breach only if the agency's clients are recorded. The others are counted by agency.
    pub fn finish(mut self, coverage: Coverage, log: &mut Log) -> BTreeMap<AgencyId, u64> {
        let is_recorded =
            |it: &AgencyId| coverage == Coverage::Complete && !self.unrecorded.contains(it);
        for ((agency, key), site) in &self.first_doubles {
            if is_recorded(agency) {
                let key: &str = key;
                let message =
                    format_args!("another entity of agency {agency} has its key, {key:?}");
                log.report(Breach::KeyDoubled, *site, message);
            }
        }
        self.doubles.retain(|agency, _| !is_recorded(agency));
        self.doubles
    }
}
