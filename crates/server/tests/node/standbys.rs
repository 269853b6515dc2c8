//! A standby takes over the seats of its agency's dead server, with no operator.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::CouncilMessage;
use baton_server::Machine;

use crate::{cluster::*, crews::*};

const WAIT_MS: u64 = 10_000;
/// The spare's agency has these two: one on the council, and one abroad.
const AT_HOME: u16 = 0;
const DEAD: u16 = 4;

fn with_standby() -> Crews {
    let mut crews = Crews::with(|charter| charter.limits.standby_s = (WAIT_MS / 1_000) as u32);
    crews.switch_on(SPARE);
    crews.run_ms(1_000);
    crews
}

fn epoch(crews: &Crews) -> u16 {
    crews.fixture.world.edition().id().0
}

#[track_caller]
fn assert_votes(crews: &Crews, server: u16, region: RegionId) {
    let replica = crews.replica(server, region);
    assert_eq!((replica.standing, replica.is_seated), (Standing::Voting, true));
}

#[test]
fn a_standby_takes_over_after_its_wait_and_the_group_then_bears_another_fault() {
    for (dead, region, mate) in [(DEAD, ABROAD, 5), (AT_HOME, HOME, 1)] {
        let mut crews = with_standby();
        crews.switch_off(dead);
        crews.run_ms(WAIT_MS - 500);
        assert_eq!(epoch(&crews), 0);
        crews.run_ms(8_000);
        assert_votes(&crews, SPARE, region);
        assert!(crews.fixture.world.edition().is_retired(ServerId(dead)));
        crews.switch_off(mate);
        crews.run_ms(5_000);
        crews.assert_level();
        assert_eq!(crews.entry(2).next_edition, EditionId(1), "the council has followed");
    }
}

#[test]
fn a_second_standby_takes_over_from_the_first() {
    let mut crews = Crews::with(|charter| charter.limits.standby_s = 10);
    let key = SecretKey::from_seed([77; 32]);
    let mut charter = crews.fixture.world.to_charter();
    charter.servers.push(Server { key: key.public(), ..charter.servers[8].clone() });
    crews.fixture.world = Arc::new(World::new(charter).unwrap());
    crews.fixture.server_keys.push(key);
    let mut crews = Crews::start(crews.fixture, 8);
    [8, 9].into_iter().for_each(|standby| crews.switch_on(standby));
    for taken in 1..=2 {
        crews.switch_off(crews.fixture.world.edition().group(ABROAD)[0].0);
        crews.run_ms(WAIT_MS + 8_000);
        assert_eq!(epoch(&crews), taken);
        assert_votes(&crews, crews.fixture.world.edition().group(ABROAD)[0].0, ABROAD);
    }
}

#[test]
fn an_outage_of_the_agencys_site_uses_up_no_standby_though_one_server_boots_late() {
    let mut crews = with_standby();
    [AT_HOME, DEAD].into_iter().for_each(|server| crews.switch_off(server));
    crews.run_ms(3 * WAIT_MS);
    crews.switch_on(AT_HOME);
    crews.run_ms(WAIT_MS - 2_000);
    crews.switch_on(DEAD);
    crews.run_ms(2 * WAIT_MS);
    assert_eq!(epoch(&crews), 0);
}

#[test]
fn a_server_that_is_off_during_a_pause_keeps_its_seats() {
    let mut crews = with_standby();
    crews.change(ClockChange::Pause);
    crews.run_ms(1_000);
    crews.switch_off(DEAD);
    crews.run_ms(3 * WAIT_MS);
    crews.submit(&Request::Motion(crews.agreed(ClockChange::Resume(None), 200_000)));
    crews.run_ms(3_000);
    crews.switch_on(DEAD);
    crews.run_ms(2 * WAIT_MS);
    assert_eq!(epoch(&crews), 0);
}

#[test]
fn a_server_that_is_off_during_a_pause_keeps_its_seats_through_steps() {
    let mut crews = with_standby();
    crews.change(ClockChange::Pause);
    crews.run_ms(4_000);
    crews.switch_off(DEAD);
    let paused_at = crews.ticks()[0];
    for _ in 0..5 {
        crews.submit(&Request::Motion(crews.agreed(ClockChange::Step(1), 200_000)));
        crews.run_ms(4_000);
    }
    crews.run_ms(2 * WAIT_MS);
    assert_eq!((epoch(&crews), crews.ticks()[0]), (0, paused_at + 5));
    crews.submit(&Request::Motion(crews.agreed(ClockChange::Resume(None), 200_000)));
    crews.run_ms(WAIT_MS + 8_000);
    assert_votes(&crews, SPARE, ABROAD);
}

#[test]
fn a_server_that_died_before_a_pause_is_replaced_in_it() {
    let mut crews = with_standby();
    crews.switch_off(DEAD);
    crews.run_ms(WAIT_MS / 2);
    crews.change(ClockChange::Pause);
    crews.run_ms(1_000);
    let ticks = crews.ticks();
    crews.run_ms(WAIT_MS + 5_000);
    assert_votes(&crews, SPARE, ABROAD);
    assert_eq!(crews.ticks(), ticks);
}

#[test]
fn a_server_that_comes_back_after_a_takeover_learns_that_it_is_retired_and_nothing_later() {
    let mut crews = with_standby();
    let stale = crews.fixture.world.detached();
    crews.switch_off(DEAD);
    crews.run_ms(WAIT_MS + 8_000);
    let bill = crews.fixture.bill(steward(crews.fixture.world.edition(), 2), &[1, 2, 3]);
    assert!(enacts(&mut crews, &bill, 2_000));
    let current = std::mem::replace(&mut crews.fixture.world, stale);
    crews.switch_on(DEAD);
    crews.fixture.world = current;
    assert!(crews.node(5).peers().contains(&ServerId(DEAD)));
    crews.run_ms(4_000);
    assert_eq!(crews.node(DEAD).world().edition().id(), EditionId(1));
    assert!(crews.node(DEAD).status().replicas.is_empty());
    assert!(!crews.node(5).peers().contains(&ServerId(DEAD)));
}

#[test]
fn a_standby_stands_by_only_while_it_hears_the_council() {
    let mut crews = with_standby();
    assert!(crews.node(SPARE).is_standing_by(crews.testnet.now));
    crews.run_linking(4_000, |from, to| from > 1 || to != SPARE);
    assert!(!crews.node(SPARE).is_standing_by(crews.testnet.now));
}

#[test]
fn a_server_that_only_the_standby_and_one_mate_miss_keeps_its_seats() {
    let mut crews = with_standby();
    crews.run_linking(3 * WAIT_MS, |from, to| from != DEAD || ![SPARE, 5].contains(&to));
    assert_eq!(epoch(&crews), 0);
}

#[test]
fn a_standby_has_links_only_to_the_council_and_its_own_agency() {
    let crews = with_standby();
    assert_eq!(crews.node(SPARE).peers(), [0, 1, 2, 3, DEAD].map(ServerId));
}

/// What a thief of the standby's key could sign, with the word of these servers from so long ago.
fn takeover(crews: &Crews, leaver: u16, witnesses: &[u16], age_s: i64) -> Arc<Bill> {
    let (edition, keys) = (crews.fixture.world.edition(), &crews.fixture.server_keys);
    let (leaver, said_us) = (ServerId(leaver), crews.unix_us() - age_s * 1_000_000);
    let word = |it: &u16| {
        (ServerId(*it), Absence::signed(edition, leaver, said_us, &keys[usize::from(*it)]))
    };
    let absences = BTreeMap::from_iter(witnesses.iter().map(word));
    let takeover =
        Takeover::signed(edition, (leaver, ServerId(SPARE)), absences, &keys[usize::from(SPARE)]);
    let amendment = Hashed::new(takeover.amendment(edition));
    Arc::new(Bill { amendment, seals: Vec::new(), closings: Vec::new() })
}

#[test]
fn a_stolen_standby_needs_the_fresh_word_of_f_plus_1_mates_of_its_own_agencys_server() {
    let is_enacted = |bill: &dyn Fn(&Crews) -> Arc<Bill>| {
        let mut crews = with_standby();
        let message = Message::Council(CouncilMessage::Bill(bill(&crews)));
        (0..4).for_each(|seat| crews.tell(SPARE, seat, HOME, message.clone()));
        crews.run_ms(3_000);
        epoch(&crews) > 0
    };
    assert!(is_enacted(&|it| takeover(it, DEAD, &[5, 6], 0)));
    assert!(!is_enacted(&|it| takeover(it, DEAD, &[5], 0)), "one accomplice");
    assert!(
        !is_enacted(&|it| takeover(it, DEAD, &[DEAD, 5, 1, 2], 0)),
        "and others who are no mates"
    );
    assert!(!is_enacted(&|it| takeover(it, DEAD, &[5, 6], 60)), "saved-up word");
    assert!(!is_enacted(&|it| takeover(it, 7, &[5, 6], 0)), "another agency's server");
    let with = |crews: &Crews, alter: fn(&mut Amendment)| {
        let mut amendment = Amendment::clone(&takeover(crews, DEAD, &[5, 6], 0).amendment);
        alter(&mut amendment);
        Arc::new(Bill {
            amendment: Hashed::new(amendment),
            seals: Vec::new(),
            closings: Vec::new(),
        })
    };
    assert!(
        !is_enacted(&|it| with(it, |it| it.clauses.push(Clause::Pardon(ServerId(5))))),
        "a rider"
    );
    let forged = |crews: &Crews| {
        let edition = crews.fixture.world.edition();
        let own = &crews.fixture.server_keys[usize::from(SPARE)];
        let word = Absence::signed(edition, ServerId(DEAD), crews.unix_us(), own);
        let absences = [5, 6].map(|it| (ServerId(it), word)).into();
        let takeover = Takeover::signed(edition, (ServerId(DEAD), ServerId(SPARE)), absences, own);
        let amendment = Hashed::new(takeover.amendment(edition));
        Arc::new(Bill { amendment, seals: Vec::new(), closings: Vec::new() })
    };
    assert!(!is_enacted(&forged), "forged word");
}

/// An agency that sits in the group is also refused because it would have two seats there.
#[test]
fn a_standby_of_an_agency_from_outside_the_group_takes_no_seat_whatever_the_mates_say() {
    let mut crews = Crews::with(|charter| {
        charter.servers[usize::from(SPARE)].agency = AgencyId(4);
        charter.limits.standby_s = (WAIT_MS / 1_000) as u32;
    });
    crews.switch_on(SPARE);
    crews.run_ms(1_000);
    let message = Message::Council(CouncilMessage::Bill(takeover(&crews, DEAD, &[5, 6], 0)));
    (0..4).for_each(|seat| crews.tell(SPARE, seat, HOME, message.clone()));
    crews.run_ms(3_000);
    assert_eq!(epoch(&crews), 0);
}

#[test]
fn a_draft_that_was_signed_before_a_takeover_is_enacted_after_it_and_only_once() {
    let mut crews = with_standby();
    let world = crews.fixture.world.clone();
    let sign =
        |clause| crews.fixture.bill(Amendment::to(world.edition(), vec![clause]), &[1, 2, 3]);
    let steward = |agency| sign(Clause::Steward { region: HOME, agency: AgencyId(agency) });
    let [draft, rival] = [2, 3].map(steward);
    let to_the_dead = sign(Clause::Reseat { region: HOME, seat: Seat(0), server: ServerId(DEAD) });
    let submit = |crews: &mut Crews, bill: &Bill| {
        let amendment = Hashed::new(bill.amendment.upon(world.edition()));
        crews.submit(&Request::Bill(Arc::new(Bill { amendment, ..bill.clone() })));
        crews.run_ms(3_000);
        epoch(crews)
    };
    crews.switch_off(DEAD);
    crews.run_ms(WAIT_MS + 8_000);
    assert_eq!(draft.amendment.taker(&world), None);
    let refusal = to_the_dead.amendment.upon(world.edition()).outcome(&world).err();
    assert_eq!(refusal, Some(AmendmentError::TakenOver(ServerId(DEAD))));
    assert_eq!([&draft, &draft, &rival].map(|it| submit(&mut crews, it)), [2; 3]);
    assert_eq!(world.edition().steward(HOME), AgencyId(2));
    assert_eq!(
        [&draft, &rival].map(|it| it.amendment.taker(&world)),
        [Some(draft.amendment.hash()); 2]
    );
}

/// Has these agencies' draft enacted on the newest edition, and returns whether it was within this time.
fn enacts(crews: &mut Crews, bill: &Bill, ms: u64) -> bool {
    let world = crews.fixture.world.clone();
    let amendment = Hashed::new(bill.amendment.upon(world.edition()));
    crews.submit(&Request::Bill(Arc::new(Bill { amendment, ..bill.clone() })));
    crews.run_ms(ms);
    bill.amendment.taker(&world) == Some(bill.amendment.hash())
}

fn steward(edition: &Edition, agency: u16) -> Amendment {
    Amendment::to(edition, vec![Clause::Steward { region: HOME, agency: AgencyId(agency) }])
}

#[test]
fn the_council_refuses_a_draft_that_would_now_retire_the_standby_in_place_of_the_dead_server() {
    let mut crews = with_standby();
    let clause = Clause::Reseat { region: ABROAD, seat: Seat(0), server: ServerId(AT_HOME) };
    let draft = Amendment::to(crews.fixture.world.edition(), vec![clause]);
    let seals = crews.fixture.bill(draft.clone(), &[1, 2, 3]).seals;
    crews.switch_off(DEAD);
    crews.run_ms(WAIT_MS + 8_000);
    let bill = Bill { seals, ..crews.fixture.bill(draft.upon(crews.fixture.world.edition()), &[]) };
    assert!(Verifier::new(crews.fixture.world.clone()).bill(&bill).is_ok(), "all else is sound");
    crews.submit(&Request::Bill(Arc::new(bill)));
    crews.run_ms(5_000);
    assert_eq!(epoch(&crews), 1);
    assert_votes(&crews, SPARE, ABROAD);
}

#[test]
fn a_standby_that_dies_as_its_takeover_is_enacted_blocks_no_later_amendment() {
    for (dead, region, mate) in [(DEAD, ABROAD, 5), (AT_HOME, HOME, 1)] {
        let mut crews = Crews::with(|charter| {
            (charter.limits.standby_s, charter.limits.newcomer_ticks) = (10, 1_200);
        });
        crews.switch_on(SPARE);
        crews.switch_off(dead);
        let is_enacted = (0..2 * WAIT_MS).any(|_| {
            crews.run_ms(1);
            epoch(&crews) == 1
        });
        assert!(is_enacted);
        crews.switch_off(SPARE);
        let world = crews.fixture.world.clone();
        let bill = crews.fixture.bill(steward(world.edition(), 2), &[1, 2, 3]);
        assert!(enacts(&mut crews, &bill, 35_000));
        crews.run_ms(30_000);
        assert_eq!(crews.replica(mate, region).edition, EditionId(2), "its seats can change again");
        crews.assert_level();
    }
}

#[test]
fn a_draft_of_three_steps_outlasts_a_takeover_before_any_of_them() {
    for before in 0..3 {
        let mut crews = with_standby();
        let mut edition = crews.fixture.world.edition().clone();
        let steps = [1, 2, 3].map(|agency| {
            let amendment = steward(&edition, agency);
            edition = edition.amended(&amendment, 1).unwrap();
            amendment
        });
        for (step, amendment) in steps.into_iter().enumerate() {
            if step == before {
                crews.switch_off(DEAD);
                crews.run_ms(WAIT_MS + 8_000);
            }
            let seal = |agency: u16| {
                let key = &crews.fixture.agency_keys[usize::from(agency)];
                let seals = Seal::all(key, crews.fixture.world.id(), 1, &[amendment.hash()]);
                (AgencyId(agency), seals[0].clone())
            };
            let (seals, closings) = ([1, 2, 3].map(seal).into(), Vec::new());
            let bill = Bill { amendment: Hashed::new(amendment), seals, closings };
            assert!(
                enacts(&mut crews, &bill, 3_000),
                "step {step}, with a takeover before {before}"
            );
        }
        assert_eq!((epoch(&crews), crews.fixture.world.edition().steward(HOME)), (4, AgencyId(3)));
    }
}

#[test]
fn a_server_that_was_only_cut_off_does_no_harm_when_it_returns_retired() {
    for (away, region, mate) in [(DEAD, ABROAD, 5), (AT_HOME, HOME, 1)] {
        let mut crews = with_standby();
        crews.run_linking(WAIT_MS + 8_000, |from, to| from != away && to != away);
        assert_votes(&crews, SPARE, region);
        crews.switch_off(mate);
        crews.run_ms(10_000);
        assert!(crews.node(2).status().evidence.is_empty());
        crews.switch_off(away);
        crews.assert_level();
    }
}

#[test]
fn in_a_group_of_seven_it_takes_three_witnesses_and_works_beside_another_dead_server() {
    let (standby, dead) = (14, 7);
    for (hearing, takeovers) in [(11..14, 0), (12..14, 1)] {
        let mut crews = Crews::bearing(2, |charter| charter.limits.standby_s = 10);
        crews.switch_on(standby);
        crews.switch_off(8);
        crews.run_linking(WAIT_MS + 8_000, |from, to| from != dead || hearing.contains(&to));
        assert_eq!(epoch(&crews), takeovers);
        if takeovers > 0 {
            assert_votes(&crews, standby, ABROAD);
        }
    }
}
