//! What the verifying client said of each command, held against the final history.

use baton_protocol::{Event, Outcome, Rejection};
use rustc_hash::FxHashSet;

use super::{chains::Chains, replay::Replay};
use crate::{
    promise::{Promise, Verdict},
    record::{Fact, RunRecord, Sender},
};

/// An acknowledgement counts as put to the test by a blackout that follows it this closely.
const JUST_BEFORE_US: i64 = 2_000_000;

pub fn judge(record: &RunRecord, replay: &Replay, chains: &Chains, verdict: &mut Verdict) {
    let blackout = |fact: &Fact| match *fact {
        Fact::Blackout { at_us, power_lost: true } => Some((at_us, Promise::SurvivesPowerLoss)),
        Fact::Blackout { at_us, .. } => Some((at_us, Promise::SurvivesKillingAll)),
        _ => None,
    };
    let blackouts: Vec<_> = record.entries.iter().filter_map(|e| blackout(&e.fact)).collect();
    let mut answered = FxHashSet::default();
    for entry in &record.entries {
        let Fact::Answered { id, result, tick, commit } = &entry.fact else { continue };
        answered.insert(*id);
        let (region, outcome) =
            (commit.header.region, result.map_or_else(Outcome::Rejected, Outcome::Applied));
        let event = Event::Answered { command: *id, outcome };
        let in_history =
            chains.holds(commit, *tick) && chains.events(region, *tick).contains(&event);
        let what = || format!("{id:?} was answered {result:?} by region {region} at tick {tick}");
        if result.is_ok() {
            let soon =
                |(at_us, _): &&(i64, _)| (0..JUST_BEFORE_US).contains(&(at_us - entry.unix_us));
            let tests = blackouts.iter().filter(soon).map(|(_, promise)| *promise);
            for promise in tests.chain([Promise::Durable]) {
                verdict.case(promise, in_history, || format!("{}, and is lost", what()));
            }
        } else {
            let applied = replay.applied.get(id);
            verdict.case(Promise::FailureIsFinal, in_history && applied.is_none(), || {
                format!("{}; in history: {in_history}; applied: {applied:?}", what())
            });
            // It was issued once, so this could only mean that a later command overtook it.
            verdict.require(Promise::Ordered, *result != Err(Rejection::Replayed), what);
        }
    }
    for entry in &record.entries {
        match &entry.fact {
            Fact::Sent { id, command, by: Sender::Client } => {
                verdict.case(Promise::Heals, answered.contains(id), || {
                    format!("{id:?} was never answered: {command:?}")
                });
            }
            Fact::Sent { by: Sender::Forger, .. } => verdict.cases(Promise::Unforgeable, 1),
            Fact::Healed => replay
                .judge_settled_by(record.world.first_schedule().tick_at(entry.unix_us), verdict),
            _ => {}
        }
    }
}
