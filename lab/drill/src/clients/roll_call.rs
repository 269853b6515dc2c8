//! After a fault is undone, asks the servers how they are until every seat votes again.
//!
//! Certificates cannot show that, since each has only the first 2f+1 votes.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::Result;
use baton_client::{News, Report};
use baton_protocol::{ReplicaStatus, ServerId, Tick};
use baton_transport::now;

use super::{Shared, ThreadContext, station::Station};
use crate::measure::HEALED_TICKS;

const IDLE_GAP: Duration = Duration::from_millis(10);
const CALL_GAP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);

/// The faults that have been undone, by number.
#[derive(Default)]
pub struct Recoveries {
    /// Each region's newest tick at the undoing, until every seat votes.
    awaited: BTreeMap<usize, Vec<Tick>>,
    /// When every seat voted again.
    pub whole_us: BTreeMap<usize, i64>,
}

impl Recoveries {
    pub(super) fn await_after(&mut self, fault: usize, newest_ticks: Vec<Tick>) {
        self.awaited.insert(fault, newest_ticks);
    }

    pub(super) fn are_over(&self) -> bool {
        self.awaited.is_empty()
    }
}

pub(super) fn run(context: &ThreadContext) -> Result<()> {
    let (stage, shared) = (context.stage(), &context.shared);
    let mut station = Station::reader(stage, stage.peaceful_agency(0), None)?;
    let everyone = || Vec::from_iter(stage.world.edition().server_ids());
    if !stage.scenario.faults.is_empty() {
        // Connect in advance, so that no handshake is timed.
        station.session.status(now(), &everyone(), PATIENCE)?;
    }
    // Only the absent are asked again, to keep these questions out of the servers' cost.
    let mut absent = Vec::new();
    let mut next_call = Instant::now();
    while context.is_open() {
        station.turn(IDLE_GAP);
        while station.session.next_update().is_some() {}
        let awaited = shared.recoveries().awaited.clone();
        let Some(undone_at) = awaited.values().max().filter(|_| Instant::now() >= next_call) else {
            continue;
        };
        let mut call = |servers| {
            let needed = ticks_needed(shared, undone_at);
            call_roll(context, &mut station, servers, &needed)
        };
        let were_some_absent = !absent.is_empty();
        absent = call(if were_some_absent { absent } else { everyone() })?;
        let answered_us = now().unix_us;
        if were_some_absent && absent.is_empty() {
            // Another fault may have taken one of the others meanwhile.
            absent = call(everyone())?;
        }
        if absent.is_empty() {
            let mut recoveries = shared.recoveries();
            for fault in awaited.into_keys() {
                recoveries.awaited.remove(&fault);
                recoveries.whole_us.insert(fault, answered_us);
            }
        } else {
            next_call = Instant::now() + CALL_GAP;
        }
    }
    Ok(())
}

/// By region, the tick that a replica has if it takes part: one that is level with its group, and
/// was committed after the undoing, unless none has been due.
fn ticks_needed(shared: &Shared, undone_at: &[Tick]) -> Vec<Tick> {
    let due = shared.ledger().schedule.tick_at(now().unix_us);
    let needed = |(newest, then): (Tick, &Tick)| {
        Tick(newest.0.saturating_sub(HEALED_TICKS)).max(then.next().min(due))
    };
    shared.newest_ticks().into_iter().zip(undone_at).map(needed).collect()
}

/// Those of these servers that have a seat which does not vote.
fn call_roll(
    context: &ThreadContext,
    station: &mut Station,
    mut servers: Vec<ServerId>,
    needed: &[Tick],
) -> Result<Vec<ServerId>> {
    let world = station.session.world().clone();
    let edition = world.edition();
    servers.retain(|server| edition.hosted_by(*server).next().is_some());
    let ticket = station.session.status(now(), &servers, PATIENCE)?;
    let Some(News::Status(_, reports)) = station.outcome(ticket, context) else {
        return Ok(servers);
    };
    if world.edition().id() != edition.id() {
        return Ok(world.edition().server_ids().collect());
    }
    let is_present = |server: ServerId, report: &Report| {
        edition.hosted_by(server).all(|region| {
            let votes = |it: &ReplicaStatus| {
                it.region == region && it.standing.votes() && it.tick >= needed[region.index()]
            };
            report.replicas.iter().any(votes)
        })
    };
    let absent = reports.iter().filter(|(server, report)| {
        !report.as_ref().is_some_and(|report| is_present(*server, report))
    });
    Ok(absent.map(|(server, _)| *server).collect())
}
