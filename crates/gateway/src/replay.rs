//! A recording in place of the servers. It feeds the same mirror, and each request names its own time.
//!
//! `source` gives the mirror its checkpoints and blocks, a `playhead` is one reader's clock, and `survey`
//! counts regions for a status or a density. `closures` reads what they are closed to.

mod closures;
mod playhead;
mod source;
mod survey;

use std::{sync::Arc, time::Duration};

use baton_audit::{Archive, Gap, Recording, Schedules, Span, TimelineError, recorded_schedule};
use baton_client::Error;
use baton_protocol::{AgencyId, RegionId, Tick, World};
use baton_setup::ExerciseTime;
use closures::Closures;
pub use playhead::Playhead;
use survey::Counts;

use crate::{
    api::{self, outgoing},
    error::Result,
    filter::Filter,
    mirror::{Mirror, Picture},
};

pub struct Replay {
    archive: Arc<Archive>,
    schedules: Schedules,
    ticks: Span,
    gaps: Vec<Gap>,
    evidence: Vec<api::Evidence>,
    counts: Counts,
    closures: Closures,
    /// That of whoever runs the gateway, if that is a member.
    pub(crate) agency: Option<AgencyId>,
}

impl Replay {
    pub fn new(recording: Recording, agency: Option<AgencyId>) -> Result<Self, TimelineError> {
        let (schedules, gaps) =
            (recorded_schedule(&recording), recording.gaps(&recording.regions()));
        let (world, archive) = (recording.world().clone(), Archive::new(recording));
        let (ticks, mut evidence) = (archive.ticks()?, Vec::new());
        for (proof, servers) in archive.evidence() {
            let told =
                outgoing::evidence(&world, (proof.region(), proof.name()), &servers, ticks.start);
            evidence.extend((!evidence.contains(&told)).then_some(told));
        }
        let (counts, closures) = Default::default();
        Ok(Self { archive, schedules, ticks, gaps, evidence, counts, closures, agency })
    }

    pub fn world(&self) -> &Arc<World> {
        self.archive.recording().world()
    }

    /// The first and the last tick that all its regions have.
    pub fn ticks(&self) -> Span {
        self.ticks
    }

    pub fn gaps(&self) -> &[Gap] {
        &self.gaps
    }

    pub(crate) fn due(&self, tick: Tick) -> Option<i64> {
        self.schedules.due(tick)
    }

    pub(crate) fn describe(&self) -> api::Recording {
        let number = |region: &RegionId| u32::from(region.0);
        let gap = |gap: &Gap| api::Gap {
            after: gap.after.0,
            until: gap.until.0,
            regions: gap.regions.iter().map(number).collect(),
            marked: gap.marked,
        };
        api::Recording {
            first_tick: self.ticks.start.0,
            last_tick: self.ticks.end.0,
            gaps: self.gaps.iter().map(gap).collect(),
            unrecorded: self.archive.recording().unrecorded_regions().iter().map(number).collect(),
        }
    }

    /// The clock stands still at whichever tick is asked for.
    pub(crate) fn time(&self, tick: Tick) -> api::Time {
        let phase = api::Phase::Paused.into();
        api::Time {
            tick_due: tick.0,
            unix_ms: (self.due(tick).unwrap_or_default() / 1_000) as u64,
            exercise_s: ExerciseTime::of(self.world(), tick).seconds(),
            clock: Some(api::Clock { phase, speed: 1.0, ..Default::default() }),
            unreached: Vec::new(),
            called_off: Vec::new(),
        }
    }

    /// The ticks around this one that the regions all have without a gap.
    pub(crate) fn run(&self, regions: &[RegionId], tick: Tick) -> Result<Span, Error> {
        let whole = Some(self.ticks).filter(|it| it.has(tick)).ok_or_else(|| self.outside(tick))?;
        regions.iter().try_fold(whole, |shared, region| {
            let run = self.archive.run(*region, tick);
            Ok(shared.shared_with(run.ok_or_else(|| self.lacks(*region, tick))?))
        })
    }

    /// Those of the regions that have this tick. It fails if none has.
    pub(crate) fn recorded(&self, regions: &[RegionId], tick: Tick) -> Result<Vec<RegionId>> {
        let has_it = |region: &RegionId| self.archive.run(*region, tick).is_some();
        let recorded = Vec::from_iter(regions.iter().copied().filter(has_it));
        self.run(if recorded.is_empty() { regions } else { &recorded }, tick)?;
        Ok(recorded)
    }

    /// A region that lacks the tick is left out, and so is stale.
    pub(crate) async fn picture(
        &self,
        mirror: &Mirror,
        (regions, tick): (&[RegionId], Tick),
        patience: Duration,
    ) -> Result<Picture> {
        Picture::of_past(mirror, &self.recorded(regions, tick)?, tick, patience).await
    }

    /// Those of the judges that a reader of the picture wants which have its tick. The others are stale.
    pub(crate) fn judges(&self, picture: &Picture, filter: &Filter) -> Vec<RegionId> {
        let mut judges = picture.judges_wanted(filter);
        judges.retain(|region| self.archive.run(*region, picture.tick()).is_some());
        judges
    }

    /// Why no block follows the last tick of a run.
    pub(crate) fn stops_at(&self, tick: Tick) -> Error {
        Error::NotRecorded(
            match self.gaps.iter().find(|gap| (gap.after..gap.until).contains(&tick)) {
                Some(gap) => format!("a gap follows {}: {gap}", self.named(tick)),
                None => format!("the recording ends with {}", self.named(tick)),
            },
        )
    }

    fn outside(&self, tick: Tick) -> Error {
        let [tick, first, last] = [tick, self.ticks.start, self.ticks.end].map(|it| self.named(it));
        Error::NotRecorded(format!(
            "{tick} is outside the recording, which is from {first} to {last}"
        ))
    }

    fn lacks(&self, region: RegionId, tick: Tick) -> Error {
        let hides =
            |gap: &&Gap| gap.regions.contains(&region) && (gap.after..=gap.until).contains(&tick);
        Error::NotRecorded(match self.gaps.iter().find(hides) {
            Some(gap) => format!("{} is in a gap: {gap}", self.named(tick)),
            None => format!("the recording has nothing of region {region}"),
        })
    }

    fn named(&self, tick: Tick) -> String {
        format!("tick {tick} ({})", ExerciseTime::of(self.world(), tick))
    }
}
