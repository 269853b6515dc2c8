//! The audit raises no false alarm, in whatever order it hears of things.

use std::collections::BTreeSet;

use baton_audit::*;
use baton_protocol::*;

use crate::run::{PER_REGION, Run, TICKS, events};

#[track_caller]
fn assert_ok(findings: &Findings, case: impl std::fmt::Debug) {
    let lines: Vec<_> = findings.violations.iter().map(ToString::to_string).collect();
    assert!(findings.ok, "{case:?}:\n{}", lines.join("\n"));
}

/// The hard paths, which the histories must really take for the tests to mean anything.
fn rare_path(event: &Event, tick: Tick) -> Option<&'static str> {
    Some(match event {
        Event::Refused { reason: Refusal::Closed, .. } => "closed",
        Event::Refused { reason: Refusal::Full, .. } => "full",
        Event::Arrived { riders, .. } if !riders.is_empty() => "riders",
        Event::Released { reached, .. } if *reached < tick => "held",
        Event::Answered { outcome: Outcome::Rejected(Rejection::Replayed), .. } => "resent",
        Event::Answered { outcome: Outcome::TryAgain(Obstacle::Crossing(_)), .. } => "crossing",
        Event::Throttled { agency: AgencyId(1), .. } => "over the rate",
        Event::Throttled { agency: AgencyId(0), .. } => "over the peak",
        _ => return None,
    })
}

#[test]
fn random_histories_pass_with_everything_checked_and_counted() {
    let (mut paths, mut abandoned) = (BTreeSet::new(), 0);
    for seed in 0..24 {
        let (columns, rows) = [(2, 1), (2, 2), (3, 3)][seed as usize % 3];
        let run = Run::play(seed, columns, rows);
        let findings = run.audit(Coverage::Complete, &run.entries);
        assert_ok(&findings, seed);
        assert_eq!(findings.ticks_checked, TICKS);

        let all: Vec<_> = events(&run.entries).collect();
        let count = |is: fn(&Event) -> bool| all.iter().filter(|(.., e)| is(e)).count() as u64;
        let born =
            u64::from(columns * rows * PER_REGION) + count(|e| matches!(e, Event::Spawned(_)));
        assert_eq!(findings.entities, born - count(|e| matches!(e, Event::Retired(_))));
        let HandoffCounts { done, refused, open_at_end, .. } = findings.handoffs;
        assert_eq!(done, count(|e| matches!(e, Event::Arrived { .. })));
        assert_eq!(done + refused + open_at_end, count(|e| matches!(e, Event::Released { .. })));
        let CommandFindings { sent, applied } = findings.commands;
        let CommandCounts { offered, acknowledged, rejected, unanswered, .. } = sent;
        assert_eq!((offered, applied), (acknowledged + rejected + unanswered, acknowledged));
        for tally in [findings.checkpoints, findings.snapshots, findings.deliveries] {
            assert!(tally.checked > 0 && tally.unchecked == 0, "seed {seed}: {tally:?}");
        }
        paths.extend(all.iter().filter_map(|(_, tick, event)| rare_path(event, *tick)));
        abandoned += findings.handoffs.abandoned;
    }
    assert_eq!(paths.len(), 8, "only {paths:?}");
    assert!(abandoned > 0);
}

#[test]
fn the_findings_do_not_depend_on_which_region_is_heard_first() {
    let run = Run::play(100, 3, 3);
    let findings = run.audit(Coverage::Complete, &run.entries);
    for direction in [1, -1] {
        let mut entries = run.entries.clone();
        entries.sort_by_key(|entry| match entry {
            Entry::Genesis { .. } => -100,
            Entry::Block(block) => direction * (1 + i32::from(block.header().region.0)),
            _ => 0,
        });
        assert_eq!(run.audit(Coverage::Complete, &entries), findings);
    }
}

#[test]
fn a_region_that_is_behind_bounds_the_ticks_checked_and_is_no_breach() {
    let run = Run::play(101, 2, 2);
    for region in run.fixture.world.region_ids() {
        let mut last = Tick(0);
        let mut entries = run.entries.clone();
        entries.retain(|entry| match entry {
            Entry::Block(block) if block.header().region == region => {
                let kept = block.header().last_tick <= Tick(90);
                last = if kept { block.header().last_tick } else { last };
                kept
            }
            other => !matches!(other, Entry::Told { .. }),
        });
        let findings = run.audit(Coverage::Complete, &entries);
        assert_ok(&findings, region);
        assert_eq!(findings.ticks_checked, last.0);
        assert!(findings.snapshots.unchecked > 0 && findings.deliveries.unchecked > 0);
    }
}

#[test]
fn a_passive_watch_is_checked_from_the_first_tick_that_all_regions_have() {
    for seed in 200..212 {
        let run = Run::play(seed, 2, 2);
        let entries = run.passive(|region| Tick((u32::from(region.0) + seed as u32) % 4 * 35));
        let findings = run.audit(Coverage::Passive, &entries);
        assert_ok(&findings, seed);
        assert!(findings.start_tick >= Tick(105));
        assert_eq!(findings.start_tick.plus(findings.ticks_checked), Tick(TICKS));
        assert_eq!(findings.entities, run.audit(Coverage::Complete, &run.entries).entities);
        assert!(findings.snapshots.checked > 0);
    }
}

#[test]
fn refusals_for_dedup_counters_pass_from_genesis_and_from_any_checkpoint() {
    let mut refusals = 0;
    for seed in 300..306 {
        let run = Run::play_with_many_clients(Tick(600), seed);
        assert_ok(&run.audit(Coverage::Complete, &run.entries), seed);
        for start in [200, 310, 420] {
            let entries = run.passive(|region| Tick(start + 20 * u32::from(region.0)));
            assert_ok(&run.audit(Coverage::Passive, &entries), (seed, start));
        }
        let is_for_records =
            |it: &Event| matches!(it, Event::Refused { reason: Refusal::TooManyRecords(_), .. });
        let late = events(&run.entries).filter(|(_, tick, _)| *tick > Tick(420));
        refusals += late.filter(|(.., event)| is_for_records(event)).count();
    }
    assert!(refusals >= 100, "only {refusals} refusals were checked");
}

#[test]
fn checking_nothing_is_not_a_pass() {
    let run = Run::play(102, 2, 1);
    for entries in [&[][..], &run.entries[..2], &run.entries[1..]] {
        let findings = run.audit(Coverage::Complete, entries);
        assert!(!findings.ok && findings.has(Breach::Uncheckable) && findings.ticks_checked == 0);
    }
}

#[test]
fn a_world_that_is_worth_many_threads_passes_and_shows_its_progress() {
    let run = Run::play(103, 12, 11);
    let mut auditor = Auditor::new(run.fixture.world.clone());
    let mut progress = BTreeSet::new();
    for entry in run.entries {
        auditor.feed(entry);
        progress.insert(auditor.ticks_checked());
    }
    let findings = auditor.finish();
    assert_ok(&findings, "132 regions");
    assert!(findings.ticks_checked == TICKS && progress.len() > 5);
}

#[test]
fn old_ticks_are_forgotten_and_what_comes_too_late_is_counted_as_unchecked() {
    let run = Run::play_until(Tick(2_000), 104, 2, 1);
    let findings = run.audit(Coverage::Complete, &run.entries);
    assert_ok(&findings, "100 s");
    // The checkpoints were served as the run went, and the snapshots only after it.
    assert!(findings.checkpoints.checked > 190 && findings.checkpoints.unchecked == 0);
    assert!(findings.snapshots.checked > 120 && findings.snapshots.unchecked > 60);
}
