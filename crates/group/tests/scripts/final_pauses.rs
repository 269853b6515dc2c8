//! A liar can level the clock with any block that one honest server has backed. So that server must
//! not rule such a block out, or a director is told that a pause is final, and sees it move.

use crate::{harness::*, one_vote::story_of};

const ALL: [ServerId; 4] = [A, B, C, D];

fn rules_out(story: &Story, server: ServerId, pause: Tick) -> bool {
    story[server].replica.reach().is_some_and(|reach| !reach.may_pass(pause))
}

/// What a director makes of these servers' answers, and of a liar's that it has backed nothing.
fn is_final(story: &Story, answering: &[ServerId], pause: Tick) -> bool {
    let honest = answering.iter().filter(|server| rules_out(story, **server, pause));
    honest.count() + 1 >= Frontier::seats_to_rule_out(&F1.world)
}

/// Where a pause ends up once the liar has shown the council that `A` proposed this block and `D`
/// prevoted it. The other of the two is `honest`, and must really have signed.
#[track_caller]
fn moved_to(story: &mut Story, honest: ServerId, block: &Block, pause: Tick) -> Option<Tick> {
    let (proposal, prevote) = (proposal(0, block), prevote(0, block));
    let seconding =
        Seconding { proposal: story.sign(A, proposal), prevote: story.sign(D, prevote) };
    assert!(story[honest].has_signed(if honest == A { proposal } else { prevote }));
    let frontier = Frontier::Seconded(block.header.clone(), None, seconding.into());
    assert_eq!(frontier.verify(&mut story[honest].verifier), Ok(()));
    let first = ClockEntry::clone(F1.world.first_entry());
    let paused =
        ClockEntry { schedule: first.schedule.stopped_at(pause), level_max: first.leased, ..first };
    let time_us = story.clocks().unix_us + 1_000_000;
    let agenda = Agenda { time_us, frontier: Some(frontier), ..Agenda::default() };
    paused.next(&F1.world, &agenda).schedule.last_tick()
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
    let mut story = story_of(&[B, C, D]);
    [B, C].into_iter().for_each(|server| story.pause_at(server, Tick(1)));
    let block = story.branch(HOME).draft(A, idle_for(2));
    story.isolate(D);
    story.send(A, D, Message::Vote(story.sign(A, proposal(0, &block)))).unwrap();
    story.send(A, D, wire::proposed_block(&block)).unwrap();
    let short = story.first_block(A);
    for server in [B, C] {
        for vote in [proposal(0, &short), precommit(0, &short)] {
            story.send(A, server, Message::Vote(story.sign(A, vote))).unwrap();
        }
        story.send(A, server, wire::proposed_block(&short)).unwrap();
    }
    story.run_until(|story| story[D].has_signed(prevote(0, &block)) && story[B].stands_on(&short));
    assert_eq!(moved_to(&mut story, D, &block, Tick(1)), Some(Tick(2)));
    story.pause_at(D, Tick(1));
    story
}

#[test]
fn a_pause_is_not_final_while_a_server_that_may_have_missed_it_is_silent() {
    let story = backed_by_a_late_follower();
    assert!([B, C].into_iter().all(|server| rules_out(&story, server, Tick(1))));
    assert!(!is_final(&story, &[B, C], Tick(1)));
}

#[test]
fn a_pause_is_not_final_if_a_block_beyond_it_was_backed_and_then_lost_its_height() {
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
        assert!(!is_final(&story, &[B, C, D], Tick(1)), "restarts: {restarts}");
    }
}

/// Only the liar `D` gets the proposal, which left before it was on disk.
#[test]
fn a_pause_is_not_final_if_the_leader_may_have_lost_a_proposal_in_a_crash() {
    let mut story = story_of(&[A, B, C]);
    let chain = story.branch(HOME).grown(A, 3);
    story.run_until(|story| [A, B, C].iter().all(|server| story[*server].height() == 2));
    [B, C].into_iter().for_each(|server| story.pause_at(server, Tick(2)));
    story.sync(A);
    let disk = story[A].disk.clone();
    story.isolate(A);
    story.run_until(|story| story[A].has_signed(proposal(0, chain.block(3))));
    assert!(story[A].signed_without_sync.contains(&proposal(0, chain.block(3))));
    assert_eq!(moved_to(&mut story, A, chain.block(3), Tick(2)), Some(Tick(3)));
    story.drop_held();
    story[A].disk = disk;
    restart_in_a_pause(&mut story, &[A], Tick(2));
    assert_eq!(story[A].replica.reach().unwrap().tick, Tick(2));
    assert!(!is_final(&story, &[A, B, C], Tick(2)));
}

#[test]
fn a_pause_that_all_heard_in_time_is_final_and_stays_so_when_they_are_switched_off() {
    let mut story = story_of(&ALL);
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
        let mut story = story_of(&ALL);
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
        let mut story = story_of(&ALL);
        story.run_ticks(2);
        story.wipe(D);
        ALL.into_iter().for_each(|server| story.pause_at(server, pause));
        story.run_until(|story| story[D].replica.status().tick == pause);
        assert_eq!(story[D].replica.standing(), Standing::Voting);
        assert_eq!(rules_out(&story, D, pause), is_ruled_out, "at {pause}");
    }
}

#[test]
fn a_liar_and_one_fast_clock_do_not_make_a_running_clock_leap() {
    let mut story = story_of(&[D]);
    let block = with_header(&story.first_block(A), |header| header.last_tick = Tick(79));
    let (proposal, prevote) =
        (story.sign(A, proposal(0, &block)), story.sign(D, prevote(0, &block)));
    let frontier =
        Frontier::Seconded(block.header.clone(), None, Seconding { proposal, prevote }.into());
    assert_eq!(frontier.verify(&mut story[D].verifier), Ok(()));
    let first = ClockEntry::clone(F1.world.first_entry());
    let (changed, time_us) =
        (ClockEntry { level_max: first.leased, ..first }, story.clocks().unix_us);
    let overrun = frontier.tick();
    assert!(changed.is_behind(overrun, time_us) && changed.allows(overrun, overrun, time_us));
    let agenda = Agenda { time_us, overrun, frontier: Some(frontier), ..Agenda::default() };
    assert_eq!(changed.next(&F1.world, &agenda).schedule, changed.schedule);
}

/// `D` backs the second tick before it hears of the pause after the first, as a server with a fast clock does.
#[test]
#[should_panic(expected = "known issue K30")]
fn a_liar_and_one_early_vote_do_not_move_a_pause() {
    let mut story = story_of(&[D]);
    let block = story.branch(HOME).draft(A, idle_for(2));
    story.send(A, D, Message::Vote(story.sign(A, proposal(0, &block)))).unwrap();
    story.send(A, D, wire::proposed_block(&block)).unwrap();
    story.run_until(|story| story[D].has_signed(prevote(0, &block)));
    let pause = moved_to(&mut story, D, &block, Tick(1));
    assert_eq!(pause, Some(Tick(1)), "known issue K30: the pause moves");
}
