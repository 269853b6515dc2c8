//! A recording's world at any tick: each entity once, under its owner, where it is.

mod cursor;

use std::{collections::BTreeSet, iter, sync::Arc};

use baton_protocol::{CertifiedBlock, EntityId, RegionId, Shapes, Tick, World};
use cursor::Cursor;

use crate::{
    Branch, Gap, Happening, Owned, Recording, RecordingError, RivalError, Source, Span, Unvouched,
    log::region_list,
    orders::Deeds,
    recording::Stretch,
    region::{Region, Trace},
    regions::Regions,
    vouched::Vouched,
};

#[derive(Debug, thiserror::Error)]
pub enum TimelineError {
    #[error(transparent)]
    Recording(#[from] RecordingError),
    #[error(transparent)]
    Unvouched(#[from] Unvouched),
    #[error(transparent)]
    Rivalled(#[from] RivalError),
    #[error("the world has no region {0}")]
    NoSuchRegion(RegionId),
    #[error(
        "the recording has no tick of {}. It needs each region that is asked for and its neighbours: \
         name another recording with --with",
        region_list(.0.iter().copied())
    )]
    Unrecorded(Vec<RegionId>),
    #[error("the regions of the recording have no tick in common")]
    NoTick,
    #[error("tick {wanted} is too early: the earliest that is left in every region is {earliest}")]
    TooEarly { wanted: Tick, earliest: Tick },
    #[error(
        "tick {wanted} is in a gap of the recording, between ticks {} and {}: fill it with --with",
        gap.start,
        gap.end
    )]
    InGap { wanted: Tick, gap: Span },
    #[error(
        "the recording does not reach tick {0} in every region, with blocks that can be believed"
    )]
    TooLate(Tick),
    /// With the last tick that could be shown, if the checkpoints were sound.
    #[error("a block of region {region} is altered or left out: see `baton audit`")]
    Spoilt { region: RegionId, reached: Option<Tick> },
}

/// A recorder that is stopped leaves its regions less far apart.
const RAGGED_SECONDS: u32 = 5;

/// Shows some regions of a recording at any of its ticks. It replays them from their last checkpoints, or
/// goes on from the last tick that it showed if that is about as near.
///
/// It follows only certified checkpoints and blocks that retired keys cannot have forged. It does not
/// report whether they keep the promises, which is the audit's job.
pub struct Timeline {
    recording: Recording,
    /// In order.
    shown: Vec<RegionId>,
    /// Those and their neighbours, whose verdicts say who owns an entity that is crossing.
    replayed: Vec<RegionId>,
    /// Never empty. Each that a gap follows ends with its last tick that can be believed.
    stretches: Vec<Stretch>,
    /// With the tick at which it stands.
    cursor: Option<(Tick, Cursor)>,
}

/// A timeline's regions at one tick.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    regions: &'a Regions,
    shown: &'a [RegionId],
}

impl<'a> Scene<'a> {
    pub fn regions(self) -> &'a [RegionId] {
        self.shown
    }

    /// Every entity, by H6, in order of owner.
    pub fn owned(self) -> impl Iterator<Item = Owned<'a>> {
        self.shown.iter().flat_map(move |region| self.owned_by(*region, None))
    }

    /// What each of its regions keeps.
    pub fn shapes(self) -> Vec<(RegionId, Shapes)> {
        let begun = |id: &RegionId| Some((*id, self.regions.all[id.index()].begun.as_ref()?));
        self.shown
            .iter()
            .filter_map(begun)
            .map(|(id, it)| (id, it.replay.shapes().clone()))
            .collect()
    }

    /// Those of one of its regions, or only those with these ids.
    pub fn owned_by(self, region: RegionId, only: Option<&BTreeSet<EntityId>>) -> Vec<Owned<'a>> {
        let is_shown = self.shown.binary_search(&region).is_ok();
        if is_shown { self.regions.owned_by(region, only) } else { Vec::new() }
    }
}

impl Timeline {
    /// Of the whole world.
    pub fn open<'a>(
        world: Arc<World>,
        source: impl Into<Source<'a>>,
    ) -> Result<Self, TimelineError> {
        Self::of_regions(Recording::open(&world, source)?, world.region_ids().collect())
    }

    /// It reads only the parts that have these regions or their neighbours.
    pub fn of_regions(
        recording: Recording,
        regions: BTreeSet<RegionId>,
    ) -> Result<Self, TimelineError> {
        let world = recording.world();
        if let Some(stranger) = regions.iter().find(|region| !world.has_region(**region)) {
            return Err(TimelineError::NoSuchRegion(*stranger));
        }
        let near = regions.iter().flat_map(|it| iter::once(it).chain(world.neighbours(*it)));
        let replayed = BTreeSet::from_iter(near.copied());
        let lacking = &replayed - &recording.regions().into_iter().collect();
        let replayed = Vec::from_iter(replayed);
        let mut stretches = recording.stretches(&replayed);
        if stretches.is_empty() {
            recording.require_undamaged()?;
            return Err(match lacking.is_empty() {
                true => TimelineError::NoTick,
                false => TimelineError::Unrecorded(lacking.into_iter().collect()),
            });
        }
        recording.learn_amendments();
        for stretch in stretches.iter_mut().rev().skip(1) {
            // Only those who read a stretch are told that none of it can be believed.
            let end = believed_end(&recording, stretch).ok().filter(|it| stretch.ticks.has(*it));
            stretch.ticks.end = end.unwrap_or(stretch.ticks.end);
        }
        Ok(Self {
            recording,
            shown: regions.into_iter().collect(),
            replayed,
            stretches,
            cursor: None,
        })
    }

    pub fn recording(&self) -> &Recording {
        &self.recording
    }

    /// The ticks that are recorded, in order, with a gap after each but the last.
    pub fn stretches(&self) -> Vec<Span> {
        self.stretches.iter().map(|stretch| stretch.ticks).collect()
    }

    /// Whether these ticks are recorded without a gap.
    pub fn has(&self, ticks: Span) -> bool {
        self.stretch_with(ticks.start).is_ok_and(|stretch| stretch.ticks.has(ticks.end))
    }

    pub fn require_recorded(&self, tick: Tick) -> Result<(), TimelineError> {
        self.stretch_with(tick).map(drop)
    }

    /// The first and the last of these ticks that are recorded. Gaps may take the others, but neither
    /// damage nor the recording's ends may.
    pub fn recorded_within(&self, ticks: Span) -> Result<Span, TimelineError> {
        if !self.has(ticks) {
            self.recording.require_undamaged()?;
        }
        let shared = self.stretches.iter().map(|stretch| stretch.ticks.shared_with(ticks));
        let recorded = shared.filter(|it| !it.is_none()).fold(Span::NONE, Span::joined_with);
        for tick in [ticks.start, ticks.end] {
            match self.require_recorded(tick) {
                Err(TimelineError::InGap { .. }) if !recorded.is_none() => {}
                other => other?,
            }
        }
        Ok(recorded)
    }

    /// Each includes the ticks just before it that cannot be believed.
    pub fn gaps(&self) -> Vec<Gap> {
        let mut gaps = self.recording.gaps(&self.replayed);
        for (recorded, believed) in
            self.recording.stretches(&self.replayed).iter().zip(&self.stretches)
        {
            let gap = gaps.iter_mut().find(|it| it.after == recorded.ticks.end);
            gap.into_iter().for_each(|it| it.after = believed.ticks.end);
        }
        gaps
    }

    pub fn first_tick(&self) -> Tick {
        self.stretches[0].ticks.start
    }

    /// The last that is recorded and can be believed.
    pub fn last_tick(&self) -> Result<Tick, TimelineError> {
        self.recording.require_undamaged()?;
        believed_end(&self.recording, &self.stretches[self.stretches.len() - 1])
    }

    /// Why the timeline ends before the recording does, if some of its regions go on for much longer than others.
    pub fn early_end(&self) -> Option<String> {
        let end_of = |it: &RegionId| Some(self.recording.stretches(&[*it]).last()?.ticks.end);
        let furthest = self.shown.iter().filter_map(end_of).max()?;
        let early = furthest.minus(RAGGED_SECONDS * self.recording.world().tick_hz());
        let short = Vec::from_iter(self.replayed.iter().filter(|it| end_of(it) < Some(early)));
        (!short.is_empty()).then(|| {
            format!(
                "the recording of {} ends early, as it does at a halt. Others go on to tick {furthest}, and \
                 `baton orders` has people's later orders",
                region_list(short.into_iter().copied())
            )
        })
    }

    pub fn at(&mut self, tick: Tick) -> Result<Scene<'_>, TimelineError> {
        let cursor = self.take_cursor_at(tick)?;
        Ok(Scene { regions: &self.cursor.insert((tick, cursor)).1.regions, shown: &self.shown })
    }

    /// The verified blocks of its regions that end in these ticks, in order of their last tick. Ask for a
    /// few seconds at a time, and for each span after the one before.
    pub fn blocks(&mut self, ticks: Span) -> Result<Vec<CertifiedBlock>, TimelineError> {
        let traces = self.trace(ticks, Trace::default)?.into_iter();
        let mut blocks = Vec::from_iter(traces.flat_map(|trace| trace.blocks));
        blocks.sort_by_key(|block| block.header().last_tick);
        Ok(blocks)
    }

    /// The same for the events of these ticks, in order of tick and region.
    pub fn happenings(&mut self, ticks: Span) -> Result<Vec<Happening>, TimelineError> {
        let blank = || Trace { happenings: Some(Vec::new()), ..Trace::default() };
        let traces = self.trace(ticks, blank)?.into_iter();
        let mut happenings = Vec::from_iter(traces.flat_map(|trace| trace.happenings).flatten());
        happenings.sort_by_cached_key(|happening| happening.tick);
        Ok(happenings)
    }

    /// The same for the commands and the removals. Position reports are not among them.
    pub fn deeds(&mut self, ticks: Span) -> Result<Deeds, TimelineError> {
        let blank = || Trace { deeds: Some(Deeds::default()), ..Trace::default() };
        let mut all = Deeds::default();
        for deeds in self.trace(ticks, blank)?.into_iter().filter_map(|trace| trace.deeds) {
            all.orders.extend(deeds.orders);
            all.removals.extend(deeds.removals);
        }
        all.orders.sort_by_cached_key(|order| order.answer.tick);
        Ok(all)
    }

    /// What a world that goes on from `tick` begins with. The timeline must be of the whole world.
    pub fn branch_at(&mut self, tick: Tick) -> Result<Branch, TimelineError> {
        let tick_hz = self.recording.world().tick_hz();
        Ok(Branch::of(&self.take_cursor_at(tick)?.regions.all, tick_hz))
    }

    fn trace(&mut self, ticks: Span, blank: fn() -> Trace) -> Result<Vec<Trace>, TimelineError> {
        let last_unbroken = self.stretch_with(ticks.start)?.ticks.end;
        if ticks.end > last_unbroken {
            let next = self.stretches.iter().find(|it| it.ticks.start > last_unbroken);
            return Err(self.beyond(last_unbroken, next, ticks.end));
        }
        let mut cursor = self.take_cursor_at(ticks.start)?;
        for region in &self.shown {
            cursor.regions.all[region.index()].trace = Some(blank());
        }
        let end = ticks.end.max(ticks.start);
        cursor.advance(end, |_, _| {})?;
        let regions = self.cursor.insert((end, cursor)).1.regions.all.iter_mut();
        Ok(regions.filter_map(|Region { trace, .. }| trace.take()).collect())
    }

    /// It is taken, so that none is left that an error has stopped half way.
    fn take_cursor_at(&mut self, tick: Tick) -> Result<Cursor, TimelineError> {
        let last = self.cursor.take();
        let stretch = self.stretch_with(tick)?;
        let is_before = |(at, _): &(Tick, _)| stretch.ticks.has(*at) && *at <= tick;
        let period = self.recording.world().limits().checkpoint_ticks;
        let select = || self.recording.select(stretch, tick);
        if let Some((at, mut cursor)) = last.filter(is_before)
            && (tick.since(at) <= period || select()?.ticks().start <= at)
        {
            return cursor.advance(tick, |_, _| {}).map(|()| cursor);
        }
        let mut cursor = Cursor::new(&self.recording, select()?)?;
        cursor.advance(tick, |tick, of| self.recording.show_progress(tick, of)).map(|()| cursor)
    }

    fn stretch_with(&self, wanted: Tick) -> Result<&Stretch, TimelineError> {
        let later = self.stretches.partition_point(|stretch| stretch.ticks.start <= wanted);
        match self.stretches[..later].last() {
            None => Err(TimelineError::TooEarly { wanted, earliest: self.first_tick() }),
            Some(stretch) if stretch.ticks.has(wanted) => Ok(stretch),
            Some(stretch) => Err(self.beyond(stretch.ticks.end, self.stretches.get(later), wanted)),
        }
    }

    /// Why a tick cannot be reached from a stretch that ends before it.
    fn beyond(&self, end: Tick, next: Option<&Stretch>, wanted: Tick) -> TimelineError {
        match (next, self.recording.require_undamaged()) {
            (_, Err(damage)) => damage.into(),
            (None, _) => TimelineError::TooLate(wanted),
            (Some(next), _) => {
                let gap = Span { start: end, end: next.ticks.start };
                TimelineError::InGap { wanted: wanted.min(gap.end), gap }
            }
        }
    }
}

/// The stretch's last tick that retired keys cannot have forged.
pub(crate) fn believed_end(
    recording: &Recording,
    stretch: &Stretch,
) -> Result<Tick, TimelineError> {
    let selection = recording.select(stretch, stretch.ticks.end)?;
    let vouched = Vouched::up_to(recording, &selection, stretch.ticks.end)?;
    Ok(vouched.until_all()?.min(stretch.ticks.end))
}
