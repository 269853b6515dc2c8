//! A copy of a command is for one stay of its entity, and may wait for it.

use baton_protocol::{Kind::*, Obstacle::*, Outcome::*, Rejection::*, *};

use crate::land::*;

fn set(byte: u8) -> Action {
    Action::Set([byte][..].into())
}

fn awaiting(land: &mut Land, from: RegionId, ticks: u32, action: Action) -> Command {
    land.command(Order::Awaiting { id: FIRST, from, until: land.now.plus(ticks), action })
}

/// Each answer of the region so far, with its tick and its command's number.
fn answers(land: &Land, region: RegionId) -> Vec<(u32, (u64, Outcome))> {
    land.seen(region, |event| match event {
        Event::Answered { command, outcome } => Some((command.number, *outcome)),
        _ => None,
    })
}

#[test]
fn a_pinned_copy_applies_only_to_a_stay_that_began_before_it() {
    let mut land = Land::new(&[eastbound(Vehicle, 5)]);
    assert_eq!(land.order(A, Order::Pinned(FIRST, set(1))), Applied(Some(FIRST)));
    land.run(3);
    let in_the_tick_of_arrival = land.command(Order::Pinned(FIRST, set(2)));
    assert_eq!(land.send(B, &in_the_tick_of_arrival), TryAgain(Missed));
    assert_eq!(land.send(B, &in_the_tick_of_arrival), TryAgain(Missed));
    let next = Command { valid_from: Tick(6), ..in_the_tick_of_arrival };
    assert_eq!(land.send(B, &next), Applied(Some(FIRST)));
    assert_eq!(land.send(B, &next), Rejected(Replayed));
}

#[test]
fn a_release_ends_a_pinned_copy_though_the_entity_is_refused_and_comes_back() {
    let mut land = Land::new(&[eastbound(Vehicle, 5)]);
    land.close(B, &[Vehicle]);
    let copy = land.command(Order::Pinned(FIRST, set(1)));
    land.run(10);
    assert_eq!((land.home(FIRST), land.send(A, &copy)), (Some(A), TryAgain(Missed)));
}

#[test]
fn a_pinned_copy_is_checked_like_any_command() {
    let mut land = Land::new(&[entity(Vehicle, metres(10, 10), Plan::Stop)]);
    let theirs = land.command(Order::Pinned(FIRST, set(1)));
    assert_eq!(land.send_as(A, 1, 1, &theirs), Rejected(WrongAgency));
    let named = Action::RetireSeen { region: A, tick: Tick(0), hops: 9 };
    assert_eq!(land.order(A, Order::Pinned(FIRST, named)), Rejected(Malformed));
    assert_eq!(land.order(B, Order::Pinned(FIRST, set(1))), TryAgain(NotHere));
    assert_eq!(land.order(A, Order::Pinned(SECOND, set(1))), Rejected(UnknownEntity));
    assert_eq!(land.order(A, Order::Pinned(FIRST, Action::Retire)), Applied(Some(FIRST)));
    assert_eq!(land.order(A, Order::Pinned(FIRST, set(1))), Rejected(Retired));
    let late = awaiting(&mut land, B, 50, set(1));
    assert_eq!(land.send(A, &late), Rejected(Retired));
}

#[test]
fn waiting_copies_apply_in_order_in_the_tick_in_which_their_entity_comes_in() {
    let mut land = Land::new(&[eastbound(Vehicle, 10)]);
    for (byte, after) in [(1, None), (2, Some(1))] {
        let copy = Command { after, ..awaiting(&mut land, A, 50, set(byte)) };
        assert_eq!(land.send(B, &copy), TryAgain(Awaited));
        assert_eq!(land.send(B, &copy), TryAgain(Busy), "it waits already");
    }
    land.run(60);
    assert_eq!(answers(&land, B)[4..], [1, 2].map(|number| (10, (number, Applied(Some(FIRST))))));
    assert_eq!(*land.entity(FIRST).attributes, [2]);
}

#[test]
fn a_copy_that_waits_for_another_agencys_entity_is_rejected_when_that_comes_in() {
    let mut land = Land::new(&[eastbound(Vehicle, 10)]);
    let copy = awaiting(&mut land, A, 20, set(1));
    assert_eq!(land.send_as(B, 1, 1, &copy), TryAgain(Awaited));
    land.run(30);
    assert_eq!(answers(&land, B)[1..], [(10, (1, Rejected(WrongAgency)))]);
    assert!(land.entity(FIRST).attributes.is_empty());
}

#[test]
fn a_copy_that_waits_takes_its_entity_from_any_side_and_one_that_has_just_come_in() {
    for ticks_on_the_way in [0, 12] {
        let mut land = Land::new(&[eastbound(Vehicle, 10)]);
        let copy = awaiting(&mut land, D, 20, set(1));
        land.run(ticks_on_the_way);
        land.send(B, &copy);
        land.run(30);
        assert_eq!(*land.entity(FIRST).attributes, [1]);
    }
}

#[test]
fn a_copy_waits_only_until_its_tick_and_in_format_9_only_for_the_neighbour_that_it_names() {
    for (format, from, agency, ticks) in [(9, D, 0, 20), (9, D, 1, 20), (9, A, 0, 9), (10, A, 0, 9)]
    {
        let mut land = Land::with(&[eastbound(Vehicle, 10)], |it| it.format = Format(format));
        let copy = awaiting(&mut land, from, ticks, set(1));
        land.send_as(B, agency, 1, &copy);
        land.run(30);
        assert_eq!(land.send_as(B, agency, 1, &copy), TryAgain(Missed));
        assert_eq!(
            answers(&land, B)[..2],
            [(1, (1, TryAgain(Awaited))), (ticks, (1, TryAgain(Missed)))]
        );
        assert!(land.entity(FIRST).attributes.is_empty());
    }
}

#[test]
fn a_client_can_stop_its_own_waits_and_no_others() {
    let mut land = Land::new(&[eastbound(Vehicle, 10)]);
    for client in [1, 1, 2] {
        let copy = awaiting(&mut land, A, 50, set(client));
        land.send_as(B, 0, client.into(), &copy);
    }
    let stop = land.command(Order::StopWaiting(FIRST));
    land.queue(B, 1, 2, &stop);
    land.send(B, &stop);
    land.run(10);
    let missed = |number| (4, (number, TryAgain(Missed)));
    assert_eq!(answers(&land, B)[3..], [missed(1), missed(2), (10, (3, Applied(Some(FIRST))))]);
}

#[test]
fn a_copy_can_wait_for_an_entity_to_come_back_from_a_refusal() {
    let mut land = Land::new(&[eastbound(Vehicle, 5)]);
    land.close(B, &[Vehicle]);
    land.run(3);
    let copy = awaiting(&mut land, B, 50, set(1));
    assert_eq!(land.send(A, &copy), TryAgain(Awaited));
    land.run(1);
    assert_eq!(answers(&land, A).last(), Some(&(6, (2, Applied(Some(FIRST))))));
}

#[test]
fn what_waits_is_bounded_for_each_agency_in_number_size_and_time() {
    let mut land = Land::new(&[entity(Vehicle, metres(10, 10), Plan::Stop)]);
    let too_large = Action::Set(vec![0; ATTRIBUTE_BYTES_MAX + 1][..].into());
    for (ticks, action) in [(COMMANDS_LIFETIME_TICKS + 1, set(1)), (50, too_large)] {
        let copy = Command { valid_until: Tick(999), ..awaiting(&mut land, A, ticks, action) };
        assert_eq!(land.send(B, &copy), Rejected(Malformed));
    }
    let copy = awaiting(&mut land, A, 50, set(1));
    (100..).take(WAITING_COMMANDS_MAX).for_each(|client| land.queue(B, 0, client, &copy));
    assert_eq!(land.send_as(B, 0, 1, &copy), TryAgain(Busy));
    assert_eq!(land.send_as(B, 1, 1, &copy), TryAgain(Awaited));
    land.run(50);
    let copy = awaiting(&mut land, A, 50, set(1));
    assert_eq!(land.send(B, &copy), TryAgain(Awaited));
}

#[test]
fn a_waiting_copy_outlasts_a_checkpoint_and_a_block_that_is_not_committed() {
    let mut land = Land::new(&[eastbound(Vehicle, 30)]);
    let copy = awaiting(&mut land, A, 50, set(1));
    land.send(B, &copy);
    while land.history[B.index()].last().unwrap().checkpoint.is_none() {
        land.run(1);
    }
    let bytes = land.history[B.index()].last().unwrap().checkpoint.clone().unwrap();
    let checkpoint: Checkpoint = decode(&bytes).unwrap();
    assert_eq!((checkpoint.appendix.waiting.0.len(), encode(&checkpoint)), (1, bytes.clone()));
    land.regions[B.index()] = restore(&land.fixture, B, &bytes);
    // Its wait would end in these ticks.
    let ticks = vec![TickInputs::default(); BLOCK_TICKS_MAX as usize];
    land.run(20 - land.now.0);
    land.regions[B.index()].stage(Seat(0), &block(ticks)).unwrap();
    land.run(20);
    assert_eq!(answers(&land, B)[1..], [(30, (1, Applied(Some(FIRST))))]);
}

#[test]
fn a_checkpoint_with_no_waiting_copy_has_only_one_encoding() {
    let bytes = encode(&Checkpoint::genesis(A, []));
    for tail in [&[1, 0, 0, 0, 0][..], &[0], &[1]] {
        assert!(decode::<Checkpoint>(&[&bytes, tail].concat()).is_err(), "{tail:?}");
    }
}
