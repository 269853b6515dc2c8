//! Peers say what they like about delay. Loopback has no queue, so all that the victim believes
//! comes from their stamps.

use std::time::{Duration, Instant};

use baton_protocol::{LinkEvent::*, *};
use baton_transport::now;

use crate::{MS, attacks::*, connect, peer, support::Member};

/// Polls the members for this long, and calls `between` after each round.
fn run(members: &mut [&mut Member], time: Duration, mut between: impl FnMut(&mut [&mut Member])) {
    let start = Instant::now();
    while start.elapsed() < time {
        members.iter_mut().for_each(|member| member.poll());
        between(members);
    }
}

/// The victim always has bulk for a client. Returns whether it comes to think that its link is full,
/// and then how many bytes it sends in a second.
fn sending_among(reporters: &[Party]) -> (bool, f64) {
    let (arena, mut victim) = Arena::with_victim();
    let mut client = connect(&arena, &mut victim, CLIENT);
    let Up(link) = victim.events[0] else { panic!("{:?}", victim.events) };
    reporters.iter().for_each(|party| arena.stamps(*party, 0, 300));
    let ups = |victim: &Member| victim.events.iter().filter(|it| matches!(it, Up(_))).count();
    crate::support::until(&mut [&mut victim, &mut client], |all| ups(all[0]) > reporters.len());
    let mut sent = 0;
    let mut offer = |all: &mut [&mut Member]| {
        all[1].events.clear();
        if all[0].endpoint.backlog(link) < 20_000 {
            all[0].endpoint.send(link, &[0; 10_000]);
            sent += 10_000;
        }
        sent
    };
    let (mut before, mut after) = (0, 0);
    run(&mut [&mut victim, &mut client], 1_000 * MS, |all| before = offer(all));
    let start = Instant::now();
    run(&mut [&mut victim, &mut client], 1_000 * MS, |all| after = offer(all));
    let is_full = victim.endpoint.full_links().iter().any(|(link, _)| *link == FullLink::Sending);
    (is_full, f64::from(after - before) / start.elapsed().as_secs_f64())
}

#[test]
fn one_agency_cannot_invent_a_queue_with_all_its_servers_and_two_are_believed() {
    assert!(!sending_among(&[peer(0), peer(1), peer(2)]).0);
    let (is_full, bytes_per_s) = sending_among(&[peer(0), Party::Server(HONEST)]);
    assert!(is_full && bytes_per_s < 80e3, "{bytes_per_s}");
}

#[test]
fn a_sender_that_does_not_pace_is_read_slowly_while_our_link_has_a_queue() {
    let (arena, mut victim) = Arena::with_victim();
    // Each of their stamps seems to have taken longer than the last.
    [peer(0), Party::Server(HONEST)].into_iter().for_each(|party| arena.stamps(party, 10, 0));
    arena.frames(CLIENT, 5_000);
    let is_full = |victim: &Member| {
        victim.endpoint.full_links().iter().any(|(link, _)| *link == FullLink::Receiving)
    };
    crate::support::until(&mut [&mut victim], |all| is_full(all[0]));
    run(&mut [&mut victim], 1_500 * MS, |all| all[0].events.clear());
    let start = now().steady;
    run(&mut [&mut victim], 1_000 * MS, |_| {});
    let bytes = victim.frames().iter().map(|frame| frame.len()).sum::<usize>() as f64;
    // A turn may take a third of a megabyte on credit. Unchecked, it would be read at 23 MB a second.
    assert!(bytes < 400e3 + 200e3 * (now().steady - start).as_secs_f64(), "{bytes}");
}
