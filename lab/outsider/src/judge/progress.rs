//! When ticks came: never early, never without a quorum, and in spite of liars.

use std::ops::Range;

use baton_protocol::{AgencyId, Event, Header, RegionId, Tick};
use rustc_hash::FxHashSet;
use serde_json::Value;

use super::{chains::Chains, lateness::Lateness};
use crate::{
    promise::{Finding, Promise, Verdict},
    record::{Condition, Fact, RunRecord, Sender},
};

/// A signal takes a moment to land, and in that moment a server may still vote.
const SIGNAL_TICKS: u32 = 10;
/// A replica reports a stall after 3 s. It may still commit for a moment after it is cut off.
const STALL_US: i64 = 4_000_000;

pub fn judge(record: &RunRecord, chains: &Chains, verdict: &mut Verdict) {
    let world = &record.world;
    let fast = |fact: &Fact| match *fact {
        Fact::FastClocks { since_us, until_us } => Some(since_us..until_us),
        _ => None,
    };
    let fast: Vec<_> = record.entries.iter().filter_map(|entry| fast(&entry.fact)).collect();
    for entry in &record.entries {
        let due = world.first_schedule().tick_at(entry.unix_us);
        let on_time = || !fast.iter().any(|span| span.contains(&entry.unix_us));
        match &entry.fact {
            Fact::Block { block, .. } if on_time() => {
                let Header { region, last_tick, .. } = **block.header();
                verdict.case(Promise::NotEarly, last_tick <= due, || {
                    let early_us = world.first_schedule().due_us(last_tick) - entry.unix_us;
                    format!("tick {last_tick} of region {region} came {early_us} us early")
                });
            }
            Fact::Http { path, status: 200, body, .. } if path == "/v1/status" && on_time() => {
                let status = serde_json::from_str::<Value>(body).unwrap_or_default();
                let regions = status["regions"].as_array().into_iter().flatten();
                let highest = regions.filter_map(|region| region["tick"].as_u64()).max();
                let sober = highest.is_none_or(|tick| tick <= due.0.into());
                verdict.case(Promise::GatewayStatus, sober, || {
                    format!("at tick {due} a region was said to be at {highest:?}")
                });
            }
            Fact::Spell { region, since_us, until_us, condition } => {
                let (since, reached) = (
                    world.first_schedule().tick_at(*since_us),
                    reached(record, *region, *until_us),
                );
                if *condition == Condition::Split {
                    judge_surveys(record, *region, since_us + STALL_US..*until_us, verdict);
                }
                let ticked = reached > since.plus(SIGNAL_TICKS);
                let (promise, held) = match condition {
                    Condition::Quorum => (Promise::TicksOn, ticked),
                    Condition::NoQuorum => (Promise::Halts, !ticked),
                    Condition::Split => (Promise::HaltsInSplit, !ticked),
                    Condition::NeedsForgetful => (Promise::Forgetful, !ticked),
                    Condition::TooManyLost => (Promise::HaltsAfterLoss, !ticked),
                };
                verdict.case(promise, held, || {
                    let until = world.first_schedule().tick_at(*until_us);
                    format!("region {region}, {condition:?} from tick {since} to {until}, reached {reached}")
                });
            }
            Fact::Siege { rogues, begun_us, until_us, delay_ms } => {
                let begun = world.first_schedule().tick_at(*begun_us);
                let promise = Promise::InSpiteOfLiars;
                let siege = Siege { record, chains, promise, rogues, begun, until_us: *until_us };
                siege.judge_work(verdict);
                siege.judge_lead(*delay_ms, verdict);
            }
            Fact::Attack { how, rogues, since_us, begun_us, until_us } => {
                let (promise, begun) =
                    (Promise::WorksUnderAttack, world.first_schedule().tick_at(*begun_us));
                Siege { record, chains, promise, rogues, begun, until_us: *until_us }
                    .judge_work(verdict);
                judge_ticking(record, how, *since_us..*until_us, verdict);
            }
            _ => {}
        }
    }
}

/// Each status that was asked for and given while a region was stalled must say so.
fn judge_surveys(record: &RunRecord, region: RegionId, span_us: Range<i64>, verdict: &mut Verdict) {
    for entry in record.entries.iter().filter(|entry| span_us.contains(&entry.unix_us)) {
        if let Fact::Surveyed { asked_us, code, json } = &entry.fact
            && span_us.contains(asked_us)
        {
            let survey = serde_json::from_str::<Value>(json).unwrap_or_default();
            let row = &survey["regions"][region.index()];
            // On a busy machine, too few servers may answer in time to make a quorum.
            let named = row["stall"].is_object() || row["quorum"] == false;
            verdict.case(Promise::StallIsLoud, named && *code == Some(1), || {
                format!("with region {region} stalled, it ended with {code:?} and said {row}")
            });
        }
    }
}

/// Clients get new ticks of every region in each half of an attack, however late they may be.
fn judge_ticking(record: &RunRecord, how: &str, span_us: Range<i64>, verdict: &mut Verdict) {
    let idle = format!("lie: {how} (no chance to)");
    let was_made =
        !record.entries.iter().any(|e| matches!(&e.fact, Fact::Fault(it) if *it == idle));
    verdict.require(Promise::Unstoppable, was_made, || format!("{how} did nothing, so is untried"));
    let times_us = [span_us.start, span_us.start.midpoint(span_us.end), span_us.end];
    for region in record.world.region_ids() {
        let [first, middle, last] = times_us.map(|by_us| reached(record, region, by_us));
        verdict.case(Promise::Unstoppable, first < middle && middle < last, || {
            format!("under {how}, region {region} went from tick {first} by {middle} to {last}")
        });
    }
}

/// The newest tick of a region that any client had been given by then.
fn reached(record: &RunRecord, region: RegionId, by_us: i64) -> Tick {
    let entries = record.entries.iter().take_while(|entry| entry.unix_us <= by_us);
    let ticks = entries.filter_map(|entry| match &entry.fact {
        Fact::Block { block, .. } if block.header().region == region => {
            Some(block.header().last_tick)
        }
        _ => None,
    });
    ticks.max().unwrap_or_default()
}

struct Siege<'a> {
    record: &'a RunRecord,
    chains: &'a Chains<'a>,
    promise: Promise,
    rogues: &'a [AgencyId],
    /// What was begun by this tick must be finished by `until_us`.
    begun: Tick,
    until_us: i64,
}

impl Siege<'_> {
    fn judge_work(&self, verdict: &mut Verdict) {
        self.judge_commands(verdict);
        self.record.world.region_ids().for_each(|region| self.judge_crossings(region, verdict));
    }

    fn judge_commands(&self, verdict: &mut Verdict) {
        let entries = || self.record.entries.iter().take_while(|e| e.unix_us <= self.until_us);
        let answered = entries().filter_map(|entry| match entry.fact {
            Fact::Answered { id, .. } => Some(id),
            _ => None,
        });
        let answered: FxHashSet<_> = answered.collect();
        for entry in entries()
            .take_while(|e| self.record.world.first_schedule().tick_at(e.unix_us) <= self.begun)
        {
            // A rogue may spend its own agency's quota on a flood.
            if let Fact::Sent { id, by: Sender::Client, .. } = &entry.fact
                && !self.rogues.contains(&id.agency)
            {
                verdict.case(self.promise, answered.contains(id), || {
                    format!("{id:?} was not answered while the lies lasted")
                });
            }
        }
    }

    fn judge_crossings(&self, region: RegionId, verdict: &mut Verdict) {
        let reached = reached(self.record, region, self.until_us);
        let mut open = FxHashSet::default();
        for tick in (1..=reached.0).map(Tick) {
            for event in self.chains.events(region, tick) {
                match *event {
                    Event::Released { to, number, .. } if tick <= self.begun => {
                        open.insert((to, number))
                    }
                    Event::Settled { to, number, .. } => open.remove(&(to, number)),
                    _ => false,
                };
            }
        }
        verdict.case(self.promise, reached > self.begun && open.is_empty(), || {
            format!(
                "while the lies lasted region {region} reached tick {reached}, with {open:?} open"
            )
        });
    }

    fn rogue_leads(&self, region: RegionId, tick: Tick) -> bool {
        let edition = self.record.world.edition();
        let header = self.chains.at_tick(region, tick);
        let leader = header.and_then(|header| edition.server_at(region, header.leader));
        leader.is_some_and(|server| self.rogues.contains(&edition.server(server).agency))
    }

    fn judge_lead(&self, delay_ms: Option<u32>, verdict: &mut Verdict) {
        let (world, lateness) = (&self.record.world, Lateness::of(self.record));
        let is_hidden = |region, tick| {
            let honest = world.region_ids().filter(|other| !self.rogue_leads(*other, tick));
            delay_ms.is_some_and(|delay_ms| lateness.hides(delay_ms, tick, region, honest))
        };
        for region in world.region_ids() {
            let reached = reached(self.record, region, self.until_us);
            let later = (self.begun.0..=reached.0).map(Tick);
            let led = later.clone().filter(|tick| self.rogue_leads(region, *tick));
            let lead = Lead {
                ticks: later.count(),
                by_liars: led.clone().count(),
                hidden: led.filter(|tick| is_hidden(region, *tick)).count(),
            };
            let kept =
                format!("a liar led region {region} for most of ticks {} to {reached}", self.begun);
            match lead.finding() {
                Finding::Held => {}
                Finding::Unreadable => verdict.unreadable(
                    self.promise,
                    format!("{kept}, but in {} honest leaders were about as late", lead.hidden),
                ),
                Finding::Untried | Finding::Broken => verdict.breach(self.promise, kept),
            }
        }
    }
}

/// Who led one region in the last part of a siege.
struct Lead {
    ticks: usize,
    by_liars: usize,
    /// Those of the liars' ticks in which the machine was so busy that it hid their delay.
    hidden: usize,
}

impl Lead {
    /// The lead may come round to a rogue again, but it may not keep it. A busy machine never turns
    /// that into a pass: servers that failed to replace a liar would leave the same record.
    fn finding(&self) -> Finding {
        let is_most = |ticks| 2 * ticks > self.ticks;
        if is_most(self.by_liars - self.hidden) {
            Finding::Broken
        } else if is_most(self.by_liars) {
            Finding::Unreadable
        } else {
            Finding::Held
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_that_kept_the_lead_never_passes_however_busy_the_machine_was() {
        let finding = |by_liars, hidden| Lead { ticks: 400, by_liars, hidden }.finding();
        assert_eq!([finding(0, 0), finding(200, 0), finding(200, 200)], [Finding::Held; 3]);
        assert_eq!([finding(201, 1), finding(400, 400)], [Finding::Unreadable; 2]);
        assert_eq!([finding(201, 0), finding(400, 199)], [Finding::Broken; 2]);
    }
}
