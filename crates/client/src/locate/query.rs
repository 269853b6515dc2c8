//! One search for some entities, and what its answers come to.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    mem,
};

use baton_protocol::*;

use super::{Finding, Lead, Reach, Seeker, trail::Trail};
use crate::{Error, connection::Connection, servers::Servers};

pub(super) struct Query {
    pub seeker: Seeker,
    pub reach: Reach,
    pub deadline: Moment,
    trails: BTreeMap<EntityId, Trail>,
    /// The servers that have yet to answer.
    awaited: BTreeMap<ServerId, Option<Connection>>,
    /// The replicas that have answered, and say that they are current.
    searched: BTreeSet<(RegionId, ServerId)>,
    /// The regions of which no quorum has. It is worked out once, when the search is over.
    unsearched: OnceCell<Vec<RegionId>>,
}

impl Query {
    pub fn new(
        (seeker, reach): (Seeker, Reach),
        ids: &[EntityId],
        asked: &BTreeSet<ServerId>,
        deadline: Moment,
    ) -> Self {
        let trails = ids.iter().map(|id| (*id, Trail::default())).collect();
        let awaited = asked.iter().map(|server| (*server, None)).collect();
        let (searched, unsearched) = Default::default();
        Self { seeker, reach, deadline, trails, awaited, searched, unsearched }
    }

    /// Asks each server that has yet to answer, once on each connection.
    pub fn ask(&mut self, number: u64, servers: &mut Servers) {
        for (server, asked) in &mut self.awaited {
            servers.ask_once(*server, asked, || Request::Locate {
                query: number,
                among: self.reach.among(),
                ids: self.trails.keys().copied().collect(),
            });
        }
    }

    /// Takes a server's first answer, and returns what a search among some regions has found with it.
    pub fn on_answer(
        &mut self,
        server: ServerId,
        (found, current): (Vec<(EntityId, Sighting)>, Vec<RegionId>),
        world: &World,
    ) -> Option<Vec<Finding>> {
        self.awaited.remove(&server)?;
        let counts = |it: &RegionId| {
            self.reach.includes(*it) && world.edition().seat_of(*it, server).is_some()
        };
        self.searched.extend(current.into_iter().filter(counts).map(|region| (region, server)));
        // One who asks the whole world also wants to hear of a forgery, or that there is none.
        let tells = |(id, it): &(EntityId, Sighting)| match it.presence {
            Presence::Unissued => id
                .birth()
                .is_some_and(|birth| birth == it.region && self.reach == Reach::Among([birth; 2])),
            _ => self.reach.includes(it.region),
        };
        for (id, sighting) in found.into_iter().filter(tells) {
            self.trails.entry(id).and_modify(|trail| trail.add(server, sighting, world));
        }
        if self.reach == Reach::Everywhere {
            return Some(Vec::new());
        }
        let mut trails = mem::take(&mut self.trails);
        let ended = trails.extract_if(.., |_, trail| self.has_found(trail, world));
        let findings = ended.map(|(id, trail)| self.finding(id, &trail, 0, world)).collect();
        self.trails = trails;
        Some(findings)
    }

    /// Whether the answers that are still to come are unlikely to change anything.
    pub fn has_enough(&self, now: Now, servers: &Servers) -> bool {
        let world = &**servers.world();
        // The commander can try again, so it does not wait long for those that may be faulty.
        let mut may_be_heard = self.awaited.keys().filter(|it| !servers.is_shunned(now, **it));
        (!matches!(self.seeker, Seeker::Caller(_)) && may_be_heard.nth(world.f()).is_none())
            || self.trails.values().all(|trail| self.has_found(trail, world))
    }

    /// Whether nothing is left to find, or nobody to answer.
    pub fn is_spent(&self, now: Now, servers: &Servers) -> bool {
        self.trails.is_empty() || self.awaited.keys().all(|server| servers.is_lost(now, *server))
    }

    pub fn end(self, number: u64, world: &World, findings: &mut Vec<Finding>) {
        for (id, trail) in self.trails.iter().filter(|_| self.seeker == Seeker::Commands) {
            findings.extend(trail.clash().map(|(both, tick)| Finding::Ambiguous(*id, both, tick)));
        }
        let conclude =
            |(id, trail): (&EntityId, _)| self.finding(*id, trail, number as usize, world);
        findings.extend(self.trails.iter().map(conclude));
    }

    /// Whether the trail has a sighting that need not be followed further. A release is remembered for
    /// long, so the group that it names must have had its say, however far away that is.
    fn has_found(&self, trail: &Trail, world: &World) -> bool {
        trail.best().is_some_and(|best| match best.presence {
            Presence::Released { to, .. } if world.has_region(to) && self.reach.includes(to) => {
                let group = world.edition().group(to).iter();
                group.filter(|server| self.awaited.contains_key(server)).count() <= world.f()
            }
            _ => true,
        })
    }

    /// The best sighting. With none, the entity is `NotFound` only if a quorum of every region says
    /// that it is not there, since a silent region may have it.
    fn conclude(&self, id: EntityId, trail: &Trail, world: &World) -> Result<Sighting, Error> {
        trail.best().ok_or_else(|| {
            let in_doubt = |region, seen: &[(ServerId, Sighting)]| {
                let denies = |server: &&ServerId| {
                    !seen.iter().any(|(by, it)| (*by, it.region) == (**server, region))
                        && self.searched.contains(&(region, **server))
                };
                world.edition().group(region).iter().filter(denies).count() < world.quorum()
            };
            let asked = world.region_ids().filter(|it| self.reach.includes(*it));
            let unsearched =
                self.unsearched.get_or_init(|| asked.filter(|it| in_doubt(*it, &[])).collect());
            let rumoured = trail.sightings.iter().map(|(_, it)| it.region);
            let mut doubts = unsearched.clone();
            doubts.extend(rumoured.filter(|it| in_doubt(*it, &trail.sightings)));
            doubts.sort_unstable();
            doubts.dedup();
            if doubts.is_empty() { Error::NotFound(id) } else { Error::TimedOut(doubts) }
        })
    }

    /// `turn` picks among rumours, so that a liar's cannot be the one every time.
    fn finding(&self, id: EntityId, trail: &Trail, turn: usize, world: &World) -> Finding {
        let sighting = self.conclude(id, trail, world);
        if let Seeker::Caller(ticket) = self.seeker {
            let rivals =
                |best| trail.rivals().filter(|it| *it != best).map(|it| it.region).collect();
            return Finding::Sighting(ticket, sighting.map(|best| (best, rivals(best))));
        }
        let rumour = turn.checked_rem(trail.sightings.len()).map(|it| trail.sightings[it].1);
        let lead = match (sighting, rumour) {
            (Ok(sighting), _) => Lead::of(sighting, world),
            (Err(_), Some(rumour)) => Lead::Rumour(rumour.region),
            (Err(Error::NotFound(_)), None) => Lead::Nothing,
            (Err(_), None) => Lead::Silence,
        };
        Finding::Lead(self.seeker, id, (self.reach, lead))
    }
}
