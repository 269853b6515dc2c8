//! Agency 0 lends the first entity to agency 1.

use baton_protocol::{
    Action, AgencyId, Command, FORMAT, Format, Kind, Obstacle, Order, Outcome, Plan, Rejection,
    Status,
};

use crate::land::{A, B, EAST, FIRST, Land, SECOND, entity, metres};

const LENDER: u16 = 0;
const BORROWER: u16 = 1;
const OFFER: Action = Action::Offer(AgencyId(BORROWER));
const APPLIED: Outcome = Outcome::Applied(Some(FIRST));
const WRONG_AGENCY: Outcome = Outcome::Rejected(Rejection::WrongAgency);

fn parked() -> Land {
    Land::new(&[Kind::Vehicle, Kind::Person].map(|kind| entity(kind, metres(95, 50), Plan::Stop)))
}

fn does(land: &mut Land, agency: u16, action: Action) -> Outcome {
    let command = land.command(Order::Entity(FIRST, action));
    land.send_as(land.home(FIRST).unwrap(), agency, 1, &command)
}

fn lent() -> Land {
    let mut land = parked();
    land.act(SECOND, Action::Board { vehicle: FIRST });
    land.act(FIRST, OFFER);
    assert_eq!(does(&mut land, BORROWER, Action::Accept), APPLIED);
    land
}

fn commanders(land: &mut Land) -> Vec<u16> {
    (0..3).filter(|agency| does(land, *agency, Action::Steer(EAST)) == APPLIED).collect()
}

#[test]
fn command_passes_only_with_an_offer_and_its_acceptance_and_either_side_ends_that() {
    let mut land = parked();
    for recaller in [LENDER, BORROWER] {
        assert_eq!(does(&mut land, BORROWER, Action::Accept), WRONG_AGENCY);
        land.act(FIRST, OFFER);
        assert_eq!([LENDER, 2].map(|it| does(&mut land, it, Action::Accept)), [WRONG_AGENCY; 2]);
        assert_eq!(commanders(&mut land), [LENDER]);
        assert_eq!(does(&mut land, BORROWER, Action::Accept), APPLIED);
        assert_eq!(commanders(&mut land), [BORROWER]);
        assert_eq!(
            [2, recaller].map(|it| does(&mut land, it, Action::Recall)),
            [WRONG_AGENCY, APPLIED]
        );
        assert_eq!(commanders(&mut land), [LENDER]);
    }
    assert!(land.entity(FIRST).extras.is_empty());
}

#[test]
fn a_loan_crosses_a_border_and_the_lenders_riders_are_no_guests() {
    let mut land = lent();
    does(&mut land, BORROWER, Action::Drive { speed: 20_000, plan: Plan::Coast(EAST) });
    land.run(15);
    assert_eq!(does(&mut land, BORROWER, Action::SetDown), APPLIED);
    assert_eq!((land.home(SECOND), land.entity(SECOND).status), (Some(B), Status::Aboard(FIRST)));
    assert_eq!(commanders(&mut land), [BORROWER]);
}

#[test]
fn a_borrower_can_neither_retire_the_entity_nor_lend_it_on() {
    let mut land = lent();
    let as_seen = Action::RetireSeen { region: A, tick: land.now, hops: 0 };
    for action in [Action::Retire, as_seen, Action::Offer(AgencyId(2))] {
        assert_eq!(does(&mut land, BORROWER, action), WRONG_AGENCY);
    }
}

/// It poses as the lender's client and as the merged counter, and takes every counter that it can.
#[test]
fn a_borrower_cannot_hold_up_a_recall() {
    for number in [1, u64::MAX] {
        let mut land = lent();
        let steer = Command { number, ..land.command(Order::Entity(FIRST, Action::Steer(EAST))) };
        (1..100).chain([u64::MAX]).for_each(|client| land.queue(A, BORROWER, client, &steer));
        assert_eq!(land.send_as(A, BORROWER, 100, &steer), Outcome::TryAgain(Obstacle::Busy));
        let anew = Command { number: 1, order: Order::Entity(FIRST, Action::Recall), ..steer };
        assert_eq!(land.send_as(A, LENDER, 2, &anew), APPLIED);
        assert_eq!(commanders(&mut land), [LENDER]);
    }
}

fn pinned(land: &mut Land, action: Action) -> Command {
    land.command(Order::Pinned(FIRST, action))
}

#[test]
fn a_borrowers_repeat_is_known_for_one_after_a_recall() {
    let mut land = lent();
    let steer = pinned(&mut land, Action::Steer(EAST));
    assert_eq!(land.send_as(A, BORROWER, 1, &steer), APPLIED);
    land.act(FIRST, Action::Recall);
    assert_eq!(land.send_as(A, BORROWER, 1, &steer), Outcome::Rejected(Rejection::Replayed));
}

#[test]
fn a_borrower_cannot_pose_as_the_next_ones_client() {
    let mut land = lent();
    let steer = Command { number: u64::MAX, ..pinned(&mut land, Action::Steer(EAST)) };
    assert_eq!(land.send_as(A, BORROWER, 1, &steer), APPLIED);
    land.act(FIRST, Action::Recall);
    land.act(FIRST, Action::Offer(AgencyId(2)));
    assert_eq!(does(&mut land, 2, Action::Accept), APPLIED);
}

#[test]
fn a_borrowers_invitation_ends_with_the_loan_but_for_blocks_of_format_9() {
    let guests = Some(AgencyId(2));
    for (format, left) in [(Format(9), guests), (FORMAT, None)] {
        let bus = entity(Kind::Vehicle, metres(95, 50), Plan::Stop);
        let mut land = Land::with(&[bus], |charter| charter.format = format);
        for action in [Action::Invite(guests), OFFER, Action::Recall, OFFER] {
            land.act(FIRST, action);
        }
        assert_eq!(land.entity(FIRST).invited, guests, "an offer's end leaves it");
        for action in [Action::Accept, Action::Invite(guests), Action::Recall] {
            assert_eq!(does(&mut land, BORROWER, action), APPLIED);
        }
        assert_eq!(land.entity(FIRST).invited, left);
    }
}
