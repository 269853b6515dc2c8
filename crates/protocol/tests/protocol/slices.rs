//! A stream slice proves that its batches are a stretch of the stream from its source to its
//! destination.

use std::sync::Arc;

use baton_protocol::{ProofError::*, testing::Fixture, *};

use crate::samples::*;

const WEST: RegionId = RegionId(0);
const EAST: RegionId = RegionId(2);

/// The batch of this tick in the stream to the west, which has one for each of ticks 0 to 4.
fn westward(tick: u32) -> Hashed<Batch> {
    Hashed::new(batch(tick))
}

fn cursor_after(ticks: u32) -> Cursor {
    (0..ticks).fold(Cursor::default(), |cursor, tick| cursor.after(westward(tick).hash()))
}

/// Batches `first..end` of the stream to the west. Nothing has been sent to the east.
fn slice(fixture: &Fixture, first: u32, end: u32) -> StreamSlice {
    let heads = Hashed::new(StreamHeads(vec![(WEST, cursor_after(5)), (EAST, Cursor::default())]));
    StreamSlice {
        commit: commit(fixture, Header { streams: heads.hash(), ..header() }),
        heads,
        to: WEST,
        start: cursor_after(first),
        batches: (first..end).map(|n| westward(n).into()).collect(),
        rest: (end..5).map(|tick| westward(tick).hash()).collect(),
    }
}

#[track_caller]
fn assert_refused(first: u32, end: u32, due: ProofError, change: Change<StreamSlice>) {
    let fixture = fixture(1);
    let (genuine, mut verifier) = (slice(&fixture, first, end), verifier(&fixture));
    assert!(verifier.slice(genuine.clone()).is_ok());
    assert_eq!(verifier.slice(changed(&genuine, change)).err(), Some(due));
}

#[test]
fn any_stretch_of_a_stream_is_proven() {
    let fixture = fixture(1);
    for (first, end) in (0..=5).flat_map(|first| (first..=5).map(move |end| (first, end))) {
        let slice = verifier(&fixture).slice(slice(&fixture, first, end)).unwrap();
        assert_eq!((slice.source(), slice.start.count), (REGION, first.into()));
        assert_eq!(slice.end(), u64::from(end));
    }
}

/// The east's stream is still empty, so the west's first batches would seem to continue it.
#[test]
fn a_slice_cannot_be_readdressed() {
    assert_refused(0, 5, WrongContent, |slice| slice.to = EAST);
    assert_refused(0, 5, WrongContent, |slice| slice.to = REGION);
}

#[test]
fn a_slice_cannot_change_drop_repeat_or_reorder_batches() {
    let changes: [Change<StreamSlice>; 8] = [
        |slice| slice.batches[0] = westward(9).into(),
        |slice| slice.batches[1] = westward(9).into(),
        |slice| slice.batches.swap(0, 1),
        |slice| slice.batches.truncate(1),
        |slice| slice.batches.push(westward(2).into()),
        |slice| slice.rest.swap(0, 1),
        |slice| slice.rest.truncate(1),
        |slice| slice.rest.push(Hash::ZERO),
    ];
    changes.into_iter().for_each(|change| assert_refused(1, 3, WrongContent, change));
    assert_refused(1, 5, WrongContent, |slice| slice.batches[3] = westward(9).into());
    assert_refused(1, 5, WrongContent, |slice| slice.batches.push(westward(5).into()));
}

/// With a false count, batches that were consumed already would be consumed again.
#[test]
fn a_slice_cannot_misstate_where_it_starts() {
    assert_refused(1, 3, WrongContent, |slice| slice.start.count += 1);
    assert_refused(1, 3, WrongContent, |slice| slice.start.count -= 1);
    assert_refused(1, 3, WrongContent, |slice| slice.start.count = u64::MAX);
    assert_refused(1, 3, WrongContent, |slice| slice.start.chain = Hash::ZERO);
}

#[test]
fn a_slices_heads_must_be_those_of_its_header() {
    assert_refused(1, 5, WrongContent, |slice| {
        slice.batches.push(westward(5).into());
        slice.heads = Hashed::new(changed(&*slice.heads, |heads| heads.0[0].1 = cursor_after(6)));
    });
    assert_refused(0, 5, WrongContent, |slice| {
        slice.to = EAST;
        let heads = vec![(EAST, cursor_after(5)), (WEST, Cursor::default())];
        slice.heads = Hashed::new(StreamHeads(heads));
    });
}

#[test]
fn a_slices_header_must_be_certified() {
    let short = TooFewSigners { got: 2, needed: 3 };
    for (first, end) in [(1, 3), (5, 5)] {
        assert_refused(first, end, short, |slice| {
            Arc::make_mut(&mut slice.commit).certificate.seals.truncate(2);
        });
        assert_refused(first, end, BadSignature, |slice| {
            Arc::make_mut(&mut slice.commit).certificate.seals[1].1.sequence += 1;
        });
    }
}

#[test]
fn no_part_of_a_slice_can_be_changed() {
    let fixture = fixture(1);
    let mut verifier = verifier(&fixture);
    for forged in near_misses(&slice(&fixture, 1, 2)) {
        assert!(verifier.slice(forged.clone()).is_err(), "{forged:?}");
    }
}

#[test]
fn a_slice_may_name_only_so_many_batches() {
    let fixture = fixture(1);
    let naming = |count| {
        let rest = vec![Hash::ZERO; count - 5];
        let head = rest.iter().copied().fold(cursor_after(5), Cursor::after);
        let heads = Hashed::new(StreamHeads(vec![(WEST, head)]));
        let commit = commit(&fixture, Header { streams: heads.hash(), ..header() });
        let slice = StreamSlice { commit, heads, rest, ..slice(&fixture, 0, 5) };
        verifier(&fixture).slice(slice).err()
    };
    assert_eq!([SLICE_BATCHES_MAX, SLICE_BATCHES_MAX + 1].map(naming), [None, Some(WrongContent)]);
}
