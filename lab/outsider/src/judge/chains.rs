//! Each region's final history: whatever the head that a new client is given at the end descends from.

use std::collections::BTreeMap;

use baton_protocol::{
    Budget, CertifiedBlock, Changes, Commit, Event, Header, Notice, RegionId, Tick,
};
use rustc_hash::FxHashMap;

use super::proof::{Digest, Domain, Proofs, hash, hash_bytes};
use crate::{
    promise::{Promise, Verdict},
    record::{Fact, Failure, RunRecord},
};

pub struct Chains<'a>(Vec<Chain<'a>>);

#[derive(Default)]
struct Chain<'a> {
    /// From the first. Blocks without ticks are not among them, so heights may be left out.
    headers: Vec<&'a Header>,
    /// From tick 1.
    events: Vec<Vec<Event>>,
}

fn place(header: &Header) -> String {
    format!("region {} height {} (tick {})", header.region, header.height, header.last_tick)
}

impl<'a> Chains<'a> {
    pub fn establish(record: &'a RunRecord, verdict: &mut Verdict) -> Self {
        let (blocks, commits) = certified(record, verdict);
        let heads = final_heads(record, verdict);
        let chain = |region| Chain::behind(heads.get(&region).copied(), &blocks, verdict);
        let chains = Self(record.world.region_ids().map(chain).collect());
        let healed = record.healed();
        for header in commits.iter().map(|commit| &*commit.header) {
            let ours = chains.at_height(header.region, header.height.0);
            // A checkpoint's proof may be a block without ticks, which names the last that has some.
            if !header.has_ticks() && ours.is_none() {
                let parent = chains
                    .at_tick(header.region, header.last_tick)
                    .filter(|_| header.parent.0 != [0; 32]);
                let follows = parent.is_none_or(|it| header.parent.0 == hash(Domain::Header, it));
                verdict.case(Promise::OneChain, follows, || format!("{} forks", place(header)));
                continue;
            }
            // Only what came after the faults may be beyond the final history.
            if ours.is_some() || header.first_tick <= healed {
                let same = ours == Some(header);
                verdict.case(Promise::OneChain, same, || format!("{} forks", place(header)));
            }
        }
        chains
    }

    /// The last tick that is known of every region.
    pub fn horizon(&self) -> Tick {
        Tick(self.0.iter().map(|chain| chain.events.len() as u32).min().unwrap_or(0))
    }

    pub fn events(&self, region: RegionId, tick: Tick) -> &[Event] {
        let index = (tick.0 as usize).checked_sub(1);
        index.and_then(|n| self.0.get(region.index())?.events.get(n)).map_or(&[], Vec::as_slice)
    }

    pub fn at_height(&self, region: RegionId, height: u32) -> Option<&'a Header> {
        let headers = &self.0.get(region.index())?.headers;
        Some(headers[headers.binary_search_by_key(&height, |it| it.height.0).ok()?])
    }

    pub fn at_tick(&self, region: RegionId, tick: Tick) -> Option<&'a Header> {
        let headers = &self.0.get(region.index())?.headers;
        headers.get(headers.partition_point(|header| header.last_tick < tick)).copied()
    }

    /// Whether this is the final history's block for that tick.
    pub fn holds(&self, commit: &Commit, tick: Tick) -> bool {
        self.at_tick(commit.header.region, tick) == Some(&*commit.header)
    }
}

type Blocks<'a> = FxHashMap<Digest, &'a CertifiedBlock>;

impl<'a> Chain<'a> {
    fn behind(
        head: Option<&'a CertifiedBlock>,
        blocks: &Blocks<'a>,
        verdict: &mut Verdict,
    ) -> Self {
        let parent = |block: &&CertifiedBlock| blocks.get(&block.header().parent.0).copied();
        let line: Vec<_> = std::iter::successors(head, parent).collect();
        let mut chain = Self::default();
        for block in line.into_iter().rev() {
            let header = &**block.header();
            let changes: Changes = borsh::from_slice(&block.changes).unwrap_or_default();
            let follows = header.height.0 > chain.headers.last().map_or(0, |it| it.height.0)
                && header.first_tick.0 as usize == chain.events.len() + 1
                && header.last_tick.0 as usize == chain.events.len() + changes.len();
            if !follows {
                verdict.breach(Promise::OneChain, format!("nothing leads to {}", place(header)));
                break;
            }
            chain.headers.push(header);
            chain.events.extend(changes);
        }
        chain
    }
}

/// A header commits to a block's events, and beside them to the summary that a commanding client reads.
fn hash_of_changes(bytes: &[u8]) -> Digest {
    let notices = |event: Event| match event {
        Event::Answered { command, outcome } => vec![Notice::Answered { command, outcome }],
        Event::Throttled { agency, budget: Budget::Commands } => vec![Notice::Throttled(agency)],
        Event::Released { id, to, .. } => vec![Notice::Released { id, to }],
        Event::Settled { id, verdict, .. } if verdict != baton_protocol::Verdict::Accept => {
            vec![Notice::Here(id)]
        }
        Event::Arrived { entity, riders, .. } => {
            riders.iter().chain([&*entity]).map(|it| Notice::Here(it.id)).collect()
        }
        _ => Vec::new(),
    };
    let ticks = borsh::from_slice::<Changes>(bytes).unwrap_or_default().into_iter();
    let summary = Vec::from_iter(ticks.map(|it| Vec::from_iter(it.into_iter().flat_map(notices))));
    hash(Domain::Changes, &(hash_bytes(Domain::Changes, bytes), hash(Domain::Changes, &summary)))
}

/// Checks every certificate in the record, and gathers the blocks and commits.
fn certified<'a>(record: &'a RunRecord, verdict: &mut Verdict) -> (Blocks<'a>, Vec<&'a Commit>) {
    let mut proofs = Proofs::new(&record.world);
    let (mut blocks, mut commits) = (Blocks::default(), Vec::<&Commit>::new());
    for entry in &record.entries {
        match &entry.fact {
            Fact::Block { block, .. } => {
                let header = &**block.header();
                let whole = hash_of_changes(&block.changes) == header.changes.0;
                verdict.require(Promise::Certified, whole, || {
                    format!("the events of {} are not those that were signed", place(header))
                });
                blocks.entry(hash(Domain::Header, header)).or_insert(block);
                commits.push(&block.commit);
            }
            // A liar may serve anything, but not even a liar may have a certificate for a fork.
            Fact::Served { block, .. } if proofs.certifies(&block.commit) => {
                commits.push(&block.commit);
            }
            Fact::Answered { commit, .. } | Fact::Checkpoint { proof: Some(commit), .. } => {
                commits.push(commit);
            }
            Fact::Found { handoffs, .. } => {
                commits.extend(handoffs.iter().flat_map(|h| [&*h.release, &*h.accept]));
            }
            _ => {}
        }
    }
    for commit in &commits {
        verdict.case(Promise::Certified, proofs.certifies(commit), || {
            format!("{} has no quorum's certificate", place(&commit.header))
        });
    }
    (blocks, commits)
}

/// The last block of a stream opened after the faults; failing that, the highest ever seen.
fn final_heads<'a>(
    record: &'a RunRecord,
    verdict: &mut Verdict,
) -> BTreeMap<RegionId, &'a CertifiedBlock> {
    let (mut healed, mut fresh_streams) = (None, Vec::new());
    let mut best = BTreeMap::<RegionId, (bool, &CertifiedBlock)>::new();
    for entry in &record.entries {
        match &entry.fact {
            Fact::Healed => healed = Some(record.world.first_schedule().tick_at(entry.unix_us)),
            Fact::Opened { stream, .. } if healed.is_some() => fresh_streams.push(*stream),
            Fact::Block { stream, block } => {
                let new = (fresh_streams.contains(stream), block);
                let old = best.entry(block.header().region).or_insert(new);
                if (new.0, block.header().height) > (old.0, old.1.header().height) {
                    *old = new;
                }
            }
            _ => {}
        }
    }
    for region in record.world.region_ids() {
        let head = best.get(&region).map(|(fresh, block)| (*fresh, block.header().last_tick));
        let current = head.zip(healed).is_some_and(|((fresh, tick), due)| fresh && tick > due);
        verdict.case(Promise::Heals, current, || {
            format!("region {region} never showed a new client a tick past {healed:?}: {head:?}")
        });
    }
    best.into_iter().map(|(region, (_, block))| (region, block)).collect()
}

/// P4, for each stream by itself.
pub fn judge_streams(record: &RunRecord, verdict: &mut Verdict) {
    let mut streams = BTreeMap::<u32, (RegionId, Option<Tick>, Option<&Header>)>::new();
    for entry in &record.entries {
        match &entry.fact {
            Fact::Opened { stream, region, from } => {
                streams.insert(*stream, (*region, *from, None));
            }
            Fact::Block { stream, block } => {
                let Some((region, from, last)) = streams.get_mut(stream) else { continue };
                let header = &**block.header();
                if let Some(last) = last.replace(header) {
                    let next = header.parent.0 == hash(Domain::Header, last)
                        && header.first_tick == last.last_tick.next();
                    verdict.case(Promise::InOrder, next, || {
                        format!("stream {stream} went from {} to {}", place(last), place(header))
                    });
                } else if let Some(from) = from {
                    let ticks = header.first_tick..=header.last_tick;
                    verdict.case(Promise::Resumes, ticks.contains(from), || {
                        format!("stream {stream}, from tick {from}, began with {}", place(header))
                    });
                }
                verdict.require(Promise::InOrder, header.region == *region, || {
                    format!("stream {stream} of region {region} was given {}", place(header))
                });
            }
            Fact::Ended { stream, why } => {
                let Some((region, from, last)) = streams.get(stream) else { continue };
                let due = record.world.first_schedule().tick_at(entry.unix_us);
                let wanted = last.map(|last| last.last_tick.next()).or(*from).unwrap_or(due);
                let too_old = due.since(wanted) >= record.world.limits().keep_ticks;
                let trimmed = matches!(why, Failure::Trimmed { oldest, .. } if *oldest > wanted);
                verdict.case(Promise::Resumes, trimmed && too_old, || {
                    format!("at tick {due}, tick {wanted} of region {region} was denied: {why:?}")
                });
            }
            _ => {}
        }
    }
}
