//! A recording in place of the servers: any region's checkpoints and blocks, for a reader who applies them itself.

use std::{
    hash::BuildHasher,
    sync::{Arc, Mutex, MutexGuard},
    vec,
};

use baton_protocol::{
    CertifiedBlock, Commit, Evidence, Hash, Header, RegionId, ServerId, Tick, Verified, Verifier,
};
use bytes::Bytes;
use rustc_hash::FxBuildHasher;

use crate::{
    Entry, Recording, Span, TimelineError,
    recording::{ChunkCache, Reading, Selection},
    require_unrivalled,
    timeline::believed_end,
    vouched::Vouched,
};

const VERIFIERS: usize = 61;
/// A crew's blocks of so many ticks go to the same verifier, which then checks each signature once.
const VERIFIER_TICKS: u32 = 64;

/// Like a [`Timeline`](crate::Timeline), it gives nothing that retired keys may have forged.
pub struct Archive {
    recording: Recording,
    cache: Arc<ChunkCache>,
    verifiers: Vec<Mutex<Verifier>>,
}

/// A genesis or a checkpoint. Its proof is still to be checked.
pub struct RecordedState {
    pub proof: Option<Arc<Commit>>,
    pub bytes: Bytes,
}

impl Archive {
    pub fn new(recording: Recording) -> Arc<Self> {
        recording.learn_amendments();
        let verifier = |_| Mutex::new(Verifier::new(recording.world().clone()));
        let verifiers = (0..VERIFIERS).map(verifier).collect();
        let cache = ChunkCache::for_regions(recording.regions().len()).into();
        Arc::new(Self { recording, cache, verifiers })
    }

    pub fn recording(&self) -> &Recording {
        &self.recording
    }

    /// From the first tick that all the recorded regions have, to the last that can be believed.
    /// It fails if the recording holds both sides of a fork.
    pub fn ticks(&self) -> Result<Span, TimelineError> {
        self.recording.require_undamaged()?;
        let stretches = self.recording.stretches(&self.recording.regions());
        let (first, last) = stretches.first().zip(stretches.last()).ok_or(TimelineError::NoTick)?;
        let end = believed_end(&self.recording, last)?;
        require_unrivalled(&self.recording, Span::at(end))?;
        Ok(Span { start: first.ticks.start, end })
    }

    /// The ticks around this one that the region has without a gap.
    pub fn run(&self, region: RegionId, tick: Tick) -> Option<Span> {
        self.recording.runs(region).iter().copied().find(|run| run.has(tick))
    }

    /// The tick of [`Archive::state`], which is far quicker to find.
    pub fn state_tick(&self, region: RegionId, tick: Tick) -> Result<Tick, TimelineError> {
        Ok(self.select(region, tick)?.ticks().start)
    }

    /// The region's last state from which its blocks lead to `tick`.
    pub fn state(&self, region: RegionId, tick: Tick) -> Result<RecordedState, TimelineError> {
        let selection = self.select(region, tick)?;
        let at = selection.ticks().start;
        if Vouched::up_to(&self.recording, &selection, at)?.until(region)? < at {
            return Err(TimelineError::TooLate(tick));
        }
        let first = self.recording.read(selection).next().transpose()?;
        match first.and_then(|round| round.entries.into_iter().next()) {
            Some(Entry::Genesis { bytes, .. }) => Ok(RecordedState { proof: None, bytes }),
            Some(Entry::Checkpoint { proof, bytes }) => {
                Ok(RecordedState { proof: Some(proof), bytes })
            }
            _ => Err(TimelineError::Spoilt { region, reached: None }),
        }
    }

    /// The region's blocks, from the one that holds the tick after `tick` to the end of that run.
    pub fn blocks_after(
        self: &Arc<Self>,
        region: RegionId,
        tick: Tick,
    ) -> Result<RecordedBlocks, TimelineError> {
        let selection = self.select(region, tick)?;
        let later = selection.blocks_of(region, Span { start: tick, ..Span::ALL });
        Ok(RecordedBlocks {
            archive: self.clone(),
            region,
            left: Span { start: tick, ..selection.ticks() },
            parent: None,
            vouched: Vouched::up_to(&self.recording, &selection, tick)?,
            rounds: self.recording.read(later).through(self.cache.clone()),
            round: vec::IntoIter::default(),
        })
    }

    /// The evidence that holds, each with the servers that it convicts.
    pub fn evidence(&self) -> impl Iterator<Item = (&Evidence, Vec<ServerId>)> {
        let mut verifier = Verifier::new(self.recording.world().clone());
        self.recording.notes().iter().filter_map(move |note| match note {
            Entry::Evidence(evidence) => Some((evidence, evidence.verify(&mut verifier).ok()?)),
            _ => None,
        })
    }

    fn select(&self, region: RegionId, tick: Tick) -> Result<Selection, TimelineError> {
        let stretches = self.recording.stretches(&[region]);
        let stretch = stretches.iter().find(|it| it.ticks.has(tick));
        Ok(self.recording.select(stretch.ok_or(TimelineError::TooLate(tick))?, tick)?)
    }

    fn verifier_for(&self, header: &Header) -> MutexGuard<'_, Verifier> {
        let crew = self.recording.world().edition().siblings(header.region).first();
        let place = FxBuildHasher.hash_one((crew, header.last_tick.0 / VERIFIER_TICKS));
        self.verifiers[place as usize % VERIFIERS].lock().expect("verifying does not panic")
    }
}

/// Each is certified, and follows the one before. They end after the first error.
pub struct RecordedBlocks {
    archive: Arc<Archive>,
    region: RegionId,
    left: Span,
    parent: Option<Hash>,
    vouched: Vouched,
    rounds: Reading,
    round: vec::IntoIter<Entry>,
}

impl RecordedBlocks {
    fn next_block(&mut self) -> Result<Verified<CertifiedBlock>, TimelineError> {
        let (region, reached) = (self.region, self.left.start);
        let spoilt = || TimelineError::Spoilt { region, reached: Some(reached) };
        let block = loop {
            match self.round.next() {
                Some(Entry::Block(block)) => break block,
                Some(_) => {}
                None => self.round = self.rounds.next().ok_or_else(spoilt)??.entries.into_iter(),
            }
        };
        let block = self.archive.verifier_for(block.header()).block(block).map_err(|_| spoilt())?;
        let header = block.header();
        if header.first_tick > reached.next() || self.parent.is_some_and(|it| it != header.parent) {
            return Err(spoilt());
        }
        self.vouched.read_on_to(header.last_tick)?;
        if header.last_tick > self.vouched.until(region)? {
            return Err(TimelineError::TooLate(header.last_tick));
        }
        (self.left.start, self.parent) = (header.last_tick, Some(header.hash()));
        Ok(block)
    }
}

impl Iterator for RecordedBlocks {
    type Item = Result<Verified<CertifiedBlock>, TimelineError>;

    fn next(&mut self) -> Option<Self::Item> {
        (self.left.ticks() > 0).then(|| self.next_block().inspect_err(|_| self.left = Span::NONE))
    }
}
