//! A replica is brought to each kind of stall, and must report it with the right reason.

use baton_protocol::StallReason::*;

use crate::harness::*;

/// Longer than a replica waits before it reports a stall.
const LONG_MS: u64 = 3_500;

fn stall_of(story: &Story, server: ServerId) -> Option<Stall> {
    story[server].replica.status().stall
}

/// Lets time pass, and returns the reason, the round and the servers named.
fn diagnosis(story: &mut Story, server: ServerId) -> (StallReason, u32, Vec<ServerId>) {
    story.run_ms(LONG_MS);
    let Stall { reason, round, servers, .. } = stall_of(story, server).expect("a stall");
    (reason, round.0, servers)
}

#[test]
fn a_group_that_commits_reports_no_stall_though_it_loses_its_leader() {
    let mut story = Story::group();
    story.run_ms(LONG_MS);
    story.kill(A);
    for _ in 0..LONG_MS / 10 {
        story.run_ms(10);
        assert_eq!([B, C, D].map(|server| stall_of(&story, server)), [None, None, None]);
    }
}

#[test]
fn waiting_for_a_tick_that_is_not_due_is_no_stall() {
    let mut story = Story::solo(D);
    story.measure(D, |_| (1, -60_000));
    story.run_ms(2 * LONG_MS);
    assert_eq!((story[D].height(), stall_of(&story, D)), (0, None));
}

#[test]
fn a_stall_begins_after_three_seconds_and_ends_with_the_next_commit() {
    let mut story = Story::group();
    story.run_ticks(10);
    story.hold(|_| true);
    story.run_ms(2_900);
    assert_eq!(stall_of(&story, B), None);
    story.run_ms(2_900);
    assert_eq!(stall_of(&story, B).map(|stall| stall.seconds), Some(5));
    let height = story[B].height();
    story.drop_held();
    story.run_until(|story| story[B].height() > height);
    assert_eq!(stall_of(&story, B), None);
}

#[test]
fn mates_that_are_gone_are_named_once_they_are_too_many() {
    let mut story = Story::solo(D);
    story.kill(B);
    assert_eq!(diagnosis(&mut story, D), (TooFewVotes, 0, vec![A, B, C]));
    story.kill(C);
    assert_eq!(diagnosis(&mut story, D), (NoQuorum, 0, vec![B, C]));
}

#[test]
fn a_proposer_that_says_nothing_is_named() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.cast(&[A, B, C], nil(precommit(0, &block)));
    assert_eq!(diagnosis(&mut story, D), (NoProposal, 1, vec![B]));
}

#[test]
fn a_proposal_whose_inputs_never_come_is_named() {
    let mut story = Story::solo(D);
    let commands = vec![Hashed::new(commands(1, 1))];
    let block =
        story.branch(HOME).draft(A, one_tick(TickInputs { commands, ..Default::default() }));
    story.propose(A, proposal(0, &block), &block);
    assert_eq!(diagnosis(&mut story, D), (MissingInputs, 0, vec![A]));
}

#[test]
fn a_false_block_is_an_invalid_proposal_until_a_quorum_certifies_it() {
    let mut story = Story::solo(D);
    let block = with_header(&story.first_block(A), |header| header.changes = Hash::ZERO);
    story.propose(A, proposal(0, &block), &block);
    assert_eq!(diagnosis(&mut story, D), (InvalidProposal, 0, vec![A]));
    story.cast(&[A, B, C], precommit(0, &block));
    assert_eq!(diagnosis(&mut story, D).0, Diverged);
}

#[test]
fn those_who_withhold_their_prevote_or_their_precommit_are_named() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.propose(A, proposal(0, &block), &block);
    story.cast(&[A], prevote(0, &block));
    story.cast(&[B], nil(prevote(0, &block)));
    assert_eq!(diagnosis(&mut story, D), (TooFewVotes, 0, vec![B, C]));

    let mut story = Story::solo(D);
    story.propose(A, proposal(0, &block), &block);
    story.cast(&[A, B], prevote(0, &block));
    story.cast(&[B], precommit(0, &block));
    assert_eq!(diagnosis(&mut story, D), (TooFewVotes, 0, vec![A, C]));
}

#[test]
fn a_replica_that_is_behind_or_has_just_started_is_catching_up() {
    let mut story = Story::solo(D);
    story.say(B, head(Some(story.branch(HOME).grown(A, 3).head()))).unwrap();
    assert_eq!(diagnosis(&mut story, D).0, CatchingUp);

    let mut story = Story::new(&F1);
    story.boot(D);
    assert_eq!(diagnosis(&mut story, D).0, CatchingUp);
}

#[test]
fn replicas_that_have_lost_their_disks_are_rejoining_and_their_mates_lack_their_votes() {
    let mut story = Story::group();
    story.run_ticks(10);
    story.hold(|letter| letter.vote().is_some());
    [C, D].into_iter().for_each(|server| story.wipe(server));
    story.run_ticks(10);
    story.drop_held();
    assert_eq!(diagnosis(&mut story, D).0, Rejoining);
    assert_eq!(diagnosis(&mut story, B), (TooFewVotes, 1, vec![C, D]));
}

#[test]
fn a_decided_block_that_has_not_come_is_no_sign_of_divergence() {
    let mut story = Story::solo(D);
    story.cast(&[A, B, C], precommit(0, &story.first_block(A)));
    assert_eq!(diagnosis(&mut story, D).0, CatchingUp);
}
