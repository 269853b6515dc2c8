//! Recordings that lack regions or ticks, read alone and together.

use std::{collections::BTreeSet, fs, ops::Range, path::PathBuf, sync::Arc};

use baton_audit::{
    Archive, Breach, Coverage, Entry, Findings, Recording, Source, Span, Timeline, TimelineError,
    audit_recording, custody, followed_custody, require_unrivalled,
};
use baton_protocol::{Entity, Event, Header, Point, RegionId, Seat, Tick, World};
use tempfile::TempDir;

use crate::{
    doctor::{Doctor, HONEST},
    recordings::record,
    run::{Run, TICKS, events},
};

fn world() -> Arc<World> {
    HONEST.fixture.world.clone()
}

/// What a recorder has of a run if it is down in these ticks, and goes on from the next checkpoints.
fn with_gap(entries: &[Entry], down: Range<u32>, is_hit: impl Fn(RegionId) -> bool) -> Vec<Entry> {
    let mut kept = Vec::new();
    for region in world().region_ids() {
        let own = Vec::from_iter(entries.iter().filter_map(|entry| Some((place(entry)?, entry))));
        let own =
            || own.iter().filter(|((it, _), _)| *it == region).map(|((_, tick), it)| (*tick, *it));
        if !is_hit(region) {
            kept.extend(own().map(|(_, entry)| entry.clone()));
            continue;
        }
        let before = own().filter(|(tick, _)| tick.0 < down.start);
        let after = before.clone().map(|(tick, _)| tick).max().unwrap();
        kept.extend(before.map(|(_, entry)| entry.clone()).chain([Entry::Gap { region, after }]));
        let is_next = |(tick, it): &(Tick, &Entry)| {
            tick.0 >= down.end && matches!(it, Entry::Checkpoint { .. })
        };
        let (resumed, checkpoint) = own().find(is_next).unwrap();
        kept.push(checkpoint.clone());
        kept.extend(own().filter(|(tick, _)| *tick > resumed).map(|(_, entry)| entry.clone()));
    }
    kept
}

/// The region and the last tick of a state or a block.
fn place(entry: &Entry) -> Option<(RegionId, Tick)> {
    match entry {
        Entry::Genesis { region, .. } => Some((*region, Tick(0))),
        Entry::Checkpoint { proof, .. } => {
            Some((proof.header.region, proof.header.checkpoint.tick))
        }
        Entry::Block(block) => Some((block.header().region, block.header().last_tick)),
        _ => None,
    }
}

fn of_regions(entries: &[Entry], is_wanted: impl Fn(RegionId) -> bool) -> Vec<Entry> {
    entries.iter().filter(|it| place(it).is_some_and(|(it, _)| is_wanted(it))).cloned().collect()
}

fn passive(entries: &[Entry]) -> TempDir {
    record(&world(), Coverage::Passive, entries)
}

fn audit_with(dir: &TempDir, other: &TempDir) -> Findings {
    let others = [PathBuf::from(other.path())];
    audit_recording(world(), Source { others: &others, ..dir.path().into() }).unwrap()
}

fn shown(
    timeline: &mut Timeline,
    tick: u32,
) -> Result<Vec<(RegionId, Entity, Point)>, TimelineError> {
    let owned = timeline.at(Tick(tick))?.owned();
    let mut shown = Vec::from_iter(owned.map(|it| (it.owner, it.entity.clone(), it.position)));
    shown.sort_by_key(|(_, entity, _)| entity.id);
    Ok(shown)
}

/// Each tick of a run, replayed from genesis with no checkpoint at hand.
fn truth(run: &Run) -> Vec<Vec<(RegionId, Entity, Point)>> {
    let (mut entries, world) = (run.entries.clone(), &run.fixture.world);
    entries.retain(|entry| !matches!(entry, Entry::Checkpoint { .. }));
    let dir = record(world, Coverage::Passive, &entries);
    let mut timeline = Timeline::open(world.clone(), dir.path()).unwrap();
    (0..=TICKS).map(|tick| shown(&mut timeline, tick).unwrap()).collect()
}

#[test]
fn any_tick_of_any_regions_is_the_same_from_a_checkpoint_as_from_genesis() {
    let run = Run::play(2, 5, 1);
    let (truth, world) = (truth(&run), &run.fixture.world);
    for regions in [&[0][..], &[3, 4], &[0, 1, 2, 3, 4]] {
        let regions = BTreeSet::from_iter(regions.iter().copied().map(RegionId));
        let is_needed = |region: RegionId| regions.iter().any(|it| it.0.abs_diff(region.0) <= 1);
        let dir = record(world, Coverage::Passive, &of_regions(&run.entries, is_needed));
        let recording = Recording::open(world, dir.path()).unwrap();
        let mut timeline = Timeline::of_regions(recording, regions.clone()).unwrap();
        for tick in (0..=TICKS).map(|step| step * 74 % (TICKS + 1)) {
            let due = truth[tick as usize].iter().filter(|(owner, ..)| regions.contains(owner));
            assert!(shown(&mut timeline, tick).unwrap().iter().eq(due), "{regions:?} at {tick}");
        }
    }
}

#[test]
fn a_late_tick_is_shown_without_reading_the_early_ones() {
    let dir = passive(&of_regions(&HONEST.entries, |_| true));
    let files = fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path());
    let largest = files.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&largest).unwrap();
    bytes[100..1_000].fill(0);
    fs::write(largest, bytes).unwrap();
    let mut timeline = Timeline::open(world(), dir.path()).unwrap();
    assert!(matches!(shown(&mut timeline, 0), Err(TimelineError::Recording(_))));
    assert_eq!(shown(&mut timeline, TICKS).unwrap(), truth(&HONEST)[TICKS as usize]);
}

#[test]
fn the_blocks_and_the_events_from_any_tick_on_come_once_each_and_in_order() {
    let (dir, region) = (passive(&HONEST.entries), RegionId(1));
    let open =
        || Timeline::of_regions(Recording::open(&world(), dir.path()).unwrap(), [region].into());
    let (mut for_blocks, mut for_events) = (open().unwrap(), open().unwrap());
    let (mut blocks, mut happened) = (Vec::new(), Vec::new());
    for start in (95..TICKS).step_by(7).map(Tick) {
        let ticks = Span { start, end: start.plus(7) };
        blocks.extend(for_blocks.blocks(ticks).unwrap().into_iter().map(Entry::Block));
        happened.extend(for_events.happenings(ticks).unwrap());
    }
    let mut due = of_regions(&HONEST.entries, |it| it == region);
    due.retain(|it| matches!(it, Entry::Block(it) if it.header().last_tick > Tick(95)));
    assert_eq!(blocks, due);
    let told = happened.iter().map(|it| (it.region, it.tick, it.event.clone()));
    assert!(told.eq(events(&due).filter(|(_, tick, _)| *tick > Tick(95))));

    let leavers = happened.iter().filter_map(|it| match it.event {
        Event::Released { id, .. } | Event::Retired(id) => Some((id, it.subject().unwrap())),
        _ => None,
    });
    assert!(leavers.inspect(|(id, subject)| assert_eq!(subject.entity.id, *id)).count() > 0);
    let beyond = for_blocks.blocks(Span { start: Tick(TICKS), end: Tick(TICKS + 1) });
    assert!(matches!(beyond, Err(TimelineError::TooLate(_))));
}

#[test]
fn the_audit_names_a_gap_and_checks_both_sides_and_counts_nothing_twice() {
    for is_hit in [|_| true, |region| region == RegionId(1)] {
        let entries = with_gap(&HONEST.entries, 90..92, is_hit);
        let findings = audit_recording(world(), passive(&entries).path()).unwrap();
        let [gap] = &findings.gaps[..] else { panic!("{findings:?}") };
        assert!(
            gap.marked
                && gap.regions.iter().copied().eq(world().region_ids().filter(|it| is_hit(*it)))
        );
        assert_eq!(
            (findings.ok, findings.shows_a_breach(), findings.violation_count),
            (false, false, 1)
        );
        assert_eq!(findings.ticks_checked, TICKS - gap.until.since(gap.after));
        let arrivals =
            events(&entries).filter(|(.., event)| matches!(event, Event::Arrived { .. }));
        let (inside, outside): (Vec<_>, Vec<_>) =
            arrivals.partition(|(_, tick, _)| (gap.after.next()..=gap.until).contains(tick));
        let done = findings.handoffs.done as usize;
        assert!((outside.len()..=outside.len() + inside.len()).contains(&done), "{done}");
    }
}

#[test]
fn a_gap_without_its_mark_is_told_apart_and_neither_hides_a_breach_after_it() {
    let mut entries = HONEST.entries.clone();
    let last = entries.iter_mut().rfind(|entry| matches!(entry, Entry::Block(_)));
    let Some(Entry::Block(block)) = last else { panic!() };
    let header = Header { parent: Default::default(), ..**block.header() };
    block.commit = HONEST.fixture.certify(header).into();
    let dir = passive(&with_gap(&entries, 60..100, |_| true));
    for marked in [true, false] {
        let findings = audit_recording(world(), dir.path()).unwrap();
        assert_eq!((findings.gaps[0].marked, findings.has(Breach::BrokenParent)), (marked, true));
        let files = fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path());
        files
            .filter(|it| it.file_prefix().unwrap() == "notes")
            .for_each(|it| fs::remove_file(it).unwrap());
    }
}

#[test]
fn a_timeline_and_a_custody_show_both_sides_of_a_gap_and_nothing_within_it() {
    let (dir, truth) = (passive(&with_gap(&HONEST.entries, 60..100, |_| true)), truth(&HONEST));
    let mut timeline = Timeline::open(world(), dir.path()).unwrap();
    let [gap] = &timeline.gaps()[..] else { panic!() };
    let is_missing = |tick: &u32| (gap.after.0 + 1..gap.until.0).contains(tick);
    for tick in 0..=TICKS {
        match shown(&mut timeline, tick) {
            Err(TimelineError::InGap { .. }) if is_missing(&tick) => {}
            shown => assert!(!is_missing(&tick) && shown.unwrap() == truth[tick as usize]),
        }
    }
    let across = timeline.blocks(Span { start: gap.after, end: gap.until.next() });
    assert!(matches!(across, Err(TimelineError::InGap { .. })));
    for (_, Entity { id, .. }, _) in &truth[0] {
        let found = custody(world(), dir.path(), *id).unwrap();
        let followed = followed_custody(world(), dir.path(), *id).unwrap();
        assert_eq!(format!("{followed:?}"), format!("{found:?}"));
        assert_eq!(found.gaps, std::slice::from_ref(gap));
        assert_eq!(found.until, Tick(TICKS));
        for tick in (0..=TICKS).filter(|tick| !is_missing(tick)) {
            let due = truth[tick as usize].iter().find(|(_, it, _)| it.id == *id).map(|it| it.0);
            let gone = found.retired.as_ref().map(|it| it.tick).or(found.gone_by);
            let is_known = gone.is_none_or(|gone| tick < gone.0);
            let tenure = found.tenures.iter().rfind(|it| it.since.0 <= tick).filter(|_| is_known);
            assert_eq!(tenure.map(|it| it.owner), due, "entity {id} at {tick}");
        }
    }
}

#[test]
fn two_recordings_fill_each_others_gaps() {
    let whole = HONEST.audit(Coverage::Passive, &of_regions(&HONEST.entries, |_| true));
    let [early, late] =
        [30..60, 110..140].map(|it| passive(&with_gap(&HONEST.entries, it, |_| true)));
    for findings in [audit_with(&early, &late), audit_with(&late, &early)] {
        assert_eq!(findings.checkpoints.unchecked, 0);
        assert_eq!(Findings { checkpoints: whole.checkpoints, ..findings }, whole);
    }
}

#[test]
fn a_rival_chain_does_not_fill_a_gap() {
    let ours = passive(&with_gap(&HONEST.entries, 60..100, |_| true));
    let mut doctor = Doctor::new();
    let early = doctor.find(|event| matches!(event, Event::Moved { .. }));
    doctor.replace(&early, []);
    let blocks =
        Vec::from_iter(doctor.entries.into_iter().filter(|it| matches!(it, Entry::Block(_))));
    assert!(audit_with(&ours, &passive(&blocks)).has(Breach::BrokenParent));
}

#[test]
fn a_fork_between_two_whole_recordings_is_reported_however_they_are_joined() {
    let region = RegionId(1);
    for tick in [1, 63, 64, TICKS].map(Tick) {
        let mut doctor = Doctor::new();
        let ours = passive(&of_regions(&doctor.entries, |_| true));
        let (_, block) = doctor.block(region, tick);
        let Header { leader, first_tick, .. } = **block.header();
        let header = Header { leader: Seat(leader.0 ^ 1), ..**block.header() };
        block.commit = HONEST.fixture.certify(header).into();
        doctor.certify_again(region);
        let theirs = passive(&of_regions(&doctor.entries, |_| true));
        assert!(audit_with(&ours, &ours).ok && audit_with(&theirs, &theirs).ok);

        let others = [PathBuf::from(theirs.path())];
        let both = Source { others: &others, ..ours.path().into() };
        let refusal = custody(world(), both, Default::default()).unwrap_err().to_string();
        assert!(refusal.contains("two certified histories of region 1"), "{refusal}");
        let both = Recording::open(&world(), both).unwrap();
        let is_unrivalled = |tick| require_unrivalled(&both, Span::at(tick)).is_ok();
        let ticks = [first_tick.minus(1), first_tick, Tick(TICKS + 500)];
        assert_eq!(ticks.map(is_unrivalled), [true, false, false]);
        let refusal = Archive::new(both).ticks().unwrap_err().to_string();
        assert!(refusal.contains("two certified histories of region 1"), "{refusal}");

        let apart = [audit_with(&ours, &theirs), audit_with(&theirs, &ours)];
        for file in fs::read_dir(theirs.path()).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), ours.path().join(file.file_name())).unwrap();
        }
        for findings in apart.into_iter().chain([audit_recording(world(), ours.path()).unwrap()]) {
            let [found] = &findings.violations[..] else { panic!("{findings:?}") };
            assert_eq!(
                (found.kind, found.region, found.tick),
                (Breach::Fork, Some(region), Some(first_tick))
            );
            assert_eq!(findings.evidence[0].servers.len(), 3);
        }
    }
}

#[test]
fn a_share_of_the_regions_is_checked_but_passes_only_with_the_others() {
    let whole = HONEST.audit(Coverage::Passive, &of_regions(&HONEST.entries, |_| true));
    let [even, odd] = [0, 1].map(|n| passive(&of_regions(&HONEST.entries, |it| it.0 % 2 == n)));
    let alone = audit_recording(world(), even.path()).unwrap();
    assert_eq!((alone.ok, alone.violation_count, alone.ticks_checked), (false, 1, 0));
    assert!(alone.unrecorded_regions.iter().copied().eq(world().region_ids().skip(1).step_by(2)));
    assert!(!alone.shows_a_breach() && alone.handoffs.done > 0);
    assert!(matches!(Timeline::open(world(), even.path()), Err(TimelineError::Unrecorded(_))));
    assert_eq!(audit_with(&even, &odd), whole);
}

#[test]
fn the_other_regions_are_audited_to_their_ends_though_one_begins_late_and_ends_early() {
    let hit = RegionId(1);
    let mut entries = with_gap(&HONEST.entries, 1..70, |region| region == hit);
    entries
        .retain(|it| place(it).is_some_and(|(it, tick)| it != hit || (1..110).contains(&tick.0)));
    let findings = audit_recording(world(), passive(&entries).path()).unwrap();
    assert_eq!(findings, HONEST.audit(Coverage::Passive, &entries));
    let last = findings.start_tick.plus(findings.ticks_checked);
    assert_eq!(
        (findings.ok, findings.entities),
        (true, truth(&HONEST)[last.0 as usize].len() as u64)
    );
    let arrivals = events(&entries).filter(|(.., event)| matches!(event, Event::Arrived { .. }));
    assert_eq!(findings.handoffs.done, arrivals.count() as u64);
}
