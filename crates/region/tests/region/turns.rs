//! Commands that find their entity outside its region, before that tick's wakes have run.

use baton_protocol::{
    Action, Bulletin, EntityId, Event, Fix, KeyStep, Kind, Obstacle, Order, Outcome, Plan, Point,
    PositionReport, Status, Velocity,
};

use crate::land::{A, B, FIRST, Land, SECOND, WEST, eastbound, entity, metres};

const AT_THE_BORDER: Point = Point { x: 99_999, y: 50_000 };

fn drive_to(goal: Point) -> Action {
    Action::Drive { speed: 20_000, plan: Plan::Goto(goal) }
}

/// A bus with a rider, which reaches a severed border in the next tick.
fn about_to_be_held() -> Land {
    let rider = entity(Kind::Person, metres(95, 50), Plan::Stop);
    let mut land = Land::new(&[eastbound(Kind::Vehicle, 5), rider]);
    land.next[A.index()].forks.push(B);
    land.act(SECOND, Action::Board { vehicle: FIRST });
    land.run(3);
    land
}

/// A bus with a rider, which the next tick begins by reporting in the middle of B.
fn about_to_be_reported(closed: &[Kind]) -> Land {
    let mut land =
        Land::new(&[Kind::Vehicle, Kind::Person].map(|it| entity(it, metres(9, 50), Plan::Stop)));
    land.act(SECOND, Action::Board { vehicle: FIRST });
    land.close(B, closed);
    let (at, velocity, fix) = (metres(150, 50), Velocity::default(), Fix::at(land.now));
    let reports = vec![(FIRST, PositionReport { at, velocity, fix })];
    let command = land.command(Order::Bulletin(A, Bulletin { steps: Vec::new(), reports }.into()));
    land.queue(A, 0, 2, &command);
    land
}

/// Sends it again for as long as it is put off, as a client does.
fn insist(land: &mut Land, id: EntityId, action: &Action) {
    for _ in 0..3 {
        match land.attempt(id, action.clone()) {
            Outcome::TryAgain(Obstacle::Busy) => land.run(2),
            outcome => return assert_eq!(outcome, Outcome::Applied(Some(id))),
        }
    }
    panic!("it is put off for good");
}

#[test]
fn a_vehicle_that_is_turned_back_as_it_reaches_a_held_border_leaves_it() {
    for action in [drive_to(metres(10, 50)), Action::Steer(WEST)] {
        let mut land = about_to_be_held();
        land.act(FIRST, action);
        land.run(20);
        assert_eq!(land.entity(FIRST).status, Status::Free, "it stays held");
        assert!(land.position(FIRST).x < 81_000);
    }
}

#[test]
fn a_rider_who_gets_off_as_its_vehicle_reaches_a_held_border_stands_on_this_side() {
    for (id, action) in [(SECOND, Action::Alight), (FIRST, Action::Retire)] {
        let mut land = about_to_be_held();
        land.act(id, action);
        assert_eq!(land.position(SECOND), AT_THE_BORDER, "it waits to cross");
    }
}

#[test]
fn a_drive_in_the_tick_of_a_report_beyond_a_closed_border_starts_from_that_border() {
    let mut land = about_to_be_reported(&[Kind::Vehicle]);
    insist(&mut land, FIRST, &drive_to(metres(90, 50)));
    land.run(20);
    assert_eq!(land.entity(FIRST).status, Status::Free, "it stays refused");
    assert_eq!(land.position(FIRST), metres(90, 50));
}

#[test]
fn a_rider_who_gets_off_in_the_tick_of_a_report_stands_where_its_vehicle_got_to() {
    for (closed, place) in [(&[][..], metres(150, 50)), (&[Kind::Vehicle], AT_THE_BORDER)] {
        for (id, action) in [(SECOND, Action::Alight), (FIRST, Action::Retire)] {
            let mut land = about_to_be_reported(closed);
            insist(&mut land, id, &action);
            land.run(2);
            assert_eq!(land.position(SECOND), place, "it is inside the closure");
        }
    }
}

#[test]
fn a_stop_in_the_tick_of_a_report_beyond_an_open_border_leaves_the_vehicle_as_reported() {
    let mut land = about_to_be_reported(&[]);
    insist(&mut land, FIRST, &Action::Drive { speed: 0, plan: Plan::Stop });
    land.run(2);
    assert_eq!((land.home(FIRST), land.position(FIRST)), (Some(B), metres(150, 50)));
}

#[test]
fn a_removal_in_the_tick_of_a_report_leaves_the_riders_where_the_vehicle_was_reported() {
    let mut land = about_to_be_reported(&[]);
    for region in [A, B] {
        let steps = vec![KeyStep::Remove { id: FIRST, tick: land.now }];
        land.order(region, Order::Bulletin(region, Bulletin { steps, reports: Vec::new() }.into()));
    }
    let retirements = |region| land.seen(region, |it| (*it == Event::Retired(FIRST)).then_some(()));
    assert_eq!(retirements(A).len() + retirements(B).len(), 1);
    assert_eq!(land.position(SECOND), metres(150, 50));
}
