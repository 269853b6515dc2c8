//! When the lead moves from an honest server: its seat passes to a newcomer, or it is held up.

use std::{sync::Arc, time::Duration};

use baton_group::Path;

use crate::{cluster::*, crews::*};

const WITNESS: u16 = 1;

/// Server 0 leads two regions at a round trip of 30 ms, and is to give the spare its seat in this one.
fn leaving(region: RegionId) -> Crews {
    let mut crews = Crews::new();
    crews.testnet.one_way = Duration::from_millis(15);
    crews.run_ms(5_000);
    assert_eq!(crews.replica(WITNESS, region).leader, Seat(0));
    let clause = Clause::Reseat { region, seat: Seat(0), server: ServerId(SPARE) };
    let amendment = Amendment::to(crews.fixture.world.edition(), vec![clause]);
    crews.submit(&Request::Bill(Arc::new(crews.fixture.bill(amendment, &[0, 1, 2, 3]))));
    crews
}

fn handovers_and_failed_rounds(crews: &Crews) -> [u64; 2] {
    let took = |path| crews.node(WITNESS).paths().get(&path).copied().unwrap_or(0);
    [Path::HandedOver, Path::RoundFailed].map(took)
}

/// The newcomer has only one of the chain's regions, so it gets each block by fetching it.
#[test]
fn moving_the_leaders_seat_fails_no_round() {
    for region in [HOME, BORDERING] {
        let mut crews = leaving(region);
        crews.switch_on(SPARE);
        crews.run_ms(5_000);
        assert_eq!(crews.replica(WITNESS, region).edition, EditionId(1));
        assert_eq!(handovers_and_failed_rounds(&crews), [1, 0], "in region {region}");
    }
}

#[test]
fn the_lead_moves_only_once_for_a_newcomer_that_never_comes() {
    let mut crews = leaving(HOME);
    crews.run_ms(30_000);
    assert_eq!(handovers_and_failed_rounds(&crews), [1, 0]);
}

/// The leader gets no processor for 80 ms, from one of five moments of a tick. No frame is lost.
#[test]
#[should_panic(expected = "known issue K63")]
fn a_leader_that_is_held_up_once_for_a_moment_keeps_the_lead() {
    for phase_ms in (0..50).step_by(10) {
        let mut crews = Crews::new();
        let one_way = Duration::from_millis(15);
        crews.testnet.one_way = one_way;
        crews.run_ms(5_000 + phase_ms);
        assert_eq!(handovers_and_failed_rounds(&crews), [0, 0]);
        // What is sent to it from one way before it stops, until as long before it goes on, lies unread.
        let mut unread = Vec::new();
        let mut keep = |crews: &mut Crews, time| {
            crews.testnet.run_for(time, |from, to, frame| {
                let event = LinkEvent::Frame(Link::Server(from), frame.clone());
                unread.extend((to == Link::Server(ServerId(0))).then_some(event));
            });
        };
        keep(&mut crews, one_way);
        let leader = crews.testnet.machines[0].0.take();
        keep(&mut crews, Duration::from_millis(80) - one_way);
        crews.testnet.run_for(one_way, |_, _, _| {});
        crews.testnet.machines[0].0 = leader;
        unread.into_iter().for_each(|event| crews.testnet.deliver(ServerId(0), event));
        crews.run_ms(2_000);
        assert_eq!(handovers_and_failed_rounds(&crews), [0, 0], "known issue K63: the lead moves");
    }
}
