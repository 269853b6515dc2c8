//! Puts a run's report together.

use baton_audit::{Breach, CommandCounts, Findings, Violation};
use baton_protocol::AgencyId;
use rayon::prelude::*;

use crate::{
    Stage,
    clients::{Driven, Harvest, Tally},
    faults::Episode,
    measure::Measure,
    report::{Cost, DriverReport, FaultReport, LinksReport, Report, ReportCounts, ServerCost},
    scenario::Harm,
};

/// `inside` has each fault's acts and its worst honest server, or is `None` if the servers ran
/// elsewhere.
pub(super) fn report(
    stage: &Stage,
    harvest: Harvest,
    episodes: &[Episode],
    cost: Cost,
    links: Option<LinksReport>,
    mut problems: Vec<String>,
    inside: Option<(Vec<u64>, Vec<ServerCost>)>,
) -> Report {
    let Harvest { ledger, feeds, mut findings, drivers, amendments, whole_us, closed_us, failures } =
        harvest;
    let measure = Measure { ledger: &ledger, closed_us };
    let mut commands = Tally::default();
    let drivers = Vec::from_iter(drivers.into_iter().map(|driven| {
        let report = driver(stage, &measure, &driven);
        commands.add(driven.tally);
        report
    }));
    let fault = |episode: &Episode| FaultReport {
        acts: inside.as_ref().map(|(acts, _)| acts[episode.number]),
        worst_honest_server: inside.as_ref().map(|(_, it)| it[episode.number]).unwrap_or_default(),
        whole_ms: (whole_us.get(&episode.number))
            .map(|at_us| (at_us - episode.window.end_us) as f64 / 1e3),
        ..measure.fault(episode, episodes)
    };
    // Each of these reads every crossing or every report, which takes minutes at full size.
    let (timed, in_stampede) = (stage.timed(), |id| stage.census.in_stampede(id));
    let ((flow, phases), (feeds, faults)) = rayon::join(
        || rayon::join(|| measure.flow(timed, in_stampede), || measure.phases(timed, in_stampede)),
        || {
            rayon::join(
                || feeds.report(stage, commands.reports, closed_us),
                || episodes.par_iter().map(fault).collect::<Vec<_>>(),
            )
        },
    );
    problems.extend(failures.iter().map(|failure| format!("{failure:#}")));
    for (episode, fault) in episodes.iter().zip(&faults) {
        if episode.fault.harm == Harm::Lie && fault.acts == Some(0) {
            let (number, what) = (episode.number, &fault.what);
            problems.push(format!("fault {number} ({what}) had no acts, so it tested nothing"));
        }
    }
    for (number, _) in amendments.iter().enumerate().filter(|(_, it)| it.done_us.is_none()) {
        problems.push(format!("amendment {number} was not done when the drain ended"));
    }
    // That the audit had nothing to go on is no broken promise, but it is no pass either.
    let unchecked = findings.violations.extract_if(.., |v| v.kind == Breach::Uncheckable);
    problems.extend(unchecked.map(|violation| violation.message));
    let mut violations = std::mem::take(&mut findings.violations);
    violations.extend(reuses(stage, &findings, episodes));
    let entries = stage.scenario.clock.iter().zip(&stage.clock.windows);
    let mut report = Report {
        name: stage.scenario.name.clone(),
        seed: stage.scenario.seed,
        ok: violations.is_empty() && problems.is_empty(),
        violations,
        problems,
        entities: if stage.has_guests { findings.entities } else { stage.census.total() },
        regions: stage.world.regions().len(),
        servers: stage.world.first_edition().servers().len(),
        ticks_checked: findings.ticks_checked.into(),
        flow,
        stampede_bystander_tick_lag_ms: measure.stampede_bystander_tick_lag_ms(stage),
        phases,
        commands: CommandCounts {
            lost: findings.commands.sent.lost,
            unchecked: findings.commands.sent.unchecked,
            ..commands.counts(&ledger.sieges)
        },
        command_ms: commands.latency(&ledger.sieges, &ledger.schedule),
        feeds,
        drivers,
        throttled: ledger.throttled.clone(),
        faults,
        amendments: amendments.iter().map(|amended| measure.amendment(amended)).collect(),
        clock: entries
            .map(|(entry, window)| measure.clock(entry.speed, *window, episodes))
            .collect(),
        cost,
        links,
        expect: Vec::new(),
        audit: Some(findings),
    };
    report.hold_against(&stage.scenario.expect);
    report
}

fn driver(stage: &Stage, measure: &Measure, driven: &Driven) -> DriverReport {
    let (Driven { regions, tally, judge_behind_us }, ledger) = (driven, measure.ledger);
    DriverReport {
        tick_lag_ms: measure.tick_lag_ms(stage.timed(), regions.iter().copied()),
        command_ms: tally.latency(&ledger.sieges, &ledger.schedule),
        offer_lag_ms: tally.offer_lags.latency(),
        answer_lag_ms: tally.answer_lags.latency(),
        reports: ReportCounts {
            per_s: tally.reports.applied as f64 / stage.scenario.duration_s,
            ..tally.reports
        },
        judge_behind_s: *judge_behind_us as f64 / 1e6,
    }
}

/// The audit cannot tell a guest's command that was applied twice from two commands with one id, so
/// it only counts them. But an honest client never gives two the same id.
fn reuses(stage: &Stage, findings: &Findings, episodes: &[Episode]) -> Vec<Violation> {
    let liars = episodes.iter().filter(|it| it.fault.is_siege()).flat_map(|it| &it.who);
    let hostile = Vec::from_iter(liars.map(|liar| stage.world.edition().agency_of(*liar)));
    let violation = |(agency, count): (&AgencyId, &u64)| Violation {
        kind: Breach::AppliedTwice,
        promise: Breach::AppliedTwice.promise(),
        entity: None,
        region: None,
        tick: None,
        message: format!("{count} commands of agency {agency} took effect with an id already used"),
    };
    findings.reused_ids.iter().filter(|(it, _)| !hostile.contains(it)).map(violation).collect()
}
