//! Collects violations. One forgery can cause millions, so only the first few of a kind are kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
};

use baton_protocol::{CommandId, EditionId, EntityId, RegionId, Tick};

use crate::{Breach, Violation};

const KEPT_PER_KIND: u64 = 16;

/// Where a violation was found.
#[derive(Clone, Copy, Default)]
pub struct Site {
    pub entity: Option<EntityId>,
    pub region: Option<RegionId>,
    pub tick: Option<Tick>,
}

impl Site {
    pub fn at(region: RegionId, tick: Tick) -> Self {
        Self { entity: None, region: Some(region), tick: Some(tick) }
    }

    pub fn of(self, entity: impl Into<Option<EntityId>>) -> Self {
        Self { entity: entity.into(), ..self }
    }
}

#[derive(Default)]
pub struct Log {
    kept: Vec<Violation>,
    counts: BTreeMap<Breach, u64>,
    lacked_editions: BTreeSet<EditionId>,
}

impl Log {
    #[cold]
    pub fn report(&mut self, kind: Breach, site: Site, message: impl Display) {
        if count_one(&mut self.counts, kind) {
            let Site { entity, region, tick } = site;
            let (promise, message) = (kind.promise(), message.to_string());
            self.kept.push(Violation { kind, promise, entity, region, tick, message });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    /// For a proof by an edition that the reader does not know. The notes with it may have been lost.
    pub fn lack_edition(&mut self, edition: EditionId, site: Site) {
        if self.lacked_editions.insert(edition) {
            let message = format_args!(
                "reconfiguration {edition} is neither in the recording's notes nor beside the world file, \
                 so what needs it cannot be checked"
            );
            self.report(Breach::Uncheckable, site, message);
        }
    }

    /// The earliest violations of each kind, and how many there were in all.
    pub fn merge(logs: Vec<Log>) -> (Vec<Violation>, u64) {
        let total = logs.iter().flat_map(|log| log.counts.values()).sum();
        let mut kept: Vec<_> = logs.into_iter().flat_map(|log| log.kept).collect();
        kept.sort_by_key(|violation| violation.tick.unwrap_or(Tick::NEVER));
        let mut counts = BTreeMap::new();
        kept.retain(|violation| count_one(&mut counts, violation.kind));
        (kept, total)
    }
}

/// Counts one violation, and returns whether it is among the first few of its kind, which are kept.
fn count_one(counts: &mut BTreeMap<Breach, u64>, kind: Breach) -> bool {
    let count = counts.entry(kind).or_default();
    *count += 1;
    *count <= KEPT_PER_KIND
}

/// How a report names a command.
pub fn name(CommandId { agency, client, number }: CommandId) -> String {
    format!("command {number} of client {client} of agency {agency}")
}

/// Such as `regions 0 to 7, 12`. They must be in order.
pub fn region_list(regions: impl IntoIterator<Item = RegionId>) -> String {
    let regions = Vec::from_iter(regions);
    let rows = regions.chunk_by(|a, b| a.index() + 1 == b.index()).map(|row| match row {
        [first, .., last] => format!("{first} to {last}"),
        _ => row[0].to_string(),
    });
    format!(
        "region{} {}",
        if regions.len() == 1 { "" } else { "s" },
        Vec::from_iter(rows).join(", ")
    )
}
