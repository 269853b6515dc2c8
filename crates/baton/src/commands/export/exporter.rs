//! Turns the ticks of a timeline into rows, and hands them to a file in batches.

use anyhow::Result;
use baton_audit::{Happening, Owned, Span, Timeline};
use baton_protocol::Tick;
use rayon::{
    iter::{IntoParallelRefIterator, ParallelExtend, ParallelIterator},
    slice::ParallelSliceMut,
};

use super::{
    columns::Sink,
    filter::Filter,
    row::{Row, Rows, Told},
};

/// What is held in memory at once. It does not depend on the machine, so one recording always gives
/// one file.
const BATCH_ROWS: usize = 1 << 19;
/// The same for attributes, keys and labels, which a file's writer copies several times.
const BATCH_BYTES: u64 = 32 << 20;

pub struct Exporter<'a> {
    filter: &'a Filter,
    maker: &'a Rows<'a>,
    sink: Box<dyn Sink>,
    batch: Vec<Row<'a>>,
    batch_bytes: u64,
    written: u64,
}

impl<'a> Exporter<'a> {
    pub fn new(filter: &'a Filter, maker: &'a Rows, sink: Box<dyn Sink>) -> Self {
        Self { filter, maker, sink, batch: Vec::new(), batch_bytes: 0, written: 0 }
    }

    pub fn add_entities(&mut self, timeline: &mut Timeline, tick: Tick) -> Result<()> {
        let (scene, filter, maker) = (timeline.at(tick)?, self.filter, self.maker);
        let owned =
            scene.regions().par_iter().flat_map_iter(|it| scene.owned_by(*it, filter.entities()));
        let mut owned: Vec<_> =
            owned.filter(|it| filter.passes(it, None)).map(|it| (it.entity.id, it)).collect();
        // In this order the columns compress well.
        owned.par_sort_unstable_by_key(|(id, owned)| (*id, owned.is_set_aside, owned.owner));
        let moment = maker.moment(tick);
        self.add(&owned, |(_, owned)| bytes_of(owned), |(_, owned)| maker.of_entity(moment, owned))
    }

    /// An empty list of names stands for all.
    pub fn add_events(
        &mut self,
        timeline: &mut Timeline,
        ticks: Span,
        names: &[String],
    ) -> Result<()> {
        let (happenings, filter, maker) = (timeline.happenings(ticks)?, self.filter, self.maker);
        let passes = |(happening, told): &(&Happening, Told)| {
            (names.is_empty() || names.iter().any(|name| name == told.name))
                && match happening.subject() {
                    Some(owned) => filter.passes(&owned, told.agency),
                    None => filter.passes_without_entity(told.agency),
                }
        };
        let told = happenings.par_iter().filter_map(|it| Some((it, Told::of(&it.event)?)));
        let told: Vec<_> = told.filter(passes).collect();
        let bytes = |(it, _): &(&Happening, Told)| it.subject().as_ref().map_or(0, bytes_of);
        self.add(&told, bytes, |(happening, told)| maker.of_event(happening, told.clone()))
    }

    /// Returns the number of rows.
    pub fn finish(mut self) -> Result<u64> {
        self.write_batch()?;
        self.sink.finish().map(|()| self.written)
    }

    fn add<T: Sync>(
        &mut self,
        mut items: &[T],
        bytes: impl Fn(&T) -> u64 + Sync,
        row: impl Fn(&T) -> Row<'a> + Sync,
    ) -> Result<()> {
        while !items.is_empty() {
            let fitting = &items[..items.len().min(BATCH_ROWS - self.batch.len())];
            let sizes: Vec<_> = fitting.par_iter().map(&bytes).collect();
            let last = sizes.iter().position(|size| {
                self.batch_bytes += size;
                self.batch_bytes >= BATCH_BYTES
            });
            let (now, later) = items.split_at(last.map_or(sizes.len(), |last| last + 1));
            self.batch.par_extend(now.par_iter().map(&row));
            if self.batch.len() == BATCH_ROWS || last.is_some() {
                self.write_batch()?;
            }
            items = later;
        }
        Ok(())
    }

    fn write_batch(&mut self) -> Result<()> {
        self.sink.write(&self.batch)?;
        self.written += self.batch.len() as u64;
        self.batch.clear();
        self.batch_bytes = 0;
        Ok(())
    }
}

fn bytes_of(Owned { entity, .. }: &Owned) -> u64 {
    entity.attributes.len() as u64 + entity.extras.held_bytes()
}
