//! Whose recorder is about to lose its place.

use std::{collections::BTreeMap, fmt};

use baton_client::GroupReport;
use baton_protocol::{AgencyId, RecorderRisk, Tick, World};
use serde::Serialize;

use crate::view::agency_name;

#[derive(Serialize)]
pub struct RecorderRow {
    #[serde(skip)]
    pub id: AgencyId,
    agency: String,
    /// The last tick that it has, in the region where it is furthest behind.
    tick: Tick,
    /// Whether some region has already dropped ticks that it lacks.
    lost: bool,
}

impl RecorderRow {
    pub fn all(world: &World, groups: &[GroupReport]) -> Vec<Self> {
        let mut rows = BTreeMap::new();
        for risk in groups.iter().flat_map(|group| group.recorders_at_risk(world)) {
            let RecorderRisk { agency: id, tick, is_lost } = risk;
            let first = || Self { id, agency: agency_name(world, id), tick, lost: false };
            let row = rows.entry(id).or_insert_with(first);
            (row.tick, row.lost) = (row.tick.min(tick), row.lost || is_lost);
        }
        rows.into_values().collect()
    }
}

impl fmt::Display for RecorderRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { agency, tick, lost, .. } = self;
        if *lost {
            writeln!(f, "RECORDING LOST: {agency}'s stops at tick {tick}, and the next are gone")?;
            write!(f, "  Run its `baton record` again, which marks the gap and keeps what is left.")
        } else {
            writeln!(
                f,
                "RECORDING AT RISK: {agency}'s stops at tick {tick}, and the servers will soon drop the next"
            )?;
            write!(
                f,
                "  Run its `baton record` again now. If it is over, add `--until {}`.",
                tick.0.max(1)
            )
        }
    }
}
