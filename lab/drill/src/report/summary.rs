//! The report, for a person to read.

use std::fmt::{self, Display, Formatter};

use super::{
    AmendmentReport, ClockReport, Expectation, FaultReport, Latency, LinksReport, NetCost, Report,
};

/// Links that were later than this at the 99th percentile have spoilt the run's latencies.
const LINKS_LATE_MS_MAX: f64 = 2.0;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { name, entities, regions, servers, .. } = self;
        writeln!(f, "{name}: {entities} entities in {regions} regions on {servers} servers\n")?;
        self.latencies(f)?;
        self.counts(f)?;
        for (number, fault) in self.faults.iter().enumerate() {
            write!(f, "\nfault {number}, {fault}")?;
        }
        for (number, amendment) in self.amendments.iter().enumerate() {
            write!(f, "\namendment {number}, {amendment}")?;
        }
        for (number, entry) in self.clock.iter().enumerate() {
            write!(f, "\nclock {number}, {entry}")?;
        }
        if !self.expect.is_empty() {
            writeln!(f)?;
        }
        self.expect.iter().try_for_each(|bound| writeln!(f, "{bound}"))?;
        self.verdict(f)
    }
}

impl Report {
    fn latencies(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let flow = &self.flow;
        let mut rows = vec![("handoff", flow.handoff_ms)];
        if flow.stampede_handoff_ms.count > 0 {
            rows.push(("  stampede", flow.stampede_handoff_ms));
            rows.push(("  background", flow.background_handoff_ms));
        }
        rows.push(("transfer", flow.transfer_ms));
        rows.extend(Some(("reopened", flow.reopened_ms)).filter(|(_, it)| it.count > 0));
        rows.push(("tick lag", flow.tick_lag_ms));
        let bystanders = ("  bystanders", self.stampede_bystander_tick_lag_ms);
        rows.extend(Some(bystanders).filter(|(_, it)| it.count > 0));
        rows.push(("command", self.command_ms));
        rows.extend(Some(("report", self.feeds.report_ms)).filter(|(_, it)| it.count > 0));
        writeln!(
            f,
            "{:<12} {:>9} {:>9} {:>9} {:>9} {:>10}",
            "ms", "p50", "p99", "p99.9", "max", "count"
        )?;
        for (label, Latency { p50, p99, p999, max, count }) in rows {
            let [p50, p99, p999, max] = [p50, p99, p999, max].map(figure);
            writeln!(f, "{label:<12} {p50:>9} {p99:>9} {p999:>9} {max:>9} {count:>10}")?;
        }
        Ok(())
    }

    fn counts(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let super::Handoffs { done, refused, abandoned, open_at_end, per_s, peak_per_s } =
            self.flow.handoffs;
        write!(f, "\nhandoffs   {done} done ({per_s:.0} a second, {peak_per_s} at the peak), ")?;
        writeln!(f, "{refused} refused, {abandoned} abandoned, {open_at_end} open")?;
        let super::CommandCounts { offered, acknowledged, rejected, unanswered, lost, unchecked } =
            self.commands;
        write!(f, "commands   {offered} offered, {acknowledged} acknowledged, ")?;
        writeln!(
            f,
            "{rejected} rejected, {unanswered} unanswered, {lost} lost, {unchecked} unchecked"
        )?;
        let super::Flow { leader_changes, failed_rounds, .. } = self.flow;
        writeln!(f, "leaders    {leader_changes} changes, {failed_rounds} failed rounds")?;
        write!(f, "{}", self.feeds)?;
        for (agency, ticks) in &self.throttled {
            writeln!(f, "throttled  agency {agency}, in {ticks} ticks of its regions")?;
        }
        writeln!(f, "servers    {}", self.cost)?;
        if let Some(cores) = self.cost.client_cores {
            writeln!(f, "clients    {cores:.2} cores")?;
        }
        if let Some(busiest) = self.cost.busiest_agency_mbit_s {
            let NetCost { between_servers, to_clients, from_clients } = self.cost.net;
            let [between, to, from] = [between_servers, to_clients, from_clients].map(figure);
            write!(f, "network    MB/s: {between} between servers, {to} to clients, ")?;
            writeln!(f, "{from} from them; the busiest agency sent {busiest:.1} Mbit/s")?;
        }
        self.links.map_or(Ok(()), |links| writeln!(f, "links      {links}"))
    }

    fn verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f)?;
        for conviction in self.audit.iter().flat_map(|audit| &audit.evidence).take(5) {
            let (offence, region) = (conviction.offence, conviction.region);
            let (servers, agencies) = (list(&conviction.servers), list(&conviction.agencies));
            writeln!(f, "proven: {offence} in region {region} by server {servers} of {agencies}")?;
        }
        self.problems.iter().try_for_each(|problem| writeln!(f, "PROBLEM: {problem}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION: {violation}"))?;
        let verdict = match self.exit_code() {
            0 => "every promise held",
            1 => "A PROMISE WAS BROKEN",
            3 => "every promise held, BUT NOT EVERYTHING FINISHED",
            _ => "THE RUN COULD NOT BE MADE OR CHECKED AS ASKED",
        };
        write!(
            f,
            "audit: {verdict}; every entity's owner established at {} ticks",
            self.ticks_checked
        )
    }
}

impl Display for super::Cost {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Some(cores) = self.server_cores else { return write!(f, "on other machines") };
        let [rss, net, disk] =
            [self.server_rss_mb, self.net_mb_per_s, self.disk_mb_per_s].map(figure);
        write!(f, "{cores:.2} cores, {rss} MB, network {net} MB/s, disk {disk} MB/s")
    }
}

impl Display for LinksReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { dropped, lost, late_ms: Latency { p99, max, count, .. } } = *self;
        write!(f, "{count} packets carried, {dropped} dropped, {lost} lost; ")?;
        write!(f, "late by {} ms at p99, {} at most", figure(p99), figure(max))?;
        if p99 > Some(LINKS_LATE_MS_MAX) {
            write!(f, ": THIS MACHINE WAS TOO BUSY TO TRUST THE LATENCIES")?;
        }
        Ok(())
    }
}

impl Display for FaultReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { what, regions_hit, leader_changes, .. } = self;
        match self.servers.len() {
            1 => write!(f, "{what}, server {}: ", self.servers[0])?,
            2..=8 => write!(f, "{what}, servers {}: ", list(&self.servers))?,
            count => write!(f, "{what}, {count} servers: ")?,
        }
        write!(f, "{regions_hit} regions hit, {leader_changes} leader changes")?;
        self.acts.filter(|acts| *acts > 0).map_or(Ok(()), |acts| write!(f, ", {acts} acts"))?;
        let [replaced, stall, heal, whole] =
            [self.replaced_ms, self.longest_stall_ms, self.heal_ms, self.whole_ms].map(figure);
        let [handoff, lag] = [self.handoff_ms.p99, self.bystander_tick_lag_ms.p99].map(figure);
        write!(f, "\n  ms: replaced {replaced}, longest stall {stall}, healed {heal}, ")?;
        writeln!(f, "whole {whole}, p99 handoff {handoff}, p99 bystander lag {lag}")?;
        let super::ServerCost { cores, rss_mb, disk_mb_per_s } = self.worst_honest_server;
        let [rss, disk] = [rss_mb, disk_mb_per_s].map(figure);
        cores.map_or(Ok(()), |cores| {
            writeln!(f, "  worst honest server: {cores:.2} cores, {rss} MB, disk {disk} MB/s")
        })
    }
}

impl Display for AmendmentReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [done, stall, handoff] =
            [self.done_ms, self.longest_stall_ms, self.handoff_ms.p99].map(figure);
        writeln!(f, "ms: done {done}, longest stall {stall}, p99 handoff {handoff}")
    }
}

impl Display for ClockReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.overrun_ticks {
            Some(ticks) => write!(
                f,
                "a pause: overrun by {ticks} ticks, resumed in {} ms, ",
                figure(self.resume_ms)
            )?,
            None => write!(f, "{}x: ", self.speed)?,
        }
        writeln!(
            f,
            "p99 lag {} ms, {} leader changes",
            figure(self.tick_lag_ms.p99),
            self.leader_changes
        )
    }
}

impl Display for Expectation {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let value =
            self.value.map_or("none".to_owned(), |v| ((v * 100.0).round() / 100.0).to_string());
        let min = self.min.map(|min| format!("at least {min}"));
        let bounds: Vec<_> =
            min.into_iter().chain(self.max.map(|max| format!("at most {max}"))).collect();
        let outcome = if self.met { "met" } else { "missed" };
        write!(f, "{outcome:<7} {:<38} {value:>10}  ({})", self.key, list(&bounds))
    }
}

fn figure(value: Option<f64>) -> String {
    value.map_or("-".to_owned(), |value| format!("{value:.1}"))
}

fn list(items: &[impl ToString]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}
