//! A round whose votes are split ends as soon as no seat is left that could decide it, however long the
//! timeouts have grown.

use crate::harness::{A, B, C, D, ServerId, Story, VoteKind};

/// Heartbeats have waited 400 ms in queues, so a step's timeout is over 1.5 s. The leader's next block has reached
/// `B` and `C`, who have prevoted it, and nothing else of the leader's reaches anyone.
fn split_among_queues() -> Story {
    let mut story = Story::group();
    story.run_ticks(10);
    for number in 0..8 {
        story.run_ticks(2);
        let round_trip_ms = if number == 0 { 0 } else { 400 };
        [A, B, C, D].into_iter().for_each(|it| story.measure(it, |_| (round_trip_ms, 0)));
    }
    story.run_ms(10);
    story.hold(|it| it.from == A && (it.to == D || it.is(VoteKind::Prevote)));
    story.hold(|it| it.to == A || (it.to == D && it.vote().is_none()));
    let next = story[B].height() + 1;
    story.run_until(|story| {
        [B, C].iter().all(|it| story[*it].signed.last().unwrap().height.0 == next)
    });
    story
}

fn convict_leader(story: &mut Story, mate: ServerId) {
    story[mate].peers.convict(A);
    story.measure_some(mate, |_| None);
}

/// Whether the other three commit a block within a tick.
fn goes_on_at_once(story: &mut Story) -> bool {
    let height = story[B].height();
    story.drop_held();
    story.isolate(A);
    story.run_ticks(1);
    [B, C, D].iter().all(|it| story[*it].height() > height)
}

#[test]
fn no_vote_is_awaited_from_a_leader_whose_link_has_closed() {
    let mut story = split_among_queues();
    story.kill(A);
    assert!(goes_on_at_once(&mut story));
}

#[test]
fn nor_is_one_from_a_leader_that_is_proven_to_lie() {
    let mut story = split_among_queues();
    [B, C, D].into_iter().for_each(|mate| convict_leader(&mut story, mate));
    assert!(goes_on_at_once(&mut story));
}

#[test]
fn a_seat_that_may_yet_decide_the_round_is_awaited() {
    let mut story = split_among_queues();
    convict_leader(&mut story, D);
    assert!(!goes_on_at_once(&mut story));
    assert!([B, C].iter().all(|it| story[*it].signed.last().unwrap().kind == VoteKind::Prevote));
}
