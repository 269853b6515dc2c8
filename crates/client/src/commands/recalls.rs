//! Recalling a retirement that an earlier session may have sent.
//!
//! If colluders have given its id to two entities, a new copy could retire one and an old copy the
//! other. So it is not sent again. Every region that may have a copy is asked instead never to carry
//! it out, and agrees unless an entity with that id has been retired there already. Once all have
//! agreed, it never took effect and never will. One region's `Retired` may be of another command and
//! the other entity, so it says nothing of the copies in the other regions.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

use super::watch::RegionWatches;
use crate::{Answer, Error, News, Receipt, tuning::PROBE_TICKS};

struct Recall {
    command: Command,
    /// The regions that have yet to agree, each with the first tick for which to ask it.
    unheard: BTreeMap<RegionId, Tick>,
    /// Those that have been asked in a list which a block could still take.
    asked: BTreeSet<RegionId>,
    /// The latest `Retired`. If the command has taken effect where that was said, it was by this tick.
    retired: Option<Answer>,
    awaits: Await,
}

/// Which regions must have answered before a recall ends as `Retired`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Await {
    /// The sender does not know where its copies went, and any halted region would hide the news.
    Running,
    All,
}

#[derive(Default)]
pub(super) struct Recalls(BTreeMap<CommandId, Recall>);

impl Recalls {
    pub fn add(
        &mut self,
        id: CommandId,
        retirement: Command,
        regions: Vec<RegionId>,
        awaits: Await,
    ) {
        let unheard = regions.into_iter().map(|region| (region, retirement.valid_from)).collect();
        let (command, asked) = (retirement.recall(), BTreeSet::new());
        self.0.insert(id, Recall { command, unheard, asked, retired: None, awaits });
    }

    /// The tick of a `Retired` that is held back until the other regions have answered.
    pub fn retired_by(&self, id: CommandId) -> Option<Tick> {
        self.0.get(&id)?.retired.as_ref().map(|answer| answer.tick)
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = CommandId> {
        self.0.keys().copied()
    }

    pub fn contains(&self, id: CommandId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn unheard(&self) -> impl Iterator<Item = RegionId> {
        self.0.values().flat_map(|recall| recall.unheard.keys().copied())
    }

    /// Offers each recall for each region that is to be asked, with the first tick to aim it at.
    /// Those that `send` takes are marked as sent.
    pub fn send(&mut self, mut send: impl FnMut((AgencyId, RegionId), &Command, Tick) -> bool) {
        for (id, Recall { command, unheard, asked, .. }) in &mut self.0 {
            for (region, not_before) in unheard {
                if !asked.contains(region) && send((id.agency, *region), command, *not_before) {
                    asked.insert(*region);
                }
            }
        }
    }

    /// Notes that no block can take the list any more in which this region was asked.
    pub fn on_spent(&mut self, id: CommandId, region: RegionId) {
        if let Some(recall) = self.0.get_mut(&id) {
            recall.asked.remove(&region);
        }
    }

    /// The region's answers may be in blocks that are gone. It can simply be asked again.
    pub fn on_trimmed(&mut self, region: RegionId) {
        self.0.values_mut().for_each(|recall| _ = recall.asked.remove(&region));
    }

    /// Ends the recalls that have met `Retired`, if all the regions that they still await have halted.
    pub fn take_stranded(&mut self, present: Tick, watches: &RegionWatches) -> Vec<Answer> {
        let is_stranded = |_: &_, Recall { unheard, retired, awaits, .. }: &mut Recall| {
            *awaits == Await::Running
                && retired.as_ref().is_some_and(|it| it.tick.plus(PROBE_TICKS) < present)
                && !unheard.keys().any(|region| watches.keeps_up(*region, present))
        };
        self.0.extract_if(.., is_stranded).filter_map(|(_, recall)| recall.retired).collect()
    }

    /// Takes an answer to a recall or to an old copy, and gives the last word if that settles it.
    pub fn on_answer(
        &mut self,
        (id, outcome): (CommandId, Outcome),
        tick: Tick,
        block: &Receipt,
    ) -> Option<News> {
        let Recall { unheard, retired, .. } = self.0.get_mut(&id)?;
        let answer = |result| Answer { id, result, tick, block: block.clone() };
        let last_word = match outcome {
            Outcome::Applied(entity) => News::Answer(answer(Ok(entity))),
            Outcome::Rejected(why @ Rejection::Retired) => {
                unheard.remove(&block.region());
                *retired = retired.take().filter(|it| it.tick > tick).or(Some(answer(Err(why))));
                News::Answer(retired.take_if(|_| unheard.is_empty())?)
            }
            Outcome::Rejected(why) => News::Answer(answer(Err(why))),
            Outcome::TryAgain(Obstacle::Recalled) => {
                unheard.remove(&block.region());
                let recalled = unheard.is_empty().then_some(News::Unsent(id, Error::Recalled))?;
                retired.take().map_or(recalled, News::Answer)
            }
            Outcome::TryAgain(_) => {
                *unheard.get_mut(&block.region())? = tick.plus(PROBE_TICKS);
                return None;
            }
        };
        self.0.remove(&id);
        Some(last_word)
    }
}
