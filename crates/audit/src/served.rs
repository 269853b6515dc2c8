//! Compares the checkpoints and snapshots that clients were served with one region's replay.

use std::{collections::VecDeque, sync::Arc};

use baton_protocol::*;

use crate::{
    Breach, Tally,
    chain::Chain,
    crossings::Crossings,
    digest::{Digest, Digests},
    log::{Log, Site},
    push_sparingly,
    replay::{Replay, Summary},
};

/// The region's state after each recent tick.
pub struct History {
    oldest: Tick,
    summaries: VecDeque<Summary>,
}

impl History {
    pub fn new(replay: &Replay) -> Self {
        Self { oldest: replay.now(), summaries: [replay.summary()].into() }
    }

    pub fn push(&mut self, summary: Summary) {
        push_sparingly(&mut self.summaries, summary);
    }

    pub fn at(&self, tick: Tick) -> Option<&Summary> {
        self.summaries.get(tick.0.checked_sub(self.oldest.0)? as usize)
    }

    /// H6: the digest of the entities that the region owned at `tick`. The neighbours must have
    /// been replayed through `tick` too.
    pub fn owned_at(&self, tick: Tick, crossings: &Crossings) -> Option<Digest> {
        self.at(tick).map(|state| state.live + state.frozen - crossings.departed_at(tick))
    }

    pub fn forget_before(&mut self, tick: Tick) {
        while self.oldest < tick && self.summaries.pop_front().is_some() {
            self.oldest = self.oldest.next();
        }
    }
}

/// The entity that is wrong, if only one is, and what is wrong.
type Fault = (Option<EntityId>, String);

struct Awaited {
    proof: Arc<Commit>,
    checkpoint: Checkpoint,
    /// What came of comparing its residents with the replay's, if it was here in time for that.
    compared: Option<Option<Fault>>,
}

/// What was served, until the replay has reached its tick.
#[derive(Default)]
pub struct Served {
    checkpoints: Vec<Awaited>,
    snapshots: Vec<(Tick, Vec<Entity>)>,
    checkpoint_tally: Tally,
    snapshot_tally: Tally,
}

impl Served {
    pub fn checkpoint(&mut self, proof: Arc<Commit>, checkpoint: Checkpoint) {
        self.checkpoints.push(Awaited { proof, checkpoint, compared: None });
    }

    /// Compares the checkpoints of the tick at which the replay stands with it, entity by entity. A reader
    /// may begin from any of them, so this leaves nothing to a digest.
    pub fn compare_residents(&mut self, replay: &Replay) {
        for Awaited { proof, checkpoint, compared } in &mut self.checkpoints {
            if proof.header.checkpoint.tick == replay.now() && compared.is_none() {
                let served = || checkpoint.residents.iter().map(|resident| &resident.entity);
                let is_same = served().is_sorted_by(|a, b| a.id < b.id)
                    && served().len() == replay.live().count()
                    && served().all(|entity| replay.find(entity.id) == Some(entity));
                let fault = || resident_fault(checkpoint, Digest::of(replay.live()));
                let unnamed = || (None, "does not list the true entities in order".into());
                *compared = Some((!is_same).then(|| fault().unwrap_or_else(unnamed)));
            }
        }
    }

    pub fn snapshot(&mut self, tick: Tick, entities: Vec<Entity>) {
        self.snapshots.push((tick, entities));
    }

    /// Of checkpoints, and of snapshots.
    pub fn tallies(&self) -> [Tally; 2] {
        [
            self.checkpoint_tally.with_unchecked(self.checkpoints.len()),
            self.snapshot_tally.with_unchecked(self.snapshots.len()),
        ]
    }

    /// Checks the served checkpoints up to tick `known`.
    pub fn check_checkpoints(
        &mut self,
        world: &Arc<World>,
        (known, digests): (Tick, Digests),
        (history, chain): (&History, &mut Chain),
        log: &mut Log,
    ) {
        let is_due = |it: &mut Awaited| it.proof.header.checkpoint.tick <= known;
        for Awaited { proof, checkpoint, compared } in self.checkpoints.extract_if(.., is_due) {
            chain.is_forked_by(world, &proof, log);
            let CheckpointId { height, tick, .. } = proof.header.checkpoint;
            let is_comparable = compared.is_some() || digests == Digests::Whole;
            let Some(truth) = history.at(tick).filter(|_| is_comparable) else {
                self.checkpoint_tally.unchecked += 1;
                continue;
            };
            self.checkpoint_tally.checked += 1;
            let site = Site::at(checkpoint.region, tick);
            let follows = checkpoint.header.as_ref().map_or(Hash::ZERO, Hashed::hash);
            if chain.at_height(height).is_none_or(|link| link.hash != follows) {
                let message = "the checkpoint follows a block that is not in the chain";
                log.report(Breach::FalseCheckpoint, site, message);
            }
            let live = compared.unwrap_or_else(|| resident_fault(&checkpoint, truth.live));
            for (entity, fault) in live.into_iter().chain(other_faults(world, checkpoint, truth)) {
                let message = format_args!("the checkpoint {fault}");
                log.report(Breach::FalseCheckpoint, site.of(entity), message);
            }
        }
    }

    /// Checks the served snapshots up to tick `known`, against the entities that the region owned
    /// at each tick.
    pub fn check_snapshots(
        &mut self,
        region: RegionId,
        known: Tick,
        owned_at: impl Fn(Tick) -> Option<Digest>,
        log: &mut Log,
    ) {
        for (tick, entities) in self.snapshots.extract_if(.., |(tick, _)| *tick <= known) {
            let Some(truth) = owned_at(tick) else {
                self.snapshot_tally.unchecked += 1;
                continue;
            };
            self.snapshot_tally.checked += 1;
            let ids = entities.iter().map(|entity| entity.id);
            if let Some((entity, fault)) = Digest::of(&entities).fault(truth, ids) {
                let site = Site::at(region, tick).of(entity);
                log.report(Breach::FalseSnapshot, site, format_args!("the snapshot {fault}"));
            }
        }
    }
}

fn resident_fault(checkpoint: &Checkpoint, truth: Digest) -> Option<Fault> {
    let residents = || checkpoint.residents.iter().map(|resident| &resident.entity);
    Digest::of(residents()).fault(truth, residents().map(|entity| entity.id))
}

fn other_faults(
    world: &Arc<World>,
    checkpoint: Checkpoint,
    truth: &Summary,
) -> impl Iterator<Item = Fault> + use<> {
    let open = checkpoint.borders.iter().flat_map(BorderState::open);
    let frozen_ids: Vec<_> = open
        .flat_map(|(.., release)| release.residents())
        .map(|resident| resident.entity.id)
        .collect();
    let neighbours = world.neighbours(checkpoint.region);
    let has_stranger = checkpoint.borders.iter().any(|it| !neighbours.contains(&it.neighbour));
    let rest = Checkpoint { residents: Vec::new(), ..checkpoint };
    let served = Replay::new(world.clone(), rest, Digests::IdsOnly).summary();
    let frozen = served.frozen.fault(truth.frozen, frozen_ids.into_iter());
    let wrong =
        |differs: bool, what: &str| differs.then(|| (None, format!("has the wrong {what}")));
    [
        frozen.map(|(entity, fault)| (entity, format!("{fault}, among its frozen copies"))),
        wrong(has_stranger, "neighbours"),
        wrong(served.closed != truth.closed, "closure"),
        wrong(served.shapes != truth.shapes, "shapes"),
        wrong(served.next_serial != truth.next_serial, "next id"),
        wrong(served.borders != truth.borders, "place in a border's stream"),
    ]
    .into_iter()
    .flatten()
}
