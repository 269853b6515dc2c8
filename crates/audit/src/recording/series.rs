//! The parts that one recorder writes for one crew, or for the notes, one after another.

use std::{collections::BTreeMap, mem, path::PathBuf};

use baton_protocol::{AgencyId, RegionId, SecretKey, Tick, World};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{
    chunk::{Label, Subject},
    error::{RecordingError, at},
    folder::part_name,
    frames::Preamble,
    packing::pack,
    part_writer::PartWriter,
};
use crate::{Attestation, Entry, Span, Spans};

/// An hour of exercise time.
pub fn part_ticks(world: &World) -> u32 {
    world.tick_hz().saturating_mul(3_600)
}

/// What all the series of a recorder have in common.
pub struct Terms {
    pub dir: PathBuf,
    pub preamble: Preamble,
    /// A part ends at each multiple of this.
    pub part_ticks: u32,
    pub signer: Option<(AgencyId, SecretKey)>,
    /// The amendments and schedules so far. A block would be misread without them, and the notes may be
    /// lost or left behind, so each part with blocks has a copy.
    pub context: Vec<Entry>,
}

pub struct Series {
    name: String,
    /// The entries of the next chunks, each with the tick under which it is filed.
    unwritten: BTreeMap<Subject, Vec<(Tick, Entry)>>,
    /// With the tick at which it was begun.
    open: Option<(Tick, PartWriter)>,
    /// How much of the context the open part has.
    copied: usize,
}

impl Series {
    pub fn named(name: String) -> Self {
        Self { name, unwritten: BTreeMap::new(), open: None, copied: 0 }
    }

    pub fn add(&mut self, subject: Subject, tick: Tick, entry: Entry) {
        self.unwritten.entry(subject).or_default().push((tick, entry));
    }

    /// Whether the open part has blocks of this region.
    pub fn has_written(&self, region: RegionId) -> bool {
        self.open.iter().any(|(_, part)| part.written().contents.blocks.contains_key(&region))
    }

    /// Checkpoints go first, so a crash leaves no blocks without the state that they begin from.
    pub fn write(&mut self, terms: &Terms) -> Result<(), RecordingError> {
        let chunks = mem::take(&mut self.unwritten).into_par_iter();
        let chunks: Vec<_> = chunks.map(|(subject, it)| make_chunk(terms, subject, it)).collect();
        chunks.into_iter().try_for_each(|chunk| {
            let (tick, label, packed) = chunk?;
            if !label.blocks.is_empty() {
                self.copy_context(terms, tick)?;
            }
            self.part_for(terms, tick)?.append(&label, &packed)
        })
    }

    fn copy_context(&mut self, terms: &Terms, tick: Tick) -> Result<(), RecordingError> {
        self.part_for(terms, tick)?;
        let lacking = &terms.context[mem::replace(&mut self.copied, terms.context.len())..];
        if lacking.is_empty() {
            return Ok(());
        }
        // A schedule has the spans of those before it.
        let (schedules, mut copy): (Vec<_>, Vec<_>) =
            lacking.iter().partition(|it| matches!(it, Entry::Clock(_)));
        copy.extend(schedules.last());
        let filed = copy.into_iter().map(|it| (tick, it.clone())).collect();
        let (_, label, packed) = make_chunk(terms, Subject::Notes, filed)?;
        self.part_for(terms, tick)?.append(&label, &packed)
    }

    /// The open part, or a new one if that is of an earlier period than this tick.
    pub fn part_for(
        &mut self,
        terms: &Terms,
        tick: Tick,
    ) -> Result<&mut PartWriter, RecordingError> {
        let period = |tick: Tick| tick.0 / terms.part_ticks;
        if self.open.as_ref().is_none_or(|(begun, _)| period(*begun) < period(tick)) {
            let path = terms.dir.join(part_name(&self.name, tick));
            let last = self.open.replace((tick, PartWriter::create(path, terms.preamble)?));
            self.copied = 0;
            last.map_or(Ok(()), |(_, part)| part.finish())?;
        }
        Ok(&mut self.open.as_mut().expect("one has just been opened").1)
    }

    pub fn sync(&mut self) -> Result<(), RecordingError> {
        self.open.as_mut().map_or(Ok(()), |(_, part)| part.sync())
    }

    /// Whatever is written next begins a new part.
    pub fn finish_part(&mut self) -> Result<(), RecordingError> {
        self.open.take().map_or(Ok(()), |(_, part)| part.finish())
    }
}

/// Returns its last tick, its label and its bytes.
fn make_chunk(
    terms: &Terms,
    subject: Subject,
    mut filed: Vec<(Tick, Entry)>,
) -> Result<(Tick, Label, Vec<u8>), RecordingError> {
    // The blocks of one tick have most of their certificates in common.
    filed.sort_by_key(|(tick, _)| *tick);
    let tick = filed.last().map_or(Tick(0), |(tick, _)| *tick);
    let mut entries = Vec::from_iter(filed.into_iter().map(|(_, entry)| entry));
    let (mut blocks, mut tips) = (Spans::new(), BTreeMap::new());
    for entry in &entries {
        let header = match entry {
            Entry::Block(block) => {
                Span::of(block.header()).add_to(&mut blocks, block.header().region);
                block.header()
            }
            Entry::Checkpoint { proof, .. } => &proof.header,
            _ => continue,
        };
        tips.insert(header.region, header.hash());
    }
    if let Some((agency, key)) = terms.signer.as_ref().filter(|_| !tips.is_empty()) {
        let (world, headers) = (terms.preamble.world, tips.into_values().collect());
        entries.push(Entry::Attestation(Attestation::sign(world, *agency, key, headers)));
    }
    Ok((tick, Label { subject, blocks }, at(&terms.dir, || Ok(pack(&entries)?))?))
}
