//! Some regions, replayed from one checkpoint each.

use baton_protocol::{RegionId, Tick};

use super::TimelineError;
use crate::{
    Recording, Span,
    batches::{Batches, batches},
    digest::Digests,
    proofs::Input,
    recording::Selection,
    region::Region,
    regions::Regions,
    vouched::{Lineages, Vouched},
};

pub struct Cursor {
    pub regions: Regions,
    batches: Batches,
    vouched: Vouched,
    lineages: Lineages,
    /// The regions that have had a block that does not follow their last.
    unchained: Vec<RegionId>,
    /// That of the earliest checkpoint.
    first_tick: Tick,
}

impl Cursor {
    pub fn new(recording: &Recording, selection: Selection) -> Result<Self, TimelineError> {
        Ok(Self {
            regions: Regions::new(recording.world().clone(), selection.regions(), Digests::IdsOnly),
            vouched: Vouched::up_to(recording, &selection, Tick(0))?,
            first_tick: selection.ticks().start,
            batches: batches(recording, selection),
            lineages: Lineages::default(),
            unchained: Vec::new(),
        })
    }

    /// Stops every region at a tick that the recording says it has. After an error they may stand at
    /// different ticks.
    pub fn advance(&mut self, tick: Tick, show: impl Fn(Tick, Span)) -> Result<(), TimelineError> {
        self.vouched.read_on_to(tick)?;
        if tick > self.vouched.until_all()? {
            return Err(TimelineError::TooLate(tick));
        }
        loop {
            self.regions.replay_to(tick, true);
            self.regions.reconcile(0, true);
            let is_away = |it: &&Region| it.is_present && it.span().map(|it| it.end) != Some(tick);
            let mut away = self.regions.all.iter().filter(is_away);
            let Some(first) = away.clone().next() else { return Ok(()) };
            let stuck = away.find(|region| region.is_spoilt || self.unchained.contains(&region.id));
            let Some(batch) = stuck.is_none().then(|| self.batches.next()).flatten() else {
                let (region, reached) = (stuck.unwrap_or(first).id, self.regions.shared());
                return Err(TimelineError::Spoilt { region, reached: reached.map(|it| it.end) });
            };
            let batch = batch?;
            show(batch.tick, Span { start: self.first_tick, end: tick });
            for checked in batch.checked {
                if self.lineages.take(&checked.input) {
                    self.regions.take(checked);
                } else if matches!(checked.input, Input::Block(_)) {
                    self.unchained.push(checked.input.region());
                }
            }
        }
    }
}
