//! The table that a reader of one of the gateway's watches keeps, after every update.

use baton_protocol::{EntityId, RegionId, Tick, World};
use rustc_hash::FxHashMap;
use serde::Deserialize;

use super::shown::{Query, Shown};
use crate::{
    judge::replay::{Owned, Owners, Replay},
    promise::{Promise, Verdict},
    record::{Fact, RunRecord},
};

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

pub struct WatchReplay<'a> {
    world: &'a World,
    query: Query<'a>,
    /// Those that are yet to be applied, the next one last.
    updates: Vec<Update>,
    table: FxHashMap<EntityId, Shown>,
}

impl<'a> WatchReplay<'a> {
    pub fn new(record: &'a RunRecord, query: &'a str, verdict: &mut Verdict) -> Self {
        let mut updates = Vec::<Update>::new();
        for entry in &record.entries {
            let Fact::Watched { query: of, line } = &entry.fact else { continue };
            match (of == query).then(|| serde_json::from_str::<Update>(line)) {
                Some(Ok(update)) => {
                    let last = updates.last().map_or(Tick(0), |last| last.tick);
                    verdict.require(
                        Promise::GatewayWatch,
                        update.reset || update.tick >= last,
                        || format!("{query} went back from tick {last} to {}", update.tick),
                    );
                    updates.push(update);
                }
                Some(Err(error)) => {
                    verdict.breach(Promise::GatewayWatch, format!("{error}: {line:.200}"))
                }
                None => {}
            }
        }
        let healed = record.healed();
        let fresh = updates.iter().any(|update| update.tick > healed && update.stale.is_empty());
        verdict.case(Promise::GatewayHeals, fresh, || format!("{query} stayed stale or silent"));
        updates.reverse();
        Self { world: &record.world, query: Query(query), updates, table: FxHashMap::default() }
    }

    pub fn judge(&mut self, replay: &Replay, owners: &Owners, verdict: &mut Verdict) {
        let (tick, query) = (replay.tick, self.query.0);
        while let Some(update) = self.updates.pop_if(|update| update.tick <= tick) {
            if update.reset {
                self.table.clear();
            }
            self.table.extend(update.entities.into_iter().map(|shown| (shown.id, shown)));
            for id in update.gone {
                self.table.remove(&id);
                // Even while regions are stale, nothing leaves a watch of the whole world.
                let left = self.query.area().is_some() || replay.retired.contains_key(&id);
                verdict.require(Promise::GatewayWatch, left, || {
                    format!("{query} at tick {tick} dropped {id}, which exists")
                });
            }
            if update.more || update.tick != tick {
                continue;
            }
            let stale: Vec<_> = update.stale.iter().map(|stale| stale.region).collect();
            let wrong = self.wrong(replay, owners, &stale);
            let promise =
                if stale.is_empty() { Promise::GatewayWatch } else { Promise::GatewayStale };
            verdict.case(promise, wrong.is_none(), || {
                let shown = wrong.and_then(|id| self.table.get(&id));
                let truth = wrong.and_then(|id| owners.get(&id)).map(Owned::seen);
                format!("{query} at tick {tick} (stale: {stale:?}) has {shown:?}, and history has {truth:?}")
            });
        }
    }

    /// With a region stale, what it did meanwhile is unknown, and so is the fate of those sent to it.
    fn wrong(&self, replay: &Replay, owners: &Owners, stale: &[RegionId]) -> Option<EntityId> {
        let (tick, area, passes) = (replay.tick, self.query.area(), self.query.filter(self.world));
        let is_true = |shown: &Shown| {
            owners.get(&shown.id).is_some_and(|o| passes(o) && shown.is(o, tick, self.world))
        };
        let missing = owners.values().find(|owned| {
            passes(owned)
                && !stale.contains(&owned.region)
                && !self.table.get(&owned.entity.id).is_some_and(is_true)
        });
        // Where it has gone is out of sight, so the gateway cannot tell that it has left the watch.
        let is_hidden = |shown: &Shown| {
            let moved_on = owners.get(&shown.id).filter(|owned| owned.entity.hops > shown.hops);
            let end = moved_on.map(|owned| &owned.region).or(replay.retired.get(&shown.id));
            let unwatched = |end| area.is_some_and(|a| !a.overlaps(&self.world.region(end).bounds));
            !stale.is_empty() && end.is_some_and(|end| stale.contains(end) || unwatched(*end))
        };
        let is_excused = |shown: &Shown| {
            let frozen = shown.state == "crossing" || shown.state == "aboard";
            let in_doubt = frozen && shown.to.is_some_and(|to| stale.contains(&to));
            stale.contains(&shown.region) || in_doubt || is_hidden(shown)
        };
        let spare = || self.table.values().find(|shown| !is_excused(shown) && !is_true(shown));
        missing.map(|owned| owned.entity.id).or_else(|| spare().map(|shown| shown.id))
    }
}
