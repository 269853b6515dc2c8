//! Whom a trusted disk follows, in the council and in a region.

use std::collections::{BTreeMap, BTreeSet};

use baton_group::{CouncilMessage, Polka};
use baton_protocol::ClockChange::*;

use crate::{cluster::*, council::vote_in, crews::*};

/// The four seats of twelve that a quorum can leave out.
const ABSENT: [u16; 4] = [0, 8, 16, 17];
const SIGNERS: [u16; 8] = [1, 2, 3, 9, 10, 11, 18, 19];

/// `SIGNERS` precommit a pause, which makes a certificate, though no server is let see it.
fn with_a_certified_pause() -> Crews {
    let (mut crews, mut signers) = (Crews::of_twelve(|_| {}), BTreeMap::<_, BTreeSet<_>>::new());
    let pause = crews.agreed(Pause, 2_000_000);
    ABSENT.into_iter().for_each(|server| crews.switch_off(server));
    crews.submit(&Request::Motion(pause));
    crews.run_screening(3_000, |from, _, message| match vote_in(message) {
        Some((Vote { kind: VoteKind::Precommit, value: Some(entry), .. }, _)) => {
            signers.entry(*entry).or_default().insert(from);
            false
        }
        _ => true,
    });
    assert_eq!(Vec::from_iter(signers.into_values()), [SIGNERS.into()]);
    crews
}

fn lose_and_trust(crews: &mut Crews, lost: &[u16]) {
    for server in lost {
        crews.wipe(*server);
        crews.trust(*server, &[]).unwrap();
    }
    ABSENT.into_iter().for_each(|server| crews.switch_on(server));
}

#[test]
fn a_wide_council_stays_halted_if_its_survivors_may_all_have_missed_an_entry() {
    let mut crews = with_a_certified_pause();
    let last = crews.entry(1).height;
    lose_and_trust(&mut crews, &SIGNERS);
    crews.run_ms(20_000);
    assert_eq!(crews.entry(0).height, last);
    assert_eq!(crews.node(1).status().council, Some(Standing::Rejoining));
}

#[test]
fn trusted_seats_of_a_wide_council_do_not_outvote_the_one_survivor_that_has_a_lock() {
    let (mut crews, [lost @ .., witness]) = (with_a_certified_pause(), SIGNERS);
    let last = crews.entry(1).height;
    // It then has the pause in its lock alone.
    crews.switch_off_for(0, witness..witness + 1);
    lose_and_trust(&mut crews, &lost);
    crews.run_screening(10_000, |from, _, message| {
        let is_polka = matches!(message, Message::Council(CouncilMessage::Polka(_)));
        from != witness || !(is_polka || vote_in(message).is_some())
    });
    assert_eq!(crews.entry(0).height, last);
    crews.run_ms(60_000);
    assert_eq!(crews.entry(0).motions, 1);
}

/// Only its proposer saw the polka of round 0. The others certify another entry in round 1.
#[test]
fn too_many_trusted_seats_do_not_complete_a_round_before_a_survivors_lock() {
    let (mut crews, mut signers) = (Crews::new(), BTreeMap::<_, BTreeSet<_>>::new());
    let last = crews.entry(0).height;
    let [first, _, third, fourth] = [0, 1, 2, 3].map(|round| (last.0 as u16 + round) % 4);
    let mut run = |crews: &mut Crews, ms, passes: &dyn Fn(u16, u16, &Vote) -> bool| {
        crews.run_screening(ms, |from, to, message| {
            let Some((vote, _)) = vote_in(message).filter(|it| it.0.height == last.next()) else {
                return !matches!(message, Message::Council(CouncilMessage::Polka(_)));
            };
            if let (VoteKind::Precommit, Some(entry)) = (vote.kind, vote.value) {
                signers.entry((vote.round, entry)).or_default().insert(from);
            }
            passes(from, to, vote)
        });
        let certified = signers.iter().filter(|(_, signers)| signers.len() >= 3);
        BTreeSet::from_iter(certified.map(|((_, entry), _)| *entry)).len()
    };
    crews.change(Pause);
    let splits = |from, to, vote: &Vote| match (vote.round, vote.kind) {
        (Round(0), VoteKind::Proposal { .. }) => to != fourth,
        (Round(0), VoteKind::Prevote) => from != first,
        (_, VoteKind::Precommit) if vote.value.is_some() => false,
        _ => from != first && to != first,
    };
    assert!((0..100).any(|_| run(&mut crews, 100, &splits) == 1));
    for lost in [third, fourth] {
        crews.wipe(lost);
        crews.trust(lost, &[]).unwrap();
    }
    let is_early = |_, _, vote: &Vote| vote.round == Round(0) && vote.value.is_some();
    assert_eq!(run(&mut crews, 5_000, &is_early), 1, "two entries are certified");
    crews.run_ms(20_000);
    assert!(crews.entry(first).height > last);
}

/// A trusted seat prevotes after its guides, but hears too few of them for a polka, and no precommit. It is then
/// sent a polka of each of these rounds. Returns its precommits. It is the proposer of round 1.
fn precommits_after_polkas(rounds: &[u32]) -> BTreeSet<(Round, Option<Hash>)> {
    let mut crews = Crews::of_twelve(|_| {});
    let (world, last) = (crews.fixture.world.clone(), crews.entry(0).clone());
    let council = world.edition().council();
    let server_in = |round: usize| council.servers()[(last.height.0 as usize + round) % 12].0;
    let (trusted, guides) = (server_in(1), [0, 2, 3, 4, 5].map(server_in));
    crews.wipe(trusted);
    crews.trust(trusted, &[]).unwrap();
    let run = |crews: &mut Crews| {
        let (mut entry, mut cast) = (None, Vec::new());
        crews.run_screening(3_000, |from, to, message| {
            let Some((vote, agenda)) = vote_in(message) else { return true };
            entry = agenda.map(|it| Hashed::new(last.next(&world, it))).or(entry.take());
            cast.extend((from == trusted).then_some(*vote));
            vote.kind != VoteKind::Precommit && (to != trusted || guides.contains(&from))
        });
        (entry, cast)
    };
    let (entry, cast) = run(&mut crews);
    let entry = entry.expect("an entry is proposed");
    assert!(cast.contains(&entry.vote(Round(0), VoteKind::Prevote)), "it has not prevoted");

    let mut precommits = BTreeSet::new();
    for round in rounds.iter().copied().map(Round) {
        let prevote = [entry.vote(round, VoteKind::Prevote).hash()];
        let seals = (0..).zip(council.servers()).take(council.quorum()).map(|(seat, server)| {
            let key = &crews.fixture.server_keys[server.index()];
            (Seat(seat), Seal::all(key, world.id(), 1, &prevote).remove(0))
        });
        let certificate = Certificate::new(round, seals.collect());
        let polka = CouncilMessage::Polka(Polka { entry: entry.clone(), certificate });
        crews.tell(guides[0], trusted, HOME, Message::Council(polka));
        let cast = run(&mut crews).1.into_iter().filter(|it| it.kind == VoteKind::Precommit);
        precommits.extend(cast.map(|it| (it.round, it.value)));
    }
    precommits
}

#[test]
fn a_trusted_seat_that_is_sent_a_polka_does_not_precommit_before_its_guides() {
    assert_eq!(precommits_after_polkas(&[0]), [].into());
}

#[test]
fn a_trusted_seat_that_a_polka_takes_to_its_own_round_precommits_nothing_in_the_last() {
    assert_eq!(precommits_after_polkas(&[0, 1]), [(Round(0), None)].into());
}

#[test]
fn a_trusted_disk_follows_a_mate_that_rejoins_before_it() {
    let mut crews = Crews::new();
    let change = |crews: &mut Crews, change| {
        crews.change(change);
        crews.run_ms(10_000);
        crews.replica(0, HOME).tick
    };
    let paused = change(&mut crews, Pause);
    [2, 3].into_iter().for_each(|server| crews.wipe(server));
    crews.run_ms(5_000);
    crews.trust(2, &[HOME, BORDERING]).unwrap();
    crews.run_ms(10_000);
    change(&mut crews, Step(1));
    // It draws a new nonce, and so is a block behind server 3 in rejoining.
    crews.switch_off_for(100, 2..3);
    crews.run_ms(5_000);
    assert_eq!(change(&mut crews, Step(1)), paused.plus(2));
    assert_eq!(crews.replica(3, HOME).standing, Standing::Voting);
    crews.switch_off(1);
    assert_eq!(change(&mut crews, Step(1)), paused.plus(3));
}
