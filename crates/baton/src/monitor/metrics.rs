//! A reading as Prometheus metrics. The alerts and the dashboard in `deploy` depend on these names.

use std::sync::Arc;

use baton_group::Path;
use baton_protocol::*;
use baton_transport::now;
use prometheus::{GaugeVec, IntCounterVec, Opts, Registry, core::Collector};
use strum::IntoEnumIterator;

use super::{meters::Meters, reading::Reading};
use crate::{
    output::word,
    view::{agency_name, blame_for},
};

const VALID: &str = "the names are our own";

struct Metrics<'a> {
    registry: Registry,
    world: &'a Arc<World>,
}

pub fn gather(
    world: &Arc<World>,
    me: ServerId,
    meters: &Meters,
    reading: Option<&Reading>,
    healthy: bool,
) -> Registry {
    let registry = Registry::new_custom(Some("baton_server".into()), None).expect(VALID);
    meters.collectors().into_iter().for_each(|it| registry.register(it).expect(VALID));
    let metrics = Metrics { registry, world };
    let info = metrics.gauge("info", "Which server this is", &["server", "agency", "world"]);
    info.with_label_values(&[me.to_string(), metrics.agency(me), world.id().to_string()]).inc();
    metrics.single("healthy", "Whether /healthz says ok", healthy.into());
    if let Some(reading) = reading {
        let age = now().steady - reading.taken.steady;
        metrics.single("reading_age_seconds", "How old these figures are", age.as_secs_f64());
        reading.status.replicas.iter().for_each(|it| _ = meters.list_region(it.region));
        if let Some(phase) = reading.phase(world) {
            metrics.clock(reading, phase);
            metrics.recorders(reading);
        }
        metrics.regions(reading);
        metrics.stalls(&reading.status);
        metrics.throttles(&reading.status);
        metrics.quotas(reading);
        metrics.borders(&reading.status);
        metrics.full_links(&reading.status);
        metrics.incidents(reading);
    }
    metrics.registry
}

impl Metrics<'_> {
    fn clock(&self, reading: &Reading, phase: Phase) {
        let number = reading.clock.agreed(self.world).number();
        let speed = if let Phase::Running { speed } = phase { speed.as_f64() } else { 0.0 };
        self.single("clock_speed", "Times real time, or 0 while the clock stands still", speed);
        self.single("clock_schedule", "The number of the schedule in force", number as f64);
        let is_interrupted = phase == Phase::Interrupted;
        self.single("clock_interrupted", "Whether an outage has stopped it", is_interrupted.into());
        let error = reading.taken.unix_us.saturating_sub(reading.groups_us) as f64 / 1e6;
        self.single(
            "clock_error_seconds",
            "How far this machine's clock is ahead of its groups'",
            error,
        );
    }

    fn regions(&self, reading: &Reading) {
        let gauge = |name, help| self.gauge(name, help, &["region"]);
        let tick = gauge("region_tick", "The newest committed tick");
        let lag = gauge("region_lag_seconds", "For how long the next tick has been due");
        let entities = gauge("region_entities", "Live entities");
        let leading = gauge("region_leading", "Whether this server has the lead");
        let changes = self.counter("region_leader_changes_total", "Changes of leader", "region");
        let standings =
            self.gauge("region_standing", "1 for its standing", &["region", "standing"]);
        for replica in &reading.status.replicas {
            let region = &[replica.region.to_string()];
            let leader = self.world.edition().server_at(replica.region, replica.leader);
            tick.with_label_values(region).set(replica.tick.0.into());
            lag.with_label_values(region).set(reading.lag(self.world, replica).as_secs_f64());
            entities.with_label_values(region).set(replica.entities as f64);
            leading.with_label_values(region).set((leader == Some(reading.status.server)).into());
            changes.with_label_values(region).inc_by(replica.leader_changes);
            for standing in Standing::ALL {
                let sample = standings.with_label_values(&[&region[0], &word(standing)]);
                sample.set((replica.standing == standing).into());
            }
        }
    }

    fn stalls(&self, status: &ServerStatus) {
        let help = "For how long it has committed nothing, or 0 if it is not stalled";
        let seconds = self.gauge("region_stall_seconds", help, &["region"]);
        let reasons =
            self.gauge("region_stall_reason", "1 for why it is stalled", &["region", "reason"]);
        for ReplicaStatus { region, stall, .. } in &status.replicas {
            let (region, stall) = (region.to_string(), stall.as_ref());
            seconds.with_label_values(&[&region]).set(stall.map_or(0, |it| it.seconds).into());
            for reason in StallReason::ALL {
                let sample = reasons.with_label_values(&[&region, &word(reason)]);
                sample.set(stall.is_some_and(|it| it.reason == reason).into());
            }
        }
    }

    fn throttles(&self, status: &ServerStatus) {
        let help =
            "1 if the agency met this quota in the last 5 s; `baton status` says how to raise it";
        let gauge = self.gauge("region_throttled", help, &["region", "agency", "quota"]);
        // Our own agency is always listed, so that an operator can tell calm from a missing metric.
        let agency = self.world.edition().agency_of(status.server);
        let ours = Quota::ALL.map(|quota| Throttle { agency, quota });
        for ReplicaStatus { region, throttled, .. } in &status.replicas {
            for throttle @ Throttle { agency, quota } in ours.iter().chain(throttled) {
                let labels = [region.to_string(), agency_name(self.world, *agency), word(quota)];
                gauge.with_label_values(&labels).set(throttled.contains(throttle).into());
            }
        }
    }

    fn recorders(&self, reading: &Reading) {
        let (world, entry) = (self.world, reading.clock.entry(self.world));
        let (ours, recorders) =
            (world.edition().agency_of(reading.status.server), &entry.annex.recorders);
        let holds = entry.holds(world);
        let mut at_risk =
            recorders.named().filter(|it| recorders.is_at_risk(holds, it, entry.reached));
        let help = "1 if a recorder of our agency is behind by a quarter of its hold";
        self.single("recorder_at_risk", help, at_risk.any(|it| it.terms.agency == ours).into());
        let help =
            "1 if all the recorders of some region are, so that the world is or will be held";
        self.single("recorders_will_hold", help, entry.held_at(world).is_some().into());
        self.single(
            "recorders_named",
            "How many recorders are named",
            recorders.named().count() as f64,
        );
    }

    fn quotas(&self, reading: &Reading) {
        let help = "The part of a quota that is in use, in the region where that is largest";
        let gauge = self.gauge("quota_used_ratio", help, &["agency", "quota"]);
        for ((agency, quota), part) in &reading.quota_use {
            gauge.with_label_values(&[agency_name(self.world, *agency), word(quota)]).set(*part);
        }
    }

    fn borders(&self, status: &ServerStatus) {
        let gauge = |name, help| self.gauge(name, help, &["region", "neighbour"]);
        let open = gauge("border_open", "Crossings that are not yet settled");
        let held = gauge("border_held", "Entities that are held at the border");
        let severed = gauge("border_severed", "Whether the neighbour has forked");
        for replica in &status.replicas {
            for border in &replica.borders {
                let sides = &[replica.region.to_string(), border.neighbour.to_string()];
                open.with_label_values(sides).set(border.open as f64);
                held.with_label_values(sides).set(border.held as f64);
                severed.with_label_values(sides).set(border.severed.into());
            }
        }
    }

    fn full_links(&self, status: &ServerStatus) {
        let help = "The queue on an agency's link, while that makes this server hold traffic back";
        let gauge = self.gauge("full_link_queue_seconds", help, &["agency", "direction"]);
        for (link, queue_ms) in &status.full_links {
            let (agency, direction) = blame_for(self.world, status.server, *link);
            let sample = gauge.with_label_values(&[&agency_name(self.world, agency), direction]);
            sample.set(sample.get().max(f64::from(*queue_ms) / 1e3));
        }
    }

    fn incidents(&self, reading: &Reading) {
        let labels = ["server", "agency", "offence"];
        let proofs = self.gauge("evidence", "Proofs of misbehaviour, by culprit", &labels);
        let proven = reading.status.evidence.iter().flat_map(|it| it.standing_offences(self.world));
        let mut offences = Vec::from_iter(proven);
        for logged in reading.clock.entry(self.world).annex.convictions.standing(self.world) {
            if offences.iter().all(|it| it.server != logged.server) {
                offences.push(logged);
            }
        }
        for Offence { server, kind, .. } in offences {
            let labels = [server.to_string(), self.agency(server), kind.name().into()];
            proofs.with_label_values(&labels).inc();
        }
        let paths = self.counter("paths_total", "How often each rarer path was taken", "path");
        for path in Path::iter() {
            let taken = reading.paths.get(&path).copied().unwrap_or(0);
            paths.with_label_values(&[<&str>::from(path)]).inc_by(taken);
        }
    }

    fn agency(&self, server: ServerId) -> String {
        agency_name(self.world, self.world.edition().agency_of(server))
    }

    fn single(&self, name: &str, help: &str, value: f64) {
        self.gauge(name, help, &[]).with_label_values::<&str>(&[]).set(value);
    }

    fn gauge(&self, name: &str, help: &str, labels: &[&str]) -> GaugeVec {
        self.register(GaugeVec::new(Opts::new(name, help), labels).expect(VALID))
    }

    fn counter(&self, name: &str, help: &str, label: &str) -> IntCounterVec {
        self.register(IntCounterVec::new(Opts::new(name, help), &[label]).expect(VALID))
    }

    fn register<T: Collector + Clone + 'static>(&self, metric: T) -> T {
        self.registry.register(Box::new(metric.clone())).expect(VALID);
        metric
    }
}

#[cfg(test)]
mod tests;
