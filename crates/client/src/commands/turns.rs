//! The order of an id's commands when they are in several queues.
//!
//! A retirement that names its region goes there alone, so it has a queue of its own, and no region
//! can order it among the id's other commands. Those queues therefore take turns: none sends a
//! command while another has an earlier one unanswered.

use std::collections::BTreeMap;

use baton_protocol::*;

use super::{Commander, Key, Target};

impl Commander {
    /// For each queue that shares its id with others, the first number that those have unanswered.
    pub(super) fn ends_of_turns(&self) -> BTreeMap<Key, u64> {
        let target = Target::Seen(EntityId(0), RegionId(0));
        let mut by_id = BTreeMap::<_, Vec<Key>>::new();
        for (key, _) in self.queues.range(Key { target, agency: AgencyId(0), replay: None }..) {
            if let (Target::Seen(id, _), None) = (key.target, key.replay) {
                let plain = Key { target: Target::Entity(id), ..*key };
                by_id.entry(plain).or_insert_with(|| vec![plain]).push(*key);
            }
        }
        let end_of_turn = |key: &Key, all: &[Key]| {
            let others = all.iter().filter(|other| *other != key);
            Some((*key, others.filter_map(|other| self.queues.get(other)?.first_number()).min()?))
        };
        by_id.values().flat_map(|all| all.iter().filter_map(|key| end_of_turn(key, all))).collect()
    }
}
