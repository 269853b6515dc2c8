//! How servers behaved during and after each fault.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Header, Height, RegionId, ServerId};
use serde::Deserialize;

use super::{chains::Chains, gateway::Named};
use crate::{
    promise::{Promise, Verdict},
    record::{Disk, Entry, Fact, RunRecord},
};

/// The newest header that any client has been given, by region.
type Newest<'a> = BTreeMap<RegionId, &'a Header>;

#[derive(Deserialize)]
struct Status {
    evidence: Vec<Evidence>,
}

#[derive(Deserialize)]
struct Evidence {
    culprits: Vec<Named>,
}

pub fn judge(record: &RunRecord, chains: &Chains, verdict: &mut Verdict) {
    let world = &record.world;
    let mut newest = Newest::new();
    // For each replica that has yet to answer since its restart: where its group had got to.
    let mut behind = BTreeMap::<(ServerId, RegionId), (Disk, Height)>::new();
    let mut named = BTreeSet::new();
    for entry in &record.entries {
        let due = world.first_schedule().tick_at(entry.unix_us);
        match &entry.fact {
            Fact::Fault(name) => verdict.fault(name),
            Fact::Starved { percent } => verdict.starved(*percent),
            Fact::Block { block, .. } => {
                let header = &**block.header();
                let best = newest.entry(header.region).or_insert(header);
                *best = std::cmp::max_by_key(*best, header, |header| header.height);
            }
            Fact::Restarted { server, disk } => {
                let hosted =
                    newest.iter().filter(|(r, _)| world.edition().group(**r).contains(server));
                behind.extend(hosted.map(|(r, header)| ((*server, *r), (*disk, header.height))));
            }
            Fact::Served { server, block } => {
                let (region, height) = (block.header().region, block.header().height);
                let Some((disk, known)) = behind.remove(&(*server, region)) else { continue };
                let intact = disk == Disk::Intact;
                let promise = if intact { Promise::CatchesUp } else { Promise::CatchesUpAfterLoss };
                // A commit may be known to one replica alone. Its parent is known to a quorum.
                verdict.case(promise, height.next() >= known, || {
                    format!(
                        "at tick {due} server {server} ({disk:?} disk) served height {height} of \
                         region {region} as newest; clients had {known} before it started"
                    )
                });
            }
            Fact::Recovered(result) => verdict
                .case(Promise::Recovers, result.is_ok(), || format!("at tick {due}: {result:?}")),
            Fact::Knocked { server, stranger, member } if stranger + member > 0 => {
                verdict.case(Promise::Strangers, *stranger == 0, || {
                    format!("server {server} sent a stranger {stranger} bytes")
                });
            }
            Fact::Convicted(server) => convict(record, chains, entry, *server, verdict),
            Fact::Http { path, status: 200, body, .. } if path == "/v1/status" => {
                let evidence = serde_json::from_str(body).map(|status: Status| status.evidence);
                verdict.require(Promise::GatewayStatus, evidence.is_ok(), || body.clone());
                for culprit in evidence.into_iter().flatten().flat_map(|proof| proof.culprits) {
                    if named.insert(culprit.server) {
                        convict(record, chains, entry, culprit.server, verdict);
                    }
                }
            }
            _ => {}
        }
    }
}

fn convict(
    record: &RunRecord,
    chains: &Chains,
    when: &Entry,
    server: ServerId,
    verdict: &mut Verdict,
) {
    let guilty = at_fault(record, chains, when.unix_us).contains(&server);
    verdict.case(Promise::Evidence, guilty, || {
        let due = record.world.first_schedule().tick_at(when.unix_us);
        format!("at tick {due} server {server} was convicted, and had done nothing")
    });
}

/// The servers that may have lied by this time, or voted from a disk that had forgotten.
fn at_fault(record: &RunRecord, chains: &Chains, by_us: i64) -> BTreeSet<ServerId> {
    let world = &record.world;
    let mut faulty = BTreeSet::new();
    for entry in &record.entries {
        match &entry.fact {
            Fact::Restarted { server, disk: Disk::Old } | Fact::Trusted(server)
                if entry.unix_us < by_us =>
            {
                faulty.insert(*server);
            }
            Fact::Lie { servers, leader_of, since_us, until_us, .. } if *since_us < by_us => {
                faulty.extend(servers);
                let Some(region) = *leader_of else { continue };
                // The drill does not say whom it took for the leader. In a stall, that is the
                // builder of the last block before it.
                let first = chains.at_tick(
                    region,
                    world.first_schedule().tick_at(*since_us).minus(world.tick_hz()),
                );
                let last = chains.at_tick(region, world.first_schedule().tick_at(*until_us));
                let height = |header: Option<&Header>| header.map_or(0, |header| header.height.0);
                let heights = height(first).saturating_sub(1)..=height(last);
                let headers = heights.filter_map(|height| chains.at_height(region, height));
                faulty.extend(
                    headers.filter_map(|header| world.edition().server_at(region, header.leader)),
                );
            }
            _ => {}
        }
    }
    faulty
}
