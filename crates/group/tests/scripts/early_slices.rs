//! A neighbouring chain's seats are sent each precommit, and put the certificate together themselves.

use baton_group::Message;
use baton_protocol::{
    Batch, CrewPath, CrewSlice, Hash, Hashed, ProofError, Round, Seat, ServerId, StreamSlice,
    Stretch, Vote, VoteKind, testing::Fixture,
};

use crate::{
    borders::consumed,
    harness::{A, B, Branch, C, D, DEPARTURE, EAST, F1, F2, HOME, Letter, Story, spoil},
};

/// What a seat of `EAST` sends with its precommit at this height, if `HOME` has had nothing yet.
fn early(fixture: &'static Fixture, seat: u8, height: u32) -> CrewSlice {
    let StreamSlice { commit, heads, to, start, batches, .. } =
        Branch::new(fixture, EAST).grown(A, height).slice(HOME, 0);
    let stretch =
        Stretch { header: commit.header.clone(), path: Vec::new(), heads, to, start, batches };
    CrewSlice { stretches: vec![stretch], ..seal_on(fixture, seat, commit.vote()) }
}

fn seal_on(fixture: &Fixture, seat: u8, precommit: Vote) -> CrewSlice {
    let seals = vec![(Seat(seat), fixture.sign(Seat(seat), precommit).seal)];
    CrewSlice { precommit, seals, stretches: Vec::new() }
}

fn seal(seat: u8) -> CrewSlice {
    seal_on(&F1, seat, early(&F1, 0, 1).precommit)
}

/// The first seal's seat gives the slice to the leader. Returns how many batches have been consumed after that.
fn give(story: &mut Story, slice: CrewSlice) -> Result<usize, ProofError> {
    let from = story.server_of(EAST, slice.seals[0].0.index());
    story.send(from, A, Message::CrewSlice(slice))?;
    story.run_ticks(4);
    Ok(consumed(story).len())
}

fn give_all(story: &mut Story, slices: impl IntoIterator<Item = CrewSlice>) -> Vec<usize> {
    slices.into_iter().map(|slice| give(story, slice).unwrap()).collect()
}

#[test]
fn a_batch_is_taken_with_the_seal_that_makes_a_quorum_whoever_has_brought_it() {
    for (carrier, taken) in [(0, [0, 0, 1, 1]), (2, [0, 0, 1, 1]), (3, [0, 0, 0, 1])] {
        let slices =
            (0..4).map(|seat| if seat == carrier { early(&F1, seat, 1) } else { seal(seat) });
        assert_eq!(give_all(&mut Story::group(), slices), taken);
    }
}

#[test]
fn among_seven_it_takes_five_seals() {
    let mut story = Story::of(&F2, &Vec::from_iter((0..7).map(ServerId)));
    assert_eq!(give_all(&mut story, (0..5).map(|seat| early(&F2, seat, 1))), [0, 0, 0, 0, 1]);
}

#[test]
fn no_seal_counts_twice_or_for_another_round_or_block() {
    let precommit = seal(0).precommit;
    let others =
        [Vote { round: Round(1), ..precommit }, Vote { value: Some(Hash::ZERO), ..precommit }];
    let mut slices = vec![early(&F1, 0, 1), seal(1), seal(1)];
    slices.extend(others.map(|other| seal_on(&F1, 2, other)));
    slices.push(seal(3));
    assert_eq!(give_all(&mut Story::group(), slices), [0, 0, 0, 0, 0, 1]);
}

#[test]
fn a_doubtful_seal_counts_only_among_four() {
    let mut doubtful = seal(1);
    doubtful.seals[0].1 = F1.sign_marked(Seat(1), doubtful.precommit, true).seal;
    assert_eq!(
        give_all(&mut Story::group(), [early(&F1, 0, 1), doubtful, seal(2), seal(3)]),
        [0, 0, 0, 1]
    );
}

#[test]
fn an_early_slice_that_is_false_in_any_one_way_is_refused_and_spoils_no_other() {
    type Change = fn(&mut CrewSlice);
    let changes: [(ProofError, Change); 6] = [
        (ProofError::BadSignature, |it| spoil(&mut it.seals[0].1)),
        (ProofError::WrongContent, |it| {
            it.stretches[0].batches[0] = Hashed::new(Batch::default()).into()
        }),
        (ProofError::WrongContent, |it| {
            it.stretches[0] = Stretch {
                header: it.stretches[0].header.clone(),
                ..early(&F1, 0, 2).stretches.remove(0)
            }
        }),
        (ProofError::WrongContent, |it| it.stretches = early(&F1, 0, 2).stretches),
        (ProofError::WrongContent, |it| it.stretches = vec![it.stretches[0].clone(); 200]),
        (ProofError::WrongContent, |it| {
            *it = seal_on(&F1, 3, Vote { kind: VoteKind::Prevote, ..it.precommit })
        }),
    ];
    let mut story = Story::group();
    assert_eq!(give(&mut story, early(&F1, 0, 1)), Ok(0));
    for (why, change) in changes {
        let mut forged = early(&F1, 3, 1);
        change(&mut forged);
        assert_eq!(give(&mut story, forged), Err(why));
    }
    assert_eq!(give_all(&mut story, [seal(1), seal(2)]), [0, 1]);
}

#[test]
fn a_liar_cannot_push_out_anothers_slice_with_an_old_seal_of_that_ones() {
    let mut story = Story::group();
    give_all(&mut story, [0, 1].map(|seat| early(&F1, seat, 2)));
    story.send(story.server_of(EAST, 3), A, Message::CrewSlice(seal(0))).unwrap();
    // Nor can it have that seal counted again as its own.
    story.send(story.server_of(EAST, 3), A, Message::CrewSlice(early(&F1, 1, 2))).unwrap();
    assert_eq!(give(&mut story, early(&F1, 2, 2)), Ok(2));
}

#[test]
fn only_a_seats_last_three_blocks_are_held() {
    for (blocks, taken) in [(3, 1), (4, 0)] {
        let slices = (1..=blocks).map(|height| early(&F1, 0, height)).chain((1..4).map(seal));
        assert_eq!(give_all(&mut Story::group(), slices).last(), Some(&taken));
    }
}

#[test]
fn a_batch_whose_seals_are_withheld_is_taken_with_its_senders_certificate() {
    let mut story = Story::group();
    let seals = story.branch(EAST).grown(A, 1).head().certificate.seals.clone();
    assert_eq!(give_all(&mut story, [early(&F1, 0, 1), CrewSlice { seals, ..seal(0) }]), [0, 1]);
}

#[test]
fn colluders_cannot_have_us_take_a_path_that_our_mates_could_not_decode() {
    let mut slice = early(&F1, 0, 1);
    slice.stretches[0].path = vec![Hash::ZERO; CrewPath::NODES_MAX + 1];
    slice.precommit = slice.clone().into_slices().next().unwrap().commit.vote();
    slice.seals = (0..3).flat_map(|seat| seal_on(&F1, seat, slice.precommit).seals).collect();
    assert_eq!(give(&mut Story::group(), slice), Err(ProofError::WrongContent));
}

/// For each of our seats, the counts of seals and stretches in the slices that it has sent a seat of `EAST`.
fn sent_to(story: &Story, seat: usize) -> [Vec<(usize, usize)>; 4] {
    [A, B, C, D].map(|ours| {
        let slices = story[ours].told(story.server_of(EAST, seat)).filter_map(|it| match it {
            Message::CrewSlice(slice) => Some((slice.seals.len(), slice.stretches.len())),
            _ => None,
        });
        slices.collect()
    })
}

/// The group takes itself for 30 ms apart, and commits its release. It never gets the letters that are `lost`.
fn release_without(lost: fn(&Letter) -> bool) -> Story {
    let mut story = Story::group();
    [A, B, C, D].into_iter().for_each(|server| story.measure(server, |_| (30, 0)));
    story.hold(lost);
    story.run_until(|story| story[D].height() == DEPARTURE.0);
    story
}

#[test]
fn every_seat_next_door_gets_every_notice_and_precommit_and_no_batch_twice_from_one_sender() {
    let story = release_without(|_| false);
    for theirs in 0..4 {
        let is_partner = |ours: usize| [ours, (ours + 1) % 4].contains(&theirs);
        let expected = [0, 1, 2, 3].map(|ours| match is_partner(ours) {
            true => vec![(0, 1), (1, 0), (3, 0)],
            false => vec![(0, 0), (1, 0)],
        });
        assert_eq!(sent_to(&story, theirs), expected);
    }
}

#[test]
fn a_seat_that_commits_before_it_has_precommitted_shows_everybody_the_certificate() {
    let story = release_without(|letter| {
        let is_of_release = letter.vote().is_some_and(|it| it.height.0 == DEPARTURE.0);
        letter.to == D && letter.is(VoteKind::Prevote) && is_of_release
    });
    for theirs in 0..4 {
        assert!(matches!(sent_to(&story, theirs)[3].last(), Some((3, _))));
    }
    let shown = |ours: ServerId| {
        story[ours].told(B).filter(|it| matches!(it, Message::Head { commit: Some(_), .. })).count()
    };
    assert_eq!([A, C, D].map(shown), [0, 0, 1]);
}

#[test]
fn our_partners_are_told_that_three_more_heights_are_quiet_and_then_nothing() {
    let mut story = release_without(|_| false);
    story.run_ticks(10);
    assert_eq!(sent_to(&story, 1)[0], [(0, 1), (1, 0), (3, 0), (0, 0), (0, 0), (0, 0)]);
    assert_eq!(sent_to(&story, 3)[0], [(0, 0), (1, 0)]);
}

/// The certificate of each block of `EAST` reaches the leader so many milliseconds after it would have
/// proposed, or never. The first `busy` have a stretch. Of the others, so many seats send their seals, or say that
/// they are quiet. Returns how long each proposal was put off.
fn waits(lateness: &[Option<i64>], busy: usize, (seats, is_quiet): (u8, bool)) -> Vec<u64> {
    let mut story = Story::group();
    story.run_ms(25);
    let proposals = |story: &Story| {
        story[A].signed.iter().filter(|it| matches!(it.kind, VoteKind::Proposal { .. })).count()
    };
    let wait = |(index, late): (usize, &Option<i64>)| {
        let (before, mut waited) = (proposals(&story), 0);
        // The leader proposes 11 ms before a tick is due.
        for ms in -14..36 {
            for seat in (0..if index < busy { 3 } else { seats }).filter(|_| Some(ms) == *late) {
                let mut slice = early(&F1, seat, index as u32 + 1);
                slice.stretches.retain(|_| index < busy);
                if is_quiet && index >= busy {
                    (slice.precommit.value, slice.seals) = (None, Vec::new());
                }
                story
                    .send(story.server_of(EAST, seat.into()), A, Message::CrewSlice(slice))
                    .unwrap();
            }
            waited += u64::from(ms >= 0 && proposals(&story) == before);
            story.run_ms(1);
        }
        waited
    };
    let waits = Vec::from_iter(lateness.iter().enumerate().map(wait));
    assert_eq!(story[B].replica.status().leader_changes, 0);
    waits
}

/// The same after twenty punctual blocks, which are left out.
fn waits_later(lateness: &[Option<i64>], busy: usize) -> Vec<u64> {
    let mut waits = waits(&[&[Some(-5); 20], lateness].concat(), 20 + busy, (3, false));
    assert!(waits.drain(..20).all(|wait| wait == 0));
    waits
}

#[test]
fn a_leader_waits_for_a_late_certificate_until_it_comes_and_for_ten_ms_at_most() {
    assert_eq!(waits_later(&[7, -5, 3, 20, -5].map(Some), 5), [7, 0, 3, 10, 0]);
}

#[test]
fn a_neighbour_that_has_halted_is_waited_for_three_times() {
    assert_eq!(waits_later(&[None; 5], 0), [10, 10, 10, 0, 0]);
}

#[test]
fn a_neighbour_that_has_fallen_quiet_is_waited_for_only_while_it_sends_its_precommits() {
    assert_eq!(waits_later(&[Some(2), Some(2), Some(2), None, None], 0), [2, 2, 2, 0, 0]);
}

#[test]
fn it_takes_two_seats_word_that_a_block_is_quiet_to_end_the_wait_for_it() {
    let lateness = [Some(-5); 24];
    assert_eq!(waits(&lateness, 20, (2, true))[20..], [0, 0, 0, 0]);
    assert_eq!(waits(&lateness, 20, (1, true))[20..], [10, 10, 10, 0]);
}

#[test]
fn a_neighbour_that_is_always_too_late_is_left_to_the_next_block_until_it_has_caught_up() {
    let lateness = [15, 15, 15, 15, 15, 15, -5, 4].map(Some);
    assert_eq!(waits_later(&lateness, 8), [10, 10, 10, 0, 0, 0, 0, 4]);
}

#[test]
fn a_neighbour_that_is_always_just_in_time_costs_no_leader_its_lead() {
    assert_eq!(waits_later(&[Some(9); 100], 100), [9; 100]);
}
