//! A server restarts on a disk that has been damaged in any way, and must come to vote again.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use baton_protocol::*;
use baton_server::{
    Disk, Node, ServerError,
    testing::{self, MemoryDisk, TestNet},
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Seeds,
    node::demand_health,
    played, script, scripted,
    town::{self, CLIENT, ROGUE, TICK, TOWN},
};

const SECTOR: usize = 512;

#[derive(BorshSerialize, BorshDeserialize)]
enum Damage {
    Write {
        at: u16,
        bytes: Vec<u8>,
    },
    Cut {
        at: u16,
    },
    /// A misdirected write, whose checks are all good.
    CopySectors {
        from_file: u8,
        from: u8,
        to: u8,
        count: u8,
    },
    Remove,
    Rename(String),
}

type Files = BTreeMap<String, Vec<u8>>;

const TICKS_MAX: u8 = 32;

/// The group after so many ticks, and the disk that is to be damaged.
fn group_after(ticks: u8) -> (TestNet<Node>, Arc<MemoryDisk>) {
    let (mut testnet, mut disks) = town::start();
    let commands = encode(&Request::Commands(vec![town::commands()]));
    testnet.deliver(ServerId(0), LinkEvent::Frame(CLIENT, commands.into()));
    testnet.run_for(u32::from(ticks) * TICK, |_, _, _| {});
    (testnet, disks.swap_remove(ROGUE.index()))
}

/// That disk after each number of ticks. The run is the same every time.
static TRUE_FILES: LazyLock<Vec<Files>> =
    LazyLock::new(|| (0..TICKS_MAX).map(|ticks| group_after(ticks).1.files().clone()).collect());

fn damaged(files: &Files, data: &[u8]) -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::default());
    disk.files().clone_from(files);
    for (file, damage) in script::<(u8, Damage)>(data) {
        let names = disk.list().unwrap();
        let Some(name) = names.get(usize::from(file) % names.len().max(1)) else { break };
        match damage {
            Damage::Write { at, bytes } => disk.write_at(name, at.into(), &bytes).unwrap(),
            Damage::Cut { at } => disk.files().get_mut(name).unwrap().truncate(at.into()),
            Damage::CopySectors { from_file, from, to, count } => {
                let [from, to, len] = [from, to, count].map(|n| usize::from(n) * SECTOR);
                let source = &names[usize::from(from_file) % names.len()];
                let bytes = disk.read_at(source, from as u64, len).unwrap();
                disk.write_at(name, to as u64, &bytes).unwrap();
            }
            Damage::Remove => disk.remove(name).unwrap(),
            Damage::Rename(new) => disk.rename(name, &new).unwrap(),
        }
    }
    disk
}

pub fn run(data: &[u8]) {
    let Some((ticks, data)) = data.split_first() else { return };
    let ticks = ticks % TICKS_MAX;
    let disk = damaged(&TRUE_FILES[usize::from(ticks)], data);
    if !played::is_new(&(ticks, &*disk.files())) {
        return;
    }
    let (mut testnet, _) = group_after(ticks);
    match testing::start(&TOWN, ROGUE, disk, testnet.now + TICK) {
        Ok(node) => testnet.machines[ROGUE.index()] = node,
        Err(ServerError::AnotherWorld(_) | ServerError::AnotherServer(_)) => return,
        Err(error) => panic!("{error}"),
    }
    testnet.now = testnet.now + TICK;
    demand_health(&mut testnet, &Vec::from_iter(TOWN.world.edition().server_ids()));
}

pub fn seeds() -> Seeds {
    let damages = |file: u8| {
        let all = [
            Damage::Write { at: 600, bytes: vec![0xff; 4] },
            Damage::Cut { at: 2_048 },
            Damage::CopySectors { from_file: file, from: 1, to: 9, count: 2 },
            Damage::Remove,
            Damage::Rename("log-00000007".into()),
            Damage::Rename("checkpoint-1-6".into()),
        ];
        all.map(|damage| [vec![20], scripted([(file, damage)])].concat())
    };
    (0..12).flat_map(damages).collect()
}
