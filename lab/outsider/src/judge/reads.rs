//! The verifying client's snapshots, checkpoints and finds, held against the replay at their ticks.

use std::collections::BTreeMap;

use baton_protocol::{Checkpoint, Commit, RegionId, Tick};

use super::{
    chains::Chains,
    proof::{Domain, hash_bytes},
    replay::{Owners, Replay},
};
use crate::{
    promise::{Promise, Verdict},
    record::{Crossed, Fact, Failure, RunRecord, Seen},
};

enum Read<'a> {
    Snapshot(&'a [RegionId], &'a [Seen]),
    Checkpoint(Box<Checkpoint>),
    Found(&'a Seen, &'a [Crossed]),
}

pub struct Reads<'a>(BTreeMap<Tick, Vec<Read<'a>>>);

impl<'a> Reads<'a> {
    pub fn new(record: &'a RunRecord, chains: &Chains, verdict: &mut Verdict) -> Self {
        let mut reads = BTreeMap::<Tick, Vec<Read>>::new();
        for entry in &record.entries {
            let (tick, read) = match &entry.fact {
                Fact::Snapshot { regions, asked, tick, listed } => {
                    verdict.require(Promise::Snapshot, asked.is_none_or(|t| t == *tick), || {
                        format!("a snapshot at {asked:?} was of tick {tick}")
                    });
                    (*tick, Read::Snapshot(regions, listed))
                }
                Fact::Checkpoint { region, proof, bytes } => {
                    let Some((tick, state)) = vouched(record, *region, proof.as_deref(), bytes)
                    else {
                        let what = format!("a checkpoint of region {region} is not vouched for");
                        verdict.breach(Promise::Checkpoint, what);
                        continue;
                    };
                    (tick, Read::Checkpoint(state))
                }
                Fact::Found { tick, seen, handoffs } => {
                    let proven = |h: &Crossed| {
                        chains.holds(&h.release, h.released_at)
                            && chains.holds(&h.accept, h.accepted_at)
                    };
                    verdict.require(Promise::Find, handoffs.iter().all(proven), || {
                        format!("a handoff of {} came with the wrong blocks", seen.entity.id)
                    });
                    (*tick, Read::Found(seen, handoffs))
                }
                _ => continue,
            };
            verdict.require(Promise::OneChain, tick <= chains.horizon(), || {
                format!("something was read at tick {tick}, which the final history lacks")
            });
            reads.entry(tick).or_default().push(read);
        }
        Self(reads)
    }

    pub fn judge(&mut self, replay: &Replay, owners: &Owners, verdict: &mut Verdict) {
        let tick = replay.tick;
        for read in self.0.remove(&tick).unwrap_or_default() {
            match read {
                Read::Snapshot(regions, listed) => snapshot(tick, regions, listed, owners, verdict),
                Read::Checkpoint(state) => {
                    let live = &replay.regions[state.region.index()].live;
                    let same = state.residents.iter().map(|r| &r.entity).eq(live.values());
                    verdict.case(Promise::Checkpoint, same, || {
                        format!("region {} at tick {tick} differs from its events", state.region)
                    });
                }
                Read::Found(seen, shown) => {
                    let id = seen.entity.id;
                    let truth = owners.get(&id).map(|owned| owned.seen());
                    verdict.case(Promise::Find, truth.as_ref() == Some(seen), || {
                        format!("at tick {tick} found {seen:?}, and history has {truth:?}")
                    });
                    let real = replay.handoffs.get(&id).into_iter().flatten().rev().copied();
                    let claimed = shown.iter().map(|h| (h.released_at, h.accepted_at));
                    verdict.require(Promise::Find, claimed.eq(real.take(shown.len())), || {
                        format!("at tick {tick} the handoffs shown for {id} are not its newest")
                    });
                }
            }
        }
    }
}

fn vouched(
    record: &RunRecord,
    region: RegionId,
    proof: Option<&Commit>,
    bytes: &[u8],
) -> Option<(Tick, Box<Checkpoint>)> {
    let id = proof.map_or(record.world.region(region).genesis, |commit| commit.header.checkpoint);
    let state: Box<Checkpoint> = borsh::from_slice(bytes).ok()?;
    let named = hash_bytes(Domain::Checkpoint, bytes) == id.hash.0 && state.region == region;
    named.then_some((id.tick, state))
}

fn snapshot(
    tick: Tick,
    regions: &[RegionId],
    listed: &[Seen],
    owners: &Owners,
    verdict: &mut Verdict,
) {
    let mut by_id = BTreeMap::new();
    for seen in listed {
        let id = seen.entity.id;
        let belongs = owners.get(&id).is_some_and(|owned| regions.contains(&owned.region));
        verdict.require(Promise::Snapshot, by_id.insert(id, seen).is_none() && belongs, || {
            format!("a snapshot at tick {tick} has a spare copy of {id} in region {}", seen.region)
        });
    }
    for (id, owned) in owners.iter().filter(|(_, owned)| regions.contains(&owned.region)) {
        let (shown, truth) = (by_id.get(id).copied(), owned.seen());
        let promise = if owned.unsettled { Promise::SnapshotInFlight } else { Promise::Snapshot };
        verdict.case(promise, shown == Some(&truth), || {
            format!("a snapshot at tick {tick} has {shown:?}, and history has {truth:?}")
        });
    }
}

pub fn judge_failures(record: &RunRecord, replay: &Replay, verdict: &mut Verdict) {
    let whole = record.after_healing().any(|fact| matches!(fact, Fact::Snapshot { .. }));
    verdict.case(Promise::Heals, whole, || "there was no snapshot after the faults".to_owned());
    for entry in &record.entries {
        let Fact::ReadFailed(failure) = &entry.fact else { continue };
        let due = record.world.first_schedule().tick_at(entry.unix_us);
        let honest = match failure {
            Failure::TimedOut(_) => true,
            Failure::Trimmed { oldest, .. } => {
                due.next().since(*oldest) >= record.world.limits().keep_ticks
            }
            Failure::Retired(id) => replay.retired.contains_key(id),
            // Only entities of genesis are asked for.
            Failure::NotFound | Failure::Other(_) => false,
        };
        verdict.require(Promise::FailsOpenly, honest, || format!("at tick {due}: {failure:?}"));
        if matches!(failure, Failure::TimedOut(regions) if !regions.is_empty()) {
            verdict.cases(Promise::FailsOpenly, 1);
        }
    }
}
