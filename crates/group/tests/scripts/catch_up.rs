//! What a replica that is behind believes of its mates.

use std::sync::Arc;

use crate::harness::*;

/// `D` alone at genesis. It has been shown the head of the chain, and has asked `A` for blocks.
fn behind(blocks: u32) -> (Story, Branch) {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, blocks);
    story.say(B, head(Some(chain.head()))).unwrap();
    assert_eq!(fetches(&story), [(A, 1)]);
    (story, chain)
}

/// Whom `D` has asked for blocks, and from which height.
fn fetches(story: &Story) -> Vec<(ServerId, u32)> {
    let asked = story[D].sent.iter().filter_map(|letter| match letter.message {
        Message::Fetch { from } => Some((letter.to, from.0)),
        _ => None,
    });
    asked.collect()
}

/// `A` no longer has the blocks, so `D` has asked it for the checkpoint. This is the true answer.
fn downloading() -> (Story, Branch, Chunk) {
    let (mut story, chain) = behind(CHECKPOINT_TICKS + 5);
    story.say(A, wire::fetched([], None)).unwrap();
    let chunk = wire::chunk(CHECKPOINT_TICKS, &chain.checkpoint);
    assert!(story[D].told(A).any(|message| *message == Message::FetchChunk(chunk.request)));
    (story, chain, chunk)
}

#[test]
fn a_fetched_block_needs_a_true_certificate() {
    let (mut story, chain) = behind(3);
    for forged in false_commits(&chain.commit(1)) {
        assert!(story.say(A, wire::fetched([(forged, idle())], None)).is_err());
        assert_eq!(story[D].height(), 0);
    }
    story.say(A, wire::fetched([chain.decided(1)], None)).unwrap();
    assert_eq!(story[D].height(), 1);
}

#[test]
fn every_block_of_an_answer_needs_its_own_certificate() {
    for height in 1..=3 {
        let (mut story, chain) = behind(3);
        let mut blocks = [1, 2, 3].map(|height| chain.decided(height));
        blocks[height as usize - 1].0 = false_commits(&chain.commit(height)).remove(0);
        assert_eq!(story.say(A, wire::fetched(blocks, None)), Err(ProofError::BadSignature));
        assert_eq!(story[D].height(), height - 1);
    }
}

#[test]
fn a_fetched_block_with_other_inputs_is_refused_and_the_true_one_is_still_taken() {
    let (mut story, chain) = behind(3);
    let swapped = wire::fetched([(chain.commit(1), idle_for(2))], None);
    assert_eq!(story.say(A, swapped), Err(ProofError::WrongContent));
    story.say(A, wire::fetched([chain.decided(1)], None)).unwrap();
    assert_eq!(story[D].height(), 1);
}

#[test]
fn a_certified_block_is_taken_only_if_it_is_the_next_of_our_chain_and_true() {
    let changes: [fn(&mut Header); 4] = [
        |header| header.region = EAST,
        |header| header.height = Height(2),
        |header| header.parent = Hash([1; 32]),
        |header| header.changes = Hash::ZERO,
    ];
    for (change, executed) in changes.into_iter().zip([0, 0, 0, 1]) {
        let (mut story, chain) = behind(3);
        let header = Header::clone(&with_header(chain.block(1), change).header);
        story.say(A, wire::fetched([(F1.certify(header).into(), idle())], None)).unwrap();
        assert_eq!((story[D].height(), story[D].took(Path::BlocksFetched)), (0, executed));
    }
}

#[test]
fn blocks_that_we_have_meanwhile_committed_are_stepped_over() {
    let (mut story, chain) = behind(3);
    story.decide(&[A, B, C], chain.block(1));
    story.say(A, wire::fetched([1, 2, 3].map(|height| chain.decided(height)), None)).unwrap();
    assert!(story[D].stands_on(chain.block(3)));
}

#[test]
fn only_the_mate_that_was_asked_may_answer() {
    let (mut story, chain) = behind(3);
    let answer = wire::fetched([chain.decided(1)], None);
    story.say(B, answer.clone()).unwrap();
    assert_eq!(story[D].height(), 0);

    let mut story = Story::solo(D);
    story.say(A, answer).unwrap();
    assert_eq!(story[D].height(), 0);
}

#[test]
fn a_mate_that_is_silent_or_gives_too_little_is_passed_over() {
    let (mut story, chain) = behind(10);
    story.run_until(|story| fetches(story).len() == 2);
    story.say(B, wire::fetched([chain.decided(1)], None)).unwrap();
    assert_eq!(fetches(&story), [(A, 1), (B, 1), (C, 2)]);
}

#[test]
fn a_mate_that_is_down_is_not_asked() {
    let mut story = Story::solo(D);
    story.kill(A);
    story.say(B, head(Some(story.branch(HOME).grown(A, 3).head()))).unwrap();
    assert_eq!(fetches(&story), [(B, 1)]);
}

#[test]
fn a_head_with_a_false_certificate_neither_stops_our_votes_nor_decides_a_block() {
    let mut story = Story::solo(D);
    let chain = story.branch(HOME).grown(A, 5);
    for forged in [chain.commit(1), chain.commit(5)].iter().flat_map(|it| false_commits(it)) {
        assert!(story.say(B, head(Some(forged))).is_err());
    }
    story.propose(A, proposal(0, chain.block(1)), chain.block(1));
    assert_eq!(story[D].signed, [prevote(0, chain.block(1))]);
    assert_eq!((story[D].height(), fetches(&story)), (0, vec![]));
}

#[test]
fn the_head_that_comes_with_fetched_blocks_must_be_true_and_our_regions() {
    let (mut story, chain) = behind(2);
    let blocks = || [1, 2].map(|height| chain.decided(height));
    let longer = story.branch(HOME).grown(A, 9);
    let forged = false_commits(&longer.head()).remove(0);
    assert_eq!(story.say(A, wire::fetched([], Some(forged))), Err(ProofError::BadSignature));
    let theirs = story.branch(EAST).grown(A, 9).head();
    story.say(A, wire::fetched(blocks(), Some(theirs))).unwrap();
    story.run_ticks(2);
    story.propose(A, proposal(0, longer.block(3)), longer.block(3));
    assert_eq!(story[D].signed, [prevote(0, longer.block(3))]);
}

#[test]
fn an_older_head_does_not_make_a_replica_forget_a_newer_one() {
    let (mut story, chain) = behind(5);
    story.say(C, head(Some(chain.commit(1)))).unwrap();
    story.decide(&[A, B, C], chain.block(1));
    story.run_ticks(5);
    assert_eq!((story[D].height(), &story[D].signed[..]), (1, &[][..]));
}

#[test]
fn a_liars_vote_for_a_far_height_costs_one_question_and_no_vote() {
    let mut story = Story::solo(D);
    let block = story.first_block(A);
    story.cast(&[B], Vote { height: Height(1_000), ..prevote(0, &block) });
    story.run_ms(10);
    story.say(A, wire::fetched([], None)).unwrap();
    story.propose(A, proposal(0, &block), &block);
    story.run_ticks(20);
    assert_eq!((fetches(&story), story[D].has_signed(prevote(0, &block))), (vec![(A, 1)], true));
}

#[test]
fn a_checkpoint_that_is_altered_but_of_the_same_size_is_refused_and_another_mate_is_asked() {
    let (mut story, chain, chunk) = downloading();
    let mut checkpoint: Checkpoint = decode(&chain.checkpoint).unwrap();
    checkpoint.next_serial += 1;
    let altered = Chunk { bytes: encode(&checkpoint).into(), ..chunk.clone() };
    story.say(A, Message::Chunk(altered)).unwrap();
    assert_eq!((story[D].height(), story[D].took(Path::CheckpointRejected)), (0, 1));

    assert!(story[D].told(B).any(|message| *message == Message::FetchChunk(chunk.request)));
    story.say(B, Message::Chunk(chunk)).unwrap();
    assert!(story[D].stands_on(chain.block(CHECKPOINT_TICKS)));
    story.restart(D);
    assert!(story[D].stands_on(chain.block(CHECKPOINT_TICKS)));
}

#[test]
fn a_chunk_must_be_the_one_that_was_asked_for_and_whole() {
    let (mut story, chain, chunk) = downloading();
    let (request, bytes) = (chunk.request, chunk.bytes.clone());
    for (request, bytes) in [
        (ChunkRequest { offset: 1, ..request }, bytes.clone()),
        (ChunkRequest { region: EAST, ..request }, bytes.clone()),
        (ChunkRequest { height: Height(51), ..request }, bytes.clone()),
        (request, bytes.slice(..1)),
        (request, [&bytes[..], &[0]].concat().into()),
    ] {
        story.say(A, Message::Chunk(Chunk { request, bytes, ..chunk.clone() })).unwrap();
        assert_eq!(story[D].height(), 0);
    }
    story.say(A, Message::Chunk(chunk)).unwrap();
    assert!(story[D].stands_on(chain.block(CHECKPOINT_TICKS)));
}

#[test]
fn a_checkpoint_that_blocks_have_overtaken_does_not_take_a_replica_back() {
    let (mut story, chain, chunk) = downloading();
    let blocks =
        wire::fetched((1..=CHECKPOINT_TICKS + 2).map(|height| chain.decided(height)), None);
    story.run_until(|story| fetches(story).len() == 2);
    let (source, _) = fetches(&story)[1];
    // Both come in one frame, so the replica has no turn between them.
    let now = story.now;
    for message in [blocks, Message::Chunk(chunk)] {
        story[D]
            .call(now, |replica, context| replica.on_message(context, source, message))
            .unwrap();
    }
    assert!(story[D].stands_on(chain.block(CHECKPOINT_TICKS + 2)));
}

#[test]
fn a_replica_that_is_past_the_checkpoint_does_not_download_it() {
    let (mut story, chain, chunk) = downloading();
    story.say(A, Message::Chunk(chunk)).unwrap();
    story[D].sent.clear();
    story.say(A, wire::fetched([], Some(chain.head()))).unwrap();
    assert!(!story[D].told(A).any(|message| matches!(message, Message::FetchChunk(_))));
}

/// `D` has waited in vain for the third checkpoint. These are the first two, with their proofs.
fn starved() -> (Story, Branch, [(Arc<Commit>, Chunk); 2]) {
    let (mut story, chain) = behind(3 * CHECKPOINT_TICKS + 5);
    story.say(A, wire::fetched([], None)).unwrap();
    story.run_until(|story| fetches(story).len() == 2);
    let older = [CHECKPOINT_TICKS, 2 * CHECKPOINT_TICKS].map(|height| {
        let bytes = story.branch(HOME).grown(A, height).checkpoint;
        (chain.commit(height + 5), wire::chunk(height, &bytes))
    });
    (story, chain, older)
}

fn has_asked_for(story: &Story, mate: ServerId, chunk: &Chunk) -> bool {
    story[D].told(mate).any(|message| *message == Message::FetchChunk(chunk.request))
}

#[test]
fn an_offered_checkpoint_needs_a_true_certificate() {
    let (mut story, chain, [(proof, chunk), _]) = starved();
    for forged in false_commits(&proof) {
        assert!(story.say(B, Message::Offer(forged)).is_err());
        assert!(!has_asked_for(&story, B, &chunk));
    }
    story.say(B, Message::Offer(proof)).unwrap();
    assert!(has_asked_for(&story, B, &chunk));
    story.say(B, Message::Chunk(chunk)).unwrap();
    assert!(story[D].stands_on(chain.block(CHECKPOINT_TICKS)));
}

#[test]
fn a_liar_that_keeps_offering_what_it_does_not_send_cannot_shut_out_an_honest_offer() {
    let (mut story, chain, [(honest, chunk), (bait, _)]) = starved();
    story.say(A, Message::Offer(bait.clone())).unwrap();
    story.say(B, Message::Offer(honest)).unwrap();
    for _ in 0..200 {
        story.say(A, Message::Offer(bait.clone())).unwrap();
        story.run_ticks(1);
        if has_asked_for(&story, B, &chunk) {
            break;
        }
    }
    story.say(A, Message::Offer(bait)).unwrap();
    story.say(B, Message::Chunk(chunk)).unwrap();
    assert!(story[D].stands_on(chain.block(CHECKPOINT_TICKS)));
}

/// It could otherwise lead the replica through all the old checkpoints, more slowly than new ones come.
#[test]
fn a_liar_whose_old_checkpoint_is_installed_does_not_get_the_next_turn_too() {
    let (mut story, chain, [(bait, stale), (honest, chunk)]) = starved();
    story.say(A, Message::Offer(bait)).unwrap();
    story.say(B, Message::Offer(honest)).unwrap();
    story.say(A, Message::Chunk(stale)).unwrap();
    assert!(story[D].stands_on(chain.block(CHECKPOINT_TICKS)));
    assert!(has_asked_for(&story, B, &chunk));
}

#[test]
fn a_mate_is_given_at_most_32_blocks_and_only_this_regions_checkpoint() {
    let mut story = Story::of(&F1, &[A, B, C]);
    story.run_ticks(40);
    for from in [2, 40, 99, u32::MAX] {
        story.send(D, A, Message::Fetch { from: Height(from) }).unwrap();
    }
    let answers = [(2..34).collect(), vec![40, 41], vec![], vec![]];
    assert!(story[A].told(D).filter_map(wire::fetched_in).eq(answers));

    let chunks =
        |story: &Story| story[A].told(D).filter(|it| matches!(it, Message::Chunk(_))).count();
    for (region, answered) in [(EAST, 0), (HOME, 1)] {
        let request = ChunkRequest { region, height: Height(0), offset: 0 };
        story.send(D, A, Message::FetchChunk(request)).unwrap();
        assert_eq!(chunks(&story), answered);
    }
}

#[test]
fn a_replica_that_was_cut_off_catches_up_by_blocks_or_by_a_checkpoint() {
    for is_trimmed in [false, true] {
        let mut story = Story::group();
        story.isolate(D);
        story.run_ticks(60);
        [A, B, C].into_iter().filter(|_| is_trimmed).for_each(|mate| story[mate].disk.trim());
        story.drop_held();
        story.run_ticks(10);
        assert_eq!(story[D].replica.tip(), story[A].replica.tip());
        assert_eq!(story[D].took(Path::CheckpointInstalled), usize::from(is_trimmed));
    }
}

#[test]
fn a_replica_that_is_far_behind_jumps_to_a_checkpoint_only_if_more_than_f_mates_stand_still() {
    let far = F1.world.limits().keep_ticks + CHECKPOINT_TICKS;
    for (checkpoint, jumps) in [(CHECKPOINT_TICKS, false), (far, true)] {
        let (mut story, chain) = behind(checkpoint + 5);
        let chunk = wire::chunk(checkpoint, &chain.checkpoint);
        for (wait_ms, mate, is_due) in
            [(0, A, false), (0, B, false), (1_000, A, false), (0, B, jumps)]
        {
            story.run_ms(wait_ms);
            story.say(mate, Message::Head { commit: Some(chain.head()), ask: true }).unwrap();
            assert_eq!([A, B, C].iter().any(|it| has_asked_for(&story, *it, &chunk)), is_due);
        }
    }
}

#[test]
fn an_answer_to_a_fetch_stops_after_about_a_megabyte() {
    let mut story = Story::solo(D);
    let mut chain = story.branch(HOME);
    for tick in 1..=10 {
        let mut long = commands(1, tick);
        long.list[0].order = Order::Entity(EntityId(0), Action::Set(vec![0; 250_000][..].into()));
        let commands = vec![Hashed::new(long)];
        let block = chain.push(A, one_tick(TickInputs { commands, ..TickInputs::default() }));
        story.cast(&[A, B, C], precommit(0, &block));
        story.say(A, wire::wanted_block(&block)).unwrap();
    }
    story.say(B, Message::Fetch { from: Height(1) }).unwrap();
    assert!(story[D].told(B).filter_map(wire::fetched_in).eq([vec![1, 2, 3, 4, 5]]));
}

#[test]
fn a_mate_that_gives_full_answers_is_asked_again_at_once() {
    let (mut story, chain) = behind(40);
    story.say(A, wire::fetched((1..=32).map(|height| chain.decided(height)), None)).unwrap();
    assert_eq!(fetches(&story), [(A, 1), (A, 33)]);
}

#[test]
fn a_replica_that_is_one_block_behind_waits_a_moment_for_the_votes_and_then_fetches() {
    for votes_come in [true, false] {
        let mut story = Story::solo(D);
        let chain = story.branch(HOME).grown(A, 2);
        story.cast(&[A], precommit(0, chain.block(2)));
        story.run_ms(2);
        if votes_come {
            story.decide(&[A, B, C], chain.block(1));
        }
        story.run_ms(10);
        assert_eq!(fetches(&story).is_empty(), votes_come);
    }
}

#[test]
fn a_replica_that_is_proven_to_be_one_block_behind_asks_every_mate_in_turn() {
    let mut story = Story::solo(D);
    story.say(B, head(Some(story.branch(HOME).grown(A, 1).head()))).unwrap();
    story.run_until(|story| fetches(story) == [(A, 1), (B, 1), (C, 1)]);
}

#[test]
fn a_mate_that_gave_an_empty_answer_is_not_asked_again_at_once() {
    let (mut story, _) = behind(3);
    [A, B, C].into_iter().for_each(|mate| story.say(mate, wire::fetched([], None)).unwrap());
    story.run_ms(60);
    assert_eq!(fetches(&story), [(A, 1), (B, 1), (C, 1)]);
    story.run_until(|story| fetches(story).len() > 3);
}

#[test]
fn an_answer_that_comes_after_another_mate_has_been_asked_is_still_taken() {
    let (mut story, chain) = behind(3);
    story.run_until(|story| fetches(story).len() == 2);
    story.say(A, wire::fetched((1..=3).map(|height| chain.decided(height)), None)).unwrap();
    assert_eq!(story[D].height(), 3);
}

#[test]
fn a_replica_whose_checkpoint_no_mate_sends_asks_again_and_takes_a_newer_one() {
    let (mut story, chain, _) = downloading();
    story.run_ms(100);
    assert_eq!(fetches(&story).len(), 1);
    story.run_until(|story| fetches(story).len() == 2);
    let (source, chain) = (fetches(&story)[1].0, chain.grown(A, CHECKPOINT_TICKS));
    story.say(source, wire::fetched([], Some(chain.head()))).unwrap();
    story.say(C, Message::Chunk(wire::chunk(2 * CHECKPOINT_TICKS, &chain.checkpoint))).unwrap();
    assert!(story[D].stands_on(chain.block(2 * CHECKPOINT_TICKS)));
}

/// Simulator seed 1000074004038, in which a replica asked for nothing for seconds at a time.
#[test]
fn a_mate_that_says_that_it_lacks_the_checkpoint_is_not_waited_for() {
    let (mut story, _, chunk) = downloading();
    let asked = |story: &Story| [B, C].map(|mate| has_asked_for(story, mate, &chunk));
    story.say(A, Message::NoCheckpoint(chunk.request.height.next())).unwrap();
    story.say(C, Message::NoCheckpoint(chunk.request.height)).unwrap();
    assert_eq!(asked(&story), [false, false]);
    story.say(A, Message::NoCheckpoint(chunk.request.height)).unwrap();
    assert_eq!(asked(&story), [true, false]);
    // The last may be a liar, so it also looks for a newer checkpoint.
    let before = fetches(&story).len();
    story.say(B, Message::NoCheckpoint(chunk.request.height)).unwrap();
    assert_eq!((asked(&story), fetches(&story).len()), ([true, true], before + 1));
}

/// Or its many small fields would be more than the mate will decode, and it would blame us.
#[test]
fn small_inputs_count_for_more_than_their_bytes_in_an_answer_to_a_fetch() {
    let mut story = Story::solo(D);
    let mut chain = story.branch(HOME);
    for block in 0..20 {
        let mut inputs = idle_for(40);
        for (tick, number) in inputs.ticks.iter_mut().zip(40 * block + 1..) {
            tick.commands = (0..10).map(|n| Hashed::new(commands(n, number))).collect();
        }
        let block = chain.push(A, inputs);
        story.cast(&[A, B, C], precommit(0, &block));
        story.say(A, wire::wanted_block(&block)).unwrap();
    }
    story.say(B, Message::Fetch { from: Height(1) }).unwrap();
    let given = story[D].told(B).find_map(wire::fetched_in).unwrap();
    assert!((10..15).contains(&given.len()), "{given:?}");
}

/// Otherwise a mate that lies, or is behind too, keeps a replica going from one checkpoint to the
/// next for ever, if the group makes a new checkpoint in the time that a download takes.
#[test]
fn a_mate_whose_empty_answer_led_to_a_download_is_not_asked_for_the_blocks_after_it() {
    let (mut story, chain, chunk) = downloading();
    let chain = chain.grown(A, CHECKPOINT_TICKS);
    story.say(C, head(Some(chain.head()))).unwrap();
    story.say(B, Message::Chunk(chunk)).unwrap();
    assert_eq!(fetches(&story), [(A, 1), (B, CHECKPOINT_TICKS + 1)]);

    let next = CHECKPOINT_TICKS + 1;
    story.say(B, wire::fetched([chain.decided(next)], None)).unwrap();
    assert!(story[D].stands_on(chain.block(next)));
}

#[test]
fn an_answer_that_took_many_timeouts_is_taken_and_meanwhile_few_mates_are_asked() {
    let (mut story, chain) = behind(3);
    for _ in 0..15 {
        // The mates go on voting, which shows each time that they have what we lack.
        story.cast(&[A, B, C], Vote { height: Height(4), ..prevote(0, chain.block(3)) });
        story.run_ticks(1);
    }
    assert_eq!(fetches(&story), [(A, 1), (B, 1)]);
    story.say(A, wire::fetched((1..=3).map(|height| chain.decided(height)), None)).unwrap();
    assert_eq!(story[D].height(), 3);
}

#[test]
fn blocks_that_another_mate_gave_first_do_not_start_a_download() {
    let (mut story, chain) = behind(CHECKPOINT_TICKS + 5);
    story.run_until(|story| fetches(story).len() == 2);
    for mate in [B, A] {
        story.say(mate, wire::fetched((1..=32).map(|height| chain.decided(height)), None)).unwrap();
    }
    assert!(!story[D].sent.iter().any(|letter| matches!(letter.message, Message::FetchChunk(_))));
}

#[test]
fn a_replica_that_is_behind_does_not_ask_a_neighbour_for_the_batches_that_its_blocks_hold() {
    for is_behind in [false, true] {
        let mut story = if is_behind { behind(3).0 } else { Story::solo(D) };
        let gap = story.branch(EAST).grown(A, 3).slice(HOME, 1);
        story.say(story.server_of(EAST, 3), wire::slice(gap)).unwrap();
        story.run_ticks(5);
        let mut sent = story[D].sent.iter().map(|letter| &letter.message);
        assert_eq!(sent.any(|it| matches!(it, Message::RetransmitRequest(_))), !is_behind);
    }
}

/// `D` is behind and its group waits for it, since `A` is silent. All that `D` asks for is lost for
/// this long, while its mates are still heard. Returns how long it then takes to catch up.
fn ms_to_catch_up_after_losses(losing_ms: u64, by_checkpoint: bool) -> u64 {
    let mut story = Story::group();
    story.isolate(D);
    story.run_ticks(60);
    if by_checkpoint {
        [A, B, C].into_iter().for_each(|mate| story[mate].disk.trim());
    }
    let hold_liar = |story: &mut Story| {
        story.drop_held();
        story.isolate(A);
    };
    hold_liar(&mut story);
    story.hold(move |letter| match letter.message {
        Message::Fetch { .. } => !by_checkpoint,
        Message::FetchChunk(_) => by_checkpoint,
        _ => false,
    });
    story.run_ms(losing_ms);
    assert!(story[D].height() < CHECKPOINT_TICKS);
    hold_liar(&mut story);
    let mended = story.now;
    story.run_until(|story| story[D].height() >= CHECKPOINT_TICKS);
    (story.now - mended).as_millis() as u64
}

#[test]
fn a_replica_whose_requests_were_lost_soon_asks_again() {
    for by_checkpoint in [false, true] {
        let losses = (500..8_000).step_by(500);
        let took = Vec::from_iter(losses.map(|ms| ms_to_catch_up_after_losses(ms, by_checkpoint)));
        assert!(took.iter().all(|ms| *ms < 1_000), "by checkpoint: {by_checkpoint}, {took:?} ms");
    }
}

/// A repeat comes after four timeouts of 180 ms, and a request to the silent mate may put it off once.
const TWO_REPEATS_MS: u64 = 1_500;

#[test]
fn a_replica_does_not_wait_for_a_silent_mate_to_send_blocks_that_it_has_since_been_given() {
    let losses = (12_000..16_000).step_by(500);
    let took = Vec::from_iter(losses.map(|ms| ms_to_catch_up_after_losses(ms, false)));
    assert!(took.iter().all(|ms| *ms < TWO_REPEATS_MS), "{took:?} ms");
}

/// `D` is two answers behind, and `A` is silent. The requests for the first blocks are lost for a while,
/// and then those for the rest. Returns how long `D` takes to catch up after the second spell.
fn ms_to_catch_up_after_two_spells_of_losses(first_ms: u64, second_ms: u64) -> u64 {
    let mut story = Story::group();
    story.isolate(D);
    story.run_ticks(60);
    let lose_fetches_above = |story: &mut Story, height: u32| {
        story.drop_held();
        story.isolate(A);
        story.hold(move |it| matches!(it.message, Message::Fetch { from } if from.0 > height));
    };
    lose_fetches_above(&mut story, 0);
    story.run_ms(first_ms);
    let stuck_at = story[D].height();
    lose_fetches_above(&mut story, stuck_at + 1);
    story.run_until(|story| story[D].height() > stuck_at);
    story.run_ms(second_ms);
    assert!(story[D].height() < 60);
    lose_fetches_above(&mut story, u32::MAX);
    let mended = story.now;
    story.run_until(|story| story[D].height() >= 60);
    (story.now - mended).as_millis() as u64
}

#[test]
fn a_replica_whose_requests_were_lost_twice_soon_asks_again() {
    let took_after = |first_ms| {
        let losses = (500..8_000).step_by(500);
        Vec::from_iter(losses.map(|ms| ms_to_catch_up_after_two_spells_of_losses(first_ms, ms)))
    };
    let (once, twice) = (took_after(0), took_after(4_000));
    assert!(once.iter().all(|ms| *ms < TWO_REPEATS_MS), "after one spell: {once:?} ms");
    assert!(twice.iter().all(|ms| *ms < TWO_REPEATS_MS), "after two spells: {twice:?} ms");
}
