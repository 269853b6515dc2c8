//! A liar can level the clock with any block that two honest servers have prevoted. So a server must
//! not rule out a block that it may have backed, or a director is told that a pause is final, and sees it move.

use crate::harness::*;

const ALL: [ServerId; 4] = [A, B, C, D];

fn rules_out(story: &Story, server: ServerId, pause: Tick) -> bool {
    story[server].replica.reach().is_some_and(|reach| !reach.may_pass(pause))
}

/// What a director makes of these servers' answers, and of a liar's that it has backed nothing.
fn is_final(story: &Story, answering: &[ServerId], pause: Tick) -> bool {
    let honest = answering.iter().filter(|server| rules_out(story, **server, pause));
    honest.count() + 1 >= F1.world.quorum()
}

/// Whether these signatures on a block can be made to pass for a frontier.
fn make_frontier(story: &mut Story, signers: &[ServerId], block: &Block) -> bool {
    let polka = story.certificate(signers, prevote(0, block));
    Frontier::Locked(block.header.clone(), polka).verify(&mut story[D].verifier).is_ok()
}

fn restart_in_a_pause(story: &mut Story, servers: &[ServerId], pause: Tick) {
    for server in servers {
        story.boot(*server);
        story.pause_at(*server, pause);
    }
    servers.iter().for_each(|server| story.admit(*server));
    story.run_ms(1_000);
}

/// The liar `A` proposes two ticks to `D`, which has not heard of the pause after the first. It
/// commits one with the others.
fn backed_by_a_late_follower() -> Story {
    let mut story = Story::of(&F1, &[B, C, D]);
    [B, C].into_iter().for_each(|server| story.pause_at(server, Tick(1)));
    let block = story.branch(HOME).draft(A, idle_for(2));
    story.isolate(D);
    story.send(A, D, Message::Vote(story.sign(A, proposal(0, &block)))).unwrap();
    story.send(A, D, wire::proposed_block(&block)).unwrap();
    let short = story.first_block(A);
    for server in [B, C] {
        for vote in [proposal(0, &short), prevote(0, &short), precommit(0, &short)] {
            story.send(A, server, Message::Vote(story.sign(A, vote))).unwrap();
        }
        story.send(A, server, wire::proposed_block(&short)).unwrap();
    }
    story.run_until(|story| story[D].has_signed(prevote(0, &block)) && story[B].stands_on(&short));
    story.pause_at(D, Tick(1));
    story
}

#[test]
fn a_pause_is_final_without_a_server_that_may_have_missed_it_but_not_without_two() {
    let story = backed_by_a_late_follower();
    assert!(is_final(&story, &[B, C], Tick(1)));
    assert!(!is_final(&story, &[B, D], Tick(1)));
}

#[test]
fn a_server_does_not_rule_out_a_block_that_it_backed_and_that_then_lost_its_height() {
    for restarts in [false, true] {
        let mut story = backed_by_a_late_follower();
        // If it saw both proposals, it would vote against `A` at the next height, and not think of resting.
        story.drop_held();
        story.hold(|letter| letter.vote().is_some());
        story.run_until(|story| story[D].height() == 1);
        story.run_ms(1_000);
        if restarts {
            story.sync(D);
            restart_in_a_pause(&mut story, &[D], Tick(1));
        }
        assert_eq!(story[D].replica.reach().unwrap().tick, Tick(1));
        assert!(!rules_out(&story, D, Tick(1)), "restarts: {restarts}");
    }
}

/// Only the liar `D` gets the proposal, which left before it was on disk.
#[test]
fn a_leader_does_not_rule_out_a_proposal_that_it_may_have_lost_in_a_crash() {
    let mut story = Story::of(&F1, &[A, B, C]);
    let chain = story.branch(HOME).grown(A, 3);
    story.run_until(|story| [A, B, C].iter().all(|server| story[*server].height() == 2));
    [B, C].into_iter().for_each(|server| story.pause_at(server, Tick(2)));
    story.sync(A);
    let disk = story[A].disk.clone();
    story.isolate(A);
    story.run_until(|story| story[A].has_signed(proposal(0, chain.block(3))));
    assert!(story[A].signed_without_sync.contains(&proposal(0, chain.block(3))));
    story.drop_held();
    story[A].disk = disk;
    restart_in_a_pause(&mut story, &[A], Tick(2));
    assert_eq!(story[A].replica.reach().unwrap().tick, Tick(2));
    assert!(!rules_out(&story, A, Tick(2)));
}

#[test]
fn a_pause_that_all_heard_in_time_is_final_and_stays_so_when_they_are_switched_off() {
    let mut story = Story::group();
    for pause in [Tick(10), Tick(11)] {
        ALL.into_iter().for_each(|server| story.pause_at(server, pause));
        story.run_ms(1_000);
        assert_eq!(ALL.map(|server| rules_out(&story, server, pause)), [true; 4]);
        ALL.into_iter().for_each(|server| story.sync(server));
        restart_in_a_pause(&mut story, &ALL, pause);
        assert_eq!(ALL.map(|server| story[server].replica.status().tick), [pause; 4]);
        assert_eq!(ALL.map(|server| rules_out(&story, server, pause)), [true; 4]);
    }
}

/// Its last vote is at height 2, so it may have proposed at height 6, on a block that lost height 5.
#[test]
fn a_crash_casts_doubt_only_on_a_pause_within_two_long_blocks_of_it() {
    for (pause, is_ruled_out) in [(Tick(83), false), (Tick(85), true)] {
        let mut story = Story::group();
        story.run_until(|story| story[D].height() == 2);
        story.sync(D);
        story.restart(D);
        ALL.into_iter().for_each(|server| story.pause_at(server, pause));
        story.run_until(|story| story[D].replica.status().tick == pause);
        assert_eq!(rules_out(&story, D, pause), is_ruled_out, "at {pause}");
    }
}

#[test]
fn a_server_that_has_just_rejoined_rules_out_nothing_that_its_lost_disk_may_have_backed() {
    for (pause, is_ruled_out) in [(Tick(40), false), (Tick(140), true)] {
        let mut story = Story::group();
        story.run_ticks(2);
        story.wipe(D);
        ALL.into_iter().for_each(|server| story.pause_at(server, pause));
        story.run_until(|story| story[D].replica.status().tick == pause);
        assert_eq!(story[D].replica.standing(), Standing::Voting);
        assert_eq!(rules_out(&story, D, pause), is_ruled_out, "at {pause}");
    }
}

/// `D` backs the second tick before it hears of the pause after the first, as a server with a fast clock does.
#[test]
fn a_liar_and_one_early_vote_move_no_clock() {
    let mut story = Story::solo(D);
    let block = story.branch(HOME).draft(A, idle_for(2));
    story.propose(A, proposal(0, &block), &block);
    story.cast(&[A], prevote(0, &block));
    story.cast(&[A], precommit(0, &block));
    story.run_until(|story| story[D].has_signed(prevote(0, &block)));
    story.pause_at(D, Tick(1));
    story.run_ms(1_000);
    assert_eq!(story[D].replica.frontiers_beyond(Tick(0)).count(), 0);
    assert!(!make_frontier(&mut story, &[A, D], &block));
    assert!(make_frontier(&mut story, &[A, C, D], &block));
}
