//! A recording's file, and the audit behind it, which must judge any history without crashing.

use std::{collections::BTreeMap, fs};

use baton_audit::*;
use baton_protocol::*;

use crate::{
    Seeds,
    files::SCRATCH,
    mend::Keys,
    script, scripted,
    session::certify,
    town::{self, TOWN},
};

pub fn file(data: &[u8]) {
    for name in ["any.part", "entries.bin"] {
        let path = SCRATCH.path().join(name);
        fs::write(&path, data).unwrap();
        audit_recording(TOWN.world.clone(), SCRATCH.path()).ok();
        fs::remove_file(path).unwrap();
    }
}

/// Past the file's checksums, and with a quorum's signatures.
pub fn entries(data: &[u8]) {
    let (mut auditor, mut parents) = (Auditor::new(TOWN.world.clone()), BTreeMap::new());
    genesis().for_each(|entry| auditor.feed(entry));
    for mut entry in script(data) {
        match &mut entry {
            Entry::Block(block) => certify(block, &mut parents),
            Entry::Checkpoint { proof, bytes } => Keys::QUORUM.commit(proof, |header| {
                let CheckpointId { height, tick, .. } = header.checkpoint;
                header.checkpoint = CheckpointId::of(height, tick, bytes);
            }),
            Entry::Evidence(evidence) => Keys::QUORUM.evidence(evidence),
            _ => {}
        }
        auditor.feed(entry);
    }
    auditor.finish();
}

fn genesis() -> impl Iterator<Item = Entry> {
    let entry = |region: RegionId| Entry::Genesis {
        region,
        bytes: TOWN.genesis[region.index()].clone().into(),
    };
    TOWN.world.region_ids().map(entry)
}

fn history() -> Vec<Entry> {
    let (region, commands) = (RegionId(0), town::commands().commands);
    let mut entries = Vec::new();
    for command in &commands.list {
        let id = commands.id_of(command);
        entries.push(Entry::Offered { id, command: command.clone(), intent: Intent::Doubtful });
        entries.push(Entry::Told { id, fate: Fate::Applied { region, tick: Tick(2) } });
    }
    let entities = decode::<Checkpoint>(&TOWN.genesis[0]).unwrap().residents;
    let entities = entities.into_iter().map(|resident| resident.entity).collect();
    entries.push(Entry::Snapshot { tick: Tick(1), regions: vec![(region, entities)] });
    let mut last = None;
    for response in town::responses().into_iter().take(28) {
        let Response::Block(block) = response else { continue };
        let Header { region, first_tick, last_tick, .. } = **block.header();
        let (watcher, header) = (WatcherId(0), block.header().hash());
        last = Some(block.commit.clone()).filter(|_| region.0 == 0).or(last);
        entries.push(Entry::Block(block));
        entries.push(Entry::Delivered { watcher, region, first_tick, last_tick, header });
    }
    let proof = last.unwrap();
    entries.push(Entry::Trimmed { watcher: WatcherId(0), region });
    entries.push(Entry::Evidence(Evidence::Fork([proof.clone(), proof.clone()])));
    entries.push(Entry::Checkpoint {
        proof,
        bytes: crate::region::checkpoint_seeds().remove(0).into(),
    });
    entries
}

pub fn entry_seeds() -> Seeds {
    let history = history();
    vec![scripted(&history), scripted(&history[17..]), scripted(history.iter().rev().take(9))]
}

pub fn file_seeds() -> Seeds {
    let folder = tempfile::tempdir().unwrap();
    let mut recorder = Recorder::create(&TOWN.world, folder.path(), Coverage::Complete).unwrap();
    genesis()
        .chain(history().into_iter().take(20))
        .for_each(|entry| recorder.append(&entry).unwrap());
    recorder.finish().unwrap();
    let files = fs::read_dir(folder.path()).unwrap();
    files.map(|file| fs::read(file.unwrap().path()).unwrap()).collect()
}
