//! Chooses the clauses of an amendment that gives seats to other servers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use baton_protocol::{AgencyId, Clause, Edition, RegionId, ServerId, World};

use crate::NewServer;

/// Promises or gives all the seats of each of these servers to a new one of the same agency, with this key and
/// address. A standby has no seat to lose, so it is retired in so many words. So is an earlier successor.
pub fn replacing(
    edition: &Edition,
    servers: Vec<(ServerId, NewServer)>,
    gives: bool,
) -> Vec<Clause> {
    let mut clauses = Vec::new();
    for ((leaver, NewServer { key, address }), id) in
        servers.into_iter().zip(edition.servers().len()..)
    {
        clauses.push(Clause::AddServer { agency: edition.agency_of(leaver), key, address });
        let (seats, server) = (edition.seats_of(leaver), ServerId(id as u16));
        clauses.extend(seats.iter().map(|&(region, seat)| match gives {
            true => Clause::Reseat { region, seat, server },
            false => Clause::Promise { region, seat, server },
        }));
        let is_displaced = |it: &ServerId| {
            *it == leaver
                || (edition.agency_of(*it) == edition.agency_of(leaver)
                    && edition.successors().contains(it)
                    && edition.seats_of(*it).iter().all(|seat| seats.contains(seat)))
        };
        clauses.extend(edition.standbys().filter(is_displaced).map(Clause::Retire));
    }
    clauses
}

/// Gives each of these seats to the one of the `candidates` that has the fewest and may take it. The
/// regions that had the same servers get the same newcomer, so that they go on sharing their
/// signatures and packets.
pub fn moving(
    world: &World,
    seats: impl IntoIterator<Item = (RegionId, ServerId)>,
    candidates: &BTreeSet<ServerId>,
) -> Result<Vec<Clause>> {
    let (edition, then) = (world.edition(), world.edition().as_promised(world.f(), |_| true));
    let mut loads =
        BTreeMap::from_iter(candidates.iter().map(|it| (*it, then.hosted_by(*it).count())));
    let (mut groups, mut chosen) = (BTreeMap::new(), BTreeMap::new());
    let mut clauses = Vec::new();
    for (region, leaver) in seats {
        let before = edition.group(region);
        let group =
            groups.entry(region).or_insert_with(|| BTreeSet::from_iter(before.iter().copied()));
        group.remove(&leaver);
        let may_sit = |server: &ServerId| {
            let agency = edition.agency_of(*server);
            !before.contains(server) && group.iter().all(|it| edition.agency_of(*it) != agency)
        };
        let idlest = loads.iter().filter(|(it, _)| may_sit(it)).min_by_key(|(_, load)| **load);
        let idlest = *idlest.map(|(server, _)| server).with_context(|| format!(
            "no server can take server {leaver}'s place in region {region}: each is of an agency that has a \
             member there already, does not answer, or has lied"
        ))?;
        let newcomer = *chosen.entry((leaver, group.clone())).or_insert(idlest);
        group.insert(newcomer);
        *loads.entry(newcomer).or_default() += 1;
        clauses.extend(reseat(edition, region, leaver, newcomer));
    }
    Ok(clauses)
}

/// Lists the servers of the next agency to be admitted, and promises each about as many seats as the others have on average.
/// They come from the busiest servers, which keep at least half of theirs, and in whole chains where that allows.
/// Seats that are promised already count as gone.
pub fn admitting(world: &World, servers: Vec<NewServer>) -> Vec<Clause> {
    let (edition, then) = (world.edition(), world.edition().as_promised(world.f(), |_| true));
    let seated = then.seated_servers().into_iter();
    let mut loads = BTreeMap::from_iter(seated.map(|it| (it, then.hosted_by(it).count())));
    let share = loads.values().sum::<usize>().div_ceil(loads.len() + servers.len());
    let share = share.min(edition.groups().len().div_ceil(servers.len().max(1)));
    // An agency has at most one seat in a region.
    let mut open = BTreeSet::from_iter((0..edition.groups().len() as u16).map(RegionId));
    // A promise would displace an earlier one of the same seat, and leave its leaver there.
    let is_promised =
        BTreeSet::from_iter(edition.promises().map(|(region, seat, _)| (region, seat)));
    let is_free = |region, server| {
        edition.seat_of(region, server).is_some_and(|seat| !is_promised.contains(&(region, seat)))
    };
    let (id, mut clauses) = (AgencyId(edition.agencies().len() as u16), Vec::new());
    for (NewServer { key, address }, number) in servers.into_iter().zip(edition.servers().len()..) {
        clauses.push(Clause::AddServer { agency: id, key, address });
        let mut taken = 0;
        // A few seats more are not worth splitting a chain for.
        while 2 * taken < share {
            let offer = |(server, load): (&ServerId, &usize)| {
                let is_open = |it: &RegionId| open.contains(it) && is_free(*it, *server);
                let region = edition.hosted_by(*server).find(|it| *load > 1 && is_open(it))?;
                Some((*load, *server, region))
            };
            let Some((load, leaver, region)) = loads.iter().filter_map(offer).max() else { break };
            let chain = edition
                .siblings(region)
                .iter()
                .filter(|it| is_free(**it, leaver) && open.remove(it));
            let regions = Vec::from_iter(chain.take((load / 2).min(2 * share - taken - 1)));
            clauses.extend(regions.iter().filter_map(|&&region| {
                let (seat, server) = (edition.seat_of(region, leaver)?, ServerId(number as u16));
                Some(Clause::Promise { region, seat, server })
            }));
            loads.insert(leaver, load - regions.len());
            taken += regions.len();
        }
    }
    clauses
}

pub fn reseat(
    edition: &Edition,
    region: RegionId,
    leaver: ServerId,
    server: ServerId,
) -> Option<Clause> {
    Some(Clause::Reseat { region, seat: edition.seat_of(region, leaver)?, server })
}
