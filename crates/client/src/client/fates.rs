//! What has become of the commands that their callers stopped waiting for.

use std::collections::VecDeque;

use baton_protocol::{CommandId, EntityId, RegionId, Rejection, Tick};
use rustc_hash::FxHashMap;

use crate::{Error, News, tuning::FATES_MAX};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It has yet to end, and may still take effect.
    Open,
    /// As in an [`Answer`](crate::Answer). The block that holds it is not kept.
    Answered { result: Result<Option<EntityId>, Rejection>, region: RegionId, tick: Tick },
    /// It never takes effect.
    Unsent(Error),
    /// The blocks that would say are gone.
    Unknown(Error),
}

/// The session bounds the open ones, and the oldest of the others are forgotten.
#[derive(Default)]
pub(super) struct Fates {
    by_id: FxHashMap<CommandId, Fate>,
    ended: VecDeque<CommandId>,
}

impl Fates {
    pub fn get(&self, id: CommandId) -> Option<Fate> {
        self.by_id.get(&id).cloned()
    }

    pub fn open(&mut self, id: CommandId) {
        self.by_id.insert(id, Fate::Open);
    }

    /// Keeps the last word on a command that is open here. Other news is ignored.
    pub fn note(&mut self, news: &News) {
        let (id, fate) = match news {
            News::Answer(it) => (
                it.id,
                Fate::Answered { result: it.result, region: it.block.region(), tick: it.tick },
            ),
            News::Unsent(id, why) => (*id, Fate::Unsent(why.clone())),
            News::Unknown(id, why) => (*id, Fate::Unknown(why.clone())),
            News::Reported(_, tally) => {
                return tally.stragglers.iter().for_each(|(_, id)| self.open(*id));
            }
            News::Straggler(id, fate) => (*id, fate.clone()),
            _ => return,
        };
        let Some(kept) = self.by_id.get_mut(&id) else { return };
        *kept = fate;
        self.ended.push_back(id);
        if self.ended.len() > FATES_MAX {
            self.ended.pop_front().inspect(|oldest| _ = self.by_id.remove(oldest));
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AgencyId, ClientId};

    use super::*;

    #[test]
    fn only_abandoned_commands_are_kept_and_only_those_that_have_ended_are_forgotten() {
        let id = |number| CommandId { agency: AgencyId(0), client: ClientId(1), number };
        let (mut fates, last) = (Fates::default(), FATES_MAX as u64 + 1);
        (0..=last).for_each(|number| fates.open(id(number)));
        (1..=last + 1).for_each(|number| fates.note(&News::Unsent(id(number), Error::Backlog)));
        let (open, unsent) = (Some(Fate::Open), Some(Fate::Unsent(Error::Backlog)));
        let kept = [0, 1, 2, last, last + 1].map(|number| fates.get(id(number)));
        assert_eq!(kept, [open, None, unsent.clone(), unsent, None]);
    }
}
