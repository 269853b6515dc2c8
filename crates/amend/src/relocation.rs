//! Moving all of a region's seats to other servers, and finding the regions that are worth it.
//!
//! A server's load is taken to be the entities of its regions.

use std::collections::BTreeSet;

use baton_protocol::{Clause, RegionId, ServerId, World};

use crate::{Conditions, seating::reseat};

/// A server with fewer entities than this needs no relief.
const BUSY_ENTITIES: u64 = 10_000;
/// A move must take off one part in this many, since the region then costs a chain of its own.
const RELIEF_PARTS: u64 = 5;

/// What moving a region to the least loaded servers would do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relief {
    pub region: RegionId,
    /// The entities of the busiest server that it leaves or goes to.
    pub before: u64,
    pub after: u64,
}

/// For each crew, the move that would relieve it most, if that is much. The busiest crew comes first.
pub fn worth_relocating(world: &World, conditions: &Conditions) -> Vec<Relief> {
    let (edition, loads) = (world.edition(), loads(world, conditions));
    let relief = |region: RegionId| {
        let (group, weight) = (edition.group(region), conditions.entities[region.index()]);
        let before = group.iter().map(|it| loads[it.index()]).max()?;
        let is_heavy = before >= BUSY_ENTITIES && weight >= before / RELIEF_PARTS;
        let to = is_heavy.then(|| least_loaded(world, conditions, region))??;
        let share = |is_held: bool| if is_held { weight } else { 0 };
        let after =
            |it: &ServerId| loads[it.index()] - share(group.contains(it)) + share(to.contains(it));
        let after = group.iter().chain(&to).map(after).max()?;
        (after <= before - before / RELIEF_PARTS).then_some(Relief { region, before, after })
    };
    let mut reliefs = Vec::from_iter(world.region_ids().filter_map(relief));
    reliefs.sort_by_key(|it| (u64::MAX - it.before, it.after));
    let mut crews = BTreeSet::new();
    reliefs.retain(|it| crews.insert(BTreeSet::from_iter(edition.group(it.region))));
    reliefs
}

/// By server.
fn loads(world: &World, conditions: &Conditions) -> Vec<u64> {
    let mut loads = vec![0; world.edition().servers().len()];
    for (group, entities) in world.edition().groups().zip(&conditions.entities) {
        group.iter().for_each(|server| loads[server.index()] += entities);
    }
    loads
}

/// The 3f+1 sound servers of different agencies that have the least load. Those that have the
/// region now come last. Among equals, those of one crew go together.
pub fn least_loaded(
    world: &World,
    conditions: &Conditions,
    region: RegionId,
) -> Option<Vec<ServerId>> {
    let (edition, mut loads) = (world.edition(), loads(world, conditions));
    for (region, seat, _) in edition.promises() {
        let load = &mut loads[edition.group(region)[seat.index()].index()];
        *load = load.saturating_sub(conditions.entities[region.index()]);
    }
    let group = edition.group(region);
    let mut servers = Vec::from_iter(conditions.sound.iter().copied());
    servers.sort_by_cached_key(|it| {
        (group.contains(it), loads[it.index()], edition.hosted_by(*it).next())
    });
    let mut agencies = BTreeSet::new();
    servers.retain(|server| agencies.insert(edition.agency_of(*server)));
    servers.get(..world.group_size()).map(<[_]>::to_vec)
}

/// The clauses that give a region to these servers, f seats at a time. A newcomer takes the seat of its
/// own agency if that has one, so no step gives an agency two. Unsound servers leave first.
pub fn steps(
    world: &World,
    conditions: &Conditions,
    region: RegionId,
    to: &[ServerId],
) -> Vec<Vec<Clause>> {
    let (edition, group) = (world.edition(), world.edition().group(region));
    let colleague = |of: &ServerId, among: &[ServerId]| {
        among.iter().copied().find(|it| edition.agency_of(*it) == edition.agency_of(*of))
    };
    let mut outsiders = to.iter().copied().filter(|it| colleague(it, group).is_none());
    let pair =
        |leaver: &ServerId| Some((*leaver, colleague(leaver, to).or_else(|| outsiders.next())?));
    let mut moves =
        Vec::from_iter(group.iter().filter_map(pair).filter(|(leaver, to)| leaver != to));
    moves.sort_by_key(|(leaver, _)| conditions.sound.contains(leaver));
    let clause =
        |(leaver, newcomer): &(ServerId, ServerId)| reseat(edition, region, *leaver, *newcomer);
    moves.chunks(world.f()).map(|step| step.iter().filter_map(clause).collect()).collect()
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AgencyId, Amendment, SecretKey, Verifier, testing::Fixture};

    use super::*;

    /// Servers 0 to 3 have all three regions, and servers 4 to 7 none.
    fn with_spares(entities: [u64; 3]) -> (Fixture, Conditions) {
        let fixture = Fixture::grid(3, 1, 1);
        let spare = |number: u8| Clause::AddServer {
            agency: AgencyId(3 - u16::from(number)),
            key: SecretKey::from_seed([60 + number; 32]).public(),
            address: "a:1".into(),
        };
        let spares = Amendment::to(fixture.world.edition(), (0..4).map(spare).collect());
        let enacted = fixture.enact(fixture.bill(spares, &[0, 1, 2]));
        Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
        (fixture, Conditions { sound: (0..8).map(ServerId).collect(), entities: entities.into() })
    }

    #[test]
    fn only_the_move_that_would_relieve_a_busy_crew_most_is_worth_making() {
        let worth = |entities, sound: u16| {
            let (fixture, mut conditions) = with_spares(entities);
            conditions.sound.retain(|it| it.0 < sound);
            worth_relocating(&fixture.world, &conditions)
        };
        let relief = Relief { region: RegionId(1), before: 100_000, after: 50_000 };
        assert_eq!(worth([30_000, 50_000, 20_000], 8), [relief]);
        assert_eq!(worth([30_000, 50_000, 20_000], 7), [], "one server would keep all its load");
        assert_eq!(worth([1_000, 98_000, 1_000], 8), [], "the load would only move");
        assert_eq!(worth([300, 500, 200], 8), [], "nobody is busy");
    }

    #[test]
    fn a_region_moves_f_seats_at_a_time_and_the_dead_leave_first() {
        let (fixture, mut conditions) = with_spares([0, 9, 0]);
        conditions.sound.remove(&ServerId(2));
        let (world, region) = (&fixture.world, RegionId(1));
        let to = least_loaded(world, &conditions, region).unwrap();
        let step = |(leaver, to)| {
            Vec::from_iter(reseat(world.edition(), region, ServerId(leaver), ServerId(to)))
        };
        let expected = [(2, 5), (0, 7), (1, 6), (3, 4)].map(step);
        assert_eq!(steps(world, &conditions, region, &to), expected);
    }
}
