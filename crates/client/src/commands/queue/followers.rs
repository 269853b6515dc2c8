//! The commands that follow the head in a try which has gone to several regions.
//!
//! They go to all those regions too, in this send and the next ones, without waiting for an answer.
//! Whichever region has the entity in each tick takes that tick's commands. So a chase moves as
//! fast as lists can leave, however short they are and however long an answer takes.

use baton_protocol::*;
use smallvec::SmallVec;

use super::{Pending, Queue};
use crate::{commands::watch::RegionWatches, tuning::EARLIER_OWNERS_MAX};

pub(in crate::commands) type Regions = SmallVec<[RegionId; 4]>;

impl Pending {
    fn is_live_in_any(&self, regions: &[RegionId]) -> bool {
        regions.iter().any(|region| self.copies.is_live_in(*region))
    }
}

impl Queue {
    /// The regions of a try that has gone to several and may yet hit, with the present place last.
    pub fn spread(&self, aim: Tick, watches: &RegionWatches) -> Option<Regions> {
        let head = self.pending.front().filter(|_| !self.haunts.is_empty())?;
        let tried = head.copies.sent.iter().rev().map(|sent| sent.region);
        let others =
            tried.filter(|it| *it != self.place.region && self.is_running(*it, aim, watches));
        let mut regions = Regions::from_iter(others.take(EARLIER_OWNERS_MAX));
        regions.push(self.place.region);
        let is_spread = regions.len() > 1 && !head.command.order.is_retirement();
        (is_spread && head.is_live_in_any(&regions)).then_some(regions)
    }

    /// Offers the try's next commands in order, for all these regions, each with the tick that it
    /// would be aimed at. Those that `send` takes are marked as sent.
    pub fn send_followers(
        &mut self,
        aims: &[(RegionId, Tick)],
        mut send: impl FnMut(&Command) -> bool,
    ) {
        let regions = Regions::from_iter(aims.iter().map(|(region, _)| *region));
        let out = self.pending.iter().take_while(|it| it.is_live_in_any(&regions));
        // A command that left before the one ahead of it is left over from a try that missed.
        if !out.clone().map(|it| it.copies.newest_aim()).is_sorted() {
            return;
        }
        for index in out.count().max(1)..self.try_len().min(self.pending.len()) {
            let after = Some(self.pending[index - 1].command.number);
            let follower @ Pending { command, .. } = &self.pending[index];
            let may_go = |&(region, aim): &(RegionId, Tick)| {
                aim >= command.valid_from && !self.is_barred(follower, region, aim)
            };
            let must_wait = follower.is_given_up
                || command.order.is_retirement()
                || follower.is_live_in_any(&regions)
                || !aims.iter().all(may_go);
            if must_wait || !send(&Command { after, ..command.clone() }) {
                return;
            }
            aims.iter().for_each(|(region, aim)| self.pending[index].copies.add(*region, *aim));
        }
    }
}
