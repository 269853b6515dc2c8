//! Compares what was said of each key, and confirmed, with what became of its entities. That a key
//! never has two at once is for the audit to check.

use std::collections::{BTreeMap, BTreeSet};

use baton_client::{KeyRow, Statement, VerifiedBlock};
use baton_protocol::{
    COAST_SECONDS, EntityId, EntityKey, Event, Motion, PositionReport, Reported, Tick, Velocity,
    World,
};

use super::{Failure, require};
use crate::{Tally, tally::Seen};

/// A statement's tick, and whether it is a removal, which beats a report from the same tick.
type Rank = (Tick, bool);

fn rank(statement: &Statement) -> Option<Rank> {
    match statement {
        Statement::Position { report, .. } => Some((report.fix.tick, false)),
        Statement::Removal(tick) => Some((*tick, true)),
        Statement::Spawn(_) => None,
    }
}

#[derive(Default)]
pub struct KeyWatch {
    offered: BTreeMap<EntityKey, Vec<Statement>>,
    confirmed: BTreeMap<EntityKey, Option<Rank>>,
    /// The ids that spawns were answered with.
    named: Vec<(EntityKey, EntityId)>,
    born: BTreeMap<EntityId, EntityKey>,
    retired: BTreeSet<EntityId>,
    reported: Vec<Reported>,
}

impl KeyWatch {
    pub fn on_offered(&mut self, row: &KeyRow) {
        self.offered.entry(row.key.clone()).or_default().push(row.statement.clone());
    }

    pub fn on_confirmed(&mut self, row: &KeyRow) {
        let newest = self.confirmed.entry(row.key.clone()).or_default();
        *newest = rank(&row.statement).max(*newest);
    }

    pub fn on_named(&mut self, key: &EntityKey, id: EntityId) {
        self.named.push((key.clone(), id));
    }

    pub fn on_block(&mut self, block: &VerifiedBlock) {
        for (_, event) in block.events() {
            match event {
                Event::Spawned(it) => {
                    self.born.extend(it.extras.key.clone().map(|key| (it.id, key)))
                }
                Event::Retired(id) => _ = self.retired.insert(*id),
                Event::Reported(reported) => self.reported.push(*reported),
                _ => {}
            }
        }
    }

    pub fn check(&self, world: &World, tally: &mut Tally) -> Result<(), Failure> {
        for reported in &self.reported {
            let mut said =
                self.born.get(&reported.id).into_iter().flat_map(|key| &self.offered[key]);
            let explains = |it: &Statement| matches!(it, Statement::Position { report, .. } if follows(reported, report, world));
            require!(said.any(explains), "no report that was sent explains {reported:?}");
        }
        for (key, id) in &self.named {
            require!(self.born.get(id) == Some(key), "a spawn of key {key} was answered with {id}");
        }
        self.confirmed.iter().try_for_each(|(key, newest)| self.check_end(key, *newest))?;
        tally.saw(Seen::ReportsApplied, self.reported.len() as u64);
        let keys = BTreeSet::from_iter(self.born.values());
        tally.saw(Seen::KeysUsedAgain, (self.born.len() - keys.len()) as u64);
        Ok(())
    }

    /// The key must end as its newest confirmed statement says, or as a newer one does.
    fn check_end(&self, key: &EntityKey, confirmed: Option<Rank>) -> Result<(), Failure> {
        let mut offered = self.offered[key].iter().map(rank);
        let holder = self.born.iter().find(|(id, its)| *its == key && !self.retired.contains(id));
        let Some((id, _)) = holder else {
            let is_removed = offered.any(|it| matches!(it, Some((_, true))) && it >= confirmed);
            require!(is_removed, "key {key} has no entity, though {confirmed:?} was confirmed");
            return Ok(());
        };
        let fixes = self.reported.iter().filter(|it| it.id == *id).map(|it| (it.fix.tick, false));
        // A spawn has no tick, and may come after anything.
        let is_new_enough = fixes.max() >= confirmed || offered.any(|it| it.is_none());
        require!(
            is_new_enough,
            "entity {id} of key {key} is older than the confirmed {confirmed:?}"
        );
        Ok(())
    }
}

fn follows(
    &Reported { motion, fix, .. }: &Reported,
    report: &PositionReport,
    world: &World,
) -> bool {
    let (Velocity { x, y }, ticks) = (report.velocity, motion.since.0.abs_diff(fix.tick.0));
    let velocity =
        if motion.since < fix.tick { Velocity { x: -x, y: -y } } else { report.velocity };
    let until = Tick(COAST_SECONDS * world.tick_hz());
    let path = Motion { velocity, until, ..Motion::still(report.at, Tick(0)) };
    let place = |ticks| path.position(Tick(ticks), world.tick_hz());
    let is_inside = |ticks: &u32| motion.since < fix.tick || world.bounds().contains(place(*ticks));
    fix == report.fix
        && (0..=ticks.min(until.0)).rfind(is_inside).map(|it| world.bounds().clamp(place(it)))
            == Some(motion.from)
        && [report.velocity, Velocity::default()].contains(&motion.velocity)
}
