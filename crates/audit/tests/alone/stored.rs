//! Parts that an earlier build wrote. Never make them again: add a folder for each new format.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use baton_audit::{Entry, Recording};
use baton_protocol::{Domain, Hash, Tick};
use baton_setup::WorldFolder;

/// It has every kind of chunk, a gap, and a part that is cut short.
#[test]
fn the_parts_of_format_9_give_the_entries_that_were_written() {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/format-9");
    let world = Arc::new(WorldFolder::new(&dir).read_world().unwrap());
    let recording = Recording::open(&world, &dir).unwrap();
    let [gap] = &recording.gaps(&recording.regions())[..] else { panic!() };
    assert_eq!((gap.after, gap.until, gap.marked), (Tick(70), Tick(80), true));
    assert_eq!((recording.is_cut_short(), recording.unread_bytes()), (true, 0));

    let mut entries = recording.entries().unwrap();
    entries.retain(|entry| !matches!(entry, Entry::Attestation(_)));
    let hashes = entries.iter().map(|entry| Hash::of(Domain::Recording, entry));
    let all = Hash::of(Domain::Recording, &BTreeSet::from_iter(hashes));
    assert_eq!(all.to_string(), "3cf72b5abfe1a8e28ef28f4b47505763ec6928a2b1941d43ac0cba047856153f");
}
