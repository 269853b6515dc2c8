//! A region goes by the agencies of the edition that it has adopted, whatever its server has heard of.

use baton_protocol::{
    Action, Agency, AgencyId, AmendingStep, Changes, Clause, EditionId, EntityId, Event, Inputs,
    Kind, Obstacle, Order, Outcome, Plan, Quotas, Rejection, Seat, SecretKey, Spawn, TickInputs,
    decode,
};
use baton_region::InvalidBlock;

use crate::land::{A, B, C, D, EAST, FIRST, Land, block, eastbound, metres};

const PARKS: u16 = 4;

pub fn admission() -> Clause {
    let key = SecretKey::from_seed([60; 32]).public();
    Clause::Admit(Agency { name: "parks".into(), key, quotas: Quotas::DEFAULT })
}

fn order(land: &mut Land, agency: u16, order: Order) -> Outcome {
    let command = land.command(order);
    land.send_as(A, agency, 1, &command)
}

fn spawn(land: &mut Land, agency: u16) -> Result<EntityId, Outcome> {
    let truck =
        Spawn::unlabelled(Kind::Vehicle, metres(98, 50), 0, Plan::Coast(EAST), Default::default());
    match order(land, agency, Order::Spawn(truck.into())) {
        Outcome::Applied(Some(born)) => Ok(born),
        other => Err(other),
    }
}

#[test]
fn a_quota_changes_with_the_adopting_block_and_a_lower_one_costs_no_entity() {
    let mut land = Land::with_default_quotas(&[]);
    let at_most = |entities_max| {
        [Clause::Quotas { agency: AgencyId(0), quotas: Quotas { entities_max, ..Quotas::DEFAULT } }]
    };
    let lowered = land.enact(&at_most(1));
    let born = [(); 2].map(|()| spawn(&mut land, 0).unwrap());
    land.adopt(lowered, &[A]);
    let raised = land.enact(&at_most(3));
    assert_eq!(spawn(&mut land, 0), Err(Outcome::Rejected(Rejection::OverQuota)));
    land.adopt(raised, &[A]);
    spawn(&mut land, 0).unwrap();
    assert_eq!(born.map(|id| land.home(id)), [Some(A); 2]);
}

#[test]
fn an_entity_waits_at_the_border_of_a_region_that_has_yet_to_admit_its_agency() {
    let mut land = Land::new(&[]);
    let admitted = land.enact(&[admission()]);
    land.adopt(admitted, &[A]);
    let truck = spawn(&mut land, PARKS).unwrap();
    let drive = Action::Drive { speed: 20_000, plan: Plan::Route(vec![metres(150, 50)].into()) };
    order(&mut land, PARKS, Order::Entity(truck, drive));
    land.run(15);
    assert_eq!(land.home(truck), Some(A));
    land.adopt(admitted, &[B]);
    land.run(60);
    assert_eq!(land.home(truck), Some(B));
}

#[test]
fn an_heir_commands_the_estate_from_the_adopting_block_on_and_nobody_else_does() {
    let mut land = Land::new(&[]);
    land.adopt(land.enact(&[admission()]), &[A, B, C, D]);
    let truck = spawn(&mut land, PARKS).unwrap();
    let expelled = land.enact(&[Clause::Expel { agency: AgencyId(PARKS), heir: AgencyId(1) }]);
    let obeys = |land: &mut Land, agency| {
        let outcome = order(land, agency, Order::Entity(truck, Action::Steer(EAST)));
        outcome != Outcome::Rejected(Rejection::WrongAgency)
    };
    assert_eq!([PARKS, 1, 2].map(|agency| obeys(&mut land, agency)), [true, false, false]);
    land.adopt(expelled, &[A]);
    assert_eq!([1, 2].map(|agency| obeys(&mut land, agency)), [true, false]);
    let command = land.command(Order::Entity(truck, Action::Retire));
    land.queue(A, PARKS, 1, &command);
    let staged = land.regions[A.index()].stage(Seat(0), &block([land.next[A.index()].clone()]));
    assert_eq!(staged.err(), Some(InvalidBlock::NoSuchAgency(AgencyId(PARKS))));
}

#[test]
fn a_command_that_waits_for_its_entity_does_not_outlive_its_key() {
    for (agency, outcome) in
        [(0, Outcome::TryAgain(Obstacle::Missed)), (1, Outcome::Applied(Some(FIRST)))]
    {
        let mut land = Land::new(&[eastbound(Kind::Vehicle, 5)]);
        let (until, action) = (land.now.plus(10), Action::Retire);
        let command = land.command(Order::Awaiting { id: FIRST, from: A, until, action });
        land.queue(B, 0, 1, &command);
        let (agency, key) = (AgencyId(agency), SecretKey::from_seed([60; 32]).public());
        land.adopt(land.enact(&[Clause::Rekey { agency, key }]), &[B]);
        land.run(12);
        let answers = land.seen(B, |event| match event {
            Event::Answered { outcome, .. } => Some(*outcome),
            _ => None,
        });
        assert_eq!(answers.last().map(|it| it.1), Some(outcome));
    }
}

#[test]
fn a_key_that_is_retired_without_a_tick_loses_its_waiting_commands_in_the_next() {
    let mut land = Land::new(&[eastbound(Kind::Vehicle, 5)]);
    let (until, action) = (land.now.plus(10), Action::Retire);
    let command = land.command(Order::Awaiting { id: FIRST, from: A, until, action });
    land.queue(B, 0, 1, &command);
    land.run(1);
    let rekey = Clause::Rekey { agency: AgencyId(0), key: SecretKey::from_seed([61; 32]).public() };
    let amendments = [land.enact(&[rekey]), land.enact(&[admission()])];
    let region = &mut land.regions[B.index()];
    let played = region.tip();
    for amendment in amendments {
        let inputs = Inputs { amending: Some(AmendingStep::Adopt(amendment)), ..Inputs::default() };
        let staged = region.stage(Seat(0), &inputs).unwrap();
        assert_eq!((staged.header.parent, staged.header.last_tick), (played.hash, played.tick));
        assert!(decode::<Changes>(&staged.changes).unwrap().is_empty() && !region.pin());
        region.commit();
    }
    let next = region.stage(Seat(0), &block([TickInputs::default()])).unwrap();
    assert_eq!((next.header.parent, next.header.terms()), (played.hash, EditionId(2)));
    let missed = Outcome::TryAgain(Obstacle::Missed);
    let is_dismissal =
        |it: &Event| matches!(it, Event::Answered { outcome, .. } if *outcome == missed);
    assert!(decode::<Changes>(&next.changes).unwrap()[0].iter().any(is_dismissal));
}

#[test]
fn a_borrowers_command_does_not_apply_again_once_it_is_the_heir() {
    let mut land = Land::new(&[]);
    land.adopt(land.enact(&[admission()]), &[A, B, C, D]);
    let truck = spawn(&mut land, PARKS).unwrap();
    order(&mut land, PARKS, Order::Entity(truck, Action::Offer(AgencyId(1))));
    order(&mut land, 1, Order::Entity(truck, Action::Accept));
    let steer = land.command(Order::Pinned(truck, Action::Steer(EAST)));
    assert_eq!(land.send_as(A, 1, 1, &steer), Outcome::Applied(Some(truck)));
    land.adopt(land.enact(&[Clause::Expel { agency: AgencyId(PARKS), heir: AgencyId(1) }]), &[A]);
    assert_eq!(land.send_as(A, 1, 1, &steer), Outcome::Rejected(Rejection::Replayed));
}

#[test]
fn an_offer_by_the_borrowers_heir_ends_the_loan_and_its_invitation() {
    let mut land = Land::new(&[]);
    land.adopt(land.enact(&[admission()]), &[A, B, C, D]);
    let truck = spawn(&mut land, 1).unwrap();
    order(&mut land, 1, Order::Entity(truck, Action::Offer(AgencyId(PARKS))));
    for action in [Action::Accept, Action::Invite(Some(AgencyId(3)))] {
        order(&mut land, PARKS, Order::Entity(truck, action));
    }
    land.adopt(land.enact(&[Clause::Expel { agency: AgencyId(PARKS), heir: AgencyId(1) }]), &[A]);
    assert_eq!(land.entity(truck).invited, Some(AgencyId(3)));
    order(&mut land, 1, Order::Entity(truck, Action::Offer(AgencyId(2))));
    assert_eq!((land.entity(truck).lent_to(), land.entity(truck).invited), (None, None));
}
