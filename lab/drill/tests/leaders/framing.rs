//! An agency cannot get an honest leader deposed with its commands, even if its server helps.

use std::time::Duration;

use baton_group::{Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::PeerFrame;

use crate::{
    frame::{List, far, near, signed},
    net::{Net, TICK, default_quotas},
};

/// Server 0 runs the real node, but takes no part in the first round's prevotes.
fn run(net: &mut Net, time: Duration) {
    net.testnet.run_altering(time, |from, to, frame| {
        if (from == ServerId(0) || to == Link::Server(ServerId(0)))
            && let Ok(mut opened) = decode::<PeerFrame>(frame)
        {
            let is_first_prevote =
                |vote: Vote| (vote.kind, vote.round) == (VoteKind::Prevote, Round(0));
            opened.envelopes.retain(
                |it| !matches!(&it.message, Message::Vote(it) if is_first_prevote(it.vote)),
            );
            *frame = encode(&opened).into();
        }
    });
}

fn led_by(net: &Net, seat: u8) -> Vec<RegionId> {
    let replicas = net.node(1).status().replicas.into_iter();
    replicas.filter(|it| it.leader == Seat(seat)).map(|it| it.region).collect()
}

fn regions_led_by_the_liar(round_trip_ms: u64, strikes: bool) -> usize {
    let fixture = Fixture::with(4, 4, 1, |_, _| Vec::new(), default_quotas).solo();
    led_by(&frame_leaders(fixture, round_trip_ms, strikes), 0).len()
}

fn frame_leaders(fixture: Fixture, round_trip_ms: u64, strikes: bool) -> Net {
    let mut net = Net::new(fixture, round_trip_ms);
    run(&mut net, 100 * TICK + TICK / 25);
    let send = |net: &mut Net, lists: &[List]| {
        let Fixture { world, agency_keys, .. } = &net.fixture;
        for (to, request) in
            signed((world, &agency_keys[0], AgencyId(0)), lists).iter().filter(|_| strikes)
        {
            net.request(0, to.0, request);
        }
    };
    // Far servers take more strikes, between which the budgets must refill.
    for leader in [1, 2, 3].repeat(if round_trip_ms == 0 { 1 } else { 10 }) {
        let (servers, led) =
            ((ServerId(leader), ServerId(leader % 3 + 1)), led_by(&net, leader as u8));
        if round_trip_ms == 0 {
            let lists = near(servers, &led, net.present().next());
            send(&mut net, &lists);
            run(&mut net, 20 * TICK);
        } else {
            let [early, late] = far(servers, &led, net.present().plus(2));
            send(&mut net, &early);
            run(&mut net, TICK * 8 / 5);
            send(&mut net, &late);
            run(&mut net, 38 * TICK + TICK * 2 / 5);
        }
    }
    let blames: u64 = (1..=3).map(|server| net.took(server, Path::LeaderCensored)).sum();
    let (led, seconds) =
        ([0, 1, 2, 3].map(|seat| led_by(&net, seat).len()), net.present().0 / 20 - 5);
    println!(
        "round trip {round_trip_ms} ms, after {seconds} s: the seats lead {led:?} regions, {blames} blames"
    );
    net
}

#[test]
fn control_withholding_prevotes_wins_no_region() {
    assert_eq!(
        [0, 10, 30, 50].map(|round_trip_ms| regions_led_by_the_liar(round_trip_ms, false)),
        [4; 4]
    );
}

#[test]
fn commands_within_the_default_quotas_depose_no_honest_leader() {
    assert_eq!(
        [0, 10, 30, 50].map(|round_trip_ms| regions_led_by_the_liar(round_trip_ms, true)),
        [4; 4]
    );
}

#[test]
fn nor_do_they_depose_the_leader_of_a_shared_chain() {
    let led_honestly = |charter: &mut Charter| {
        default_quotas(charter);
        charter.regions.iter_mut().for_each(|region| region.first_leader = Seat(1));
    };
    let changes = [0, 10, 30, 50].map(|round_trip_ms| {
        let fixture = Fixture::with(4, 4, 1, |_, _| Vec::new(), led_honestly);
        frame_leaders(fixture, round_trip_ms, true).took(1, Path::LeaderChanged)
    });
    assert_eq!(changes, [0; 4]);
}
