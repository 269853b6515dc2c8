//! How complaints move the lead, and what liars can do with them.

use crate::harness::*;

fn complain(story: &mut Story, mates: &[ServerId], leader: ServerId, height: u32) {
    let complaint = Message::Complaint(Complaint { leader: seat(leader), height: Height(height) });
    mates.iter().for_each(|mate| story.say(*mate, complaint.clone()).unwrap());
}

/// `leader` proposes a punctual block that names `next`, and the others commit it. Returns whether `D` prevoted it.
fn names(story: &mut Story, chain: &mut Branch, leader: ServerId, next: ServerId) -> bool {
    let block = chain.push(next, idle());
    story.propose(leader, proposal(0, &block), &block);
    let seats = (0..story.fixture.world.group_size() as u16).map(ServerId);
    story.cast(&Vec::from_iter(seats.filter(|it| *it != D)), precommit(0, &block));
    assert!(story[D].stands_on(&block));
    story.run_ticks(1);
    story[D].has_signed(prevote(0, &block))
}

#[test]
fn f_plus_1_complaints_move_the_lead_with_no_failed_round_and_no_late_tick() {
    let mut story = Story::group();
    story.run_ticks(2);
    complain(&mut story, &[C, D], A, 4);
    for tick in 4..20 {
        story.run_ticks(1);
        assert_eq!(story[D].replica.status().tick, Tick(tick));
    }
    let paths = [Path::LeaderChanged, Path::HandedOver, Path::RoundFailed];
    assert_eq!((story[D].leader(), paths.map(|it| story[D].took(it))), (B, [1, 1, 0]));
}

#[test]
fn a_liars_complaints_move_nothing() {
    let mut story = Story::of(&F1, &[A, B, C]);
    for height in 2..40 {
        complain(&mut story, &[D], A, height);
        story.run_ticks(1);
    }
    assert!([A, B, C].iter().all(|it| !story[*it].has_complained() && story[*it].leader() == A));
}

#[test]
fn complaints_count_for_twenty_seconds_and_only_against_the_leader_that_they_name() {
    let joins_in = |leader, after_ticks| {
        let mut story = Story::solo(D);
        let mut chain = story.branch(HOME);
        complain(&mut story, &[B], leader, 1);
        (0..after_ticks).for_each(|_| assert!(names(&mut story, &mut chain, A, A)));
        complain(&mut story, &[C], A, after_ticks + 1);
        story[D].has_complained()
    };
    assert_eq!([joins_in(A, 399), joins_in(A, 400), joins_in(C, 0)], [true, false, false]);
}

#[test]
fn complaints_of_an_earlier_term_do_not_count_when_the_leader_is_back() {
    let mut story = Story::solo(D);
    let mut chain = story.branch(HOME);
    complain(&mut story, &[B, C], A, 1);
    assert!(names(&mut story, &mut chain, A, B) && names(&mut story, &mut chain, B, A));
    let before = story[D].took(Path::Complained);
    complain(&mut story, &[B, C], A, 2);
    (0..5).for_each(|_| assert!(names(&mut story, &mut chain, A, A)));
    assert_eq!(story[D].took(Path::Complained), before);
}

/// The leader's own complaint names a far height, to put off the day.
#[test]
fn a_leader_that_ignores_a_quorums_complaints_is_refused_two_heights_later() {
    for (last, is_prevoted) in [(A, false), (B, true)] {
        let mut story = Story::solo(D);
        let mut chain = story.branch(HOME);
        complain(&mut story, &[A], A, u32::MAX);
        complain(&mut story, &[B, C], A, 1);
        let prevotes = [A, A, last].map(|next| names(&mut story, &mut chain, A, next));
        assert_eq!(prevotes, [true, true, is_prevoted]);
    }
}

/// A liar has told `D` alone, so the leader may have only the one complaint.
#[test]
fn a_leader_is_not_refused_for_fewer_complaints_than_a_quorums() {
    let mut story = Story::solo(D);
    story.seconders = vec![C];
    let mut chain = story.branch(HOME);
    story.run_ms(20);
    (0..20).for_each(|_| assert!(names(&mut story, &mut chain, A, A)));
    assert!(story[D].has_complained());
}

#[test]
fn two_liars_cannot_name_each_other() {
    for (heir, is_prevoted) in [(A, false), (C, true)] {
        let mut story = Story::of(&F2, &[D]);
        let mut chain = story.branch(HOME);
        assert!(names(&mut story, &mut chain, A, B));
        assert_eq!(names(&mut story, &mut chain, B, heir), is_prevoted);
    }
}

/// `B` builds on the block that names it, which is locked and not yet committed.
#[test]
fn two_liars_cannot_name_each_other_by_proposing_ahead() {
    for (heir, is_prevoted) in [(A, false), (B, true), (C, true)] {
        let mut story = Story::of(&F2, &[D]);
        let mut chain = story.branch(HOME);
        let [naming, next] = [B, heir].map(|it| chain.push(it, idle()));
        story.propose(A, proposal(0, &naming), &naming);
        story.cast(&[A, B, C, ServerId(4)], prevote(0, &naming));
        story.propose(B, proposal(0, &next), &next);
        story.run_ticks(1);
        assert_eq!((story[D].has_signed(prevote(0, &next)), story[D].height()), (is_prevoted, 0));
    }
}

/// `A` has led three blocks, the second of which holds a crowd.
fn after_a_crowd() -> (Story, Branch) {
    let mut story = Story::of(&CROWDED, &[D]);
    let (mut chain, slice) = (story.branch(HOME), story.branch(EAST).grown(A, 1).slice(HOME, 0));
    let batches = Vec::from_iter(wire::batches_of(&slice).into_iter().map(|it| (EAST, it)));
    story.say(story.server_of(EAST, 0), wire::slice(slice)).unwrap();
    assert!(names(&mut story, &mut chain, A, A));
    story.decide(
        &[A, B, C],
        &chain.push(A, one_tick(TickInputs { batches, ..TickInputs::default() })),
    );
    story.run_ticks(1);
    assert!(
        names(&mut story, &mut chain, A, A),
        "it may have been built before the crowd was committed"
    );
    (story, chain)
}

#[test]
fn in_a_crowd_a_block_that_names_its_builder_is_refused() {
    for (heir, is_prevoted) in [(A, false), (B, true)] {
        let (mut story, mut chain) = after_a_crowd();
        assert_eq!(names(&mut story, &mut chain, A, heir), is_prevoted);
        assert_eq!(story[D].replica.status().leader_changes, 0);
    }
}

/// It would otherwise name itself when its own turn came, and be refused.
#[test]
fn a_seat_that_restarts_just_after_a_crowd_still_knows_that_terms_are_one_block() {
    for (heir, is_prevoted) in [(A, false), (B, true)] {
        let (mut story, mut chain) = after_a_crowd();
        story.sync(D);
        story.restart(D);
        assert_eq!(story[D].height(), 3);
        assert_eq!(names(&mut story, &mut chain, A, heir), is_prevoted);
    }
}

#[test]
fn in_a_crowd_the_last_clean_seat_keeps_the_lead() {
    let (mut story, mut chain) = after_a_crowd();
    [B, C, D].into_iter().for_each(|liar| _ = story[D].peers.convict(liar));
    assert!(names(&mut story, &mut chain, A, A));
}

#[test]
fn in_a_crowd_a_later_round_still_names_its_proposer() {
    let (mut story, mut chain) = after_a_crowd();
    let block = chain.push(B, idle());
    story.cast(&[A, B, C], nil(precommit(0, &block)));
    story.propose(B, proposal(1, &block), &block);
    assert!(story[D].has_signed(prevote(1, &block)));
}

#[test]
fn a_block_that_names_a_proven_liar_is_refused() {
    for (heir, is_prevoted) in [(B, false), (C, true)] {
        let mut story = Story::solo(D);
        story[D].peers.convict(B);
        let mut chain = story.branch(HOME);
        assert_eq!(names(&mut story, &mut chain, A, heir), is_prevoted);
    }
}

/// Only round 0 is charged for what it leaves out, so liars must not choose who follows a later one.
#[test]
fn a_new_block_of_a_later_round_must_name_its_proposer() {
    let mut story = Story::solo(D);
    let block = story.first_block(C);
    story.cast(&[A, B, C], nil(precommit(0, &block)));
    story.propose(B, proposal(1, &block), &block);
    assert!(
        story[D].has_signed(accusation(1, &block)) && story[D].has_signed(nil(prevote(1, &block)))
    );
}

#[test]
fn the_lead_goes_to_no_seat_that_is_silent_distant_or_a_proven_liar() {
    let flaws: [fn(&mut Story); 3] = [
        |story| story.hold(|it| it.from == B && it.vote().is_some()),
        |story| story.move_away(B, 60),
        |story| _ = story[A].peers.convict(B),
    ];
    for flaw in flaws {
        let mut story = Story::group();
        story.run_ticks(2);
        flaw(&mut story);
        story.run_ticks(4);
        complain(&mut story, &[C, D], A, 8);
        story.run_ticks(4);
        assert_eq!((story[D].leader(), story[D].took(Path::RoundFailed)), (C, 0));
    }
}

#[test]
fn a_clean_seat_that_has_stopped_voting_is_named_before_any_proven_liar() {
    let mut story = Story::group();
    story.run_ticks(2);
    [B, C].into_iter().for_each(|liar| _ = story[A].peers.convict(liar));
    story.hold(|it| it.from == D && (it.is(VoteKind::Prevote) || it.is(VoteKind::Precommit)));
    story.run_ticks(20);
    complain(&mut story, &[B, C], A, 24);
    story.run_until(|story| story[C].leader() != A);
    assert_eq!(story[C].leader(), D);
}

#[test]
fn a_seat_that_has_let_its_round_fail_is_not_named_while_others_have_cost_less() {
    let mut story = Story::group();
    story.hold(|it| it.from == A);
    story.run_until(|story| story[D].leader() == B);
    story.drop_held();
    story.run_ticks(10);
    for handovers in 1..10 {
        story.hold(|_| true);
        story.run_ticks(6);
        story.release();
        story.run_ticks(10);
        assert_ne!(story[D].leader(), A);
        assert_eq!(story[D].took(Path::HandedOver), handovers);
    }
}

/// `B` is named, proposes without waiting for its disk, and crashes. Its log has nothing of either height.
#[test]
fn an_heir_that_crashes_does_not_propose_again_in_round_0() {
    let mut story = Story::solo(B);
    let mut chain = story.branch(HOME).grown(A, 1);
    story.decide(&[A, C], chain.block(1));
    let naming = chain.push(B, idle());
    let proposals = |story: &mut Story| {
        story.cast(&[A, C, D], precommit(0, chain.block(1)));
        story.cast(&[A, C, D], precommit(0, &naming));
        story.say(A, wire::wanted_block(&naming)).unwrap();
        assert!(story[B].stands_on(&naming));
        story.run_ticks(2);
        let is_it =
            |it: &&Vote| it.round == Round(0) && matches!(it.kind, VoteKind::Proposal { .. });
        story[B].signed.iter().filter(is_it).count()
    };
    assert_eq!(proposals(&mut story), 1);
    story.restart_after(B, precommit(0, chain.block(1)));
    assert_eq!(proposals(&mut story), 0);
}

/// Its proposal would be void if the block lost, and it would then have to let its own first round pass.
#[test]
fn an_heir_proposes_ahead_but_waits_for_the_polka_if_the_leader_has_failed_a_round() {
    for round in [0, 1] {
        let mut story = Story::solo(C);
        let mut chain = story.branch(HOME).grown(A, 1);
        story.lead(chain.block(1), 0);
        story.cast(&[A, B, D], precommit(round, chain.block(1)));
        let [naming, next] = [(); 2].map(|()| chain.push(C, idle()));
        story.propose(A, proposal(0, &naming), &naming);
        story.run_ticks(2);
        assert_eq!(story[C].has_signed(proposal(0, &next)), round == 0);
        story.cast(&[A, B], prevote(0, &naming));
        assert!(story[C].has_signed(proposal(0, &next)) && story[C].height() == 1);
    }
}

/// `A` is late, so its block has two ticks. The pause comes between them, and all hear of it just after the proposal.
#[test]
fn a_leader_whose_block_reaches_past_a_pause_keeps_the_lead() {
    let (mut story, all) = (Story::group(), [A, B, C, D]);
    story.hold(|it| it.from == A);
    story.now = Moment(143_000);
    for server in all {
        let now = story.now;
        story[server].peers.note_lag(now, std::time::Duration::from_millis(93));
    }
    story.settle();
    all.into_iter().for_each(|server| story.pause_at(server, Tick(2)));
    story.release();
    story.run_ms(2_000);
    assert_eq!((story[D].replica.status().tick, story[D].took(Path::RoundFailed)), (Tick(2), 1));
    let paused = F1.world.first_schedule().stopped_at(Tick(2));
    let resumed = paused.changed(ClockChange::Resume(None), story.clocks().unix_us).unwrap();
    for server in all {
        let now = story.now;
        story[server].call(now, |crew, _| crew.follow(resumed.clone().into(), now));
    }
    story.run_ticks(10);
    let ReplicaStatus { tick, leader_changes, .. } = story[D].replica.status();
    assert!(tick > Tick(10) && leader_changes == 0, "{leader_changes} changes by tick {tick}");
}

/// Its accomplice could otherwise keep a leader in its seat, with blocks that nobody is charged for.
#[test]
fn a_later_round_gives_the_lead_back_only_at_a_pause() {
    for is_paused in [false, true] {
        let mut story = Story::solo(D);
        let block = story.first_block(A);
        story.pause_at(D, Tick(if is_paused { 1 } else { 2 }));
        story.cast(&[A, B, C], nil(precommit(0, &block)));
        story.propose(B, proposal(1, &block), &block);
        assert_eq!(story[D].has_signed(prevote(1, &block)), is_paused);
        assert_eq!(story[D].has_signed(nil(prevote(1, &block))), !is_paused);
    }
}

/// `A` keeps the block from its heir `D`, after whom it is next.
#[test]
fn a_leader_does_not_get_the_lead_back_by_making_its_heir_fail() {
    let mut story = Story::solo(C);
    let mut chain = story.branch(HOME);
    let naming = chain.push(D, idle());
    story.propose(A, proposal(0, &naming), &naming);
    story.cast(&[A, B, D], precommit(0, &naming));
    let [back, next] = [A, B].map(|it| chain.draft(it, idle()));
    story.run_ticks(2);
    story.cast(&[A, B, D], nil(precommit(0, &back)));
    story.propose(A, proposal(1, &back), &back);
    story.cast(&[A, B, D], nil(precommit(1, &back)));
    story.propose(B, proposal(2, &next), &next);
    assert!(story[C].has_signed(nil(prevote(1, &back))) && story[C].has_signed(prevote(2, &next)));
}

#[test]
fn the_last_clean_seat_gets_the_lead_back_if_its_heir_fails() {
    let mut story = Story::solo(C);
    [B, C].into_iter().for_each(|liar| _ = story[C].peers.convict(liar));
    let mut chain = story.branch(HOME);
    let naming = chain.push(D, idle());
    story.propose(A, proposal(0, &naming), &naming);
    story.cast(&[A, B, D], precommit(0, &naming));
    let back = chain.draft(A, idle());
    story.run_until(|story| story[C].has_signed(nil(prevote(0, &back))));
    story.cast(&[A, B, D], nil(precommit(0, &back)));
    story.propose(A, proposal(1, &back), &back);
    assert!(story[C].has_signed(prevote(1, &back)));
}
