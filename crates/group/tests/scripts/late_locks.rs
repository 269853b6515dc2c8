//! In a liar's round one replica can be made to lock just as its mates leave. The next proposers must
//! then take up its block, though their drivers would repeat an older one.

use std::sync::Arc;

use crate::harness::*;

const E: ServerId = ServerId(4);
const F: ServerId = ServerId(5);
const G: ServerId = ServerId(6);
const LIARS: [ServerId; 2] = [A, C];
const HONEST: [ServerId; 5] = [B, D, E, F, G];

fn signed(story: &Story, server: ServerId, round: u32, kind: VoteKind) -> Option<Vote> {
    story[server].signed.iter().copied().rfind(|it| (it.round.0, it.kind) == (round, kind))
}

/// Returns false if the group commits first.
fn reaches(story: &mut Story, round: u32, kind: VoteKind) -> bool {
    while story[D].height() == 0 && signed(story, D, round, kind).is_none() {
        story.run_ms(1);
    }
    story[D].height() == 0
}

/// Proposes a new block, whose outline goes to all but one.
fn propose(story: &mut Story, round: u32, but: ServerId) -> Arc<Block> {
    let liar = ServerId(round as u16 % 7);
    let rejoins = vec![Rejoin { seat: seat(liar), nonce: Hash::of(Domain::Root, &round) }];
    let block = story.branch(HOME).draft(liar, Inputs { rejoins, ..idle() });
    story.cast(&[liar], proposal(round, &block));
    for to in HONEST.into_iter().filter(|it| *it != but) {
        story.send(liar, to, wire::proposed_block(&block)).unwrap();
    }
    block
}

/// A liar's round, at the very end of which the victim is given the block and the prevote that
/// completes its polka. Returns false if the group commits.
fn lock_late(story: &mut Story, round: u32, victim: ServerId) -> bool {
    let block = propose(story, round, victim);
    let (vote, others) = (prevote(round, &block), HONEST.into_iter().filter(|it| *it != victim));
    if !reaches(story, round, VoteKind::Prevote) {
        return false;
    }
    let supporters = others.clone().filter(|it| story[*it].has_signed(vote)).count();
    story.cast(&[A], if supporters == 3 { vote } else { nil(vote) });
    if !reaches(story, round, VoteKind::Precommit) {
        return false;
    }
    // The liars' last two messages overtake the first votes of the next round.
    story.hold(move |it| it.to == victim && it.vote().is_some_and(|vote| vote.round.0 > round));
    for to in others {
        story.send(A, to, Message::Vote(story.sign(A, nil(precommit(round, &block))))).unwrap();
    }
    let goes_on = reaches(story, round + 1, VoteKind::Prevote);
    story.send(A, victim, wire::proposed_block(&block)).unwrap();
    story.send(C, victim, Message::Vote(story.sign(C, vote))).unwrap();
    story.release();
    goes_on
}

fn assert_commits_within(laps: u32) {
    let mut story = Story::of(&F2, &HONEST);
    // `B` is cut off for two rounds. The others see a polka in round 0, but too late to lock.
    story.isolate(B);
    let first = propose(&mut story, 0, B);
    story.cast(&[A], nil(prevote(0, &first)));
    assert!(reaches(&mut story, 0, VoteKind::Precommit));
    for to in [D, E, F, G] {
        story.send(C, to, Message::Vote(story.sign(C, prevote(0, &first)))).unwrap();
    }
    story.cast(&LIARS, nil(precommit(0, &first)));
    story.cast(&LIARS, nil(prevote(1, &first)));
    assert!(reaches(&mut story, 1, VoteKind::Precommit));
    story.drop_held();

    // From now on no message is lost or late. `B` refuses the rounds of `D` to `G`, and `G` refuses `B`'s.
    for lap in 0..laps {
        let has_committed = !lock_late(&mut story, 7 * lap + 2, B)
            || !reaches(&mut story, 7 * lap + 6, VoteKind::Precommit)
            || !lock_late(&mut story, 7 * lap + 7, G)
            || !reaches(&mut story, 7 * lap + 8, VoteKind::Precommit);
        if has_committed {
            return;
        }
    }
    assert_eq!(story[D].convicted, []);
    let (rounds, seconds) = (7 * laps + 1, story.now.0 / 1_000_000);
    panic!("nothing was committed in {rounds} rounds, which took {seconds} s");
}

#[test]
fn two_liars_cannot_keep_a_group_of_seven_from_committing_by_locking_two_replicas_in_turn() {
    assert_commits_within(6);
}

/// A driver is renewed after some laps, and forgets its block. The group must not have to wait for that.
#[test]
fn a_late_lock_is_taken_up_within_a_lap() {
    assert_commits_within(1);
}
