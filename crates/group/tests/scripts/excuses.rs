//! The delays for which no round fails, and the inputs that nobody waits for.

use std::sync::Arc;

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
fn a_short_list_that_only_the_leader_has_is_awaited_as_long_as_the_longest_and_charged_all_the_same()
 {
    for agency in [0, 1] {
        for (after_ms, is_prevoted) in [(45, true), (160, true), (750, true), (850, false)] {
            let mut story = Story::solo(D);
            let signed = list_of(&story, agency);
            let block = story.branch(HOME).draft(A, naming(&signed));
            story.lead(&block, 0);
            story.run_ms(after_ms);
            assert_eq!(story[D].has_complained(), after_ms >= 160);
            story.say(A, wire::wanted_commands(signed)).unwrap();
            let vote = prevote(0, &block);
            assert_eq!(story[D].signed, [if is_prevoted { vote } else { nil(vote) }], "{after_ms}");
        }
    }
}

/// Simulator seed 40105748, in which a flood had filled the replica's own link for a moment.
#[test]
fn a_leaders_own_list_is_excused_if_every_echo_is_as_late() {
    let mut story = Story::solo(D);
    let signed = list_of(&story, 0);
    let block = story.branch(HOME).draft(A, naming(&signed));
    story.hold(|letter| letter.to == D);
    story.lead(&block, 0);
    story.run_ms(60);
    story.release();
    story.say(A, wire::wanted_commands(signed)).unwrap();
    assert_eq!(story[D].signed, [prevote(0, &block)]);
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

/// `D` gets the first block after so many ticks, and has not heard of the second.
fn behind_by(ticks: u64) -> (Story, Arc<Block>) {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 2);
    story.run_ticks(ticks);
    story.cast(&[A, B, C], precommit(0, chain.block(1)));
    story.say(A, wire::wanted_block(chain.block(1))).unwrap();
    assert!(story[D].stands_on(chain.block(1)));
    (story, chain.block(2).clone())
}

/// Simulator seeds 7066317 and 7170107, in which the group had waited for this replica's vote. In
/// seed 2069317 a leader kept each block from some mates, who then waited at every height.
#[test]
fn a_replica_that_was_far_behind_blames_nobody_for_a_while_and_one_that_missed_a_block_does() {
    for (ticks, after_ms, blames) in [(30, 450, false), (30, 550, true), (10, 45, true)] {
        let (mut story, block) = behind_by(ticks);
        story.run_ms(after_ms);
        assert_eq!(story[D].has_signed(nil(prevote(0, &block))), blames, "{ticks}, {after_ms}");
    }
}

/// Simulator seed 7170132.
#[test]
fn a_replica_that_has_restarted_does_not_take_a_missing_link_for_a_missing_leader() {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 2);
    story.decide(&[A, B, C], chain.block(1));
    story[D].disk.sync();
    story.restart(D);
    story.kill(A);
    story.run_ms(450);
    assert!(!story[D].has_signed(nil(prevote(0, chain.block(2)))));
    story.run_until(|story| story[D].has_signed(nil(prevote(0, chain.block(2)))));
}

/// Simulator seeds 7119013 and 7120874, in which a mate had dropped the proposal while it was behind.
#[test]
fn a_mate_that_has_missed_the_proposal_gets_it_from_another_when_it_probes() {
    let mut story = Story::of(&F1, &[C, D]);
    let block = story.first_block(A);
    story.send(A, C, Message::Vote(story.sign(A, proposal(0, &block)))).unwrap();
    story.send(A, C, wire::proposed_block(&block)).unwrap();
    story.run_ms(45);
    assert!(story[D].has_signed(prevote(0, &block)));
}

#[test]
fn a_mate_is_shown_the_proposal_once_and_only_if_it_has_not_voted() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.lead(&block, 0);
    story.cast(&[B], prevote(0, &block));
    for mate in [B, C, C] {
        story.say(mate, Message::Probe(1)).unwrap();
    }
    let outlines = |mate| story[D].told(mate).filter_map(wire::block_in).count();
    assert_eq!([B, C].map(outlines), [0, 1]);
}

/// Simulator seed 7133581. The group had waited for this replica, so the block had grown old.
#[test]
fn a_block_that_leaves_out_due_ticks_is_prevoted_and_charged_whoever_passes_it_on() {
    for (from, prevoters) in [(B, &[A, B][..]), (B, &[A]), (A, &[A, B])] {
        let (mut story, block) = behind_by(10);
        story.cast(prevoters, prevote(0, &block));
        story.cast(&[A], proposal(0, &block));
        story.say(from, wire::proposed_block(&block)).unwrap();
        assert!(story[D].has_signed(prevote(0, &block)) && story[D].has_complained());
    }
}

/// Simulator seed 10001026271. The replica had dropped the outline while it was behind.
#[test]
fn a_block_that_leaves_out_due_ticks_is_prevoted_and_charged_if_its_outline_was_asked_for() {
    for prevoters in [&[A, B][..], &[A]] {
        let (mut story, block) = behind_by(10);
        story.cast(prevoters, prevote(0, &block));
        story.cast(&[A], proposal(0, &block));
        story.run_until(|story| story[D].took(Path::InputWanted) > 0);
        story.say(A, wire::proposed_block(&block)).unwrap();
        assert!(story[D].has_signed(prevote(0, &block)) && story[D].has_complained());
    }
}

/// Simulator seed 10408440179. `D` has dropped the outline and the prevotes while it was behind.
#[test]
fn a_leader_that_is_asked_for_its_outline_adds_the_prevotes_which_show_that_its_block_was_fresh() {
    let (mut story, block) = behind_by(10);
    story.cast(&[A], proposal(0, &block));
    story.run_until(|story| story[D].took(Path::InputWanted) > 0);
    let want = story[D].told(A).rfind(|message| wire::is_want(message)).unwrap().clone();

    let mut leader = Story::solo(A);
    let first = leader.first_block(A);
    leader.run_until(|leader| leader[A].has_signed(prevote(0, &first)));
    leader.cast(&[B, C], prevote(0, &first));
    leader.cast(&[B, C], precommit(0, &first));
    leader.run_until(|leader| leader[A].has_signed(prevote(0, &block)));
    leader.cast(&[B], prevote(0, &block));
    let told_before = leader[A].told(D).count();
    leader.say(D, want).unwrap();

    leader[A].told(D).skip(told_before).for_each(|answer| story.say(A, answer.clone()).unwrap());
    assert!(story[D].has_signed(prevote(0, &block)), "it signed {:?}", story[D].signed);
}

/// The same seed, in which each vote was charged for an outline's lists, so that not two heights fitted.
#[test]
fn a_message_for_a_later_height_takes_no_room_for_lists_that_it_does_not_have() {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 4);
    for block in (2..=4).map(|height| chain.block(height)) {
        story.propose(A, proposal(0, block), block);
        story.cast(&[A], prevote(0, block));
        story.cast(&[A], precommit(0, block));
    }
    let held = story[D].replica.held_bytes();
    assert!(
        (12 * size_of::<Message>()..16 << 10).contains(&held),
        "three heights take {held} bytes"
    );
}

/// Simulator seed 7145632, in which each long list was sent twice over a small link.
#[test]
fn long_inputs_are_not_asked_for_again_while_they_may_be_on_their_way() {
    for (bytes, requests) in [(100, 8), (100_000, 1)] {
        let mut story = Story::solo(D);
        let block = story.branch(HOME).draft(A, naming(&list_of(&story, 1)));
        let (header, outline) = (block.header.clone(), block.inputs.outline());
        story.cast(&[A], proposal(0, &block));
        story.say(A, Message::Outline(wire::outline(header, outline, bytes).into())).unwrap();
        story.run_ms(700);
        assert_eq!(story[D].took(Path::InputWanted), requests);
        story.run_until(|story| story[D].took(Path::InputWanted) > requests);
    }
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

/// It has the usual lag of 100 ms, and its budget of 60.
#[test]
fn a_leader_that_holds_back_its_own_list_and_its_echo_is_not_excused() {
    let mut story = Story::solo(D);
    let signed = list_of(&story, 0);
    let block = story.branch(HOME).draft(A, naming(&signed));
    story.hold(|letter| (letter.from, letter.to) == (A, D));
    story.lead(&block, 0);
    story.run_ms(160);
    assert!(story[D].has_complained());
}

#[test]
#[should_panic(expected = "known issue K85")]
fn a_leader_that_holds_back_its_own_list_and_its_echo_is_refused_within_60_ms() {
    let mut story = Story::solo(D);
    let signed = list_of(&story, 0);
    let block = story.branch(HOME).draft(A, naming(&signed));
    story.hold(|letter| (letter.from, letter.to) == (A, D));
    story.lead(&block, 0);
    story.run_ms(60);
    story.say(A, wire::wanted_commands(signed)).unwrap();
    assert_eq!(story[D].signed, [nil(prevote(0, &block))], "known issue K85: it is waited for");
}
