//! Finding a fork, which takes more than f colluders, and going on after one.

use std::{collections::BTreeSet, sync::Arc};

use baton_protocol::testing::Fixture;

use crate::{
    borders::{consumed, offer},
    harness::*,
};

/// Two certified headers of a region for height 1.
fn rivals(region: RegionId) -> [Arc<Commit>; 2] {
    [A, B].map(|leader| Branch::new(&F1, region).grown(leader, 1).head())
}

fn is_severed(story: &Story, server: ServerId) -> bool {
    story[server].replica.status().borders[0].severed
}

fn was_told(story: &Story, server: ServerId) -> bool {
    story[D].told(server).any(|message| matches!(message, Message::Evidence(Evidence::Fork(_))))
}

#[test]
fn two_heads_of_a_neighbour_prove_a_fork_only_if_both_are_certified() {
    let [first, second] = rivals(EAST);
    for forged in false_commits(&second) {
        let mut story = Story::solo(D);
        let [honest, liar, other] = [0, 1, 2].map(|seat| story.server_of(EAST, seat));
        story.say(liar, head(Some(forged.clone()))).unwrap();
        // The honest server is not blamed for the forgery that was shown before its head.
        story.say(honest, head(Some(first.clone()))).unwrap();
        assert!(story.say(liar, head(Some(forged))).is_err());
        assert_eq!((story[D].took(Path::ForkFound), &story[D].convicted[..]), (0, &[][..]));

        story.say(other, head(Some(second.clone()))).unwrap();
        assert_eq!(story[D].convicted, [honest, liar, other]);
        assert!(was_told(&story, A) && was_told(&story, story.server_of(EAST, 3)));
        assert!(story[D].sent.iter().all(|letter| letter.region != NORTH));
    }
}

#[test]
fn a_head_is_kept_only_from_a_neighbours_own_server_and_only_if_it_is_small() {
    let mut story = Story::solo(D);
    let ([commit, _], [far, _]) = (rivals(EAST), rivals(FAR));
    let bloated = |bloat: fn(&mut Vec<(Seat, Seal)>)| {
        let mut commit = Commit::clone(&commit);
        bloat(&mut commit.certificate.seals);
        Arc::new(commit)
    };
    let neighbour = story.server_of(EAST, 0);
    for (from, commit) in [
        (A, commit.clone()),
        (story.server_of(FAR, 0), far),
        (neighbour, bloated(|seals| seals.resize(5, seals[0].clone()))),
        (neighbour, bloated(|seals| seals[1].1.path.resize(Seal::PATH_MAX + 1, Hash::ZERO))),
    ] {
        assert_eq!(story.say(from, head(Some(commit))), Err(ProofError::Stranger));
    }
    let full = bloated(|seals| seals.resize(4, seals[0].clone()));
    story.say(neighbour, head(Some(full))).unwrap();
    story.say(neighbour, head(Some(commit))).unwrap();
}

#[test]
fn heads_of_one_chain_prove_nothing() {
    let mut story = Story::solo(D);
    let (east, home) = (story.branch(EAST).grown(A, 3), story.branch(HOME).grown(A, 3));
    (1..=3).for_each(|height| story.decide(&[A, B, C], home.block(height)));
    for (seat, height) in [(0, 1), (1, 1), (2, 2), (3, 3)] {
        story.say(story.server_of(EAST, seat), head(Some(east.commit(height)))).unwrap();
        story.say(B, head(Some(home.commit(height)))).unwrap();
    }
    assert_eq!(story[D].took(Path::ForkFound), 0);
}

#[test]
fn a_mates_head_proves_a_fork_of_our_own_chain_only_if_it_is_certified() {
    for blocks in [1, 3] {
        let mut story = Story::solo(D);
        let (ours, [_, theirs]) = (story.branch(HOME).grown(A, blocks), rivals(HOME));
        (1..=blocks).for_each(|height| story.decide(&[A, B, C], ours.block(height)));
        for forged in false_commits(&theirs) {
            assert!(story.say(B, head(Some(forged))).is_err());
        }
        assert_eq!(story[D].took(Path::ForkFound), 0);
        story.say(B, head(Some(theirs))).unwrap();
        assert!(was_told(&story, C) && was_told(&story, story.server_of(EAST, 0)));
    }
}

#[test]
fn false_evidence_convicts_nobody_and_severs_nothing() {
    let mut story = Story::group();
    let ([first, second], block) = (rivals(EAST), story.first_block(A));
    let vote = prevote(0, &block);
    let framed = SignedVote { seat: seat(A), ..story.sign(D, nil(vote)) };
    let lone_accuser = story.certificate(&[D], accusation(0, &block)).seals;
    for evidence in [
        Evidence::Fork([first.clone(), false_commits(&second).remove(0)]),
        Evidence::Fork([first.clone(), first]),
        Evidence::Equivocation(Box::new([story.sign(A, vote), framed])),
        Evidence::FalseBlock {
            proposal: story.sign(A, proposal(0, &block)).into(),
            accusers: lone_accuser,
        },
    ] {
        for from in [D, story.server_of(EAST, 0)] {
            assert!(story.say(from, Message::Evidence(evidence.clone())).is_err());
        }
    }
    story.run_ticks(5);
    assert_eq!((story[B].leader(), &story[B].convicted[..]), (A, &[][..]));
    assert!(!is_severed(&story, B));
}

#[test]
fn a_fork_is_passed_on_once_and_only_if_it_is_ours_or_a_neighbours() {
    let mut story = Story::solo(D);
    story.say(A, Message::Evidence(Evidence::Fork(rivals(FAR)))).unwrap();
    assert!(!was_told(&story, B));
    (0..3).for_each(|_| story.say(A, Message::Evidence(Evidence::Fork(rivals(EAST)))).unwrap());
    assert_eq!(story[D].told(B).filter(|it| matches!(it, Message::Evidence(_))).count(), 1);
}

#[test]
fn a_block_may_sever_a_border_only_with_the_proof_of_a_fork() {
    let mut story = Story::solo(D);
    let inputs = one_tick(TickInputs { forks: vec![EAST], ..TickInputs::default() });
    let block = story.branch(HOME).draft(A, inputs);
    story.propose(A, proposal(0, &block), &block);
    story.say(A, Message::Evidence(Evidence::Fork(rivals(FAR)))).unwrap();
    story.run_ms(5);
    assert_eq!(story[D].signed, []);
    story.say(A, Message::Evidence(Evidence::Fork(rivals(EAST)))).unwrap();
    assert_eq!(story[D].signed, [prevote(0, &block)]);
}

#[test]
fn a_fork_that_one_replica_hears_of_severs_the_border_and_the_region_ticks_on() {
    let mut story = Story::group();
    let slice = story.branch(EAST).grown(A, 3).slice(HOME, 0);
    story.say(story.server_of(EAST, 0), wire::slice(slice.clone())).unwrap();
    story
        .send(story.server_of(EAST, 0), C, Message::Evidence(Evidence::Fork(rivals(EAST))))
        .unwrap();
    offer(&mut story, slice).unwrap();
    assert!(is_severed(&story, B));
    assert_eq!((consumed(&story), story[B].height(), story[B].leader()), (vec![], 6, A));
}

/// A leader that read the severed border again would build invalid blocks for ever.
#[test]
fn a_group_that_is_restored_after_a_fork_keeps_the_border_severed_and_ticks_on() {
    for from_checkpoint in [false, true] {
        let mut story = Story::group();
        let fork = Message::Evidence(Evidence::Fork(rivals(EAST)));
        story.say(story.server_of(EAST, 0), fork.clone()).unwrap();
        story.run_until(|story| story[B].height() == CHECKPOINT_TICKS);
        for server in [A, B, C, D] {
            story[server].disk.sync();
            if from_checkpoint {
                story[server].disk.trim();
            }
            story.boot(server);
        }
        let slice = story.branch(EAST).grown(A, 3).slice(HOME, 0);
        story.say(story.server_of(EAST, 0), wire::slice(slice)).unwrap();
        [A, B, C, D].into_iter().for_each(|server| story.admit(server));
        story.run_until(|story| story[B].height() > CHECKPOINT_TICKS);
        story.say(story.server_of(EAST, 0), fork).unwrap();
        story.run_until(|story| story[B].height() > CHECKPOINT_TICKS + 5);
        assert!(is_severed(&story, B) && consumed(&story).is_empty());
    }
}

/// Simulator seeds 2346 and 4861.
#[test]
fn branches_whose_heights_have_drifted_apart_are_compared_by_tick() {
    let drifted = |region| {
        let (slow, mut fast) = (Branch::new(&F1, region).grown(A, 6), Branch::new(&F1, region));
        fast.push(A, idle_for(4));
        (slow, fast)
    };
    let mut story = Story::solo(D);
    let (slow, fast) = drifted(EAST);
    story.say(story.server_of(EAST, 0), head(Some(slow.commit(4)))).unwrap();
    story.say(story.server_of(EAST, 1), head(Some(fast.head()))).unwrap();
    assert_eq!(story[D].took(Path::ForkFound), 1);

    // Our block of the mate's height is trimmed, and our block of its tick is not our newest.
    let mut story = Story::solo(D);
    let (slow, fast) = drifted(HOME);
    (1..=6).for_each(|height| story.decide(&[A, B, C], slow.block(height)));
    let is_first = |it: &LogRecord| matches!(it, LogRecord::Commit { decided, .. } if decided.commit.header.height == Height(1));
    story[D].disk.log.retain(|record| !is_first(record));
    story.say(B, head(Some(fast.head()))).unwrap();
    assert_eq!(story[D].took(Path::ForkFound), 1);
}

/// Simulator seeds 2346 and 4861. The checkpoint would leave no trace of this replica's branch.
#[test]
fn a_replica_on_the_losing_branch_shows_its_head_before_it_takes_the_others_checkpoint() {
    let mut story = Story::solo(D);
    let (ours, theirs) =
        (story.branch(HOME).grown(A, 1), story.branch(HOME).grown(B, CHECKPOINT_TICKS + 5));
    story.decide(&[A, B, C], ours.block(1));
    story.say(B, head(Some(theirs.head()))).unwrap();
    story[D].sent.clear();
    story.say(A, wire::fetched([theirs.decided(2)], None)).unwrap();
    let shows = |it: &Message| matches!(it, Message::Head { commit: Some(head), .. } if head.header == ours.block(1).header);
    assert!(story[D].told(C).any(shows));

    story.say(A, Message::Chunk(wire::chunk(CHECKPOINT_TICKS, &theirs.checkpoint))).unwrap();
    story.restart(D);
    assert!(story[D].stands_on(theirs.block(CHECKPOINT_TICKS)));
}

#[test]
fn every_replica_shows_the_same_few_ticks_to_its_mates_and_neighbours() {
    let mut story = Story::group();
    story.run_ticks(135);
    for (from, to, region) in [(A, B, HOME), (D, story.server_of(EAST, 2), EAST)] {
        let sent = story[from].sent.iter().filter(|it| (it.to, it.region) == (to, region));
        let shown = sent.filter_map(|letter| match &letter.message {
            Message::Head { commit: Some(commit), .. } => Some(commit.header.last_tick.0),
            _ => None,
        });
        assert_eq!(BTreeSet::from_iter(shown.filter(|tick| *tick > 1)), [64, 128].into());
    }
}

#[test]
fn the_proof_of_a_fork_is_given_to_a_mate_that_asks_for_it() {
    let mut story = Story::solo(D);
    story.say(A, Message::Evidence(Evidence::Fork(rivals(EAST)))).unwrap();
    story[D].sent.clear();
    story.say(B, wire::want_proofs(&[], &[(EAST, 0)])).unwrap();
    assert!(!was_told(&story, B));
    story.say(B, wire::want_proofs(F1.world.neighbours(HOME), &[])).unwrap();
    assert!(was_told(&story, B));
    for (forks, borders) in [(&[EAST; 9][..], &[][..]), (&[], &[(EAST, 0); 9])] {
        assert_eq!(story.say(B, wire::want_proofs(forks, borders)), Err(ProofError::WrongContent));
    }
}

/// `EAST`'s colluders show their fork to `C` and `D` just before an amendment changes one of their seats.
/// What those two pass on comes too late, and is refused.
fn split_by_a_retired_proof(before: impl FnOnce(&mut Story)) -> Story {
    let mut fixture = fixture(1);
    let colluder = fixture.world.edition().group(EAST)[3];
    let amendment = fixture.replacement(colluder, 50);
    let enacted = fixture.enact(fixture.bill(amendment, &[0, 1, 2]));
    let mut story = Story::of(Box::leak(Box::new(fixture)), &[A, B, C, D]);
    before(&mut story);
    story.run_ticks(4);
    let fork = Evidence::Fork([A, B].map(|leader| story.branch(EAST).grown(leader, 1).head()));
    let proof = Message::Evidence(fork);
    let late = proof.clone();
    story.hold(move |letter| letter.message == late);
    [C, D].into_iter().for_each(|to| story.send(colluder, to, proof.clone()).unwrap());
    story[A].verifier.learn(enacted).unwrap();
    assert_eq!(story.send(C, A, proof), Err(ProofError::Retired));
    story
}

#[test]
fn a_proof_of_a_fork_that_only_some_took_before_it_was_retired_does_not_halt_their_group() {
    let mut story = split_by_a_retired_proof(|_| {});
    let (slice, height) = (story.branch(EAST).grown(A, 3).slice(HOME, 0), story[B].height());
    offer(&mut story, slice.clone()).unwrap();
    story.run_ticks(200);
    assert!(story[B].height() > height + 200, "it is at height {}", story[B].height());
    assert_eq!((consumed(&story), story[B].leader()), (wire::batches_of(&slice), A));
    assert!(!is_severed(&story, C));
}

#[test]
fn a_fork_by_a_new_roster_is_passed_on_though_the_old_one_had_forked_too() {
    let mut story = split_by_a_retired_proof(|_| {});
    story.run_ticks(10);
    let rival = |leader| {
        let header = Header { leader: seat(leader), ..Fixture::header(EditionId(1), EAST, 9) };
        Arc::new(story.fixture.certify(header))
    };
    let fork = Message::Evidence(Evidence::Fork([A, B].map(rival)));
    story.send(story.server_of(EAST, 0), D, fork.clone()).unwrap();
    assert!(story[D].told(story.server_of(EAST, 1)).any(|it| *it == fork));
    story.run_ticks(2);
    assert!(is_severed(&story, B));
}

#[test]
fn a_border_that_is_read_again_takes_no_batch_a_second_time() {
    let mut story = split_by_a_retired_proof(|story| {
        offer(story, story.branch(EAST).grown(A, 2).slice(HOME, 0)).unwrap();
    });
    let slice_of = |story: &Story, leader| story.branch(EAST).grown(leader, 3).slice(HOME, 0);
    let batches = wire::batches_of(&slice_of(&story, A));
    assert_eq!(consumed(&story), batches[..2]);
    for leader in [B, A, B] {
        let slice = slice_of(&story, leader);
        offer(&mut story, slice).unwrap();
        story.run_ticks(5);
        story.restart(C);
    }
    story.run_ticks(20);
    assert_eq!(consumed(&story), batches);
}
