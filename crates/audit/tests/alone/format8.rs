//! The one file of a recording of format 8, damaged or cut at each of its bytes, and gone on with.

use std::{fs, sync::Arc};

use baton_audit::{
    Coverage, Entry, Findings, Recorder, Recording, RecordingProblem, Span, Timeline,
    TimelineError, audit_recording,
};
use baton_protocol::{AgencyId, FORMAT, Tick, World, encode, encoded_len, testing::Fixture};
use tempfile::TempDir;

use crate::story::{Story, WEST, handoff};

const NOTE: Entry = Entry::Unrecorded(AgencyId(1));
/// The first line and the preamble.
const OPENING_BYTES: usize = 79;

fn world() -> Arc<World> {
    handoff().fixture.world.clone()
}

fn frame(bytes: &[u8]) -> Vec<u8> {
    [&encode(&(bytes.len() as u64, crc32fast::hash(bytes))), bytes].concat()
}

fn frames(entries: &[Entry]) -> Vec<u8> {
    entries.iter().flat_map(|entry| frame(&encode(entry))).collect()
}

/// A file in which these bytes have been synced.
fn file(coverage: Coverage, synced: &[u8], bookmark: usize) -> Vec<u8> {
    let preamble = (world().id(), coverage, (OPENING_BYTES + synced.len()) as u64, bookmark as u64);
    [b"baton recording 8\n", &frame(&encode(&preamble))[..], synced].concat()
}

fn finished(coverage: Coverage, entries: &[Entry]) -> Vec<u8> {
    file(coverage, &[frames(entries), frame(&[])].concat(), 0)
}

fn folder(bytes: &[u8]) -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("entries.bin"), bytes).unwrap();
    dir
}

fn audit(bytes: &[u8]) -> Result<Findings, RecordingProblem> {
    audit_recording(world(), folder(bytes).path()).map_err(|error| error.problem)
}

fn refusal_to_go_on(bytes: &[u8]) -> RecordingProblem {
    let dir = folder(bytes);
    let refusal = Recorder::resume(&world(), dir.path()).err().unwrap();
    assert_eq!(fs::read(dir.path().join("entries.bin")).unwrap(), bytes, "it is left as it is");
    refusal.problem
}

#[test]
fn it_gives_the_findings_of_its_entries() {
    let story = handoff().until(200);
    assert_eq!(audit(&finished(Coverage::Complete, &story.entries())).unwrap(), story.passes());
}

#[test]
fn every_cut_and_every_flipped_byte_is_an_error() {
    let whole = finished(Coverage::Complete, &[NOTE, NOTE]);
    for index in 0..whole.len() {
        assert!(matches!(audit(&whole[..index]), Err(RecordingProblem::Truncated(_))));
        let mut flipped = whole.clone();
        flipped[index] ^= 1;
        assert!(audit(&flipped).is_err(), "byte {index}");
    }
    assert!(matches!(audit(&[&whole[..], &[0]].concat()), Err(RecordingProblem::Damaged(_))));
}

#[test]
fn damage_to_a_passive_recording_never_passes_for_a_cut() {
    let whole = finished(Coverage::Passive, &[NOTE, NOTE]);
    assert!(
        !audit(&whole).unwrap().cut_short && audit(&whole[..whole.len() - 1]).unwrap().cut_short
    );
    for index in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[index] ^= 0x40;
        assert!(audit(&flipped).is_err(), "byte {index}");
        assert_eq!(audit(&whole[..index]).is_err(), index < whole.len() - 12, "cut at {index}");
    }
}

#[test]
fn a_passive_recording_that_is_cut_after_its_last_sync_gives_its_whole_entries_and_says_so() {
    let whole = [file(Coverage::Passive, &[], 0), frames(&[NOTE, NOTE])].concat();
    for length in OPENING_BYTES..=whole.len() {
        let dir = folder(&whole[..length]);
        let entries = Recording::open(&world(), dir.path()).unwrap().entries().unwrap();
        assert_eq!(entries.len(), (length - OPENING_BYTES) / (12 + encoded_len(&NOTE)));
        assert!(audit(&whole[..length]).unwrap().cut_short);
    }
}

#[test]
fn a_file_of_another_world_or_format_is_refused() {
    let whole = finished(Coverage::Passive, &[NOTE]);
    let error = audit_recording(Fixture::grid(1, 1, 1).world, folder(&whole).path()).unwrap_err();
    assert!(matches!(error.problem, RecordingProblem::OtherWorld(id) if id == world().id()));
    let frames = whole.strip_prefix(b"baton recording 8\n").unwrap();
    for theirs in [1, 300] {
        let bytes = [format!("baton recording {theirs}\n").as_bytes(), frames].concat();
        let due =
            format!("it uses format {theirs}, and this version of Baton uses format {FORMAT}");
        assert_eq!(audit(&bytes).unwrap_err().to_string(), due);
        assert_eq!(refusal_to_go_on(&bytes).to_string(), due);
    }
}

#[test]
fn whoever_says_that_damage_was_never_synced_has_it_counted_all_the_same() {
    let mut unsynced = frames(&[NOTE; 1_000]);
    unsynced[12] ^= 1;
    let bytes = [&file(Coverage::Passive, &[], 0)[..], &unsynced].concat();
    let Findings { cut_short, unread_bytes, .. } = audit(&bytes).unwrap();
    assert_eq!((cut_short, unread_bytes), (true, unsynced.len() as u64));
}

#[test]
fn zeros_in_place_of_what_was_synced_are_damage_but_the_ticks_before_them_can_be_shown() {
    let mut entries = handoff().until(20).entries();
    let sound = OPENING_BYTES + frames(&entries).len();
    entries.push(Entry::Block(handoff().block(WEST, 25)));
    let mut bytes = file(Coverage::Passive, &frames(&entries), 0);
    bytes[sound..].fill(0);
    assert!(matches!(audit(&bytes), Err(RecordingProblem::Damaged(at)) if at == sound as u64));
    assert!(matches!(refusal_to_go_on(&bytes), RecordingProblem::Damaged(_)));
    let dir = folder(&bytes);
    let mut timeline = Timeline::open(world(), dir.path()).unwrap();
    assert_eq!(timeline.at(Tick(20)).unwrap().owned().count(), 2);
    assert!(matches!(timeline.at(Tick(21)), Err(TimelineError::Recording(_))));
    assert!(matches!(timeline.last_tick(), Err(TimelineError::Recording(_))));
}

/// A power cut may leave any part of what was appended since the last sync, and the file's new length.
#[test]
fn a_recorder_goes_on_in_parts_after_a_power_cut_and_leaves_the_file_as_it_is() {
    let story = Story { coverage: Coverage::Passive, ..handoff() };
    let synced = file(Coverage::Passive, &frames(&story.until(10).entries()), 0);
    let next = frames(&[Entry::Block(story.block(WEST, 15))]);
    // Twelve zeros look like the last frame.
    for (whole, garbled) in [
        (&next[..], &[][..]),
        (&[], &[0; 12]),
        (&next, &[0; 4_096]),
        (&[], &[&[0; 20], &next[20..]].concat()),
    ] {
        let bytes = [&synced, whole, garbled].concat();
        let Findings { cut_short, unread_bytes, ticks_checked, .. } = audit(&bytes).unwrap();
        assert_eq!((cut_short, unread_bytes, ticks_checked), (true, garbled.len() as u64, 10));

        let dir = folder(&bytes);
        let (mut recorder, spans) = Recorder::resume(&world(), dir.path()).unwrap();
        for (region, span) in spans {
            let later =
                story.blocks(region).into_iter().filter(|it| it.header().first_tick > span.end);
            later.for_each(|block| recorder.append(&Entry::Block(block)).unwrap());
        }
        recorder.finish().unwrap();
        assert_eq!(audit_recording(world(), dir.path()).unwrap(), story.passes());
        assert_eq!(fs::read(dir.path().join("entries.bin")).unwrap(), bytes);
    }
}

/// Reading hours of it would take longer than the servers keep the ticks that come next.
#[test]
fn a_recorder_goes_on_with_a_long_recording_without_reading_its_beginning() {
    let early = frames(&handoff().until(10).entries());
    let bookmark =
        Entry::Bookmark(world().region_ids().map(|it| (it, [Tick(0), Tick(10)])).collect());
    let late = frames(&[bookmark, Entry::Block(handoff().block(WEST, 15))]);
    let whole = file(Coverage::Passive, &[&early[..], &late].concat(), OPENING_BYTES + early.len());
    let spans = |bytes: &[u8]| {
        Vec::from_iter(Recorder::resume(&world(), folder(bytes).path()).unwrap().1.into_values())
    };
    let due = |ends: [u32; 3]| ends.map(|end| Span { start: Tick(0), end: Tick(end) });
    let mut unreadable = whole.clone();
    unreadable[OPENING_BYTES..early.len()].fill(0xff);
    assert_eq!(spans(&unreadable), due([15, 10, 10]));
}

#[test]
fn a_copy_that_ends_before_its_bookmark_is_damaged() {
    let entries = frames(&handoff().until(10).entries());
    let whole = file(Coverage::Passive, &entries, OPENING_BYTES + entries.len());
    let copy = &whole[..entries.len()];
    assert!(matches!(audit(copy), Err(RecordingProblem::Damaged(_))));
    assert!(matches!(refusal_to_go_on(copy), RecordingProblem::Damaged(_)));
}
