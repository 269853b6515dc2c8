//! Agencies send long lists, and one honest server has a small link that
//! `docs/design/protocol.md` still calls sound.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use baton_group::{Envelope, Message};
use baton_protocol::{testing::Fixture, *};
use baton_server::PeerFrame;
use baton_setup::fit_to_links;

use crate::{
    meddler::{AT_ONCE, Filter, link, meddle, open},
    net::{Net, TICK, assert_within, default_quotas, padding},
};

const LEADER: u16 = 0;
const WITNESS: u16 = 1;
const STARVED: u16 = 2;
/// 20 Mbit/s.
const SMALL_BYTES_PER_MS: usize = 2_500;
/// 50 Mbit/s, which `docs/sizing.md` demands.
const DEMANDED_BYTES_PER_MS: usize = 6_250;
const LIST_BYTES: usize = 250_000;

fn calm(regions: u16, f: u8) -> Net {
    let mut net = Net::new(Fixture::with(regions, 1, f, |_, _| Vec::new(), default_quotas), 30);
    net.run(40 * TICK);
    net
}

fn leader_changes(net: &Net) -> u64 {
    net.node(WITNESS).status().replicas.iter().map(|replica| replica.leader_changes).sum()
}

/// Each agency gives these servers a list for each of the regions in turn, one in every `ticks`.
fn send_lists(
    net: &mut Net,
    (agencies, to): (&[u16], &[u16]),
    regions: &[RegionId],
    ticks: u32,
    seconds: u32,
) {
    for region in regions.iter().cycle().take((20 * seconds / ticks) as usize) {
        for agency in agencies {
            let list = net.sign(*agency, *region, net.present().next(), padding(LIST_BYTES));
            to.iter().for_each(|server| net.submit(*server, &list));
            net.run(ticks * TICK / agencies.len() as u32);
        }
    }
}

/// It hears no proposal, and so votes for no block whenever a height is slow.
fn deaf_to_proposals() -> Filter {
    Box::new(|_, _, envelope| match &envelope.message {
        Message::Vote(signed) if matches!(signed.vote.kind, VoteKind::Proposal { .. }) => None,
        _ => AT_ONCE,
    })
}

/// The leader has to send each list to every mate, which holds its block up.
#[test]
fn long_lists_that_only_an_honest_leader_was_given_fail_no_round() {
    let lag = |(liars, bytes_per_ms): (&[u16], usize)| {
        let mut net = calm(1, liars.len() as u8);
        meddle(&mut net, LEADER, open(), link(bytes_per_ms));
        liars.iter().for_each(|liar| meddle(&mut net, *liar, deaf_to_proposals(), open()));
        send_lists(&mut net, (liars, &[LEADER]), &[RegionId(0)], 4, 30);
        net.lag_ms_with_no_failed_round()
    };
    let cases: [(&[u16], _); 4] =
        [(&[3], 2_100), (&[3], 4_000), (&[5, 6], 2_100), (&[5, 6], 4_000)];
    assert_within(cases.map(lag), [273, 160, 1_132, 476]);
}

/// Each of nine mates must be sent all that the leader names at once.
#[test]
fn long_lists_for_several_regions_at_once_fail_no_round_in_a_group_of_ten() {
    let mut net = calm(21, 3);
    meddle(&mut net, LEADER, open(), link(2_100));
    // The first leaves just room for a second in the burst.
    for (region, bytes) in [(0, 120_000), (10, LIST_BYTES), (20, LIST_BYTES)] {
        let list = net.sign(9, RegionId(region), net.present().next(), padding(bytes));
        net.submit(LEADER, &list);
    }
    net.run(60 * TICK);
    assert_within([net.lag_ms_with_no_failed_round()], [784]);
}

/// Simulator seed 1000000031835.
#[test]
fn a_leader_that_names_a_list_and_never_sends_it_holds_a_group_of_ten_up_for_under_two_seconds() {
    let mut net = calm(1, 3);
    let says: Filter = Box::new(|_, _, envelope| match envelope.message {
        Message::Wanted(_) | Message::Block { .. } | Message::Commands(_) => None,
        _ => AT_ONCE,
    });
    meddle(&mut net, LEADER, open(), says);
    let list = net.sign(LEADER, RegionId(0), net.present().next(), padding(1));
    net.submit(LEADER, &list);
    net.run(40 * TICK);
    assert_eq!(leader_changes(&net), 1);
}

/// For 15 s an agency gives lists to all servers but the one on the small link, in the regions that two
/// others lead. So that one must ask for them all.
fn starve(regions: u16, ticks: u32) -> Net {
    let mut net = calm(regions, 1);
    meddle(&mut net, STARVED, link(SMALL_BYTES_PER_MS), open());
    let attacked = Vec::from_iter((0..regions).filter(|region| region % 4 < 2).map(RegionId));
    send_lists(&mut net, (&[3], &[0, 1, 3]), &attacked, ticks, 15);
    net
}

#[test]
fn long_lists_that_fill_a_sound_link_depose_no_honest_leader() {
    assert_eq!(leader_changes(&starve(8, 2)), 0, "honest leaders were deposed");
}

/// How many ticks the starved server is behind, in the worst of its regions.
fn lag(net: Net) -> u32 {
    lag_of(STARVED, net)
}

fn lag_of(server: u16, mut net: Net) -> u32 {
    let mut oldest = None;
    net.request(server, server, &Request::Status);
    net.testnet.run_for(TICK, |_, to, frame| {
        if let (Link::Client { .. }, Ok(Response::Status(status))) = (to, decode(frame)) {
            oldest = status.replicas.iter().map(|replica| replica.tick).min();
        }
    });
    net.present().since(oldest.expect("it answers"))
}

#[test]
fn a_replica_keeps_up_though_long_lists_fill_its_link() {
    let lag = lag(starve(16, 1));
    assert!(lag <= 20, "it is {lag} ticks behind");
}

/// Agency 3 gives a list to all servers but the starved one. Its own server may forward it to the
/// region's leader too, which then owes it a place.
fn offer(net: &mut Net, region: RegionId, is_forwarded: bool) {
    let list = net.sign(3, region, net.present().next(), padding(LIST_BYTES));
    [LEADER, WITNESS, 3].iter().for_each(|server| net.submit(*server, &list));
    if is_forwarded {
        let envelopes = vec![Envelope { region, message: Message::Commands(list) }];
        let frame = encode(&PeerFrame { heartbeat: None, envelopes }).into();
        let leader = net.fixture.world.edition().first_led_by(region);
        net.testnet.deliver(leader, LinkEvent::Frame(Link::Server(ServerId(3)), frame));
    }
}

/// The same for 15 s in 16 of 32 regions, with the help of the agency's server. That also keeps its
/// precommits from the starved one, which then cannot tell at once that a block is decided.
fn starve_with_a_server(bytes_per_ms: usize) -> Net {
    let declared = |charter: &mut Charter| {
        let quotas = fit_to_links(
            Quotas::DEFAULT,
            charter,
            [(AgencyId(STARVED), 1_000 * bytes_per_ms as u64)],
        );
        charter.agencies.iter_mut().for_each(|agency| agency.quotas = quotas);
    };
    starve_under(declared, bytes_per_ms)
}

fn starve_under(quotas: impl FnOnce(&mut Charter), bytes_per_ms: usize) -> Net {
    let mut net = Net::new(Fixture::with(32, 1, 1, |_, _| Vec::new(), quotas), 30);
    net.run(40 * TICK);
    meddle(&mut net, STARVED, link(bytes_per_ms), open());
    let says: Filter = Box::new(|_, to, envelope| match &envelope.message {
        Message::Vote(it) if (to.0, it.vote.kind) == (STARVED, VoteKind::Precommit) => None,
        _ => AT_ONCE,
    });
    meddle(&mut net, 3, open(), says);
    for region in (0..32).filter(|region| region % 4 < 2).map(RegionId).cycle().take(300) {
        offer(&mut net, region, true);
        net.run(TICK);
    }
    net
}

#[test]
fn an_agency_and_its_server_cannot_fill_the_least_link_that_a_world_must_have() {
    let net = starve_under(default_quotas, DEMANDED_BYTES_PER_MS);
    assert_eq!(leader_changes(&net), 0);
    let lag = lag(net);
    assert!(lag <= 20, "it is {lag} ticks behind");
}

#[test]
fn an_agency_and_its_server_cannot_fill_a_sound_link() {
    let lag = lag(starve_with_a_server(SMALL_BYTES_PER_MS));
    assert!(lag <= 20, "it is {lag} ticks behind");
}

#[test]
#[should_panic(expected = "known issue R30")]
fn an_agency_and_its_server_cannot_fill_a_small_link_that_was_not_declared() {
    let lag = lag(starve_under(default_quotas, SMALL_BYTES_PER_MS));
    assert!(lag <= 20, "known issue R30: it is {lag} ticks behind");
}

/// After that attack the agency's server stops, so that every group needs the starved one. Returns how
/// far a server with a sound link is behind 3 s later.
fn lag_once_the_starved_is_needed(mut net: Net) -> u32 {
    net.testnet.machines[3].paused_until = Moment::NEVER;
    net.run(60 * TICK);
    lag_of(WITNESS, net)
}

#[test]
fn groups_that_come_to_need_a_server_on_the_least_link_that_a_world_must_have_go_on() {
    let lag = lag_once_the_starved_is_needed(starve_under(default_quotas, DEMANDED_BYTES_PER_MS));
    assert!(lag <= 20, "a region is {lag} ticks behind");
}

/// Simulator seed 1000408439071.
#[test]
fn groups_that_come_to_need_a_server_on_a_sound_link_go_on() {
    let lag = lag_once_the_starved_is_needed(starve_with_a_server(SMALL_BYTES_PER_MS));
    assert!(lag <= 20, "a region is {lag} ticks behind");
}

#[test]
#[should_panic(expected = "known issue R30")]
fn groups_that_come_to_need_a_server_on_a_small_link_that_was_not_declared_go_on() {
    let lag = lag_once_the_starved_is_needed(starve_under(default_quotas, SMALL_BYTES_PER_MS));
    assert!(lag <= 20, "known issue R30: a region is {lag} ticks behind");
}

/// Puts the starved server on a link that is down until the tick `up`, and counts the lists that come.
fn count_lists(net: &mut Net, bytes_per_ms: usize, up: u64) -> Rc<Cell<usize>> {
    let (lists, mut link) = (Rc::new(Cell::new(0)), link(bytes_per_ms));
    let counted = lists.clone();
    let hears: Filter = Box::new(move |now, from, envelope| {
        if now.0 < up * TICK.as_micros() as u64 {
            return None;
        }
        counted.set(counted.get() + encoded_len(envelope) / LIST_BYTES);
        link(now, from, envelope)
    });
    meddle(net, STARVED, hears, open());
    lists
}

#[test]
fn a_long_list_that_must_be_asked_for_crosses_the_link_once() {
    for (f, to) in [(1, &[0, 1, 3][..]), (2, &[0, 1, 3, 4, 5, 6])] {
        let mut net = calm(1, f);
        let lists = count_lists(&mut net, SMALL_BYTES_PER_MS, 0);
        send_lists(&mut net, (&[3], to), &[RegionId(0)], 20, 3);
        assert_eq!(lists.get(), 3, "at f = {f}");
    }
}

/// The leader tells the starved server alone that its blocks are empty, so no mate can see the lie.
#[test]
fn a_leader_that_understates_its_blocks_cannot_have_each_cross_a_link_many_times() {
    let mut net = calm(1, 1);
    let (lists, outlines) = (Rc::new(Cell::new(0)), Rc::new(RefCell::new(Vec::new())));
    let (counted, mut link) = (lists.clone(), link(SMALL_BYTES_PER_MS));
    let hears: Filter = Box::new(move |now, from, envelope| {
        counted.set(counted.get() + encoded_len(envelope) / LIST_BYTES);
        link(now, from, envelope)
    });
    meddle(&mut net, STARVED, hears, open());
    let kept = outlines.clone();
    let says: Filter = Box::new(move |_, to, envelope| {
        let mut envelope = envelope.clone();
        let (STARVED, Message::Outline(outline)) = (to.0, &mut envelope.message) else {
            return AT_ONCE;
        };
        Arc::make_mut(outline).bytes = 0;
        kept.borrow_mut().push(envelope);
        None
    });
    meddle(&mut net, LEADER, open(), says);
    for ms in 0..10_000 {
        if ms % 1_000 == 0 {
            let list = net.sign(3, RegionId(0), net.present().next(), padding(LIST_BYTES));
            [LEADER, WITNESS, 3].iter().for_each(|server| net.submit(*server, &list));
        }
        for envelope in outlines.take() {
            let frame = encode(&PeerFrame { heartbeat: None, envelopes: vec![envelope] }).into();
            let event = LinkEvent::Frame(Link::Server(ServerId(LEADER)), frame);
            net.testnet.deliver(ServerId(STARVED), event);
        }
        net.run(Duration::from_millis(1));
    }
    assert!(lists.get() <= 15, "ten lists came in {} copies", lists.get());
}

#[test]
fn a_server_that_is_behind_in_many_regions_fetches_each_long_block_once() {
    let mut net = calm(16, 1);
    let lists = count_lists(&mut net, SMALL_BYTES_PER_MS, 130);
    let attacked = Vec::from_iter((0..16).filter(|region| region % 4 < 2).map(RegionId));
    send_lists(&mut net, (&[3], &[0, 1, 3]), &attacked, 5, 4);
    net.run(200 * TICK);
    assert_eq!(lists.get(), 16);
}

/// No quota bounds the sum over a server's regions, so here there are none. The agency offers 5 MB a
/// second to one leader, from its client or through its server. It may fill half of the least link that
/// `docs/sizing.md` demands. A liar that asks for an honest agency's lists slows that agency just as
/// much, so it must not be stopped either.
#[test]
fn a_leader_makes_a_mate_ask_for_only_so_much_of_one_agencys_commands() {
    for is_forwarded in [false, true] {
        let lifted = |charter: &mut Charter| charter.agencies[3].quotas = Quotas::LIFTED;
        let mut net = Net::new(Fixture::with(8, 1, 1, |_, _| Vec::new(), lifted), 30);
        net.run(40 * TICK);
        let lists = count_lists(&mut net, 100_000, 0);
        for region in [0, 4].map(RegionId).into_iter().cycle().take(200) {
            offer(&mut net, region, is_forwarded);
            net.run(TICK);
        }
        let kb_per_s = lists.get() * LIST_BYTES / 10_000;
        assert!(
            (500..DEMANDED_BYTES_PER_MS / 2).contains(&kb_per_s),
            "{kb_per_s} KB/s, forwarded: {is_forwarded}"
        );
    }
}

/// Each mate was given another list, and forwards it. The last reaches the leader after 0.36 s, and its probe with it.
#[test]
fn an_honest_leader_is_no_censor_while_long_lists_are_forwarded_to_it_over_a_sound_link() {
    let mut net = calm(1, 1);
    meddle(&mut net, LEADER, link(2_100), open());
    for mate in 1..=3 {
        let list = net.sign(3, RegionId(0), net.present().next(), padding(LIST_BYTES));
        net.submit(mate, &list);
    }
    net.run(60 * TICK);
    assert!(net.took(WITNESS, baton_group::Path::InputForwarded) > 0);
    assert_eq!(net.took(WITNESS, baton_group::Path::LeaderCensored), 0);
    assert_within([net.lag_ms_with_no_failed_round()], [25]);
}
