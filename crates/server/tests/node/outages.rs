//! Servers that have seen different things of an outage.

use std::time::Duration;

use baton_group::ClockNews;
use baton_protocol::ClockChange::*;

use crate::{cluster::*, council::*, kept_schedules::far_behind};

/// Server 0 gets the last second's votes 50 s into an outage, and locks their blocks. No other saw that.
/// It returns after 70 s, with server 0 alone switched on.
fn outage_with_a_lone_witness() -> Council {
    let (mut council, mut delayed) = (Council::new(), Vec::new());
    council.testnet.run_altering(Duration::from_secs(1), |from, to, frame| {
        if to == Link::Server(ServerId(0)) {
            delayed.push((from, std::mem::replace(frame, encode(&PeerFrame::default()).into())));
        }
    });
    (1..8).for_each(|server| council.switch_off(server));
    council.run_ms(50_000);
    for (from, frame) in delayed {
        council.testnet.deliver(ServerId(0), LinkEvent::Frame(Link::Server(from), frame));
        council.run_ms(1);
    }
    council.run_ms(20_000);
    assert_eq!(council.node(0).clock().interrupted_at, None);
    council
}

/// With server 1 down, neither a block nor a resume can do without it.
#[test]
fn a_server_that_alone_saw_the_world_move_joins_an_interruption_and_its_resume() {
    let mut council = outage_with_a_lone_witness();
    (2..8).for_each(|server| council.switch_on(server));
    council.run_ms(5_000);
    let stops = [0, 2, 3].map(|server| council.node(server).clock().interrupted_at);
    assert!(stops[0].is_some() && stops == [stops[0]; 3], "{stops:?}");

    council.change(Resume(None));
    council.run_ms(1_200);
    assert_eq!(council.replica(0, HOME).tick.since(stops[0].unwrap()), 19);
}

/// Servers 1 and 5 are one agency's. Server 2 is as one that has just come back, and has yet to ask
/// the others.
#[test]
fn one_agency_and_a_server_that_is_just_back_cannot_talk_a_witness_into_an_interruption() {
    let mut council = outage_with_a_lone_witness();
    let holds = council.fixture.world.first_schedule().id();
    let mut say = |servers: &[u16], ask| {
        for server in servers {
            let news = ClockNews { holds, ask, ..Default::default() };
            council.tell(*server, 0, HOME, Message::Clock(news));
        }
        council.run_ms(500);
        council.node(0).clock().interrupted_at.is_some()
    };
    assert!((0..10).all(|_| !say(&[1, 5], true)));
    assert!((0..3).all(|_| !say(&[1, 2, 5], true)));
    assert!((0..3).any(|_| say(&[1, 2, 5], true)));
    assert!(!say(&[2], false));
}

/// Server 5 lies, and server 6 is as one that hears nobody. Neither is in the group of server 0, whose
/// blocks come seconds apart.
#[test]
fn a_liar_and_a_deaf_server_cannot_interrupt_a_world_that_is_behind_and_slow() {
    let mut council = far_behind();
    [5, 6].into_iter().for_each(|server| council.switch_off(server));
    council.testnet.one_way = Duration::from_millis(1_500);
    let holds = council.node(0).clock().agreed(&council.fixture.world).id();
    let before = council.replica(0, HOME).tick;
    for n in 0..900 {
        for server in [5, 6] {
            let news = ClockNews { holds, ask: true, ..Default::default() };
            council.tell(server, 0, HOME, Message::Clock(news));
        }
        council.run_ms(100);
        assert_eq!(council.node(0).clock().interrupted_at, None, "after {n}00 ms");
    }
    assert!(council.replica(0, HOME).tick > before);
}

/// Every server is off for longer than `outage_s`, and has then been on for three seconds.
fn outage(council: &mut Council) {
    (0..8).for_each(|server| council.switch_off(server));
    council.run_ms(70_000);
    (0..8).for_each(|server| council.switch_on(server));
    council.run_ms(3_000);
}

fn interrupted(council: &Council) -> usize {
    (0..8).filter(|server| council.node(*server).clock().interrupted_at.is_some()).count()
}

/// The group between the two is never on, so nobody passes word from the one to the other.
#[test]
#[should_panic(expected = "known issue M136")]
fn a_group_that_returns_while_all_its_neighbours_are_down_catches_up_with_a_world_that_runs() {
    let mut council = Council::with(|charter| {
        for n in 0..4 {
            let key = SecretKey::from_seed([50 + n; 32]).public();
            let address = format!("127.0.0.2:{n}");
            charter.servers.push(Server { agency: AgencyId(n.into()), key, address });
        }
        charter.regions[BORDERING.index()].servers = (9..13).map(ServerId).collect();
    });
    (0..4).for_each(|server| council.switch_off(server));
    council.run_ms(70_000);
    (0..4).for_each(|server| council.switch_on(server));
    let reached_abroad = council.replica(4, ABROAD).tick;
    assert!(reached_abroad > Tick(20 * 70));
    council.run_ms(20_000);
    let tick = council.replica(0, HOME).tick;
    assert!(tick > reached_abroad, "known issue M136: it still stands at tick {tick}");
}

#[test]
fn a_catch_up_that_is_planned_for_later_plays_nothing_before_its_time() {
    let mut council = Council::new();
    outage(&mut council);
    let stood = council.replica(0, HOME).tick;
    council.submit(&Request::Schedule(council.agreed(CatchUp, 30_000_000)));
    council.run_ms(29_900);
    assert_eq!(council.node(0).schedule().number(), 1);
    assert_eq!((interrupted(&council), council.replica(0, HOME).tick), (8, stood));
    council.run_ms(3_000);
    assert_eq!(interrupted(&council), 0);
    assert!(council.replica(0, HOME).tick.since(stood) > 20 * 100);
}

#[test]
fn a_catch_up_that_is_planned_for_later_excuses_no_outage_meanwhile() {
    let mut council = Council::new();
    council.submit(&Request::Schedule(council.agreed(CatchUp, 600_000_000)));
    council.run_ms(1_000);
    outage(&mut council);
    assert_eq!((council.node(0).schedule().number(), interrupted(&council)), (1, 8));
}

#[test]
fn a_catch_up_that_was_abandoned_is_refused_once_its_time_has_passed() {
    let mut council = Council::new();
    outage(&mut council);
    let abandoned = council.agreed(CatchUp, 3_000_000);
    council.run_ms(14_000);
    council.submit(&Request::Schedule(abandoned.clone()));
    (1..8).for_each(|server| council.offer(0, server, &abandoned));
    council.run_ms(3_000);
    assert_eq!((council.node(1).schedule().number(), interrupted(&council)), (0, 8));
}

#[test]
fn a_catch_up_that_a_resume_or_a_pause_has_overtaken_does_not_play_the_next_outage() {
    for is_interrupted in [true, false] {
        let mut council = Council::new();
        if is_interrupted {
            outage(&mut council);
        }
        council.submit(&Request::Schedule(council.agreed(CatchUp, 100_000_000)));
        let changes = if is_interrupted { &[Resume(None)][..] } else { &[Pause, Resume(None)] };
        for change in changes {
            council.run_ms(1_000);
            council.change(*change);
        }
        council.run_ms(1_000);
        outage(&mut council);
        council.run_ms(40_000);
        assert_eq!(interrupted(&council), 8);
    }
}
