//! A heavy block is executed beside its builder, from a sketch that names its inputs.

use crate::{
    harness::*,
    streams::{batch, stream},
};

fn heavy() -> Hashed<Batch> {
    batch(0, 400_000)
}

fn heavy_inputs() -> Inputs {
    one_tick(TickInputs { batches: vec![(EAST, heavy())], ..TickInputs::default() })
}

fn with_a_crowd(mut story: Story) -> Story {
    story.say(story.server_of(EAST, 0), wire::slice(stream(EAST, &[heavy()]))).unwrap();
    story
}

fn sketch_of(block: &Block) -> Message {
    let blank = with_header(block, |header| header.changes = Hash::ZERO);
    Message::Sketch(CrewOutline::of(&F1.world, [&*blank].into_iter()).into())
}

#[test]
fn every_replica_executes_a_heavy_block_before_it_is_proposed_and_a_light_one_after() {
    let mut story = with_a_crowd(Story::group());
    story.hold(|letter| letter.vote().is_some() || wire::block_in(&letter.message).is_some());
    story.run_ticks(1);
    assert_eq!([A, B, C, D].map(|it| story[it].took(Path::Sketched)), [1; 4]);
    story.release();
    story.run_ticks(20);
    for server in [A, B, C, D] {
        assert!(story[server].inputs().iter().any(|tick| tick.batches.len() == 1));
        assert_eq!(story[server].took(Path::RoundFailed), 0);
        assert!(
            story[server].took(Path::Sketched) <= 2,
            "only the next is expected to be as heavy"
        );
    }
}

#[test]
fn a_sketch_gets_no_vote_and_does_not_change_what_is_made_of_another_proposal() {
    let mut story = with_a_crowd(Story::solo(D));
    let sketched = story.branch(HOME).draft(A, heavy_inputs());
    story.say(A, sketch_of(&sketched)).unwrap();
    assert_eq!((story[D].took(Path::Sketched), story[D].signed.len()), (1, 0));
    let other = story.first_block(A);
    story.decide(&[A, B], &other);
    assert!(story[D].has_signed(prevote(0, &other)) && story[D].stands_on(&other));
}

#[test]
fn a_false_header_is_refused_though_its_inputs_were_sketched() {
    let mut story = with_a_crowd(Story::solo(D));
    let block = story.branch(HOME).draft(A, heavy_inputs());
    story.say(A, sketch_of(&block)).unwrap();
    let false_block = with_header(&block, |header| header.changes = Hash::ZERO);
    story.propose(A, proposal(0, &false_block), &false_block);
    assert!(story[D].has_signed(accusation(0, &false_block)));
}

#[test]
fn only_the_leaders_first_sketch_of_a_height_is_executed_and_only_with_proven_inputs() {
    let mut story = Story::solo(D);
    let block = story.branch(HOME).draft(A, heavy_inputs());
    story.say(B, sketch_of(&story.first_block(B))).unwrap();
    story.say(A, sketch_of(&block)).unwrap();
    assert_eq!(story[D].took(Path::Sketched), 0);
    let mut story = with_a_crowd(story);
    story.say(A, sketch_of(&story.first_block(A))).unwrap();
    assert_eq!(story[D].took(Path::Sketched), 1);
}

#[test]
fn a_sketch_wins_a_silent_leader_no_time_beyond_its_execution() {
    let gives_up_at = |has_sketch: bool| {
        let mut story = with_a_crowd(Story::solo(D));
        let block = story.branch(HOME).draft(A, heavy_inputs());
        story.run_ms(20);
        assert!(story[D].signed.is_empty());
        if has_sketch {
            story.say(A, sketch_of(&block)).unwrap();
        }
        story.run_until(|story| !story[D].signed.is_empty());
        story.now.0 / 1_000
    };
    assert_eq!(gives_up_at(true), gives_up_at(false));
}

#[test]
fn a_sketch_on_a_block_that_loses_leaves_no_trace() {
    let mut story = with_a_crowd(Story::solo(D));
    let mut lost = story.branch(HOME).grown(A, 1);
    story.run_ms(40);
    story.propose(A, proposal(0, lost.block(1)), lost.block(1));
    story.say(A, sketch_of(&lost.draft(A, heavy_inputs()))).unwrap();
    assert_eq!(story[D].took(Path::Sketched), 1);

    let winner = story.branch(HOME).draft(B, heavy_inputs());
    story.propose(B, proposal(1, &winner), &winner);
    story.cast(&[A, B, C], precommit(1, &winner));
    assert!(story[D].stands_on(&winner));
}

#[test]
fn a_sketch_is_not_executed_before_an_honest_leader_could_have_sent_it() {
    let mut story = Story::solo(D);
    let endless = story.branch(HOME).draft(A, idle_for(BLOCK_TICKS_MAX as usize));
    let modest = with_header(&endless, |header| header.last_tick = header.first_tick);
    story.say(A, sketch_of(&modest)).unwrap();
    story.run_until(|story| !story[D].signed.is_empty());
    assert_eq!(story[D].took(Path::Sketched), 0);
}

#[test]
fn no_sketch_plays_the_ticks_after_a_pause() {
    let mut story = Story::solo(D);
    story.pause_at(D, Tick(1));
    story.say(A, sketch_of(&story.branch(HOME).draft(A, idle_for(2)))).unwrap();
    story.run_ticks(3);
    assert_eq!(story[D].took(Path::Sketched), 0);
}

#[test]
fn a_leader_whose_block_belies_its_sketch_wastes_no_second_execution_for_ten_seconds() {
    let mut story = Story::group();
    story.run_ticks(5);
    let mut sketched_after = Vec::new();
    for ticks in [0, 1, 1, 100, 110] {
        story.run_ticks(ticks);
        let tip = story[D].replica.tip().unwrap();
        let inputs = Inputs { rejoins: vec![Rejoin { seat: seat(B), nonce: tip.hash }], ..idle() };
        let feint = with_header(&story.branch(HOME).draft(A, inputs), |header| {
            (header.parent, header.height) = (tip.hash, tip.height.next());
        });
        // Only the sketch comes before it is time for the block.
        story.drop_held();
        story.hold(|letter| letter.vote().is_some() || wire::block_in(&letter.message).is_some());
        story.say(A, sketch_of(&feint)).unwrap();
        story.run_ticks(1);
        story.release();
        story.run_ticks(1);
        sketched_after.push(story[D].took(Path::Sketched));
    }
    assert_eq!(sketched_after, [1, 1, 1, 1, 2]);
}

#[test]
fn a_second_sketch_after_a_failed_round_is_not_held_against_its_builder() {
    let mut story = with_a_crowd(Story::solo(D));
    let mut branch = story.branch(HOME).grown(A, 1);
    let first = branch.block(1).clone();
    story.run_ms(40);
    story.propose(A, proposal(0, &first), &first);
    story.say(A, sketch_of(&branch.draft(A, heavy_inputs()))).unwrap();
    story.cast(&[A, B, C], nil(precommit(0, &first)));
    story.cast(&[A, B, C], prevote(1, &first));
    story.cast(&[A, B, C], precommit(1, &first));
    assert!(story[D].stands_on(&first));
    let second = branch.push(A, idle());
    story.run_ms(10);
    story.decide(&[A, B], &second);
    assert!(story[D].stands_on(&second));
    assert_eq!([Path::Sketched, Path::SketchBelied].map(|it| story[D].took(it)), [1, 0]);
}
