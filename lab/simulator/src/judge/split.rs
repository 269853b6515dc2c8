//! The demand that a split, where it is the only fault, stops no group that has its quorum and its lease.

use std::time::Duration;

use baton_protocol::{Moment, ServerId, Tick, World};

use super::{Failure, require};
use crate::{Tally, clock::unix_us, dice::ms, network::Hosts, server::Server, tally::Seen};

/// How far such a group may be behind its clock. It may first have to replace its leader.
const LAG_MAX: Duration = ms(3_000);

#[derive(Clone, Copy, Debug)]
pub struct Split {
    /// Every other server is on the other side.
    pub side: Hosts,
    pub from: Moment,
    pub until: Moment,
}

impl Split {
    pub fn check(
        &self,
        world: &World,
        now: Moment,
        servers: &[Server],
        tally: &mut Tally,
    ) -> Result<(), Failure> {
        if !(self.from..self.until).contains(&now) {
            return Ok(());
        }
        let has_lease = now - self.from <= Duration::from_secs(world.limits().lease_s.into());
        let council = world.edition().council();
        for side in [false, true] {
            let is_here = |id: &&ServerId| self.side.has(id.index()) == side;
            let has_council = council.servers().iter().filter(is_here).count() >= council.quorum();
            for region in world.region_ids() {
                let members = world.edition().group(region).iter().filter(is_here);
                let nodes =
                    Vec::from_iter(members.filter_map(|id| servers[id.index()].honest_node()));
                let schedules = nodes.iter().map(|node| node.clock().agreed(world));
                let due = schedules.map(|it| it.tick_at(unix_us(now - LAG_MAX))).min();
                let replicas = nodes.iter().flat_map(|node| node.status().replicas);
                let played = replicas.filter(|it| it.region == region).map(|it| it.tick).max();
                let [due, played]: [Tick; 2] = [due, played].map(Option::unwrap_or_default);
                if nodes.len() < world.quorum() {
                    continue;
                }
                require!(
                    played >= due || !(has_lease || has_council),
                    "a split has stopped region {region} at tick {played}, where {due} is long due"
                );
                let is_cut_off = !has_council && now - self.from > LAG_MAX;
                tally.saw(Seen::ChecksOfGroupsOnTheirLease, is_cut_off && has_lease);
                tally.saw(Seen::ChecksOfGroupsOutOfLease, is_cut_off && played < due);
            }
        }
        Ok(())
    }
}
