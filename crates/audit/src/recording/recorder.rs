//! Writing a recording, and going on with one.

use std::{collections::BTreeMap, fs::File, path::Path};

use baton_protocol::{AgencyId, EditionId, RegionId, SecretKey, Tick, World, encoded_len};
use baton_setup::{Readers, make_folder, sync_folder};
use rayon::iter::{IntoParallelRefIterator, IntoParallelRefMutIterator, ParallelIterator};

use super::{
    catalogue::Catalogue,
    chunk::{Ending, Subject, Window},
    error::{RecordingError, RecordingProblem, at},
    folder::{NOTES, is_recording, lock, open_parts},
    format8::{self, Depth},
    frames::Preamble,
    part_writer::PartWriter,
    series::{Series, Terms, part_ticks},
    stretches::gaps,
};
use crate::{Coverage, Crews, Entry, Span, Spans};

/// Entries wait for the next sync, or until they take this much.
const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

/// Appends entries to a recording, which is whole only after [`Recorder::finish`]. After an error,
/// drop it and use [`Recorder::resume`].
pub struct Recorder {
    terms: Terms,
    _lock: File,
    crews: Crews,
    by_crew: Vec<Series>,
    notes: Series,
    unwritten_bytes: usize,
    genesis: Tick,
    /// The last tick of each region, and of any.
    reached: BTreeMap<RegionId, Tick>,
    newest: Tick,
    /// The edition that the last amendment in it makes.
    edition: EditionId,
    earlier_gaps: usize,
    earlier_blocks: BTreeMap<RegionId, Vec<Span>>,
}

impl Recorder {
    /// Makes the folder if need be, and keeps other users from reading it. It never overwrites a recording.
    pub fn create(world: &World, dir: &Path, coverage: Coverage) -> Result<Self, RecordingError> {
        at(dir, || Ok(make_folder(dir, Readers::Owner)?))?;
        let lock = lock(dir)?;
        at(dir, || if is_recording(dir) { Err(RecordingProblem::Exists) } else { Ok(()) })?;
        Self::begin(world, dir, lock, coverage, world.first_tick())
    }

    /// Opens a passive recording to add new parts to it, and returns each region's first and last tick.
    /// It finishes the parts that are cut short. A file of format 8 is left as it is.
    pub fn resume(world: &World, dir: &Path) -> Result<(Self, Spans), RecordingError> {
        let lock = lock(dir)?;
        // It may have just been moved or copied, and the next receipt speaks for all its parts.
        at(dir, || Ok(sync_folder(dir)?))?;
        let catalogue = Catalogue::of(vec![open_parts(world, dir, Depth::End)?])?;
        catalogue.require_undamaged()?;
        if catalogue.coverage() != Coverage::Passive {
            return at(dir, || Err(RecordingProblem::NotPassive));
        }
        (catalogue.parts().par_iter())
            .filter(|part| {
                part.ending != Ending::Finished && !part.path.ends_with(format8::FILE_NAME)
            })
            .try_for_each(|part| PartWriter::finish_cut(world, &part.path))?;
        let span = |region| {
            // Blocks count even if the state that they follow has gone to an archive.
            let blocks = catalogue.sources(region).iter().map(|(span, _)| *span);
            let Span { start, end } = blocks.reduce(Span::joined_with)?;
            let run = catalogue.runs(region).iter().find(|run| run.ticks() > 0);
            Some((region, Span { start: run.map_or(start, |run| run.start), end }))
        };
        let spans = Spans::from_iter(world.region_ids().filter_map(span));
        let newest = spans.values().map(|span| span.end).fold(world.first_tick(), Tick::max);
        // Damage in old notes must not keep new ticks from being recorded.
        let notes = super::read_notes(&catalogue).unwrap_or_default();
        let gaps_of = |region| match catalogue.sources(region) {
            // Its blocks have all gone to an archive, so only the marks are left to tell.
            [] => (notes.iter())
                .filter(|it| matches!(it, Entry::Gap { region: marked, .. } if *marked == region))
                .count(),
            // A checkpoint comes late, so it may be older than the blocks beside it. Those between are archived.
            [(first, _), ..] => (gaps(&catalogue, &[region], &notes).iter())
                .filter(|it| it.marked || it.after >= first.start)
                .count(),
        };
        let earlier_gaps = world.region_ids().map(gaps_of).sum();
        let blocks_of = |region: &RegionId| {
            let chains = catalogue.sources(*region).chunk_by(|(a, _), (b, _)| a.end >= b.start);
            (*region, chains.map(|it| it[0].0.joined_with(it[it.len() - 1].0)).collect())
        };
        let earlier_blocks = spans.keys().map(blocks_of).collect();
        let recorder = Self::begin(world, dir, lock, Coverage::Passive, newest)?;
        Ok((Self { earlier_gaps, earlier_blocks, ..recorder }, spans))
    }

    fn begin(
        world: &World,
        dir: &Path,
        lock: File,
        coverage: Coverage,
        newest: Tick,
    ) -> Result<Self, RecordingError> {
        let terms = Terms {
            dir: dir.into(),
            preamble: Preamble::new(world.id(), coverage),
            part_ticks: part_ticks(world),
            signer: None,
            context: Vec::new(),
        };
        // The notes have an open part until all else is finished, which shows that more may come.
        let (mut notes, crews) = (Series::named(NOTES.into()), Crews::of(world));
        notes.part_for(&terms, newest)?;
        Ok(Self {
            terms,
            _lock: lock,
            by_crew: (0..crews.count()).map(|n| Series::named(format!("crew-{n:03}"))).collect(),
            crews,
            notes,
            unwritten_bytes: 0,
            genesis: world.first_tick(),
            reached: BTreeMap::new(),
            newest,
            edition: EditionId::FIRST,
            earlier_gaps: 0,
            earlier_blocks: BTreeMap::new(),
        })
    }

    /// The gaps that the folder had when it was opened, counted by region.
    pub fn earlier_gaps(&self) -> usize {
        self.earlier_gaps
    }

    /// Each unbroken chain of a region's blocks that the folder had then, in order.
    pub fn earlier_blocks(&self, region: RegionId) -> &[Span] {
        self.earlier_blocks.get(&region).map_or(&[], Vec::as_slice)
    }

    /// From now on it signs all that it writes. A client must have verified that.
    pub fn sign_as(&mut self, agency: AgencyId, key: SecretKey) {
        self.terms.signer = Some((agency, key));
    }

    pub fn append(&mut self, entry: &Entry) -> Result<(), RecordingError> {
        let (region, tick, subject) = match *entry {
            Entry::Genesis { region, .. } => {
                (Some(region), self.genesis, Subject::State(region, self.genesis))
            }
            Entry::Checkpoint { ref proof, .. } => {
                let (region, tick) = (proof.header.region, proof.header.checkpoint.tick);
                (Some(region), tick, Subject::State(region, tick))
            }
            Entry::Block(ref block) => {
                // A block that comes out of order stays so, for the audit to find.
                let reached = self.reached.entry(block.header().region).or_default();
                *reached = Span::of(block.header()).end.max(*reached);
                (Some(block.header().region), *reached, Subject::Blocks(Window::of(*reached)))
            }
            Entry::Snapshot { .. }
            | Entry::Offered { .. }
            | Entry::Told { .. }
            | Entry::Delivered { .. }
            | Entry::Trimmed { .. } => {
                (None, self.newest, Subject::Clients(Window::of(self.newest)))
            }
            Entry::Gap { region, .. } => {
                self.leave_gap(region)?;
                (None, self.newest, Subject::Notes)
            }
            Entry::Amendment(_) | Entry::Clock(_) => {
                self.terms.context.push(entry.clone());
                (None, self.newest, Subject::Notes)
            }
            _ => (None, self.newest, Subject::Notes),
        };
        self.newest = self.newest.max(tick);
        let series = region.map_or(&mut self.notes, |it| &mut self.by_crew[self.crews.crew_of(it)]);
        series.add(subject, tick, entry.clone());
        self.unwritten_bytes += size_of::<Entry>() + encoded_len(entry);
        if self.unwritten_bytes >= UNWRITTEN_BYTES_MAX { self.flush() } else { Ok(()) }
    }

    /// No region has a gap within a part.
    fn leave_gap(&mut self, region: RegionId) -> Result<(), RecordingError> {
        if self.reached.remove(&region).is_none() {
            return Ok(());
        }
        self.flush()?;
        let series = &mut self.by_crew[self.crews.crew_of(region)];
        if series.has_written(region) { series.finish_part() } else { Ok(()) }
    }

    /// Appends the world's amendments that this recorder has not written. Call it before appending
    /// anything that was verified with them.
    pub fn append_amendments(&mut self, world: &World) -> Result<(), RecordingError> {
        for enacted in world.amendments_after(self.edition) {
            self.append(&Entry::Amendment(enacted.clone()))?;
            self.edition = enacted.bill.amendment.number();
        }
        Ok(())
    }

    /// Packs and writes what has been appended, so that it can be read.
    pub fn flush(&mut self) -> Result<(), RecordingError> {
        self.write_and(|_| Ok(()))
    }

    /// Also makes it outlast a power cut.
    pub fn sync(&mut self) -> Result<(), RecordingError> {
        self.write_and(Series::sync)
    }

    pub fn finish(mut self) -> Result<(), RecordingError> {
        self.write_and(Series::finish_part)?;
        self.notes.finish_part()
    }

    /// The notes are synced first, so that no block outlasts the amendment that it needs.
    fn write_and(
        &mut self,
        then: fn(&mut Series) -> Result<(), RecordingError>,
    ) -> Result<(), RecordingError> {
        self.unwritten_bytes = 0;
        self.notes.write(&self.terms)?;
        self.notes.sync()?;
        let terms = &self.terms;
        self.by_crew.par_iter_mut().try_for_each(|crew| crew.write(terms).and_then(|()| then(crew)))
    }
}
