//! Holding back a rejection while another region has yet to answer its copy of the command.
//!
//! With one entity that copy could not apply. But colluders can give its id to a second, and the
//! rejection may be of either. A region plays each list once, so a copy is harmless as soon as it has
//! been answered, which takes a tick or two.
//!
//! A region that has halted is not waited for, or it would hold up the commands of every entity that
//! has left it. Nobody can tell whether it has a second entity: see known issue A67.

use std::mem;

use baton_protocol::*;

use super::{Commander, Doubt};
use crate::{News, update::Updates};

impl Commander {
    /// A running region that could still apply its copy.
    pub(super) fn awaited_answer(&self, now: Now, doubt: &Doubt) -> Option<RegionId> {
        let present = self.cadence.present(now, doubt.answer.tick);
        doubt.copies.unanswered(&self.watches).find(|it| self.watches.keeps_up(*it, present))
    }

    /// Reports the rejections whose awaited regions have halted, or whose copies have expired.
    pub(super) fn review_lingering(&mut self, now: Now, updates: &mut Updates) {
        mem::take(&mut self.lingering).into_keys().for_each(|id| self.review(now, id, updates));
        let present = self.cadence.present(now, Tick(0));
        for answer in self.recalls.take_stranded(present, &self.watches) {
            updates.push(now, News::Answer(answer));
        }
    }

    /// A rejection that lingers is never stuck, since it will not wait for a region that is.
    pub(super) fn progress_of_doubt(&self, id: CommandId, Doubt { answer, .. }: &Doubt) -> Tick {
        let regions = self.lingering.get(&id).map(|awaited| [*awaited, answer.block.region()]);
        regions.into_iter().flatten().map(|it| self.watches.seen(it)).fold(answer.tick, Tick::max)
    }
}
