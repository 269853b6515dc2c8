//! How the council puts amendments in order.

use std::sync::Arc;

use baton_group::{CouncilMessage, Message};
use baton_protocol::{
    Amendment, Bill, Clause, ClockChange::Pause, EditionId, Format, LinkEvent, Request, Seat,
    ServerId, encode, testing::Fixture,
};

use crate::{
    cluster::{CLIENT, HOME},
    crews::{BORDERING, Crews},
};

fn bill(crews: &Crews, clauses: Vec<Clause>) -> Bill {
    crews.fixture.bill(Amendment::to(crews.fixture.world.edition(), clauses), &[0, 1, 2, 3])
}

pub fn new_address(crews: &Crews, port: u16) -> Bill {
    bill(crews, vec![Clause::Address { server: ServerId(0), address: format!("127.0.0.3:{port}") }])
}

/// Gives this seat of both regions at home to its agency's other server. Its closings are at `height`.
fn reseating(crews: &Crews, seat: u8, height: u32) -> Bill {
    let (seat, server) = (Seat(seat), ServerId(u16::from(seat) + 4));
    let clauses = [HOME, BORDERING].map(|region| Clause::Reseat { region, seat, server });
    let mut bill = bill(crews, clauses.into());
    for closing in &mut bill.closings {
        let header = Fixture::header(closing.header.edition, closing.header.region, height);
        *closing = crews.fixture.certify(header).into();
    }
    bill
}

/// Returns a height that the new roster has passed.
fn amended_once() -> (Crews, u32) {
    let mut crews = Crews::new();
    crews.submit(&Request::Bill(reseating(&crews, 3, 0).into()));
    crews.run_ms(10_000);
    let height = crews.replica(0, HOME).height.0;
    crews.run_ms(1_000);
    (crews, height)
}

fn give(crews: &mut Crews, server: u16, bill: Bill) {
    let frame = encode(&Request::Bill(Arc::new(bill)));
    crews.testnet.deliver(ServerId(server), LinkEvent::Frame(CLIENT, frame.into()));
}

#[test]
fn a_world_of_format_9_takes_up_our_format_by_itself() {
    let mut crews = Crews::with(|charter| charter.format = Format(9));
    crews.run_ms(10_000);
    assert!(crews.node(0).world().edition().plays_format11());
    assert_eq!(crews.entry(7).enacted, EditionId(1));
    assert_eq!([HOME, BORDERING].map(|it| crews.replica(0, it).edition), [EditionId(1); 2]);
    crews.assert_level();
}

#[test]
fn amendments_are_enacted_in_a_pause_with_a_seat_dead() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_ms(1_000);
    crews.switch_off(1);
    let paused = crews.ticks();
    for n in 1..=4 {
        crews.submit(&Request::Bill(new_address(&crews, n).into()));
        crews.run_ms(2_000);
        assert_eq!(crews.entry(7).enacted, EditionId(n));
    }
    assert_eq!(crews.ticks(), paused);
}

#[test]
fn a_council_on_several_groups_enacts_without_the_first_region() {
    let mut crews = Crews::of_twelve(|_| {});
    (0..4).for_each(|server| crews.switch_off(server));
    crews.submit(&Request::Bill(new_address(&crews, 1).into()));
    crews.run_ms(8_000);
    assert_eq!(crews.fixture.world.edition().server(ServerId(0)).address, "127.0.0.3:1");
}

#[test]
fn one_of_four_rivals_is_enacted_though_each_seat_has_another() {
    let (mut crews, mut acts) = (Crews::new(), Vec::new());
    for seat in 0..4 {
        let rival = new_address(&crews, seat);
        give(&mut crews, seat, rival);
    }
    crews.run_screening(5_000, |_, _, message| {
        if let Message::Clock(news) = message {
            acts.extend(news.entry.as_ref().and_then(|it| it.entry.act.clone()));
        }
        true
    });
    acts.dedup();
    assert_eq!(acts, [crews.fixture.world.edition().enacted().unwrap().bill.clone()]);
}

/// No agency signs the closings, so one alone could otherwise make every round fail.
#[test]
fn a_client_that_gives_each_seat_other_closings_does_not_hold_the_council_up() {
    let (mut crews, height) = amended_once();
    for server in [0, 1, 2, 7] {
        let version = reseating(&crews, 2, height + u32::from(server));
        give(&mut crews, server, version);
    }
    crews.run_ms(500);
    assert_eq!(crews.entry(0).enacted, EditionId(2));
}

#[test]
fn a_bill_in_parts_is_enacted_only_once_it_is_whole_and_true() {
    let (mut crews, height) = amended_once();
    let whole = reseating(&crews, 2, height);
    let part = |n: usize| Bill { closings: vec![whole.closings[n].clone()], ..whole.clone() };
    let mut forged = part(1);
    Arc::make_mut(&mut forged.closings[0]).certificate.seals.pop();
    for part in [part(0), forged] {
        crews.tell(1, 0, HOME, Message::Council(CouncilMessage::Bill(part.into())));
    }
    for (n, enacted) in [(1, 1), (1, 1), (0, 1), (1, 2)] {
        give(&mut crews, 0, part(n));
        crews.run_ms(2_000);
        assert_eq!(crews.entry(0).enacted, EditionId(enacted));
    }
    assert_eq!(*crews.fixture.world.edition().enacted().unwrap().bill, whole.act());
}
