//! Prometheus metrics: the gateway's own work, and the world as it sees it.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use prometheus::{GaugeVec, Histogram, HistogramOpts, IntCounterVec, Opts, Registry, Result};
use strum::IntoEnumIterator;

use crate::{api, error::Code};

/// A command may wait for as long as it is valid, which is five minutes.
const COMMAND_SECONDS: [f64; 15] =
    [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0, 120.0, 300.0];

pub struct Metrics {
    requests: IntCounterVec,
    commands: IntCounterVec,
    reports: IntCounterVec,
    command_seconds: Histogram,
    leader_changes: IntCounterVec,
    /// Each region's count at the last scrape, which falls when its replicas start again.
    leader_changes_seen: Mutex<BTreeMap<u32, u64>>,
}

impl Metrics {
    pub fn new() -> Self {
        const VALID: &str = "the names are our own";
        let counter = |name, help, labels| IntCounterVec::new(Opts::new(name, help), labels);
        let requests = counter("requests_total", "Requests answered", &["route", "status"]);
        let commands = counter("commands_total", "Commands, by how they ended", &["outcome"]);
        let reports =
            counter("reports_total", "Reports and removals, by how they ended", &["outcome"]);
        let seconds = HistogramOpts::new("command_seconds", "From a command to its answer");
        let changes = "Changes of leader since this gateway was first scraped";
        let changes = counter("region_leader_changes_total", changes, &["region"]);
        let metrics = Self {
            requests: requests.expect(VALID),
            commands: commands.expect(VALID),
            reports: reports.expect(VALID),
            command_seconds: Histogram::with_opts(seconds.buckets(COMMAND_SECONDS.into()))
                .expect(VALID),
            leader_changes: changes.expect(VALID),
            leader_changes_seen: Mutex::default(),
        };
        // Prometheus misses the first rise of a count that it has not seen at zero.
        for outcome in Code::iter().map(Code::word).chain(["applied"]) {
            metrics.commands.with_label_values(&[outcome]);
            metrics.count_reports(outcome, 0);
        }
        ["left_out", "superseded"].into_iter().for_each(|it| metrics.count_reports(it, 0));
        metrics
    }

    fn count_leader_changes(&self, status: &api::Status) {
        let mut seen = self.leader_changes_seen.lock().expect("nothing panics with the lock");
        for api::RegionStatus { region, leader_changes, .. } in
            status.regions.iter().filter(|it| it.tick.is_some())
        {
            let before = seen.insert(*region, *leader_changes).unwrap_or(*leader_changes);
            let counter = self.leader_changes.with_label_values(&[region.to_string()]);
            counter.inc_by(leader_changes.saturating_sub(before));
        }
    }

    pub fn count_request(&self, route: &str, status: &str) {
        self.requests.with_label_values(&[route, status]).inc();
    }

    pub fn count_reports(&self, outcome: &str, rows: usize) {
        self.reports.with_label_values(&[outcome]).inc_by(rows as u64);
    }

    pub fn count_command(&self, outcome: &str, took: Duration) {
        self.commands.with_label_values(&[outcome]).inc();
        self.command_seconds.observe(took.as_secs_f64());
    }
}

/// What readers have in hand.
pub struct Reads {
    pub mirrors: usize,
    pub past_mirrors: usize,
    pub watched_regions: usize,
    pub searches: usize,
    pub starved: usize,
}

/// The gauges are made anew each time, so that a figure which is no longer
/// known is absent and not out of date.
pub fn gather(metrics: &Metrics, reads: Reads, status: &api::Status) -> Result<Registry> {
    let registry = Registry::new_custom(Some("baton_gateway".into()), None)?;
    registry.register(Box::new(metrics.requests.clone()))?;
    registry.register(Box::new(metrics.commands.clone()))?;
    registry.register(Box::new(metrics.reports.clone()))?;
    registry.register(Box::new(metrics.command_seconds.clone()))?;
    metrics.count_leader_changes(status);
    registry.register(Box::new(metrics.leader_changes.clone()))?;
    let is_unwell =
        |it: &&api::RegionStatus| !matches!(it.health(), api::Health::Ok | api::Health::Unknown);
    let gauge = |name: &str, help: &str, labels: &[&str]| {
        let gauge = GaugeVec::new(Opts::new(name, help), labels)?;
        registry.register(Box::new(gauge.clone())).map(|()| gauge)
    };

    for (name, help, count) in [
        ("mirrors", "Regions that the mirror keeps up to date", reads.mirrors),
        (
            "past_mirrors",
            "Further copies of regions, for readers of past ticks",
            reads.past_mirrors,
        ),
        ("watched_regions", "Regions, summed over the open watches", reads.watched_regions),
        ("searches", "Finds that are asking the servers", reads.searches),
        ("regions_without_memory", "Regions that wait for memory to load in", reads.starved),
        (
            "unwell_regions",
            "Regions that are late or out of reach",
            status.regions.iter().filter(is_unwell).count(),
        ),
        ("unreachable_servers", "Servers that do not answer", status.unreachable.len()),
        (
            "behind_with_servers",
            "Servers whose answers this gateway has yet to read",
            status.behind_with.len(),
        ),
    ] {
        gauge(name, help, &[])?.with_label_values::<&str>(&[]).set(count as f64);
    }

    if let Some(clock) = &status.clock {
        let speed = if clock.phase() == api::Phase::Running { clock.speed } else { 0.0 };
        let help = "Exercise seconds in a second of wall time; 0 while the clock stands still";
        gauge("clock_speed", help, &[])?.with_label_values::<&str>(&[]).set(speed);
    }
    if let Some(seconds) = status.clock_error_s {
        let help = "How far this machine's clock is ahead of the servers' time";
        gauge("clock_error_seconds", help, &[])?.with_label_values::<&str>(&[]).set(seconds);
    }

    let by_region = |name, help, value: fn(&api::RegionStatus) -> Option<f64>| -> Result<()> {
        let gauge = gauge(name, help, &["region"])?;
        for (region, value) in status.regions.iter().filter_map(|it| Some((it.region, value(it)?)))
        {
            gauge.with_label_values(&[region.to_string()]).set(value);
        }
        Ok(())
    };
    by_region("region_ok", "Whether it is reachable and on time", |it| {
        (it.health() != api::Health::Unknown).then(|| (it.health() == api::Health::Ok).into())
    })?;
    by_region("region_lag_seconds", "How far it is behind the clock", |it| {
        it.lag_ms.map(|ms| f64::from(ms) / 1e3)
    })?;
    by_region("region_held_borders", "Borders at which entities are held", |it| {
        it.tick.map(|_| it.held_borders.len() as f64)
    })?;
    by_region("region_leader_changes", "As counted since its replicas started", |it| {
        it.tick.map(|_| it.leader_changes as f64)
    })?;

    let help = "1 if the agency met this quota in the last 5 s; /v1/status says how to raise it";
    let throttled = gauge("region_throttled", help, &["region", "agency", "quota"])?;
    for region in &status.regions {
        for api::Throttle { agency, quota, .. } in &region.throttled {
            throttled.with_label_values(&[&region.region.to_string(), agency, quota]).set(1.0);
        }
    }

    let evidence = gauge("evidence", "Verified offences, by culprit", &["server", "agency"])?;
    for api::Server { server, agency } in status.evidence.iter().flat_map(|it| &it.culprits) {
        evidence.with_label_values(&[&server.to_string(), agency]).inc();
    }
    Ok(registry)
}
