//! Changes of the clock that the council finishes after their time.

use baton_group::{ClockNews, CouncilMessage};
use baton_protocol::ClockChange::{Pause, Resume, Step};

use crate::{cluster::*, council::vote_in, crews::*};

const FASTER: ClockChange = ClockChange::Speed(Speed::FASTEST);

/// The seats are locked on the entry, and get each other's precommits only five seconds later.
fn stall(crews: &mut Crews, change: ClockChange) {
    crews.change(change);
    crews.run_screening(5_000, |_, _, it| {
        vote_in(it).is_none_or(|it| it.0.kind != VoteKind::Precommit)
    });
}

#[test]
fn a_change_of_speed_that_the_council_finishes_late_retimes_no_tick_that_was_played() {
    let mut crews = Crews::new();
    stall(&mut crews, FASTER);
    let played = crews.replica(4, ABROAD).tick;
    let due = crews.node(4).schedule().due(played);
    crews.run_ms(1_000);
    assert_eq!(crews.entry(4).motions, 1);
    assert_eq!(crews.node(4).schedule().due(played), due);
    assert_eq!(crews.node(4).schedule().speed_at(played.plus(50)), Speed::FASTEST);
}

#[test]
fn a_late_resume_or_step_begins_afresh_though_every_seat_restarts_as_it_is_put_off() {
    for (change, ticks) in [(Resume(None), None), (Step(20), Some(20))] {
        let mut crews = Crews::new();
        crews.change(Pause);
        crews.run_ms(1_000);
        let stop = crews.replica(4, ABROAD).tick;
        stall(&mut crews, change);
        let late = crews.entry(0).height.next();
        crews.run_screening(3_000, |_, _, it| {
            vote_in(it).is_none_or(|it| it.0.height == late || it.0.kind != VoteKind::Precommit)
        });
        crews.switch_off_for(100, 0..4);
        let back_us = crews.unix_us();
        crews.run_ms(8_000);
        let schedule = crews.node(4).schedule();
        assert_eq!(schedule.tick_at(back_us), stop);
        assert_eq!(schedule.last_tick(), ticks.map(|it| stop.plus(it)));
        crews.assert_level();
    }
}

/// Only seat 0 gets the precommits, and tells the east. The other seats hear of the clock from nobody.
#[test]
fn a_change_that_one_seat_finished_in_time_is_not_put_off() {
    let mut crews = Crews::new();
    crews.change(ClockChange::Speed(Speed::times(2.0).unwrap()));
    crews.run_screening(3_000, |_, to, it| {
        let is_precommit = vote_in(it).is_some_and(|it| it.0.kind == VoteKind::Precommit);
        !(1..4).contains(&to) || !(is_precommit || matches!(it, Message::Clock(_)))
    });
    let timely = crews.entry(4).schedule.clone();
    assert_eq!((timely.number(), crews.entry(1).motions), (1, 0));
    crews.switch_off(0);
    crews.run_ms(5_000);
    assert_eq!(crews.entry(1).schedule, timely);
}

#[test]
#[should_panic(expected = "known issue M800")]
fn a_lying_seat_cannot_put_a_late_change_in_force() {
    let (mut crews, mut entry) = (Crews::new(), None);
    stall(&mut crews, FASTER);
    let played = crews.replica(4, ABROAD).tick;
    let due = crews.node(4).schedule().due(played);
    crews.run_screening(400, |_, _, it| {
        if let Message::Council(CouncilMessage::Withheld(certified)) = it {
            entry = Some(certified.clone());
        }
        true
    });
    assert!(entry.is_some());
    crews.tell(0, 1, HOME, Message::Clock(ClockNews { entry, ..Default::default() }));
    crews.run_ms(1_000);
    assert_eq!(crews.node(4).schedule().due(played), due, "known issue M800: the clock leaps");
}
