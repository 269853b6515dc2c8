//! A proven liar does not lead while a seat with a clean record can.

use baton_group::{Message, Path};
use baton_protocol::{testing::Fixture, *};

use crate::group::{Group, REGION};

/// Shows one server that a seat of the first region voted twice, long ago.
fn expose(group: &mut Group, seat: u8, (from, to): (u16, u16)) {
    let evidence = group.fixture.equivocation(Seat(seat));
    group.tell(from, to, REGION, vec![Message::Evidence(evidence)]);
}

#[test]
fn a_liar_is_passed_over_when_each_of_the_others_fails_in_turn() {
    for f in 1..=3 {
        let mut group = Group::new(Fixture::grid(1, 1, f));
        expose(&mut group, 0, (1, 2));
        group.run(5);
        for server in 1..=3 * u16::from(f) {
            assert_eq!(group.status(0).leader, Seat(server as u8));
            group.switch(server, false);
            group.run(60);
            assert!(group.keeps_time(0));
            group.switch(server, true);
            group.run(60);
        }
        assert_eq!(group.status(0).leader, Seat(1), "f = {f}");
    }
}

#[test]
fn a_group_goes_on_with_one_leader_when_all_its_seats_have_lied() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    for seat in 0..4 {
        expose(&mut group, seat, (1, 2));
        group.run(10);
    }
    let changes = group.status(0).leader_changes;
    group.run(100);
    assert!(group.keeps_time(0));
    assert_eq!(group.status(0).leader_changes, changes);
}

#[test]
fn liars_lead_while_the_one_clean_seat_is_down_and_give_way_when_it_returns() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    group.switch(3, false);
    group.run(30);
    (0..3).for_each(|seat| expose(&mut group, seat, (1, 2)));
    group.run(40);
    assert!(group.keeps_time(0) && group.took(0, Path::LiarPassedOver) == 0);
    group.switch(3, true);
    group.run(300);
    assert!(group.keeps_time(0));
    assert_eq!(group.status(0).leader, Seat(3));
}

#[test]
fn a_clean_seat_that_only_pretends_to_be_up_does_not_cost_a_lap_at_every_height() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    group.switch(3, false);
    (0..3).for_each(|seat| expose(&mut group, seat, (1, 2)));
    for _ in 0..150 {
        (0..3).for_each(|server| group.tell(3, server, REGION, Vec::new()));
        group.run(1);
    }
    assert!(group.keeps_time(0));
    assert_eq!(group.took(0, Path::LiarPassedOver), 3, "once for each liar, on one lap");
}

#[test]
fn a_conviction_outlives_a_restart_and_is_shown_again_to_an_empty_disk() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    expose(&mut group, 1, (0, 2));
    group.run(20);
    group.restart(2, false);
    group.run(20);
    group.restart(3, true);
    assert!(group.node(3).status().evidence.is_empty());
    group.testnet.deliver(ServerId(0), LinkEvent::Up(Link::Server(ServerId(3))));
    group.run(40);
    group.switch(0, false);
    group.run(40);
    assert!([2, 3].iter().all(|server| group.took(*server, Path::LiarPassedOver) > 0));
    assert_eq!(group.status(3).leader, Seat(2));
}

/// Three regions in a row. Server 0 sits in the first and the last, and leads the last.
fn three_in_a_row() -> Fixture {
    let key_of = |number: u16| SecretKey::from_seed([number as u8; 32]);
    let mut fixture = Fixture::with(
        3,
        1,
        1,
        |_, _| Vec::new(),
        |charter| {
            for number in 4..12 {
                let key = key_of(number).public();
                let (agency, address) = (AgencyId(number % 4), format!("127.0.0.1:{}", 1 + number));
                charter.servers.push(Server { agency, key, address });
            }
            charter.regions[1].servers = [4, 5, 6, 7].map(ServerId).into();
            charter.regions[2].servers = [0, 9, 10, 11].map(ServerId).into();
            charter.regions[2].first_leader = Seat(0);
        },
    );
    fixture.server_keys.extend((4..12).map(key_of));
    fixture
}

#[test]
fn a_lie_in_one_group_costs_the_lead_of_another_that_shares_no_other_server() {
    let mut group = Group::new(three_in_a_row());
    assert_eq!(group.status(9).leader, Seat(0));
    expose(&mut group, 0, (1, 2));
    // The liar would not pass it on.
    group.testnet.run_altering(10 * crate::group::TICK, |from, _, frame| {
        if from == ServerId(0) {
            let mut opened: baton_server::PeerFrame = decode(frame).unwrap();
            opened.envelopes.retain(|it| !matches!(it.message, Message::Evidence(_)));
            *frame = encode(&opened).into();
        }
    });
    assert_eq!(group.status(9).leader, Seat(3));
}

#[test]
fn a_lap_past_three_liars_costs_only_the_two_waits_for_the_clean_seat() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    (1..4).for_each(|seat| expose(&mut group, seat, (1, 2)));
    group.run(20);
    // It still seems to be up, as a leader that proposes nothing would.
    group.switch(0, false);
    group.run(3);
    assert_eq!((group.status(1).leader, group.status(1).tick), (Seat(1), group.present().minus(1)));
}

#[test]
fn a_liar_that_has_hidden_the_proof_from_itself_is_shown_it_again() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    expose(&mut group, 3, (1, 2));
    group.testnet.run_altering(10 * crate::group::TICK, |_, to, frame| {
        if to == Link::Server(ServerId(3)) {
            let mut opened: baton_server::PeerFrame = decode(frame).unwrap();
            opened.envelopes.retain(|it| !matches!(it.message, Message::Evidence(_)));
            *frame = encode(&opened).into();
        }
    });
    assert!(group.node(3).status().evidence.is_empty());
    group.run(30);
    assert_eq!(group.node(3).status().evidence.len(), 1);
}

#[test]
fn a_leader_that_is_ignored_for_a_forgery_is_not_waited_for() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    group.run(5);
    let rejoin = Message::Rejoin(Rejoin { seat: Seat(4), nonce: Hash::ZERO });
    (1..4).for_each(|mate| group.tell(0, mate, REGION, vec![rejoin.clone()]));
    group.testnet.run_for(crate::group::TICK * 11 / 10, |_, _, _| {});
    assert_eq!((group.status(1).leader, group.status(1).tick), (Seat(1), group.present()));
}

#[test]
fn a_failed_leaders_regions_go_to_all_its_mates() {
    let first_seat_leads = |charter: &mut Charter| {
        charter.regions.iter_mut().for_each(|region| region.first_leader = Seat(0));
    };
    let mut group = Group::new(Fixture::with(6, 1, 1, |_, _| Vec::new(), first_seat_leads).solo());
    group.switch(0, false);
    group.run(5);
    let leaders = group.node(1).status().replicas.into_iter().map(|replica| replica.leader.0);
    assert_eq!(Vec::from_iter(leaders), [1, 2, 3, 1, 2, 3]);
}

#[test]
fn a_proof_goes_to_the_liars_mates_at_once_and_its_conviction_to_other_servers_in_an_entry() {
    let mut group = Group::new(three_in_a_row());
    let knows = |group: &Group, server| !group.node(server).status().evidence.is_empty();
    expose(&mut group, 0, (1, 2));
    group.testnet.run_for(std::time::Duration::from_millis(1), |_, _, _| {});
    assert!(knows(&group, 3) && !knows(&group, 4));
    group.run(4);
    let (world, clock) = (&group.fixture.world, group.node(4).clock());
    let logged = clock.entry(world).annex.convictions.standing(world);
    assert_eq!(Vec::from_iter(logged.map(|it| it.server)), [ServerId(0)]);
}
