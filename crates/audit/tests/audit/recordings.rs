//! Recordings on disk, and what can be read from them.

use std::{fs, sync::Arc};

use baton_audit::*;
use baton_protocol::*;
use tempfile::TempDir;

use crate::{
    doctor::{Doctor, HONEST},
    run::TICKS,
};

fn world() -> Arc<World> {
    HONEST.fixture.world.clone()
}

pub fn record(world: &World, coverage: Coverage, entries: &[Entry]) -> TempDir {
    let dir = TempDir::new().unwrap();
    let mut recorder = Recorder::create(world, dir.path(), coverage).unwrap();
    entries.iter().for_each(|entry| recorder.append(entry).unwrap());
    recorder.finish().unwrap();
    dir
}

#[test]
fn a_recording_gives_the_findings_of_the_run_and_knows_its_coverage() {
    let passive = HONEST.passive(|_| Tick(50));
    for (coverage, entries) in
        [(Coverage::Complete, &HONEST.entries), (Coverage::Passive, &passive)]
    {
        let dir = record(&world(), coverage, entries);
        let findings = audit_recording(world(), dir.path()).unwrap();
        assert!(findings.ok);
        assert_eq!(findings, HONEST.audit(coverage, entries));
        assert!(Recorder::create(&world(), dir.path(), coverage).is_err());
    }
}

/// Records the entries, as one that dies before the last byte of the last of them.
fn cut_in_the_last(entries: &[Entry]) -> TempDir {
    let dir = TempDir::new().unwrap();
    let mut recorder = Recorder::create(&world(), dir.path(), Coverage::Passive).unwrap();
    let [before, after] = <[_; 2]>::from(entries.split_at(entries.len() - 1)).map(|some| {
        some.iter().for_each(|entry| recorder.append(entry).unwrap());
        recorder.sync().unwrap();
        let files = fs::read_dir(dir.path()).unwrap().map(Result::unwrap);
        Vec::from_iter(files.map(|file| (file.path(), fs::read(file.path()).unwrap())))
    });
    let (grown, bytes) = after.iter().find(|it| !before.contains(it)).unwrap();
    let (_, synced) = before.iter().find(|(path, _)| path == grown).unwrap();
    fs::write(grown, [synced, &bytes[synced.len()..bytes.len() - 1]].concat()).unwrap();
    dir
}

#[test]
fn a_passive_recording_is_read_up_to_a_cut_and_says_so() {
    let mut from_genesis = HONEST.entries.clone();
    from_genesis.retain(|it| {
        matches!(it, Entry::Genesis { .. } | Entry::Checkpoint { .. } | Entry::Block(_))
    });
    for entries in [from_genesis, HONEST.passive(|_| Tick(0))] {
        for kept in (entries.len() / 2..=entries.len()).rev().step_by(entries.len() / 10) {
            let before = &entries[..kept - 1];
            let expected = Findings { cut_short: true, ..HONEST.audit(Coverage::Passive, before) };
            assert!(expected.ok);
            let dir = cut_in_the_last(&entries[..kept]);
            assert_eq!(audit_recording(world(), dir.path()).unwrap(), expected);
        }
    }
}

#[test]
fn the_timeline_lists_what_the_snapshots_do() {
    let dir = record(&world(), Coverage::Complete, &HONEST.entries);
    let mut snapshots: Vec<_> = (HONEST.entries.iter().cloned())
        .filter_map(|entry| match entry {
            Entry::Snapshot { tick, mut regions } => Some((tick, regions.remove(0))),
            _ => None,
        })
        .collect();
    snapshots.sort_by_key(|(tick, _)| *tick);
    let mut timeline = Timeline::open(world(), dir.path()).unwrap();
    let mut riders = 0;
    for (tick, (region, mut due)) in snapshots {
        let mut owned: Vec<_> =
            timeline.at(tick).unwrap().owned().filter(|o| o.owner == region).collect();
        owned.sort_by_key(|owned| owned.entity.id);
        due.sort_by_key(|entity| entity.id);
        assert!(owned.iter().map(|owned| owned.entity).eq(&due));
        for Owned { entity, position, .. } in &owned {
            assert!(world().region(region).bounds.contains(*position), "{entity:?} is outside");
            if let Status::Aboard(id) = entity.status {
                assert_eq!(owned.iter().find(|o| o.entity.id == id).unwrap().position, *position);
                riders += 1;
            }
        }
    }
    assert!(riders > 0);
    assert!(timeline.at(Tick(TICKS)).is_ok());
    assert!(matches!(timeline.at(Tick(TICKS + 1)), Err(TimelineError::TooLate(_))));
}

#[test]
fn custody_agrees_with_the_timeline_for_every_entity() {
    let passive = HONEST.passive(|region| Tick(u32::from(region.0) * 20));
    for (entries, first) in [(&HONEST.entries, 0), (&passive, 90)] {
        let dir = record(&world(), Coverage::Passive, entries);
        let mut timeline = Timeline::open(world(), dir.path()).unwrap();
        let mut owners = Vec::new();
        for tick in (first..=TICKS).map(Tick) {
            owners.extend(timeline.at(tick).unwrap().owned().map(|o| (o.entity.id, tick, o.owner)));
        }
        owners.sort();
        let mut rides = 0;
        for story in owners.chunk_by(|a, b| a.0 == b.0) {
            let (id, last_seen, _) = story[story.len() - 1];
            let found = custody(world(), dir.path(), id).unwrap();
            let followed = followed_custody(world(), dir.path(), id).unwrap();
            assert_eq!(format!("{followed:?}"), format!("{found:?}"));
            let Custody { tenures, retired, .. } = found;
            for (_, tick, owner) in story {
                assert_eq!(tenures.iter().rfind(|t| t.since <= *tick).unwrap().owner, *owner);
            }
            assert_eq!(retired.map_or(Tick(TICKS), |proof| proof.tick.minus(1)), last_seen);
            for tenure in &tenures[1..] {
                let Title::Handoff(handoff) = &tenure.title else { panic!("{tenure:?}") };
                assert!(handoff.release.is_some() || first > 0);
                assert_eq!(handoff.accept.block.commit.signers(&world()).len(), 3);
                rides += u32::from(handoff.traveller != id);
            }
        }
        assert!(rides > 0);
    }
}

#[test]
fn custody_does_not_vouch_for_a_seizure_or_a_stranger() {
    let mut doctor = Doctor::new();
    let release = doctor.find(|event| matches!(event, Event::Released { number: 0, .. }));
    doctor.replace(&release, []);
    let dir = record(&world(), Coverage::Complete, &doctor.entries);
    assert!(matches!(custody(world(), dir.path(), release.id()), Err(CustodyError::Broken(..))));
    assert!(matches!(custody(world(), dir.path(), EntityId(777)), Err(CustodyError::NotFound(_))));
}
