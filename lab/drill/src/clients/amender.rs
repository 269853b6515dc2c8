//! Drafts, signs and submits the scenario's amendments as operators would, one after another.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use baton_client::{News, Report};
use baton_protocol::{AgencyId, Amendment, Commit, EditionId, RegionId, ServerId};
use baton_setup::{Draft, replacing};
use baton_transport::now;

use super::{
    ThreadContext,
    station::{GLANCE, Station},
};
use crate::{
    Stage,
    measure::Amended,
    scenario::{Harm, Newcomer},
};

const PATIENCE: Duration = Duration::from_secs(5);

struct Amender<'a> {
    context: &'a ThreadContext,
    station: Station,
}

/// Returns when all are done or the run is over, with how each went, in the scenario's order.
pub(super) fn run(context: &ThreadContext) -> Result<Vec<Amended>> {
    let stage = context.stage();
    let station = Station::reader(stage, stage.peaceful_agency(0), None)?;
    let (mut amender, mut all) = (Amender { context, station }, BTreeMap::new());
    for (number, amend) in stage.scenario.amendments_in_turn() {
        let due_us = stage.unix_us(stage.scenario.elapsed(amend.at_s));
        let amended = amender.play(number, due_us).with_context(|| format!("amend.{number}"))?;
        all.insert(number, amended);
    }
    Ok(all.into_values().collect())
}

impl Amender<'_> {
    fn play(&mut self, number: usize, due_us: i64) -> Result<Amended> {
        let (stage, world) = (self.context.stage(), self.station.session.world().clone());
        let mut amended = Amended { due_us, done_us: None, regions: Default::default() };
        if !self.idle_until(due_us) {
            return Ok(amended);
        }
        let mut newcomers = stage.scenario.newcomers();
        newcomers.retain(|newcomer| newcomer.amendment == number);
        let details = |&Newcomer { leaver, id, .. }: &Newcomer| {
            (leaver, stage.server_keys[id.index()].public(), stage.addresses[id.index()].clone())
        };
        let clauses = replacing(world.edition(), newcomers.iter().map(details));
        let mut draft = Draft::new(Amendment::to(world.edition(), clauses));
        for agency in world.edition().agency_ids().filter(|it| !lies_at(stage, *it, due_us)) {
            let seal = draft.amendment.seal(&world, &stage.agency_keys[agency.index()]);
            draft.seals.insert(agency, seal);
        }
        amended.regions = draft.amendment.reseated().collect();
        let edition = draft.amendment.number();
        let Some(closings) = self.closings(&draft.amendment)? else { return Ok(amended) };
        self.station.session.submit_bill(Arc::new(draft.into_bill(closings)))?;

        let newcomers = Vec::from_iter(newcomers.iter().map(|newcomer| newcomer.id));
        while self.idle_until(now().unix_us + GLANCE.as_micros() as i64) {
            if self.is_done(edition, &newcomers)? {
                return Ok(Amended { done_us: Some(now().unix_us), ..amended });
            }
        }
        Ok(amended)
    }

    /// Returns false if the run ends first.
    fn idle_until(&mut self, at_us: i64) -> bool {
        while let (true, Ok(left_us)) = (self.context.is_open(), (at_us - now().unix_us).try_into())
        {
            self.station.turn(GLANCE.min(Duration::from_micros(left_us)));
        }
        self.context.is_open()
    }

    /// A commit by each roster that has been changed before, or `None` if the run ends first.
    fn closings(&mut self, amendment: &Amendment) -> Result<Option<Vec<Arc<Commit>>>> {
        let stage = self.context.stage();
        let edition = stage.world.edition();
        let needed = amendment.closings_needed(edition);
        let mut station = Station::reader(stage, stage.peaceful_agency(0), None)?;
        for region in &needed {
            station.session.subscribe(*region, None)?;
        }
        let mut commits = BTreeMap::new();
        while commits.len() < needed.len() && self.context.is_open() {
            station.turn(GLANCE);
            while let Some(update) = station.session.next_update() {
                if let News::Block(_, block) = update.news
                    && block.header().edition >= edition.roster_since(block.region())
                {
                    commits.insert(block.region(), block.certified.commit.clone());
                }
            }
        }
        Ok(self.context.is_open().then(|| commits.into_values().collect()))
    }

    /// Whether every region has adopted the edition, and the newcomers vote in all their seats.
    fn is_done(&mut self, id: EditionId, newcomers: &[ServerId]) -> Result<bool> {
        let world = self.station.session.world().clone();
        let has_adopted = |region| self.context.shared.ledger().edition_at(region, i64::MAX) >= id;
        let Some(edition) = world.edition_named(id).filter(|_| world.region_ids().all(has_adopted))
        else {
            return Ok(false);
        };
        let ticket = self.station.session.status(now(), newcomers, PATIENCE)?;
        let Some(News::Status(_, reports)) = self.station.outcome(ticket, self.context) else {
            return Ok(false);
        };
        let votes = |report: &Option<Report>, region: RegionId| {
            let mut replicas = report.iter().flat_map(|report| &report.replicas);
            replicas.any(|it| it.region == region && it.is_seated && it.standing.votes())
        };
        Ok(reports
            .iter()
            .all(|(server, it)| edition.hosted_by(*server).all(|region| votes(it, region))))
    }
}

/// A fault that is aimed at a leader does not count, since it is not known whose that will be.
fn lies_at(stage: &Stage, agency: AgencyId, at_us: i64) -> bool {
    let (scenario, agencies) = (&stage.scenario, stage.scenario.agencies_of_servers());
    scenario.faults.iter().zip(&stage.cast).any(|(fault, cast)| {
        fault.harm == Harm::Lie
            && stage.window(scenario.span(fault.at_s, fault.for_s)).holds(at_us)
            && cast.iter().flatten().any(|liar| agencies[liar.index()] == agency)
    })
}
