//! Chooses the clauses of an amendment that gives seats to other servers.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "no server can take server {leaver}'s seat in region {region}: each is of an agency that has a \
     seat there already, or does not answer"
)]
pub struct NoServer {
    pub region: RegionId,
    pub leaver: ServerId,
}

/// Gives all the seats of each of these servers to a new one of the same agency, with this key and
/// address.
pub fn replacing(
    edition: &Edition,
    servers: impl IntoIterator<Item = (ServerId, PublicKey, String)>,
) -> Vec<Clause> {
    let mut clauses = Vec::new();
    for ((leaver, key, address), id) in servers.into_iter().zip(edition.servers().len()..) {
        clauses.push(Clause::AddServer { agency: edition.agency_of(leaver), key, address });
        let seats = edition.hosted_by(leaver);
        clauses.extend(seats.filter_map(|it| reseat(edition, it, leaver, ServerId(id as u16))));
    }
    clauses
}

/// Gives each of these seats to the one of the `candidates` that has the fewest and may take it. The
/// regions that had the same servers get the same newcomer, so that they go on sharing their
/// signatures and packets.
pub fn moving(
    edition: &Edition,
    seats: impl IntoIterator<Item = (RegionId, ServerId)>,
    candidates: &BTreeSet<ServerId>,
) -> Result<Vec<Clause>, NoServer> {
    let mut loads =
        BTreeMap::from_iter(candidates.iter().map(|it| (*it, edition.hosted_by(*it).count())));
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
        let idlest = *idlest.ok_or(NoServer { region, leaver })?.0;
        let newcomer = *chosen.entry((leaver, group.clone())).or_insert(idlest);
        group.insert(newcomer);
        *loads.entry(newcomer).or_default() += 1;
        clauses.extend(reseat(edition, region, leaver, newcomer));
    }
    Ok(clauses)
}

fn reseat(
    edition: &Edition,
    region: RegionId,
    leaver: ServerId,
    server: ServerId,
) -> Option<Clause> {
    Some(Clause::Reseat { region, seat: edition.seat_of(region, leaver)?, server })
}
