//! A leader may propose a neighbour's batch on notices from all its seats. Nobody prevotes it unproven.

use baton_protocol::testing::Fixture;

use crate::{
    borders::consumed,
    harness::{
        A, B, C, Complaint, CrewSlice, Cursor, D, EAST, EditionId, F1, FORMAT10, Fence, Hash,
        Hashed, Header, Height, Message, PROCESSION, Path, Round, Seat, ServerId, Story, Vote,
        VoteKind, east, spoil,
    },
};

const ALL: [ServerId; 4] = [A, B, C, D];

/// Runs until so long after this tick is due. The leader proposes the next at 39, and prevotes it at 42.
fn run_to(story: &mut Story, tick: u64, ms: u64) {
    story.run_ms(tick * 50 + ms - story.now.0 / 1_000);
}

/// The first block of `EAST` has had its certificate so long after its notices, which came at 20.
fn after_a_gap_of(fixture: &'static Fixture, ms: u64) -> (Story, [CrewSlice; 3]) {
    let (mut story, [first, rest @ ..]) = (Story::of(fixture, &ALL), east::notices([0; 4]));
    run_to(&mut story, 1, 20);
    story.hear_east(0..4, &first);
    story.run_ms(ms);
    story.seal_east(0..3, &first);
    (story, rest)
}

/// The leader has just proposed tick 3 with the batch of tick 2, whose certificate it expects at 45.
fn with_a_bet() -> (Story, [CrewSlice; 3]) {
    let (mut story, blocks) = after_a_gap_of(&F1, 25);
    run_to(&mut story, 2, 20);
    story.hear_east(0..4, &blocks[0]);
    run_to(&mut story, 2, 40);
    assert_eq!(story[A].took(Path::BetPlaced), 1);
    (story, blocks)
}

fn has_backed(story: &Story, server: ServerId, kind: VoteKind, height: u32) -> bool {
    let is_it = |it: &Vote| (it.kind, it.height, it.round) == (kind, Height(height), Round(0));
    story[server].signed.iter().any(|it| is_it(it) && it.value.is_some())
}

fn prevoters(story: &Story, height: u32) -> usize {
    ALL.into_iter().filter(|it| has_backed(story, *it, VoteKind::Prevote, height)).count()
}

#[test]
fn a_batch_is_proposed_on_its_notices_and_prevoted_on_its_certificate() {
    let (mut story, [second, ..]) = with_a_bet();
    story.seal_east(0..2, &second);
    run_to(&mut story, 2, 48);
    assert_eq!(prevoters(&story, 3), 0);
    story.seal_east([2], &second);
    assert_eq!(prevoters(&story, 3), 4);
    run_to(&mut story, 3, 1);
    assert_eq!(story[B].inputs()[2].batches.last().unwrap().1.tick.0, 2);
    assert_eq!(story[B].took(Path::RoundFailed), 0);
}

/// `C` has said that it is late, so it is sent only a partner's certificate, a hop after the seals. The
/// liar `D` does not vote, and no mate answers `C`.
#[test]
fn a_bet_is_won_though_its_quorum_needs_a_mate_that_is_spared_the_notices_and_seals() {
    for hop_ms in [8, 17, 25] {
        let (mut story, [second, ..]) = after_a_gap_of(&F1, 25);
        story.hold(|it| it.from == D || (it.from == C && matches!(it.message, Message::Want(_))));
        let tell_the_prompt = |story: &mut Story, seat: u8, slice: &CrewSlice| {
            let from = story.server_of(EAST, seat.into());
            for to in [A, B] {
                story.send(from, to, Message::CrewSlice(slice.clone())).unwrap();
            }
            story.settle();
        };
        run_to(&mut story, 2, 20);
        (0..4).for_each(|seat| tell_the_prompt(&mut story, seat, &second));
        run_to(&mut story, 2, 45);
        let seals = [0, 1, 2].map(|seat| (Seat(seat), F1.sign(Seat(seat), second.precommit).seal));
        for seal in &seals {
            let slice = CrewSlice { seals: vec![seal.clone()], stretches: vec![], ..second };
            tell_the_prompt(&mut story, seal.0.0, &slice);
        }
        story.run_ms(hop_ms);
        assert_eq!((story[A].took(Path::BetPlaced), prevoters(&story, 3)), (1, 2));
        let certified = Message::CrewSlice(CrewSlice { seals: seals.into(), ..second });
        story.send(story.server_of(EAST, 1), C, certified).unwrap();
        story.run_ticks(2);
        assert_eq!(story[C].inputs()[2].batches.last().unwrap().1.tick.0, 2);
        assert_eq!((story[C].took(Path::RoundFailed), story[C].leader()), (0, A), "{hop_ms} ms");
    }
}

#[test]
fn notices_that_fall_short_in_any_one_way_draw_no_bet() {
    type Telling = fn(&mut Story, &CrewSlice);
    fn with(notice: &CrewSlice, precommit: Vote) -> CrewSlice {
        CrewSlice { precommit, stretches: Vec::new(), ..notice.clone() }
    }
    fn last_as(story: &mut Story, notice: &CrewSlice, precommit: Vote) {
        story.hear_east(0..3, notice);
        story.hear_east([3], &with(notice, precommit));
    }
    let tellings: [(usize, Telling); 8] = [
        (1, |story, it| last_as(story, it, it.precommit)),
        (0, |story, it| story.hear_east([0, 1, 2, 2], it)),
        (0, |story, it| last_as(story, it, Vote { value: Some(Hash::ZERO), ..it.precommit })),
        (0, |story, it| last_as(story, it, Vote { round: Round(1), ..it.precommit })),
        (0, |story, it| {
            let precommit = Vote { edition: EditionId::FIRST.next(), ..it.precommit };
            story.hear_east(0..4, &CrewSlice { precommit, ..it.clone() })
        }),
        (0, |story, it| {
            story.hear_east(0..3, it);
            story.say(D, Message::CrewSlice(it.clone())).unwrap();
        }),
        (0, |story, it| {
            story.hear_east(0..3, it);
            story.run_ms(27);
            story.hear_east([3], it);
        }),
        (0, |story, _| story.hear_east(0..4, &east::notice(2, Cursor::default(), 0))),
    ];
    for (index, (bets, tell)) in tellings.into_iter().enumerate() {
        let (mut story, [second, ..]) = after_a_gap_of(&F1, 25);
        run_to(&mut story, 1, if index == 6 { 47 } else { 70 });
        tell(&mut story, &second);
        run_to(&mut story, 3, 1);
        assert_eq!(story[A].took(Path::BetPlaced), bets, "telling {index}");
    }
}

#[test]
fn a_certificate_that_is_too_far_off_or_overdue_is_not_bet_on() {
    for (gap, noticed_at, bets) in [(31, 20, 1), (33, 20, 0), (9, 21, 1), (9, 19, 0)] {
        let (mut story, [second, ..]) = after_a_gap_of(&F1, gap);
        run_to(&mut story, 2, noticed_at);
        story.hear_east(0..4, &second);
        run_to(&mut story, 3, 1);
        assert_eq!(story[A].took(Path::BetPlaced), bets, "{gap} ms after {noticed_at}");
    }
}

#[test]
fn a_neighbour_is_bet_on_after_one_slow_certificate_and_not_after_two() {
    for (gaps, bets) in [([25, 25, 25, 25, 40], 1), ([25, 25, 25, 40, 40], 0)] {
        let (mut story, [earlier @ .., last]) = (Story::group(), east::notices([0; 6]));
        for ((notice, gap), tick) in earlier.iter().zip(gaps).zip(1..) {
            run_to(&mut story, tick, 20);
            story.hear_east(0..4, notice);
            story.run_ms(gap);
            story.seal_east(0..3, notice);
        }
        run_to(&mut story, 6, 20);
        let before = story[A].took(Path::BetPlaced);
        story.hear_east(0..4, &last);
        run_to(&mut story, 6, 49);
        assert_eq!(story[A].took(Path::BetPlaced) - before, bets, "{gaps:?}");
    }
}

#[test]
fn a_block_that_ends_no_sooner_than_ours_is_not_bet_on() {
    let (mut story, [second, ..]) = after_a_gap_of(&F1, 25);
    let mut stretch = second.stretches[0].clone();
    let last_tick = stretch.header.last_tick.next();
    stretch.header = Hashed::new(Header { last_tick, ..Header::clone(&stretch.header) });
    let precommit = Vote { value: stretch.block(), ..second.precommit };
    run_to(&mut story, 2, 20);
    story.hear_east(0..4, &CrewSlice { precommit, stretches: vec![stretch], ..second });
    run_to(&mut story, 3, 1);
    assert_eq!(story[A].took(Path::BetPlaced), 0);
}

#[test]
fn nobody_bets_in_an_edition_that_may_have_lone_locks() {
    let (mut story, [second, ..]) = after_a_gap_of(&FORMAT10, 25);
    run_to(&mut story, 2, 20);
    story.hear_east(0..4, &second);
    run_to(&mut story, 3, 1);
    assert_eq!((story[A].took(Path::BetPlaced), story[B].height()), (0, 3));
}

#[test]
fn a_later_round_never_bets() {
    let (mut story, [second, ..]) = after_a_gap_of(&F1, 25);
    run_to(&mut story, 2, 20);
    story.kill(A);
    story.hear_east(0..4, &second);
    run_to(&mut story, 3, 1);
    assert_eq!((story[B].took(Path::BetPlaced), story[B].height()), (0, 3));
}

#[test]
fn a_lost_bet_fails_one_round_and_its_batch_is_never_committed() {
    let (mut story, _) = with_a_bet();
    // It is lost 30 ms after the certificate was expected, and the mates then wait no longer.
    run_to(&mut story, 3, 26);
    assert_eq!((story[A].took(Path::BetLost), story[B].height()), (1, 3));
    story.run_ticks(20);
    assert_eq!((prevoters(&story, 3), consumed(&story).len()), (0, 1));
    assert_eq!(story[B].took(Path::RoundFailed), 1);
}

/// Its mates are then complained of in turn. They name it again only if they hold nothing against it.
#[test]
fn a_lost_bet_is_not_held_against_the_leader_and_a_round_that_fails_beside_a_won_bet_is() {
    for is_lost in [true, false] {
        let (mut story, [second, ..]) = after_a_gap_of(&F1, 25);
        run_to(&mut story, 2, 20);
        story.hear_east(0..4, &second);
        story.hold(move |letter| {
            !is_lost && letter.from == A && letter.vote().is_some_and(|it| it.height == Height(3))
        });
        run_to(&mut story, 2, 45);
        story.seal_east(if is_lost { 0..0 } else { 0..3 }, &second);
        story.run_ticks(10);
        assert_eq!((story[A].took(Path::BetPlaced), story[B].took(Path::RoundFailed)), (1, 1));
        let mut leaders = Vec::new();
        for _ in 0..4 {
            let (leader, height) = (story[B].leader(), Height(story[B].height() + 1));
            let complaint = Message::Complaint(Complaint { leader: Seat(leader.0 as u8), height });
            for mate in ALL.into_iter().filter(|it| *it != leader) {
                story.say(mate, complaint.clone()).unwrap();
            }
            story.run_ticks(6);
            leaders.push(story[B].leader());
        }
        assert_eq!(leaders.contains(&A), is_lost, "{leaders:?}");
    }
}

#[test]
fn neither_a_false_seal_nor_another_blocks_certificate_wins_a_bet() {
    let (mut story, [second, ..]) = with_a_bet();
    let rival = east::notice(2, second.stretches[0].start, 100);
    story.seal_east(0..2, &second);
    let mut seal = F1.sign(Seat(3), second.precommit).seal;
    spoil(&mut seal);
    let forged = CrewSlice { seals: vec![(Seat(3), seal)], ..second };
    assert!(story.say(story.server_of(EAST, 3), Message::CrewSlice(forged)).is_err());
    story.hear_east([0], &rival);
    story.seal_east(0..3, &rival);
    story.run_ticks(5);
    assert_eq!(prevoters(&story, 3), 0);
    assert_eq!(consumed(&story)[1], rival.stretches[0].batches[0].unpack().unwrap());
}

/// Its mates would refuse the block at once, so it does not hear them.
#[test]
fn a_leader_does_not_take_another_batch_in_the_same_place_for_the_one_that_it_has_bet_on() {
    let (mut story, [second, ..]) = with_a_bet();
    story.hold(|letter| letter.vote().is_some());
    let rival = east::notice(2, second.stretches[0].start, 100);
    story.hear_east([0], &rival);
    story.seal_east(0..3, &rival);
    run_to(&mut story, 3, 26);
    assert_eq!((prevoters(&story, 3), story[A].took(Path::BetLost)), (0, 1));
}

#[test]
fn a_leader_that_restarts_does_not_prevote_its_bet() {
    let (mut story, _) = with_a_bet();
    story.sync(A);
    story.restart(A);
    story.run_ticks(30);
    assert_eq!((prevoters(&story, 3), consumed(&story).len()), (0, 1));
    assert!(story[B].height() > 20);
}

#[test]
fn a_bet_is_not_prevoted_ahead_either_until_it_is_won() {
    let (mut story, [second, ..]) = after_a_gap_of(&F1, 25);
    story.hold(|letter| letter.is(VoteKind::Precommit));
    run_to(&mut story, 2, 20);
    story.hear_east(0..4, &second);
    run_to(&mut story, 2, 48);
    assert_eq!(
        (story[A].height(), story[A].took(Path::BetPlaced), prevoters(&story, 3)),
        (1, 1, 0)
    );
    story.seal_east(0..3, &second);
    assert_eq!(prevoters(&story, 3), 4);
}

#[test]
fn nothing_is_proposed_on_top_of_an_open_bet() {
    let (mut story, _) = with_a_bet();
    story.hold(|letter| letter.vote().is_some());
    // It would wait for the neighbour's next block until 49.
    run_to(&mut story, 3, 55);
    assert_eq!(story[A].took(Path::ProposedAhead), 0);
}

/// Every seat of `EAST` gives notice of a block in each tick, and none is ever certified.
#[test]
fn a_neighbour_that_keeps_breaking_its_word_is_not_bet_on_again() {
    let (mut story, [second, ..]) = after_a_gap_of(&F1, 25);
    for tick in 2..400 {
        run_to(&mut story, tick.into(), 20);
        story.hear_east(0..4, &east::notice(tick, second.stretches[0].start, 0));
    }
    assert!((1..=2).contains(&story[B].took(Path::RoundFailed)));
    assert_eq!(consumed(&story).len(), 1);
}

#[test]
fn a_neighbour_whose_certificate_was_overdue_once_is_bet_on_again_after_a_second() {
    let (mut story, [second, ..]) = with_a_bet();
    let (mut start, mut placed) = (second.stretches[0].start, Vec::new());
    for tick in 4..30 {
        let notice = east::notice(tick, start, 0);
        run_to(&mut story, tick.into(), 20);
        story.hear_east(0..4, &notice);
        story.run_ms(25);
        story.seal_east(0..3, &notice);
        start = notice.stretches[0].end();
        placed.push(ALL.map(|it| story[it].took(Path::BetPlaced)).iter().sum::<usize>() - 1);
    }
    assert_eq!(placed[18..], [0, 0, 1, 2, 3, 4, 5, 6]);
}

/// The heights of the blocks of which each seat has sent `EAST` a notice. The releases begin in the fifth.
fn noticed(story: &Story) -> [Vec<u32>; 4] {
    ALL.map(|ours| {
        let slices = story[ours].told(story.server_of(EAST, 0));
        let heights = slices.filter_map(|it| match it {
            Message::CrewSlice(it) if it.seals.is_empty() && it.precommit.value.is_some() => {
                Some(it.precommit.height.0)
            }
            _ => None,
        });
        heights.take_while(|height| *height <= 6).collect()
    })
}

fn distant() -> Story {
    let mut story = Story::of(&PROCESSION, &ALL);
    ALL.into_iter().for_each(|server| story.measure(server, |_| (30, 0)));
    story
}

#[test]
fn a_seat_that_did_not_precommit_the_parent_sends_no_notice() {
    let mut story = distant();
    story.hold(|letter| {
        letter.to == D && letter.is(VoteKind::Prevote) && letter.vote().unwrap().height == Height(4)
    });
    story.run_ticks(8);
    assert_eq!(noticed(&story), [vec![5, 6], vec![5, 6], vec![5, 6], vec![6]]);
}

#[test]
fn a_later_round_has_no_notices_and_nor_has_its_child() {
    let mut story = distant();
    story.hold(|letter| {
        letter.vote().is_some_and(|it| {
            (it.height, it.round) == (Height(5), Round(0)) && letter.from == A && it.value.is_some()
        })
    });
    story.run_ticks(12);
    assert_eq!(noticed(&story), [vec![5], vec![], vec![], vec![]]);
}

fn with_a_doubtful_seat() -> Story {
    let mut story = distant();
    story.hold(|letter| matches!(letter.message, Message::Doubt(_)));
    let disk = story[D].disk.clone();
    story.roll_back(D, disk, Fence::Doubted(Height(0)));
    story.measure(D, |_| (30, 0));
    story
}

#[test]
fn a_doubtful_seat_sends_no_notice_of_a_block_that_it_prevotes_ahead() {
    let mut story = with_a_doubtful_seat();
    story.hold(|letter| {
        matches!(letter.message, Message::Doubt(_))
            || (letter.is(VoteKind::Precommit) && letter.vote().unwrap().height == Height(4))
    });
    story.run_until(|story| prevoters(story, 5) == 4);
    assert_eq!((story[D].height(), story[D].took(Path::PrevotedAhead)), (3, 1));
    assert_eq!(noticed(&story), [vec![5], vec![5], vec![5], vec![]]);
}

#[test]
fn a_doubtful_seat_sends_no_notice() {
    let mut story = with_a_doubtful_seat();
    story.run_ticks(8);
    assert!(has_backed(&story, D, VoteKind::Precommit, 4) && prevoters(&story, 5) == 4);
    assert_eq!(noticed(&story), [vec![5, 6], vec![5, 6], vec![5, 6], vec![]]);
}

#[test]
fn a_group_that_has_queues_sends_no_notices() {
    let mut story = distant();
    for ms in [50, 100] {
        story.run_ms(ms);
        ALL.into_iter().for_each(|server| story.measure(server, |_| (90, 0)));
    }
    story.run_ticks(6);
    assert!(story[B].height() > 6 && noticed(&story).iter().all(Vec::is_empty));
}

#[test]
fn a_group_that_has_queues_places_no_bet() {
    for (queue_ms, bets) in [(20, 1), (60, 0)] {
        let (mut story, [second, ..]) = after_a_gap_of(&F1, 25);
        story.measure(A, |_| (0, 0));
        for tick in [2, 4] {
            run_to(&mut story, tick, 20);
            story.measure(A, |_| (queue_ms, 0));
        }
        story.hear_east(0..4, &east::notice(4, second.stretches[0].start, 0));
        run_to(&mut story, 5, 1);
        assert_eq!(story[A].took(Path::BetPlaced), bets, "queues of {queue_ms} ms");
    }
}

#[test]
fn a_batch_whose_notices_overtake_the_certificate_of_the_one_before_is_bet_on() {
    let (mut story, [second, third, _]) = after_a_gap_of(&F1, 25);
    run_to(&mut story, 3, 20);
    story.hear_east(0..4, &third);
    let seals = (0..3).map(|seat| (Seat(seat), F1.sign(Seat(seat), second.precommit).seal));
    story.hear_east([0], &CrewSlice { seals: seals.collect(), ..second });
    run_to(&mut story, 3, 40);
    assert_eq!(story[A].took(Path::BetPlaced), 1);
}
