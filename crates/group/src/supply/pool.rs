//! Signed commands that wait for a block, in order of arrival.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;
use rustc_hash::FxHashMap;

use super::Wait;
use crate::turn::Turn;

/// For each agency and each way in, so that a flood through one cannot crowd out another.
const BYTES_MAX: usize = 4 << 20;
/// What an entry costs in memory beyond its commands.
const ENTRY_BYTES: usize = 512;

pub(crate) struct Entry {
    pub signed: SignedCommands,
    pub wait: Wait,
    /// The mate that passed it on, if it did not come from its client.
    via: Option<ServerId>,
    /// Rises in order of arrival, from 1.
    number: u64,
}

#[derive(Default)]
pub(crate) struct Pool {
    pub entries: Vec<Entry>,
    bytes: BTreeMap<(AgencyId, Option<ServerId>), usize>,
    /// What is waiting, or is in a block and has yet to expire. All of it was proven. Each has
    /// the number of its entry, or 0 once it is in a block.
    known: FxHashMap<Hash, u64>,
    arrivals: u64,
    included: BTreeSet<(Tick, Hash)>,
}

impl Pool {
    pub fn knows(&self, commands: &Hashed<Commands>) -> bool {
        self.known.contains_key(&commands.hash())
    }

    /// Those of these that wait here, in order. The cost must not grow with the pool, which the
    /// one who asks may have filled.
    pub fn find(&self, hashes: &[Hash]) -> impl Iterator<Item = &SignedCommands> {
        let numbers: BTreeSet<_> = hashes.iter().filter_map(|hash| self.known.get(hash)).collect();
        numbers.into_iter().filter_map(|number| {
            let index = self.entries.binary_search_by_key(number, |entry| entry.number).ok()?;
            Some(&self.entries[index].signed)
        })
    }

    /// Whether a block holds commands twice, or any that an earlier block held.
    pub fn has_repeats(&self, inputs: &Inputs) -> bool {
        let mut seen = BTreeSet::new();
        let all = inputs.ticks.iter().flat_map(|tick| &tick.commands);
        all.map(|commands| (commands.last_tick(), commands.hash()))
            .any(|key| self.included.contains(&key) || !seen.insert(key))
    }

    /// Drops whatever no block could ever hold, so that nobody blames a leader for leaving it out.
    pub fn add(
        &mut self,
        turn: &mut Turn,
        tip: Tick,
        via: Option<ServerId>,
        signed: SignedCommands,
    ) -> Result<(), ProofError> {
        let commands = &signed.commands;
        let quota = turn
            .me
            .world
            .agencies
            .get(commands.agency.index())
            .ok_or(ProofError::Stranger)?
            .commands_max;
        let sound = commands.region == turn.me.region
            && (1..=quota as usize).contains(&commands.list.len())
            && commands.size() <= COMMANDS_BYTES_MAX;
        let timely = commands.last_tick() > tip && turn.now >= turn.pooling_time(commands.tick);
        if !sound || !timely || self.knows(commands) {
            return Ok(());
        }
        let bytes = self.bytes.entry((commands.agency, via)).or_default();
        if *bytes < BYTES_MAX {
            let signed = turn.verifier.commands(signed)?.into_inner();
            *bytes += signed.commands.size() + ENTRY_BYTES;
            self.arrivals += 1;
            let number = self.arrivals;
            self.known.insert(signed.commands.hash(), number);
            self.entries.push(Entry { signed, wait: Wait::from(turn.now), via, number });
        }
        Ok(())
    }

    pub fn on_commit(&mut self, tip: Tick, inputs: &Inputs) {
        for commands in inputs.ticks.iter().flat_map(|tick| &tick.commands) {
            self.known.insert(commands.hash(), 0);
            self.included.insert((commands.last_tick(), commands.hash()));
        }
        self.entries.retain(|Entry { signed: SignedCommands { commands, .. }, via, .. }| {
            let expired = commands.last_tick() <= tip;
            if expired {
                self.known.remove(&commands.hash());
            }
            let done = expired || self.included.contains(&(commands.last_tick(), commands.hash()));
            if done {
                *self.bytes.entry((commands.agency, *via)).or_default() -=
                    commands.size() + ENTRY_BYTES;
            }
            !done
        });
        while let Some((_, hash)) = self.included.first().filter(|(last_tick, _)| *last_tick <= tip)
        {
            self.known.remove(hash);
            self.included.pop_first();
        }
    }
}
