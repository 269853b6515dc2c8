//! Decides whether a command id that turns up again, or out of order, is the servers' fault.
//!
//! A region remembers an id for one target, and only while its command is valid. An agency that
//! signs different commands under one id therefore has each of them applied, by honest servers.
//! Blocks name only the id, so someone who merely watches cannot tell that from a replay.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;
use rustc_hash::FxHashMap;

use crate::{
    Breach, Coverage,
    effect::{Answer, Effect},
    log::{Log, Site, name},
};

/// What a region remembers an id for: an entity, or itself for spawns and closures.
type Target = (RegionId, Option<EntityId>);

/// An id that was applied although it, or a later one, had been answered for good.
pub struct Repeat {
    pub id: CommandId,
    pub breach: Breach,
    pub site: Site,
    pub what: String,
}

#[derive(Default)]
pub struct Repeats {
    /// The clients whose offers are recorded. They are known to give each command its own id.
    recorded: BTreeSet<(AgencyId, ClientId)>,
    /// The numbers that each client has had applied to each target in `tick`.
    tick: Tick,
    applied: FxHashMap<(AgencyId, ClientId, Target), BTreeSet<u64>>,
    /// These wait for the end, because a client's offers may be recorded after its answers.
    doubtful: Vec<Repeat>,
}

impl Repeats {
    pub fn note_offer(&mut self, id: CommandId) {
        self.recorded.insert((id.agency, id.client));
    }

    /// Whether an honest region could have applied this command, if its agency reused the id. That
    /// is impossible within one tick, since a region remembers an id at least to the end of the
    /// tick that applied it. Call this for every command that was applied, in order of tick.
    pub fn may_be_reuse(&mut self, answer: &Answer, effect: &Effect, coverage: Coverage) -> bool {
        if coverage == Coverage::Complete {
            return false;
        }
        if std::mem::replace(&mut self.tick, answer.tick) != answer.tick {
            self.applied.clear();
        }
        let CommandId { agency, client, number } = answer.id;
        let entity = effect.entity().filter(|_| !matches!(effect, Effect::Spawned(_)));
        let numbers = self.applied.entry((agency, client, (answer.region, entity))).or_default();
        let is_late = entity.is_some() && numbers.last() > Some(&number);
        numbers.insert(number) && !is_late
    }

    pub fn add(&mut self, repeat: Repeat, may_be_reuse: bool, log: &mut Log) {
        if may_be_reuse {
            return self.doubtful.push(repeat);
        }
        repeat.report(log);
    }

    /// Reports the repeats of recorded clients, and counts the others by agency.
    pub fn finish(self, log: &mut Log, reused: &mut BTreeMap<AgencyId, u64>) {
        for repeat in self.doubtful {
            if self.recorded.contains(&(repeat.id.agency, repeat.id.client)) {
                repeat.report(log);
            } else {
                *reused.entry(repeat.id.agency).or_default() += 1;
            }
        }
    }
}

impl Repeat {
    fn report(self, log: &mut Log) {
        log.report(self.breach, self.site, format_args!("{} {}", name(self.id), self.what));
    }
}
