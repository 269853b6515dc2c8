//! Votes from disks that may be old, which count only among 2f+2.

use crate::harness::*;

fn doubt(story: &mut Story, voter: ServerId, vote: Vote) {
    story.say(voter, Message::Vote(F1.sign_marked(seat(voter), vote, true))).unwrap();
}

/// As after a power cut.
fn restart_in_doubt(story: &mut Story, servers: &[ServerId]) {
    for server in servers {
        story[*server].disk.log.push(LogRecord::Fence(Fence::Doubted(Height(0))));
        story.sync(*server);
    }
    story.restart_all(servers);
}

#[test]
fn a_doubtful_vote_makes_a_polka_or_a_certificate_only_as_one_of_2f_plus_2() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.propose(A, proposal(0, &block), &block);
    story.cast(&[A], prevote(0, &block));
    doubt(&mut story, B, prevote(0, &block));
    assert_eq!(story[D].signed, [prevote(0, &block)]);
    story.cast(&[C], prevote(0, &block));
    assert!(story[D].has_signed(precommit(0, &block)));

    story.run_until(|story| story[D].has_sent(precommit(0, &block)));
    story.cast(&[A], precommit(0, &block));
    doubt(&mut story, B, precommit(0, &block));
    assert_eq!(story[D].height(), 0);
    doubt(&mut story, C, precommit(0, &block));
    assert!(story[D].stands_on(&block));
}

#[test]
fn votes_that_are_too_doubtful_for_a_polka_still_end_the_step() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.propose(A, proposal(0, &block), &block);
    [A, B].into_iter().for_each(|voter| doubt(&mut story, voter, prevote(0, &block)));
    story.run_until(|story| story[D].signed.len() > 1);
    assert_eq!(story[D].signed, [prevote(0, &block), nil(precommit(0, &block))]);
}

#[test]
fn a_vote_that_is_signed_again_without_doubt_counts_in_full() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.propose(A, proposal(0, &block), &block);
    doubt(&mut story, B, prevote(0, &block));
    let mut forged = story.sign(B, prevote(0, &block));
    spoil(&mut forged.seal);
    assert_eq!(story.say(B, Message::Vote(forged)), Err(ProofError::BadSignature));
    story.cast(&[B, A], prevote(0, &block));
    assert!(story[D].has_signed(precommit(0, &block)));
}

#[test]
fn a_polka_that_is_sent_whole_is_held_to_the_same_rule() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    let mut certificate = story.certificate(&[A, B, C], prevote(0, &block));
    certificate.seals[2].1 = F1.sign_marked(seat(C), prevote(0, &block), true).seal;
    let refusal = Err(ProofError::TooFewSigners { got: 3, needed: 4 });
    assert_eq!(story.say(A, polka(&block, certificate)), refusal);
}

#[test]
fn a_group_that_is_all_in_doubt_rejoins_by_itself_once_2f_plus_2_are_back() {
    for (fixture, back) in [(&*F1, 4), (&*F2, 6)] {
        let all = Vec::from_iter(fixture.world.edition().group(HOME).iter().copied());
        let mut story = Story::of(fixture, &all);
        story.run_ticks(3);
        all[back..].iter().for_each(|server| story.kill(*server));
        let (last, others) = (all[back - 1], &all[..back - 1]);
        story.isolate(last);
        restart_in_doubt(&mut story, others);
        let height = story[A].height();
        story.run_ms(3_000);
        assert_eq!((story[A].height(), story[A].replica.standing()), (height, Standing::Doubtful));
        assert!(story[A].replica.reach().unwrap().is_doubtful);

        story.drop_held();
        restart_in_doubt(&mut story, &[last]);
        let is_sure =
            |story: &Story, it: &ServerId| story[*it].replica.standing() == Standing::Voting;
        story.run_until(|story| all[..back].iter().all(|it| is_sure(story, it)));
        assert!(!story[A].replica.reach().unwrap().is_doubtful);
    }
}

/// The old disk may have voted at the height of the fence, and a slow sync may seal that vote late.
#[test]
fn only_votes_above_the_fence_are_sure() {
    let vote = prevote(0, &Story::solo(D).first_block(A));
    let fences = [Fence::Above(Height(0)), Fence::Above(Height(1)), Fence::Doubted(Height(0))];
    assert_eq!(fences.map(|fence| fence.doubts(&vote)), [false, true, true]);
}

/// Its heartbeats can then expose a mate's old disk, though the whole group has restarted.
#[test]
fn a_start_recalls_the_stamps_in_the_polka_of_its_lock() {
    let mut story = Story::solo(D);
    let block = story.first_block(B);
    story.cast(&[A, B, C], nil(precommit(0, &block)));
    story.propose(B, proposal(1, &block), &block);
    story.run_until(|story| story[D].has_signed(prevote(1, &block)));
    story.cast(&[B, C], prevote(1, &block));
    assert!(story[D].has_signed(precommit(1, &block)));
    let stamp = story.sign(C, prevote(1, &block)).seal.stamp(prevote(1, &block).hash());
    story[D].disk.log.retain(|record| !matches!(record, LogRecord::Heard(_)));
    story.sync(D);
    story.boot(D);
    assert_eq!(story[D].verifier.highest(Party::Server(C)), Some(stamp));
}

/// `A` gives `B` and `C` different blocks while `D` is away. It is then mended, and `D` comes back so.
#[test]
fn a_leader_that_proposes_twice_as_a_mate_loses_or_doubts_its_disk_halts_no_group() {
    for fence in [Fence::Doubted(Height(0)), Fence::Forgotten] {
        let mut story = Story::of(&F1, &[B, C]);
        let rejoins = vec![Rejoin { seat: seat(A), nonce: Hash::ZERO }];
        let rival = story.branch(HOME).draft(A, Inputs { rejoins, ..idle() });
        let blocks = [story.first_block(A), rival];
        story.hold(|_| true);
        for (follower, block) in [B, C].into_iter().zip(&blocks) {
            story.send(A, follower, Message::Vote(story.sign(A, proposal(0, block)))).unwrap();
            story.send(A, follower, wire::proposed_block(block)).unwrap();
            assert!(story[follower].has_signed(prevote(0, block)));
        }
        story.release();
        story.boot(D);
        story.roll_back(D, story[D].disk.clone(), fence);
        story.restart(A);
        let is_well = |it: &Server| it.height() > 5 && it.replica.standing() == Standing::Voting;
        story.run_until(|story| [A, B, C, D].iter().all(|it| is_well(&story[*it])));
    }
}

#[test]
fn a_leader_on_a_trusted_disk_that_lacks_its_votes_lets_round_0_pass() {
    let mut story = Story::group();
    let mut trusted = story[A].disk.clone();
    trusted.log.truncate(1);
    story.run_ticks(8);
    let height = story[B].height();
    story.boot_on(A, trusted);
    story.admit(A);
    story.run_until(|story| story[A].height() > height);
    assert_eq!(story[A].took(Path::ProposalForgone), 1);
}

/// It may have been alone in committing the open height, and then proposed at the next and, ahead, at the
/// one after. A second proposal at any of them would be evidence against it.
#[test]
fn a_trusted_disk_proposes_at_none_of_the_three_heights_at_which_it_may_have() {
    let mut story = Story::new(&F1);
    let branch = story.branch(HOME).grown(A, 12);
    story.boot(A);
    [B, C, D].into_iter().for_each(|mate| story.greet(A, mate));
    for height in 3..=12 {
        story.run_ticks(height.into());
        for mate in [B, C, D] {
            story.send(mate, A, head(Some(branch.commit(height)))).unwrap();
        }
        story.run_ms(100);
        for mate in [B, C, D] {
            let blocks = (story[A].height() + 1..=height).map(|it| branch.decided(it));
            story.send(mate, A, wire::fetched(blocks, Some(branch.commit(height)))).unwrap();
        }
        assert_eq!((story[A].height(), story[A].replica.standing()), (height, Standing::Voting));
    }
    let is_proposal = |vote: &&Vote| vote.kind == VoteKind::Proposal { polka: None };
    assert!(story[A].signed.iter().find(is_proposal).unwrap().height > Height(6));
}

/// `B` asked to rejoin before its operator trusted its disk, and only `D` remembers that.
#[test]
fn a_request_to_rejoin_that_is_out_of_date_halts_no_group() {
    let mut story = Story::of(&F1, &[A, B, D]);
    story.kill(C);
    story.run_ticks(3);
    story.send(B, D, Message::Rejoin(Rejoin { seat: seat(B), nonce: Hash([1; 32]) })).unwrap();
    story.run_until(|story| story[D].height() > 10);
}
