//! When a replica that has just started may vote, with its disk or without.

use std::sync::Arc;

use crate::harness::*;

fn is_asking(story: &Story, server: ServerId) -> Option<Rejoin> {
    story[server].told(A).rev().find_map(|message| match message {
        Message::Rejoin(rejoin) => Some(*rejoin),
        _ => None,
    })
}

/// `D` alone, which has just been shown that its disk is old, and the request that it then makes.
fn rejoining() -> (Story, Rejoin) {
    let mut story = Story::solo(D);
    let now = story.now;
    story[D].call(now, |replica, context| replica.forget_votes(context, || Hash([7; 32])));
    assert_eq!(story[D].replica.standing(), Standing::CatchingUp);
    story.admit(D);
    story.run_until(|story| is_asking(story, D).is_some());
    let rejoin = is_asking(&story, D).unwrap();
    (story, rejoin)
}

fn with_rejoin(chain: &mut Branch, rejoin: Rejoin) -> Arc<Block> {
    chain.push(A, Inputs { rejoins: vec![rejoin], ..idle() })
}

#[test]
fn a_replica_votes_only_once_2f_different_mates_have_answered() {
    for (fixture, f) in [(&*F1, 1), (&*F2, 2)] {
        let (mut story, me) = (Story::new(fixture), ServerId(3 * f));
        story.boot(me);
        let block = story.first_block(A);
        story.propose(A, proposal(0, &block), &block);
        (2 * f..3 * f).for_each(|mate| story.greet(me, ServerId(mate)));
        for mate in (0..2 * f).map(ServerId) {
            assert_eq!(story[me].replica.standing(), Standing::CatchingUp);
            assert_eq!(story[me].signed, []);
            story.greet(me, mate);
            (0..5).for_each(|_| story.say(mate, head(None)).unwrap());
        }
        assert_eq!(story[me].signed, [prevote(0, &block)]);
    }
}

/// The last mate's heartbeat may be the only one to show that our disk is old.
#[test]
fn a_replica_waits_a_moment_for_the_mates_that_have_not_answered() {
    for (is_greeted, waits_ms) in [(true, 0), (false, 80)] {
        let mut story = Story::new(&F1);
        story.boot(D);
        // The wait begins only when the network is up.
        story.run_ms(5_000);
        for mate in [A, B] {
            story.greet(D, mate);
            story.say(mate, head(None)).unwrap();
        }
        story.run_ms(700);
        assert_eq!(story[D].replica.standing(), Standing::CatchingUp);
        assert_eq!(story[D].signed, []);
        if is_greeted {
            story.greet(D, C);
            story.say(C, head(None)).unwrap();
        }
        story.run_ms(waits_ms);
        assert_eq!(story[D].replica.standing(), Standing::Voting);
    }
}

/// Its heartbeat is what would show that our disk is old.
#[test]
fn an_answer_counts_only_after_its_senders_heartbeat_and_a_question_is_no_answer() {
    let mut story = Story::new(&F1);
    story.boot(D);
    story.greet(D, A);
    story.say(A, head(None)).unwrap();
    story.say(B, head(None)).unwrap();
    [B, C].into_iter().for_each(|mate| story.greet(D, mate));
    story.say(C, Message::Head { commit: None, ask: true }).unwrap();
    assert_eq!(story[D].replica.standing(), Standing::CatchingUp);
    story.say(C, head(None)).unwrap();
    assert_eq!(story[D].replica.standing(), Standing::Voting);
}

#[test]
fn a_replica_serves_nobody_until_it_has_reached_the_highest_answer() {
    let mut story = Story::new(&F1);
    let chain = story.branch(HOME).grown(A, 3);
    story.boot(D);
    [A, B, C].into_iter().for_each(|mate| story.greet(D, mate));
    story.say(B, head(Some(chain.commit(2)))).unwrap();
    story.say(A, head(None)).unwrap();
    // A later answer does not move the goal, or a replica could chase its group for ever.
    story.say(C, head(Some(chain.commit(3)))).unwrap();
    let walker = EntityId::new(HOME, 0);
    for height in 1..=2 {
        let replica = &story[D].replica;
        assert_eq!(replica.standing(), Standing::CatchingUp);
        assert!(!replica.is_current(story.now) && replica.locate(walker).is_none());
        story.decide(&[A, B, C], chain.block(height));
    }
    let replica = &story[D].replica;
    assert!(replica.is_current(story.now) && replica.locate(walker).is_some());
    story.run_ticks(12);
    assert!(!story[D].replica.is_current(story.now));
}

#[test]
fn a_replica_does_not_vote_at_a_height_that_is_proven_to_be_decided() {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 2);
    story.say(B, head(Some(chain.commit(1)))).unwrap();
    story.run_ticks(5);
    assert_eq!(story[D].signed, []);
}

#[test]
fn a_replica_that_has_forgotten_its_votes_follows_its_group_and_signs_nothing() {
    let (mut story, _) = rejoining();
    let chain = story.branch(HOME).grown(A, 2);
    (1..=2).for_each(|height| story.decide(&[A, B, C], chain.block(height)));
    story.run_ticks(5);
    assert_eq!((story[D].height(), &story[D].signed[..]), (2, &[][..]));

    story[D].disk.sync();
    story.restart(D);
    assert_eq!(story[D].replica.standing(), Standing::Rejoining);
}

#[test]
fn only_this_incarnations_nonce_for_this_seat_lets_a_replica_rejoin() {
    let (mut story, ours) = rejoining();
    let mut chain = story.branch(HOME);
    for other in [Rejoin { nonce: Hash::ZERO, ..ours }, Rejoin { seat: seat(C), ..ours }] {
        story.decide(&[A, B, C], &with_rejoin(&mut chain, other));
        assert_eq!(story[D].replica.standing(), Standing::Rejoining);
    }
    story.decide(&[A, B, C], &with_rejoin(&mut chain, ours));
    // Before it lost its disk, it may have prevoted ahead at the next height.
    assert_eq!(story[D].replica.standing(), Standing::Rejoining);
    story.decide(&[A, B, C], &chain.push(A, idle()));
    assert_eq!(story[D].replica.fence(), Fence::Above(Height(4)));
    assert_eq!(story[D].signed, []);

    let next = chain.push(A, idle());
    story.propose(A, proposal(0, &next), &next);
    story.run_until(|story| story[D].has_signed(prevote(0, &next)));
    story.restart(D);
    assert_eq!(story[D].replica.fence(), Fence::Above(Height(4)));
}

#[test]
fn a_nonce_is_good_once_so_forgetting_again_takes_a_new_one() {
    let (mut story, first) = rejoining();
    let mut chain = story.branch(HOME);
    story.decide(&[A, B, C], &with_rejoin(&mut chain, first));
    story.decide(&[A, B, C], &with_rejoin(&mut chain, first));
    assert_eq!(story[D].replica.fence(), Fence::Above(Height(2)));

    let now = story.now;
    story[D].call(now, |replica, context| replica.forget_votes(context, || Hash([8; 32])));
    story.decide(&[A, B, C], &with_rejoin(&mut chain, first));
    story.decide(&[A, B, C], &with_rejoin(&mut chain, first));
    assert_eq!(story[D].replica.fence(), Fence::Forgotten);
}

#[test]
fn a_replica_does_not_vote_at_or_below_the_height_at_which_it_rejoined() {
    let mut story = Story::solo(D);
    story[D].disk.log.push(LogRecord::Fence(Fence::Above(Height(2))));
    story[D].disk.sync();
    story.restart(D);
    let chain = story.branch(HOME).grown(A, 3);
    story.run_ticks(2);
    (1..=3).for_each(|height| story.decide(&[A, B, C], chain.block(height)));
    assert!(!story[D].signed.is_empty());
    assert!(story[D].signed.iter().all(|vote| vote.height == Height(3)));
}

#[test]
fn a_request_to_rejoin_must_name_a_seat_of_the_group() {
    let mut story = Story::group();
    let rejoin = |seat| Message::Rejoin(Rejoin { seat: Seat(seat), nonce: Hash::ZERO });
    assert_eq!(story.say(D, rejoin(4)), Err(ProofError::Stranger));
    story.say(D, rejoin(3)).unwrap();
    story.run_ticks(5);
    assert_eq!((story[B].height(), story[B].leader()), (6, A));
    let rejoins = story[B].disk.commits().flat_map(|decided| wire::inputs_of(decided).rejoins);
    assert!(rejoins.map(|rejoin| rejoin.seat).eq([Seat(3)]));
}

#[test]
fn a_wiped_replica_fetches_the_state_rejoins_and_is_needed_for_the_quorum() {
    let mut story = Story::group();
    story.run_ticks(5);
    story.wipe(D);
    story.run_until(|story| story[D].replica.standing() == Standing::Voting);
    assert_eq!((story[D].took(Path::CheckpointInstalled), story[D].took(Path::Rejoined)), (1, 1));
    story.kill(C);
    story.run_until(|story| story[D].height() > 20);
}
