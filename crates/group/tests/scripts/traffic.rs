//! What a replica sends and logs unasked: enough for progress, and nothing that a liar can multiply.

use crate::harness::*;

#[test]
fn a_calm_height_costs_a_follower_two_votes_and_four_records() {
    let mut story = Story::group();
    story.run_ticks(1);
    story[C].sent.clear();
    let logged = story[C].disk.log.len();
    story.run_ticks(1);
    let sent = story[C].sent.iter().filter(|letter| letter.to == B);
    let kinds = sent.map(|letter| letter.vote().map(|vote| vote.kind));
    assert_eq!(Vec::from_iter(kinds), [Some(VoteKind::Prevote), Some(VoteKind::Precommit)]);
    assert_eq!(story[C].disk.log.len() - logged, 4);
}

#[test]
fn a_mates_prevote_for_another_block_brings_out_our_proposal_once() {
    let mut story = Story::solo(D);
    let (block, other) = (story.first_block(A), story.first_block(B));
    story.propose(A, proposal(0, &block), &block);
    for (voter, vote, shown) in [
        (A, prevote(0, &block), 0),
        (C, nil(prevote(0, &block)), 0),
        (B, precommit(0, &other), 0),
        (B, prevote(0, &other), 1),
        (B, prevote(0, &other), 1),
    ] {
        story.cast(&[voter], vote);
        let is_shown = |it: &&Letter| it.to == B && it.vote() == Some(proposal(0, &block));
        assert_eq!(story[D].sent.iter().filter(is_shown).count(), shown, "{vote:?}");
    }
}

#[test]
fn a_failed_round_passes_on_what_its_proposer_said_and_is_logged_once_as_the_next_ones_reason() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.cast(&[A], proposal(0, &block));
    for round in 0..2 {
        story.cast(&[B, C], nil(prevote(round, &block)));
        story.cast(&[B, C], nil(precommit(round, &block)));
    }
    let passed_on = story[D].told(A).filter_map(|message| match message {
        Message::Vote(signed) if signed.seat != seat(D) => Some(signed.vote),
        _ => None,
    });
    assert_eq!(Vec::from_iter(passed_on), [proposal(0, &block), nil(prevote(1, &block))]);
    assert_eq!(story[D].disk.log.iter().filter(|it| matches!(it, LogRecord::Heard(_))).count(), 1);
}

#[test]
fn an_overdue_height_is_asked_about_and_its_last_two_rounds_are_sent_again_with_their_polka() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.propose(A, proposal(0, &block), &block);
    story.cast(&[A, B], prevote(0, &block));
    story.propose(C, reproposal(2, 0, &block), &block);
    story.cast(&[A], nil(prevote(2, &block)));
    story[D].sent.clear();
    story.run_until(|story| story[D].took(Path::Rebroadcast) == 1);
    assert!(story[D].told(B).any(|it| matches!(it, Message::Head { ask: true, .. })));
    assert!(story[D].has_sent(prevote(2, &block)));
    assert!(!story[D].told(B).any(|it| matches!(it, Message::Vote(it) if it.vote.round.0 == 0)));
    assert!(story[D].polkas_sent(B, &block) > 0);
}

#[test]
fn a_release_is_sent_by_those_who_voted_on_it_or_fetched_it_while_it_was_news() {
    for (late_ticks, is_fetched, is_sent) in [(20, false, true), (2, true, true), (20, true, false)]
    {
        let mut story = Story::solo(D);
        let chain = story.branch(HOME).grown(A, DEPARTURE.0);
        story.now = Moment(u64::from(DEPARTURE.0 + late_ticks) * 50_000);
        if is_fetched {
            story.say(B, head(Some(chain.head()))).unwrap();
            story
                .say(A, wire::fetched((1..=DEPARTURE.0).map(|it| chain.decided(it)), None))
                .unwrap();
        } else {
            (1..=DEPARTURE.0).for_each(|height| story.decide(&[A, B, C], chain.block(height)));
        }
        assert_eq!(story[D].height(), DEPARTURE.0);
        assert_eq!(story[D].sent.iter().any(|it| wire::slice_in(&it.message).is_some()), is_sent);
    }
}

#[test]
fn slices_that_show_a_gap_cannot_make_a_replica_flood_its_neighbour_with_requests() {
    let mut story = Story::solo(D);
    let (slice, theirs) = (story.branch(EAST).grown(A, 3).slice(HOME, 1), story.server_of(EAST, 0));
    for _ in 0..200 {
        story.say(theirs, wire::slice(slice.clone())).unwrap();
        story.run_ms(1);
    }
    let requests =
        story[D].sent.iter().filter(|it| matches!(it.message, Message::RetransmitRequest(_)));
    assert_eq!(requests.count(), 3);
}

#[test]
fn a_replica_that_waits_to_be_admitted_asks_again_every_so_often() {
    let mut story = Story::new(&F1);
    story.boot_on(D, Default::default());
    story.run_ms(1_000);
    let asked = story[D].told(A).filter(|it| matches!(it, Message::Head { ask: true, .. }));
    assert!((5..20).contains(&asked.count()));

    let mut story = Story::solo(D);
    story[D].disk.log.push(LogRecord::Fence(Fence::Forgotten));
    story[D].disk.sync();
    story.restart(D);
    for _ in 0..1_000 {
        story.say(A, head(None)).unwrap();
        story.run_ms(1);
    }
    assert!(
        (5..20).contains(&story[D].told(A).filter(|it| matches!(it, Message::Rejoin(_))).count())
    );
}

#[test]
fn an_envelope_is_read_back_whichever_way_it_was_written() {
    let envelope = Envelope { region: EAST, message: Message::Fetch { from: Height(7) } };
    let mut frame = vec![9; 3];
    envelope.encode_into(&mut frame);
    assert_eq!(frame[3..], encode(&envelope));
    assert_eq!(decode::<Envelope>(&frame[3..]).unwrap(), envelope);
}
