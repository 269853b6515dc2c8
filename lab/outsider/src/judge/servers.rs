//! How servers behaved during and after each fault.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Header, Height, RegionId, ServerId};
use serde::Deserialize;

use super::gateway::Named;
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

pub fn judge(record: &RunRecord, verdict: &mut Verdict) {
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
            Fact::Convicted(server) => convict(record, entry, *server, verdict),
            Fact::Http { path, status: 200, body, .. } if path == "/v1/status" => {
                let evidence = serde_json::from_str(body).map(|status: Status| status.evidence);
                verdict.require(Promise::GatewayStatus, evidence.is_ok(), || body.clone());
                for culprit in evidence.into_iter().flatten().flat_map(|proof| proof.culprits) {
                    if named.insert(culprit.server) {
                        convict(record, entry, culprit.server, verdict);
                    }
                }
            }
            _ => {}
        }
    }
}

fn convict(record: &RunRecord, when: &Entry, server: ServerId, verdict: &mut Verdict) {
    let guilty = at_fault(record, when.unix_us).contains(&server);
    verdict.case(Promise::Evidence, guilty, || {
        let due = record.world.first_schedule().tick_at(when.unix_us);
        format!("at tick {due} server {server} was convicted, and had done nothing")
    });
}

/// The servers that may have lied by this time, or voted from a disk that had forgotten.
fn at_fault(record: &RunRecord, by_us: i64) -> BTreeSet<ServerId> {
    let mut faulty = BTreeSet::new();
    for entry in &record.entries {
        match &entry.fact {
            Fact::Restarted { server, disk: Disk::Old } | Fact::Trusted(server)
                if entry.unix_us < by_us =>
            {
                faulty.insert(*server);
            }
            Fact::Lie { servers, since_us, .. } if *since_us < by_us => faulty.extend(servers),
            _ => {}
        }
    }
    faulty
}
