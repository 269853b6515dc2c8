//! Whether the clock truly stands still.
//!
//! Servers that are cut off may miss a resume, or take the split for an outage, and slow clocks put a
//! start in the future. So we take it from a quorum of every group, each server by its own clock.
//! No group can commit while a quorum of it stands.

use baton_protocol::*;

use super::Clock;

/// For each region, the last moment at which a quorum of its group is known to have stood.
pub(crate) struct Standstill(Vec<(RegionId, Option<Moment>)>);

impl Standstill {
    /// The regions that are not known to have stood at this moment or since.
    pub fn doubts(&self, at: Moment) -> Vec<RegionId> {
        let is_old = |stood: Option<Moment>| stood.is_none_or(|it| it < at);
        self.0.iter().filter(|(_, stood)| is_old(*stood)).map(|(region, _)| *region).collect()
    }
}

impl Clock {
    /// `voters` gives those of a region's newest roster, and of the one before, that still have a vote.
    pub fn standstill(
        &self,
        now: Now,
        voters: impl Fn(RegionId) -> [Vec<ServerId>; 2],
    ) -> Standstill {
        let stood = |server: &ServerId| {
            let source = &self.sources[server.index()];
            // A pause that was still to come when it answered may have been called off since.
            let ago_us = (now.steady - source.answered).as_micros() as i64;
            let then = Now { steady: source.answered, unix_us: now.unix_us.saturating_sub(ago_us) };
            let unix_us = source.sample?.hold(then).unix_us;
            self.agreement.stands(*server, unix_us).then_some(source.answered)
        };
        let by_quorum = |roster: Vec<ServerId>| {
            let mut all = Vec::from_iter(roster.iter().filter_map(stood));
            all.sort_unstable();
            all.into_iter().rev().nth(self.world.quorum() - 1)
        };
        let by_either = |region| (region, voters(region).into_iter().filter_map(by_quorum).max());
        Standstill(self.world.region_ids().map(by_either).collect())
    }
}
