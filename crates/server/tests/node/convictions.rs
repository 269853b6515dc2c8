//! The council logs who has lied. That outlasts changes of seats, until the liar is retired or pardoned.

use std::{collections::BTreeSet, mem, sync::Arc};

use baton_protocol::testing::Fixture;

use crate::{
    cluster::*,
    council::{propose, proposer, vote_in},
    crews::*,
};

const LEAVER: u16 = 4;
const ACCUSED: u16 = 5;
const SOUND: u16 = 6;

/// These seats accuse seat 1 abroad of a false block, in the newest edition. Seat 0 is the leaver's.
fn false_block(Crews { fixture, .. }: &Crews, accusers: [u8; 2]) -> Evidence {
    let header = Hashed::new(Fixture::header(fixture.world.edition().id(), ABROAD, 1));
    let vote = |kind| header.vote(Round(3), kind);
    let proposal = fixture.sign(Seat(1), vote(VoteKind::Proposal { polka: None })).into();
    let accuse = |seat| (Seat(seat), fixture.sign(Seat(seat), vote(VoteKind::Accusation)).seal);
    Evidence::FalseBlock { proposal, accusers: accusers.map(accuse).into() }
}

/// A server abroad prevotes twice in the newest edition, in runs that are a second apart.
fn two_votes(Crews { fixture, .. }: &Crews, server: u16) -> Evidence {
    let header = Hashed::new(Fixture::header(fixture.world.edition().id(), ABROAD, 1));
    let vote = header.vote(Round(0), VoteKind::Prevote);
    let mut pair =
        [vote, Vote { value: None, ..vote }].map(|it| fixture.sign(Seat(server as u8 - 4), it));
    let (key, leaf) = (&fixture.server_keys[usize::from(server)], pair[1].vote.hash());
    pair[1].seal = Seal::all(key, fixture.world.id(), 1_000_000, &[leaf]).remove(0);
    Evidence::Equivocation(pair.into())
}

fn show(crews: &mut Crews, proof: &Evidence) {
    crews.tell(7, SOUND, ABROAD, Message::Evidence(proof.clone()));
}

/// Whom the server's entry convicts.
fn logged(crews: &Crews, server: u16) -> Vec<u16> {
    let convictions = &crews.entry(server).annex.convictions;
    convictions.standing(&crews.fixture.world).map(|it| it.server.0).collect()
}

/// Whom its proofs convict.
fn proven(crews: &Crews, server: u16) -> Vec<u16> {
    let proofs = crews.node(server).status().evidence;
    let offences = proofs.iter().flat_map(|it| it.standing_offences(&crews.fixture.world));
    Vec::from_iter(BTreeSet::from_iter(offences.map(|it| it.server.0)))
}

fn amend(crews: &mut Crews, clause: Clause, signers: &[u16]) {
    let amendment = Amendment::to(crews.fixture.world.edition(), vec![clause]);
    crews.submit(&Request::Bill(Arc::new(crews.fixture.bill(amendment, signers))));
    crews.run_ms(2_000);
}

/// If the proof is late, the council hears of it only once the leaver has been replaced.
fn accused_around_a_reseating(accusers: [u8; 2], is_late: bool) -> Crews {
    let mut crews = Crews::new();
    let proof = false_block(&crews, accusers);
    let passes = |_, to, it: &Message| !(is_late && to < 4 && matches!(it, Message::Evidence(_)));
    show(&mut crews, &proof);
    crews.run_screening(1_000, passes);
    assert_eq!(proven(&crews, 7), [ACCUSED]);
    crews.reseat(0);
    crews.run_screening(1_000, passes);
    crews.switch_on(SPARE);
    crews.run_ms(5_000);
    crews
}

/// Whether the accused succeeds the leader, as it would with a clean record.
fn is_let_lead(crews: &mut Crews) -> bool {
    assert_eq!(crews.replica(7, ABROAD).leader, Seat(2));
    crews.switch_off(SOUND);
    crews.run_ms(2_000);
    crews.replica(7, ABROAD).leader == Seat(1)
}

#[test]
fn a_conviction_stands_unless_its_proof_needs_a_leavers_word_and_came_after_the_amendment() {
    for restarts in [false, true] {
        for (accusers, is_late, stands) in
            [([0, 3], false, true), ([0, 3], true, false), ([2, 3], true, true)]
        {
            let mut crews = accused_around_a_reseating(accusers, is_late);
            if restarts {
                crews.switch_off_for(0, 7..8);
                crews.run_ms(2_000);
            }
            let case = format!("{accusers:?}, late: {is_late}, restarts: {restarts}");
            assert_eq!(logged(&crews, 7), Vec::from_iter(stands.then_some(ACCUSED)), "{case}");
            assert_eq!(is_let_lead(&mut crews), !stands, "{case}");
        }
    }
}

#[test]
fn a_reader_can_check_a_proof_whose_accusers_have_kept_their_seats_and_otherwise_the_entry() {
    for (accusers, checked) in
        [([2, 3], Ok(vec![ServerId(ACCUSED)])), ([0, 3], Err(ProofError::Retired))]
    {
        let crews = accused_around_a_reseating(accusers, false);
        let verifier = &mut Verifier::new(crews.fixture.world.clone());
        assert_eq!(crews.node(7).status().evidence[0].verify(verifier), checked);
        let certified = crews.node(7).clock().certified.as_ref().unwrap();
        assert_eq!((verifier.clock_entry(certified), logged(&crews, 7)), (Ok(()), vec![ACCUSED]));
    }
}

/// Nobody who has checked the proof is left with it.
#[test]
fn a_newcomer_and_empty_disks_know_of_a_conviction_whose_proof_they_cannot_verify() {
    let mut crews = accused_around_a_reseating([0, 3], false);
    for server in [SOUND, 7] {
        crews.wipe(server);
        crews.run_ms(3_000);
    }
    for server in [SOUND, 7, SPARE] {
        assert_eq!((proven(&crews, server), logged(&crews, server)), (vec![], vec![ACCUSED]));
    }
}

#[test]
fn a_liar_stays_known_while_a_pause_keeps_its_accusers_seat_from_being_handed_over() {
    let mut crews = Crews::new();
    crews.change(ClockChange::Pause);
    let proof = false_block(&crews, [0, 3]);
    show(&mut crews, &proof);
    crews.run_ms(1_000);
    crews.reseat(0);
    crews.run_ms(1_000);
    assert_eq!(crews.replica(LEAVER, ABROAD).edition, EditionId::FIRST);
    assert_eq!((proven(&crews, 7), logged(&crews, 7)), (vec![], vec![ACCUSED]));
}

/// Server 7 takes the word of a key that has been retired, and hears of that only afterwards.
#[test]
fn a_retired_key_convicts_nobody_through_a_server_that_was_away_whatever_its_clock_says() {
    for clock_error_us in [0, -30_000_000] {
        let mut crews = Crews::new();
        crews.testnet.clock_errors_us[7] = clock_error_us;
        crews.switch_off(7);
        let (forged, unaware) = (false_block(&crews, [0, 3]), crews.fixture.world.detached());
        crews.reseat(0);
        crews.run_ms(1_000);
        let world = mem::replace(&mut crews.fixture.world, unaware.clone());
        crews.switch_on(7);
        crews.fixture.world = world;
        crews.tell(ACCUSED, 7, ABROAD, Message::Evidence(forged));
        assert_eq!(crews.node(7).status().evidence[0].standing_offences(&unaware).len(), 1);
        crews.switch_on(SPARE);
        crews.run_ms(12_000);
        assert_eq!(unaware.edition().id(), EditionId(1));
        assert_eq!([proven(&crews, 7), logged(&crews, 7), logged(&crews, 0)], [[]; 3]);
    }
}

#[test]
fn a_lapsed_proof_does_not_keep_the_next_from_convicting_for_good() {
    let mut crews = accused_around_a_reseating([0, 3], true);
    assert_eq!(proven(&crews, 7), []);
    let proof = false_block(&crews, [2, 3]);
    show(&mut crews, &proof);
    crews.run_ms(1_000);
    crews.switch_off_for(0, 7..8);
    assert_eq!((crews.node(7).status().evidence, logged(&crews, 7)), (vec![proof], vec![ACCUSED]));
}

#[test]
fn a_lying_proposer_convicts_nobody_with_a_false_proof_or_a_retired_key() {
    let charges: [fn(Evidence, Evidence) -> Vec<Evidence>; 4] = [
        |_, fresh| vec![fresh],
        |lapsed, _| vec![lapsed],
        |_, fresh| vec![fresh; CHARGES_MAX + 1],
        |_, mut fresh| {
            let Evidence::FalseBlock { accusers, .. } = &mut fresh else { unreachable!() };
            accusers.pop();
            vec![fresh]
        },
    ];
    for (n, charges) in charges.into_iter().enumerate() {
        let mut crews = Crews::new();
        let lapsed = false_block(&crews, [0, 3]);
        crews.reseat(0);
        crews.run_ms(2_000);
        let last = crews.entry(0).clone();
        let liar = proposer(&last, Round(0));
        crews.switch_off(liar);
        let agenda = Agenda {
            time_us: crews.unix_us(),
            next_edition: last.next_edition,
            charges: charges(lapsed, false_block(&crews, [2, 3])),
            ..Agenda::default()
        };
        let (vote, mut prevotes) = (propose(&mut crews, (&last, Round(0)), agenda), 0);
        crews.run_screening(100, |_, _, message| {
            prevotes += usize::from(vote_in(message).is_some_and(|it| it.0.value == vote.value));
            true
        });
        let is_convicted = logged(&crews, (liar + 1) % 4) == [ACCUSED];
        assert_eq!((prevotes > 0, is_convicted), (n == 0, n == 0), "charges {n}");
    }
}

/// Every seat holds the proof, and the bill that retires one of its accusers. The liar proposes the bill alone.
#[test]
fn a_lying_proposer_cannot_void_a_proof_by_having_an_amendment_enacted_first() {
    let mut crews = Crews::new();
    let last = crews.entry(0).clone();
    let liar = proposer(&last, Round(0));
    crews.switch_off(liar);
    let proof = false_block(&crews, [0, 3]);
    (0..4).for_each(|seat| crews.tell(SOUND, seat, HOME, Message::Evidence(proof.clone())));
    let clause = Clause::Reseat { region: ABROAD, seat: Seat(0), server: ServerId(SPARE) };
    let amendment = Amendment::to(crews.fixture.world.edition(), vec![clause]);
    let bill = Arc::new(crews.fixture.bill(amendment, &[0, 1, 2, 3]));
    crews.submit(&Request::Bill(bill.clone()));
    crews.run_ms(20);
    let honest = (liar + 1) % 4;
    assert_eq!((proven(&crews, honest), crews.entry(honest)), (vec![ACCUSED], &last));

    let agenda =
        Agenda { time_us: crews.unix_us(), act: Some(Arc::new(bill.act())), ..Agenda::default() };
    propose(&mut crews, (&last, Round(0)), agenda);
    crews.run_ms(3_000);
    assert_eq!(
        (crews.entry(honest).enacted, logged(&crews, honest)),
        (EditionId(1), vec![ACCUSED])
    );
}

#[test]
fn a_halted_council_hides_no_proof_and_logs_it_when_it_is_back() {
    let mut crews = Crews::new();
    (0..4).for_each(|seat| crews.switch_off(seat));
    let proof = false_block(&crews, [0, 3]);
    show(&mut crews, &proof);
    crews.run_ms(3_000);
    assert_eq!((proven(&crews, 7), logged(&crews, 7)), (vec![ACCUSED], vec![]));
    (0..4).for_each(|seat| crews.switch_on(seat));
    crews.run_ms(3_000);
    assert_eq!(logged(&crews, 7), [ACCUSED]);
}

#[test]
fn a_liar_costs_one_entry_however_often_it_lies_and_voids_no_draft() {
    let mut crews = Crews::new();
    let before = crews.entry(0).clone();
    for proof in
        [two_votes(&crews, ACCUSED), false_block(&crews, [0, 3]), false_block(&crews, [2, 3])]
    {
        show(&mut crews, &proof);
        crews.run_ms(1_000);
    }
    let after = crews.entry(0);
    assert_eq!((after.height, logged(&crews, 0)), (before.height.next(), vec![ACCUSED]));
    assert_eq!((after.motions, after.enacted), (before.motions, before.enacted));
    assert!(encoded_len(&after.annex.convictions) <= 12);
}

#[test]
fn a_pardon_takes_more_than_one_agency_and_covers_all_that_was_signed_before_and_nothing_after() {
    let mut crews = Crews::new();
    let earlier = two_votes(&crews, ACCUSED);
    show(&mut crews, &earlier);
    amend(&mut crews, Clause::Pardon(ServerId(ACCUSED)), &[1]);
    assert_eq!([proven(&crews, 7), logged(&crews, 7)], [[ACCUSED]; 2]);

    amend(&mut crews, Clause::Pardon(ServerId(ACCUSED)), &[1, 2]);
    show(&mut crews, &earlier);
    crews.switch_off_for(0, 7..8);
    crews.run_ms(11_000);
    for server in [0, SOUND, 7] {
        assert_eq!(crews.node(server).status().evidence, []);
        assert_eq!(crews.entry(server).annex.convictions, Convictions::default());
    }

    let later = two_votes(&crews, ACCUSED);
    show(&mut crews, &later);
    crews.run_ms(1_000);
    assert_eq!([proven(&crews, 7), logged(&crews, 7)], [[ACCUSED]; 2]);
}

#[test]
fn the_record_forgets_a_liar_that_has_been_replaced() {
    let mut crews = Crews::new();
    let proof = two_votes(&crews, LEAVER);
    show(&mut crews, &proof);
    crews.run_ms(1_000);
    assert_eq!(logged(&crews, 0), [LEAVER]);
    crews.reseat(0);
    crews.run_ms(12_000);
    assert_eq!(crews.entry(0).annex.convictions, Convictions::default());
}

/// The seat's two prevotes are for the height at which its group stands.
#[test]
fn two_votes_are_excused_only_while_their_server_and_f_mates_wait_to_rejoin() {
    for (lost, is_excused) in
        [(&[ACCUSED, LEAVER][..], true), (&[ACCUSED], false), (&[LEAVER, 7], false)]
    {
        let mut crews = Crews::new();
        crews.change(ClockChange::Pause);
        crews.run_ms(1_000);
        lost.iter().for_each(|server| crews.wipe(*server));
        crews.run_ms(2_000);
        let open = crews.replica(SOUND, ABROAD).height.next();
        let header = Hashed::new(Fixture::header(EditionId::FIRST, ABROAD, open.0));
        let vote = header.vote(Round(0), VoteKind::Prevote);
        for vote in [vote, Vote { value: None, ..vote }] {
            let signed = crews.fixture.sign(Seat(1), vote);
            crews.tell(ACCUSED, SOUND, ABROAD, Message::Vote(signed));
        }
        crews.run_ms(1_000);
        assert_eq!(logged(&crews, 0).is_empty(), is_excused, "{lost:?} have lost their disks");
    }
}
