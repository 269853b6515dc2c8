//! Batches come ahead of their certificates. They are held within a bound, and taken only once certified.

use crate::{
    borders::consumed,
    harness::{
        A, B, Batch, Commit, CrewSlice, Cursor, EAST, F1, Hashed, Header, Message, ProofError,
        Story, StreamSlice, Stretch, east, false_commits, wire,
    },
};

const LONG: usize = 200_000;

fn send(story: &mut Story, seat: usize, slice: &CrewSlice) {
    story.say(story.server_of(EAST, seat), Message::Stretch(slice.stretches[0].clone())).unwrap();
}

/// The ticks of the batches that are committed a little later.
fn taken(story: &mut Story) -> Vec<u32> {
    story.run_ticks(5);
    consumed(story).iter().map(|batch| batch.tick.0).collect()
}

/// The slice that follows a long stretch, with its certificate.
fn end_of(slice: &CrewSlice) -> StreamSlice {
    let stretch = &slice.stretches[0];
    let Commit { certificate, .. } = F1.certify(Header::clone(&stretch.header));
    let end = Stretch { start: stretch.end(), batches: Vec::new(), ..stretch.clone() };
    end.into_slice(&slice.precommit, certificate.seals)
}

fn has_asked(story: &Story) -> bool {
    story[B]
        .sent
        .iter()
        .any(|it| matches!(it.message, Message::RetransmitRequest(it) if it.sent.is_none()))
}

#[test]
fn a_batch_that_came_with_a_notice_is_taken_with_its_certificate_and_not_before() {
    let (mut story, [first]) = (Story::group(), east::notices([0]));
    story.hear_east(0..4, &first);
    story.seal_east(0..2, &first);
    assert_eq!(taken(&mut story), []);
    story.seal_east([3], &first);
    assert_eq!(taken(&mut story), [1]);
}

#[test]
fn long_bytes_and_their_seals_may_come_in_either_order() {
    let (mut story, [first, second]) = (Story::group(), east::notices([LONG; 2]));
    send(&mut story, 3, &first);
    assert_eq!(taken(&mut story), []);
    story.seal_east(0..3, &first);
    story.seal_east(0..3, &second);
    assert_eq!(taken(&mut story), [1]);
    send(&mut story, 3, &second);
    assert_eq!((taken(&mut story), has_asked(&story)), (vec![1, 2], false));
}

#[test]
fn a_liars_bytes_for_the_same_place_are_never_taken_and_spoil_nobody_elses() {
    let (mut story, [first]) = (Story::group(), east::notices([LONG]));
    let junk = |bytes| east::notice(1, Cursor::default(), bytes);
    send(&mut story, 3, &junk(LONG + 4_000));
    send(&mut story, 0, &first);
    (1..9).for_each(|n| send(&mut story, 3, &junk(n * 400_000)));
    story.seal_east(0..3, &first);
    story.run_ticks(5);
    assert_eq!(consumed(&story), [first.stretches[0].batches[0].unpack().unwrap()]);
}

#[test]
fn bytes_that_are_not_their_headers_or_longer_than_a_seats_room_are_refused() {
    let (mut story, [first]) = (Story::group(), east::notices([LONG]));
    let batches = vec![Hashed::new(Batch::default()).into()];
    let too_long = east::notice(1, Cursor::default(), 5 << 20).stretches.remove(0);
    for forged in [Stretch { batches, ..first.stretches[0].clone() }, too_long] {
        let refusal = story.send(story.server_of(EAST, 0), A, Message::Stretch(forged));
        assert_eq!(refusal, Err(ProofError::WrongContent));
    }
}

#[test]
fn a_seats_oldest_bytes_make_room_for_its_newest() {
    for (bytes, expected) in [(1 << 20, vec![1, 2]), (3 << 20, vec![])] {
        let (mut story, both) = (Story::group(), east::notices([bytes; 2]));
        both.iter().for_each(|it| send(&mut story, 3, it));
        both.iter().for_each(|it| story.seal_east(0..3, it));
        assert_eq!(taken(&mut story), expected);
    }
}

#[test]
fn a_server_with_no_seat_next_door_has_no_room() {
    let (mut story, [first]) = (Story::group(), east::notices([LONG]));
    story.say(B, Message::Stretch(first.stretches[0].clone())).unwrap();
    story.seal_east(0..3, &first);
    assert_eq!(taken(&mut story), []);
}

#[test]
fn a_certified_batch_waits_for_a_long_one_that_it_has_overtaken() {
    let (mut story, [first, second]) = (Story::group(), east::notices([LONG, 0]));
    story.hear_east([0], &second);
    [&first, &second].into_iter().for_each(|it| story.seal_east(0..3, it));
    send(&mut story, 1, &first);
    assert_eq!(taken(&mut story), [1, 2]);
}

#[test]
fn lost_bytes_are_asked_for_once_their_certificate_or_a_later_batch_has_come() {
    let [first, second] = east::notices([LONG, 0]);
    let mut story = Story::group();
    story.say(story.server_of(EAST, 0), wire::slice(end_of(&first))).unwrap();
    assert!(has_asked(&story));

    let mut story = Story::group();
    story.hear_east([0], &second);
    story.seal_east(0..3, &second);
    story.run_ticks(2);
    assert!(has_asked(&story));
}

#[test]
fn bytes_whose_seals_are_withheld_are_freed_by_a_true_certificate_and_not_spoilt_by_a_false_one() {
    let (mut story, [first]) = (Story::group(), east::notices([LONG]));
    send(&mut story, 0, &first);
    let end = end_of(&first);
    for commit in false_commits(&end.commit) {
        let forged = wire::slice(StreamSlice { commit, ..end.clone() });
        assert!(story.say(story.server_of(EAST, 3), forged).is_err());
    }
    assert_eq!(taken(&mut story), []);
    story.say(story.server_of(EAST, 0), wire::slice(end)).unwrap();
    assert_eq!((taken(&mut story), has_asked(&story)), (vec![1], false));
}
