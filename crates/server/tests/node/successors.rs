//! A server that is promised seats claims them once it runs, and one that never starts changes nothing.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::CouncilMessage;

use crate::{cluster::*, crews::*};

fn enact(crews: &mut Crews, clauses: Vec<Clause>) {
    let amendment = Amendment::to(crews.fixture.world.edition(), clauses);
    let hash = amendment.hash();
    crews.submit(&Request::Bill(Arc::new(crews.fixture.bill(amendment, &[0, 1, 2, 3]))));
    crews.run_ms(1_500);
    assert_eq!(crews.fixture.world.edition().hash(), hash);
}

/// Server 0 sits on the council too.
fn promise_seats_of(crews: &mut Crews, leaver: u16) {
    let seats = crews.fixture.world.edition().seats_of(ServerId(leaver)).into_iter();
    let promise = |(region, seat)| Clause::Promise { region, seat, server: ServerId(SPARE) };
    enact(crews, seats.map(promise).collect());
}

#[track_caller]
fn assert_has_succeeded(crews: &Crews, leaver: u16) {
    let replicas = crews.node(SPARE).status().replicas;
    let votes = |it: &ReplicaStatus| it.standing == Standing::Voting && it.is_seated;
    assert!(!replicas.is_empty() && replicas.iter().all(votes), "{replicas:?}");
    let edition = crews.fixture.world.edition();
    assert!(edition.is_retired(ServerId(leaver)) && edition.promises().next().is_none());
}

#[test]
fn a_successor_takes_over_as_soon_as_it_runs_from_a_dead_or_a_live_server_by_day_or_night() {
    for case in 0..8 {
        let (leaver, is_dead, is_night) = (case & 4, case & 2 != 0, case & 1 != 0);
        let mut crews = Crews::with(|charter| charter.limits.newcomer_ticks = 100);
        is_night.then(|| crews.change(ClockChange::Pause));
        is_dead.then(|| crews.switch_off(leaver));
        promise_seats_of(&mut crews, leaver);
        crews.run_ms(40_000);
        assert!(!crews.fixture.world.edition().is_retired(ServerId(leaver)), "case {case}");
        crews.switch_on(SPARE);
        crews.run_ms(10_000);
        assert_has_succeeded(&crews, leaver);
        crews.switch_off(leaver);
        crews.switch_off(leaver + 1);
        is_night.then(|| crews.change(ClockChange::Resume(None)));
        crews.run_ms(4_000);
        crews.assert_level();
    }
}

#[test]
fn the_council_enacts_and_bears_a_fault_while_a_successor_has_yet_to_start() {
    let mut crews = Crews::new();
    promise_seats_of(&mut crews, 0);
    let key = SecretKey::from_seed([77; 32]).public();
    enact(&mut crews, vec![Clause::Rekey { agency: AgencyId(3), key }]);
    assert_eq!(crews.replica(1, HOME).edition, EditionId(2));
    crews.run_ms(35_000);
    crews.switch_off(1);
    crews.switch_on(SPARE);
    crews.run_ms(10_000);
    assert_eq!(crews.node(SPARE).status().council, Some(Standing::Voting));
    assert_has_succeeded(&crews, 0);
    crews.switch_off(0);
    crews.run_ms(2_000);
    crews.assert_level();
}

#[test]
fn a_successor_that_its_group_cannot_reach_or_a_group_that_has_halted_changes_nothing() {
    for is_halted in [false, true] {
        let mut crews = Crews::new();
        promise_seats_of(&mut crews, 4);
        if is_halted {
            [4, 5].into_iter().for_each(|server| crews.switch_off(server));
            crews.run_ms(4_000);
        }
        crews.switch_on(SPARE);
        crews.run_linking(20_000, |from, to| is_halted || from < 6 || to != SPARE);
        assert_eq!(crews.fixture.world.edition().id(), EditionId(1));
    }
}

#[test]
fn a_successors_key_gets_only_the_seats_that_it_was_promised() {
    let is_enacted = |is_promised: bool, subject: u16, witnesses: [u16; 2]| {
        let mut crews = Crews::new();
        is_promised.then(|| promise_seats_of(&mut crews, 4));
        let (world, keys) = (crews.fixture.world.clone(), &crews.fixture.server_keys);
        let (edition, subject, now) = (world.edition(), ServerId(subject), crews.unix_us());
        let word = |it: u16| {
            (ServerId(it), Absence::signed(edition, subject, now, &keys[usize::from(it)]))
        };
        let (absences, key) = (BTreeMap::from(witnesses.map(word)), &keys[usize::from(SPARE)]);
        let takeover = Takeover::signed(edition, (subject, ServerId(SPARE)), absences, key);
        let amendment = Hashed::new(takeover.amendment(edition));
        let bill = Arc::new(Bill { amendment, seals: Vec::new(), closings: Vec::new() });
        let message = Message::Council(CouncilMessage::Bill(bill));
        (0..4).for_each(|seat| crews.tell(SPARE, seat, HOME, message.clone()));
        crews.run_ms(3_000);
        world.edition().id() > edition.id()
    };
    assert!(is_enacted(true, SPARE, [5, 6]));
    assert!(!is_enacted(true, SPARE, [4, 5]), "the leaver is no witness");
    assert!(!is_enacted(true, 0, [1, 2]), "another server's seats");
    assert!(!is_enacted(false, SPARE, [5, 6]), "no promise");
}

#[test]
fn a_promise_lapses_when_its_seat_changes_hands() {
    let mut crews = Crews::new();
    promise_seats_of(&mut crews, 4);
    enact(&mut crews, vec![Clause::Reseat { region: ABROAD, seat: Seat(0), server: ServerId(0) }]);
    crews.switch_on(SPARE);
    crews.run_ms(10_000);
    assert_eq!(crews.fixture.world.edition().group(ABROAD)[0], ServerId(0));
    assert!(crews.node(SPARE).is_standing_by(crews.testnet.now));
}
