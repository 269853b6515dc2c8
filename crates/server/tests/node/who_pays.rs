//! Whoever sends a thing pays for it, never whoever it names (P7).

use crate::{
    cluster::*,
    requests::{answered, commands, is_served},
};

/// `CLIENT`'s agency is named in all of these, and `OTHER_AGENCY` has signed them.
fn forged(cluster: &Cluster, tick: u32) -> SignedCommands {
    commands(cluster, AgencyId(1), tick, 0)
}

/// Its question is answered at once, and so is a command for now and one for later.
#[track_caller]
fn assert_named_agency_is_served(cluster: &mut Cluster) {
    assert!(is_served(cluster, CLIENT));
    let now = cluster.status().tick.0;
    let all = [now + 1, now + 30].map(|tick| commands(cluster, AgencyId(0), tick, 7));
    cluster.request(CLIENT, Request::Commands(all.into()));
    assert_eq!(answered(cluster, 2_000), 2);
}

#[test]
fn forged_commands_cost_the_client_that_sent_them_whether_they_are_for_now_or_for_later() {
    for tick in [9, 30, 100] {
        let mut cluster = Cluster::new();
        cluster.request(OTHER_AGENCY, Request::Commands(vec![forged(&cluster, tick)]));
        let is_found_out = (0..500).any(|_| {
            cluster.run_ms(10);
            assert!(is_served(&mut cluster, CLIENT), "tick {tick}");
            !is_served(&mut cluster, OTHER_AGENCY)
        });
        assert!(is_found_out, "tick {tick}");
        assert_named_agency_is_served(&mut cluster);
    }
}

#[test]
fn commands_for_later_take_the_room_of_the_agency_that_sent_them() {
    let mut cluster = Cluster::new();
    let mut signed = forged(&cluster, 105);
    let mut long = Commands::clone(&signed.commands);
    long.list[0].order = Order::Entity(EntityId(0), Action::Set(vec![0; 200_000][..].into()));
    signed.commands = Hashed::new(long);
    for _ in 0..100 {
        cluster.request(OTHER_AGENCY, Request::Commands(vec![signed.clone()]));
        cluster.run_ms(20);
    }
    assert_named_agency_is_served(&mut cluster);
}

#[test]
fn an_agencys_true_commands_cost_whoever_passes_them_on() {
    let mut cluster = Cluster::new();
    let all = Vec::from_iter((0..2_000).map(|client| commands(&cluster, AgencyId(0), 9, client)));
    cluster.request(OTHER_AGENCY, Request::Commands(all));
    cluster.step();
    assert!(is_served(&mut cluster, CLIENT));
}

#[test]
fn forged_commands_cost_the_mate_that_forwarded_them() {
    let mut cluster = Cluster::new();
    cluster.tell(MATE, HOME, Message::Commands(forged(&cluster, 9)));
    assert!(!cluster.listens_to(MATE));
    assert!(cluster.listens_to(ServerId(0)), "it is a server of the agency that was named");
    assert_named_agency_is_served(&mut cluster);
}

#[test]
fn a_forged_vote_costs_its_sender_and_not_its_seat() {
    let mut cluster = Cluster::new();
    let (edition, kind) = (EditionId::FIRST, VoteKind::Prevote);
    let vote =
        Vote { edition, region: HOME, height: Height(9), round: Round(0), kind, value: None };
    let forged = SignedVote { seat: Seat(1), ..cluster.fixture.sign(Seat(2), vote) };
    cluster.tell(MATE, HOME, Message::Vote(forged));
    assert!(!cluster.listens_to(MATE) && cluster.listens_to(ServerId(1)));
    cluster.run_ms(500);
    assert!(cluster.me().node.status().evidence.is_empty());
}

#[test]
fn a_server_and_its_agencys_clients_do_not_pay_for_each_other() {
    let mut cluster = Cluster::new();
    cluster.answer_to(Link::Server(ServerId(0)), vec![0x7f; 9]);
    assert!(!cluster.listens_to(ServerId(0)) && is_served(&mut cluster, CLIENT));
    cluster.answer_to(OTHER_AGENCY, vec![0x7f; 9]);
    assert!(!is_served(&mut cluster, OTHER_AGENCY) && cluster.listens_to(ServerId(1)));
}
