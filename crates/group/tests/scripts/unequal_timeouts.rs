//! Each replica's timeouts follow the round trip that it has measured, so a distant one has longer
//! ones than its mates. Tendermint's proof of progress takes them to be the same.

use crate::harness::*;

/// One honest replica is this `far` from the other two. No message is lost or late.
///
/// The liar never signs two votes for one step. But it keeps its prevote back until the near two have
/// left the round, and then gives it to the far one, which is still there and locks. So that one refuses
/// whatever they propose next. In its own round they give up on it before it has got there.
///
/// Returns the round in which the group commits, unless that takes more than a minute.
fn deciding_round(liar: ServerId, far: ServerId, round_trip_ms: u64) -> Option<u32> {
    let honest = Vec::from_iter([A, B, C, D].into_iter().filter(|it| *it != liar));
    let near = Vec::from_iter(honest.iter().copied().filter(|it| *it != far));
    let mut story = Story::new(&F1);
    honest.iter().for_each(|server| story.boot(*server));
    story.move_away(far, round_trip_ms);
    honest.iter().for_each(|server| story.admit(*server));
    let mut kept_back = None;
    for round in 0.. {
        if round > 0 && round % 4 == u32::from(liar.0) {
            let rejoins = vec![Rejoin { seat: seat(liar), nonce: Hash::of(Domain::Root, &round) }];
            let block = story.branch(HOME).draft(liar, Inputs { rejoins, ..idle() });
            story.propose(liar, proposal(round, &block), &block);
        }
        let prevote_of = |story: &Story, server: ServerId| {
            let mut signed = story[server].signed.iter().copied();
            signed.rfind(|vote| (vote.round.0, vote.kind) == (round, VoteKind::Prevote))
        };
        let theirs = loop {
            if let Some(decided) = story[near[0]].disk.commits().next() {
                return Some(decided.commit.certificate.round.0);
            } else if story.now > Moment(60_000_000) {
                return None;
            } else if let Some(vote) = prevote_of(&story, near[0]).and(prevote_of(&story, near[1]))
            {
                break vote;
            }
            story.run_ms(1);
        };
        if let Some(late) = kept_back.take() {
            story.send(liar, far, Message::Vote(story.sign(liar, late))).unwrap();
        }
        if round < 2 || theirs.value.is_none() {
            story.cast(&[liar], nil(theirs));
        } else {
            kept_back = Some(theirs);
        }
        story.cast(&[liar], Vote { kind: VoteKind::Precommit, ..nil(theirs) });
        assert!(honest.iter().all(|server| story[*server].convicted.is_empty()));
    }
    unreachable!()
}

#[test]
fn one_liar_cannot_keep_a_group_from_committing_because_one_replica_is_far_away() {
    let cases = [(A, D, 20), (A, D, 30), (B, A, 40), (C, D, 50), (D, A, 40)];
    let rounds = cases.map(|(liar, far, round_trip_ms)| deciding_round(liar, far, round_trip_ms));
    assert!(!rounds.contains(&None), "{rounds:?}");
}

/// One honest replica's messages take far longer than anybody has measured, so its mates find it absent
/// for laps on end. The liar hurries them through the rounds, and votes for no block.
#[test]
fn a_liar_cannot_hurry_a_group_past_a_replica_that_is_slower_than_any_short_timeout() {
    for round_trip_ms in [3_000, 8_000] {
        let mut story = Story::of(&F1, &[B, C, D]);
        let block = story.first_block(A);
        story.delay(D, round_trip_ms);
        while story[B].height() == 0 {
            assert!(story.now < Moment(3_600_000_000), "it is halted at {round_trip_ms} ms");
            let round = story[B].signed.last().map_or(0, |vote| vote.round.0);
            for vote in [prevote(round, &block), precommit(round, &block)] {
                for to in [B, C] {
                    story.send(A, to, Message::Vote(story.sign(A, nil(vote)))).unwrap();
                }
            }
            story.run_ms(20);
            [B, C, D].into_iter().for_each(|server| story[server].sent.clear());
        }
    }
}

/// One liar is absent, so that waits may be short, and the other hurries the four near replicas. It shows
/// the slow one a prevote for whatever they have prevoted, so that only that one may lock in time.
#[test]
fn two_liars_cannot_use_short_waits_to_hide_the_locks_of_a_slow_replica() {
    for (slow, round_trip_ms) in [(2, 1_000), (4, 3_000), (6, 3_000)] {
        let (honest, slow) = ([2, 3, 4, 5, 6].map(ServerId), ServerId(slow));
        let mut story = Story::of(&F2, &honest);
        story.delay(slow, round_trip_ms);
        let (witness, mut answered) = (ServerId(3), None);
        while story[witness].height() == 0 {
            assert!(story.now < Moment(600_000_000), "it is halted at {round_trip_ms} ms");
            let last = story[witness].signed.iter().rfind(|it| it.kind == VoteKind::Prevote);
            if let Some(theirs) = last.copied().filter(|it| answered.replace(*it) != Some(*it)) {
                for to in honest {
                    let first = if to == slow { theirs } else { nil(theirs) };
                    for vote in [first, Vote { kind: VoteKind::Precommit, ..nil(theirs) }] {
                        story.send(B, to, Message::Vote(story.sign(B, vote))).unwrap();
                    }
                }
            }
            story.run_ms(5);
            honest.into_iter().for_each(|server| story[server].sent.clear());
        }
    }
}
