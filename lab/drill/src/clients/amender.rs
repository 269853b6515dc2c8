//! Drafts, signs and submits the scenario's amendments, one after another, with the code of `baton amend`.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use baton_amend::{Change, Conditions, NewServer, Submitter, review};
use baton_client::{Client, Report};
use baton_console::OutcomeUnknown;
use baton_protocol::{Agency, AgencyId, AmendmentError, RegionId, ServerId};
use baton_setup::Draft;
use baton_transport::now;

use super::{ThreadContext, station::GLANCE};
use crate::{
    Stage,
    measure::Amended,
    scenario::{self, Harm, Newcomer, Subject},
};

const PATIENCE: Duration = Duration::from_secs(3);

struct Amender<'a> {
    context: &'a ThreadContext,
    submitter: Submitter<'a>,
}

/// Returns when all are done or the run is over, with how each went, in the scenario's order.
pub(super) fn run(context: &ThreadContext) -> Result<Vec<Amended>> {
    let stage = context.stage();
    if stage.scenario.amendments.is_empty() {
        return Ok(Vec::new());
    }
    let key = &stage.agency_keys[stage.peaceful_agency(0).index()];
    let client = &Client::connect_to_read(stage.world_for_client(), key)?;
    client.find_new_keys_with(stage.key_finder());
    let submitter = Submitter { client, folder: None, timeout: PATIENCE };
    let (amender, mut all) = (Amender { context, submitter }, BTreeMap::new());
    for (number, amend) in stage.scenario.amendments_in_turn() {
        let due_us = stage.unix_us(stage.scenario.elapsed(amend.at_s));
        let amended = amender.play(number, due_us).with_context(|| format!("amend.{number}"))?;
        all.insert(number, amended);
    }
    Ok(all.into_values().collect())
}

impl Amender<'_> {
    fn play(&self, number: usize, due_us: i64) -> Result<Amended> {
        let mut amended = Amended { due_us, done_us: None, regions: Default::default() };
        if !self.idle_until(due_us) {
            return Ok(amended);
        }
        let draft = self.enact(number)?;
        amended.regions =
            draft.steps().flat_map(|step| step.amendment.seats()).map(|it| it.0).collect();
        if amended.regions.is_empty() {
            amended.regions = self.context.stage().world.region_ids().collect();
        }
        while amended.done_us.is_none()
            && self.idle_until(now().unix_us + GLANCE.as_micros() as i64)
        {
            amended.done_us = self.is_done(&draft)?.then(|| now().unix_us);
        }
        Ok(amended)
    }

    /// Like an operator, it tries again while faults are in the way, and drafts afresh unless the last
    /// draft may yet be enacted.
    fn enact(&self, number: usize) -> Result<Draft> {
        let (mut submitted, mut hindrance) = (None, None);
        loop {
            let attempt =
                submitted.clone().map_or_else(|| self.signed_draft(number), Ok).and_then(|draft| {
                    let outcome = self.submitter.enact(&draft, |_| {
                        ensure!(self.context.is_open(), "the run is over");
                        Ok(())
                    });
                    if outcome.as_ref().is_err_and(|why| why.is::<OutcomeUnknown>()) {
                        submitted = Some(draft.clone());
                    }
                    outcome.map(|()| draft)
                });
            match attempt {
                Err(why) if self.context.is_open() && !why.is::<AmendmentError>() => {
                    tracing::info!("amend.{number} is tried again: {why:#}");
                    hindrance = Some(why);
                    thread::sleep(GLANCE);
                }
                Err(why) if !self.context.is_open() => return Err(hindrance.unwrap_or(why)),
                outcome => return outcome,
            }
        }
    }

    fn signed_draft(&self, number: usize) -> Result<Draft> {
        let (stage, world) = (self.context.stage(), self.submitter.client.world());
        let (reports, clock) = (self.submitter.survey()?, self.submitter.client.clock());
        let conditions = Conditions::new(world, clock.entry(world), &reports);
        let mut draft = change(stage, number)?.draft(world, &conditions)?;
        review(world, &draft)?;
        for (agency, key) in stage.keys_in(world) {
            let is_expelled =
                stage.scenario.amendments[number].does(scenario::Change::Expel, agency);
            if !is_expelled && !lies_at(stage, agency, now().unix_us) {
                draft.sign(world, agency, &key);
            }
        }
        Ok(draft)
    }

    /// Returns false if the run ends first.
    fn idle_until(&self, at_us: i64) -> bool {
        while let (true, Ok(left_us)) = (self.context.is_open(), (at_us - now().unix_us).try_into())
        {
            thread::sleep(GLANCE.min(Duration::from_micros(left_us)));
        }
        self.context.is_open()
    }

    /// Whether every region has adopted the last step, and every seat that was filled votes.
    fn is_done(&self, draft: &Draft) -> Result<bool> {
        let client = self.submitter.client;
        let id = draft.steps().last().unwrap_or(draft).amendment.number();
        let has_adopted = |region| self.context.shared.ledger().edition_at(region, i64::MAX) >= id;
        if !client.world().region_ids().all(has_adopted) {
            return Ok(false);
        }
        let mut filled = BTreeMap::<ServerId, BTreeSet<RegionId>>::new();
        for (region, _, server) in draft.steps().flat_map(|step| step.amendment.seats()) {
            filled.entry(server).or_default().insert(region);
        }
        let reports = client.status(&Vec::from_iter(filled.keys().copied()), PATIENCE).wait()?;
        let votes = |report: &Option<Report>, region: &RegionId| {
            let mut replicas = report.iter().flat_map(|report| &report.replicas);
            replicas.any(|it| it.region == *region && it.is_seated && it.standing.votes())
        };
        Ok(reports.iter().all(|(server, it)| filled[server].iter().all(|region| votes(it, region))))
    }
}

fn change(stage: &Stage, number: usize) -> Result<Change> {
    use scenario::Change::{Admit, Expel, Move, Rekey, Replace};
    let (amend, key) = (&stage.scenario.amendments[number], stage.later_key(number).public());
    let details = |Newcomer { leaver, id, .. }| {
        let (key, address) =
            (stage.server_keys[id.index()].public(), stage.addresses[id.index()].clone());
        (leaver, NewServer { key, address })
    };
    let newcomers =
        stage.scenario.newcomers().into_iter().filter(|it| it.amendment == number).map(details);
    Ok(match (amend.change, &amend.who) {
        (Replace, _) => {
            Change::Replace(newcomers.filter_map(|(leaver, it)| Some((leaver?, it))).collect())
        }
        (Admit, _) => {
            let name = format!("agency-{}", stage.world.edition().agencies().len());
            let agency = Agency { name, key, quotas: stage.scenario.world.quotas.or_defaults() };
            Change::Admit(agency, newcomers.map(|(_, server)| server).collect())
        }
        (Expel, &Some(Subject::Agency(it))) => {
            Change::Expel { agency: AgencyId(it), heir: stage.heir() }
        }
        (Rekey, &Some(Subject::Agency(it))) => Change::Rekey(AgencyId(it), key),
        (Move, &Some(Subject::Region(cell))) => {
            Change::Relocate { region: stage.map.region(cell), beside: None }
        }
        (change, _) => bail!("who {}", change.subject_wanted()),
    })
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
