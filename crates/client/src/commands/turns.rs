//! The order of an id's commands when they are in several queues.
//!
//! A retirement that names its region goes there alone, so it has a queue of its own, and no region
//! can order it among the id's other commands. Those queues therefore take turns: none sends a
//! command while another has an earlier one unanswered.
//!
//! The named region may have halted, so once the retirement is overdue it holds up only what would go
//! there. An entity that takes a command elsewhere is another, or has left and is no longer the one named.

use std::collections::BTreeMap;

use baton_protocol::*;

use super::{Commander, Key, Target};

/// A retirement is overdue when it has been valid for this long.
const OVERDUE_TICKS: u32 = 40;

/// The first unanswered command of another queue for the same id.
#[derive(Clone, Copy)]
pub(super) struct EndOfTurn {
    number: u64,
    /// If it is a retirement, the region that it names and the tick from which it is overdue.
    named: Option<(RegionId, Tick)>,
}

impl EndOfTurn {
    /// Whether this command must not yet be aimed at this region and tick.
    pub fn holds_up(&self, command: &Command, region: RegionId, aim: Tick) -> bool {
        let is_in_the_way = |(named, overdue)| named == region || aim < overdue;
        command.number > self.number && self.named.is_none_or(is_in_the_way)
    }
}

impl Commander {
    /// For each queue that shares its id with others, the first commands that those have unanswered.
    pub(super) fn ends_of_turns(&self) -> BTreeMap<Key, Vec<EndOfTurn>> {
        let target = Target::Seen(EntityId(0), RegionId(0));
        let mut by_id = BTreeMap::<_, Vec<Key>>::new();
        for (key, _) in self.queues.range(Key { target, agency: AgencyId(0), replay: None }..) {
            if let (Target::Seen(id, _), None) = (key.target, key.replay) {
                let plain = Key { target: Target::Entity(id), ..*key };
                by_id.entry(plain).or_insert_with(|| vec![plain]).push(*key);
            }
        }
        let ends = |key: &Key, all: &[Key]| {
            let others = all.iter().filter(|other| *other != key);
            (*key, others.filter_map(|other| self.end_of_turn(other)).collect())
        };
        by_id.values().flat_map(|all| all.iter().map(|key| ends(key, all))).collect()
    }

    fn end_of_turn(&self, key: &Key) -> Option<EndOfTurn> {
        let first = self.queues.get(key)?.first()?;
        let named = match key.target {
            Target::Seen(_, region) => Some((region, first.valid_from.plus(OVERDUE_TICKS))),
            _ => None,
        };
        Some(EndOfTurn { number: first.number, named })
    }
}
