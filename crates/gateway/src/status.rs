//! How the world is doing. The servers are asked only while someone wants to know.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use baton_client::{Client, Conviction, Report};
use baton_protocol::*;
use baton_transport::now;
use tokio::sync::Mutex;

use crate::{
    Gateway,
    api::{self, Health, outgoing},
    error::Result,
};

/// Everyone who asks within this time shares one survey.
const FRESH: Duration = Duration::from_millis(500);
/// How long a silent server is waited for.
const SURVEY_TIME: Duration = Duration::from_secs(1);
const LAGGING_MS: u32 = 1_000;

#[derive(Default)]
pub struct Surveyor(Mutex<Memory>);

#[derive(Default)]
struct Memory {
    last: Option<(Instant, Arc<api::Status>)>,
    /// When each offence was first seen. A liar stays named when those who caught it have restarted.
    evidence: BTreeMap<(RegionId, &'static str, Vec<ServerId>), Tick>,
}

impl Gateway {
    pub(crate) async fn status(&self) -> Result<Arc<api::Status>> {
        let mut memory = self.surveyor.0.lock().await;
        if let Some((_, status)) = memory.last.as_ref().filter(|(at, _)| at.elapsed() < FRESH) {
            return Ok(status.clone());
        }
        let (world, unix_us) = (self.world(), now().unix_us);
        let due = world.tick_at(unix_us);
        let reports = self.client.status(&Vec::from_iter(world.server_ids()), SURVEY_TIME).await?;
        let offered = reports.iter().flat_map(|(_, report)| report).flat_map(|r| &r.convictions);
        offered.chain(&own_convictions(&self.client)).for_each(|it| memory.note(it, due));

        let silent = reports.iter().filter(|(_, report)| report.is_none());
        let evidence = memory.evidence.iter().map(|((region, offence, by), seen)| api::Evidence {
            region: region.0.into(),
            offence: (*offence).into(),
            culprits: outgoing::servers(world, by),
            seen_tick: seen.0,
        });
        let status = Arc::new(api::Status {
            tick_due: due.0,
            unix_ms: (unix_us / 1_000) as u64,
            regions: regions(world, due, &reports),
            unreachable: silent.map(|(server, _)| outgoing::server(world, *server)).collect(),
            evidence: evidence.collect(),
        });
        memory.last = Some((Instant::now(), status.clone()));
        Ok(status)
    }
}

impl Memory {
    fn note(&mut self, Conviction { evidence, servers }: &Conviction, due: Tick) {
        let (region, offence) = (evidence.region(), evidence.name());
        self.evidence.entry((region, offence, servers.clone())).or_insert_with(|| {
            tracing::warn!(%region, offence, ?servers, "servers are proven to have lied");
            due
        });
    }
}

/// The forks that the gateway's own client has come across.
fn own_convictions(client: &Client) -> Vec<Conviction> {
    let convict = |evidence: Evidence| {
        let servers = evidence.verify(&mut Verifier::new(client.world().clone())).ok()?;
        Some(Conviction { evidence, servers })
    };
    client.forks().into_iter().filter_map(convict).collect()
}

fn regions(
    world: &World,
    due: Tick,
    reports: &[(ServerId, Option<Report>)],
) -> Vec<api::RegionStatus> {
    // By server, so that one which repeats itself still counts once.
    let mut said = vec![BTreeMap::new(); world.regions.len()];
    for (server, report) in reports {
        for replica in report.iter().flat_map(|report| &report.replicas) {
            said[replica.region.index()].insert(server, replica);
        }
    }
    let regions = world.region_ids().zip(said);
    regions.map(|(id, said)| region(world, id, due, said.into_values().collect())).collect()
}

fn region(
    world: &World,
    region: RegionId,
    due: Tick,
    mut replicas: Vec<&ReplicaStatus>,
) -> api::RegionStatus {
    let voting = replicas.iter().filter(|replica| replica.standing == Standing::Voting).count();
    let unreachable = api::RegionStatus {
        region: region.0.into(),
        health: Health::Unreachable.into(),
        voting: voting as u32,
        ..api::RegionStatus::default()
    };
    replicas.sort_by_key(|replica| Reverse(replica.tick));
    let Some(witness) = replicas.get(world.f()) else { return unreachable };
    let lag_ms = due.since(witness.tick).saturating_mul(1_000) / world.tick_hz;
    let health = match (lag_ms > LAGGING_MS, voting >= world.quorum()) {
        (false, _) => Health::Ok,
        (true, true) => Health::Lagging,
        (true, false) => Health::NoQuorum,
    };
    let held = |neighbour: &RegionId| {
        let border = witness.borders.iter().find(|border| border.neighbour == *neighbour)?;
        let BorderStatus { open, held, frozen, .. } = *border;
        (held > 0 || frozen).then_some(api::HeldBorder {
            to: neighbour.0.into(),
            held,
            open,
            frozen,
        })
    };
    api::RegionStatus {
        health: health.into(),
        tick: Some(witness.tick.0),
        lag_ms: Some(lag_ms),
        leader: world.server_at(region, witness.leader).map(|id| outgoing::server(world, id)),
        entities: Some(witness.entities),
        leader_changes: witness.leader_changes,
        held_borders: world.neighbours(region).iter().filter_map(held).collect(),
        ..unreachable
    }
}
