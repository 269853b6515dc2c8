//! Which commands enter a block (P6).

use crate::harness::*;

fn committed(story: &Story) -> Vec<Hashed<Commands>> {
    story[B].inputs().into_iter().flat_map(|tick| tick.commands).collect()
}

fn block_with(story: &Story, commands: &[&SignedCommands]) -> std::sync::Arc<Block> {
    let commands = commands.iter().map(|signed| signed.commands.clone()).collect();
    story.branch(HOME).draft(A, one_tick(TickInputs { commands, ..TickInputs::default() }))
}

#[test]
fn commands_need_their_own_agencys_signature_from_a_client_and_from_a_mate() {
    let mut story = Story::group();
    let forged = story.seal(AgencyId(3), commands(1, 2));
    for server in [A, B, C] {
        assert_eq!(story.command(server, &forged), Err(ProofError::BadSignature));
        assert_eq!(
            story.send(D, server, Message::Commands(forged.clone())),
            Err(ProofError::BadSignature)
        );
    }
    story.run_ticks(3);
    assert_eq!(committed(&story), []);

    let signed = story.seal(AgencyId(0), commands(1, 2));
    [A, B, C].into_iter().for_each(|server| story.command(server, &signed).unwrap());
    story.run_ticks(3);
    assert_eq!(committed(&story), [signed.commands]);
}

/// A leader that took them would build an invalid block, and a follower would blame it for not.
#[test]
fn signed_commands_that_no_block_may_hold_are_dropped_and_depose_nobody() {
    let mut story = Story::group();
    story.run_ticks(110);
    let sound = commands(1, 111);
    let mut long = sound.clone();
    long.list[0].order =
        Order::Entity(EntityId(0), Action::Set(vec![0; COMMANDS_BYTES_MAX][..].into()));
    for unsound in [
        Commands { region: EAST, ..sound.clone() },
        Commands { list: Vec::new(), ..sound.clone() },
        Commands { list: vec![sound.list[0].clone(); COMMANDS_MAX as usize + 1], ..sound.clone() },
        Commands { agency: AgencyId(99), ..sound.clone() },
        Commands { tick: Tick(111 - COMMANDS_LIFETIME_TICKS), ..sound.clone() },
        long,
    ] {
        let signed = story.seal(AgencyId(0), unsound);
        [A, B, C, D].into_iter().for_each(|server| _ = story.command(server, &signed));
    }
    assert_eq!(story[B].replica.held_bytes(), 0);
    story.run_ticks(10);
    assert_eq!((committed(&story), story[B].leader(), story[B].height()), (vec![], A, 121));
}

#[test]
fn commands_that_are_sent_again_enter_one_block() {
    let mut story = Story::group();
    let signed = story.seal(AgencyId(0), commands(1, 2));
    for _ in 0..60 {
        [A, B, C, D].into_iter().for_each(|server| story.command(server, &signed).unwrap());
        story.run_ticks(2);
    }
    assert_eq!((committed(&story), story[B].leader()), (vec![signed.commands], A));
}

#[test]
fn commands_that_only_one_replica_has_are_committed_and_depose_nobody() {
    for given_to in [A, C] {
        let mut story = Story::group();
        let signed = story.seal(AgencyId(0), commands(1, 2));
        story.command(given_to, &signed).unwrap();
        story.run_ticks(5);
        assert_eq!((committed(&story), story[B].leader()), (vec![signed.commands], A));
    }
}

#[test]
fn a_block_is_prevoted_only_once_the_signature_of_each_of_its_commands_has_been_seen() {
    let mut story = Story::solo(D);
    let [known, unknown] = [1, 2].map(|number| story.seal(AgencyId(0), commands(number, 1)));
    story.command(D, &known).unwrap();
    let block = block_with(&story, &[&known, &unknown]);
    story.propose(A, proposal(0, &block), &block);
    story.cast(&[A, B], prevote(0, &block));
    story.run_ms(5);
    let forged = story.seal(AgencyId(3), commands(2, 1));
    assert_eq!(story.say(A, wire::wanted_commands(forged)), Err(ProofError::BadSignature));
    story.say(A, wire::wanted_block(&block)).ok();
    assert!(story[D].signed.is_empty() && story[D].told(A).any(wire::is_want));

    story.say(A, wire::wanted_commands(unknown)).unwrap();
    assert!(story[D].has_signed(prevote(0, &block)));
}

#[test]
fn a_polka_for_another_block_does_not_vouch_for_unseen_commands() {
    let mut story = Story::solo(D);
    let block = block_with(&story, &[&story.seal(AgencyId(0), commands(1, 1))]);
    let block = with_header(&block, |header| header.leader = seat(B));
    story.cast(&[A, B, C], prevote(0, &story.first_block(A)));
    story.cast(&[A, B, C], nil(precommit(0, &block)));
    story.propose(B, proposal(1, &block), &block);
    story.say(B, wire::wanted_block(&block)).ok();
    story.run_ticks(5);
    assert!(story[D].has_signed(nil(prevote(1, &block))));
}

#[test]
fn a_polka_vouches_for_commands_that_we_have_not_seen() {
    let mut story = Story::solo(D);
    let block = block_with(&story, &[&story.seal(AgencyId(0), commands(1, 1))]);
    story.propose(A, proposal(0, &block), &block);
    story.cast(&[A, B, C], prevote(0, &block));
    story.say(A, wire::wanted_block(&block)).unwrap();
    assert!(story[D].has_signed(precommit(0, &block)));
}

#[test]
fn commands_that_come_too_early_are_not_pooled_and_their_server_is_told_when_to_offer_them() {
    let mut story = Story::solo(D);
    let now = story.now;
    let mut offer = |tick| {
        let signed = story.seal(AgencyId(0), commands(1, tick));
        story.say(A, Message::Commands(signed.clone())).unwrap();
        let later = story[D].call(now, |replica, context| replica.on_commands(context, signed));
        (later.unwrap().map(|(at, _)| at.0 / 1_000), story[D].replica.held_bytes() > 0)
    };
    assert_eq!(offer(4), (Some(80), false));
    assert_eq!(offer(1 + COMMANDS_LIFETIME_TICKS), (Some(4_930), false));
    assert_eq!(offer(2 + COMMANDS_LIFETIME_TICKS), (None, false));
    assert_eq!(offer(3), (None, true));
}

#[test]
fn commands_leave_the_mempool_when_they_are_committed_or_expire() {
    let mut story = Story::solo(D);
    let [taken, left] = [1, 2].map(|number| story.seal(AgencyId(0), commands(number, 1)));
    story.command(D, &left).unwrap();
    let one = story[D].replica.held_bytes();
    story.command(D, &taken).unwrap();
    let mut chain = story.branch(HOME);
    let first = one_tick(TickInputs { commands: vec![taken.commands], ..TickInputs::default() });
    for (inputs, held) in
        [(first, one), (idle_for(40), one), (idle_for(40), one), (idle_for(19), one), (idle(), 0)]
    {
        story.decide(&[A, B, C], &chain.push(A, inputs));
        assert_eq!(story[D].replica.held_bytes(), held);
    }
}

#[test]
fn a_whole_polka_vouches_for_its_own_block_and_no_other() {
    let mut story = Story::solo(D);
    let block = block_with(&story, &[&story.seal(AgencyId(0), commands(1, 1))]);
    let block = with_header(&block, |header| header.leader = seat(B));
    story.cast(&[A, B, C], nil(precommit(0, &block)));
    story.propose(B, proposal(1, &block), &block);
    for (round, voted_for) in [(0, story.first_block(A)), (1, block.clone())] {
        let certificate = story.certificate(&[A, B, C], prevote(round, &voted_for));
        story.say(B, polka(&voted_for, certificate)).unwrap();
        story.say(B, wire::wanted_block(&block)).unwrap();
        assert_eq!(story[D].has_signed(prevote(1, &block)), round == 1);
    }
}
