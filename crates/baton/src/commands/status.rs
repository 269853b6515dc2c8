//! `baton status`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fmt,
    process::ExitCode,
};

use anyhow::Result;
use baton_client::Report;
use baton_protocol::*;
use baton_transport::now;
use serde::Serialize;

use crate::{
    connection::Connection,
    output::{Output, exit_code, listed, word},
    view::ServerView,
};

/// Show each region's lag, leader, replicas and held borders, and who has been caught lying
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton status --world town

Evidence is verified. The rest is the servers' word, taken for each region from its (f+1)th most
advanced replica, so that f liars cannot make it look further on than it is.
Exits with 1 if some region has no quorum of voting replicas.")]
pub struct Status {
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Survey {
    world: Hash,
    /// The newest tick that was due when the servers were asked.
    tick_due: Tick,
    ok: bool,
    regions: Vec<RegionRow>,
    unreachable: Vec<ServerView>,
    evidence: BTreeSet<Proof>,
}

#[derive(Serialize)]
struct RegionRow {
    region: RegionId,
    quorum: bool,
    /// Absent if no replica answered.
    #[serde(flatten)]
    progress: Option<Progress>,
    replicas: Vec<ReplicaRow>,
}

#[derive(Serialize)]
struct Progress {
    tick: Tick,
    lag_ticks: u32,
    leader: Option<ServerView>,
    leader_changes: u64,
    entities: u64,
    held_borders: Vec<BorderStatus>,
}

#[derive(Serialize)]
struct ReplicaRow {
    #[serde(flatten)]
    server: ServerView,
    /// Both are null if it did not answer.
    standing: Option<Standing>,
    tick: Option<Tick>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Proof {
    region: RegionId,
    offence: &'static str,
    culprits: Vec<ServerView>,
}

impl Status {
    pub fn run(self) -> Result<ExitCode> {
        let client = self.connection.open()?;
        let world = client.world();
        let tick_due = world.tick_at(now().unix_us);
        let servers = Vec::from_iter(world.server_ids());
        let reports = client.status(&servers, self.connection.timeout).wait()?;
        let survey = Survey::new(world, tick_due, &reports);
        self.output.show(&survey)?;
        Ok(exit_code(survey.ok))
    }
}

impl Survey {
    fn new(world: &World, tick_due: Tick, reports: &[(ServerId, Option<Report>)]) -> Self {
        let named = |server: &ServerId| ServerView::new(world, *server);
        let (mut replicas, mut unreachable, mut evidence) =
            (BTreeMap::new(), vec![], BTreeSet::new());
        for (server, report) in reports {
            let Some(report) = report else {
                unreachable.push(named(server));
                continue;
            };
            replicas.extend(report.replicas.iter().map(|said| ((said.region, *server), said)));
            evidence.extend(report.convictions.iter().map(|conviction| Proof {
                region: conviction.evidence.region(),
                offence: conviction.evidence.name(),
                culprits: conviction.servers.iter().map(named).collect(),
            }));
        }
        let row = |region| {
            let said = |server: &ServerId| replicas.get(&(region, *server)).copied();
            let servers = &world.region(region).servers;
            let mut answers = Vec::from_iter(servers.iter().filter_map(said));
            answers.sort_by_key(|answer| Reverse(answer.tick));
            let voters = answers.iter().filter(|answer| answer.standing == Standing::Voting);
            let replica = |server| ReplicaRow {
                server: named(server),
                standing: said(server).map(|answer| answer.standing),
                tick: said(server).map(|answer| answer.tick),
            };
            let witness = answers.get(world.f()).or(answers.last());
            RegionRow {
                region,
                quorum: voters.count() >= world.quorum(),
                progress: witness.map(|answer| Progress::new(world, tick_due, answer)),
                replicas: servers.iter().map(replica).collect(),
            }
        };
        let regions = Vec::from_iter(world.region_ids().map(row));
        let ok = regions.iter().all(|row| row.quorum);
        Self { world: world.id(), tick_due, ok, regions, unreachable, evidence }
    }
}

impl Progress {
    fn new(world: &World, tick_due: Tick, replica: &ReplicaStatus) -> Self {
        let leader = world.server_at(replica.region, replica.leader);
        Self {
            tick: replica.tick,
            lag_ticks: tick_due.since(replica.tick),
            leader: leader.map(|server| ServerView::new(world, server)),
            leader_changes: replica.leader_changes,
            entities: replica.entities,
            held_borders: replica
                .borders
                .iter()
                .filter(|b| b.held > 0 || b.frozen)
                .copied()
                .collect(),
        }
    }
}

impl fmt::Display for Survey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "world {:.12}; tick {} is due\n", self.world, self.tick_due)?;
        writeln!(f, "region\ttick\tlag\tentities\tleader\tchanges\tvoting\tnotes")?;
        self.regions.iter().try_for_each(|row| writeln!(f, "{row}"))?;
        if !self.unreachable.is_empty() {
            writeln!(f, "\nunreachable: {}", listed(&self.unreachable))?;
        }
        self.evidence.iter().try_for_each(|Proof { region, offence, culprits }| {
            let by = if culprits.is_empty() { "its group".into() } else { listed(culprits) };
            writeln!(f, "PROVEN: {offence} in region {region}, by {by}")
        })
    }
}

impl fmt::Display for RegionRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { region, replicas, .. } = self;
        let Some(progress) = &self.progress else {
            return write!(f, "{region}\t\t\t\t\t\t0/{}\tno replica answers", replicas.len());
        };
        let mut notes = Vec::from_iter((!self.quorum).then(|| "NO QUORUM".to_owned()));
        for BorderStatus { neighbour, held, frozen, .. } in &progress.held_borders {
            let border = if *frozen { "frozen border" } else { "border" };
            notes.push(format!("{held} held at the {border} with {neighbour}"));
        }
        for ReplicaRow { server, standing, .. } in replicas {
            let unwell = standing.filter(|standing| *standing != Standing::Voting);
            notes.extend(unwell.map(|s| format!("{server} is {}", word(s).replace('_', " "))));
        }
        let Progress { tick, lag_ticks, leader, leader_changes, entities, .. } = progress;
        let voting = replicas.iter().filter(|row| row.standing == Some(Standing::Voting)).count();
        write!(
            f,
            "{region}\t{tick}\t{lag_ticks}\t{entities}\t{}\t{leader_changes}",
            listed(leader)
        )?;
        write!(f, "\t{voting}/{}\t{}", replicas.len(), notes.join("; "))
    }
}

#[cfg(test)]
mod tests;
