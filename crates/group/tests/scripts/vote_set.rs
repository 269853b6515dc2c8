//! Which votes count.

use std::sync::Arc;

use crate::harness::*;

/// `D` alone, with a block that `A` has proposed and that `D` has prevoted.
fn proposed() -> (Story, Arc<Block>) {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.propose(A, proposal(0, &block), &block);
    assert!(story[D].has_signed(prevote(0, &block)));
    (story, block)
}

#[test]
fn a_lock_and_a_commit_each_take_exactly_2f_plus_1_votes() {
    for (fixture, f) in [(&*F1, 1), (&*F2, 2)] {
        let me = ServerId(3 * f);
        let mut story = Story::of(fixture, &[me]);
        let block = story.first_block(A);
        story.propose(A, proposal(0, &block), &block);
        for mate in (0..2 * f).map(ServerId) {
            assert!(!story[me].has_signed(precommit(0, &block)));
            story.cast(&[mate], prevote(0, &block));
        }
        assert!(story[me].has_signed(precommit(0, &block)));
        for mate in (0..2 * f).map(ServerId) {
            assert_eq!(story[me].height(), 0);
            story.cast(&[mate], precommit(0, &block));
        }
        let commit = &story[me].disk.commits().next().unwrap().commit;
        assert_eq!(Verifier::new(fixture.world.clone()).commit(commit), Ok(()));
    }
}

#[test]
fn a_forged_vote_is_refused_and_does_not_take_the_true_ones_place() {
    let (mut story, block) = proposed();
    for vote in [prevote(0, &block), precommit(0, &block)] {
        story.cast(&[A], vote);
        let forged = SignedVote { seat: seat(B), ..story.sign(A, vote) };
        assert_eq!(story.say(A, Message::Vote(forged)), Err(ProofError::BadSignature));
        assert_eq!(story[D].height(), 0);
        story.cast(&[B], vote);
    }
    assert!(story[D].stands_on(&block));
}

#[test]
fn every_kind_of_vote_needs_its_signature_in_every_round() {
    let block = Story::solo(D).first_block(A);
    for (signer, round) in [(A, 0), (B, 1), (A, 8)] {
        let votes = [prevote(round, &block), precommit(round, &block)];
        let others = [proposal(round, &block), accusation(round, &block)];
        for vote in votes.into_iter().chain(votes.map(nil)).chain(others) {
            let mut story = Story::solo(D);
            let mut signed = story.sign(signer, vote);
            spoil(&mut signed.seal);
            let result = story.say(signer, Message::Vote(signed));
            assert_eq!(result, Err(ProofError::BadSignature), "{vote:?}");
        }
    }
}

#[test]
fn a_vote_in_our_own_name_needs_our_signature() {
    let mut story = Story::solo(D);
    let vote = precommit(0, &story.first_block(A));
    let forged = SignedVote { seat: seat(D), ..story.sign(A, vote) };
    assert_eq!(story.say(A, Message::Vote(forged)), Err(ProofError::BadSignature));
}

#[test]
fn one_seat_counts_once_however_often_it_seals_its_vote() {
    let (mut story, block) = proposed();
    for vote in [accusation(0, &block), prevote(0, &block), precommit(0, &block)] {
        for sequence in 1..5 {
            let (key, world) = (&F1.server_keys[B.index()], F1.world.id());
            let seal = Seal::all(key, world, sequence, &[vote.hash()]).remove(0);
            story.say(B, Message::Vote(SignedVote { vote, seat: seat(B), seal })).unwrap();
        }
    }
    assert_eq!(story[D].signed, [prevote(0, &block)]);
    assert_eq!((story[D].height(), &story[D].convicted[..]), (0, &[][..]));
}

#[test]
fn a_third_precommit_counts_only_for_the_same_block_round_and_height() {
    let block = proposed().1;
    let vote = precommit(0, &block);
    for other in [
        Vote { round: Round(1), ..vote },
        Vote { height: Height(0), ..vote },
        Vote { height: Height(2), ..vote },
        Vote { value: Some(Hash::ZERO), ..vote },
        nil(vote),
        accusation(0, &block),
    ] {
        let mut story = proposed().0;
        story.cast(&[A, B], vote);
        story.cast(&[C], other);
        assert_eq!(story[D].height(), 0, "{other:?}");
    }
}

#[test]
fn the_votes_of_another_regions_group_do_not_count() {
    let (mut story, block) = proposed();
    for voter in [A, B, C] {
        let theirs = story.sign(voter, Vote { region: EAST, ..precommit(0, &block) });
        assert_eq!(story.say(A, Message::Vote(theirs)), Err(ProofError::Stranger));
    }
    assert_eq!(story[D].height(), 0);
}

#[test]
fn votes_and_polkas_for_an_old_height_are_ignored_without_blame() {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 3);
    (1..=2).for_each(|height| story.decide(&[A, B, C], chain.block(height)));
    let next = chain.block(3);
    story.propose(A, proposal(0, next), next);
    for old in [chain.block(1), chain.block(2)] {
        story.cast(&[A, B, C], Vote { height: old.header.height, ..precommit(1, next) });
        story.say(A, polka(old, story.certificate(&[A, B, C], prevote(1, old)))).unwrap();
    }
    assert_eq!((story[D].height(), story[D].took(Path::RoundsSkipped)), (2, 0));
}

#[test]
fn votes_that_come_before_their_height_count_when_it_begins() {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 2);
    story.decide(&[A, B, C], chain.block(2));
    assert_eq!(story[D].height(), 0);
    story.decide(&[A, B, C], chain.block(1));
    assert!(story[D].stands_on(chain.block(2)));
}

#[test]
fn a_quorum_of_prevotes_alone_commits_nothing() {
    let (mut story, block) = proposed();
    story.cast(&[A, B, C], prevote(0, &block));
    story.run_ticks(10);
    assert_eq!(story[D].height(), 0);
}

#[test]
fn a_failed_round_does_not_hide_the_next_ones_decision() {
    let (mut story, block) = proposed();
    story.cast(&[A, B, C], nil(precommit(0, &block)));
    story.cast(&[A, B, C], precommit(1, &block));
    assert!(story[D].stands_on(&block));
}

#[test]
fn a_polka_needs_a_true_certificate_for_its_block() {
    let (mut story, block) = proposed();
    let certificate = story.certificate(&[A, B, C], prevote(0, &block));
    let other_block = story.certificate(&[A, B, C], prevote(0, &story.first_block(B)));
    let other_kind = story.certificate(&[A, B, C], accusation(0, &block));
    for forged in false_certificates(&certificate).into_iter().chain([other_block, other_kind]) {
        assert!(story.say(A, polka(&block, forged)).is_err());
    }
    assert_eq!(story[D].signed, [prevote(0, &block)]);
    assert_eq!(story[D].took(Path::RoundsSkipped), 0);

    story.say(A, polka(&block, certificate)).unwrap();
    assert!(story[D].has_signed(precommit(0, &block)));
}

#[test]
fn a_polka_for_a_later_height_needs_a_true_certificate_too() {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 2);
    let certificate = story.certificate(&[A, B, C], prevote(0, chain.block(2)));
    for forged in false_certificates(&certificate) {
        assert!(story.say(A, polka(chain.block(2), forged)).is_err());
    }
    story.say(A, polka(chain.block(2), certificate)).unwrap();
}

#[test]
fn a_polka_takes_a_replica_to_its_round() {
    let (mut story, block) = proposed();
    story.say(A, polka(&block, story.certificate(&[A, B, C], prevote(5, &block)))).unwrap();
    story.propose(B, reproposal(5, 0, &block), &block);
    story.run_ticks(10);
    assert!(story[D].signed.iter().any(|vote| vote.round == Round(5)));
}

#[test]
fn it_takes_f_plus_1_seats_to_draw_a_replica_to_a_later_round() {
    for (fixture, f) in [(&*F1, 1), (&*F2, 2)] {
        let me = ServerId(3 * f);
        let mut story = Story::of(fixture, &[me]);
        let block = story.first_block(A);
        for liar in (1..=f).map(ServerId) {
            story.cast(&[liar], nil(prevote(900, &block)));
            story.cast(&[liar], nil(precommit(901, &block)));
            story.cast(&[liar], nil(prevote(1, &block)));
        }
        assert_eq!(story[me].took(Path::RoundsSkipped), 0);

        // It goes to the honest seat's round, and no further.
        story.cast(&[A], nil(prevote(4, &block)));
        assert_eq!(story[me].took(Path::RoundsSkipped), 1);
        story.run_ticks(10);
        let signed = &story[me].signed;
        assert!(!signed.is_empty() && signed.iter().all(|vote| vote.round == Round(4)));
    }
}

#[test]
fn forged_votes_do_not_draw_a_replica_to_a_later_round() {
    let (mut story, block) = proposed();
    for victim in [B, C] {
        let forged = SignedVote { seat: seat(victim), ..story.sign(A, nil(prevote(7, &block))) };
        assert!(story.say(A, Message::Vote(forged)).is_err());
    }
    assert_eq!(story[D].took(Path::RoundsSkipped), 0);
}

#[test]
fn a_liars_votes_are_kept_for_two_rounds_ahead_and_no_more() {
    let (mut story, block) = proposed();
    // Only a vote that was kept can be found to be contradicted.
    for (round, convicted) in [(3, &[][..]), (2, &[B][..])] {
        story.cast(&[B], prevote(round, &block));
        story.cast(&[B], nil(prevote(round, &block)));
        assert_eq!(story[D].convicted, convicted);
    }
}

#[test]
fn a_second_vote_convicts_its_signer_and_does_not_count() {
    let (mut story, block) = proposed();
    story.cast(&[A, C], precommit(0, &block));
    story.cast(&[B], nil(precommit(0, &block)));
    let forged = SignedVote { seat: seat(B), ..story.sign(A, precommit(0, &block)) };
    assert_eq!(story.say(A, Message::Vote(forged)), Err(ProofError::BadSignature));
    assert_eq!(story[D].convicted, []);

    story.cast(&[B], precommit(0, &block));
    assert_eq!((story[D].height(), &story[D].convicted[..]), (0, &[B][..]));
}

#[test]
fn a_second_vote_convicts_its_signer_just_after_the_commit_too() {
    let (mut story, block) = proposed();
    story.cast(&[A, B, C], precommit(0, &block));
    story.cast(&[B], nil(precommit(0, &block)));
    assert_eq!((story[D].height(), &story[D].convicted[..]), (1, &[B][..]));
}

#[test]
fn a_proposer_is_convicted_by_f_plus_1_accusations_of_its_own_block() {
    let (mut story, block) = proposed();
    story.cast(&[B], accusation(0, &block));
    assert_eq!(story[D].convicted, []);
    story.cast(&[C], accusation(0, &block));
    assert_eq!(story[D].convicted, [A]);

    let mut story = proposed().0;
    story.cast(&[B, C], accusation(0, &story.first_block(B)));
    assert_eq!(story[D].convicted, []);
}

#[test]
fn only_mates_may_speak_of_the_groups_business() {
    let (mut story, block) = proposed();
    let (outsider, chain) = (story.server_of(EAST, 0), story.branch(HOME).grown(A, 3));
    let request = ChunkRequest { region: HOME, height: Height(0), offset: 0 };
    for message in [
        Message::Vote(story.sign(A, prevote(0, &block))),
        wire::proposed_block(&block),
        wire::want_block(&block),
        polka(&block, story.certificate(&[A, B, C], prevote(0, &block))),
        Message::Commands(story.seal(AgencyId(0), commands(1, 1))),
        Message::Rejoin(Rejoin { seat: seat(A), nonce: Hash::ZERO }),
        head(None),
        head(Some(chain.head())),
        Message::Fetch { from: Height(1) },
        Message::FetchChunk(request),
    ] {
        assert_eq!(story.say(outsider, message.clone()), Err(ProofError::Stranger), "{message:?}");
        story.say(A, message).unwrap();
    }
    assert_eq!(story[D].told(outsider).count(), 0);
}

#[test]
fn two_proposals_convict_their_proposer_though_only_one_names_a_polka() {
    let mut story = Story::solo(D);
    let block = story.first_block(B);
    story.cast(&[B], proposal(1, &block));
    story.cast(&[B], reproposal(1, 0, &block));
    assert_eq!(story[D].convicted, [B]);
}

#[test]
fn two_votes_that_came_before_their_height_convict_their_signer_when_it_begins() {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 2);
    story.cast(&[B], prevote(0, chain.block(2)));
    story.cast(&[B], nil(prevote(0, chain.block(2))));
    story.decide(&[A, C], chain.block(1));
    assert_eq!(story[D].convicted, [B]);
}

#[test]
fn our_own_accusation_can_be_the_one_that_convicts() {
    let mut story = Story::solo(D);
    let block = with_header(&story.first_block(A), |header| header.changes = Hash::ZERO);
    story.cast(&[B], accusation(0, &block));
    story.propose(A, proposal(0, &block), &block);
    assert_eq!(story[D].convicted, [A]);
}

#[test]
fn a_lock_is_logged_with_the_polka_of_its_own_round_and_block() {
    let (mut story, block) = proposed();
    let other = story.first_block(B);
    for (round, block) in [(0, &block), (1, &other), (2, &block)] {
        story.say(A, polka(block, story.certificate(&[A, B, C], prevote(round, block)))).unwrap();
    }
    story.propose(C, reproposal(2, 0, &block), &block);
    let rounds = story[D].disk.log.iter().filter_map(|record| match record {
        LogRecord::Lock { polka, .. } => Some(polka.round.0),
        _ => None,
    });
    assert!(rounds.eq([0, 2]));
}

#[test]
fn a_round_has_room_for_one_polka_and_the_last_rounds_for_none() {
    let (mut story, block) = proposed();
    story.say(A, polka(&block, story.certificate(&[A, B, C], prevote(1, &block)))).unwrap();
    let (checks, other) = (story[D].verifier.checks(), story.first_block(B));
    for round in [1, u32::MAX] {
        story.say(A, polka(&other, story.certificate(&[A, B, C], prevote(round, &other)))).unwrap();
    }
    story.cast(&[A, B], prevote(u32::MAX - 1, &other));
    assert_eq!(story[D].verifier.checks(), checks);
}

#[test]
fn what_a_mate_sends_for_later_heights_is_bounded_and_does_not_crowd_out_anothers() {
    let mut story = Story::solo(D);
    let vote = prevote(0, &story.first_block(A));
    let mut held_after = |voter, height, count| {
        (0..count).for_each(|_| story.cast(&[voter], Vote { height: Height(height), ..vote }));
        story[D].replica.held_bytes()
    };
    assert_eq!(held_after(A, 18, 1), 0);
    let one = held_after(A, 17, 1);
    assert!((200..10_000).contains(&one));
    assert_eq!(held_after(A, 2, 100), 64 * one);
    assert_eq!(held_after(B, 2, 1), 65 * one);
}
