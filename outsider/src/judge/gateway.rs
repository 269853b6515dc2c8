//! What the gateway said over HTTP, held against the replay.

use std::collections::BTreeMap;

use baton_protocol::{AgencyId, EntityId, RegionId, Status, Tick};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::Value;

use super::{
    chains::Chains,
    proof::{Domain, hash},
    replay::{Owned, Owners, Replay},
};
use crate::{
    promise::{Promise, Verdict},
    record::{Fact, Record},
    stage::GATEWAY,
};

#[derive(Clone, Debug, Deserialize)]
struct Shown {
    id: EntityId,
    region: RegionId,
    tick: Tick,
    x_m: f64,
    y_m: f64,
    state: String,
    hops: u32,
    attributes: String,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Read {
    Snapshot { tick: Tick, entities: Vec<Shown> },
    Found { entity: Shown, handoffs: Vec<BTreeMap<String, Value>> },
}

#[derive(Deserialize)]
struct Update {
    tick: Tick,
    reset: bool,
    more: bool,
    entities: Vec<Shown>,
    gone: Vec<EntityId>,
    stale: Vec<Stale>,
}

#[derive(Deserialize)]
struct Stale {
    region: RegionId,
}

pub struct Gateway<'a> {
    record: &'a Record,
    reads: BTreeMap<Tick, Vec<(&'a str, Read)>>,
    /// The watch's updates that are yet to be applied, the next one last.
    updates: Vec<Update>,
    table: FxHashMap<EntityId, Shown>,
}

impl Shown {
    /// A watch sends an entity only when it changes, so its place is of the tick that it names.
    fn is(&self, owned: &Owned, tick: Tick) -> bool {
        let state = match owned.entity.status {
            Status::Aboard(_) => "aboard",
            _ if owned.crossing_to.is_some() => "crossing",
            Status::Free => "free",
            Status::Held { .. } => "held",
            Status::Refused { .. } => "refused",
        };
        let near = |metres: f64, mm: i32| (metres * 1e3 - f64::from(mm)).abs() < 1.0;
        let there = near(self.x_m, owned.position.x) && near(self.y_m, owned.position.y);
        (self.region, self.hops, &*self.state) == (owned.region, owned.entity.hops, state)
            && self.attributes == hex::encode(&*owned.entity.attributes)
            && (there || self.tick != tick)
    }
}

impl<'a> Gateway<'a> {
    pub fn new(record: &'a Record, verdict: &mut Verdict) -> Self {
        let (mut reads, mut updates) = (BTreeMap::<Tick, Vec<_>>::new(), Vec::<Update>::new());
        for entry in &record.entries {
            match &entry.fact {
                Fact::Http { path, sent, status: 200, body } if sent.is_empty() => {
                    match serde_json::from_str(body) {
                        Ok(read) => {
                            let (Read::Snapshot { tick, .. }
                            | Read::Found { entity: Shown { tick, .. }, .. }) = read;
                            reads.entry(tick).or_default().push((&**path, read));
                        }
                        Err(error) => {
                            verdict.breach(Promise::GatewayReads, format!("{path}: {error}"))
                        }
                    }
                }
                Fact::Watched(line) => match serde_json::from_str::<Update>(line) {
                    Ok(update) => {
                        let last = updates.last().map_or(Tick(0), |last| last.tick);
                        verdict.require(
                            Promise::GatewayWatch,
                            update.reset || update.tick >= last,
                            || format!("the watch went back from tick {last} to {}", update.tick),
                        );
                        updates.push(update);
                    }
                    Err(error) => verdict.breach(Promise::GatewayWatch, error.to_string()),
                },
                _ => {}
            }
        }
        updates.reverse();
        Self { record, reads, updates, table: FxHashMap::default() }
    }

    pub fn judge_reads(
        &mut self,
        tick: Tick,
        owners: &Owners,
        chains: &Chains,
        verdict: &mut Verdict,
    ) {
        for (path, read) in self.reads.remove(&tick).unwrap_or_default() {
            let shown = match read {
                Read::Snapshot { mut entities, .. } => {
                    let region = path.split_once("region=").and_then(|(_, r)| r.parse().ok());
                    let asked = owners.values().filter(|o| region.is_none_or(|r| o.region == r));
                    let mut ids: Vec<_> = asked.map(|owned| owned.entity.id).collect();
                    ids.sort();
                    entities.sort_by_key(|shown| shown.id);
                    let same = entities.iter().map(|shown| shown.id).eq(ids);
                    verdict.require(Promise::GatewayReads, same, || {
                        format!("{path} at tick {tick} does not list each entity once")
                    });
                    entities
                }
                Read::Found { entity, handoffs } => {
                    let mut proofs =
                        handoffs.iter().flat_map(|h| [h.get("release"), h.get("accept")]);
                    let proven = proofs.all(|proof| proof.is_some_and(|p| in_history(p, chains)));
                    verdict.require(Promise::GatewayReads, proven, || {
                        format!("{path} at tick {tick} cites a block that is not in history")
                    });
                    vec![entity]
                }
            };
            for shown in shown {
                let truth = owners.get(&shown.id);
                let exact = shown.tick == tick && truth.is_some_and(|owned| shown.is(owned, tick));
                verdict.case(Promise::GatewayReads, exact, || {
                    format!("{path} has {shown:?}, and history has {:?}", truth.map(Owned::seen))
                });
            }
        }
        self.judge_watch(tick, owners, verdict);
    }

    fn judge_watch(&mut self, tick: Tick, owners: &Owners, verdict: &mut Verdict) {
        while let Some(update) = self.updates.pop_if(|update| update.tick <= tick) {
            if update.reset {
                self.table.clear();
            }
            self.table.extend(update.entities.into_iter().map(|shown| (shown.id, shown)));
            update.gone.iter().for_each(|id| drop(self.table.remove(id)));
            if update.more || update.tick != tick {
                continue;
            }
            // With a region stale, what it did meanwhile is unknown, and so is where it sent whom.
            let stale: Vec<_> = update.stale.iter().map(|stale| stale.region).collect();
            let wrong = |(id, owned): &(&EntityId, &Owned)| match self.table.get(id) {
                _ if stale.contains(&owned.region) => false,
                Some(shown) => !shown.is(owned, tick),
                None => true,
            };
            let wrong = owners.iter().find(wrong).map(|(id, _)| id);
            let ghost =
                |shown: &&Shown| !stale.contains(&shown.region) && !owners.contains_key(&shown.id);
            let wrong =
                wrong.or(self.table.values().find(|s| stale.is_empty() && ghost(s)).map(|s| &s.id));
            verdict.case(Promise::GatewayWatch, wrong.is_none(), || {
                let shown = wrong.and_then(|id| self.table.get(id));
                let truth = wrong.and_then(|id| owners.get(id)).map(Owned::seen);
                format!(
                    "at tick {tick} (stale: {stale:?}) it has {shown:?}, and history has {truth:?}"
                )
            });
        }
    }

    pub fn judge_answers(&self, replay: &Replay, chains: &Chains, verdict: &mut Verdict) {
        let mut unexplained = replay.gateway_effects.clone();
        for entry in &self.record.entries {
            let Fact::Http { path, sent, status, body } = &entry.fact else { continue };
            let due = self.record.world.tick_at(entry.unix_us);
            let what = || format!("at tick {due}, {path} got {status} {body:.200}");
            if let Some(rest) = path.strip_prefix("/v1/entities/") {
                // Only entities of genesis are asked for.
                let id = rest.split('?').next().and_then(|id| id.parse().ok());
                let retired = id.is_some_and(|id| replay.retired.contains_key(&id));
                let denied = *status == 404 || (*status == 410 && !retired);
                verdict.case(Promise::GatewayDenial, !denied, what);
            }
            let expected = matches!(status, 200 | 404 | 410 | 429 | 503 | 504);
            verdict.require(Promise::FailsOpenly, expected, what);

            let json = |text| serde_json::from_str::<Value>(text).unwrap_or_default();
            let (sent, body) = (json(sent), if sent.is_empty() { Value::Null } else { json(body) });
            for (n, command) in sent["commands"].as_array().into_iter().flatten().enumerate() {
                let (order, answer) =
                    (command.get("set").unwrap_or(&command["spawn"]), &body["answers"][n]);
                let effect =
                    order["attributes"].as_str().and_then(|serial| unexplained.remove(serial));
                let target = order["id"].as_u64().map(EntityId);
                let agency = target.and_then(|id| replay.agency_of(id));
                let held = answer_is_true(answer, effect, agency, chains)
                    && effect.zip(target).is_none_or(|((id, ..), target)| id == target);
                verdict.case(Promise::GatewayCommands, held, || {
                    format!("{command} was answered {answer}, and history has {effect:?}")
                });
            }
        }
        for (serial, effect) in unexplained {
            verdict.breach(Promise::Caused, format!("nobody sent {serial}, which did {effect:?}"));
        }
    }
}

fn answer_is_true(
    answer: &Value,
    effect: Option<(EntityId, RegionId, Tick)>,
    agency: Option<AgencyId>,
    chains: &Chains,
) -> bool {
    match (answer["outcome"].as_str(), effect) {
        (Some("applied"), Some((id, region, tick))) => {
            let certificate = &answer["certificate"];
            (answer["id"] == id.0 && answer["region"] == region.0 && answer["tick"] == tick.0)
                && (certificate.is_null() || in_history(certificate, chains))
        }
        (Some("rejected"), None) => match answer["code"].as_str() {
            Some("forbidden" | "retired") => agency.is_some_and(|agency| agency != GATEWAY),
            code => code == Some("exhausted"),
        },
        (Some("unknown") | None, _) => true,
        _ => false,
    }
}

fn in_history(certificate: &Value, chains: &Chains) -> bool {
    let number = |key: &str| certificate[key].as_u64().unwrap_or(u64::MAX);
    let header = chains.at_tick(RegionId(number("region") as u16), Tick(number("tick") as u32));
    header.is_some_and(|header| certificate["header"] == hex::encode(hash(Domain::Header, header)))
}
