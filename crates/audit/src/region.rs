//! All that the audit keeps about one region. Regions share nothing, so they are worked on side by
//! side, and [`Regions`](crate::regions::Regions) carries verdicts between them.

use std::{collections::VecDeque, mem, sync::Arc};

use baton_protocol::*;

use crate::{
    Breach, Happening, Span,
    chain::{Chain, report_unproven},
    crossings::{Crossings, Judgement, Step},
    digest::Digests,
    happenings::replay_tick,
    log::{Log, Site},
    orders::{Deeds, add_tick},
    proofs::Input,
    replay::Replay,
    served::{History, Served},
    watchers::Watchers,
};

/// A region from its first checkpoint on.
pub struct Begun {
    pub start: Tick,
    pub chain: Chain,
    pub replay: Replay,
    pub history: History,
    /// Certified and not yet replayed to their ends, and the rest of the first once it has been decoded.
    blocks: VecDeque<CertifiedBlock>,
    ticks: VecDeque<(Tick, Vec<Event>)>,
}

/// What a region has replayed, for a reader who wants more than its state.
#[derive(Default)]
pub struct Trace {
    pub blocks: Vec<CertifiedBlock>,
    pub happenings: Option<Vec<Happening>>,
    pub deeds: Option<Deeds>,
}

#[derive(Default)]
pub struct Region {
    pub id: RegionId,
    /// Whether it is among those that are replayed.
    pub is_present: bool,
    /// Its commands and handoffs up to this tick were counted before a gap.
    pub counted_until: Tick,
    pub digests: Digests,
    pub trace: Option<Trace>,
    pub inbox: Vec<(Input, Result<(), ProofError>)>,
    /// The neighbours' verdicts on this region's releases.
    pub verdicts: Vec<Judgement>,
    pub begun: Option<Begun>,
    /// Whether it has had a block that could not be replayed.
    pub is_spoilt: bool,
    pub crossings: Crossings,
    pub served: Served,
    pub watchers: Watchers,
    pub log: Log,
}

impl Region {
    pub fn span(&self) -> Option<Span> {
        self.begun.as_ref().map(|begun| Span { start: begun.start, end: begun.replay.now() })
    }

    /// A rough measure of how long its next step will take.
    pub fn size(&self) -> usize {
        let steps = self.begun.as_ref().map_or(0, |begun| begun.replay.facts.steps.len());
        steps + self.inbox.iter().map(|(input, _)| input.bytes().len()).sum::<usize>()
    }

    pub fn read_inbox(&mut self, world: &Arc<World>) {
        for (input, proof) in mem::take(&mut self.inbox) {
            match (input, proof) {
                (Input::Block(block), _) => self.take_block(world, block, proof),
                (Input::Genesis(_, bytes), Ok(())) => self.take_checkpoint(world, None, &bytes),
                (Input::Checkpoint(commit, bytes), Ok(())) => {
                    self.take_checkpoint(world, Some(commit), &bytes);
                }
                (Input::Genesis(..), Err(_)) => {
                    let message = "the genesis is not the one that the world file names";
                    self.log.report(Breach::FalseCheckpoint, Site::at(self.id, Tick(0)), message);
                }
                (Input::Checkpoint(commit, _), Err(ProofError::WrongContent)) => {
                    let site = Site::at(self.id, commit.header.checkpoint.tick);
                    let message = "the checkpoint is not the one that its proof names";
                    self.log.report(Breach::FalseCheckpoint, site, message);
                }
                (Input::Checkpoint(commit, _), Err(error)) => {
                    report_unproven(&commit, error, &mut self.log);
                }
            }
        }
        if let Some(begun) = &self.begun {
            self.watchers.check(self.id, &begun.chain, &mut self.log);
        }
    }

    fn take_block(&mut self, world: &World, block: CertifiedBlock, proof: Result<(), ProofError>) {
        let Some(begun) = &mut self.begun else {
            let site = Site::at(self.id, block.header().first_tick);
            return self.log.report(Breach::Uncheckable, site, "a block precedes any checkpoint");
        };
        if begun.chain.extend(world, &block.commit, proof, &mut self.log) {
            begun.blocks.push_back(block);
        } else {
            self.is_spoilt = true;
        }
    }

    fn take_checkpoint(&mut self, world: &Arc<World>, proof: Option<Arc<Commit>>, bytes: &[u8]) {
        let id = proof.as_ref().map_or(world.region(self.id).genesis, |p| p.header.checkpoint);
        let fits = |checkpoint: &Checkpoint| {
            let after = checkpoint.header.as_ref().map(|header| (header.height, header.last_tick));
            let after = after.unwrap_or((Height(0), world.first_tick()));
            checkpoint.region == self.id && after == (id.height, id.tick)
        };
        let Some(checkpoint) = decode(bytes).ok().filter(fits) else {
            let message = "the certified bytes are no checkpoint of that region and tick";
            return self.log.report(Breach::FalseCheckpoint, Site::at(self.id, id.tick), message);
        };
        if self.begun.is_none() {
            let chain = Chain::new(world, checkpoint.header.as_ref());
            let replay = Replay::new(world.clone(), checkpoint, self.digests);
            let history = History::new(&replay);
            let (blocks, ticks) = Default::default();
            self.begun = Some(Begun { start: id.tick, chain, replay, history, blocks, ticks });
        } else if let Some(proof) = proof {
            self.served.checkpoint(proof, checkpoint);
        }
    }

    /// Replays the certified ticks up to `last`.
    pub fn replay_to(&mut self, last: Tick) {
        let Some(Begun { replay, history, blocks, ticks, .. }) = &mut self.begun else { return };
        self.served.compare_residents(replay);
        while replay.now() < last {
            if let Some((tick, events)) = ticks.pop_front() {
                let header = blocks.front().map(|block| block.header().clone());
                let ended = blocks.pop_front_if(|_| ticks.is_empty());
                // Skip the ticks after a block that did not decode, since the state before them is
                // unknown.
                if tick != replay.now().next() {
                    continue;
                }
                match &mut self.trace {
                    Some(Trace { happenings: Some(happenings), .. }) => {
                        happenings.extend(replay_tick(replay, self.id, events));
                    }
                    Some(Trace { deeds: Some(deeds), .. }) => add_tick(deeds, replay, events),
                    _ => replay.tick(events),
                }
                header.inspect(|header| replay.check_index(header));
                if let Some(trace) = &mut self.trace {
                    trace.blocks.extend(ended);
                }
                if tick <= self.counted_until {
                    replay.drop_counts();
                }
                history.push(replay.summary());
                self.served.compare_residents(replay);
                continue;
            }
            let Some(block) = blocks.front() else { break };
            replay.follow(block.header().terms());
            match block.ticks() {
                Ok(decoded) => *ticks = decoded.into(),
                Err(error) => {
                    let site = Site::at(self.id, block.header().first_tick);
                    self.log.report(Breach::MalformedBlock, site, error);
                    self.is_spoilt = true;
                }
            }
            blocks.pop_front_if(|_| ticks.is_empty());
        }
    }

    /// Its headers are still checked, but it is replayed no further.
    pub fn drop_blocks(&mut self) {
        self.begun.iter_mut().for_each(|begun| (begun.blocks, begun.ticks) = Default::default());
    }

    /// Makes the checks that need the neighbours, given how far each region has been replayed.
    pub fn reconcile(&mut self, world: &Arc<World>, spans: &[Span], forget_before: Tick) {
        let Some(Begun { replay, history, chain, .. }) = &mut self.begun else { return };
        let verdicts = self.verdicts.drain(..).map(Step::Judged);
        let steps = replay.facts.steps.drain(..).filter(|it| !spans[it.key().0.index()].is_none());
        for step in steps.chain(verdicts) {
            self.crossings.take(world, step, &mut self.log);
        }
        let neighbours = world.neighbours(self.id).iter().map(|near| spans[near.index()]);
        let shared = neighbours.fold(spans[self.id.index()], Span::shared_with);
        let owned_at =
            |tick| history.owned_at(tick, &self.crossings).filter(|_| tick >= shared.start);
        self.served.check_snapshots(self.id, shared.end, owned_at, &mut self.log);
        self.served.check_checkpoints(
            world,
            (replay.now(), self.digests),
            (history, chain),
            &mut self.log,
        );
        history.forget_before(forget_before);
        chain.forget_before(forget_before);
        self.crossings.forget_before(forget_before);
    }
}
