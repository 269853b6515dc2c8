//! Checkpoints, snapshots and what watchers were given.

use std::sync::Arc;

use baton_audit::*;
use baton_protocol::*;

use crate::doctor::{Doctor, HONEST};

/// Serves a changed copy of a checkpoint that has a frozen entity, with a good certificate.
fn forge_checkpoint(change: impl FnOnce(&mut Checkpoint)) -> (Entry, (RegionId, Tick)) {
    let mut served = HONEST.entries.iter().filter_map(|entry| match entry {
        Entry::Checkpoint { proof, bytes } => Some((proof, decode::<Checkpoint>(bytes).unwrap())),
        _ => None,
    });
    let has_frozen = |state: &Checkpoint| state.borders.iter().any(|b| b.open().next().is_some());
    let (proof, mut state) = served.find(|(_, state)| has_frozen(state)).unwrap();
    change(&mut state);
    let (bytes, CheckpointId { height, tick, .. }) = (encode(&state), proof.header.checkpoint);
    let checkpoint = CheckpointId::of(height, tick, &bytes);
    let header = Header { checkpoint, height: Height(9_999), ..(*proof.header).clone() };
    let proof = Arc::new(HONEST.fixture.certify(header));
    (Entry::Checkpoint { proof, bytes: bytes.into() }, (state.region, tick))
}

#[test]
fn a_certified_checkpoint_that_the_replay_does_not_bear_out() {
    let changes: [fn(&mut Checkpoint) -> Option<EntityId>; 5] = [
        |state| Some(state.residents.remove(3).entity.id),
        |state| {
            state.residents[2].entity.speed += 1;
            Some(state.residents[2].entity.id)
        },
        |state| {
            let alone =
                |b: &&mut BorderState| b.open().next().is_some_and(|(.., r)| r.riders.is_empty());
            let border = state.borders.iter_mut().find(alone).unwrap();
            let id = border.open().next().unwrap().2.traveller.entity.id;
            border.settled += 1;
            Some(id)
        },
        |state| {
            state.closed = Kind::ALL.into_iter().filter(|k| !state.closed.contains(*k)).collect();
            None
        },
        |state| {
            state.borders[0].judged += 1;
            None
        },
    ];
    for change in changes {
        let (mut doctor, mut culprit) = (Doctor::new(), None);
        let (entry, at) = forge_checkpoint(|state| culprit = change(state));
        doctor.entries.push(entry);
        doctor.assert_named(Breach::FalseCheckpoint, culprit, at);
    }
}

#[test]
fn a_genesis_that_is_not_the_worlds() {
    let mut doctor = Doctor::new();
    let (region, bytes) = (RegionId(0), encode(&Checkpoint::genesis(RegionId(0), [])).into());
    doctor.entries[0] = Entry::Genesis { region, bytes };
    doctor.assert_named(Breach::FalseCheckpoint, None, (region, Tick(0)));
}

#[test]
fn a_passive_watch_that_begins_with_an_entity_in_two_regions() {
    let mut copied = None;
    let (forged, (region, tick)) = forge_checkpoint(|state| {
        let elsewhere = &HONEST.fixture.genesis[state.region.index() ^ 1];
        let mut resident = decode::<Checkpoint>(elsewhere).unwrap().residents.remove(0);
        resident.entity.motion = Motion::still(state.residents[0].entity.motion.from, Tick(0));
        copied = Some(resident.entity.id);
        state.residents.push(resident);
    });
    let mut entries = HONEST.passive(|other| if other == region { tick } else { Tick(0) });
    entries.insert(0, forged);
    let findings = HONEST.audit(Coverage::Passive, &entries);
    let census = (Breach::Duplicate, copied, Some(findings.start_tick));
    assert!(findings.violations.iter().any(|v| (v.kind, v.entity, v.tick) == census));
}

#[test]
fn a_snapshot_with_one_entity_too_many_too_few_or_altered() {
    let changes: [fn(&mut Vec<Entity>) -> EntityId; 3] = [
        |entities| {
            entities.push(entities[0].clone());
            entities[0].id
        },
        |entities| entities.remove(4).id,
        |entities| {
            entities[5].hops += 1;
            entities[5].id
        },
    ];
    for change in changes {
        let Some(Entry::Snapshot { tick, mut regions }) = HONEST.entries.last().cloned() else {
            panic!("the snapshots come last");
        };
        let (id, region) = (change(&mut regions[0].1), regions[0].0);
        let mut doctor = Doctor::new();
        doctor.entries.push(Entry::Snapshot { tick, regions });
        doctor.assert_named(Breach::FalseSnapshot, id, (region, tick));
    }
}

#[test]
fn a_watcher_that_misses_repeats_or_is_misled() {
    let (watcher, region) = (WatcherId(9), RegionId(1));
    let mut honest = Doctor::new();
    let mut given = |tick: u32, from_block_of: u32| {
        let header = honest.block(region, Tick(from_block_of)).1.header().hash();
        Entry::Delivered { watcher, region, first_tick: Tick(tick), last_tick: Tick(tick), header }
    };
    let trimmed = Entry::Trimmed { watcher, region };
    for (later, breach) in [
        (vec![given(11, 11)], None),
        (vec![trimmed.clone(), given(50, 50)], None),
        (vec![given(12, 12)], Some((Breach::TickGap, 12))),
        (vec![trimmed.clone(), given(50, 50), given(60, 60)], Some((Breach::TickGap, 60))),
        (vec![trimmed, given(10, 10)], Some((Breach::Rewind, 10))),
        (vec![given(11, 50)], Some((Breach::FalseDelivery, 11))),
    ] {
        let mut doctor = Doctor::new();
        doctor.entries.push(given(10, 10));
        doctor.entries.extend(later);
        match breach {
            Some((kind, tick)) => doctor.assert_named(kind, None, (region, Tick(tick))),
            None => assert!(doctor.audit().ok),
        }
    }
}
