//! The delays that are not held against a leader, and the inputs that nobody waits for.

use crate::harness::*;

fn naming(signed: &SignedCommands) -> Inputs {
    one_tick(TickInputs { commands: vec![signed.commands.clone()], ..TickInputs::default() })
}

fn list_of(story: &Story, agency: u16) -> SignedCommands {
    let agency = AgencyId(agency);
    story.seal(agency, Commands { agency, ..commands(1, 1) })
}

/// Simulator seed 7012037, and some 60 like it. The same agency had filled the leader's link from
/// another region.
#[test]
fn a_short_list_that_only_the_leader_has_may_take_as_long_as_the_longest_unless_it_is_its_own() {
    for (agency, after_ms, is_prevoted) in [(1, 750, true), (1, 850, false), (0, 45, false)] {
        let mut story = Story::solo(D);
        let signed = list_of(&story, agency);
        let block = story.branch(HOME).draft(A, naming(&signed));
        story.lead(&block, 0);
        story.run_ms(after_ms);
        story.say(A, wire::wanted_commands(signed)).unwrap();
        let vote = prevote(0, &block);
        assert_eq!(story[D].signed, [if is_prevoted { vote } else { nil(vote) }], "{after_ms}");
    }
}

#[test]
fn commands_are_not_waited_for_once_their_proposer_is_gone() {
    let mut story = Story::solo(D);
    let mut chain = story.branch(HOME);
    story.decide(&[A, B, C], &chain.push(A, idle()));
    let block = chain.push(A, naming(&list_of(&story, 1)));
    story.lead(&block, 0);
    assert!(!story[D].has_signed(nil(prevote(0, &block))));
    story.kill(A);
    story.settle();
    assert!(story[D].has_signed(nil(prevote(0, &block))));
}

#[test]
fn a_block_that_names_committed_commands_again_is_refused_without_waiting_for_them() {
    for repeats in [false, true] {
        let mut story = Story::solo(D);
        let (mut chain, old) = (story.branch(HOME), list_of(&story, 1));
        story.command(D, &old).unwrap();
        story.decide(&[A, B, C], &chain.push(A, naming(&old)));
        let named = if repeats { old } else { list_of(&story, 2) };
        let block = chain.push(A, naming(&named));
        story.lead(&block, 0);
        assert_eq!(story[D].has_signed(nil(prevote(0, &block))), repeats);
    }
}

#[test]
fn a_block_that_names_a_batch_out_of_its_turn_is_refused_without_waiting_for_it() {
    for has_stream in [false, true] {
        let mut story = Story::solo(D);
        let slice = story.branch(EAST).grown(A, 1).slice(HOME, 0);
        if has_stream {
            story.say(C, wire::slice(slice)).unwrap();
        }
        let batches = vec![(EAST, Hashed::new(Batch::default()))];
        let inputs = one_tick(TickInputs { batches, ..TickInputs::default() });
        let header =
            Header { inputs: inputs.outline().hash(), ..(*story.first_block(A).header).clone() };
        let block = Block { header: Hashed::new(header), inputs }.into();
        story.lead(&block, 0);
        assert_eq!(story[D].has_signed(nil(prevote(0, &block))), has_stream);
    }
}

/// `D` gets the first block after ten ticks, and has not heard of the second.
fn latecomer() -> (Story, Branch) {
    let mut story = Story::solo(D);
    let mut chain = story.branch(HOME);
    let first = chain.push(A, idle());
    story.run_ticks(10);
    story.cast(&[A, B, C], precommit(0, &first));
    story.say(A, wire::wanted_block(&first)).unwrap();
    assert!(story[D].stands_on(&first));
    (story, chain)
}

/// Simulator seeds 7119013 and 7120874. The group had waited for this replica's vote.
#[test]
fn a_replica_that_has_just_caught_up_does_not_blame_the_leader_for_its_own_lateness() {
    let (mut story, mut chain) = latecomer();
    let block = chain.push(A, idle());
    story.run_ms(150);
    story.propose(A, proposal(0, &block), &block);
    assert!(story[D].has_signed(prevote(0, &block)));

    let (mut story, _) = latecomer();
    story.run_ms(250);
    assert!(story[D].has_signed(nil(prevote(0, &block))));
}

/// Simulator seed 7170132. It had restarted, and its link to the leader was yet to come up.
#[test]
fn a_replica_that_has_just_caught_up_does_not_take_a_missing_link_for_a_missing_leader() {
    let (mut story, mut chain) = latecomer();
    let lost = nil(prevote(0, &chain.push(A, idle())));
    story.kill(A);
    story.run_ms(150);
    assert!(!story[D].has_signed(lost));
    story.run_until(|story| story[D].has_signed(lost));
}

/// Simulator seed 2069317, in which a leader kept each block from some mates, who then waited.
#[test]
fn a_leader_cannot_make_a_replica_wait_as_a_latecomer_again_and_again() {
    let (mut story, mut chain) = latecomer();
    story.run_ms(150);
    story.decide(&[A, B, C], &chain.push(A, idle()));
    let kept = chain.push(A, idle());
    story.cast(&[A, B, C], precommit(0, &kept));
    story.say(A, wire::wanted_block(&kept)).unwrap();
    assert!(story[D].stands_on(&kept));
    story.run_ms(45);
    assert!(story[D].has_signed(nil(prevote(0, &chain.push(A, idle())))));
}

#[test]
fn a_list_that_a_mate_has_forwarded_to_the_leader_alone_is_sent_with_the_proposal() {
    let mut story = Story::of(&F1, &[A, B, C]);
    story.run_ticks(1);
    let signed = list_of(&story, 3);
    story.send(D, A, Message::Commands(signed.clone())).unwrap();
    story.run_ticks(2);
    let mut blocks = story[B].disk.commits().flat_map(|decided| wire::inputs_of(decided).ticks);
    assert!(blocks.any(|tick| tick.commands.contains(&signed.commands)));
    assert!([B, C].iter().all(|mate| story[*mate].took(Path::InputWanted) == 0));
}
