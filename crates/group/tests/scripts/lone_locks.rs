//! Heights that a server of format 10 left open with a lone lock, which has no polka.

use std::sync::Arc;

use baton_protocol::{Format, testing::Fixture};

use crate::harness::*;

/// Gives this server the disk of one that precommitted `A`'s block at once. A leader had `D`'s prevote.
pub fn lock_alone(story: &mut Story, server: ServerId, block: &Arc<Block>) {
    let lone = LoneLock {
        proposal: story.sign(A, proposal(0, block)),
        prevote: (server == A).then(|| story.sign(D, prevote(0, block))),
    };
    story.boot(server);
    let log = &mut story[server].disk.log;
    log.extend((server == A).then_some(LogRecord::Vote(proposal(0, block))));
    log.extend([
        LogRecord::Vote(prevote(0, block)),
        LogRecord::LoneLock(lone.into()),
        LogRecord::Lock {
            block: block.clone(),
            polka: Certificate::new(Round(0), Vec::new()).into(),
        },
        LogRecord::Vote(precommit(0, block)),
    ]);
    story.sync(server);
}

/// `D` is locked alone on the first block. The second is another of `A`'s, and the third is `B`'s.
fn locked_alone() -> (Story, [Arc<Block>; 3]) {
    let mut story = Story::new(&FORMAT10);
    let rival = story.branch(HOME).draft(A, idle_for(2));
    let blocks = [story.first_block(A), rival, story.first_block(B)];
    lock_alone(&mut story, D, &blocks[0]);
    story.restart(D);
    (story, blocks)
}

/// One of `A`'s, whose commands nobody can prove any more.
fn unprovable(story: &Story, heir: ServerId) -> Arc<Block> {
    let commands = vec![story.seal(AgencyId(0), commands(1, 1)).commands];
    story.branch(HOME).draft(heir, one_tick(TickInputs { commands, ..<_>::default() }))
}

/// Whether `D` prevotes this block, which `B` proposes.
fn accepts(story: &mut Story, proposed: Vote, block: &Arc<Block>) -> bool {
    let ours = Vote { kind: VoteKind::Prevote, ..proposed };
    story.cast(&[A], nil(ours));
    story.propose(B, proposed, block);
    story.run_until(|story| story[D].has_signed(ours) || story[D].has_signed(nil(ours)));
    story[D].has_signed(ours)
}

/// Draws everybody to this round. An accusation takes no slot.
fn leap(story: &mut Story, round: u32, block: &Block) {
    story.cast(&[A, B], accusation(round, block));
}

#[track_caller]
fn assert_decided(story: &mut Story, servers: &[ServerId], block: &Block) {
    story.run_until(|story| servers.iter().all(|it| story[*it].height() > 1));
    for server in servers {
        assert_eq!(story[*server].disk.commits().next().unwrap().commit.header, block.header);
        assert_eq!(story[*server].took(Path::FalseBlock), 0);
    }
}

#[test]
fn a_lone_lock_refuses_other_blocks_also_when_its_records_have_been_written_again() {
    for rewrites in [false, true] {
        let (mut story, [_, _, other]) = locked_alone();
        if rewrites {
            let (mut logged, log) = (LoggedVotes::default(), &mut story[D].disk.log);
            log.iter().for_each(|record| logged.note(record));
            log.retain(|record| record.logged_height().is_none());
            log.extend(logged.records());
            story.sync(D);
            story.restart(D);
        }
        assert!(!accepts(&mut story, proposal(1, &other), &other));
        assert_eq!(story[D].took(Path::LoneLockHeld), 1);
    }
}

#[test]
fn a_lone_lock_whose_precommit_never_reached_the_disk_binds_nobody() {
    let (mut story, [block, _, other]) = locked_alone();
    story.boot(D);
    story[D].disk.log.retain(|it| *it != LogRecord::Vote(precommit(0, &block)));
    story.sync(D);
    story.restart(D);
    assert!(accepts(&mut story, proposal(1, &other), &other));
}

#[test]
fn a_lone_lock_ends_once_the_leader_has_lied_and_both_other_followers_surely_dissent() {
    let sure = |voter| (voter, 1, false);
    let cases = [
        (Some(A), [sure(B), sure(C)], true),
        (None, [sure(B), sure(C)], false),
        (Some(C), [sure(B), sure(C)], false),
        (Some(A), [sure(B), sure(A)], false),
        (Some(A), [sure(B), (C, 1, true)], false),
        (Some(A), [sure(B), (C, 0, false)], false),
    ];
    for ((rival_by, dissenters, ends), round) in cases.iter().flat_map(|it| [(it, 5), (it, 41)]) {
        let (mut story, [_, rival, other]) = locked_alone();
        rival_by.iter().for_each(|it| story.cast(&[*it], proposal(0, &rival)));
        for (voter, round, is_doubtful) in dissenters {
            let signed = FORMAT10.sign_marked(seat(*voter), prevote(*round, &rival), *is_doubtful);
            story.say(*voter, Message::Vote(signed)).unwrap();
        }
        leap(&mut story, round, &other);
        let is_free = accepts(&mut story, proposal(round, &other), &other);
        assert_eq!(is_free, *ends, "{rival_by:?} {dissenters:?} {round}");
    }
}

#[test]
fn neither_the_leaders_prevote_nor_its_block_of_another_height_shows_that_it_has_lied() {
    let (mut story, [block, rival, other]) = locked_alone();
    for height in [Height(0), Height(2)] {
        story.cast(&[A], Vote { height, ..proposal(0, &rival) });
    }
    story.cast(&[A], proposal(0, &block));
    story.cast(&[A], prevote(2, &other));
    story.cast(&[B, C], prevote(1, &rival));
    assert!(!accepts(&mut story, proposal(5, &other), &other));
}

#[test]
fn a_proposal_from_the_leaders_seat_in_another_edition_does_not_show_that_it_has_lied() {
    for (edition, ends) in [(EditionId::FIRST, true), (EditionId(1), false)] {
        let mut fixture = fixture_with(1, |it| it.format = Format(10));
        let amendment = fixture.replacement(A, 50);
        let enacted = fixture.enact(fixture.bill(amendment, &[0, 1, 2]));
        let mut story = Story::new(Box::leak(Box::new(fixture)));
        let (block, other) = (story.first_block(A), story.first_block(B));
        let rival = story.branch(HOME).draft(A, idle_for(2));
        lock_alone(&mut story, D, &block);
        story.restart(D);
        story[D].verifier.learn(enacted).unwrap();
        let framing = story.sign(A, Vote { edition, ..proposal(0, &rival) });
        story[D].verifier.vote(&framing).expect("it is well signed");
        story.say(B, Message::Vote(framing)).unwrap();
        story.cast(&[B, C], prevote(1, &rival));
        leap(&mut story, 5, &other);
        assert_eq!(accepts(&mut story, proposal(5, &other), &other), ends);
    }
}

#[test]
fn dissent_ends_a_lone_lock_also_when_it_is_heard_after_its_round_was_forgotten() {
    for (dissenters, ends) in [(&[B, C][..], true), (&[B], false)] {
        for round in [1, 40] {
            let (mut story, [_, rival, other]) = locked_alone();
            leap(&mut story, 41, &other);
            story.cast(&[A], proposal(0, &rival));
            story.cast(dissenters, prevote(round, &rival));
            assert_eq!(accepts(&mut story, proposal(41, &other), &other), ends, "{round}");
        }
    }
}

#[test]
fn a_polka_for_another_block_ends_a_lone_lock_and_two_signatures_do_not() {
    for has_polka in [false, true] {
        let (mut story, [_, rival, _]) = locked_alone();
        story.run_ticks(1);
        story.cast(&[B], precommit(0, &rival));
        story.cast(&[A], proposal(0, &rival));
        if has_polka {
            story.say(B, polka(&rival, story.certificate(&[A, B, C], prevote(0, &rival)))).unwrap();
        }
        assert_eq!(accepts(&mut story, reproposal(1, 0, &rival), &rival), has_polka);
    }
}

#[test]
fn a_block_needs_no_proofs_only_with_a_precommit_and_a_second_seat_and_only_in_an_old_edition() {
    type Signing = fn(u32, &Block) -> Vote;
    let cases: [(&'static Fixture, Signing, (ServerId, Signing), bool); 7] = [
        (&FORMAT10, precommit, (A, proposal), true),
        (&FORMAT10, precommit, (C, prevote), true),
        (&F1, precommit, (A, proposal), false),
        (&FORMAT10, prevote, (A, proposal), false),
        (&FORMAT10, precommit, (B, prevote), false),
        (&FORMAT10, precommit, (C, proposal), false),
        (&FORMAT10, precommit, (C, accusation), false),
    ];
    for (case, (fixture, first, (voter, second), is_vouched)) in cases.into_iter().enumerate() {
        let mut story = Story::of(fixture, &[D]);
        let block = unprovable(&story, A);
        story.cast(&[B], first(0, &block));
        story.cast(&[voter], second(0, &block));
        story.say(B, Message::whole(&block)).unwrap();
        assert_eq!(accepts(&mut story, reproposal(1, 0, &block), &block), is_vouched, "{case}");
    }
}

#[test]
fn a_forged_vote_says_nothing_of_a_lone_lock() {
    let (mut story, [_, rival, other]) = locked_alone();
    story.cast(&[B, C], prevote(1, &rival));
    let mut forged = story.sign(A, proposal(0, &rival));
    spoil(&mut forged.seal);
    assert!(story.say(B, Message::Vote(forged)).is_err());
    assert!(!accepts(&mut story, proposal(5, &other), &other));
}

/// The seat that is gone may have precommitted too, and a liar may have shown that certificate to a client.
#[test]
fn a_locked_block_is_decided_without_its_proofs_while_any_one_seat_is_gone() {
    for holders in [&[A][..], &[D], &[A, D], &[C, D], &[B, C, D]] {
        for gone in [A, B, C, D] {
            let mut story = Story::new(&FORMAT10);
            let block = unprovable(&story, C);
            let live = Vec::from_iter([A, B, C, D].into_iter().filter(|it| *it != gone));
            let holders = Vec::from_iter(holders.iter().filter(|it| **it != gone));
            holders.iter().for_each(|it| lock_alone(&mut story, **it, &block));
            if !holders.is_empty() {
                story.kill(gone);
                // A leader that has left no record here would otherwise propose a second block.
                story.boot(live[0]);
                if live[0] == A && *holders[0] != A {
                    story[A].disk.log.push(LogRecord::Vote(proposal(0, &block)));
                    story.sync(A);
                }
                story.restart_all(&live);
                assert_decided(&mut story, &live, &block);
            }
        }
    }
}

#[test]
fn a_leaders_lock_is_decided_though_its_second_signer_told_the_others_something_else() {
    let mut story = Story::new(&FORMAT10);
    let block = unprovable(&story, A);
    story.restart_all(&[B, C]);
    let dissent = FORMAT10.sign_marked(seat(D), nil(prevote(0, &block)), true);
    story.say(D, Message::Vote(dissent)).unwrap();
    lock_alone(&mut story, A, &block);
    story.restart(A);
    assert_decided(&mut story, &[A, B, C], &block);
}

/// The leader gave its followers different blocks, and is silent. All votes of round 0 are lost until the
/// rounds have gone on for long, and then everybody restarts.
#[test]
fn followers_with_different_lone_locks_go_on_without_their_leader() {
    for holders in [&[C, D][..], &[B, C, D]] {
        let mut story = Story::new(&FORMAT10);
        let first = story.first_block(A);
        for (holder, ticks) in holders.iter().zip(1..) {
            let block = story.branch(HOME).draft(A, idle_for(ticks));
            lock_alone(&mut story, *holder, &block);
        }
        story.hold(|letter| letter.vote().is_some_and(|vote| vote.round == Round(0)));
        story.restart_all(&[B, C, D]);
        leap(&mut story, 40, &first);
        story.run_until(|story| story[B].signed.iter().any(|vote| vote.round >= Round(40)));
        assert_eq!(story[B].height(), 0);
        story.restart_all(&[B, C, D]);
        story.drop_held();
        story.run_ms(60_000);
        assert!([B, C, D].iter().all(|it| story[*it].height() > 0));
    }
}

/// K41: the leader gave `C` and `D` different blocks, and `B` has lost the disk that could say which it backed.
#[test]
fn different_lone_locks_beside_a_lost_disk_end_once_its_operator_has_it_vote() {
    for (accepts_loss, leader_is_back) in
        [(true, false), (true, true), (false, true), (false, false)]
    {
        let mut story = Story::new(&FORMAT10);
        for (holder, ticks) in [(C, 1), (D, 2)] {
            let block = story.branch(HOME).draft(A, idle_for(ticks));
            lock_alone(&mut story, holder, &block);
        }
        story.boot(B);
        story[B]
            .disk
            .log
            .extend((!accepts_loss).then_some(LogRecord::Fence(Fence::Trusted(Height(0)))));
        story.sync(B);
        story.hold(|letter| {
            letter.from == A && letter.vote().is_some_and(|it| it.round == Round(0))
        });
        if !leader_is_back {
            story.kill(A);
        }
        story.restart_all(&[A, B, C, D][usize::from(!leader_is_back)..]);
        if accepts_loss || leader_is_back {
            story.run_until(|story| story[C].height() > 0);
        } else {
            story.run_ms(10_000);
            assert_eq!(story[C].height(), 0, "`B` may have backed either block");
        }
    }
}

#[test]
fn a_lone_locks_block_is_proposed_again_however_long_the_height_is() {
    let (mut story, [block, ..]) = locked_alone();
    story.run_ms(1);
    leap(&mut story, 40, &block);
    story[D].sent.clear();
    leap(&mut story, 43, &block);
    assert!(story[D].has_signed(reproposal(43, 0, &block)));
    assert!(story[D].has_sent(precommit(0, &block)));
}

#[test]
fn a_lone_lock_beyond_a_pause_moves_no_clock_and_is_decided_after_the_resume() {
    let mut story = Story::new(&FORMAT10);
    let block = story.branch(HOME).draft(A, idle_for(2));
    lock_alone(&mut story, D, &block);
    for server in [B, C, D] {
        story.boot(server);
        story.pause_at(server, Tick(0));
    }
    [B, C, D].into_iter().for_each(|server| story.admit(server));
    story.run_ms(5_000);
    assert_eq!(story[D].replica.frontiers_beyond(Tick(0)).count(), 0);
    assert!(!story[D].has_sent(precommit(0, &block)));
    story.restart_all(&[B, C, D]);
    assert_decided(&mut story, &[B, C, D], &block);
}

/// After an outage each server's clock stands at its own lock, or else at the last tick that is proven.
#[test]
fn two_lone_locks_get_a_polka_from_a_mate_whose_clock_stands_unless_it_has_ruled_that_out() {
    for has_ruled_out in [false, true] {
        let mut story = Story::new(&FORMAT10);
        let block = unprovable(&story, A);
        [C, D].into_iter().for_each(|server| lock_alone(&mut story, server, &block));
        story.boot(B);
        if !has_ruled_out {
            // It is not at rest, so it may have backed anything.
            let vote = Vote { height: Height(1), ..proposal(0, &block) };
            story[B].disk.log.push(LogRecord::Heard(vec![FORMAT10.sign(seat(A), vote)]));
            story.sync(B);
        }
        for (server, stop) in [(B, 0), (C, 1), (D, 1)] {
            story.boot(server);
            story.pause_at(server, Tick(stop));
        }
        story.hold(|letter| letter.vote().is_some_and(|vote| vote.value.is_none()));
        [B, C, D].into_iter().for_each(|server| story.admit(server));
        story.run_ms(5_000);
        assert_eq!(story[B].replica.reach().unwrap().may_pass(Tick(0)), !has_ruled_out);
        let proofs = story[B].replica.frontiers_beyond(Tick(0)).count();
        assert_eq!(proofs > 0, !has_ruled_out);
    }
}

/// A second proposal would pass for proof that its followers are honest.
#[test]
fn a_leader_on_a_doubtful_disk_lets_round_0_pass_only_where_there_may_be_lone_locks() {
    for (fixture, proposes) in [(&*FORMAT10, false), (&*F1, true)] {
        let mut story = Story::new(fixture);
        story.boot(A);
        story[A].disk.log.push(LogRecord::Fence(Fence::Doubted(Height(0))));
        story.sync(A);
        story.restart(A);
        let is_proposal = |vote: &Vote| matches!(vote.kind, VoteKind::Proposal { .. });
        assert_eq!(is_proposal(&story[A].signed[0]), proposes);
    }
}
