use std::fs;

use baton_protocol::{Hash, encode};

use super::{Memory, Record, SPARE_RECORDS};

const WORLD: Hash = Hash::ZERO;

fn records(keys: &[&str]) -> Vec<Record> {
    keys.iter().map(|key| (key.parse().unwrap(), Default::default())).collect()
}

#[test]
fn a_crash_at_any_byte_loses_only_the_batch_that_was_being_written() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("new/tak.memory");
    let (mut memory, _) = Memory::open(&path, WORLD).unwrap();
    memory.append(&records(&["a"])).unwrap();
    let synced = fs::read(&path).unwrap().len();
    memory.append(&records(&["b"])).unwrap();
    drop(memory);
    let whole = fs::read(&path).unwrap();
    let cut = (synced..whole.len()).step_by(7).map(|end| whole[..end].to_vec());
    let zeroed = [&whole[..synced], &vec![0; whole.len() - synced]].concat();
    for left in cut.chain([zeroed]) {
        let has_a_copy = left.starts_with(&whole[..synced.midpoint(whole.len())]);
        let kept = records(if has_a_copy { &["a", "b", "c"] } else { &["a", "c"] });
        fs::write(&path, left).unwrap();
        Memory::open(&path, WORLD).unwrap().0.append(&records(&["c"])).unwrap();
        let (memory, read) = Memory::open(&path, WORLD).unwrap();
        assert_eq!((memory.is_whole(), read), (true, kept));
    }
}

#[test]
fn it_asks_to_be_replaced_before_it_outgrows_its_things() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("tak.memory");
    let (mut memory, _) = Memory::open(&path, WORLD).unwrap();
    memory.append(&records(&["a"; SPARE_RECORDS + 3])).unwrap();
    assert_eq!([1, 2].map(|things| memory.has_room(things)), [false, true]);
    memory.replace(&records(&["a"])).unwrap();
    memory.append(&records(&["b"])).unwrap();
    drop(memory);
    assert_eq!(Memory::open(&path, WORLD).unwrap().1, records(&["a", "b"]));
}

#[test]
fn another_file_or_another_bridges_memory_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let [used, other] = ["tak.memory", "fire.key"].map(|name| folder.path().join(name));
    let _first = Memory::open(&used, WORLD).unwrap();
    assert!(Memory::open(&used, WORLD).err().unwrap().problem.contains("another bridge"));
    fs::write(&other, "secret").unwrap();
    assert!(Memory::open(&other, WORLD).err().unwrap().problem.contains("is not"));
    assert_eq!(fs::read(&other).unwrap(), b"secret");
}

/// The file of a memory that has been given each of these records in a batch of its own.
fn file_of(keys: &[&str]) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("tak.memory");
    let (mut memory, _) = Memory::open(&path, WORLD).unwrap();
    keys.iter().for_each(|key| memory.append(&records(&[key])).unwrap());
    fs::read(&path).unwrap()
}

#[test]
fn no_one_damaged_byte_loses_a_record() {
    let whole = file_of(&["a", "b", "c"]);
    for at in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[at] ^= 1 << (at % 8);
        let read = super::frames::read(&damaged, WORLD);
        assert_eq!(read, Some((records(&["a", "b", "c"]), false)), "byte {at}");
    }
}

#[test]
fn a_lost_record_costs_no_other_and_is_known_of_until_the_damaged_file_is_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let [path, aside] = ["tak.memory", "tak.memory.damaged"].map(|it| folder.path().join(it));
    let mut damaged = file_of(&["a", "b", "c"]);
    damaged[file_of(&["a"]).len()..file_of(&["a", "b"]).len()].fill(0);
    fs::write(&path, &damaged).unwrap();
    let open = || Memory::open(&path, WORLD).map(|(it, read)| (it.is_whole(), read)).unwrap();
    (0..2).for_each(|_| assert_eq!(open(), (false, records(&["a", "c"]))));
    assert_eq!(fs::read(&aside).unwrap(), damaged);
    fs::remove_file(aside).unwrap();
    assert_eq!(open(), (true, records(&["a", "c"])));
}

#[test]
fn a_memory_of_format_11_gives_all_its_sound_batches() {
    let batch = |key| {
        let bytes = encode(&records(&[key]));
        encode(&(crc32fast::hash(&bytes), bytes))
    };
    let mut old = [b"baton TAK memory 1\n".to_vec(), batch("a"), batch("b"), vec![0; 99]].concat();
    assert_eq!(super::frames::read(&old, WORLD), Some((records(&["a", "b"]), false)));
    old[40] ^= 1;
    assert_eq!(super::frames::read(&old, WORLD), Some((records(&["b"]), true)));
}
