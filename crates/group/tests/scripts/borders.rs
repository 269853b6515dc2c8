//! Which of a neighbour's batches enter a block (H2), and how ours reach the neighbour.

use crate::harness::*;

/// The batches that the group has committed, as `B` has them.
pub fn consumed(story: &Story) -> Vec<Hashed<Batch>> {
    story[B].inputs().into_iter().flat_map(|tick| tick.batches).map(|(_, batch)| batch).collect()
}

/// A server of `EAST` gives the stream slice to the whole group, which then has time to commit it.
pub fn offer(story: &mut Story, slice: StreamSlice) -> Result<(), ProofError> {
    let result = story.say(story.server_of(EAST, 0), wire::slice(slice));
    story.run_ticks(5);
    result
}

/// A chain of `EAST` whose stream to `HOME` is another from its first batch on.
fn other_stream(story: &Story) -> Branch {
    let retire = Order::Entity(EntityId::new(EAST, 0), Action::Retire);
    let mut commands = Commands { region: EAST, ..commands(1, 1) };
    commands.list[0].order = retire;
    let mut branch = story.branch(EAST);
    branch.push(
        A,
        one_tick(TickInputs { commands: vec![Hashed::new(commands)], ..TickInputs::default() }),
    );
    branch.grown(A, 2)
}

fn retransmit_requests(story: &Story, server: ServerId) -> Vec<RetransmitRequest> {
    let sent = story[server].sent.iter().filter_map(|letter| match letter.message {
        Message::RetransmitRequest(retransmit_request) => Some(retransmit_request),
        _ => None,
    });
    sent.collect()
}

#[test]
fn a_slice_that_is_false_in_any_one_way_is_refused() {
    let mut story = Story::group();
    let east = story.branch(EAST).grown(A, 3);
    let (slice, other) = (east.slice(HOME, 0), other_stream(&story).slice(HOME, 0));

    let with_batches = |batches: &[Hashed<Batch>]| wire::with_batches(&slice, batches);
    let [first, second, third] = <[_; 3]>::try_from(wire::batches_of(&slice)).unwrap();
    let altered = Batch { consumed: 1, ..Batch::clone(&first) };
    let mut forgeries = vec![
        with_batches(&[Hashed::new(altered), second.clone(), third.clone()]),
        with_batches(&[second.clone(), first.clone(), third]),
        with_batches(&[first, second]),
        StreamSlice { commit: slice.commit.clone(), ..other },
        StreamSlice { to: HOME, ..east.slice(FAR, 0) },
    ];
    let uncertified = false_commits(&slice.commit).into_iter();
    forgeries.extend(uncertified.map(|commit| StreamSlice { commit, ..slice.clone() }));
    for forged in forgeries {
        assert!(offer(&mut story, forged.clone()).is_err(), "{forged:?}");
        // A mate is trusted no more than a neighbour.
        assert!(story.say(D, wire::slice(forged)).is_err());
    }
    assert_eq!(consumed(&story), []);
    offer(&mut story, slice.clone()).unwrap();
    assert_eq!(consumed(&story), wire::batches_of(&slice));
}

#[test]
fn a_true_slice_for_another_region_or_from_no_neighbour_is_not_taken() {
    let mut story = Story::group();
    offer(&mut story, Branch::new(&F1, EAST).grown(A, 3).slice(FAR, 0)).ok();
    // Even if all of `FAR` certify a stream to us.
    let mut slice = story.branch(EAST).grown(A, 3).slice(HOME, 0);
    slice.commit = F1.certify(Header { region: FAR, ..Header::clone(&slice.commit.header) }).into();
    offer(&mut story, slice).ok();
    assert_eq!((consumed(&story), story[B].leader()), (vec![], A));
}

#[test]
fn each_batch_is_consumed_once_however_slices_repeat_and_overlap() {
    let mut story = Story::group();
    let slice = |blocks, from| Branch::new(&F1, EAST).grown(A, blocks).slice(HOME, from);
    for (blocks, from) in [(1, 0), (1, 0), (2, 0), (1, 0), (3, 1), (3, 0)] {
        offer(&mut story, slice(blocks, from)).unwrap();
    }
    assert_eq!(consumed(&story), wire::batches_of(&slice(3, 0)));

    [A, B, C, D].into_iter().for_each(|server| story.restart(server));
    story.run_ticks(10);
    offer(&mut story, slice(3, 0)).unwrap();
    assert_eq!(consumed(&story), wire::batches_of(&slice(3, 0)));
}

#[test]
fn what_a_checkpoint_has_consumed_is_not_consumed_again() {
    let mut story = Story::group();
    let slice = story.branch(EAST).grown(A, 3).slice(HOME, 0);
    offer(&mut story, slice.clone()).unwrap();
    story.run_until(|story| story[B].height() == CHECKPOINT_TICKS);
    for server in [A, B, C, D] {
        story[server].disk.trim();
        story.restart(server);
    }
    offer(&mut story, slice).unwrap();
    story.run_until(|story| story[B].height() > CHECKPOINT_TICKS + 5);
    assert_eq!(consumed(&story), []);
}

#[test]
fn a_slice_after_a_gap_is_not_taken_and_the_gap_is_asked_for() {
    let mut story = Story::group();
    let east = story.branch(EAST).grown(A, 3);
    story.say(story.server_of(EAST, 0), wire::slice(east.slice(HOME, 1))).unwrap();
    assert_eq!(
        retransmit_requests(&story, B).first(),
        Some(&RetransmitRequest { from: HOME, received: 0, sent: None })
    );
    story.run_ticks(5);
    assert_eq!(consumed(&story), []);
}

#[test]
fn a_slice_that_holds_only_the_start_of_its_stream_is_taken_and_the_rest_is_asked_for() {
    let mut story = Story::group();
    let mut slice = story.branch(EAST).grown(A, 3).slice(HOME, 0);
    slice.rest = slice.batches.drain(1..).map(|batch| batch.hash()).collect();
    story.say(story.server_of(EAST, 0), wire::slice(slice.clone())).unwrap();
    // The rest may be on its way.
    assert_eq!(retransmit_requests(&story, B), []);
    story.run_ticks(3);
    assert_eq!(
        retransmit_requests(&story, B)
            .first()
            .map(|retransmit_request| retransmit_request.received),
        Some(1)
    );
    story.run_ticks(5);
    assert_eq!(consumed(&story), wire::batches_of(&slice));
}

#[test]
fn a_certified_stream_that_does_not_continue_the_one_that_we_read_is_not_taken() {
    let mut story = Story::group();
    let ours = story.branch(EAST).grown(A, 1).slice(HOME, 0);
    offer(&mut story, ours.clone()).unwrap();
    for from in [0, 1] {
        let other = other_stream(&story).slice(HOME, from);
        assert!(other.end() > ours.end());
        offer(&mut story, other).unwrap();
    }
    assert_eq!(consumed(&story), wire::batches_of(&ours));
}

#[test]
fn a_block_is_prevoted_only_if_its_batches_are_the_next_of_the_proven_stream() {
    let slice = Branch::new(&F1, EAST).grown(A, 3).slice(HOME, 0);
    let [first, second, _] = <[_; 3]>::try_from(wire::batches_of(&slice)).unwrap();
    let made_up = Hashed::new(Batch { releases: second.releases.clone(), ..Batch::clone(&first) });
    for (batches, is_proven, is_prevoted) in [
        (vec![first.clone(), second.clone()], true, true),
        (vec![first.clone()], false, false),
        (vec![made_up], true, false),
        (vec![second.clone()], true, false),
        (vec![second, first.clone()], true, false),
        (vec![first.clone(), first], true, false),
    ] {
        let mut story = Story::new(&F1);
        story.run_ticks(2);
        story.restart(D);
        if is_proven {
            story.say(story.server_of(EAST, 0), wire::slice(slice.clone())).unwrap();
        }
        let mut inputs = idle_for(3);
        inputs.ticks[2].batches = batches.into_iter().map(|batch| (EAST, batch)).collect();
        let block = story.branch(HOME).draft(A, inputs);
        story.propose(A, proposal(0, &block), &block);
        story.run_ticks(3);
        assert_eq!(story[D].has_signed(prevote(0, &block)), is_prevoted, "{:?}", block.inputs);
    }
}

#[test]
fn a_batch_that_only_the_leader_has_is_fetched_from_it() {
    let mut story = Story::group();
    let slice = story.branch(EAST).grown(A, 3).slice(HOME, 0);
    story.send(story.server_of(EAST, 0), A, wire::slice(slice.clone())).unwrap();
    story.run_ticks(5);
    assert_eq!((consumed(&story), story[B].leader()), (wire::batches_of(&slice), A));
}

#[test]
fn a_batch_that_the_leader_lacks_is_passed_to_it() {
    let mut story = Story::group();
    let slice = story.branch(EAST).grown(A, 3).slice(HOME, 0);
    story.send(story.server_of(EAST, 0), C, wire::slice(slice.clone())).unwrap();
    story.run_ticks(8);
    assert_eq!((consumed(&story), story[B].leader()), (wire::batches_of(&slice), A));
}

#[test]
fn each_server_of_the_neighbour_is_sent_a_release_by_f_plus_1_replicas() {
    let mut story = Story::group();
    story.run_until(|story| story[A].height() == DEPARTURE.0);
    assert!(story[A].sent.iter().all(|letter| letter.to != A));
    for theirs in F1.world.edition().group(EAST) {
        let slices = [A, B, C, D].map(|ours| story[ours].told(*theirs).find_map(wire::slice_in));
        assert_eq!(slices.iter().flatten().count(), 2);
        for slice in slices.into_iter().flatten() {
            let slice = Verifier::new(F1.world.clone()).slice(slice).unwrap();
            assert_eq!((slice.to, wire::batches_of(&slice)[0].releases.len()), (EAST, 1));
        }
    }
}

#[test]
fn a_release_without_a_verdict_is_asked_about_again_and_again() {
    let mut story = Story::group();
    story.run_until(|story| story[A].height() == DEPARTURE.0 + 2);
    assert_eq!(retransmit_requests(&story, A), []);
    story.run_ticks(20);
    let retransmit_requests = retransmit_requests(&story, A);
    assert!((4..40).contains(&retransmit_requests.len()), "{retransmit_requests:?}");
    assert!(
        retransmit_requests
            .iter()
            .all(|it| *it == RetransmitRequest { from: HOME, received: 0, sent: Some(1) })
    );
}

#[test]
fn a_retransmit_request_gets_what_its_sender_lacks_and_a_request_back_if_we_lack_some() {
    let mut story = Story::group();
    story.run_until(|story| story[A].height() == DEPARTURE.0 + 1);
    story.restart(A);
    story.run_until(|story| story[A].height() == DEPARTURE.0 + 2);
    let asker = story.server_of(EAST, 3);
    let mut answers = |from, received, sent| {
        story[A].sent.clear();
        story
            .send(asker, A, Message::RetransmitRequest(RetransmitRequest { from, received, sent }))
            .unwrap();
        Vec::from_iter(story[A].told(asker).cloned())
    };
    let resent = wire::slice_in(&answers(EAST, 0, Some(0))[0]).unwrap();
    assert_eq!(Verifier::new(F1.world.clone()).slice(resent).map(|slice| slice.end()), Ok(1));
    let back =
        Message::RetransmitRequest(RetransmitRequest { from: HOME, received: 0, sent: None });
    assert_eq!(answers(EAST, 1, Some(1)), [back]);
    for (from, received) in [(EAST, 1), (EAST, 2), (EAST, u64::MAX), (FAR, 0), (RegionId(999), 0)] {
        assert_eq!(answers(from, received, Some(0)), []);
    }
    assert_eq!(answers(EAST, 1, None), []);
}

#[test]
fn a_stream_that_is_moving_is_not_asked_for_again_however_often_we_are_reminded() {
    let mut story = Story::solo(D);
    let (theirs, reminder) = (story.server_of(EAST, 0), |sent| {
        Message::RetransmitRequest(RetransmitRequest { from: EAST, received: 0, sent: Some(sent) })
    });
    for blocks in 1..=3 {
        story.say(theirs, wire::slice(story.branch(EAST).grown(A, blocks).slice(HOME, 0))).unwrap();
        for _ in 0..6 {
            story.say(theirs, reminder(9)).unwrap();
            story.run_ms(10);
        }
    }
    assert_eq!(retransmit_requests(&story, D), []);
    story.run_ms(1_000);
    let is_request = |it: &Message| matches!(it, Message::RetransmitRequest(_));
    assert!((0..4).all(|seat| story[D].told(story.server_of(EAST, seat)).any(is_request)));
}
