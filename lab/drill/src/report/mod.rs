//! What a run found. The names are a public contract, set out in `scenarios/README.md`.

mod feeds;
mod latency;
mod phases;
mod summary;

use std::collections::BTreeMap;

use baton_audit::CommandCounts;
pub use feeds::{FeedReport, ReportCounts};
pub use latency::Latency;
pub use phases::{GroupReport, HandoffSteps, Phases, TickSpread};
use serde::Serialize;
use serde_json::Value;

use crate::scenario::{Bound, Scenario};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub ok: bool,
    pub violations: Vec<baton_audit::Violation>,
    /// Why the run cannot be taken as made and checked, such as a server that crashed.
    pub problems: Vec<String>,
    pub entities: u64,
    pub regions: usize,
    pub servers: usize,
    pub ticks_checked: u64,
    #[serde(flatten)]
    pub flow: Flow,
    pub stampede_bystander_tick_lag_ms: Latency,
    pub phases: Phases,
    pub commands: CommandCounts,
    pub command_ms: Latency,
    #[serde(flatten)]
    pub feeds: FeedReport,
    /// In order of their parts. A run with no `--drivers` has one.
    pub drivers: Vec<DriverReport>,
    /// By agency: how often a region ended a tick with one of its budgets used up.
    pub throttled: std::collections::BTreeMap<baton_protocol::AgencyId, u64>,
    pub faults: Vec<FaultReport>,
    pub amendments: Vec<AmendmentReport>,
    pub clock: Vec<ClockReport>,
    pub cost: Cost,
    /// Absent unless links were imitated.
    pub links: Option<LinksReport>,
    pub expect: Vec<Expectation>,
    /// The audit's own counts, which take in the warm-up and the drain.
    pub audit: Option<baton_audit::Findings>,
}

/// How ticks and crossings went.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Flow {
    pub handoffs: Handoffs,
    pub handoff_ms: Latency,
    pub transfer_ms: Latency,
    pub reopened_ms: Latency,
    /// By the second of the timed part in which each crossing was due.
    pub handoff_ms_by_second: Vec<Latency>,
    pub stampede_handoff_ms: Latency,
    pub background_handoff_ms: Latency,
    pub tick_lag_ms: Latency,
    pub leader_changes: u64,
    pub failed_rounds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Handoffs {
    pub done: u64,
    pub refused: u64,
    pub abandoned: u64,
    pub open_at_end: u64,
    pub per_s: f64,
    pub peak_per_s: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultReport {
    pub what: String,
    pub servers: Vec<baton_protocol::ServerId>,
    /// Absent if the servers ran on other machines.
    pub acts: Option<u64>,
    pub regions_hit: usize,
    pub leader_changes: u64,
    pub replaced_ms: Option<f64>,
    pub longest_stall_ms: Option<f64>,
    pub handoff_ms: Latency,
    pub bystander_tick_lag_ms: Latency,
    pub heal_ms: Option<f64>,
    pub whole_ms: Option<f64>,
    pub worst_honest_server: ServerCost,
}

/// What one driver's own clients saw. Its observers and its commanders read the same ticks, so if only one kind is
/// late, the servers are not.
#[derive(Clone, Debug, Serialize)]
pub struct DriverReport {
    pub tick_lag_ms: Latency,
    pub command_ms: Latency,
    pub offer_lag_ms: Latency,
    pub answer_lag_ms: Latency,
    pub reports: ReportCounts,
    pub judge_behind_s: f64,
}

/// One `[[amend]]`, until it is done, in the regions that it changes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct AmendmentReport {
    pub done_ms: Option<f64>,
    pub longest_stall_ms: Option<f64>,
    pub handoff_ms: Latency,
}

/// One `[[clock]]`, from its start until 2 s after its end.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ClockReport {
    pub speed: f64,
    /// These two are absent unless it is a pause.
    pub overrun_ticks: Option<u32>,
    pub resume_ms: Option<f64>,
    pub tick_lag_ms: Latency,
    pub leader_changes: u64,
}

/// What one server spent. The figures are absent if no such server ran on this machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ServerCost {
    pub cores: Option<f64>,
    pub rss_mb: Option<f64>,
    pub disk_mb_per_s: Option<f64>,
}

impl ServerCost {
    /// The higher of each figure.
    pub fn worst(self, other: Self) -> Self {
        let higher = |a: Option<f64>, b: Option<f64>| a.into_iter().chain(b).reduce(f64::max);
        Self {
            cores: higher(self.cores, other.cores),
            rss_mb: higher(self.rss_mb, other.rss_mb),
            disk_mb_per_s: higher(self.disk_mb_per_s, other.disk_mb_per_s),
        }
    }
}

/// Of all the servers together. A figure is absent if the servers ran on other machines.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Cost {
    pub server_cores: Option<f64>,
    /// Of the clients that command, feed and watch. Absent if drivers elsewhere ran them.
    pub client_cores: Option<f64>,
    pub server_rss_mb: Option<f64>,
    pub net_mb_per_s: Option<f64>,
    pub net: NetCost,
    pub busiest_agency_mbit_s: Option<f64>,
    /// What each agency's servers sent to clients and to other agencies.
    pub agency_mbit_s: BTreeMap<baton_protocol::AgencyId, f64>,
    pub disk_mb_per_s: Option<f64>,
}

/// The parts of `net_mb_per_s`.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct NetCost {
    pub between_servers: Option<f64>,
    pub to_clients: Option<f64>,
    pub from_clients: Option<f64>,
}

/// The imitated links' own account of the timed part.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LinksReport {
    /// Packets that found a queue full.
    pub dropped: u64,
    /// Packets that a `lose` took.
    pub lost: u64,
    /// For each packet that arrived, the most that the imitation can have added to its journey.
    pub late_ms: Latency,
}

/// One bound of `[expect]`, held against the report.
#[derive(Clone, Debug, Serialize)]
pub struct Expectation {
    pub key: String,
    pub min: Option<f64>,
    pub max: Option<f64>,
    pub value: Option<f64>,
    pub met: bool,
}

impl Report {
    /// For a run that has no figures.
    pub fn unmade(scenario: &Scenario, problem: &str) -> Self {
        let (name, seed) = (scenario.name.clone(), scenario.seed);
        Self { name, seed, problems: vec![problem.to_owned()], ..Self::default() }
    }

    /// 0 if every promise held, 1 if one broke, 2 if the run could not be made or checked, and
    /// 3 if the promises held but something was still unfinished after the drain.
    pub fn exit_code(&self) -> u8 {
        let unfinished = self.flow.handoffs.open_at_end + self.commands.unanswered;
        match (self.violations.is_empty(), self.problems.is_empty()) {
            (false, _) => 1,
            (true, false) => 2,
            (true, true) if unfinished > 0 => 3,
            (true, true) => 0,
        }
    }

    pub(crate) fn has_figure(key: &str, scenario: &Scenario) -> bool {
        let clock = vec![ClockReport::default(); scenario.clock.len()];
        let (faults, links) =
            (vec![FaultReport::default(); scenario.faults.len()], Some(LinksReport::default()));
        let amendments = vec![AmendmentReport::default(); scenario.amendments.len()];
        let blank = Self { faults, amendments, clock, links, ..Self::default() };
        let is_figure = |v: &Value| v.is_number() || v.is_null() || v.is_boolean() || v.is_array();
        at(&blank.json(), key).is_some_and(is_figure)
    }

    pub(crate) fn hold_against(&mut self, bounds: &BTreeMap<String, Bound>) {
        let json = self.json();
        let judge = |(key, &Bound { min, max }): (&String, &Bound)| {
            let value = figure(&json, key);
            let allowed = min.unwrap_or(f64::MIN)..=max.unwrap_or(f64::MAX);
            let met = value.is_some_and(|value| allowed.contains(&value));
            Expectation { key: key.clone(), min, max, value, met }
        };
        self.expect = bounds.iter().map(judge).collect();
    }

    fn json(&self) -> Value {
        serde_json::to_value(self).expect("a report's keys are all strings")
    }
}

fn at<'a>(report: &'a Value, key: &str) -> Option<&'a Value> {
    report.pointer(&format!("/{}", key.replace('.', "/")))
}

/// `None` for a figure of an empty sample. A list stands for its length.
fn figure(report: &Value, key: &str) -> Option<f64> {
    match at(report, key)? {
        Value::Array(list) => Some(list.len() as f64),
        Value::Bool(holds) => Some(f64::from(*holds)),
        value => value.as_f64(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_on_an_empty_sample_is_missed() {
        let mut report = Report { entities: 5, ..Report::default() };
        let bound = |key: &str| (key.to_owned(), Bound { min: Some(0.0), max: Some(5.0) });
        report.hold_against(&[bound("entities"), bound("handoff_ms.p99")].into());
        let met: Vec<_> = report.expect.iter().map(|bound| bound.met).collect();
        assert_eq!(met, [true, false]);
        assert_eq!(report.exit_code(), 0, "a missed bound is not a broken promise");
    }

    #[test]
    fn anything_unfinished_exits_with_3_unless_there_is_worse() {
        let [mut open, mut unanswered] = [(); 2].map(|()| Report::default());
        open.flow.handoffs.open_at_end = 1;
        unanswered.commands.unanswered = 1;
        assert_eq!([open.exit_code(), unanswered.exit_code()], [3, 3]);
        open.problems.push("a server crashed".into());
        assert_eq!(open.exit_code(), 2);
    }
}
