use super::*;
use crate::testing::{chunk_of, noise};

fn checkpoint(size: usize) -> (CheckpointId, Vec<u8>) {
    let bytes = noise(size);
    (CheckpointId::of(Height(1), Tick(1), &bytes), bytes)
}

fn at(offset: u64) -> ChunkRequest {
    ChunkRequest { region: RegionId(0), height: Height(1), offset }
}

#[test]
fn every_chunk_proves_itself_against_the_plain_hash_of_the_whole() {
    let whole = (1..=9).map(|chunks| chunks * CHUNK_BYTES_MAX);
    for size in whole.flat_map(|size| [size - 1, size, size + 1]).chain([1]) {
        let (id, bytes) = checkpoint(size);
        for offset in (0..id.size).step_by(CHUNK_BYTES_MAX) {
            let chunk = chunk_of(&bytes, at(offset)).unwrap();
            assert!(chunk.is_part_of(&id), "at {offset} of {size}");
        }
    }
}

#[test]
fn a_chunk_that_is_wrong_in_one_way_is_refused() {
    let (id, bytes) = checkpoint(4 * CHUNK_BYTES_MAX + 7);
    let sound = chunk_of(&bytes, at(2 * CHUNK)).unwrap();
    type Spoil = fn(&mut Chunk);
    let flaws: [(&str, Spoil); 11] = [
        ("another last byte", |it| {
            it.bytes = [&it.bytes[..it.bytes.len() - 1], b"?"].concat().into()
        }),
        ("a byte short", |it| it.bytes.truncate(CHUNK_BYTES_MAX - 1)),
        ("a byte long", |it| it.bytes = [&it.bytes[..], b"?"].concat().into()),
        ("no bytes", |it| it.bytes.clear()),
        ("its sibling's offset", |it| it.request.offset += CHUNK),
        ("an offset between chunks", |it| it.request.offset += 1),
        ("an offset past the end", |it| it.request.offset = 8 * CHUNK),
        ("another sibling", |it| it.path[1].0[0] ^= 1),
        ("siblings out of order", |it| it.path.swap(0, 1)),
        ("a sibling too few", |it| _ = it.path.pop()),
        ("a sibling too many", |it| it.path.push(Hash::ZERO)),
    ];
    assert!(sound.is_part_of(&id));
    for (flaw, spoil) in flaws {
        let mut chunk = sound.clone();
        spoil(&mut chunk);
        assert!(!chunk.is_part_of(&id), "{flaw}");
    }
}

#[test]
fn a_checkpoint_of_one_chunk_is_checked_too() {
    let (id, mut bytes) = checkpoint(100);
    bytes[99] ^= 1;
    assert!(!chunk_of(&bytes, at(0)).unwrap().is_part_of(&id));
}

#[test]
fn an_empty_chunk_just_past_the_end_is_refused_and_no_size_overflows() {
    let (id, _) = checkpoint(2 * CHUNK_BYTES_MAX);
    let empty = Chunk { request: at(id.size), bytes: Bytes::new(), path: vec![Hash::ZERO] };
    assert!(!empty.is_part_of(&id));
    let (offset, bytes) = (u64::MAX - CHUNK + 1, noise(CHUNK_BYTES_MAX - 1).into());
    let last = Chunk { request: at(offset), bytes, path: vec![Hash::ZERO; 45] };
    assert!(!last.is_part_of(&CheckpointId { size: u64::MAX, ..id }));
}

#[test]
fn a_tree_proves_no_bytes_but_its_own() {
    let (_, bytes) = checkpoint(2 * CHUNK_BYTES_MAX);
    let (tree, first) = (ChunkTree::of(&bytes), Bytes::from(bytes).slice(..CHUNK_BYTES_MAX));
    assert!(tree.prove(at(0), first.clone()).is_some());
    for offset in [1, CHUNK, 2 * CHUNK] {
        assert_eq!(tree.prove(at(offset), first.clone()), None);
    }
}
