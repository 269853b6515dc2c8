//! What `baton export` made of an agency's own recording, held against the replay.

use std::collections::BTreeMap;

use baton_protocol::{EntityId, RegionId, Tick};
use serde::Deserialize;

use super::replay::{Owned, Owners};
use crate::{
    promise::{Promise, Verdict},
    record::{Fact, RunRecord},
};

#[derive(Deserialize)]
struct Collection {
    features: Vec<Feature>,
}

#[derive(Deserialize)]
struct Feature {
    properties: Row,
}

#[derive(Debug, Deserialize)]
struct Row {
    tick: Tick,
    entity: EntityId,
    region: RegionId,
    x_m: f64,
    y_m: f64,
    hops: u32,
    attributes: String,
}

pub struct Export(BTreeMap<Tick, Vec<Row>>);

impl Export {
    pub fn new(record: &RunRecord, verdict: &mut Verdict) -> Self {
        let mut rows = BTreeMap::<Tick, Vec<Row>>::new();
        for entry in &record.entries {
            let Fact::Exported(text) = &entry.fact else { continue };
            let parse = |text: &String| serde_json::from_str(text).map_err(|e| e.to_string());
            match text.as_ref().map_err(String::clone).and_then(parse) {
                Ok(Collection { features }) => {
                    for Feature { properties: row } in features {
                        rows.entry(row.tick).or_default().push(row);
                    }
                }
                Err(problem) => verdict.breach(Promise::Recording, problem),
            }
        }
        Self(rows)
    }

    pub fn judge(&mut self, tick: Tick, owners: &Owners, verdict: &mut Verdict) {
        let Some(rows) = self.0.remove(&tick) else { return };
        let each_once = rows.len() == owners.len() && rows.is_sorted_by(|a, b| a.entity < b.entity);
        verdict.require(Promise::Recording, each_once, || {
            format!("the export of tick {tick} does not list each entity once")
        });
        for row in rows {
            let truth = owners.get(&row.entity);
            let place = [row.x_m, row.y_m].map(|metres| (metres * 1e3).round() as i32);
            let same = truth.is_some_and(|Owned { region, entity, position, .. }| {
                (row.region, row.hops, place) == (*region, entity.hops, [position.x, position.y])
                    && row.attributes == hex::encode(&*entity.attributes)
            });
            verdict.case(Promise::Recording, same, || {
                format!("the export has {row:?}, and history has {:?}", truth.map(Owned::seen))
            });
        }
    }
}
