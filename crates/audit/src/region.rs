//! All that the audit keeps about one region. Regions share nothing, so they are worked on side by
//! side, and the auditor carries verdicts between them.

use std::{collections::VecDeque, mem, sync::Arc};

use baton_protocol::*;

use crate::{
    Breach,
    chain::{Chain, report_unproven},
    crossings::{Crossings, Judgement, Span, Step},
    log::{Log, Site},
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
    /// Certified and not yet replayed: whole blocks, and the rest of one that has been decoded.
    blocks: VecDeque<CertifiedBlock>,
    ticks: VecDeque<(Tick, Vec<Event>)>,
}

#[derive(Default)]
pub struct Region {
    pub id: RegionId,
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

    pub fn read_inbox(&mut self, world: &Arc<World>) {
        for (input, proof) in mem::take(&mut self.inbox) {
            match (input, proof) {
                (Input::Block(block), _) => self.take_block(world, block, proof),
                (Input::Genesis(bytes), Ok(())) => self.take_checkpoint(world, None, &bytes),
                (Input::Checkpoint(commit, bytes), Ok(())) => {
                    self.take_checkpoint(world, Some(commit), &bytes);
                }
                (Input::Genesis(_), Err(_)) => {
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
            let replay = Replay::new(world.clone(), checkpoint);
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
        while replay.now() < last {
            if let Some((tick, events)) = ticks.pop_front() {
                // Skip the ticks after a block that did not decode, since the state before them is
                // unknown.
                if tick == replay.now().next() {
                    replay.tick(events);
                    history.push(replay.summary());
                }
                continue;
            }
            let Some(block) = blocks.pop_front() else { break };
            replay.edition = block.header().edition;
            match block.ticks() {
                Ok(decoded) => *ticks = decoded.into(),
                Err(error) => {
                    let site = Site::at(self.id, block.header().first_tick);
                    self.log.report(Breach::MalformedBlock, site, error);
                    self.is_spoilt = true;
                }
            }
        }
    }

    /// Makes the checks that need the neighbours, given how far each region has been replayed.
    pub fn reconcile(&mut self, world: &Arc<World>, spans: &[Span], forget_before: Tick) {
        let Some(Begun { replay, history, chain, .. }) = &mut self.begun else { return };
        let verdicts = self.verdicts.drain(..).map(Step::Judged);
        for step in replay.facts.steps.drain(..).chain(verdicts) {
            self.crossings.take(world, step, &mut self.log);
        }
        let neighbours = world.neighbours(self.id).iter().map(|near| spans[near.index()]);
        let shared = neighbours.fold(spans[self.id.index()], Span::shared_with);
        let owned_at =
            |tick| history.owned_at(tick, &self.crossings).filter(|_| tick >= shared.start);
        self.served.check_snapshots(self.id, shared.end, owned_at, &mut self.log);
        self.served.check_checkpoints(world, replay.now(), (history, chain), &mut self.log);
        history.forget_before(forget_before);
        chain.forget_before(forget_before);
        self.crossings.forget_before(forget_before);
    }

    /// H6: each entity that the region owns, and where it is. The neighbours must have been
    /// replayed to the same tick. A frozen entity goes as far as the border, and waits there.
    pub fn owned(&self, tick_hz: u32) -> impl Iterator<Item = (&Entity, Point)> {
        let live = self.begun.iter().flat_map(|Begun { replay, .. }| {
            replay.live().map(|entity| (entity, replay.place(entity)))
        });
        let now = self.begun.as_ref().map_or(Tick(0), |begun| begun.replay.now());
        let frozen = self.crossings.unaccepted().flat_map(move |release| {
            let (party, tick) = (&release.party, release.stops.min(now));
            party.iter().map(move |one| (one, party[0].motion.position(tick, tick_hz)))
        });
        live.chain(frozen)
    }
}
