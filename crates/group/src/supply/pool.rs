//! Signed commands that wait for a block, in order of arrival.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use baton_protocol::*;
use foldhash::fast::FixedState;

use super::Wait;
use crate::turn::Turn;

/// For each agency and each way in, so that a flood through one cannot crowd out another.
const BYTES_MAX: usize = 4 << 20;
/// What an entry costs in memory beyond its commands.
const ENTRY_BYTES: usize = 512;
/// What has expired is forgotten in one pass, this often. One at a time, each is a cache miss.
const SWEEP_TICKS: u32 = 32;

pub(crate) struct Entry {
    pub signed: SignedCommands,
    pub wait: Wait,
    /// The mate that passed it on, if it did not come from its client.
    via: Option<ServerId>,
    /// Rises in order of arrival, from 1.
    number: u64,
}

enum Known {
    Waiting {
        number: u64,
    },
    /// Remembered at least until no block may hold it any more.
    Included {
        last_tick: Tick,
    },
}

pub(crate) struct Pool {
    pub entries: Vec<Entry>,
    bytes: BTreeMap<(AgencyId, Option<ServerId>), usize>,
    /// What is waiting, or was in a block lately. All of it was proven.
    known: HashMap<Hash, Known, FixedState>,
    arrivals: u64,
    next_sweep: Tick,
}

impl Pool {
    /// An agency can vary its commands until their hashes suit it. If it knew `salt`, it could put
    /// them all in one place of our table, and every look-up would go through them all.
    pub fn new(salt: u64) -> Self {
        Self {
            entries: Vec::new(),
            bytes: BTreeMap::new(),
            known: HashMap::with_hasher(FixedState::with_seed(salt)),
            arrivals: 0,
            next_sweep: Tick(0),
        }
    }

    pub fn knows(&self, commands: &Hashed<Commands>) -> bool {
        self.known.contains_key(&commands.hash())
    }

    /// Those of these that wait here, in order. The cost must not grow with the pool, which the
    /// one who asks may have filled.
    pub fn find(&self, hashes: &[Hash]) -> impl Iterator<Item = &SignedCommands> {
        let numbers = hashes.iter().filter_map(|hash| match self.known.get(hash)? {
            Known::Waiting { number } => Some(number),
            Known::Included { .. } => None,
        });
        BTreeSet::from_iter(numbers).into_iter().filter_map(|number| {
            let index = self.entries.binary_search_by_key(number, |entry| entry.number).ok()?;
            Some(&self.entries[index].signed)
        })
    }

    /// Whether a block holds commands twice, or any that an earlier block held.
    pub fn has_repeats(&self, inputs: &Inputs) -> bool {
        let mut seen = BTreeSet::new();
        let all = inputs.ticks.iter().flat_map(|tick| &tick.commands);
        all.map(Hashed::hash).any(|hash| {
            matches!(self.known.get(&hash), Some(Known::Included { .. })) || !seen.insert(hash)
        })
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
            .quotas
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
            self.known.insert(signed.commands.hash(), Known::Waiting { number });
            self.entries.push(Entry { signed, wait: Wait::from(turn.now), via, number });
        }
        Ok(())
    }

    pub fn on_commit(&mut self, tip: Tick, inputs: &Inputs) {
        for commands in inputs.ticks.iter().flat_map(|tick| &tick.commands) {
            self.known.insert(commands.hash(), Known::Included { last_tick: commands.last_tick() });
        }
        self.entries.retain(|Entry { signed: SignedCommands { commands, .. }, via, .. }| {
            let waiting = matches!(self.known.get(&commands.hash()), Some(Known::Waiting { .. }));
            let expired = waiting && commands.last_tick() <= tip;
            if expired {
                self.known.remove(&commands.hash());
            }
            let done = expired || !waiting;
            if done {
                *self.bytes.entry((commands.agency, *via)).or_default() -=
                    commands.size() + ENTRY_BYTES;
            }
            !done
        });
        if tip >= self.next_sweep {
            self.next_sweep = tip.plus(SWEEP_TICKS);
            self.known
                .retain(|_, it| !matches!(it, Known::Included { last_tick } if *last_tick <= tip));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use super::*;

    #[test]
    fn commands_made_to_collide_in_one_pool_are_spread_out_in_another() {
        let place = |pool: &Pool, hash: &Hash| pool.known.hasher().hash_one(hash) % 1_024;
        let (region, agency, tick) = (RegionId(0), AgencyId(0), Tick(1));
        let vary = |n| Commands { region, agency, client: ClientId(n), tick, list: Vec::new() };
        let (theirs, ours) = (Pool::new(1), Pool::new(2));
        let made = (0..).map(|n| vary(n).hash()).filter(|hash| place(&theirs, hash) == 0);
        // By runs of 16, since neighbouring places are searched together.
        let runs = BTreeSet::from_iter(made.take(200).map(|hash| place(&ours, &hash) / 16));
        assert!(runs.len() > 48, "they fell in {} runs of 64", runs.len());
    }
}
