//! A chain spends packets on saving a hop only where an entity waits for it, and only while it is on time.

use std::sync::LazyLock;

use baton_group::CrossingStep;
use baton_protocol::testing::Fixture;

use crate::harness::{
    A, B, C, CROWDED, CrewSlice, D, DEPARTURE, EAST, F1, HOME, Height, Letter, Message, PROCESSION,
    Story, VoteKind, departing_in, east, with_departures,
};

const NOTICE: usize = 0;
const SEAL: usize = 1;
const CERTIFICATE: usize = 3;

fn distant(fixture: &'static Fixture) -> Story {
    let mut story = Story::of(fixture, &[A, B, C, D]);
    [A, B, C, D].into_iter().for_each(|server| story.measure(server, |_| (30, 0)));
    story
}

/// What `A` has sent a seat of `EAST`, of which the first two are its partners.
fn slices(story: &Story, seat: usize) -> impl Iterator<Item = &CrewSlice> {
    story[A].told(story.server_of(EAST, seat)).filter_map(|it| match it {
        Message::CrewSlice(slice) => Some(slice),
        _ => None,
    })
}

fn sent(story: &Story, seat: usize, height: u32) -> Vec<usize> {
    let of_height = slices(story, seat).filter(|it| it.precommit.height.0 == height);
    of_height.map(|it| it.seals.len()).collect()
}

/// The next block is committed so long after its precommits have left.
fn commit_late(story: &mut Story, ms: u64) {
    let height = story[A].height() + 1;
    story.hold(move |it| it.is(VoteKind::Precommit) && it.vote().unwrap().height.0 >= height);
    story.run_ms((u64::from(story[A].replica.status().tick.0) + 1) * 50 + ms - story.now.0 / 1_000);
    story.release();
}

/// So many blocks are committed 70 ms late, with punctual ones between them.
fn fall_behind(story: &mut Story, blocks: u32) {
    story.run_until(|story| story[A].height() == DEPARTURE.0);
    for _ in 0..blocks {
        commit_late(story, 70);
        story.run_ms(31);
    }
}

/// Whether `A` says so to a seat that gives it notice. It says it once in a second.
fn is_late(story: &mut Story) -> bool {
    let said = |story: &Story| {
        story[A].told(story.server_of(EAST, 2)).filter(|it| **it == Message::Late).count()
    };
    let before = said(story);
    east::notices([0; 2]).iter().for_each(|notice| story.hear_east([2], notice));
    said(story) > before
}

#[test]
fn a_late_chain_sends_only_certificates_until_it_has_long_been_punctual() {
    let mut story = distant(&PROCESSION);
    fall_behind(&mut story, 5);
    let late = story[A].height() + 2;
    story.run_ticks(20);
    for height in late..late + 15 {
        assert_eq!([1, 2].map(|it| sent(&story, it, height)), [vec![CERTIFICATE], vec![]]);
    }
    assert!(is_late(&mut story));
    story.run_ticks(20);
    assert!(!is_late(&mut story));
}

#[test]
fn a_late_chain_still_sends_previews() {
    let mut story = distant(&PROCESSION);
    fall_behind(&mut story, 5);
    assert!(is_late(&mut story) && story[A].replica.sends_previews());
}

#[test]
fn a_chain_that_is_punctual_only_by_its_head_start_counts_as_late() {
    let mut story = distant(&PROCESSION);
    for number in 1..=16 {
        story.run_ticks(2);
        let round_trip_ms = if number % 8 == 0 { 30 } else { 130 };
        [A, B, C, D].into_iter().for_each(|it| story.measure(it, |_| (round_trip_ms, 0)));
    }
    assert!(is_late(&mut story));
}

#[test]
fn a_few_late_blocks_change_nothing() {
    let mut story = distant(&PROCESSION);
    fall_behind(&mut story, 3);
    story.run_ticks(3);
    assert_eq!(sent(&story, 2, story[A].height()), [NOTICE, SEAL]);
}

/// The neighbour may have bet on it.
#[test]
fn a_block_of_which_notice_was_given_is_sealed_though_the_chain_has_since_fallen_behind() {
    let mut story = distant(&PROCESSION);
    fall_behind(&mut story, 5);
    story.run_ticks(3);
    for height in DEPARTURE.0..=story[A].height() {
        let sent = sent(&story, 2, height);
        assert!(sent.last() != Some(&NOTICE), "{sent:?} at {height}");
    }
}

#[test]
fn a_crowd_is_hurried_however_late_it_makes_its_chain() {
    static CROWD: LazyLock<Fixture> = LazyLock::new(|| {
        with_departures(1, 40, |it| it.limits.open_releases = baton_group::CROWDS_IN_A_WINDOW)
    });
    let mut story = distant(&CROWD);
    fall_behind(&mut story, 5);
    story.run_ticks(3);
    assert_eq!(sent(&story, 2, story[A].height()), [NOTICE, SEAL]);
}

#[test]
fn a_crowds_first_bytes_leave_ahead_of_their_commit_though_its_chain_is_late() {
    const ONSET: u32 = 24;
    static STAMPEDE: LazyLock<Fixture> = LazyLock::new(|| departing_in(1, &[ONSET; 1_100], |_| {}));
    let mut story = distant(&STAMPEDE);
    fall_behind(&mut story, 5);
    assert!(is_late(&mut story));
    let copies = |story: &Story| {
        let is_copy = |it: &&Message| match it {
            Message::StreamSlice(slice) => !slice.batches.is_empty(),
            _ => matches!(it, Message::Stretch(_)),
        };
        story[A].told(story.server_of(EAST, 1)).filter(is_copy).count()
    };
    story.run_until(|story| copies(story) > 0);
    assert!(story[A].replica.status().tick.0 < ONSET);
    story.run_ticks(4);
    assert_eq!((story[A].replica.status().tick.0 >= ONSET, copies(&story)), (true, 1));
}

#[test]
fn a_server_is_told_of_a_crowd_once_as_its_batch_comes_and_of_no_lesser_one() {
    for (fixture, expected) in [(&*CROWDED, vec![(CrossingStep::Awaited, 1)]), (&*F1, vec![])] {
        let mut story = Story::of(fixture, &[D]);
        let slice = story.branch(EAST).grown(A, 1).slice(HOME, 0);
        for seat in 0..2 {
            story.say(story.server_of(EAST, seat), Message::StreamSlice(slice.clone())).unwrap();
        }
        assert_eq!(
            Vec::from_iter(story[D].crossings.iter().map(|it| (it.step, it.count))),
            expected
        );
    }
}

#[test]
fn verdicts_go_with_the_certificate_and_to_the_partners_alone() {
    let mut story = distant(&F1);
    let slice = story.branch(EAST).grown(A, 1).slice(HOME, 0);
    story.say(story.server_of(EAST, 0), Message::StreamSlice(slice)).unwrap();
    story.run_until(|story| story[A].height() == DEPARTURE.0 - 1);
    let shapes =
        |seat| Vec::from_iter(slices(&story, seat).map(|it| (it.seals.len(), it.stretches.len())));
    assert_eq!([1, 2].map(shapes), [vec![(CERTIFICATE, 1)], vec![]]);
}

#[test]
fn a_spare_certificate_leaves_with_the_next_notice_or_else_after_twenty_ms() {
    for (has_proposal, waited) in [(true, 11), (false, 20)] {
        let mut story = distant(&PROCESSION);
        story.run_until(|story| story[A].height() == DEPARTURE.0);
        let height = DEPARTURE.0 + 1;
        let is_next = move |vote: baton_protocol::Vote| vote.height.0 > height;
        // `B` is the first seat's partner too, and needs the leader's proposal in order to prevote.
        let is_sent = |story: &Story| {
            story[B].told(story.server_of(EAST, 1)).any(|it| {
                matches!(it, Message::CrewSlice(it) if (it.precommit.height.0, it.seals.len()) == (height, CERTIFICATE))
            })
        };
        story.run_ms(49);
        let is_kept = move |it: &Letter| !has_proposal && it.vote().is_some_and(is_next);
        story.hold(move |it| it.is(VoteKind::Precommit) || is_kept(it));
        story.run_ms(u64::from(height) * 50 + 15 - story.now.0 / 1_000);
        story.drop_held();
        story.hold(is_kept);
        let precommit = *story[B].signed.iter().rfind(|it| it.height.0 == height).unwrap();
        story.cast(&[A, C, D], precommit);
        assert_eq!(story[B].height(), height);
        let committed = story.now;
        story.run_until(is_sent);
        assert_eq!((story.now - committed).as_millis(), waited);
    }
}

#[test]
fn after_the_next_notice_a_spare_certificate_leaves_with_the_next_seal_if_that_is_near() {
    for (late_ms, sent_ms) in [(28, 28), (35, 50)] {
        let mut story = distant(&PROCESSION);
        story.run_until(|story| story[A].height() == DEPARTURE.0);
        let height = DEPARTURE.0 + 1;
        commit_late(&mut story, late_ms);
        assert_eq!((story[A].height(), sent(&story, 2, height + 1)), (height, vec![NOTICE]));
        story.run_until(|story| sent(story, 1, height).contains(&CERTIFICATE));
        assert_eq!(story.now.0 / 1_000, u64::from(height) * 50 + sent_ms);
    }
}

#[test]
fn only_a_late_seat_says_so_and_once_to_each_server_that_hurries_to_it() {
    for (late_blocks, told) in [(0, 0), (5, 1)] {
        let mut story = distant(&PROCESSION);
        fall_behind(&mut story, late_blocks);
        east::notices([0; 2]).iter().for_each(|notice| story.hear_east([2], notice));
        let said = |seat| {
            story[A].told(story.server_of(EAST, seat)).filter(|it| **it == Message::Late).count()
        };
        assert_eq!([1, 2].map(said), [0, told]);
    }
}

/// What `A` sends each seat of `EAST` for one block, after these have said that they are late.
fn sent_after(late: &[usize]) -> [Vec<usize>; 4] {
    let mut story = distant(&PROCESSION);
    for seat in late {
        story.say(story.server_of(EAST, *seat), Message::Late).unwrap();
    }
    story.run_until(|story| story[A].height() == DEPARTURE.0 + 39);
    let last = [0, 1, 2, 3].map(|seat| sent(&story, seat, DEPARTURE.0 + 38));
    assert!(last.iter().all(|it| it.starts_with(&[NOTICE, SEAL])), "they are still spared");
    [0, 1, 2, 3].map(|seat| sent(&story, seat, DEPARTURE.0))
}

#[test]
fn a_seat_that_says_it_is_late_is_spared_for_a_while_and_its_whole_chain_only_if_two_do() {
    let (all, early) = (vec![NOTICE, SEAL, CERTIFICATE], vec![NOTICE, SEAL]);
    assert_eq!(sent_after(&[1]), [all.clone(), vec![CERTIFICATE], early.clone(), early.clone()]);
    assert_eq!(sent_after(&[3]), [all.clone(), all, early, vec![]]);
    assert_eq!(sent_after(&[1, 3]), [vec![CERTIFICATE], vec![CERTIFICATE], vec![], vec![]]);
}

/// A leader that has all the notices may bet, though it has said that it is late.
#[test]
fn whenever_a_seat_says_that_it_is_late_each_notice_to_it_is_sealed_and_each_batch_comes_once() {
    for (seat, ms) in
        [1, 3].into_iter().flat_map(|seat| (0..50).step_by(3).map(move |ms| (seat, ms)))
    {
        let mut story = distant(&PROCESSION);
        story.run_until(|story| story[A].height() == DEPARTURE.0);
        story.run_ms(ms);
        story.say(story.server_of(EAST, seat), Message::Late).unwrap();
        story.run_ticks(4);
        assert!(!sent(&story, seat, DEPARTURE.0 + 3).contains(&NOTICE));
        for height in DEPARTURE.0..=DEPARTURE.0 + 3 {
            let sent = sent(&story, seat, height);
            assert_eq!(sent.contains(&NOTICE), sent.contains(&SEAL), "seat {seat} at {ms} ms");
            let of_height = slices(&story, seat).filter(|it| it.precommit.height.0 == height);
            let stretches = of_height.map(|it| it.stretches.len()).sum::<usize>();
            assert_eq!(stretches, usize::from(seat == 1), "seat {seat} at {ms} ms");
        }
    }
}

#[test]
fn blocks_without_ticks_do_not_make_a_paused_chain_late() {
    let mut story = distant(&PROCESSION);
    [A, B, C, D].into_iter().for_each(|server| story.pause_at(server, DEPARTURE));
    story.run_ticks(20);
    for height in DEPARTURE.0 + 1..=DEPARTURE.0 + 6 {
        for seat in [B, C] {
            story.say(seat, Message::Idle(Height(height))).unwrap();
        }
        story.run_until(|story| story[A].height() == height);
    }
    assert!(!is_late(&mut story));
}
