//! The gateway's snapshots, GeoJSON and finds.

use std::collections::BTreeMap;

use baton_protocol::{Tick, World};
use rustc_hash::FxHashSet;
use serde::{Deserialize, de::IgnoredAny};

use super::{
    Certificate,
    shown::{Query, Shown},
};
use crate::{
    judge::{
        chains::Chains,
        replay::{Owned, Owners, Replay},
    },
    promise::{Promise, Verdict},
    record::{Fact, RunRecord},
};

#[derive(Deserialize)]
#[serde(untagged)]
enum Read {
    Snapshot { tick: Tick, entities: Vec<Shown> },
    Points { tick: Tick, features: Vec<Feature>, stale: Vec<IgnoredAny> },
    Found { entity: Shown, handoffs: Vec<Handoff> },
}

#[derive(Deserialize)]
struct Feature {
    properties: Shown,
}

#[derive(Deserialize)]
struct Handoff {
    release: Certificate,
    accept: Certificate,
}

pub struct Reads<'a> {
    world: &'a World,
    by_tick: BTreeMap<Tick, Vec<(&'a str, Read)>>,
}

impl<'a> Reads<'a> {
    pub fn new(record: &'a RunRecord, horizon: Tick, verdict: &mut Verdict) -> Self {
        let mut by_tick = BTreeMap::<Tick, Vec<_>>::new();
        for entry in &record.entries {
            let Fact::Http { path, sent, status: 200, body } = &entry.fact else { continue };
            if !sent.is_empty() || path == "/v1/status" {
                continue;
            }
            match serde_json::from_str(body) {
                Ok(read) => {
                    let (Read::Snapshot { tick, .. }
                    | Read::Points { tick, .. }
                    | Read::Found { entity: Shown { tick, .. }, .. }) = read;
                    let as_asked =
                        Query::of(path).get("tick").is_none_or(|t| t.parse() == Ok(tick.0));
                    verdict.require(Promise::GatewayReads, as_asked && tick <= horizon, || {
                        format!("{path} was of tick {tick}, and history ends at {horizon}")
                    });
                    by_tick.entry(tick).or_default().push((&**path, read));
                }
                Err(error) => verdict.breach(Promise::GatewayReads, format!("{path}: {error}")),
            }
        }
        Self { world: &record.world, by_tick }
    }

    pub fn judge(
        &mut self,
        replay: &Replay,
        owners: &Owners,
        chains: &Chains,
        verdict: &mut Verdict,
    ) {
        let (world, tick) = (self.world, replay.tick);
        for (path, read) in self.by_tick.remove(&tick).unwrap_or_default() {
            let shown = match read {
                Read::Snapshot { entities, .. } => {
                    self.all_once(path, tick, entities, owners, verdict)
                }
                Read::Points { features, stale, .. } => {
                    let entities = Vec::from_iter(features.into_iter().map(|it| it.properties));
                    if stale.is_empty() {
                        self.all_once(path, tick, entities, owners, verdict)
                    } else {
                        let ids: FxHashSet<_> = entities.iter().map(|shown| shown.id).collect();
                        verdict.case(Promise::GatewayStale, ids.len() == entities.len(), || {
                            format!("{path} at tick {tick} has two of someone")
                        });
                        continue;
                    }
                }
                Read::Found { entity, handoffs } => {
                    let mut proofs = handoffs.iter().flat_map(|h| [&h.release, &h.accept]);
                    let real = replay.handoffs.get(&entity.id).into_iter().flatten().rev().copied();
                    let claimed = handoffs.iter().map(|h| (h.release.tick, h.accept.tick));
                    let proven = path.starts_with(&format!("/v1/entities/{}?", entity.id))
                        && proofs.all(|proof| proof.is_true(world, chains))
                        && claimed.eq(real.take(handoffs.len()));
                    verdict.require(Promise::GatewayReads, proven, || {
                        format!("{path} at tick {tick} does not prove its newest handoffs")
                    });
                    vec![entity]
                }
            };
            for shown in shown {
                let truth = owners.get(&shown.id);
                let exact = shown.tick == tick && truth.is_some_and(|o| shown.is(o, tick, world));
                verdict.case(Promise::GatewayReads, exact, || {
                    format!("{path} has {shown:?}, and history has {:?}", truth.map(Owned::seen))
                });
            }
        }
    }

    /// Demands just those that pass the filter, each once, and hands them back.
    fn all_once(
        &self,
        path: &str,
        tick: Tick,
        mut entities: Vec<Shown>,
        owners: &Owners,
        verdict: &mut Verdict,
    ) -> Vec<Shown> {
        let passes = Query::of(path).filter(self.world);
        let mut ids = Vec::from_iter(owners.values().filter(|o| passes(o)).map(|o| o.entity.id));
        ids.sort();
        entities.sort_by_key(|shown| shown.id);
        let same = entities.iter().map(|shown| shown.id).eq(ids);
        verdict.require(Promise::GatewayReads, same, || {
            format!("{path} at tick {tick} does not list each entity once")
        });
        entities
    }
}
