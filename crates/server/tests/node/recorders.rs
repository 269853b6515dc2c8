//! Named recorders, as the council and the servers deal with them.

use std::sync::Arc;

use baton_protocol::testing::Fixture;

use crate::{
    cluster::*,
    council::vote_in,
    crews::{Crews, SPARE},
};

/// A world whose lease is short, and which owes clients few ticks.
fn brief() -> Crews {
    Crews::with(|charter| {
        (charter.limits.keep_ticks, charter.limits.checkpoint_ticks) = (40, 50);
        (charter.limits.checkpoint_delay_ticks, charter.limits.lease_s) = (20, 5);
    })
}

fn file(signed: Arc<SignedFiling>, crews: &mut Crews) {
    crews.submit(&Request::File(signed));
    crews.submit(&Request::Renew);
    crews.run_ms(1_000);
}

/// Its last receipt is for tick 10.
fn name(crews: &mut Crews, agency: u16, hold_s: u32) -> RecorderTerms {
    let terms = Fixture::recorder(agency, &[ABROAD], hold_s);
    file(crews.fixture.filed(Filing::Name(terms.clone()), &[0, 1, 2, agency]), crews);
    file(crews.fixture.receipt(&terms, Tick(10)), crews);
    terms
}

fn last_tick(crews: &Crews) -> u32 {
    crews.ticks().into_iter().max().unwrap()
}

/// How many servers give the tick after that receipt.
fn keepers(crews: &mut Crews) -> usize {
    crews.submit(&Request::Await { region: ABROAD, tick: Tick(11) });
    crews.run_ms(200).iter().filter(|it| matches!(it, Response::Block(_))).count()
}

fn signed_for(crews: &Crews) -> Option<Tick> {
    Some(crews.entry(0).annex.recorders.named().next()?.progress.as_ref()?.tick)
}

/// Returns the tick at which it is held.
fn run_until_held(crews: &mut Crews) -> u32 {
    crews.run_ms(14_000);
    let held = crews.entry(0).held_at(&crews.fixture.world).unwrap().0;
    assert!(crews.ticks().iter().all(|tick| *tick == held), "{:?}, not {held}", crews.ticks());
    held
}

#[test]
fn the_world_is_held_for_a_stopped_recorder_and_goes_on_with_its_next_receipt() {
    let mut crews = brief();
    let terms = name(&mut crews, 0, 10);
    let held = run_until_held(&mut crews);
    file(crews.fixture.receipt(&terms, Tick(held)), &mut crews);
    crews.run_ms(1_000);
    assert!(crews.ticks().iter().all(|tick| *tick > held));
}

#[test]
fn the_other_agencies_drop_a_dead_recorder_while_the_world_is_held_and_its_server_is_down() {
    let mut crews = brief();
    let terms = name(&mut crews, 0, 10);
    let held = run_until_held(&mut crews);
    crews.switch_off(0);
    for agency in 1..=3 {
        assert_eq!(last_tick(&crews), held);
        file(crews.fixture.filed(Filing::Drop(terms.id()), &[agency]), &mut crews);
        crews.run_ms(1_000);
    }
    assert!(last_tick(&crews) > held);
}

#[test]
fn a_dead_recorder_never_holds_the_world_beside_one_that_keeps_up() {
    let mut crews = brief();
    let (_dead, live) = (name(&mut crews, 0, 10), name(&mut crews, 4, 10));
    for _ in 0..25 {
        let tick = last_tick(&crews);
        file(crews.fixture.receipt(&live, Tick(tick)), &mut crews);
        assert!(last_tick(&crews) > tick && crews.node(5).clock().interrupted_at.is_none());
    }
}

/// For so many seconds, the recorder says that its region has halted at tick 10.
fn call_halted(crews: &mut Crews, terms: &RecorderTerms, seconds: u32) {
    for _ in 0..seconds {
        let tick = crews.entry(0).reached;
        let progress = RecorderProgress { tick, halted: [(ABROAD, Tick(10))].into() };
        file(crews.fixture.filed(Filing::Receipt(terms.id(), progress), &[0]), crews);
    }
}

#[test]
fn a_running_region_that_is_called_halted_holds_the_world_though_one_of_its_servers_is_silent() {
    let mut crews = brief();
    let terms = name(&mut crews, 0, 10);
    crews.switch_off(4);
    call_halted(&mut crews, &terms, 25);
    let held = crews.entry(0).held_at(&crews.fixture.world).unwrap().0;
    assert_eq!(last_tick(&crews), held);
    assert!((210..=240).contains(&held), "{held} is not a hold beyond the receipt");
    file(crews.fixture.receipt(&terms, Tick(held)), &mut crews);
    crews.run_ms(1_000);
    assert!(last_tick(&crews) > held);
}

#[test]
fn a_region_that_has_halted_holds_nothing_whatever_its_last_servers_show() {
    let mut crews = brief();
    let terms = name(&mut crews, 0, 10);
    (4..6).for_each(|server| crews.switch_off(server));
    call_halted(&mut crews, &terms, 25);
    assert!(last_tick(&crews) > 500 && crews.node(0).clock().interrupted_at.is_none());
}

#[test]
fn a_stopped_recorders_ticks_outlast_every_disk_and_a_seat() {
    let mut crews = brief();
    name(&mut crews, 0, 3_600);
    crews.run_ms(8_000);
    for server in 4..8 {
        crews.switch_off(server);
        crews.disk(server).files().clear();
        crews.switch_on(server);
        crews.run_ms(3_000);
        assert_eq!(keepers(&mut crews), 4);
    }
    crews.switch_on(SPARE);
    crews.reseat(0);
    crews.run_ms(5_000);
    crews.switch_off(4);
    assert_eq!(keepers(&mut crews), 4);
}

#[test]
fn a_group_that_is_cut_off_keeps_its_ticks_for_a_recorder_that_is_named_meanwhile() {
    let mut crews = Crews::with(|charter| {
        (charter.limits.keep_ticks, charter.limits.checkpoint_ticks) = (40, 50);
        charter.limits.checkpoint_delay_ticks = 20;
    });
    crews.run_split(1_000, 4..8);
    let terms = Fixture::recorder(0, &[ABROAD], 3_600);
    crews.submit(&Request::File(crews.fixture.filed(Filing::Name(terms), &[0, 1, 2])));
    crews.submit(&Request::Renew);
    crews.run_split(40_000, 4..8);
    assert_eq!(crews.entry(4).annex.recorders.named().count(), 0);
    let tick = crews.entry(0).annex.recorders.recorded(ABROAD).unwrap().next();
    crews.run_ms(3_000);
    crews.submit(&Request::Await { region: ABROAD, tick });
    assert_eq!(crews.run_ms(200).iter().filter(|it| matches!(it, Response::Block(_))).count(), 4);
}

#[test]
fn with_no_named_recorder_a_long_lease_keeps_no_more_than_the_ticks_of_one_entry() {
    let mut crews = Crews::with(|charter| {
        (charter.limits.keep_ticks, charter.limits.checkpoint_ticks) = (40, 50);
        charter.limits.checkpoint_delay_ticks = 20;
        (charter.limits.lease_s, charter.limits.outage_s) = (600, 3_600);
    });
    // An entry comes every sixth of the lease. The log is trimmed by checkpoints and segments.
    let kept_max = 100 * 20 + 200;
    crews.run_ms(115_000);
    for _ in 0..20 {
        crews.run_ms(5_000);
        let tick = Tick(last_tick(&crews) - kept_max);
        crews.submit(&Request::Await { region: ABROAD, tick });
        let answers = crews.run_ms(200);
        assert!(!answers.is_empty(), "nobody answers for {tick}");
        assert!(!answers.iter().any(|it| matches!(it, Response::Block(_))), "{tick} is still kept");
    }
}

#[test]
fn a_seat_that_never_hears_of_a_receipt_does_not_keep_it_out() {
    let mut crews = brief();
    let terms = name(&mut crews, 0, 3_600);
    let request = Request::File(crews.fixture.receipt(&terms, Tick(30)));
    crews.submit(&request);
    crews.switch_off_for(0, 1..4);
    crews.run_ms(8_000);
    assert_eq!(signed_for(&crews), Some(Tick(30)));
}

#[test]
fn a_proposer_cannot_forge_a_receipt() {
    let mut crews = brief();
    let terms = name(&mut crews, 0, 3_600);
    for is_forged in [true, false] {
        let mut signed = SignedFiling::clone(&crews.fixture.receipt(&terms, Tick(50)));
        if is_forged {
            signed.signatures = crews.fixture.receipt(&terms, Tick(10)).signatures.clone();
        }
        let agenda = Agenda { filings: vec![signed.into()], ..Agenda::default() };
        assert_eq!(is_prevoted(&mut crews, agenda), !is_forged);
    }
}

#[test]
fn a_proposer_cannot_forge_a_regions_header() {
    let mut crews = brief();
    name(&mut crews, 0, 3_600);
    for is_forged in [true, false] {
        let header = |tick| Header { region: ABROAD, last_tick: Tick(tick), ..Header::default() };
        let mut commit = crews.fixture.certify(header(20));
        if is_forged {
            commit.header = crews.fixture.certify(header(900)).header;
        }
        let unrecorded = Some(Frontier::Committed(commit.into()));
        assert_eq!(is_prevoted(&mut crews, Agenda { unrecorded, ..Agenda::default() }), !is_forged);
    }
}

fn is_prevoted(crews: &mut Crews, agenda: Agenda) -> bool {
    let (last, agenda) = (crews.entry(0).clone(), Agenda { time_us: crews.unix_us(), ..agenda });
    let proposal = crate::council::propose(crews, (&last, Round(0)), agenda);
    let mut is_prevoted = false;
    crews.run_screening(3_000, |_, _, message| {
        is_prevoted |= vote_in(message).is_some_and(|(it, _)| it.value == proposal.value);
        true
    });
    is_prevoted
}

#[test]
fn a_hold_that_outlasts_an_outage_is_not_lifted_by_a_resume_and_then_needs_one() {
    let mut crews =
        Crews::with(|charter| (charter.limits.lease_s, charter.limits.outage_s) = (5, 5));
    let terms = name(&mut crews, 0, 10);
    let held = run_until_held(&mut crews);
    for is_recorded in [false, true] {
        crews.run_ms(6_000);
        if is_recorded {
            file(crews.fixture.receipt(&terms, Tick(held)), &mut crews);
        }
        assert_eq!(last_tick(&crews), held);
        crews.change(ClockChange::Resume(None));
        crews.run_ms(1_000);
        assert_eq!(last_tick(&crews) > held, is_recorded);
    }
}
