//! Which outlines and whole blocks a replica keeps, and what it asks for.

use std::sync::Arc;

use crate::harness::*;

/// A header and inputs that belong together, whether or not they make a valid block.
fn holding(inputs: Inputs, height: u32) -> Arc<Block> {
    let header = Header { height: Height(height), inputs: inputs.hash(), ..Header::default() };
    Arc::new(Block { header: Hashed::new(header), inputs })
}

#[test]
fn an_outline_that_is_longer_than_any_blocks_is_refused_now_or_for_a_later_height() {
    let rejoin = Rejoin { seat: seat(A), nonce: Hash::ZERO };
    let batch = Batch::default();
    let third = BLOCK_INPUTS_MAX / 3;
    let with = |extra: usize| {
        let many = TickInputs {
            forks: vec![EAST; BLOCK_INPUTS_MAX - 2 * third + extra],
            batches: vec![(EAST, Hashed::new(batch.clone())); third],
            commands: vec![Hashed::new(commands(1, 1)); third],
        };
        let rejoins = Inputs { rejoins: vec![rejoin; 4 + extra], ..idle() };
        [idle_for(BLOCK_TICKS_MAX as usize + extra), rejoins, one_tick(many)]
    };
    for (height, kinds) in [(1, 3), (2, 2)] {
        for (extra, result) in [(0, Ok(())), (1, Err(ProofError::WrongContent))] {
            for inputs in with(extra).into_iter().take(kinds) {
                let (mut story, block) = (Story::solo(D), holding(inputs, height));
                story.cast(&[A], proposal(0, &block));
                assert_eq!(story.say(A, wire::proposed_block(&block)), result);
            }
        }
    }
}

#[test]
fn an_outline_is_kept_only_once_a_proposal_names_it() {
    let mut story = Story::solo(D);
    let (block, other) = (story.first_block(A), story.first_block(B));
    story.cast(&[B], proposal(1, &other));
    story.say(A, wire::proposed_block(&block)).unwrap();
    story.cast(&[A], proposal(0, &block));
    story.run_ms(5);
    assert!(story[D].signed.is_empty() && story[D].told(A).any(wire::is_want));
}

#[test]
fn a_whole_block_is_not_kept_for_a_decision_on_another() {
    let mut story = Story::solo(D);
    let (decided, stray) = (story.first_block(A), story.first_block(B));
    story.cast(&[A, B, C], precommit(0, &decided));
    story.say(B, wire::wanted_block(&stray)).unwrap();
    story.say(C, wire::want_block(&stray)).unwrap();
    assert_eq!(story[D].told(C).filter_map(wire::block_in).count(), 0);
}

#[test]
fn a_replica_asks_the_proposer_for_just_the_proofs_that_it_lacks() {
    let slice = |blocks| Branch::new(&F1, EAST).grown(A, blocks).slice(HOME, 0);
    let batches = wire::batches_of(&slice(3)).into_iter().map(|batch| (EAST, batch));
    let known = Story::new(&F1).seal(AgencyId(0), commands(1, 1));
    let (batches, commands) = (batches.collect(), vec![known.commands.clone()]);
    let forks = vec![EAST, EAST];
    let block = holding(one_tick(TickInputs { forks, batches, commands }), 1);
    for (blocks, borders) in [(1, &[(EAST, 1)][..]), (2, &[(EAST, 2)]), (3, &[])] {
        let mut story = Story::solo(D);
        story.command(D, &known).unwrap();
        story.say(A, wire::slice(slice(blocks))).unwrap();
        story.propose(A, proposal(0, &block), &block);
        story.run_ms(5);
        let wants = story[D].sent.iter().filter(|letter| wire::is_want(&letter.message));
        assert!(
            wants.map(|it| (it.to, &it.message)).eq([(A, &wire::want_proofs(&[EAST], borders))])
        );
    }
}

#[test]
fn a_block_that_a_quorum_has_prevoted_is_asked_for_whole() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.cast(&[A], proposal(0, &block));
    story.cast(&[A, B, C], prevote(0, &block));
    story.run_ms(20);
    assert!(
        [A, B, C].iter().all(|mate| story[D].told(*mate).any(|it| *it == wire::want_block(&block)))
    );
}

#[test]
fn a_proposer_that_lacks_the_block_of_a_polka_proposes_a_new_one() {
    let mut story = Story::solo(C);
    let unseen = story.first_block(A);
    story.cast(&[A, B, D], prevote(0, &unseen));
    story.cast(&[A, B], nil(prevote(2, &unseen)));
    assert!(story[C].has_signed(proposal(2, &story.first_block(C))));
}

#[test]
fn a_request_may_name_as_many_commands_as_a_block_can_hold_and_no_more() {
    let mut story = Story::solo(D);
    for (extra, result) in
        [(0, Ok(())), (1, Err(ProofError::WrongContent)), (2, Err(ProofError::WrongContent))]
    {
        let want = wire::want_commands(vec![Hash::ZERO; BLOCK_INPUTS_MAX + extra]);
        assert_eq!(story.say(A, want), result);
    }
}

#[test]
fn long_outlines_for_later_heights_fill_no_more_than_their_senders_room() {
    let mut story = Story::solo(D);
    let commands = vec![Hashed::new(commands(1, 1)); 1_000];
    let outline = wire::proposed_block(&holding(
        one_tick(TickInputs { commands, ..TickInputs::default() }),
        2,
    ));
    story.say(A, outline.clone()).unwrap();
    let one = story[D].replica.held_bytes();
    assert!(one >= 2 * encoded_len(&outline));
    (0..100).for_each(|_| story.say(A, outline.clone()).unwrap());
    let room = F1.world.limits().early_bytes as usize;
    assert_eq!(story[D].replica.held_bytes(), (room / one).min(64) * one);
}

#[test]
fn a_bill_in_an_early_outline_is_held_neither_in_a_world_that_has_no_clerk_nor_beyond_its_senders_room()
 {
    for (clauses, result) in [(1, Err(ProofError::WrongContent)), (100_000, Ok(()))] {
        let mut story = Story::solo(D);
        let amendment =
            Hashed::new(Amendment::to(F1.world.edition(), vec![Clause::Crews; clauses]));
        let bill = Bill { amendment, seals: Vec::new(), closings: Vec::new() };
        let inputs =
            Inputs { amending: Some(AmendingStep::Enact(bill.into())), ..Inputs::default() };
        assert_eq!(story.say(A, wire::proposed_block(&holding(inputs, 2))), result);
        assert_eq!(story[D].replica.held_bytes(), 0);
    }
}

#[test]
fn a_lying_proposer_cannot_fill_a_replica_with_one_agencys_commands() {
    let mut story = Story::solo(D);
    let all = Vec::from_iter((0..20).map(|number| {
        let mut long = commands(number, 1);
        long.list[0].order = Order::Entity(EntityId(0), Action::Set(vec![0; 250_000][..].into()));
        story.seal(AgencyId(0), long)
    }));
    let commands = all.iter().map(|signed| signed.commands.clone()).collect();
    let block = holding(one_tick(TickInputs { commands, ..TickInputs::default() }), 1);
    story.propose(A, proposal(0, &block), &block);
    story.run_ms(3);
    let held = all.into_iter().map(|signed| {
        story.say(A, wire::wanted_commands(signed)).unwrap();
        story[D].replica.held_bytes()
    });
    // An agency's share of a block is a megabyte here, and one more list may cross that line.
    let held = Vec::from_iter(held);
    assert!(held[0] >= 250_000 && held[4] == 5 * held[0] && held[19] == held[4], "{held:?}");
}

#[test]
fn batches_that_we_hold_are_not_asked_for_though_they_come_after_one_that_we_lack() {
    let slice = Branch::new(&F1, EAST).grown(A, 3).slice(HOME, 0);
    let held = wire::batches_of(&slice);
    let mut batches = vec![(NORTH, held[0].clone())];
    batches.extend(held.into_iter().map(|batch| (EAST, batch)));
    let block = holding(one_tick(TickInputs { batches, ..TickInputs::default() }), 1);
    let mut story = Story::solo(D);
    story.say(A, wire::slice(slice)).unwrap();
    story.propose(A, proposal(0, &block), &block);
    story.run_ms(5);
    assert!(
        story[D]
            .told(A)
            .filter(|it| wire::is_want(it))
            .eq([&wire::want_proofs(&[], &[(NORTH, 0)])])
    );
}

#[test]
fn a_mate_that_passes_an_outline_on_first_cannot_cut_the_time_for_its_inputs() {
    for (first, has_given_up) in [(A, true), (B, false)] {
        let mut story = Story::solo(D);
        let slice = story.branch(EAST).grown(A, 1).slice(HOME, 0);
        let mut inputs = idle_for(2);
        inputs.ticks[1].batches = vec![(EAST, wire::batches_of(&slice).remove(0))];
        let block = story.branch(HOME).draft(A, inputs);
        let (header, outline) = (block.header.clone(), block.inputs.outline());
        story.cast(&[A], proposal(0, &block));
        for (from, bytes) in [(first, 0), (A, 200 << 10)] {
            let claim = wire::outline(header.clone(), outline.clone(), bytes);
            story.say(from, Message::Outline(claim.into())).unwrap();
        }
        story.run_ms(200);
        assert_eq!(story[D].has_signed(nil(prevote(0, &block))), has_given_up);
    }
}

/// Otherwise a leader that keeps its proposals from one mate, and then does not vote, makes every
/// height wait for the others to repeat their votes.
#[test]
fn a_replica_that_was_not_sent_the_proposal_gets_it_from_those_that_prevote_it() {
    let mut story = Story::of(&F1, &[B, C, D]);
    let block = story.first_block(A);
    for to in [B, C] {
        story.send(A, to, Message::Vote(story.sign(A, proposal(0, &block)))).unwrap();
        story.send(A, to, wire::proposed_block(&block)).unwrap();
    }
    story.run_ms(10);
    assert!([B, C, D].iter().all(|mate| story[*mate].stands_on(&block)));
}

#[test]
fn the_prevotes_of_f_plus_1_mates_make_a_replica_ask_for_a_block_that_nobody_proposed_to_it() {
    let mut story = Story::solo(D);
    story.cast(&[B, C], prevote(0, &story.first_block(A)));
    story.run_ms(10);
    assert!([B, C].iter().all(|mate| story[D].told(*mate).any(wire::is_want)));
}

#[test]
fn a_liars_prevote_alone_makes_nobody_ask_for_a_block() {
    let mut story = Story::solo(D);
    story.cast(&[B], prevote(0, &story.first_block(A)));
    story.run_ms(10);
    assert!(!story[D].sent.iter().any(|letter| wire::is_want(&letter.message)));
}
